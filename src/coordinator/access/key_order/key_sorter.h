#pragma once

// Sorts the rows of a modification by the old values of a unique key. That is the order of a heap
// that was filled in key order, in which a chain such as `SET id = id - 1` frees each key before it
// is taken. It needs no prediction of the new keys.

#include <optional>
#include <vector>

#include "coordinator/access/key_order/tuple_sorter.h"
#include "storage/schema.h"

namespace mpp {

// Returns the columns from which a generated column is computed, or else the column itself. Throws
// PostgresError.
std::vector<ColumnNumber> list_input_columns(Relation table, ColumnNumber number);

// The methods other than try_make() are C-style code.
class KeySorter {
 public:
  // Returns nullopt if no row of `node` can take a key that another of its rows frees. Throws Error
  // or PostgresError.
  static std::optional<KeySorter> try_make(ModifyTableState* node);

  // Returns false if only a BEFORE trigger could change a key.
  [[nodiscard]] bool is_key_assigned() const { return is_key_assigned_; }

  // Fetches the version `ctid` of `table`. The rows without a `table` come last.
  void add_row(ResultRelInfo* table, ItemPointerData ctid, int64_t number, MinimalTuple row);
  // The same for a row of the node's source, which is both in `slot` and in `row`.
  void add_source_row(TupleTableSlot* slot, int64_t number, MinimalTuple row);
  // Hands the rows over; the object may then only be destroyed. Precondition: there is a row.
  TupleSorter finish_sort();

 private:
  KeySorter(ModifyTableState* node, std::vector<ColumnNumber> columns, bool is_key_assigned);

  ModifyTableState* node_;
  // Of the table that the statement names.
  std::vector<ColumnNumber> columns_;
  bool is_key_assigned_;
  TupleSorter sorter_;
  std::vector<NullableDatum> values_;
};

}  // namespace mpp
