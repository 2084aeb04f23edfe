#pragma once

// The rewrites that the current transaction has made. The copied rows count as its own, so they
// would be wrong for a snapshot that saw other rows in the old storage.

#include <optional>

#include "storage/schema.h"

struct SnapshotData;

namespace mpp {

struct ReplacedStorage {
  StorageId storage_id = 0;
  bool is_replicated = false;
};

// Called before the current or a later command copies the rows into `storage_id`.
// `outdated_snapshot` is the transaction's snapshot if that sees other rows than those, and
// otherwise null.
// `source` is the old storage, if its rows have the same column types.
void note_own_rewrite(StorageId storage_id, const SnapshotData* outdated_snapshot,
                      std::optional<ReplacedStorage> source = {});

// Returns the source of `storage_id` if the snapshot is from an earlier command than the copy. The
// nodes keep that storage until the commit.
std::optional<ReplacedStorage> find_replaced_storage(StorageId storage_id,
                                                     const SnapshotData* snapshot);

bool is_older_than_own_rewrite(StorageId storage_id, const SnapshotData* snapshot);

// Returns whether no transaction has ended between the two snapshots.
bool have_same_commits(const SnapshotData& left, const SnapshotData& right);

}  // namespace mpp
