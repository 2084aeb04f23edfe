#include <absl/hash/hash.h>

#include <chrono>
#include <list>

#include "common/batch_codec.h"
#include "common/error.h"
#include "common/mutex.h"
#include "execution/containers/payload_spill.h"
#include "execution/containers/spillable_batch.h"
#include "execution/exchange/exchange.h"
#include "execution/exchange/local_queue.h"
#include "execution/exchange/remote_filter.h"
#include "execution/exchange/row_splitter.h"
#include "execution/operators/operators.h"
#include "execution/pipeline/blocked_task_memory.h"
#include "execution/scan/scan_difference.h"

namespace mpp {
namespace {

// Rows are buffered until each receiver's share has this size in memory.
constexpr size_t kBufferBytesPerReceiver = size_t{128} << 10;
constexpr size_t kMaxBufferBytes = size_t{2} << 20;
// Unless its rows are ordered, a repartition buffers only this much per receiver, so that it stays
// in the L2 cache from the copy of the batches to their encoding. Wide rows get more, because each
// column of a batch has a fixed cost.
constexpr size_t kCachedBytesPerReceiver = size_t{40} << 10;
constexpr size_t kMinRowsPerReceiver = 768;
// The more rows share a large dictionary of strings, the less often each entry is hashed, sent and
// interned. Such rows are buffered up to this size, or this fraction of the memory limit.
constexpr size_t kMaxDictionaryBufferBytes = size_t{8} << 20;
constexpr size_t kDictionaryBufferDivisor = 64;
constexpr uint32_t kMinLargeDictionaryEntryCount = 4096;
// The limit while BlockedTaskMemory is exhausted. Encoded batches are not joined then.
constexpr size_t kMinBufferBytes = size_t{128} << 10;
// A stalled session leaves one message of each sender in the dispatcher's memory, so the senders of
// a gather share kMaxBufferBytes, down to this size.
constexpr size_t kMinGatherBufferBytes = size_t{64} << 10;
// Encoded batches are joined up to this size, so that most streams take one message and no credit.
constexpr size_t kMinMessageBytes = size_t{256} << 10;
constexpr size_t kMaxUnsentBytes = size_t{4} << 20;
constexpr uint32_t kMaxMessageRowCount = 1 << 20;
// Rows of a slow producer are sent after this time, so that a LIMIT above can end the query.
constexpr std::chrono::milliseconds kMaxGatherDelay{20};

// Concatenated batches.
struct EncodedRows {
  uint32_t row_count = 0;
  // Empty while `loader` is set.
  std::string payload;
  PayloadLoader loader;

  std::string& load_payload() {
    if (loader) payload = std::exchange(loader, nullptr)();
    return payload;
  }
  void spill_payload(PayloadSpill& spill) {
    if (!payload.empty()) loader = spill.add_payload(std::exchange(payload, {}));
  }
};

// What the writers of one exchange share in this process.
struct SenderState {
  const ShardAssignment& shards;
  const ExchangeOperator& exchange;
  PlanNodeCounters& counters;
  const QueryContext& query;
  // Input batches have the emitted columns first, then any other keys.
  size_t sent_column_count = 0;
  std::span<const NodeIndex> receivers;
  std::vector<size_t> key_indexes;
  std::unique_ptr<StreamSender> stream;
  std::shared_ptr<LocalQueue> local_queue;
  // The position of this process among `receivers`, or SIZE_MAX.
  size_t local_index = SIZE_MAX;
  std::atomic<uint64_t> row_count = 0;
  // By partition; empty unless exchange.is_for_copy.
  std::vector<std::atomic<size_t>> difference_byte_counts;
  size_t max_difference_byte_count = 0;

  // The rows that finished writers had not sent. They are merged into the last messages.
  Mutex mutex;
  SpillableBuffer remainder ABSL_GUARDED_BY(mutex);
  std::vector<EncodedRows> encoded_remainders ABSL_GUARDED_BY(mutex);
  BlockedTaskMemory remainder_memory ABSL_GUARDED_BY(mutex){*query.environment.memory_budget};

