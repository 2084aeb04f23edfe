#pragma once

// The durable, cluster-wide list of the snapshots that stay covered without a session. It is stored
// in a logged file, and cached in shared memory. Its entries are versioned like heap rows: each
// names the transactions that created and dropped it, so an abort or a crash needs no undo.
// Functions need a transaction on a primary server, and throw Error or PostgresError.

#include <absl/functional/function_ref.h>

#include <memory>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "postgres/server.h"
#include "transaction/snapshot.h"

namespace mpp {

// Each kind has its own namespace in each database.
enum class SnapshotKind : uint8_t {
  kNamed,        // Created by mpp.create_snapshot().
  kDerivedBase,  // The base of a derived table. Its name is the oid of the index or view.
  kAutomatic,    // Created for mpp.history_retention.
};

struct SnapshotKey {
  Oid database_oid = InvalidOid;
  SnapshotKind kind = SnapshotKind::kNamed;
  std::string name;

  bool operator==(const SnapshotKey&) const = default;
};

// The command that created or dropped an entry.
struct CommandStamp {
  static constexpr size_t kFixedFieldCount = 3;
  // The top-level transaction, or kInvalidGxid if there is no such command.
  Gxid gxid = kInvalidGxid;
  // The id of the command's subtransaction, or `gxid` outside of one. It is reset once the command
  // has committed, so that the stamp does not depend on pg_xact afterwards.
  Gxid undecided_gxid = kInvalidGxid;
  CommandId command_id = 0;

  [[nodiscard]] bool is_visible(const TransactionContext& reader) const;
  bool operator==(const CommandStamp&) const = default;
};

// Pairs of a child table and its parent, in ascending order.
using InheritanceLinks = std::vector<std::pair<Oid, Oid>>;

struct SnapshotEntry {
  SnapshotKey key;
  DistributedSnapshot snapshot;
  // The symmetric difference between the snapshot's links and those of the previous entry of its
  // database. A database can have thousands of partitions, of which few change. A base has none.
  InheritanceLinks inheritance_delta;
  Oid owner_oid = InvalidOid;
  // A TimestampTz.
  int64_t creation_time = 0;
  // serialize() omits trailing defaults. `dropper` precedes `creator`, which is always set, so that
  // a drop needs no further space.
  CommandStamp dropper;
  CommandStamp creator;

  [[nodiscard]] bool is_visible(const TransactionContext& reader) const {
    return creator.is_visible(reader) && !dropper.is_visible(reader);
  }
  [[nodiscard]] bool is_base() const { return key.kind == SnapshotKind::kDerivedBase; }
  // The dropper may still be running.
  [[nodiscard]] bool has_dropper() const { return dropper.gxid != kInvalidGxid; }
  bool operator==(const SnapshotEntry&) const = default;
};

// In the order of creation.
using SnapshotEntries = std::vector<SnapshotEntry>;

// Returns the links of the last element of `entries` that belongs to the database.
InheritanceLinks decode_inheritance(std::span<const SnapshotEntry> entries, Oid database_oid);
// Appends `entry` with the delta for `links`, which a base ignores.
void append_entry(SnapshotEntries& entries, SnapshotEntry entry, const InheritanceLinks& links);

// Returns all entries, including uncommitted and dropped ones. The first call after a server start
// loads the file; later calls wait for no other process.
std::shared_ptr<const SnapshotEntries> read_retained_snapshots();

// Calls `update` under the list's lock, and logs its changes without flushing them. The argument of
// `update` has no stamp of a command that is known to have aborted. The calling session must hold
// the snapshot of each entry that it adds (snapshot_registry.h).
void update_retained_snapshots(absl::FunctionRef<void(SnapshotEntries&)> update);

// Makes other transactions that call this with `key` wait for the end of the current one.
void lock_snapshot_key(const SnapshotKey& key);

// Keeps `entry` listed until the top-level transaction ends, without delaying its dropper.
// Precondition: `entry` is visible to a snapshot that the session holds.
void pin_retained_snapshot(const SnapshotEntry& entry);

// For the dispatcher. Removes the dropped entries that are neither pinned nor visible to one of
// `sessions`, and returns the snapshots of the others. Removes none while a session has the list's
// lock. If the dropped bases take too much of the list, the oldest leave it, so that no further
// query finds them. Their snapshots are still returned while one of `sessions` sees them.
std::vector<DistributedSnapshot> collect_retained_snapshots(const LiveSnapshots& sessions);

// Returns the lowest id whose status in pg_xact an entry still needs, or UINT64_MAX.
Gxid find_oldest_undecided_stamp();

// Called from _PG_init.
void initialize_retained_snapshots();

}  // namespace mpp
