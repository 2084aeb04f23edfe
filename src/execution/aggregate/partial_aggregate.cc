#include "execution/aggregate/partial_aggregate.h"

#include <array>
#include <utility>

#include "execution/aggregate/partitioned_table.h"

namespace mpp {
namespace {

// A row that is sent costs far more than one that is grouped, so grouping is given up only on
// strong evidence: uniform keys with this few repeats have over 6 million values.
struct Sample {
  uint64_t row_count;
  double max_group_fraction;
};
constexpr std::array<Sample, 2> kSamples{{{1 << 15, 0.9975}, {1 << 18, 0.98}}};
// A table that is full has had its chance to reduce.
constexpr double kMaxGroupFractionWhenFull = 0.8;
// Grouping is tried again after this many times the rows of the last attempt.
constexpr double kBypassFactor = 16;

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
    const bool is_sampled =
        sample_index_ < kSamples.size() &&
        table_->table.get_input_row_count() >= kSamples[sample_index_].row_count;
    if (is_sampled && !is_full) {
      table_->table.merge_buffered_rows();
      const double group_fraction =
          static_cast<double>(table_->table.get_group_count()) / get_input_row_count();
      if (group_fraction > kSamples[sample_index_].max_group_fraction) start_bypass();
      // The fraction does not rise again in a larger sample.
      sample_index_ =
          group_fraction > kSamples.back().max_group_fraction ? sample_index_ + 1 : kSamples.size();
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
  [[nodiscard]] double get_input_row_count() const {
    return static_cast<double>(table_->table.get_input_row_count());
  }

  void start_bypass() {
    bypass_row_count_ = static_cast<int64_t>(get_input_row_count() * kBypassFactor);
  }

  TransformResult drain_table(Batch& output) {
    if (flush(output)) {
      drained_group_count_ += output.row_count;
      return TransformResult::kHasMoreOutput;
    }
    if (static_cast<double>(std::exchange(drained_group_count_, 0)) >
        kMaxGroupFractionWhenFull * get_input_row_count()) {
      start_bypass();
    }
    sample_index_ = 0;
    table_.emplace(aggregation_, budget_);
    is_draining_ = false;
    return TransformResult::kNeedsInput;
  }

  const Aggregation aggregation_;
  MemoryBudget& budget_;
  std::optional<BudgetedTable> table_;
  size_t sample_index_ = 0;
  bool is_draining_ = false;
  uint64_t drained_group_count_ = 0;
  int64_t bypass_row_count_ = 0;
};

}  // namespace

std::unique_ptr<Transform> make_partial_aggregate(const OperatorContext& context,
                                                  std::span<const ColumnId> output_columns) {
  return std::make_unique<PartialAggregate>(context, output_columns);
}

}  // namespace mpp
