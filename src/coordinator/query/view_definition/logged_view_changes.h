#pragma once

// What the change log has of the pending rows of a view. See derived_catalog/logged_changes.h for
// the preconditions. Functions throw Error or PostgresError.

#include "coordinator/derived_catalog/logged_changes.h"
#include "engine/change_log/change_log.h"

namespace mpp {

struct LoggedViewChanges {
  // By oid. A source without an element needs a change scan.
  std::map<Oid, LoggedChanges> sources;
  // If set, these are the aggregated changes up to some snapshot, and `sources` has all later ones.
  std::optional<LogSelection> groups;
};

// Makes later commits log the columns that `view` reads.
void open_view_streams(const DerivedTable& view);

// Returns the changes since the base, without groups.
LoggedViewChanges select_view_changes(const DerivedTable& view, const TransactionContext& reader);

// Returns PendingGroups::base_hash.
Int128 hash_view_base(const DerivedTable& view);
// Returns the changes that follow groups with this `target`, or nullopt if `reader` cannot use
// them.
std::optional<LoggedViewChanges> select_changes_after_groups(const DerivedTable& view,
                                                             const DistributedSnapshot& target,
                                                             const TransactionContext& reader);
// Returns `groups` and the later changes, if `reader` can use them.
std::optional<LoggedViewChanges> select_grouped_changes(const DerivedTable& view,
                                                        const std::optional<PendingGroups>& groups,
                                                        const TransactionContext& reader);
// Returns whether changes.sources should become groups too, because their terms join a table on all
// nodes.
bool should_extend_groups(const DerivedTable& view, const LoggedViewChanges& changes);
std::optional<PendingGroups> find_pending_groups(const DerivedTable& view);
StorageId get_view_storage_id(const DerivedTable& view);

}  // namespace mpp