  void reserve_remainders() MPP_REQUIRES(mutex) {
    size_t byte_count = remainder.get_memory_bytes();
    for (const EncodedRows& rows : encoded_remainders) byte_count += rows.payload.size();
    remainder_memory.resize(byte_count);
  }
  void count_rows(uint32_t added_count) {
    if (exchange.max_row_count == 0 || (row_count += added_count) <= exchange.max_row_count) return;
    throw_error(exchange.is_for_copy                        ? sqlstate::kCopyLimitExceeded
                : exchange.kind == ExchangeKind::kBroadcast ? sqlstate::kBroadcastLimitExceeded
                                                            : sqlstate::kGatherLimitExceeded,
                "an exchange has more than max_row_count ({}) rows", exchange.max_row_count);
  }
  void count_difference_bytes(const Batch& rows, size_t partition_index) {
    if (!exchange.is_for_copy || (difference_byte_counts[partition_index] +=
                                  rows.get_byte_count()) <= max_difference_byte_count)
      return;
    throw_error(sqlstate::kCopyLimitExceeded,
                "the difference of a copy has more than {} bytes for one receiver",
                max_difference_byte_count);
  }
  [[nodiscard]] size_t get_stream_index(size_t receiver_index) const {
    return receiver_index - (receiver_index > local_index ? 1 : 0);
  }
  [[nodiscard]] bool is_closed(size_t receiver_index) const {
    return receiver_index == local_index
               ? local_queue->is_closed()
               : stream->is_receiver_closed(get_stream_index(receiver_index));
  }
};

class ExchangeWriter final : public PipelineWriter {
 public:
  // The last writer runs alone and sends the remainder, with the end markers.
  ExchangeWriter(SenderState& state, bool is_last)
      : state_(state),
        is_last_(is_last),
        partition_count_(state.exchange.kind == ExchangeKind::kRepartition
                             ? state.exchange.receivers.size()
                             : 1),
        buffer_limit_bytes_(std::min(kBufferBytesPerReceiver * partition_count_, kMaxBufferBytes)),
        min_message_bytes_(state.exchange.kind == ExchangeKind::kGather
                               ? 0
                               : std::min(kMinMessageBytes, kMaxUnsentBytes / partition_count_)),
        unsent_rows_(partition_count_) {}

  void write(Batch batch) override {
    is_memory_low_ = BlockedTaskMemory::is_exhausted(*state_.query.environment.memory_budget);
    size_t max_bytes = kMaxBufferBytes;
    if (state_.exchange.kind == ExchangeKind::kGather)
      max_bytes = std::max(max_bytes / state_.exchange.senders.size(), kMinGatherBufferBytes);
    if (is_memory_low_) max_bytes = std::min(max_bytes, kMinBufferBytes);
    // Very wide rows are sent in several messages, because the size of a message is limited.
    while (batch.row_count > 1 && batch.get_byte_count() > max_bytes) {
      const uint32_t row_count = batch.row_count / 2;
      deferred_batches_.emplace_back(slice_rows(batch, row_count, batch.row_count - row_count));
      batch = slice_rows(batch, 0, row_count);
    }
    BatchBuffer& buffer = buffer_.load_rows();
    max_bytes = std::min(max_bytes, buffer_limit_bytes_);
    if (partition_count_ > 1 && !is_memory_low_) {
      // Joining the rows of two dictionaries would intern all strings.
      const bool has_new_dictionary = update_dictionaries(batch);
      if (has_new_dictionary && buffer.get_byte_count() >= max_bytes / 2) {
        deferred_batches_.emplace_back(std::move(batch));
        return queue_buffer();
      }
      if (has_new_dictionary) has_mixed_dictionaries_ = buffer.get_row_count() > 0;
      max_bytes = choose_repartition_buffer_bytes(buffer.get_row_count() + batch.row_count);
    }
    state_.count_rows(batch.row_count);
    if (buffer.get_row_count() == 0) first_write_time_ = std::chrono::steady_clock::now();
    buffer.append_batch(std::move(batch));
    if (buffer.get_byte_count() >= max_bytes) queue_buffer();
  }

  void finish() override {
    {
      const MutexLock lock(state_.mutex);
      state_.remainder.load_rows().append_buffer(std::exchange(buffer_.load_rows(), {}));
      if (is_last_ || state_.remainder.get_memory_bytes() >= buffer_limit_bytes_) {
        std::swap(buffer_, state_.remainder);
      }
    }
    encode_buffer();
    const MutexLock lock(state_.mutex);
    state_.encoded_remainders.resize(partition_count_);
    for (size_t index = 0; index < partition_count_; ++index) {
      EncodedRows remainder = std::exchange(state_.encoded_remainders[index], {});
      unsent_rows_[index].row_count += remainder.row_count;
      unsent_rows_[index].load_payload() += remainder.load_payload();
    }
    queue_messages();
    state_.encoded_remainders.swap(unsent_rows_);
    state_.reserve_remainders();
  }

