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

// Makes later commits log at least `columns`, for as long as this is called again now and then.
// Does nothing for a replicated member, of which every node has all changes.
void open_log_streams(const DerivedSource& source, std::span<const ColumnNumber> columns);

// Returns the changes of `source` from table.base to reader.snapshot, or nullopt if only a change
// scan can find them. Precondition: `reader` is new, so the session has no buffered writes.
std::optional<LoggedChanges> select_logged_changes(const DerivedTable& table,
                                                   const DerivedSource& source,
                                                   std::span<const ColumnNumber> columns,
                                                   const TransactionContext& reader);

}  // namespace mpp
