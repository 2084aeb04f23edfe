#pragma once

// ALTER TABLE validates CHECK constraints, NOT NULL constraints and partition bounds by scanning
// the table with the latest snapshot. The data nodes reduce that scan to the violating rows, for
// the first of which PostgreSQL raises its own error. Functions throw Error or PostgresError.

#include "coordinator/catalog/table_descriptor.h"
#include "coordinator/query/distributed_query.h"

extern "C" {
#include "access/relscan.h"
}

namespace mpp {

// What the innermost running utility statement may validate.
struct ValidationScope {
  // The memory context in which ALTER TABLE started, or null for another statement.
  MemoryContext statement_context = nullptr;
  bool includes_partition_bounds = false;
  // Returns the indexes that the statement has built, and whose keys its final rewrite will check.
  // Returns each index once.
  std::vector<Oid> (*take_unchecked_keys)() = nullptr;
};

// Returns the previous scope. Does not throw.
ValidationScope exchange_validation_scope(ValidationScope scope);

// Returns whether `scan`, which began in `scan_context`, is that scan. Precondition: its owner is
// fetching the first row, into a slot with `slot_descriptor`.
bool is_validation_scan(const TableScanDescData& scan, MemoryContext scan_context,
                        TupleDesc slot_descriptor);

// Returns a query for `columns` of the violating rows, or null if there are none. Returns nullopt
// if PostgreSQL must check every row. `columns` must start with those of the table's schema.
std::optional<std::unique_ptr<DistributedQuery>> start_violation_scan(
    Relation relation, Snapshot snapshot, const std::vector<ColumnSchema>& columns);

// PostgreSQL builds a statement's unique indexes before that scan. Called before the scan returns a
// row that may be a violation, this raises the error of their first duplicate key, if any.
void report_earlier_duplicates();

}  // namespace mpp
