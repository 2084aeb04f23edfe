#pragma once

// Converts PostgreSQL's 32-bit transaction ids and its snapshots to gxids and distributed
// snapshots, and ensures that no gxid is assigned twice. Functions throw PostgresError.

#include <span>
#include <vector>

#include "postgres/server.h"
#include "transaction/snapshot.h"

extern "C" {
#include "access/xact.h"
#include "utils/snapshot.h"
}

namespace mpp {

// Calls `visit` with xmax and then with each running id. Does not allocate or throw.
template <typename Visit>
void visit_snapshot_ids(Snapshot snapshot, const Visit& visit) {
  visit(snapshot->xmax);
  for (const TransactionId xid : std::span(snapshot->xip, snapshot->xcnt)) visit(xid);
  // PostgreSQL leaves out the own id, which would make the transaction look finished.
  const TransactionId own_xid = GetTopTransactionIdIfAny();
  if (TransactionIdIsValid(own_xid) && TransactionIdPrecedes(own_xid, snapshot->xmax)) {
    visit(own_xid);
  }
}
// Returns the ids that visit_snapshot_ids() visits.
std::vector<TransactionId> list_snapshot_ids(Snapshot snapshot);
// Converts the result of list_snapshot_ids().
DistributedSnapshot widen_snapshot_ids(std::span<const TransactionId> snapshot_ids);

// Assigns the current transaction's id, and ensures that it is not assigned again after a crash
// or a promotion. That needs a flush only at the start of a block (gxid_block.h).
Gxid assign_unique_gxid();
// The same for an id that the transaction already has, if any, before a client can learn it.
void make_assigned_gxid_unique();
// Precedes a node's vote, which stores the id. Before kGxidBlockVersion, a coordinator takes an id
// that is not in its WAL for evidence of an old disk, so the id must be durable.
void prepare_gxid_for_votes();
// Assigns the current transaction's id and makes it durable, for the dispatcher. Returns
// kInvalidGxid if the standby does not confirm the id. At PostgreSQL's stop limit, which VACUUM can
// end only while the dispatcher runs, uses the last assigned id instead.
Gxid try_assign_durable_gxid();
// For any thread of the dispatcher. Returns the end of the last record that the previous function
// has made durable, or 0. It follows all earlier commits, and is safe to tell a data node.
uint64_t get_durable_gxid_position();
// Inserts a WAL record without content into the current transaction, and returns its end.
uint64_t insert_empty_wal_record();

enum class Outcome : uint8_t {
  kRunning,
  kCommitted,
  kAborted,
  kUnknown,  // The id was never assigned, or its status has been truncated from pg_xact.
};

Outcome find_outcome(Gxid gxid);

}  // namespace mpp