  SinkState flush() override {
    if (state_.exchange.kind == ExchangeKind::kGather && buffer_.load_rows().get_row_count() > 0 &&
        std::chrono::steady_clock::now() - first_write_time_ >= kMaxGatherDelay) {
      queue_buffer();
    }
    while (send_queued_rows()) {
      if (deferred_batches_.empty()) return SinkState::kReady;
      Batch batch = deferred_batches_.back().take_rows();
      deferred_batches_.pop_back();
      write(std::move(batch));
    }
    return SinkState::kBlocked;
  }

  void spill_rows(const SpillDirectory& directory) override {
    buffer_.spill_rows(directory);
    receivers_by_code_ = CodeCache();
    if (local_batch_) local_batch_->spill_rows(directory);
    for (SpillableBatch& batch : deferred_batches_) batch.spill_rows(directory);
    const auto spill = std::make_shared<PayloadSpill>();
    for (EncodedRows& rows : unsent_rows_) rows.spill_payload(*spill);
    for (QueuedMessage& message : messages_) {
      message.rows.spill_payload(*spill);
      std::string().swap(message.copy);
    }
    const MutexLock lock(state_.mutex);
    state_.remainder.spill_rows(directory);
    for (EncodedRows& rows : state_.encoded_remainders) rows.spill_payload(*spill);
    spill->write_file(directory);
    state_.reserve_remainders();
  }

  [[nodiscard]] size_t count_held_bytes() const override {
    size_t byte_count =
        buffer_.get_memory_bytes() + (local_batch_ ? local_batch_->get_memory_bytes() : 0);
    for (const SpillableBatch& batch : deferred_batches_) byte_count += batch.get_memory_bytes();
    for (const EncodedRows& rows : unsent_rows_) byte_count += rows.payload.size();
    for (const QueuedMessage& message : messages_)
      byte_count += message.rows.payload.size() + message.copy.size();
    return byte_count;
  }

 private:
  // Returns whether the large string dictionaries of `batch` differ from those of the last one.
  bool update_dictionaries(const Batch& batch) {
    std::vector<const Vector*> dictionaries;
    for (const Vector& column : batch.columns) {
      if (column.dictionary && column.physical_type == PhysicalType::kString &&
          column.dictionary->row_count >= kMinLargeDictionaryEntryCount) {
        dictionaries.push_back(column.dictionary.get());
      }
    }
    dictionaries_.swap(dictionaries);
    return dictionaries_ != dictionaries;
  }

  [[nodiscard]] size_t choose_repartition_buffer_bytes(size_t row_count) const {
    if (!dictionaries_.empty() && !has_mixed_dictionaries_) {
      const size_t limit_bytes = state_.query.environment.memory_budget->get_root_limit_bytes();
      return std::clamp(limit_bytes / kDictionaryBufferDivisor, buffer_limit_bytes_,
                        kMaxDictionaryBufferBytes);
    }
    return state_.exchange.orders_sent_rows || row_count < kMinRowsPerReceiver * partition_count_
               ? buffer_limit_bytes_
               : std::min(kCachedBytesPerReceiver * partition_count_, buffer_limit_bytes_);
  }

  // Returns whether nothing remains queued.
  bool send_queued_rows() {
    if (local_batch_ && state_.local_queue->send(*local_batch_) != SendResult::kBlocked) {
      local_batch_.reset();
    }
    messages_.remove_if([this](QueuedMessage& message) { return send_message(message); });
    return !local_batch_ && messages_.empty();
  }
  struct QueuedMessage {
    std::vector<size_t> stream_indexes;
    EncodedRows rows;
    // Sending consumes a payload, so all but the last receiver get a copy, made one at a time.
    std::string copy;
  };

  // Sends to the receivers that have credit, and returns whether those were all.
  bool send_message(QueuedMessage& message) {
    if (message.rows.loader && std::ranges::all_of(message.stream_indexes, [&](size_t index) {
          return state_.stream->is_blocked(index);
        }))
      return message.stream_indexes.empty();
    message.rows.load_payload();
    const bool is_shared = message.stream_indexes.size() > 1;
    std::string& payload = is_shared ? message.copy : message.rows.payload;
    std::erase_if(message.stream_indexes, [&](size_t stream_index) {
      if (payload.empty()) {
        payload.reserve(message.rows.payload.size() + kStreamTrailerBytes);
        payload = message.rows.payload;
      }
      const size_t byte_count = payload.size();
      const SendResult result =
          state_.stream->send(stream_index, payload, message.rows.row_count, is_last_);
      if (result == SendResult::kSent) state_.counters.sent_byte_count += byte_count;
      return result != SendResult::kBlocked;
    });
    return message.stream_indexes.empty();
  }

