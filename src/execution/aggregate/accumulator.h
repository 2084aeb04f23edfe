#pragma once

#include <memory>
#include <optional>

#include "execution/aggregate/counter_matrix.h"
#include "execution/plan.h"

namespace mpp {

// One aggregate, over the columns of the input batches.
struct AggregateDefinition {
  AggregateFunction function = AggregateFunction::kCountRows;
  TypeId result_type = TypeId::kInt64;
  std::optional<size_t> argument_index;
  std::optional<size_t> filter_index;
  const Collator* collator = nullptr;
  size_t max_value_bytes = SIZE_MAX;
  Percentile percentile;
  std::optional<size_t> weight_index;

  // Returns the rows whose argument is NULL or whose filter is not true, or null if there are none.
  [[nodiscard]] Mask get_skipped_rows(const Batch& batch) const;
  // Returns what the aggregate gives for each row taken as a group of its own.
  [[nodiscard]] Vector aggregate_single_rows(const Batch& batch) const;
};

// The state of one aggregate for all groups.
class Accumulator {
 public:
  virtual ~Accumulator() = default;
  // The caller then calls CounterMatrix::add_batch().
  virtual void add_batch(const Batch& batch, const GroupedRows& rows) = 0;
  // A group that has occurred in no batch gets the result for no rows. Each group is read once,
  // after the last batch.
  virtual Vector read_results(uint32_t first_group, uint32_t group_count) = 0;
  // Excludes the counter matrix.
  [[nodiscard]] virtual size_t get_byte_count() const = 0;
};

// `counters` outlives the accumulator. For kPercentile, see percentile_accumulator.h.
std::unique_ptr<Accumulator> make_accumulator(const AggregateDefinition& call,
                                              CounterMatrix& counters);
std::unique_ptr<Accumulator> make_exact_sum(const AggregateDefinition& call,
                                            CounterMatrix& counters);
std::unique_ptr<Accumulator> make_concatenation(const AggregateDefinition& call);
std::unique_ptr<Accumulator> make_extremum(const AggregateDefinition& call);

// Calls `function(row, group)` for each row that is not skipped.
template <typename Function>
void for_each_included_row(const GroupedRows& rows, const Mask& skipped, Function function) {
  const uint32_t* groups = rows.groups;
  if (!skipped) {
    for (uint32_t row = 0, end = rows.row_count; row < end; ++row) function(row, groups[row]);
    return;
  }
  std::vector<uint32_t> included_rows;
  const Mask included =
      make_mask(rows.row_count, [mask = skipped.get()](size_t row) { return mask[row] ^ 1; });
  collect_set_rows(included.get(), rows.row_count, included_rows);
  for (const uint32_t row : included_rows) function(row, groups[row]);
}

}  // namespace mpp
