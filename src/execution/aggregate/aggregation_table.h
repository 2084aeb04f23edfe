#pragma once

#include <memory>
#include <vector>

#include "execution/aggregate/accumulator.h"
#include "execution/aggregate/key_column.h"
#include "execution/aggregate/key_runs.h"
#include "execution/operator.h"

namespace mpp {

inline bool is_plain_integer(TypeId type_id) {
  return type_id != TypeId::kNumeric && get_physical_type(type_id) == PhysicalType::kInt64;
}

// An aggregation in terms of the column indexes of its input. Its results are batches of the keys
// followed by the aggregates.
struct Aggregation {
  Aggregation(const OperatorContext& context, std::span<const ColumnId> output_columns);

  // Returns the aggregation that combines results of this one which have equal keys.
  [[nodiscard]] Aggregation get_merging_aggregation() const;
  // Returns results in which every input row is a group of its own.
  [[nodiscard]] Batch aggregate_single_rows(const Batch& input) const;
  // Returns the `output_columns` of `results`.
  [[nodiscard]] Batch select_output_columns(const Batch& results) const;
  // Returns whether it has one integer key and aggregates, all of which are sums or counts.
  [[nodiscard]] bool is_sum_by_integer() const;

  std::vector<size_t> key_indexes;
  std::vector<TypeId> key_types;
  std::vector<AggregateDefinition> calls;
  std::vector<size_t> output_indexes;
};

// Groups in memory, with one lookup table. It is filled first and then read.
class AggregationTable {
 public:
  // `aggregation` outlives the table. With `reports_groups`, add_batch() returns the rows' groups
  // even if there are no aggregates.
  explicit AggregationTable(const Aggregation& aggregation, bool reports_groups = false);
  AggregationTable(const AggregationTable&) = delete;
  AggregationTable& operator=(const AggregationTable&) = delete;

  // A hint for the choice and the size of the lookup table. Precondition: there are no groups.
  void expect_input(uint64_t row_count, uint32_t group_count) {
    index_->expect_input(row_count, group_count);
  }
  // Lets a table without aggregates keep duplicate groups until remove_duplicates(), or until it is
  // read. See GroupIndex::allow_duplicates().
  void allow_duplicates();
  // See GroupIndex::allow_repeated_groups().
  void allow_repeated_groups(bool starts_with_cache) {
    index_->allow_repeated_groups(starts_with_cache);
  }
  [[nodiscard]] bool is_caching() const { return index_->is_caching(); }
  void remove_duplicates() { index_->remove_duplicates(); }
  [[nodiscard]] bool is_appending() const { return index_->is_appending(); }
  GroupedRows add_batch(const Batch& batch);
  // Returns the most distinct values that an interned key has.
  [[nodiscard]] uint32_t get_max_interned_count() const;

  // Without keys there is always one group.
  [[nodiscard]] uint32_t get_group_count() const;
  [[nodiscard]] size_t get_byte_count() const;
  // Sets `results` to the next groups, at most `max_row_count`. Returns false after the last one.
  bool read_results(Batch& results, uint32_t max_row_count = kBatchRowCount);

 private:
  const Aggregation& aggregation_;
  std::vector<KeyColumn> key_columns_;
  KeyRuns key_runs_;
  std::vector<KeyPart> parts_;
  std::optional<GroupIndex> index_;
  CounterMatrix counters_;
  std::vector<std::unique_ptr<Accumulator>> accumulators_;
  uint32_t next_result_group_ = 0;
};

}  // namespace mpp
