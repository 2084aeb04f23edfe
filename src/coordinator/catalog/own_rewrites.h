#pragma once

// The rewrites that the current transaction has made. The copied rows count as its own, so they
// would be wrong for a snapshot that saw other rows in the old storage.

#include "storage/schema.h"

struct SnapshotData;

namespace mpp {

// Called before the current or a later command copies the rows into `storage_id`.
// `outdated_snapshot` is the transaction's snapshot if that sees other rows than those, and
// otherwise null.
void note_own_rewrite(StorageId storage_id, const SnapshotData* outdated_snapshot);

bool is_older_than_own_rewrite(StorageId storage_id, const SnapshotData* snapshot);

// Returns whether no transaction has ended between the two snapshots.
bool have_same_commits(const SnapshotData& left, const SnapshotData& right);

}  // namespace mpp
