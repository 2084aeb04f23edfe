#include <chrono>
#include <list>

#include "common/batch_codec.h"
#include "common/hash.h"
#include "execution/exchange/exchange.h"
#include "execution/exchange/local_queue.h"
#include "execution/operators/batch_buffer.h"
#include "execution/runtime/columns.h"

namespace mpp {
namespace {

// A message costs a system call on each side, so rows are buffered until each receiver's share
// has this size in memory; encoding typically shrinks it by a factor of 2 to 4.
constexpr size_t kBufferBytesPerReceiver = size_t{128} << 10;
constexpr size_t kMaxBufferBytes = size_t{4} << 20;
// Rows of a slow producer are sent after this time, so that a LIMIT above can end the query.
constexpr std::chrono::milliseconds kMaxGatherDelay{20};

// The streams from this process to all receivers of an exchange. Thread-safe.
struct Destinations {
  std::unique_ptr<StreamSender> stream;
  std::shared_ptr<LocalQueue> local_queue;
  // The position of this process among the exchange's receivers, or SIZE_MAX.
  size_t local_index = SIZE_MAX;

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
  // Input batches have the `sent_column_count` emitted columns first.
  ExchangeWriter(const ExchangeOperator& exchange, const Destinations& destinations,
                 std::vector<size_t> key_indexes, size_t sent_column_count,
                 OperatorCounters& counters)
      : exchange_(exchange),
        destinations_(destinations),
        key_indexes_(std::move(key_indexes)),
        sent_column_count_(sent_column_count),
        counters_(counters),
        partition_count_(exchange.kind == ExchangeKind::kRepartition ? exchange.receivers.size()
                                                                     : 1),
        buffer_limit_bytes_(std::min(kBufferBytesPerReceiver * partition_count_, kMaxBufferBytes)) {
  }

  void write(Batch batch) override {
    if (buffer_.get_row_count() == 0) first_write_time_ = std::chrono::steady_clock::now();
    buffer_.append_batch(std::move(batch));
    if (buffer_.get_byte_count() >= buffer_limit_bytes_) queue_buffer();
  }

  void finish() override { queue_buffer(); }

  SinkState flush() override {
    if (!send_messages()) return SinkState::kBlocked;
    if (exchange_.kind != ExchangeKind::kGather || buffer_.get_row_count() == 0 ||
        std::chrono::steady_clock::now() - first_write_time_ < kMaxGatherDelay) {
      return SinkState::kReady;
    }
    queue_buffer();
    return send_messages() ? SinkState::kReady : SinkState::kBlocked;
  }

 private:
  struct QueuedMessage {
    size_t stream_index = 0;
    std::string payload;
    uint32_t row_count = 0;
  };

  // Sends what the receivers have credit for, and returns whether that was everything.
  bool send_messages() {
    if (local_batch_ && destinations_.local_queue->send(*local_batch_) != SendResult::kBlocked) {
      local_batch_.reset();
    }
    messages_.remove_if([this](QueuedMessage& message) {
      const size_t byte_count = message.payload.size();
      const SendResult result =
          destinations_.stream->send(message.stream_index, message.payload, message.row_count);
      if (result == SendResult::kSent) counters_.sent_byte_count += byte_count;
      return result != SendResult::kBlocked;
    });
    return !local_batch_ && messages_.empty();
  }

  void queue_buffer() {
    if (buffer_.get_row_count() == 0) return;
    Batch rows = buffer_.take_rows();
    if (partition_count_ == 1) {
      rows.columns.resize(sent_column_count_);
      return queue_rows(rows, 0, exchange_.receivers.size());
    }
    const RowPartitions partitions = partition_rows(
        hash_batch(rows, key_indexes_), partition_count_,
        [count = partition_count_](uint64_t hash) { return get_node_for_hash(hash, count); });
    rows.columns.resize(sent_column_count_);
    for (size_t index = 0; index < partition_count_; ++index) {
      const std::span<const uint32_t> row_indexes = partitions.get_rows(index);
      if (row_indexes.empty() || destinations_.is_closed(index)) continue;
      queue_rows(row_indexes.size() == rows.row_count ? rows : select_rows(rows, row_indexes),
                 index, index + 1);
    }
  }

