#pragma once

// Orders the rows of an UPDATE or MERGE whose triggers depend on it; see
// has_ordered_key_triggers(). A row that frees a key must precede the row that takes it. All
// methods throw Error or PostgresError.

#include <map>
#include <vector>

#include "coordinator/access/key_changes.h"
#include "coordinator/write/row_wait.h"

extern "C" {
#include "nodes/execnodes.h"
}

namespace mpp {

class UpdateOrder {
 public:
  // `slot_columns` are the table's columns that begin the slots of add_row(), or NIL if those have
  // the table's own columns.
  void add_table(const LockTarget& target, const Bitmapset* assigned_columns,
                 const List* slot_columns);
  // Returns whether the statement assigns a key of a table with such triggers.
  [[nodiscard]] bool is_needed() const { return is_needed_; }

  // Called for each row of the source, with its new values. `relation` is null if the row changes
  // no version in a distributed table.
  void add_row(Relation relation, int64_t locator, TupleTableSlot* slot);
  // Reads the old keys of the rows since the last call.
  void finish_batch();
  [[nodiscard]] bool has_wrong_order() const { return changes_.has_wrong_order(); }
  // Returns KeyChanges::rank_rows(). Unless that is empty, first locks all rows in the lock order.
  RowRanks lock_and_rank_rows();

 private:
  struct Table {
    LockTarget target;
    // Its keys have the ids of the partitioned table's, if it is a partition.
    std::shared_ptr<const TableDescriptor> descriptor;
    // By key column: its index in the slots, or -1 if it is not assigned.
    std::map<ColumnNumber, int> source_indexes;
    std::vector<int64_t> locators;
    // The rows of the current batch, whose locators end `locators`.
    std::vector<int64_t> row_numbers;
    std::map<ColumnNumber, std::vector<Value>> assigned_values;
  };

  void add_keys(Table& table);

  std::map<Oid, Table> tables_;
  KeyChanges changes_;
  int64_t row_count_ = 0;
  bool is_needed_ = false;
};

}  // namespace mpp
