#include "engine/store/row_claimer.h"

#include <algorithm>
#include <array>
#include <numeric>

#include "engine/store/row_lookup.h"

namespace mpp {
namespace {

class RowClaimer {
 public:
  RowClaimer(const TransactionContext& transaction, std::span<RowClaim> claims)
      : transaction_(transaction), claims_(claims), order_(claims.size()) {
    std::iota(order_.begin(), order_.end(), 0);
    if (!std::ranges::is_sorted(claims, {}, &RowClaim::row_id)) {
      std::ranges::stable_sort(order_, {}, [&](uint32_t index) { return claims[index].row_id; });
    }
    row_ids_.reserve(claims.size());
    for (const uint32_t index : order_) row_ids_.push_back(claims[index].row_id);
  }

  void run(NodeStore& store, TableId table_id) {
    const RowIdSet row_ids(row_ids_);
    NodeStore::Lock lock = store.acquire_lock();
    // A rollback that is recorded later could remove a probed segment.
    store.observe_transaction(transaction_);
    const auto results = probe_row_ids(store, lock, table_id, row_ids, read_identities);
    store.check_coverage(transaction_.snapshot);
    Table& table = store.open_table(transaction_, table_id);
    RowLocks& locks = table.get_locks();
    for (const bool is_exclusive : {false, true}) {
      locked_origins_[is_exclusive] =
          locks.collect_conflicts(transaction_.gxid, get_lock_mode(is_exclusive));
    }
    for (const auto& result : results) {
      // A new leader may still hold the rows of an aborted transaction, whose ids were reused.
      const Gxid owner = result.segment->versions.get_owner();
      if (owner != kInvalidGxid && owner != transaction_.gxid) continue;
      claim_in_segment(table, result.segment_id, result.segment->versions, result.matches);
    }
    for (const bool is_exclusive : {false, true}) {
      locks.add_locks(transaction_.gxid, transaction_.subtransaction_id,
                      claimed_origins_[is_exclusive], get_lock_mode(is_exclusive));
    }
  }

 private:
  static RowLockMode get_lock_mode(bool is_exclusive) {
    return is_exclusive ? RowLockMode::kExclusive : RowLockMode::kNoKeyExclusive;
  }

  void claim_in_segment(Table& table, SegmentId segment_id, const RowVersions& versions,
                        std::span<const RowIdentity> identities) {
    PositionSet positions;
    roaring::BulkContext context;
    for (const RowIdentity& identity : identities) positions.addBulk(context, identity.position);
    const PositionSet changed_positions =
        versions.find_delete_conflicts(transaction_.gxid, positions);
    const PositionSet& own_positions = versions.get_own_deletions(transaction_.gxid);
    // Indexed by RowClaim::is_moved.
    std::array<std::vector<uint32_t>, 2> marks;
    roaring::BulkContext changed_context;
    roaring::BulkContext own_context;
    size_t index = 0;
    for (const RowIdentity& identity : identities) {
      if (index == row_ids_.size() || row_ids_[index] != identity.row_id) {
        index = std::ranges::lower_bound(row_ids_, identity.row_id) - row_ids_.begin();
      }
      const bool is_changed = changed_positions.containsBulk(changed_context, identity.position);
      bool is_removed = own_positions.containsBulk(own_context, identity.position);
      for (; index < row_ids_.size() && row_ids_[index] == identity.row_id; ++index) {
        RowClaim& claim = claims_[order_[index]];
        claim.origin = identity.origin;
        if (is_removed) {
          claim.outcome = RowAction::kRepeat;
        } else if (!is_changed && try_lock(table.get_locks(), claim)) {
          claim.outcome = claim.action;
          is_removed = removes_version(claim.action);
          if (is_removed) marks[claim.is_moved].push_back(identity.position);
        }
      }
    }
    for (const bool is_moved : {false, true}) {
      table.delete_rows(transaction_, segment_id,
                        PositionSet(marks[is_moved].size(), marks[is_moved].data()), is_moved);
    }
  }

  bool try_lock(const RowLocks& locks, const RowClaim& claim) {
    if (claim.action == RowAction::kCheck) {
      const Gxid updater = locks.find_announced_updater(claim.origin);
      return updater == kInvalidGxid || updater == transaction_.gxid;
    }
    const auto origin = static_cast<uint64_t>(claim.origin);
    if (locked_origins_[claim.is_exclusive].contains(origin)) return false;
    claimed_origins_[claim.is_exclusive].push_back(origin);
    return true;
  }

  const TransactionContext& transaction_;
  const std::span<RowClaim> claims_;
  // The indexes of the claims and their row ids, ascending by row id.
  std::vector<uint32_t> order_;
  std::vector<RowId> row_ids_;
  // Both are indexed by RowClaim::is_exclusive.
  std::array<RowLocks::OriginSet, 2> locked_origins_;
  std::array<std::vector<uint64_t>, 2> claimed_origins_;
};

}  // namespace

void claim_rows(NodeStore& store, const TransactionContext& transaction, TableId table_id,
                std::span<RowClaim> claims) {
  RowClaimer(transaction, claims).run(store, table_id);
}

}  // namespace mpp
