#include "execution/aggregate/partial_aggregate.h"

#include "execution/aggregate/aggregation_table.h"

namespace mpp {
namespace {

// A row that is sent costs far more than one that is grouped, so grouping is given up only on
// strong evidence: uniform keys with 2% repeats in this many rows have over 6 million values.
constexpr uint64_t kMinSampleRowCount = 1 << 18;
constexpr double kMaxGroupFraction = 0.98;
// A table that is full has had its chance to reduce.
constexpr double kMaxGroupFractionWhenFull = 0.8;
// Grouping is tried again after this many times the rows of the last attempt.
constexpr uint64_t kBypassFactor = 16;

class PartialAggregate final : public Transform {
 public:
  PartialAggregate(const OperatorContext& context, std::span<const ColumnId> output_columns)
      : aggregation_(context, output_columns), budget_(context.memory_budget) {
    table_.emplace(aggregation_, budget_);
  }

  TransformResult transform(Batch& input, Batch& output) override {
    if (is_draining_) return drain_table(output);
    if (bypass_row_count_ > 0) {
      bypass_row_count_ -= input.row_count;
      output = aggregation_.select_output_columns(aggregation_.aggregate_single_rows(input));
      return TransformResult::kNeedsInput;
    }
    const bool is_full = !table_->add_batch(input);
    const uint64_t row_count = table_->table.get_input_row_count();
    const double group_fraction = table_->table.get_group_count() / static_cast<double>(row_count);
    if (is_full ? group_fraction > kMaxGroupFractionWhenFull
                : group_fraction > kMaxGroupFraction && row_count >= kMinSampleRowCount) {
      bypass_row_count_ = static_cast<int64_t>(row_count * kBypassFactor);
    }
    is_draining_ = is_full || bypass_row_count_ > 0;
    return is_draining_ ? drain_table(output) : TransformResult::kNeedsInput;
  }

  bool flush(Batch& output) override {
    Batch results;
    if (!table_->table.read_results(results)) return false;
    output = aggregation_.select_output_columns(results);
    return true;
  }

 private:
  TransformResult drain_table(Batch& output) {
    if (flush(output)) return TransformResult::kHasMoreOutput;
    table_.emplace(aggregation_, budget_);
    is_draining_ = false;
    return TransformResult::kNeedsInput;
  }

  const Aggregation aggregation_;
  MemoryBudget& budget_;
  std::optional<BudgetedTable> table_;
  bool is_draining_ = false;
  int64_t bypass_row_count_ = 0;
};

}  // namespace

std::unique_ptr<Transform> make_partial_aggregate(const OperatorContext& context,
                                                  std::span<const ColumnId> output_columns) {
  return std::make_unique<PartialAggregate>(context, output_columns);
}

}  // namespace mpp