  void queue_buffer() {
    encode_buffer();
    queue_messages();
  }

  void encode_buffer() {
    BatchBuffer& buffer = buffer_.load_rows();
    if (buffer.get_row_count() == 0) return;
    Batch rows = buffer.take_rows();
    has_mixed_dictionaries_ = false;
    if (partition_count_ == 1) {
      rows.columns.resize(state_.sent_column_count);
      return add_rows(std::move(rows), 0);
    }
    // The rows of frequent keys stay in this process. If it is not a receiver, each buffer's rows
    // of those keys go to a pseudo-random one.
    const size_t own_position = state_.local_index != SIZE_MAX
                                    ? state_.local_index
                                    : absl::HashOf(this, ++buffer_count_) % partition_count_;
    const RowPartitions partitions =
        partition_by_receiver(state_.shards, state_.exchange, rows, state_.key_indexes,
                              own_position, &receivers_by_code_);
    rows.columns.resize(state_.sent_column_count);
    std::vector<Batch> parts = state_.exchange.orders_sent_rows
                                   ? split_permuted_rows(rows, partitions)
                                   : split_rows(rows, partitions);
    for (size_t index = 0; index < partition_count_; ++index) {
      if (parts[index].row_count > 0) add_rows(std::move(parts[index]), index);
    }
  }

  // Returns the streams of the partition's receivers that are open and in another process.
  [[nodiscard]] std::vector<size_t> list_streams(size_t partition_index) const {
    const size_t end = partition_count_ == 1 ? state_.receivers.size() : partition_index + 1;
    std::vector<size_t> stream_indexes;
    for (size_t index = partition_index; index < end; ++index) {
      if (index != state_.local_index && !state_.is_closed(index)) {
        stream_indexes.push_back(state_.get_stream_index(index));
      }
    }
    return stream_indexes;
  }

  void add_rows(Batch rows, size_t partition_index) {
    state_.count_difference_bytes(rows, partition_index);
    if (!list_streams(partition_index).empty()) {
      unsent_rows_[partition_index].row_count += rows.row_count;
      encode_batch(rows, unsent_rows_[partition_index].load_payload());
    }
    if (state_.local_queue && (partition_count_ == 1 || partition_index == state_.local_index)) {
      local_batch_.emplace(std::move(rows));
    }
  }

  void queue_messages() {
    for (size_t index = 0; index < partition_count_; ++index) {
      EncodedRows& rows = unsent_rows_[index];
      const bool is_full =
          rows.payload.size() >= min_message_bytes_ || rows.row_count >= kMaxMessageRowCount;
      if (rows.row_count > 0 && (is_last_ || is_full || is_memory_low_)) {
        messages_.push_back({list_streams(index), std::exchange(rows, {})});
      }
    }
  }

  SenderState& state_;
  const bool is_last_;
  size_t buffer_count_ = 0;
  const uint32_t partition_count_;
  const size_t buffer_limit_bytes_;
  const size_t min_message_bytes_;
  SpillableBuffer buffer_;
  // By partition.
  std::vector<EncodedRows> unsent_rows_;
  std::vector<SpillableBatch> deferred_batches_;
  std::chrono::steady_clock::time_point first_write_time_;
  // Rows are buffered only while nothing is queued, so each receiver has at most one message.
  std::list<QueuedMessage> messages_;
  std::optional<SpillableBatch> local_batch_;
  bool is_memory_low_ = false;
  // Only compared, to choose the size of the buffer.
  std::vector<const Vector*> dictionaries_;
  bool has_mixed_dictionaries_ = false;
  CodeCache receivers_by_code_;
};

class SenderOperator final : public ExchangeSender {
 public:
  SenderOperator(const SliceContext& slice, const PlanNode& node)
      : state_{slice.query.plan->shards, std::get<ExchangeOperator>(node.operation),
               slice.get_counters(node), slice.query, node.output_columns.size()},
        input_(slice, node.children[0]) {
    const ExchangeOperator& exchange = state_.exchange;
    requirements_.columns = node.output_columns;
    add_columns(requirements_.columns, exchange.keys);
    state_.key_indexes = find_column_indexes(requirements_.columns, exchange.keys);
    if (RemoteFilterReceiver::is_needed(slice.query, node)) {
      filter_receiver_.emplace(slice, node);
    } else {
      input_.open(std::move(requirements_));
    }
    const QueryEnvironment& environment = slice.query.environment;
    state_.receivers = get_receivers(exchange, environment.node_index);
    if (exchange.is_for_copy) {
      // A scan refuses rows of twice this fraction of its memory limit, but other nodes may have
      // returned rows by then. A sender's error precedes all scans, so the query can restart.
      // A difference cannot spill, so only a small one is sent while others, such as those of
      // stalled queries, take half of the limit.
      const size_t limit_bytes = environment.memory_budget->get_root_limit_bytes();
      const size_t divisor = DifferenceRows::get_total_bytes() > limit_bytes / 2 ? 1024 : 16;
      state_.difference_byte_counts = std::vector<std::atomic<size_t>>(exchange.receivers.size());
      state_.max_difference_byte_count =
          std::min<size_t>(limit_bytes, exchange.receiver_memory_bytes) / divisor /
          exchange.senders.size();
    }
    std::vector<Address> receivers = get_remote_addresses(environment, state_.receivers);
    if (receivers.size() < state_.receivers.size()) {
      state_.local_queue = slice.query.local_queues.at(node.id);
      state_.local_index =
          std::ranges::find(state_.receivers, environment.node_index) - state_.receivers.begin();
    }
    if (!receivers.empty()) {
      state_.stream = environment.streams->open_sender(
          {environment.query_id, node.id}, std::move(receivers), slice.wake,
          get_relay_group(exchange, environment.node_index));
    }
  }

