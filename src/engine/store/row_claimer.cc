#include "engine/store/row_claimer.h"

#include <algorithm>
#include <array>
#include <numeric>

#include "engine/store/row_lookup.h"

namespace mpp {
namespace {

using OriginSet = RowLocks::OriginSet;

RowLockMode get_lock_mode(bool is_exclusive) {
  return is_exclusive ? RowLockMode::kExclusive : RowLockMode::kNoKeyExclusive;
}

// The rows of one segment that cannot be claimed.
struct Conflicts {
  // The rows that another transaction has deleted, and the rows that this transaction has deleted.
  PositionSet changed_positions;
  PositionSet own_positions;
  // Locked by another transaction. Indexed by RowClaim::is_exclusive.
  std::array<OriginSet, 2> locked_origins;
  // Another transaction has announced an update.
  OriginSet announced_origins;

  [[nodiscard]] bool is_empty() const {
    return changed_positions.isEmpty() && own_positions.isEmpty() && announced_origins.isEmpty() &&
           std::ranges::all_of(locked_origins, &OriginSet::isEmpty);
  }
};

// The decisions about the claims on one segment.
struct SegmentClaims {
  struct Decision {
    uint32_t claim_index;
    RowAction outcome;
    RowId origin;
  };

  std::vector<RowIdentity> identities;
  PositionSet positions;
  std::vector<Decision> decisions;
  // The rows to delete, indexed by RowClaim::is_moved.
  std::array<PositionSet, 2> marks;
  // The rows to lock, indexed by RowClaim::is_exclusive.
  std::array<OriginSet, 2> origins;
  // The rows that get a new version in this shard.
  OriginSet updated_origins;
  bool has_own_versions = false;

  [[nodiscard]] bool empty() const { return identities.empty(); }
};

// The work per row runs without the store's lock, on the assumption that no claim has a conflict.
// Under the lock, set operations test that assumption, and only a segment that fails the test is
// decided again.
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
    // Rollbacks of subtransactions are applied first. Applying them after the probe could remove a
    // segment that its results point to.
    store.observe_transaction(transaction_);
    auto results =
        probe_row_ids(store, lock, table_id, row_ids,
                      [this](const StoredSegment& stored, const std::vector<uint32_t>& positions) {
                        SegmentClaims claims{read_identities(stored, positions),
                                             PositionSet(positions.size(), positions.data())};
                        decide_claims(claims, {});
                        return claims;
                      });
    store.check_coverage(transaction_.snapshot);
    Table& table = store.open_table(transaction_, table_id);
    std::erase_if(results, [this](const auto& result) {
      return has_other_owner(*result.segment, transaction_.gxid);
    });
    for (auto& [segment_id, segment, claims] : results) {
      const Conflicts conflicts = find_conflicts(table.get_locks(), segment->versions, claims);
      if (!conflicts.is_empty()) decide_claims(claims, conflicts);
      claims.has_own_versions = segment->versions.get_owner() == transaction_.gxid;
      for (const bool flag : {false, true}) {
        table.delete_rows(transaction_, segment_id, std::move(claims.marks[flag]), flag);
        table.get_locks().add_locks(transaction_.gxid, transaction_.subtransaction_id,
                                    claims.origins[flag], get_lock_mode(flag));
      }
      if (store.may_store_origins()) {
        table.get_locks().mark_key_updates(transaction_.gxid, transaction_.subtransaction_id,
                                           claims.updated_origins);
      }
    }
    lock.unlock();
    for (const auto& result : results) {
      for (const auto& [claim_index, outcome, origin] : result.matches.decisions) {
        claims_[claim_index].outcome = outcome;
        claims_[claim_index].origin = origin;
        claims_[claim_index].is_own_version = result.matches.has_own_versions;
      }
    }
  }

 private:
  [[nodiscard]] Conflicts find_conflicts(const RowLocks& locks, const RowVersions& versions,
                                         const SegmentClaims& claims) const {
    const Gxid gxid = transaction_.gxid;
    Conflicts conflicts{.changed_positions = versions.find_delete_conflicts(gxid, claims.positions),
                        .own_positions = versions.get_own_deletions(gxid) & claims.positions,
                        .announced_origins = locks.collect_announced_updates(gxid)};
    // A row's later claim may ask for another mode once its first claim is deferred.
    const OriginSet origins = claims.origins[0] | claims.origins[1];
    for (const bool is_exclusive : {false, true}) {
      conflicts.locked_origins[is_exclusive] =
          locks.collect_conflicts(gxid, origins, get_lock_mode(is_exclusive));
    }
    return conflicts;
  }

  void decide_claims(SegmentClaims& segment, const Conflicts& conflicts) const {
    const bool has_conflicts = !conflicts.is_empty();
    std::array<std::vector<uint32_t>, 2> marks;
    std::array<std::vector<uint64_t>, 2> origins;
    std::vector<uint64_t> updated_origins;
    segment.decisions.clear();
    segment.decisions.reserve(segment.identities.size());
    size_t index = 0;
    for (const RowIdentity& row : segment.identities) {
      if (index == row_ids_.size() || row_ids_[index] != row.row_id) {
        index = std::ranges::lower_bound(row_ids_, row.row_id) - row_ids_.begin();
      }
      bool is_removed = has_conflicts && conflicts.own_positions.contains(row.position);
      for (; index < row_ids_.size() && row_ids_[index] == row.row_id; ++index) {
        const RowClaim& claim = claims_[order_[index]];
        RowAction outcome = claim.action;
        if (is_removed) {
          outcome = RowAction::kRepeat;
        } else if (has_conflicts && has_conflict(claim, row, conflicts)) {
          outcome = RowAction::kDefer;
        } else if (claim.action != RowAction::kCheck) {
          origins[claim.is_exclusive].push_back(row.origin);
          is_removed = removes_version(claim.action);
          if (is_removed) marks[claim.is_moved].push_back(row.position);
          if (claim.action == RowAction::kUpdate && !claim.is_moved)
            updated_origins.push_back(row.origin);
        }
        segment.decisions.push_back({order_[index], outcome, row.origin});
      }
    }
    for (const bool flag : {false, true}) {
      segment.marks[flag] = PositionSet(marks[flag].size(), marks[flag].data());
      segment.origins[flag] = OriginSet(origins[flag].size(), origins[flag].data());
      segment.origins[flag].runOptimize();
    }
    segment.updated_origins = OriginSet(updated_origins.size(), updated_origins.data());
    segment.updated_origins.runOptimize();
  }

  static bool has_conflict(const RowClaim& claim, const RowIdentity& row,
                           const Conflicts& conflicts) {
    const OriginSet& origins = claim.action == RowAction::kCheck
                                   ? conflicts.announced_origins
                                   : conflicts.locked_origins[claim.is_exclusive];
    return conflicts.changed_positions.contains(row.position) ||
           origins.contains(static_cast<uint64_t>(row.origin));
  }

  const TransactionContext& transaction_;
  const std::span<RowClaim> claims_;
  // The indexes of the claims and their row ids, ascending by row id.
  std::vector<uint32_t> order_;
  std::vector<RowId> row_ids_;
};

}  // namespace

void claim_rows(NodeStore& store, const TransactionContext& transaction, TableId table_id,
                std::span<RowClaim> claims) {
  RowClaimer(transaction, claims).run(store, table_id);
}

}  // namespace mpp
