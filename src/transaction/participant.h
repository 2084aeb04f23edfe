#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <cstdint>
#include <span>
#include <vector>

#include "common/types.h"
#include "transaction/snapshot.h"

namespace mpp {

// The rolled-back subtransactions of one transaction. The set only grows.
class AbortedSubtransactions {
 public:
  // Returns whether the set grew.
  bool add_ranges(std::span<const SubtransactionRange> ranges);
  [[nodiscard]] bool contains(uint32_t subtransaction_id) const;

 private:
  // Ascending, disjoint and not adjacent.
  std::vector<SubtransactionRange> ranges_;
};

// A data node's side of presumed-abort two-phase commit, without I/O. A transaction is open from
// its first write or lock, then prepared, then settled; an abort also settles an open one. Open
// transactions are lost at a restart, which the incarnation check turns into an error.
// Not thread-safe.
class Participant {
 public:
  struct Entry {
    // Non-zero once the node has voted.
    int64_t prepared_at = 0;
    AbortedSubtransactions aborted_subtransactions;

    [[nodiscard]] bool is_prepared() const { return prepared_at != 0; }
  };

  enum class SettleAction { kNone, kCommit, kAbort };

  Participant(NodeIndex node_index, uint64_t incarnation)
      : node_index_(node_index), incarnation_(incarnation) {}

  void raise_vote_number(uint64_t min_vote_number) {
    vote_number_ = std::max(vote_number_, min_vote_number);
  }
  void restore_prepared(Gxid gxid, int64_t prepared_at) {
    entries_[gxid].prepared_at = prepared_at;
  }

  // Throws if the transaction wrote under another incarnation.
  void check_incarnation(const TransactionContext& transaction) const;
  // Adds transaction.aborted_subtransactions to the entry of an open transaction. If that added an
  // id, returns the entry's whole set, whose writes the caller must drop. Otherwise returns null.
  const AbortedSubtransactions* record_rollbacks(const TransactionContext& transaction);
  // Opens the transaction if necessary. Throws for a late write: one of a transaction that is
  // prepared, settled or finished in `floor`, or of a subtransaction that was rolled back.
  void admit_write(const TransactionContext& transaction, const DistributedSnapshot& floor);
  // Votes yes and raises the vote number, or throws. Returns false for a repeated vote. The caller
  // must flush before it reports the vote. Precondition: prepared_at != 0.
  bool prepare(const TransactionContext& transaction, const DistributedSnapshot& floor,
               int64_t prepared_at);
  // Returns what to do with the transaction's writes. Idempotent.
  SettleAction settle(Gxid gxid, bool is_committed);

  // Returns the open transactions that are finished in `floor`. They cannot have committed.
  [[nodiscard]] std::vector<Gxid> find_abandoned(const DistributedSnapshot& floor) const;
  // Call before reporting the undecided transactions to the coordinator. Raises the vote number if
  // a prepared transaction was settled since the last call. The coordinator may discard that
  // outcome after the report, so it must recognize as old a copy of the disk in which the
  // transaction is still prepared.
  void synchronize(const DistributedSnapshot& floor);

  [[nodiscard]] bool is_prepared(Gxid gxid) const;
  [[nodiscard]] bool has_ended(Gxid gxid, const DistributedSnapshot& floor) const {
    return floor.is_finished(gxid) || settled_gxids_.contains(gxid);
  }
  [[nodiscard]] const absl::btree_map<Gxid, Entry>& get_entries() const { return entries_; }
  [[nodiscard]] uint64_t get_incarnation() const { return incarnation_; }
  [[nodiscard]] uint64_t get_vote_number() const { return vote_number_; }

 private:
  Entry& open_transaction(const TransactionContext& transaction, const DistributedSnapshot& floor);

  NodeIndex node_index_;
  uint64_t incarnation_;
  uint64_t vote_number_ = 0;
  // Initially true, because the previous process may have flushed a settlement without reporting
  // it.
  bool has_unreported_settle_ = true;
  absl::btree_map<Gxid, Entry> entries_;
  // The settled transactions that the floor does not yet show as finished. A delayed write or vote
  // of one of them is refused, instead of opening the transaction again.
  absl::btree_set<Gxid> settled_gxids_;
};

}  // namespace mpp
