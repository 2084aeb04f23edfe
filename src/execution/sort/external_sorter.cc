#include "execution/sort/external_sorter.h"

#include <algorithm>

#include "common/error.h"
#include "common/vector_builder.h"
#include "execution/pipeline/columns.h"
#include "execution/time_slice.h"

namespace mpp {
namespace {

// Bounds the time for which a writer cannot be cancelled.
constexpr uint32_t kMaxRunRowCount = 1 << 21;
constexpr uint32_t kMaxCollatedRunRowCount = 1 << 16;
// The normalized keys and the permutation.
constexpr size_t kSortBytesPerRow = 32;
// The runs per merge while other holders exceed the budget. A cursor may keep its last merge open.
constexpr size_t kRunCountOverBudget = 4;

}  // namespace

class ExternalSorter::Writer final : public SinkWriter {
 public:
  explicit Writer(ExternalSorter& sorter)
      : sorter_(sorter),
        selector_(sorter.context_.node.children[0].output_columns, sorter.columns_),
        builder_(get_type_ids(sorter.context_.plan, sorter.columns_)),
        reservation_(sorter.context_.memory_budget) {}

  void write(Batch batch) override {
    if (batch.row_count == 0 || sorter_.row_limit_ == 0) return;
    if (threshold_) {
      const OrderColumn first_key = sorter_.order_[0];
      batch = selector_.take_columns(batch);
      const std::vector<uint32_t> rows =
          select_rows_up_to(batch.columns[first_key.column_index], *threshold_, first_key);
      if (rows.empty()) return;
      builder_.append_batch(select_rows(batch, rows));
    } else {
      builder_.append_batch(selector_.take_columns(batch));
    }
    if (builder_.get_row_count() / 2 >= sorter_.row_limit_) discard_rows_past_limit();
    if (!reservation_.resize(builder_.get_byte_count() +
                             builder_.get_row_count() * kSortBytesPerRow)) {
      finish_run();
      spill_memory_runs();
    } else if (builder_.get_row_count() >= sorter_.max_run_row_count_) {
      finish_run();
      if (sorter_.context_.memory_budget.is_exceeded()) spill_memory_runs();
    }
  }

  void finish() override {
    finish_run();
    // Merging in memory saves little once some runs are on disk, and other operators need memory.
    if (!spilled_runs_.empty()) spill_memory_runs();
    const MutexLock lock(sorter_.runs_mutex_);
    sorter_.merge_bytes_per_run_ =
        std::max(sorter_.merge_bytes_per_run_, kMergeBatchesPerRun * max_row_bytes_);
    std::ranges::move(memory_runs_, std::back_inserter(sorter_.runs_));
    std::ranges::move(spilled_runs_, std::back_inserter(sorter_.runs_));
  }

 private:
  std::vector<uint32_t> sort_and_truncate(const Batch& rows) {
    std::vector<uint32_t> row_indexes = sort_rows(rows, sorter_.order_);
    if (row_indexes.size() < sorter_.row_limit_) return row_indexes;
    row_indexes.resize(sorter_.row_limit_);
    if (!sorter_.order_.empty()) {
      VectorBuilder threshold(rows.columns[sorter_.order_[0].column_index].type_id);
      threshold.append_row(rows.columns[sorter_.order_[0].column_index], row_indexes.back());
      threshold_ = threshold.finish();
    }
    return row_indexes;
  }

  void discard_rows_past_limit() {
    const Batch rows = builder_.finish();
    builder_.append_batch(select_rows(rows, sort_and_truncate(rows)));
  }

  void finish_run() {
    if (builder_.get_row_count() == 0) return;
    Batch rows = builder_.finish();
    std::vector<uint32_t> row_indexes = sort_and_truncate(rows);
    reservation_.resize(0);
    memory_runs_.push_back(
        make_memory_run(std::move(rows), std::move(row_indexes), sorter_.context_.memory_budget));
  }

  void spill_memory_runs() {
    for (const std::unique_ptr<SortedRun>& run : memory_runs_) {
      std::unique_ptr<SpillFile> file = SpillFile::create(sorter_.context_.spill_directory);
      for (Batch batch; run->read_batch(batch);) {
        yield_time_slice();
        if (sorter_.context_.evaluation.is_cancelled) {
          throw_error(sqlstate::kQueryCanceled, "canceling statement during a sort");
        }
        sorter_.context_.counters.spilled_byte_count += file->write_batch(batch);
        if (batch.row_count == 1) max_row_bytes_ = std::max(max_row_bytes_, batch.get_byte_count());
      }
      spilled_runs_.push_back(make_spilled_run(std::move(file)));
    }
    memory_runs_.clear();
  }

