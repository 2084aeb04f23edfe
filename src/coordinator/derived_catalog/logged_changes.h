#pragma once

// The pending rows of a derived table in the change log. `columns` are numbers of the source table,
// whose members the caller has locked. Functions throw Error or PostgresError.

#include <map>
#include <optional>
#include <span>

#include "coordinator/derived_catalog/derived_table.h"
#include "storage/version_range.h"

namespace mpp {

// Has no element for a member without changes.
using LoggedChanges = std::map<StorageId, LogSelection>;

uint64_t count_logged_rows(const LoggedChanges& changes);

// Makes later commits log at least `columns`, for as long as this is called again now and then.
void open_log_streams(const DerivedSource& source, std::span<const ColumnNumber> columns);

// Returns the changes of `source` from `base` to reader.snapshot, or nullopt if only a change scan
// can find them. That includes any change of a replicated member, which each node has anyway.
// Precondition: `reader` is new, so the session has no buffered writes.
std::optional<LoggedChanges> select_logged_changes(const DerivedSource& source,
                                                   std::span<const ColumnNumber> columns,
                                                   const DistributedSnapshot& base,
                                                   const TransactionContext& reader);

}  // namespace mpp
