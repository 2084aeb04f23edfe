#include "execution/operators/shared_rows.h"

#include "execution/containers/batch_buffer.h"
#include "execution/operators/operators.h"

namespace mpp {
namespace {

// Ends the pipeline early once no scan needs its rows.
class DemandCheck final : public Transform {
 public:
  explicit DemandCheck(const SharedRows& rows) : rows_(rows) {}

  TransformResult transform(Batch& input, Batch& output) override {
    if (!rows_.has_scans()) return TransformResult::kFinished;
    output = std::move(input);
    return TransformResult::kNeedsInput;
  }

 private:
  const SharedRows& rows_;
};

class SharedRowsSink final : public PipelineWriter {
 public:
  explicit SharedRowsSink(SharedRows& rows) : rows_(rows) {}

  void write(Batch batch) override {
    if (batch.row_count >= kBatchRowCount / 2) return store_batch(std::move(batch));
    small_batches_.append_batch(std::move(batch));
    if (small_batches_.get_row_count() >= kBatchRowCount / 2 ||
        small_batches_.get_byte_count() >= kMaxBufferBytes) {
      finish();
    }
  }
  void finish() override {
    if (small_batches_.get_row_count() > 0) store_batch(small_batches_.take_rows());
  }

 private:
  static constexpr size_t kMaxBufferBytes = size_t{128} << 10;

  void store_batch(Batch batch) { rows_.add_batch(detacher_.detach_batch(std::move(batch))); }

  SharedRows& rows_;
  BatchBuffer small_batches_;
  BatchDetacher detacher_;
};

class SharedRowsWriter final : public PhysicalOperator {
 public:
  SharedRowsWriter(const SliceContext& slice, const PlanNode& node, SharedRows& rows)
      : rows_(rows), counters_(slice.get_counters(node)), input_(slice, node) {
    input_.open({node.output_columns});
  }

  std::optional<Pipeline> get_next_pipeline() override {
    if (!rows_.has_scans()) input_.close();
    std::optional<Pipeline> pipeline = input_.get_next_pipeline();
    if (!pipeline) {
      rows_.finish();
    } else if (!pipeline->has_sink()) {
      add_transform(*pipeline, counters_, [this] { return std::make_unique<DemandCheck>(rows_); });
      set_sink(*pipeline, counters_, [this] { return std::make_unique<SharedRowsSink>(rows_); });
    }
    return pipeline;
  }

 private:
  SharedRows& rows_;
  PlanNodeCounters& counters_;
  PlanInput input_;
};

class SharedScanSource final : public Source {
 public:
  explicit SharedScanSource(SharedRows& rows) : rows_(rows) {}
  ~SharedScanSource() override { rows_.remove_scan(); }

  [[nodiscard]] size_t get_max_reader_count() const override { return SIZE_MAX; }
  std::unique_ptr<SourceReader> create_reader() override { return std::make_unique<Reader>(*this); }

 private:
  struct Reader final : SourceReader {
    explicit Reader(SharedScanSource& source) : source(source) {}
    ReadResult read(Batch& batch) override {
      if (!batch_index) batch_index = source.next_batch_index_++;
      const ReadResult result = source.rows_.read_batch(*batch_index, batch);
      if (result == ReadResult::kBatch) batch_index.reset();
      return result;
    }
    SharedScanSource& source;
    std::optional<size_t> batch_index;
  };

  SharedRows& rows_;
  std::atomic<size_t> next_batch_index_ = 0;
};

}  // namespace

SharedRows::SharedRows(const QueryContext& query, OperatorCounters& counters)
    : spill_directory_(query.spill_directory),
      counters_(counters),
      reservation_(*query.environment.memory_budget) {}

void SharedRows::add_scan(WakeCallback wake) {
  wake_callbacks_.push_back(std::move(wake));
  ++scan_count_;
}

void SharedRows::remove_scan() {
  if (--scan_count_ > 0) return;
  const MutexLock lock(mutex_);
  batches_.clear();
  file_.reset();
  reservation_.resize(0);
}

void SharedRows::add_batch(Batch batch) {
  const MutexLock lock(mutex_);
  if (!has_scans()) return;
  const bool is_within_budget =
      reservation_.resize(reservation_.get_byte_count() + batch.get_byte_count());
  batches_.push_back(std::move(batch));
  if (is_within_budget) return;
  if (!file_) file_ = SpillFile::create(spill_directory_);
  for (const Batch& rows : std::exchange(batches_, {})) {
    counters_.spilled_byte_count += file_->write_batch(rows);
  }
  reservation_.resize(0);
}

void SharedRows::finish() {
  is_finished_ = true;
  for (const WakeCallback& wake : wake_callbacks_) wake();
}

ReadResult SharedRows::read_batch(size_t batch_index, Batch& batch) {
  if (!is_finished_) return ReadResult::kBlocked;
  if (batch_index < batches_.size()) {
    batch = batches_[batch_index];
    return ReadResult::kBatch;
  }
  return file_ && file_->read_batch_at(batch_index - batches_.size(), batch)
             ? ReadResult::kBatch
             : ReadResult::kFinished;
}

std::unique_ptr<PhysicalOperator> make_shared_rows_writer(const SliceContext& slice,
                                                          uint32_t plan_index) {
  return std::make_unique<SharedRowsWriter>(slice, slice.query.plan->shared_plans[plan_index].root,
                                            *slice.query.shared_rows.at(plan_index));
}

std::unique_ptr<PhysicalOperator> make_shared_scan(const SliceContext& slice, const PlanNode& node,
                                                   InputRequirements requirements) {
  const auto& scan = std::get<SharedScanOperator>(node.operation);
  for (ColumnId& column_id : requirements.columns) {
    column_id = scan.source_columns[find_column_index(scan.columns, column_id)];
  }
  return make_source_operator(
      std::make_shared<SharedScanSource>(*find_scanned_rows(slice.query, node)),
      slice.get_counters(node), slice.query.plan->shared_plans[scan.plan_index].root.output_columns,
      requirements.columns);
}

SharedRows* find_scanned_rows(const QueryContext& query, const PlanNode& node) {
  const std::optional<uint32_t> plan_index = find_scanned_plan_index(node);
  return plan_index ? query.shared_rows.at(*plan_index).get() : nullptr;
}

void close_shared_scan(const SliceContext& slice, const PlanNode& node) {
  find_scanned_rows(slice.query, node)->remove_scan();
}

}  // namespace mpp