  [[nodiscard]] bool is_closed() const override {
    for (size_t index = 0; index < state_.receivers.size(); ++index) {
      if (!state_.is_closed(index)) return false;
    }
    return true;
  }
  [[nodiscard]] bool is_input_finished() const override { return is_input_finished_; }

  std::optional<Pipeline> get_next_pipeline() override {
    if (is_output_finished_) return std::nullopt;
    if (is_closed()) {
      input_.close();
      filter_receiver_.reset();
    }
    std::optional<Pipeline> pipeline = get_next_input_pipeline();
    if (!pipeline && !std::exchange(is_input_finished_, true)) {
      pipeline = make_pipeline(
          make_function_source(1, [](Batch&) { return ReadResult::kFinished; }), state_.counters);
    }
    if (!pipeline) pipeline = finish_output();
    if (pipeline && !pipeline->has_sink()) {
      set_sink(*pipeline, state_.counters,
               [this] { return std::make_unique<ExchangeWriter>(state_, is_input_finished_); });
    }
    return pipeline;
  }

 private:
  // Returns a pipeline without rows if the slice must wait to relay the messages of other senders.
  std::optional<Pipeline> finish_output() {
    is_output_finished_ = true;
    if (state_.stream) state_.stream->finish();
    if (state_.local_queue) state_.local_queue->finish();
    if (!state_.stream || !state_.stream->is_relaying()) return std::nullopt;
    const auto wait_for_relay = [this](Batch&) {
      return state_.stream->is_relaying() ? ReadResult::kBlocked : ReadResult::kFinished;
    };
    return make_pipeline(make_function_source(1, wait_for_relay), state_.counters);
  }

  std::optional<Pipeline> get_next_input_pipeline() {
    if (filter_receiver_ && !std::exchange(is_filter_awaited_, true)) {
      return make_pipeline(
          make_function_source(1, [this](Batch&) { return filter_receiver_->read(); }),
          state_.counters);
    }
    if (filter_receiver_) {
      requirements_.join_filters = filter_receiver_->create_filters();
      filter_receiver_.reset();
      input_.open(std::move(requirements_));
    }
    return input_.get_next_pipeline();
  }

  SenderState state_;
  PlanInput input_;
  InputRequirements requirements_;
  std::optional<RemoteFilterReceiver> filter_receiver_;
  bool is_filter_awaited_ = false;
  bool is_input_finished_ = false;
  bool is_output_finished_ = false;
};

}  // namespace

void send_only_message(StreamSender& stream, size_t receiver_count, const std::string& bytes,
                       uint32_t row_count) {
  for (size_t index = 0; index < receiver_count; ++index) {
    std::string payload = bytes;
    if (stream.send(index, payload, row_count, true) == SendResult::kBlocked) {
      throw_error(sqlstate::kInternalError, "a new stream has no credit for its first message");
    }
  }
}

std::unique_ptr<ExchangeSender> make_exchange_sender(const SliceContext& slice,
                                                     const PlanNode& node) {
  return std::make_unique<SenderOperator>(slice, node);
}

}  // namespace mpp
