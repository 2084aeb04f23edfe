#pragma once

// Predicts the keys of an UPDATE or MERGE, so that a row that frees a key can precede the row that
// takes it. All methods throw Error or PostgresError.

#include <map>
#include <vector>

#include "coordinator/access/key_order/key_changes.h"

extern "C" {
#include "nodes/execnodes.h"
}

namespace mpp {

class UpdateOrder {
 public:
  // `slot_columns` are the table's columns that begin the slots of add_row(), or NIL if those have
  // the table's own columns.
  void add_table(Relation relation, const Bitmapset* assigned_columns, const List* slot_columns);

  // Called for each row of the source, with its new values. `relation` is null if the row changes
  // no version in a distributed table.
  void add_row(Relation relation, int64_t locator, TupleTableSlot* slot);
  // Reads the old keys of the rows since the last call.
  void finish_batch();
  [[nodiscard]] const KeyChanges& get_changes() const { return changes_; }
  // Returns false if rows may depend on each other in ways that get_changes() lacks.
  [[nodiscard]] bool is_complete() const { return has_plain_keys_ && changes_.is_complete(); }

 private:
  struct Table {
    Relation relation = nullptr;
    // Its keys have the ids of the partitioned table's, if it is a partition.
    std::shared_ptr<const TableDescriptor> descriptor;
    // By key column: its index in the slots, or -1 if it is not assigned.
    std::map<ColumnNumber, int> source_indexes;
    // The rows of the current batch.
    std::vector<int64_t> locators;
    std::vector<int64_t> row_numbers;
    std::map<ColumnNumber, std::vector<Value>> assigned_values;
  };

  void add_keys(Table& table);

  std::map<Oid, Table> tables_;
  KeyChanges changes_;
  int64_t row_count_ = 0;
  // Each table has an assigned key. None of those is generated, or belongs to only one partition.
  bool has_plain_keys_ = true;
};

}  // namespace mpp
