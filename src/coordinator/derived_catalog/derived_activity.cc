#include "coordinator/derived_catalog/derived_activity.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <array>
#include <new>

#include "coordinator/cluster/session/retained_snapshots.h"
#include "coordinator/cluster/shared/shared_state.h"

extern "C" {
#include "storage/lwlock.h"
}

namespace mpp {
namespace {

struct ActivityTable {
  LWLock lock{};
  size_t entry_count = 0;
  // In ascending order of keys. Each valid table has a retained snapshot; the other half is for
  // invalid and recently dropped tables.
  std::array<ActivityEntry, 2 * kMaxRetainedSnapshotCount> entries;

  std::span<ActivityEntry> get_entries() { return {entries.data(), entry_count}; }
};

ActivityTable* table;

auto lock_table(LWLockMode mode) {
  LWLockAcquire(&table->lock, mode);
  return absl::Cleanup([] { LWLockRelease(&table->lock); });
}

}  // namespace

DerivedActivity get_derived_activity(Oid object_oid) {
  const auto guard = lock_table(LW_SHARED);
  const auto matches = std::ranges::equal_range(
      table->get_entries(), std::pair(MyDatabaseId, object_oid), {}, &ActivityEntry::key);
  return matches.empty() ? DerivedActivity() : matches.front().activity;
}

void update_derived_activity(Oid object_oid, absl::FunctionRef<void(DerivedActivity&)> update) {
  const auto guard = lock_table(LW_EXCLUSIVE);
  const std::pair key(MyDatabaseId, object_oid);
  ActivityEntry* end = table->entries.data() + table->entry_count;
  ActivityEntry* entry =
      std::ranges::lower_bound(table->entries.data(), end, key, {}, &ActivityEntry::key);
  if (entry == end || entry->key != key) {
    if (table->entry_count == table->entries.size()) return;
    std::move_backward(entry, end, end + 1);
    *entry = {.key = key};
    ++table->entry_count;
  }
  update(entry->activity);
}

void record_derived_table_use(Oid object_oid) {
  update_derived_activity(object_oid, [](DerivedActivity& activity) { ++activity.use_count; });
}

void request_advance(Oid object_oid) {
  update_derived_activity(object_oid,
                          [](DerivedActivity& activity) { activity.is_advance_requested = true; });
}

void update_activity_entries(Oid database_oid,
                             absl::FunctionRef<void(std::span<ActivityEntry>)> update) {
  const auto guard = lock_table(LW_EXCLUSIVE);
  if (database_oid == InvalidOid) return update(table->get_entries());
  update(std::ranges::equal_range(table->get_entries(), database_oid, {},
                                  [](const ActivityEntry& entry) { return entry.key.first; }));
}

void remove_derived_activity(absl::FunctionRef<bool(Oid, Oid)> is_obsolete) {
  const auto guard = lock_table(LW_EXCLUSIVE);
  const auto removed = std::ranges::remove_if(
      table->get_entries(),
      [&](const ActivityEntry& entry) { return std::apply(is_obsolete, entry.key); });
  table->entry_count -= removed.size();
}

void initialize_derived_activity() {
  add_shared_memory(
      "mpp derived activity", [] { return sizeof(ActivityTable); },
      [](void* memory) {
        table = new (memory) ActivityTable;
        LWLockInitialize(&table->lock, LWLockNewTrancheId());
        LWLockRegisterTranche(table->lock.tranche, "MppDerivedActivity");
      });
}

}  // namespace mpp
