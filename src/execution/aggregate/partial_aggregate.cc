#include "execution/aggregate/partial_aggregate.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "execution/aggregate/code_aggregate.h"
#include "execution/aggregate/group_table.h"
#include "execution/aggregate/repeat_sampler.h"
#include "execution/pipeline/columns.h"

namespace mpp {
namespace {

// Grouping a row costs about this fraction of sending it to another machine and merging it there.
constexpr double kMinRepeatFraction = 0.2;
// The repeats are counted whenever the input has grown by kSampleFactor, starting one step before
// one of these sizes. The second size applies if the optimizer expects many repeats, which may be
// far apart.
constexpr uint64_t kFirstSampleRowCount = 1 << 15;
constexpr uint64_t kFirstLongSampleRowCount = 1 << 19;
constexpr uint64_t kMaxSampleRowCount = 1 << 21;
constexpr uint64_t kSampleFactor = 4;
constexpr double kMaxGroupFractionForLongSample = 0.3;
// The input is assumed to have at least this many times the rows of a sample.
constexpr double kMinInputFactor = 8;
// Fewer repeats do not show how their fraction grows.
constexpr double kMinRepeatCount = 32;
// Grouping is tried again, with a longer sample, after this many times the rows of the last one.
constexpr uint64_t kBypassFactor = 32;
// A CodeAggregate is given up once this fraction of its groups repeats an earlier one.
constexpr double kMaxReemittedFraction = 0.3;

struct Sample {
  double row_count = 0;
  double repeat_count = 0;

  [[nodiscard]] double get_repeat_fraction() const { return repeat_count / row_count; }
};

// The fraction of repeats grows linearly with the rows if keys are uniform, and slower if they are
// skewed or clustered.
double extrapolate_repeat_fraction(Sample earlier, Sample later, double row_count) {
  double exponent = 1;
  if (earlier.repeat_count >= kMinRepeatCount && later.row_count > earlier.row_count) {
    exponent = std::clamp(std::log(later.get_repeat_fraction() / earlier.get_repeat_fraction()) /
                              std::log(later.row_count / earlier.row_count),
                          0.25, 1.0);
  }
  return later.get_repeat_fraction() * std::pow(row_count / later.row_count, exponent);
}

class PartialAggregate final : public Transform {
 public:
  PartialAggregate(const OperatorContext& context, std::span<const ColumnId> output_columns,
                   size_t set_count)
      : aggregation_(context, output_columns),
        budget_(context.memory_budget),
        expected_row_count_(
            std::get<AggregateOperator>(context.node.operation).estimated_rows_per_node /
            static_cast<double>(set_count)),
        expected_group_fraction_(context.node.estimated_row_count /
                                 std::max(context.node.children[0].estimated_row_count, 1.0)) {
    if (expected_group_fraction_ < kMaxGroupFractionForLongSample) {
      min_sample_row_count_ = kFirstLongSampleRowCount;
    }
    start_table();
  }

  TransformResult transform(Batch& input, Batch& output) override {
    if (is_draining_) return drain_table(output);
    if (code_aggregate_) {
      if (emitted_keys_.get_repeat_fraction() <= kMaxReemittedFraction &&
          code_aggregate_->get_removed_fraction() >= kMinRepeatFraction / 2) {
        Batch results;
        const TransformResult result = code_aggregate_->transform(input, results);
        if (results.row_count > 0) {
          emitted_keys_.add_rows(std::span(results.columns).first(aggregation_.key_types.size()));
          output = aggregation_.select_output_columns(results);
        }
        return result;
      }
      if (flush_code_aggregate(output)) return TransformResult::kHasMoreOutput;
      code_aggregate_.reset();
    }
    if (bypass_row_count_ > 0) {
      bypass_row_count_ -= input.row_count;
      output = aggregation_.select_output_columns(aggregation_.aggregate_single_rows(input));
      return TransformResult::kNeedsInput;
    }
    const bool is_full = !table_->add_batch(input);
    if (!is_full && table_->table.get_input_row_count() >= next_sample_row_count_) check_sample();
    is_draining_ = is_full || bypass_row_count_ > 0 || try_start_code_aggregate(input);
    return is_draining_ ? drain_table(output) : TransformResult::kNeedsInput;
  }

  bool flush(Batch& output) override {
    Batch results;
    if (!table_->table.read_results(results)) {
      return !is_draining_ && code_aggregate_ && flush_code_aggregate(output);
    }
    output = aggregation_.select_output_columns(results);
    return true;
  }

 private:
  bool flush_code_aggregate(Batch& output) {
    Batch results;
    if (!code_aggregate_->flush(results)) return false;
    output = aggregation_.select_output_columns(results);
    return true;
  }

  void start_table() {
    table_.emplace(aggregation_, budget_);
    last_sample_ = {};
    next_sample_row_count_ = min_sample_row_count_ / kSampleFactor;
    drained_group_count_ = 0;
    is_draining_ = false;
  }

