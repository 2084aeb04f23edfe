#include "transaction/participant.h"

#include <algorithm>
#include <utility>

#include "common/error.h"

namespace mpp {

bool AbortedSubtransactions::add_ranges(std::span<const SubtransactionRange> ranges) {
  bool has_grown = false;
  for (SubtransactionRange range : ranges) {
    auto begin = std::ranges::partition_point(ranges_, [&](const SubtransactionRange& known) {
      return uint64_t{known.last} + 1 < range.first;
    });
    if (begin != ranges_.end() && begin->first <= range.first && range.last <= begin->last)
      continue;
    auto end = begin;
    for (; end != ranges_.end() && end->first <= uint64_t{range.last} + 1; ++end) {
      range = {std::min(range.first, end->first), std::max(range.last, end->last)};
    }
    ranges_.insert(ranges_.erase(begin, end), range);
    has_grown = true;
  }
  return has_grown;
}

bool AbortedSubtransactions::contains(uint32_t subtransaction_id) const {
  const auto range =
      std::ranges::lower_bound(ranges_, subtransaction_id, {}, &SubtransactionRange::last);
  return range != ranges_.end() && range->first <= subtransaction_id;
}

void Participant::check_incarnation(const TransactionContext& transaction) const {
  const size_t index = transaction.incarnations.size() == 1 ? 0 : node_index_;
  if (index >= transaction.incarnations.size()) return;
  const uint64_t expected_incarnation = transaction.incarnations[index];
  if (expected_incarnation != 0 && expected_incarnation != incarnation_) {
    throw Error(
        sqlstate::kTransactionRollback,
        fmt::format("the writes of transaction {} were lost in a restart", transaction.gxid), {},
        "Roll the transaction back and run it again.");
  }
}

const AbortedSubtransactions* Participant::record_rollbacks(const TransactionContext& transaction) {
  const auto entry = entries_.find(transaction.gxid);
  if (entry == entries_.end() || entry->second.is_prepared()) return nullptr;
  AbortedSubtransactions& aborted = entry->second.aborted_subtransactions;
  return aborted.add_ranges(transaction.aborted_subtransactions) ? &aborted : nullptr;
}

Participant::Entry& Participant::open_transaction(const TransactionContext& transaction,
                                                  const DistributedSnapshot& floor) {
  check_incarnation(transaction);
  const Gxid gxid = transaction.gxid;
  if (gxid == kInvalidGxid) {
    throw_error(sqlstate::kProtocolViolation, "a write request has no transaction id");
  }
  if (has_ended(gxid, floor)) {
    throw_error(sqlstate::kTransactionRollback, "transaction {} has already ended", gxid);
  }
  const auto [entry, is_new] = entries_.try_emplace(gxid);
  if (is_new) entry->second.aborted_subtransactions.add_ranges(transaction.aborted_subtransactions);
  return entry->second;
}

void Participant::admit_write(const TransactionContext& transaction,
                              const DistributedSnapshot& floor) {
  const Entry& entry = open_transaction(transaction, floor);
  if (entry.is_prepared()) {
    throw_error(sqlstate::kTransactionRollback, "transaction {} is already prepared",
                transaction.gxid);
  }
  if (entry.aborted_subtransactions.contains(transaction.subtransaction_id)) {
    throw_error(sqlstate::kTransactionRollback,
                "subtransaction {} of transaction {} was rolled back",
                transaction.subtransaction_id, transaction.gxid);
  }
}

bool Participant::prepare(const TransactionContext& transaction, const DistributedSnapshot& floor,
                          int64_t prepared_at) {
  Entry& entry = open_transaction(transaction, floor);
  if (entry.is_prepared()) return false;
  entry.prepared_at = prepared_at;
  ++vote_number_;
  return true;
}

Participant::SettleAction Participant::settle(Gxid gxid, bool is_committed) {
  settled_gxids_.insert(gxid);
  const auto entry = entries_.find(gxid);
  if (entry == entries_.end()) return SettleAction::kNone;
  const bool was_prepared = entry->second.is_prepared();
  entries_.erase(entry);
  has_unreported_settle_ |= was_prepared;
  // If the transaction committed without this node's vote, then none of its writes on this node are
  // part of the commit, so they are discarded.
  return is_committed && was_prepared ? SettleAction::kCommit : SettleAction::kAbort;
}

std::vector<Gxid> Participant::find_abandoned(const DistributedSnapshot& floor) const {
  std::vector<Gxid> gxids;
  for (const auto& [gxid, entry] : entries_) {
    if (!entry.is_prepared() && floor.is_finished(gxid)) gxids.push_back(gxid);
  }
  return gxids;
}

void Participant::synchronize(const DistributedSnapshot& floor) {
  absl::erase_if(settled_gxids_, [&](Gxid gxid) { return floor.is_finished(gxid); });
  if (std::exchange(has_unreported_settle_, false)) ++vote_number_;
}

bool Participant::is_prepared(Gxid gxid) const {
  const auto entry = entries_.find(gxid);
  return entry != entries_.end() && entry->second.is_prepared();
}

}  // namespace mpp
