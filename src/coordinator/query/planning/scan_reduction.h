#pragma once

// UPDATE, DELETE, MERGE and SELECT ... FOR UPDATE join in the PostgreSQL executor, which rechecks
// the join after a concurrent update. So that it need not fetch whole tables, the engine runs the
// same FROM and WHERE first, and each table scan returns only the rows that take part in the
// result. C-style code.

#include "coordinator/query/planning/distributed_subplan.h"

namespace mpp {

// Attaches a reduction to the suitable range table entries. Returns their DistributedSubplans.
List* add_scan_reductions(Query* statement);

// Returns the fields of a query scan that emits `attribute_numbers` of the reduced table, or NIL.
List* make_reduction_fields(const RangeTblEntry& entry, List* attribute_numbers);

}  // namespace mpp
