#include "common/batch_codec.h"
#include "common/error.h"
#include "execution/containers/payload_spill.h"
#include "execution/exchange/exchange.h"
#include "execution/exchange/local_queue.h"
#include "execution/exchange/remote_filter.h"
#include "execution/operators/operators.h"

namespace mpp {
namespace {

// Emits the output_columns of the exchange. The destructor closes its streams.
class ReceiverSource final : public Source {
 public:
  ReceiverSource(const SliceContext& slice, const PlanNode& node)
      : type_ids_(slice.query.get_type_ids(node.output_columns)), plan_node_id_(node.id) {
    const QueryEnvironment& environment = slice.query.environment;
    const auto& exchange = std::get<ExchangeOperator>(node.operation);
    if (slice.query.cached_broadcasts.contains(node.id)) {
      awaited_summaries_ = slice.query.summaries.get();
      awaited_summaries_->run_when_finished(slice.wake);
    }
    if (is_read_from_cache(node)) return;
    std::vector<Address> senders =
        get_remote_addresses(environment, get_senders(exchange, environment.node_index));
    if (!senders.empty()) {
      stream_ = environment.streams->open_receiver({environment.query_id, node.id},
                                                   std::move(senders), slice.wake);
    }
    const auto queue = slice.query.local_queues.find(node.id);
    if (queue != slice.query.local_queues.end()) local_queue_ = queue->second;
  }
  ~ReceiverSource() override {
    if (local_queue_) local_queue_->close();
  }

  [[nodiscard]] size_t get_max_reader_count() const override { return SIZE_MAX; }
  std::unique_ptr<SourceReader> create_reader() override { return std::make_unique<Reader>(*this); }

 private:
  // Splits messages into batches that fit the cache.
  class Reader final : public SourceReader {
   public:
    explicit Reader(ReceiverSource& source) : source_(source) {}

    ReadResult read(Batch& batch) override {
      if (offset_ == message_.row_count) {
        message_ = {};
        offset_ = 0;
        const ReadResult result = receive_batch();
        if (result != ReadResult::kBatch) return result;
      }
      const uint32_t remaining_count = message_.row_count - offset_;
      const uint32_t count =
          remaining_count < 2 * kBatchRowCount ? remaining_count : kBatchRowCount;
      batch = slice_rows(message_, offset_, count);
      offset_ += count;
      return ReadResult::kBatch;
    }

    [[nodiscard]] size_t count_held_bytes() const override {
      return payload_.size() + message_.get_byte_count();
    }

    void spill_rows(const SpillDirectory& directory) override {
      std::string unread;
      if (offset_ < message_.row_count)
        encode_batch(slice_rows(message_, offset_, message_.row_count - offset_), unread);
      unread += encoded_batches_;
      message_ = {};
      offset_ = 0;
      encoded_batches_ = {};
      std::string().swap(payload_);
      if (unread.empty()) return;
      const auto spill = std::make_shared<PayloadSpill>();
      load_payload_ = spill->add_payload(std::move(unread));
      spill->write_file(directory);
    }

   private:
    ReadResult receive_batch() {
      if (load_payload_) encoded_batches_ = payload_ = std::exchange(load_payload_, nullptr)();
      if (encoded_batches_.empty()) {
        payload_.clear();
        const ReadResult result = source_.receive(payload_, message_);
        if (payload_.empty()) return result;
        encoded_batches_ = payload_;
      }
      message_ = decode_exchange_batch(encoded_batches_, source_.type_ids_, source_.plan_node_id_);
      return ReadResult::kBatch;
    }

    ReceiverSource& source_;
    std::string payload_;
    // The part of payload_ that is not yet decoded.
    std::string_view encoded_batches_;
    Batch message_;
    uint32_t offset_ = 0;
    // Set while the unread rows are spilled.
    PayloadLoader load_payload_;
  };

  // With kBatch, either `payload` or `batch` is set.
  ReadResult receive(std::string& payload, Batch& batch) {
    // Remote senders go first, because their credit takes a round trip to return.
    const ReceiveResult remote = stream_ ? stream_->receive(payload) : ReceiveResult::kFinished;
    if (remote == ReceiveResult::kPayload) return ReadResult::kBatch;
    const ReceiveResult local =
        local_queue_ ? local_queue_->receive(batch) : ReceiveResult::kFinished;
    if (local == ReceiveResult::kPayload) return ReadResult::kBatch;
    return remote == ReceiveResult::kFinished && local == ReceiveResult::kFinished &&
                   (awaited_summaries_ == nullptr || awaited_summaries_->is_finished())
               ? ReadResult::kFinished
               : ReadResult::kBlocked;
  }

  std::vector<TypeId> type_ids_;
  uint32_t plan_node_id_;
  std::unique_ptr<StreamReceiver> stream_;
  std::shared_ptr<LocalQueue> local_queue_;
  // The join above a cached broadcast needs the version of its rows.
  SummaryExchange* awaited_summaries_ = nullptr;
};

}  // namespace

Batch decode_exchange_batch(std::string_view& payload, std::span<const TypeId> type_ids,
                            uint32_t plan_node_id) {
  Batch batch = decode_next_batch(payload);
  const auto has_type = [](const Vector& column, TypeId type_id) {
    return get_physical_type(column.type_id) == get_physical_type(type_id) &&
           (column.type_id == TypeId::kNumeric) == (type_id == TypeId::kNumeric);
  };
  if (!std::ranges::equal(batch.columns, type_ids, has_type)) {
    throw_error(sqlstate::kProtocolViolation,
                "exchange {} received a batch whose columns do not match the plan", plan_node_id);
  }
  return batch;
}

std::unique_ptr<PhysicalOperator> make_exchange_receiver(const SliceContext& slice,
                                                         const PlanNode& node,
                                                         InputRequirements requirements) {
  send_remote_filter(slice, node, true);
  const bool is_merged = !std::get<ExchangeOperator>(node.operation).merge_keys.empty();
  return make_source_operator(
      is_merged ? make_merging_source(slice, node) : std::make_shared<ReceiverSource>(slice, node),
      slice.get_counters(node), node.output_columns, requirements.columns);
}

void close_exchange_receiver(const SliceContext& slice, const PlanNode& node) {
  send_remote_filter(slice, node, false);
  const ReceiverSource source(slice, node);
}

}  // namespace mpp
