#pragma once

// Builds and runs the plans that maintain derived tables. They read with the active snapshot, check
// no privilege, and read a copy only for BoundQuery::copied_versions that are not the default.
// Functions throw Error or PostgresError.

#include <span>

#include "coordinator/derived_catalog/derived_table.h"
#include "coordinator/derived_catalog/logged_changes.h"
#include "coordinator/query/binder/bound_query.h"

namespace mpp {

// The following two functions return a node of `query` whose output_columns are the scanned
// columns, which may be hidden ones.

// Scans all members of `source`, which must have one. The numbers are those of source.table_oid.
// With `logged`, which has the changes of `versions`, these are log scans.
PlanNode make_source_scan(BoundQuery& query, const DerivedSource& source,
                          std::span<const ColumnNumber> column_numbers,
                          const VersionRange& versions,
                          const std::optional<LoggedChanges>& logged = {});
// Scans all columns of the storage table, and then the row locator.
PlanNode make_storage_scan(BoundQuery& query, Oid storage_oid);

std::vector<std::vector<Value>> fetch_query_rows(BoundQuery query);

// Both return the number of rows. The active snapshot does not see their changes.

// `query` emits the columns of the storage table.
uint64_t insert_stored_rows(BoundQuery query, Oid storage_oid);
// `query` emits distinct row locators.
uint64_t delete_stored_rows(BoundQuery query, Oid storage_oid);

}  // namespace mpp
