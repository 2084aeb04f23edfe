#pragma once

#include <roaring/roaring64map.hh>

#include <array>
#include <map>
#include <string>
#include <utility>
#include <vector>

#include "storage/schema.h"
#include "transaction/participant.h"
#include "transaction/row_lock_mode.h"

namespace mpp {

// The row locks of one table. A lock names the row's origin, so it also covers later versions.
// Not thread-safe.
class RowLocks {
 public:
  using OriginSet = roaring::Roaring64Map;

  // Returns another transaction that holds a lock in conflict with `mode`, or kInvalidGxid.
  [[nodiscard]] Gxid find_conflict(Gxid gxid, RowId origin, RowLockMode mode) const;
  [[nodiscard]] bool is_held(Gxid gxid, RowId origin, RowLockMode mode) const;
  void add_lock(Gxid gxid, uint32_t subtransaction_id, RowId origin, RowLockMode mode);
  // The same as find_conflict() and add_lock(), for many rows.
  [[nodiscard]] OriginSet collect_conflicts(Gxid gxid, const OriginSet& origins,
                                            RowLockMode mode) const;
  void add_locks(Gxid gxid, uint32_t subtransaction_id, const OriginSet& origins, RowLockMode mode);
  // Adds kKeyUpdateMode to those of `origins` that `gxid` has locked in mode kExclusive.
  void mark_key_updates(Gxid gxid, uint32_t subtransaction_id, const OriginSet& origins);
  [[nodiscard]] OriginSet get_origins(Gxid gxid, RowLockMode mode) const;
  // See RowLockOptions::has_update_intent. Not durable, since the write precedes the vote.
  void announce_update(Gxid gxid, uint32_t subtransaction_id, RowId origin) {
    announced_updates_.try_emplace(origin, gxid, subtransaction_id);
  }
  // Returns the transaction that has announced an update of the row, or kInvalidGxid.
  [[nodiscard]] Gxid find_announced_updater(RowId origin) const;
  // Returns the rows of which another transaction than `gxid` has announced an update.
  [[nodiscard]] OriginSet collect_announced_updates(Gxid gxid) const;
  [[nodiscard]] bool has_announced_updates() const { return !announced_updates_.empty(); }
  void roll_back(Gxid gxid, const AbortedSubtransactions& aborted);
  void release_locks(Gxid gxid);

  // A prepared transaction keeps its locks across a restart.
  using EncodedLocks = std::vector<std::pair<RowLockMode, std::string>>;
  [[nodiscard]] EncodedLocks encode_locks(Gxid gxid) const;
  void restore_locks(Gxid gxid, const EncodedLocks& locks);

 private:
  struct Holder {
    std::map<std::pair<uint32_t, RowLockMode>, OriginSet> origins_by_subtransaction;
    // The unions of origins_by_subtransaction. The last is that of kKeyUpdateMode.
    std::array<OriginSet, kRowLockModeCount + 1> origins_by_mode;
  };

  std::map<Gxid, Holder> holders_;
  // By origin: the gxid and the subtransaction.
  std::map<RowId, std::pair<Gxid, uint32_t>> announced_updates_;
};

}  // namespace mpp