  ExternalSorter& sorter_;
  const ColumnSelector selector_;
  BatchBuilder builder_;
  MemoryReservation reservation_;
  // With a row limit: rows whose first key sorts after this one cannot be in the result.
  std::optional<Vector> threshold_;
  std::vector<std::unique_ptr<SortedRun>> memory_runs_;
  std::vector<std::unique_ptr<SortedRun>> spilled_runs_;
  // Of the spilled rows that fill a batch alone.
  size_t max_row_bytes_ = 0;
};

ExternalSorter::ExternalSorter(const OperatorContext& context, std::span<const SortKey> keys,
                               std::span<const ColumnId> needed_columns,
                               std::optional<int64_t> row_limit)
    : context_(context),
      columns_(intersect_columns(needed_columns, context.node.children[0].output_columns)),
      row_limit_(row_limit ? std::max<int64_t>(0, *row_limit) : UINT64_MAX),
      max_run_row_count_(
          std::ranges::any_of(keys, [](const SortKey& key) { return key.collation.has_value(); })
              ? kMaxCollatedRunRowCount
              : kMaxRunRowCount),
      merge_reservation_(context.memory_budget) {
  for (const SortKey& key : keys) {
    add_columns(columns_, {&key.column_id, 1});
    order_.push_back(make_order_column(find_column_index(columns_, key.column_id), key));
  }
  merge_bytes_per_run_ = kMergeBatchesPerRun * get_run_batch_bytes(columns_.size());
}

std::unique_ptr<SinkWriter> ExternalSorter::create_writer() {
  return std::make_unique<Writer>(*this);
}

std::unique_ptr<SortedRun> ExternalSorter::merge_oldest_runs(size_t run_count) {
  std::vector<std::unique_ptr<SortedRun>> inputs(run_count);
  for (std::unique_ptr<SortedRun>& input : inputs) {
    input = std::move(runs_.front());
    runs_.pop_front();
  }
  merge_reservation_.resize(run_count > 1 ? run_count * merge_bytes_per_run_ : 0);
  return make_merged_run(std::move(inputs), order_);
}

void ExternalSorter::advance_intermediate_merge() {
  if (Batch batch; current_merge_->read_batch(batch)) {
    context_.counters.spilled_byte_count += intermediate_file_->write_batch(batch);
    return;
  }
  runs_.push_back(make_spilled_run(std::move(intermediate_file_)));
  current_merge_.reset();
}

bool ExternalSorter::read_batch(Batch& batch) {
  const MutexLock lock(runs_mutex_);
  if (order_.empty() && row_limit_ == UINT64_MAX) {
    // A merge would interleave the runs.
    while (!runs_.empty() && !runs_.front()->read_batch(batch)) runs_.pop_front();
    return !runs_.empty();
  }
  const MemoryBudget& budget = context_.memory_budget;
  size_t max_run_count = std::clamp<size_t>(
      std::max(budget.get_limit_bytes() / 8, 8 * kMergeBytesPerRun) / merge_bytes_per_run_, 2, 128);
  if (budget.is_exceeded()) max_run_count = std::min(max_run_count, kRunCountOverBudget);
  if (!current_merge_ && runs_.size() > max_run_count) {
    current_merge_ = merge_oldest_runs(std::min(max_run_count, runs_.size() - max_run_count + 1));
    intermediate_file_ = SpillFile::create(context_.spill_directory);
  } else if (!current_merge_) {
    current_merge_ = merge_oldest_runs(runs_.size());
  }
  if (intermediate_file_) {
    advance_intermediate_merge();
    batch = {};
    return true;
  }
  if (emitted_row_count_ == row_limit_ || !current_merge_->read_batch(batch)) {
    current_merge_.reset();
    merge_reservation_.resize(0);
    return false;
  }
  if (batch.row_count > row_limit_ - emitted_row_count_) {
    batch = slice_rows(batch, 0, row_limit_ - emitted_row_count_);
  }
  emitted_row_count_ += batch.row_count;
  return true;
}

}  // namespace mpp
