#pragma once

// Creates, drops and resolves retained snapshots. These operations are transactional, like those on
// the rows of a table whose primary key is SnapshotKey. A transaction replaces a snapshot by
// dropping and creating its key; each reader then gets the version that its own snapshot sees.
// No function checks a privilege. All throw Error or PostgresError.

#include <optional>
#include <string_view>

#include "coordinator/cluster/shared/retained_snapshot_list.h"

extern "C" {
#include "utils/snapshot.h"
}

namespace mpp {

// Of each SnapshotKind, in all databases together.
inline constexpr size_t kMaxRetainedSnapshotCount = 1000;

struct RetainedSnapshot {
  DistributedSnapshot snapshot;
  // The content of pg_inherits in `snapshot`, without pending detachments and the children of
  // indexes, heap tables and other sessions' temporary tables. A partitioned table without
  // partitions is its own child. A pair with the parent InvalidOid has the raw xmin of a visible
  // catalog row; see is_row_in_snapshot(). Empty for a base.
  InheritanceLinks inheritance;
};

// For a statement whose partitions differ from those in its snapshot.
[[noreturn]] void throw_concurrent_partition_change();

// Returns the key of a user's snapshot in the current database. Throws if `name` is empty or too
// long.
SnapshotKey make_named_snapshot_key(std::string_view name);

// Retains `snapshot`, which must be active or registered, with the current user as the owner. The
// retained snapshot sees no write of the current transaction. Waits for a concurrent transaction
// that has created or dropped `key`.
void create_retained_snapshot(const SnapshotKey& key, Snapshot snapshot);

// Waits as create_retained_snapshot() does, but not for readers. `check_entry` may throw to refuse
// the drop; it runs without the list's lock.
void drop_retained_snapshot(
    const SnapshotKey& key,
    absl::FunctionRef<void(const SnapshotEntry&)> check_entry = [](const SnapshotEntry&) {});

// Locks `key` as create_retained_snapshot() does, and returns its newest entry unless that is
// dropped. Like a catalog lookup, it ignores the transaction's snapshot.
std::optional<SnapshotEntry> lock_latest_snapshot(const SnapshotKey& key);
// Drops that entry, if there is one.
void drop_latest_snapshot(const SnapshotKey& key);

// Drops the snapshots of every kind.
void drop_database_snapshots(Oid database_oid);

// Returns the snapshot that `key` names for `reader`, which must be active or registered. A base
// stays covered while the session holds `reader`, and another snapshot until the transaction ends.
std::optional<RetainedSnapshot> find_retained_snapshot(const SnapshotKey& key, Snapshot reader);

// As find_retained_snapshot(), for an automatic or else a named snapshot. Throws kUndefinedObject
// if there is none.
RetainedSnapshot resolve_named_snapshot(std::string_view name, Snapshot reader);

// Returns the entries of the current database that `reader` sees.
SnapshotEntries list_retained_snapshots(SnapshotKind kind, Snapshot reader);

}  // namespace mpp