  // If this small table has already removed more rows than the optimizer expects from a complete
  // one, equal keys are close together in the input, and mostly share a dictionary.
  bool try_start_code_aggregate(const Batch& input) {
    const uint64_t group_count = table_->table.get_group_count();
    if (group_count < CodeAggregate::kMinGroupCount ||
        std::exchange(was_code_aggregate_considered_, true))
      return false;
    const double repeat_fraction = make_sample(group_count).get_repeat_fraction();
    const bool is_promising = repeat_fraction >= kMinRepeatFraction &&
                              1 - repeat_fraction < expected_group_fraction_ &&
                              CodeAggregate::has_large_dictionary(aggregation_, input);
    if (is_promising) code_aggregate_.emplace(aggregation_, budget_);
    return is_promising;
  }

  [[nodiscard]] Sample make_sample(uint64_t group_count) const {
    const uint64_t row_count = table_->table.get_input_row_count();
    return {static_cast<double>(row_count), static_cast<double>(row_count - group_count)};
  }

  void start_bypass() {
    bypass_row_count_ = static_cast<int64_t>(table_->table.get_input_row_count() * kBypassFactor);
  }

  void check_sample() {
    table_->table.merge_buffered_rows();
    const Sample sample = make_sample(table_->table.get_group_count());
    const double row_count = std::max(expected_row_count_, kMinInputFactor * sample.row_count);
    if (next_sample_row_count_ >= min_sample_row_count_ &&
        extrapolate_repeat_fraction(last_sample_, sample, row_count) < kMinRepeatFraction) {
      start_bypass();
      min_sample_row_count_ = std::min(next_sample_row_count_ * kSampleFactor, kMaxSampleRowCount);
    }
    last_sample_ = sample;
    next_sample_row_count_ = sample.get_repeat_fraction() < kMinRepeatFraction / 2
                                 ? next_sample_row_count_ * kSampleFactor
                                 : UINT64_MAX;
  }

  TransformResult drain_table(Batch& output) {
    if (flush(output)) {
      drained_group_count_ += output.row_count;
      return TransformResult::kHasMoreOutput;
    }
    if (make_sample(drained_group_count_).get_repeat_fraction() < kMinRepeatFraction) {
      start_bypass();
    }
    start_table();
    return TransformResult::kNeedsInput;
  }

  const Aggregation aggregation_;
  MemoryBudget& budget_;
  const double expected_row_count_;
  const double expected_group_fraction_;
  std::optional<BudgetedTable> table_;
  // Takes all input while it is set.
  std::optional<CodeAggregate> code_aggregate_;
  // The groups that it has emitted.
  RepeatSampler emitted_keys_;
  bool was_code_aggregate_considered_ = false;
  uint64_t min_sample_row_count_ = kFirstSampleRowCount;
  uint64_t next_sample_row_count_ = 0;
  Sample last_sample_;
  bool is_draining_ = false;
  uint64_t drained_group_count_ = 0;
  int64_t bypass_row_count_ = 0;
};

// Gives each set of an expansion its own table, in which the keys of the other sets are constants
// that take no bits, and which is bypassed or partitioned independently.
class PartialAggregateBySet final : public Transform {
 public:
  PartialAggregateBySet(const OperatorContext& context, std::span<const ColumnId> output_columns,
                        const ExpandOperator& expand)
      : set_column_index_(
            find_column_index(context.node.children[0].output_columns, expand.set_index_column)) {
    while (aggregates_.size() < expand.sets.size()) {
      aggregates_.push_back(
          std::make_unique<PartialAggregate>(context, output_columns, expand.sets.size()));
    }
  }

  TransformResult transform(Batch& input, Batch& output) override {
    // A batch has one set. The results would be right with any choice of table.
    const Value set_index =
        input.row_count > 0 ? input.columns[set_column_index_].get_value(0) : Value(int64_t{0});
    return aggregates_.at(std::get<int64_t>(set_index))->transform(input, output);
  }

  bool flush(Batch& output) override {
    while (!aggregates_.empty() && !aggregates_.back()->flush(output)) aggregates_.pop_back();
    return !aggregates_.empty();
  }

 private:
  const size_t set_column_index_;
  std::vector<std::unique_ptr<PartialAggregate>> aggregates_;
};

// Returns the expansion whose set index is a key of `node`, if only projections are between them.
const ExpandOperator* find_expansion(const PlanNode& node) {
  constexpr size_t kMaxSetCount = 32;
  const PlanNode* input = &node.children.at(0);
  while (std::holds_alternative<ProjectOperator>(input->operation)) input = &input->children.at(0);
  const auto* expand = std::get_if<ExpandOperator>(&input->operation);
  const std::vector<ColumnId>& keys = std::get<AggregateOperator>(node.operation).keys;
  return expand != nullptr && !expand->sets.empty() && expand->sets.size() <= kMaxSetCount &&
                 contains_column(keys, expand->set_index_column)
             ? expand
             : nullptr;
}

}  // namespace

std::unique_ptr<Transform> make_partial_aggregate(const OperatorContext& context,
                                                  std::span<const ColumnId> output_columns) {
  if (const ExpandOperator* expand = find_expansion(context.node)) {
    return std::make_unique<PartialAggregateBySet>(context, output_columns, *expand);
  }
  return std::make_unique<PartialAggregate>(context, output_columns, 1);
}

}  // namespace mpp
