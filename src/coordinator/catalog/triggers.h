#pragma once

// Which triggers and foreign keys of a table a statement activates. Functions throw PostgresError.

#include <vector>

#include "coordinator/catalog/table_descriptor.h"

namespace mpp {

// The kinds of change that a statement may make.
struct TriggerEvents {
  bool has_insert = false;
  bool has_delete = false;
  // The attribute numbers that an update may change. Null if the statement updates no row.
  const Bitmapset* updated_columns = nullptr;
  // The caller itself enforces list_referencing_keys() for the deleted rows.
  bool enforces_referencing_keys = false;
};

// An immediate foreign key to another table.
struct ForeignKey {
  // The trigger that checks a new row of the referencing table.
  Oid trigger_oid = InvalidOid;
  std::vector<ColumnNumber> columns;
  Oid referenced_table_oid = InvalidOid;
  std::vector<ColumnNumber> referenced_columns;
};

// Returns those whose triggers are enabled.
std::vector<ForeignKey> list_foreign_keys(Relation relation);

// A foreign key that references a table, and whose immediate ON DELETE action one statement can
// apply to many rows.
struct ReferencingKey {
  Oid trigger_oid = InvalidOid;
  // FKCONSTR_ACTION_NOACTION, and so on.
  char action = 0;
  Oid table_oid = InvalidOid;
  std::vector<ColumnNumber> columns;
  std::vector<ColumnNumber> referenced_columns;
  // Each compares a referenced column with a referencing one.
  std::vector<Oid> operator_oids;
  // For ON DELETE SET NULL.
  std::vector<ColumnNumber> cleared_columns;
};

// Returns those whose triggers are enabled.
std::vector<ReferencingKey> list_referencing_keys(Relation relation);

// Returns whether the events may fire a trigger other than the checks of list_foreign_keys(). Only
// PostgreSQL's executor can fire such a trigger.
bool may_fire_triggers(Relation relation, const TriggerEvents& events);

// Returns whether a partition has a trigger that is not an enabled copy of its parent's. Does not
// lock the partition.
bool has_own_triggers(Oid partition_oid);
// The same for BEFORE ROW triggers only.
bool has_own_before_row_trigger(Oid partition_oid);
// Returns whether a row trigger is disabled, or enabled in another than the default mode. Its
// copies on the table's partitions may then fire although it does not.
bool has_nondefault_row_trigger(Relation relation);

}  // namespace mpp
