#pragma once

#include <optional>

#include "execution/aggregate/group_table.h"
#include "execution/aggregate/repeat_sampler.h"
#include "execution/pipeline/pipeline.h"

namespace mpp {

// A partial aggregation that groups by the dictionary codes of string and other wide keys, and
// emits its groups whenever a dictionary changes. It hashes, compares and copies no such key, but
// emits a key once for each dictionary that has it.
class CodeAggregate final : public Transform {
 public:
  // Returns whether a key of `input` has a dictionary that is expensive to intern.
  static bool has_large_dictionary(const Aggregation& aggregation, const Batch& input);

  // `aggregation` outlives this object.
  CodeAggregate(const Aggregation& aggregation, MemoryBudget& budget)
      : aggregation_(aggregation), code_aggregation_(aggregation), budget_(budget) {}

  TransformResult transform(Batch& input, Batch& output) override;
  bool flush(Batch& output) override;

  // Returns the fraction of the input rows that were merged into others, in the groups emitted so
  // far.
  [[nodiscard]] double get_removed_fraction() const;
  // Returns the fraction of the emitted groups that one table for all dictionaries would have
  // merged.
  [[nodiscard]] double get_reemitted_fraction() const {
    return emitted_keys_.get_repeat_fraction();
  }

 private:
  using Dictionaries = std::vector<std::shared_ptr<const Vector>>;

  void start_table(Dictionaries dictionaries, size_t input_column_count);

  const Aggregation& aggregation_;
  // Its input has the codes as additional columns.
  Aggregation code_aggregation_;
  MemoryBudget& budget_;
  // By key; null unless the table has its codes.
  Dictionaries dictionaries_;
  std::optional<BudgetedTable> table_;
  // The table is full or partly emitted.
  bool is_table_closed_ = false;
  RepeatSampler emitted_keys_;
  // Of the tables that have been emitted completely.
  uint64_t table_count_ = 0;
  uint64_t input_row_count_ = 0;
  uint64_t group_count_ = 0;
  // The groups that the current table has emitted.
  uint64_t table_group_count_ = 0;
};

}  // namespace mpp
