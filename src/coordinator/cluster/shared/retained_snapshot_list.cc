#include "coordinator/cluster/shared/retained_snapshot_list.h"

#include <absl/base/no_destructor.h>
#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <filesystem>
#include <map>
#include <set>

#include "common/fault_point.h"
#include "coordinator/cluster/shared/gxid.h"
#include "coordinator/cluster/shared/logged_file.h"
#include "coordinator/cluster/shared/shared_message.h"
#include "coordinator/cluster/shared/shared_state.h"
#include "postgres/error_boundary.h"

extern "C" {
#include "access/xlog.h"
#include "catalog/pg_extension_d.h"
#include "common/hashfn.h"
#include "storage/lock.h"
#include "utils/resowner.h"
}

namespace mpp {
namespace {

using SharedList = SharedMessage<SnapshotEntries>;

constexpr uint32_t kFormatVersion = 1;
// Each long transaction sees one dropped base of every derived table.
constexpr size_t kMaxDroppedBaseBytes = SharedList::kCapacity / 4;

// The content of block 0.
struct Header {
  static constexpr size_t kFixedFieldCount = 2;
  uint32_t format_version = 0;
  PayloadLocation payload;
};

// The subobject ids of this module's heavyweight locks; 0 to 2 belong to other modules.
enum class LockKind : uint16_t { kList = 16, kKey, kPin };

SharedList* shared_list;

LOCKTAG make_lock_tag(LockKind kind, std::string_view identity = {}) {
  const uint32 hash = hash_bytes(reinterpret_cast<const unsigned char*>(identity.data()),
                                 static_cast<int>(identity.size()));
  LOCKTAG tag;
  SET_LOCKTAG_OBJECT(tag, InvalidOid, ExtensionRelationId, hash, static_cast<uint16>(kind));
  return tag;
}

// A hash collision only delays the removal of an entry.
LOCKTAG make_pin_tag(const SnapshotEntry& entry) {
  return make_lock_tag(LockKind::kPin, serialize(entry.snapshot));
}

bool acquire_lock(const LOCKTAG& tag, LOCKMODE mode, bool is_conditional = false) {
  return call_postgres(
      [&] { return LockAcquire(&tag, mode, false, is_conditional) != LOCKACQUIRE_NOT_AVAIL; });
}

void release_exclusive_lock(const LOCKTAG& tag) {
  call_postgres([&] { LockRelease(&tag, ExclusiveLock, false); });
}

bool has_marker_file() {
  return std::filesystem::exists(get_logged_file_path(kSnapshotMarkerFileNumber));
}

// The file does not exist until the first snapshot is created.
Header read_header() {
  const std::string path = get_logged_file_path(kSnapshotFileNumber);
  Header header;
  if (std::filesystem::exists(path)) {
    header = deserialize<Header>(read_block(kSnapshotFileNumber, 0, serialize(Header()).size()));
    if (header.format_version == 0) check_file_has_no_payload(kSnapshotFileNumber);
  }
  if (header.format_version == 0 && has_marker_file()) {
    throw Error(
        sqlstate::kDataCorrupted,
        fmt::format(R"(file "{}", the list of retained snapshots, is missing or empty)", path), {},
        fmt::format(
            R"(Promote the standby. To drop all snapshots instead, stop the coordinator and remove that file and "{}".)",
            get_logged_file_path(kSnapshotMarkerFileNumber)));
  }
  if (header.format_version != 0 && header.format_version != kFormatVersion) {
    throw_error(sqlstate::kDataCorrupted, "file \"{}\" has format version {}, not {}", path,
                header.format_version, kFormatVersion);
  }
  return header;
}

SnapshotEntries read_file() {
  const PayloadLocation payload = read_header().payload;
  if (payload.first_block == 0) return {};
  return deserialize<SnapshotEntries>(read_payload(kSnapshotFileNumber, payload),
                                      sqlstate::kDataCorrupted);
}

// Only a new entry increases the byte count, so a drop or removal never exceeds the limit.
void write_file(const SnapshotEntries& entries) {
  const std::string bytes = serialize(entries);
  if (bytes.size() > SharedList::kCapacity) {
    throw Error(sqlstate::kProgramLimitExceeded,
                fmt::format("the list of retained snapshots would exceed the limit of {} bytes",
                            SharedList::kCapacity),
                "A dropped snapshot counts until the transactions that can read it have ended.");
  }
  const Header header = read_header();
  if (header.format_version == 0) {
    write_block(kSnapshotFileNumber, 0, serialize(Header{kFormatVersion}));
    call_postgres([] { XLogFlush(XactLastRecEnd); });
  }
  if (!has_marker_file()) write_block(kSnapshotMarkerFileNumber, 0, serialize(kFormatVersion));
  const PayloadLocation payload = write_payload(kSnapshotFileNumber, header.payload, bytes);
  hit_fault_point("snapshot_list_before_header");
  write_block(kSnapshotFileNumber, 0, serialize(Header{kFormatVersion, payload}));
}

InheritanceLinks compute_symmetric_difference(const InheritanceLinks& left,
                                              const InheritanceLinks& right) {
  InheritanceLinks difference;
  std::ranges::set_symmetric_difference(left, right, std::back_inserter(difference));
  return difference;
}

// The delta of an erased entry moves into the next entry of its database that is not a base. So
// does that of a base, which release 0.3.0 has stored.
void erase_entries(SnapshotEntries& entries,
                   absl::FunctionRef<bool(const SnapshotEntry&)> is_erased) {
  std::map<Oid, InheritanceLinks> erased_deltas;
  for (SnapshotEntry& entry : std::exchange(entries, {})) {
    InheritanceLinks& delta = erased_deltas[entry.key.database_oid];
    delta = compute_symmetric_difference(delta, entry.inheritance_delta);
    if (is_erased(entry)) continue;
    entry.inheritance_delta = entry.is_base() ? InheritanceLinks() : std::exchange(delta, {});
    entries.push_back(std::move(entry));
  }
}

Outcome find_command_outcome(const CommandStamp& stamp) {
  if (stamp.gxid == kInvalidGxid) return Outcome::kAborted;
  return stamp.undecided_gxid == kInvalidGxid ? Outcome::kCommitted
                                              : find_outcome(stamp.undecided_gxid);
}

// A status is unknown only if pg_xact was truncated without the hold of status_hold.cc. The
// snapshot is then kept.
void record_outcomes(SnapshotEntries& entries) {
  const auto record_outcome = [](CommandStamp& stamp, Outcome default_outcome) {
    Outcome outcome = find_command_outcome(stamp);
    if (outcome == Outcome::kUnknown) outcome = default_outcome;
    if (outcome == Outcome::kCommitted) stamp.undecided_gxid = kInvalidGxid;
    if (outcome == Outcome::kAborted) stamp = {};
  };
  for (SnapshotEntry& entry : entries) {
    record_outcome(entry.creator, Outcome::kCommitted);
    record_outcome(entry.dropper, Outcome::kAborted);
  }
  erase_entries(entries, [](const auto& entry) { return entry.creator.gxid == kInvalidGxid; });
}

// Returns false if `is_conditional` is true and another process has the lock. After an exception,
// the abort of the transaction or subtransaction releases the lock.
bool update_list(bool is_conditional, absl::FunctionRef<void(SnapshotEntries&)> update) {
  const LOCKTAG tag = make_lock_tag(LockKind::kList);
  if (!acquire_lock(tag, ExclusiveLock, is_conditional)) return false;
  if (shared_list->get_version() == 0) shared_list->write_value(read_file());
  const std::shared_ptr<const SnapshotEntries> old_entries = read_retained_snapshots();
  SnapshotEntries entries = *old_entries;
  record_outcomes(entries);
  update(entries);
  if (entries != *old_entries) {
    write_file(entries);
    shared_list->write_value(entries);
  }
  release_exclusive_lock(tag);
  return true;
}

// Moves the oldest dropped bases to `evicted_entries`, until the others fit kMaxDroppedBaseBytes.
// The list's WAL record follows the dropper's commit record, so no crash undoes only the drop.
void evict_dropped_bases(SnapshotEntries& entries, SnapshotEntries& evicted_entries) {
  const auto count_bytes = [](const SnapshotEntry& entry) {
    const bool is_dropped = entry.has_dropper() && entry.dropper.undecided_gxid == kInvalidGxid;
    return entry.is_base() && is_dropped ? serialize(entry).size() : 0;
  };
  size_t total_bytes = 0;
  for (const SnapshotEntry& entry : entries) total_bytes += count_bytes(entry);
  erase_entries(entries, [&](const SnapshotEntry& entry) {
    const size_t evicted_bytes = total_bytes > kMaxDroppedBaseBytes ? count_bytes(entry) : 0;
    total_bytes -= evicted_bytes;
    if (evicted_bytes > 0) evicted_entries.push_back(entry);
    return evicted_bytes > 0;
  });
}

// Precondition: record_outcomes() has processed `entry`. A transaction that the floor shows as
// finished is in flushed and replicated WAL, so no crash or promotion undoes the drop.
bool is_removable(const SnapshotEntry& entry, const LiveSnapshots& sessions) {
  const auto sees_entry = [&](const DistributedSnapshot& reader) {
    return reader.is_finished(entry.creator.gxid) && !reader.is_finished(entry.dropper.gxid);
  };
  if (!entry.has_dropper() || !sessions.floor.is_finished(entry.dropper.gxid) ||
      std::ranges::any_of(sessions.snapshots, sees_entry)) {
    return false;
  }
  if (entry.is_base()) return true;
  const LOCKTAG tag = make_pin_tag(entry);
  if (!acquire_lock(tag, ExclusiveLock, true)) return false;
  release_exclusive_lock(tag);
  return true;
}

}  // namespace

bool CommandStamp::is_visible(const TransactionContext& reader) const {
  if (gxid == kInvalidGxid) return false;
  if (gxid == reader.gxid)
    return command_id < reader.command_id && find_command_outcome(*this) == Outcome::kRunning;
  return reader.snapshot.is_finished(gxid) && find_command_outcome(*this) == Outcome::kCommitted;
}

InheritanceLinks decode_inheritance(std::span<const SnapshotEntry> entries, Oid database_oid) {
  std::set<std::pair<Oid, Oid>> links;
  for (const SnapshotEntry& entry : entries) {
    if (entry.key.database_oid != database_oid) continue;
    for (const auto& link : entry.inheritance_delta) {
      if (!links.insert(link).second) links.erase(link);
    }
  }
  return {links.begin(), links.end()};
}

void append_entry(SnapshotEntries& entries, SnapshotEntry entry, const InheritanceLinks& links) {
  if (!entry.is_base()) {
    entry.inheritance_delta =
        compute_symmetric_difference(links, decode_inheritance(entries, entry.key.database_oid));
  }
  entries.push_back(std::move(entry));
}

std::shared_ptr<const SnapshotEntries> read_retained_snapshots() {
  static std::shared_ptr<const SnapshotEntries> cached_entries;
  static uint64_t cached_version = 0;
  if (shared_list->get_version() == 0) update_list(false, [](SnapshotEntries&) {});
  if (const uint64_t version = shared_list->get_version(); version != cached_version) {
    cached_entries = std::make_shared<SnapshotEntries>(shared_list->read_value());
    cached_version = version;
  }
  return cached_entries;
}

void update_retained_snapshots(absl::FunctionRef<void(SnapshotEntries&)> update) {
  update_list(false, update);
}

void lock_snapshot_key(const SnapshotKey& key) {
  acquire_lock(make_lock_tag(LockKind::kKey, serialize(key)), ExclusiveLock);
}

void pin_retained_snapshot(const SnapshotEntry& entry) {
  // A rollback to a savepoint would release the lock, while the transaction keeps its snapshot.
  ResourceOwner owner = std::exchange(CurrentResourceOwner, TopTransactionResourceOwner);
  const absl::Cleanup restore_owner = [&] { CurrentResourceOwner = owner; };
  acquire_lock(make_pin_tag(entry), ShareLock);
}

std::vector<DistributedSnapshot> collect_retained_snapshots(const LiveSnapshots& sessions) {
  static absl::NoDestructor<SnapshotEntries> evicted_entries;
  update_list(true, [&](SnapshotEntries& entries) {
    erase_entries(entries, [&](const auto& entry) { return is_removable(entry, sessions); });
    evict_dropped_bases(entries, *evicted_entries);
  });
  std::erase_if(*evicted_entries, [&](const auto& entry) { return is_removable(entry, sessions); });
  const std::shared_ptr<const SnapshotEntries> entries = read_retained_snapshots();
  std::vector<DistributedSnapshot> snapshots;
  for (const SnapshotEntry& entry : *entries) snapshots.push_back(entry.snapshot);
  for (const SnapshotEntry& entry : *evicted_entries) snapshots.push_back(entry.snapshot);
  return snapshots;
}

Gxid find_oldest_undecided_stamp() {
  const std::shared_ptr<const SnapshotEntries> entries = read_retained_snapshots();
  Gxid oldest_gxid = UINT64_MAX;
  for (const SnapshotEntry& entry : *entries) {
    for (const CommandStamp& stamp : {entry.creator, entry.dropper}) {
      if (stamp.undecided_gxid != kInvalidGxid) oldest_gxid = std::min(oldest_gxid, stamp.gxid);
    }
  }
  return oldest_gxid;
}

void initialize_retained_snapshots() {
  add_shared_memory(
      "mpp retained snapshots", [] { return sizeof(SharedList); },
      [](void* memory) { shared_list = new (memory) SharedList; });
}

}  // namespace mpp
