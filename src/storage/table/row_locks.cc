#include "storage/table/row_locks.h"

#include "storage/table/records.h"

namespace mpp {

Gxid RowLocks::find_conflict(Gxid gxid, RowId origin, RowLockMode mode) const {
  for (const auto& [holder_gxid, holder] : holders_) {
    if (holder_gxid == gxid) continue;
    for (int held_mode = 0; held_mode < kRowLockModeCount; ++held_mode) {
      if (do_lock_modes_conflict(mode, static_cast<RowLockMode>(held_mode)) &&
          holder.origins_by_mode[held_mode].contains(static_cast<uint64_t>(origin))) {
        return holder_gxid;
      }
    }
  }
  return kInvalidGxid;
}

bool RowLocks::is_held(Gxid gxid, RowId origin, RowLockMode mode) const {
  const auto holder = holders_.find(gxid);
  return holder != holders_.end() &&
         holder->second.origins_by_mode[static_cast<int>(mode)].contains(
             static_cast<uint64_t>(origin));
}

void RowLocks::add_lock(Gxid gxid, uint32_t subtransaction_id, RowId origin, RowLockMode mode) {
  Holder& holder = holders_[gxid];
  holder.origins_by_subtransaction[{subtransaction_id, mode}].add(static_cast<uint64_t>(origin));
  holder.origins_by_mode[static_cast<int>(mode)].add(static_cast<uint64_t>(origin));
}

RowLocks::OriginSet RowLocks::collect_conflicts(Gxid gxid, const OriginSet& origins,
                                                RowLockMode mode) const {
  OriginSet conflicts;
  for (const auto& [holder_gxid, holder] : holders_) {
    for (int held_mode = 0; holder_gxid != gxid && held_mode < kRowLockModeCount; ++held_mode) {
      if (do_lock_modes_conflict(mode, static_cast<RowLockMode>(held_mode))) {
        conflicts |= origins & holder.origins_by_mode[held_mode];
      }
    }
  }
  return conflicts;
}

void RowLocks::add_locks(Gxid gxid, uint32_t subtransaction_id, const OriginSet& origins,
                         RowLockMode mode) {
  if (origins.isEmpty()) return;
  Holder& holder = holders_[gxid];
  holder.origins_by_subtransaction[{subtransaction_id, mode}] |= origins;
  holder.origins_by_mode[static_cast<int>(mode)] |= origins;
}

void RowLocks::mark_key_updates(Gxid gxid, uint32_t subtransaction_id, const OriginSet& origins) {
  const auto holder = holders_.find(gxid);
  if (holder == holders_.end()) return;
  add_locks(gxid, subtransaction_id,
            origins & holder->second.origins_by_mode[static_cast<int>(RowLockMode::kExclusive)],
            kKeyUpdateMode);
}

RowLocks::OriginSet RowLocks::get_origins(Gxid gxid, RowLockMode mode) const {
  const auto holder = holders_.find(gxid);
  return holder == holders_.end() ? OriginSet()
                                  : holder->second.origins_by_mode[static_cast<int>(mode)];
}

Gxid RowLocks::find_announced_updater(RowId origin) const {
  const auto entry = announced_updates_.find(origin);
  return entry == announced_updates_.end() ? kInvalidGxid : entry->second.first;
}

RowLocks::OriginSet RowLocks::collect_announced_updates(Gxid gxid) const {
  OriginSet origins;
  for (const auto& [origin, updater] : announced_updates_) {
    if (updater.first != gxid) origins.add(static_cast<uint64_t>(origin));
  }
  return origins;
}

void RowLocks::release_locks(Gxid gxid) {
  holders_.erase(gxid);
  std::erase_if(announced_updates_, [&](const auto& entry) { return entry.second.first == gxid; });
}

void RowLocks::roll_back(Gxid gxid, const AbortedSubtransactions& aborted) {
  std::erase_if(announced_updates_, [&](const auto& entry) {
    return entry.second.first == gxid && aborted.contains(entry.second.second);
  });
  const auto entry = holders_.find(gxid);
  if (entry == holders_.end()) return;
  Holder& holder = entry->second;
  const auto is_aborted = [&](const auto& locks) { return aborted.contains(locks.first.first); };
  if (std::erase_if(holder.origins_by_subtransaction, is_aborted) == 0) return;
  for (OriginSet& origins : holder.origins_by_mode) origins.clear();
  for (const auto& [key, origins] : holder.origins_by_subtransaction) {
    holder.origins_by_mode[static_cast<int>(key.second)] |= origins;
  }
}

RowLocks::EncodedLocks RowLocks::encode_locks(Gxid gxid) const {
  EncodedLocks locks;
  const auto holder = holders_.find(gxid);
  if (holder == holders_.end()) return locks;
  for (int mode = 0; mode < std::ssize(holder->second.origins_by_mode); ++mode) {
    const OriginSet& origins = holder->second.origins_by_mode[mode];
    if (!origins.isEmpty()) locks.emplace_back(static_cast<RowLockMode>(mode), encode_set(origins));
  }
  return locks;
}

void RowLocks::restore_locks(Gxid gxid, const EncodedLocks& locks) {
  for (const auto& [mode, bytes] : locks) {
    holders_[gxid].origins_by_mode.at(static_cast<int>(mode)) = decode_set<OriginSet>(bytes);
  }
}

}  // namespace mpp
