#pragma once

// Creates a table from a TableDefinition, with the current user's privileges. Functions throw Error
// or PostgresError.

#include "coordinator/time_travel/table_definition.h"

namespace mpp {

// Creates an empty table that can read the segments of the defined one: it has the same column
// numbers, missing values and placement. It also gets the keys and NOT NULL constraints that hold
// in a snapshot with `xmin`; these are removed from `definition`. Returns the table's oid.
Oid create_defined_table(RangeVar* name, TableDefinition& definition, Gxid xmin);

// Adds the rest of `definition` once the table has its rows, and names each omission in a warning.
void complete_defined_table(Oid table_oid, const TableDefinition& definition, Gxid xmin);

}  // namespace mpp
