#pragma once

#include <map>
#include <span>

#include "coordinator/derived_catalog/logged_changes.h"

namespace mpp {

// An update is one insertion and one deletion.
struct ChangeCounts {
  uint64_t inserted_row_count = 0;
  uint64_t deleted_row_count = 0;
  // The deleted rows with a NULL in one of the `nullable_columns` of count_changes().
  uint64_t deleted_null_row_count = 0;

  [[nodiscard]] uint64_t get_total() const { return inserted_row_count + deleted_row_count; }
};

// Runs make_source_scan() with the active snapshot. Throws Error or PostgresError.
ChangeCounts count_changes(const DerivedSource& source, const VersionRange& versions,
                           std::span<const ColumnNumber> nullable_columns = {},
                           const std::optional<LoggedChanges>& logged = {});

// Returns the number of changes of each member that has any, by its oid. Runs one query with the
// active snapshot. Throws Error or PostgresError.
std::map<Oid, uint64_t> count_member_changes(std::span<const DerivedSource> sources,
                                             const VersionRange& versions);

// Returns the number of changes in all sources of the usable `table` between its base and the
// active snapshot. Throws Error or PostgresError.
uint64_t count_pending_rows(const DerivedTable& table);

}  // namespace mpp