  // Queues `rows` for the receivers at positions [begin, end), encoding them at most once.
  void queue_rows(const Batch& rows, size_t begin, size_t end) {
    const QueuedMessage* first_message = nullptr;
    for (size_t index = begin; index < end; ++index) {
      if (index == destinations_.local_index) {
        local_batch_ = rows;
      } else if (!destinations_.is_closed(index)) {
        QueuedMessage& message = messages_.emplace_back(destinations_.get_stream_index(index),
                                                        std::string(), rows.row_count);
        if (first_message == nullptr) {
          encode_batch(rows, message.payload);
          first_message = &message;
        } else {
          message.payload = first_message->payload;
        }
      }
    }
  }

  const ExchangeOperator& exchange_;
  const Destinations& destinations_;
  const std::vector<size_t> key_indexes_;
  const size_t sent_column_count_;
  OperatorCounters& counters_;
  const uint32_t partition_count_;
  const size_t buffer_limit_bytes_;
  BatchBuffer buffer_;
  std::chrono::steady_clock::time_point first_write_time_;
  // At most one message per receiver.
  std::list<QueuedMessage> messages_;
  std::optional<Batch> local_batch_;
};

class SenderOperator final : public ExchangeSender {
 public:
  SenderOperator(const SliceContext& slice, const PlanNode& node)
      : node_(node),
        exchange_(std::get<ExchangeOperator>(node.operation)),
        counters_(slice.get_counters(node)),
        input_(slice, node.children[0]),
        input_columns_(node.output_columns) {
    add_columns(input_columns_, exchange_.keys);
    input_.open({input_columns_});
    const QueryEnvironment& environment = slice.query.environment;
    std::vector<Address> receivers = get_remote_addresses(environment, exchange_.receivers);
    if (receivers.size() < exchange_.receivers.size()) {
      destinations_.local_queue = slice.query.local_queues.at(node.id);
      destinations_.local_index = std::ranges::find(exchange_.receivers, environment.node_index) -
                                  exchange_.receivers.begin();
    }
    if (!receivers.empty()) {
      destinations_.stream = environment.streams->open_sender({environment.query_id, node.id},
                                                              std::move(receivers), slice.wake);
    }
  }

  [[nodiscard]] bool is_closed() const override {
    for (size_t index = 0; index < exchange_.receivers.size(); ++index) {
      if (!destinations_.is_closed(index)) return false;
    }
    return true;
  }

  std::optional<Pipeline> get_next_pipeline() override {
    if (is_closed()) input_.close();
    std::optional<Pipeline> pipeline = input_.get_next_pipeline();
    if (!pipeline) {
      if (destinations_.stream) destinations_.stream->finish();
      if (destinations_.local_queue) destinations_.local_queue->finish();
    } else if (!pipeline->has_sink()) {
      set_sink(*pipeline, counters_, [this] {
        return std::make_unique<ExchangeWriter>(exchange_, destinations_,
                                                find_column_indexes(input_columns_, exchange_.keys),
                                                node_.output_columns.size(), counters_);
      });
    }
    return pipeline;
  }

 private:
  const PlanNode& node_;
  const ExchangeOperator& exchange_;
  PlanNodeCounters& counters_;
  PlanInput input_;
  std::vector<ColumnId> input_columns_;
  Destinations destinations_;
};

}  // namespace

std::unique_ptr<ExchangeSender> make_exchange_sender(const SliceContext& slice,
                                                     const PlanNode& node) {
  return std::make_unique<SenderOperator>(slice, node);
}

}  // namespace mpp
