#pragma once

#include <optional>

#include "execution/aggregate/aggregation_table.h"
#include "execution/pipeline/pipeline.h"

namespace mpp {

// A partial aggregation that groups by the dictionary codes of string and other wide keys, and
// emits its groups whenever a dictionary changes. It hashes, compares and copies no such key, but
// emits a key once for each dictionary that has it. Unless an array can find the groups, it merges
// only nearby rows, in a table that stays in the CPU cache. Its output is results.
class CodeAggregate final : public Transform {
 public:
  // It is considered when a table has this many groups.
  static constexpr uint64_t kMinGroupCount = 1 << 14;

  // Returns whether a key of `input` has a dictionary that is expensive to intern.
  static bool has_large_dictionary(const Aggregation& aggregation, const Batch& input);

  // `aggregation` outlives this object.
  CodeAggregate(const Aggregation& aggregation, MemoryBudget& budget)
      : aggregation_(aggregation), code_aggregation_(aggregation), reservation_(budget) {}

  TransformResult transform(Batch& input, Batch& output) override;
  bool flush(Batch& output) override;

  // Returns the fraction of the input rows that were merged into others, in the groups emitted so
  // far, or 1 if those are too few to tell.
  [[nodiscard]] double get_removed_fraction() const;

 private:
  using Dictionaries = std::vector<std::shared_ptr<const Vector>>;

  void start_table(Dictionaries dictionaries, size_t input_column_count);

  const Aggregation& aggregation_;
  // Its input has the codes as additional columns.
  Aggregation code_aggregation_;
  MemoryReservation reservation_;
  // By key; null unless the table has its codes.
  Dictionaries dictionaries_;
  std::optional<AggregationTable> table_;
  // Whether the last table had no array.
  bool was_caching_ = false;
  // The table is full or partly emitted.
  bool is_table_closed_ = false;
  // Of the tables that have been emitted completely.
  uint64_t table_count_ = 0;
  uint64_t input_row_count_ = 0;
  uint64_t group_count_ = 0;
  uint64_t table_row_count_ = 0;
};

}  // namespace mpp
