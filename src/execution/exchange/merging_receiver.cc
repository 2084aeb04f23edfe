// The receiver of a gather whose senders each send one sorted run.

#include <deque>

#include "execution/exchange/exchange.h"
#include "execution/pipeline/columns.h"
#include "execution/sort/sorted_run.h"

namespace mpp {
namespace {

// The merge reads a run synchronously, so each stream has its next batch ready before a step.
struct SenderRows {
  std::optional<Batch> next_batch;
  bool is_ended = false;
};

class PrefetchedRun final : public SortedRun {
 public:
  explicit PrefetchedRun(SenderRows& rows) : rows_(rows) {}

  bool read_batch(Batch& batch) override {
    if (!rows_.next_batch) return false;
    batch = *std::exchange(rows_.next_batch, std::nullopt);
    return true;
  }

 private:
  SenderRows& rows_;
};

class MergingSource final : public Source {
 public:
  MergingSource(const SliceContext& slice, const PlanNode& node)
      : node_(node),
        type_ids_(slice.query.get_type_ids(node.output_columns)),
        reservation_(*slice.query.environment.memory_budget) {
    const QueryEnvironment& environment = slice.query.environment;
    const auto& exchange = std::get<ExchangeOperator>(node.operation);
    stream_ = environment.streams->open_receiver(
        {environment.query_id, node.id}, get_remote_addresses(environment, exchange.senders),
        slice.wake);
    for (const SortKey& key : exchange.merge_keys) {
      order_.push_back(
          make_order_column(find_column_index(node.output_columns, key.column_id), key));
    }
    std::vector<std::unique_ptr<SortedRun>> runs(exchange.senders.size());
    for (auto& run : runs) run = std::make_unique<PrefetchedRun>(senders_.emplace_back());
    merged_run_ = make_merged_run(std::move(runs), order_);
    reservation_.resize(senders_.size() * (kMergeBytesPerRun + kRunBatchByteCount));
  }

  [[nodiscard]] size_t get_max_reader_count() const override { return 1; }
  std::unique_ptr<SourceReader> create_reader() override { return std::make_unique<Reader>(*this); }

 private:
  struct Reader final : SourceReader {
    explicit Reader(MergingSource& source) : source(source) {}
    ReadResult read(Batch& batch) override {
      if (!source.prefetch_batches()) return ReadResult::kBlocked;
      return source.merged_run_->read_batch(batch) ? ReadResult::kBatch : ReadResult::kFinished;
    }
    MergingSource& source;
  };

  // Returns whether every stream has a batch or has ended.
  bool prefetch_batches() {
    bool is_ready = true;
    for (size_t index = 0; index < senders_.size(); ++index) {
      SenderRows& rows = senders_[index];
      if (rows.next_batch || rows.is_ended) continue;
      std::string payload;
      const ReceiveResult result = stream_->receive_from(index, payload);
      if (result == ReceiveResult::kPayload) {
        std::string_view bytes = payload;
        rows.next_batch = decode_exchange_batch(bytes, type_ids_, node_.id);
      }
      rows.is_ended = result == ReceiveResult::kFinished;
      is_ready = is_ready && result != ReceiveResult::kBlocked;
    }
    return is_ready;
  }

  const PlanNode& node_;
  const std::vector<TypeId> type_ids_;
  MemoryReservation reservation_;
  std::unique_ptr<StreamReceiver> stream_;
  std::vector<OrderColumn> order_;
  std::deque<SenderRows> senders_;
  std::unique_ptr<SortedRun> merged_run_;
};

}  // namespace

std::shared_ptr<Source> make_merging_source(const SliceContext& slice, const PlanNode& node) {
  return std::make_shared<MergingSource>(slice, node);
}

}  // namespace mpp
