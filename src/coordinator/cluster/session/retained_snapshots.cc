#include "coordinator/cluster/session/retained_snapshots.h"

#include <algorithm>

#include "common/fault_point.h"
#include "coordinator/cluster/session/snapshot_catalog.h"
#include "coordinator/cluster/session/transaction.h"
#include "coordinator/cluster/shared/gxid.h"
#include "coordinator/cluster/shared/snapshot_registry.h"
#include "postgres/error_boundary.h"

extern "C" {
#include "access/xlog.h"
#include "storage/lmgr.h"
#include "utils/snapmgr.h"
#include "utils/timestamp.h"
}

namespace mpp {
namespace {

constexpr std::string_view kNameTooLong = "42622";
constexpr std::string_view kUndefinedObject = "42704";
constexpr std::string_view kDuplicateObject = "42710";

constexpr size_t kMaxNameBytes = NAMEDATALEN - 1;

[[noreturn]] void throw_undefined_snapshot(std::string_view name) {
  throw_error(kUndefinedObject, "snapshot \"{}\" does not exist", name);
}

Gxid get_own_gxid() { return U64FromFullTransactionId(GetTopFullTransactionIdIfAny()); }

TransactionContext make_lookup_context(Snapshot reader) {
  if (RecoveryInProgress()) {
    throw Error(sqlstate::kFeatureNotSupported,
                "retained snapshots cannot be used on a standby coordinator");
  }
  TransactionContext context = make_current_read_context(reader);
  // That function sets the gxid only after a write to a distributed table.
  context.gxid = get_own_gxid();
  return context;
}

// The WAL records of the list carry the subtransaction's id, so recovery reuses neither id.
CommandStamp make_command_stamp() {
  require_durable_commit();
  return call_postgres([] {
    return CommandStamp{U64FromFullTransactionId(GetTopFullTransactionId()),
                        U64FromFullTransactionId(GetCurrentFullTransactionId()),
                        GetCurrentCommandId(true)};
  });
}

// Sees all commands of the current transaction.
std::optional<SnapshotEntry> find_entry(const SnapshotEntries& entries, const SnapshotKey& key,
                                        DistributedSnapshot snapshot = {.xmax = UINT64_MAX}) {
  const TransactionContext reader{
      .gxid = get_own_gxid(), .command_id = InvalidCommandId, .snapshot = std::move(snapshot)};
  for (const SnapshotEntry& entry : entries) {
    if (entry.key == key && entry.is_visible(reader)) return entry;
  }
  return std::nullopt;
}

// Locks `key`, and returns its newest entry unless that is dropped.
std::optional<SnapshotEntry> lock_current_entry(const SnapshotKey& key) {
  lock_snapshot_key(key);
  const std::shared_ptr<const SnapshotEntries> entries = read_retained_snapshots();
  std::optional<SnapshotEntry> current = find_entry(*entries, key);
  if (IsolationUsesXactSnapshot() &&
      current != find_entry(*entries, key,
                            make_lookup_context(call_postgres(GetTransactionSnapshot)).snapshot)) {
    throw Error(
        sqlstate::kSerializationFailure,
        fmt::format("could not serialize access due to a concurrent change of snapshot \"{}\"",
                    key.name),
        {}, "Retry the transaction.");
  }
  return current;
}

// A snapshot that another transaction is dropping still counts, because that drop may roll back.
void check_snapshot_count(const SnapshotEntries& entries, const SnapshotKey& key) {
  const size_t snapshot_count = std::ranges::count_if(entries, [&](const SnapshotEntry& entry) {
    const bool is_dropped = entry.has_dropper() && (entry.dropper.gxid == get_own_gxid() ||
                                                    entry.dropper.undecided_gxid == kInvalidGxid);
    return entry.key.kind == key.kind && !is_dropped;
  });
  if (snapshot_count < kMaxRetainedSnapshotCount) return;
  throw Error(sqlstate::kProgramLimitExceeded,
              fmt::format("cannot create snapshot \"{}\": the limit is {} snapshots per cluster",
                          key.name, kMaxRetainedSnapshotCount),
              {}, "The view mpp.snapshots of each database lists its snapshots.");
}

// Precondition: the transaction has locked `keys`.
void drop_entries(std::span<const SnapshotKey> keys) {
  const CommandStamp stamp = make_command_stamp();
  update_retained_snapshots([&](SnapshotEntries& entries) {
    for (SnapshotEntry& entry : entries) {
      if (!entry.has_dropper() && std::ranges::find(keys, entry.key) != keys.end())
        entry.dropper = stamp;
    }
  });
}

}  // namespace

void throw_concurrent_partition_change() {
  throw Error(sqlstate::kSerializationFailure,
              "could not serialize access due to a concurrent change of partitions", {},
              "Retry the transaction.");
}

SnapshotKey make_named_snapshot_key(std::string_view name) {
  if (name.empty())
    throw Error(sqlstate::kInvalidParameterValue, "snapshot name must not be empty");
  if (name.size() > kMaxNameBytes) {
    throw_error(kNameTooLong, "snapshot name has {} bytes, but the limit is {}", name.size(),
                kMaxNameBytes);
  }
  return {MyDatabaseId, SnapshotKind::kNamed, std::string(name)};
}

void create_retained_snapshot(const SnapshotKey& key, Snapshot snapshot) {
  if (lock_current_entry(key))
    throw_error(kDuplicateObject, "snapshot \"{}\" already exists", key.name);
  const SnapshotEntry entry{.key = key,
                            .snapshot = make_lookup_context(snapshot).snapshot,
                            .owner_oid = GetUserId(),
                            .creation_time = GetCurrentTimestamp(),
                            .creator = make_command_stamp()};
  check_children_are_unchanged(snapshot, [](Oid oid) {
    return call_postgres([&] { return CheckRelationOidLockedByMe(oid, AccessShareLock, true); });
  });
  const InheritanceLinks links = entry.is_base()
                                     ? InheritanceLinks()
                                     : read_catalog_links(snapshot, entry.snapshot.get_xmin());
  update_retained_snapshots([&](SnapshotEntries& entries) {
    hit_fault_point("snapshot_before_registration");
    check_snapshot_count(entries, key);
    append_entry(entries, entry, links);
  });
  // The dispatcher sets this flag before it reads the list, so it either has seen `entry`, or has
  // kept `snapshot` covered for the session until now, or the flag is set.
  if (may_have_lost_snapshot()) {
    throw Error(sqlstate::kSnapshotTooOld,
                fmt::format("cannot create snapshot \"{}\" in a transaction whose process was "
                            "stopped by a signal",
                            key.name),
                "Cleanup may have removed rows that the transaction sees.",
                "Retry the transaction.");
  }
}

void drop_retained_snapshot(const SnapshotKey& key,
                            absl::FunctionRef<void(const SnapshotEntry&)> check_entry) {
  const std::optional<SnapshotEntry> entry = lock_current_entry(key);
  if (!entry) throw_undefined_snapshot(key.name);
  check_entry(*entry);
  drop_entries({&key, 1});
}

std::optional<SnapshotEntry> lock_latest_snapshot(const SnapshotKey& key) {
  lock_snapshot_key(key);
  return find_entry(*read_retained_snapshots(), key);
}

void drop_latest_snapshot(const SnapshotKey& key) {
  if (lock_latest_snapshot(key)) drop_entries({&key, 1});
}

void drop_database_snapshots(Oid database_oid) {
  const std::shared_ptr<const SnapshotEntries> entries = read_retained_snapshots();
  std::vector<SnapshotKey> keys;
  for (const SnapshotEntry& entry : *entries) {
    if (entry.key.database_oid != database_oid) continue;
    lock_snapshot_key(entry.key);
    keys.push_back(entry.key);
  }
  if (!keys.empty()) drop_entries(keys);
}

std::optional<RetainedSnapshot> find_retained_snapshot(const SnapshotKey& key, Snapshot reader) {
  const TransactionContext context = make_lookup_context(reader);
  const std::shared_ptr<const SnapshotEntries> entries = read_retained_snapshots();
  for (const SnapshotEntry& entry : *entries) {
    if (entry.key != key || !entry.is_visible(context)) continue;
    if (entry.is_base()) return RetainedSnapshot{entry.snapshot};
    pin_retained_snapshot(entry);
    return RetainedSnapshot{entry.snapshot,
                            decode_inheritance({entries->data(), &entry + 1}, key.database_oid)};
  }
  return std::nullopt;
}

RetainedSnapshot resolve_named_snapshot(std::string_view name, Snapshot reader) {
  const SnapshotKey key = make_named_snapshot_key(name);
  std::optional<RetainedSnapshot> snapshot =
      find_retained_snapshot({MyDatabaseId, SnapshotKind::kAutomatic, key.name}, reader);
  if (!snapshot) snapshot = find_retained_snapshot(key, reader);
  if (!snapshot) throw_undefined_snapshot(name);
  return std::move(*snapshot);
}

SnapshotEntries list_retained_snapshots(SnapshotKind kind, Snapshot reader) {
  const TransactionContext context = make_lookup_context(reader);
  SnapshotEntries entries = *read_retained_snapshots();
  std::erase_if(entries, [&](const SnapshotEntry& entry) {
    return entry.key.database_oid != MyDatabaseId || entry.key.kind != kind ||
           !entry.is_visible(context);
  });
  return entries;
}

}  // namespace mpp
