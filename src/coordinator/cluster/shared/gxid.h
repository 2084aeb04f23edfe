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

struct LoggedGxid {
  Gxid gxid = kInvalidGxid;
  // The end of a WAL record with this id or a higher one; 0 if the id was already durable.
  uint64_t record_end = 0;
};

// Assigns the current transaction's id, and ensures that it is not assigned again after a crash
// or a promotion. That needs a flush only at the start of a block (gxid_block.h).
LoggedGxid assign_unique_gxid();
// The same for an id that the transaction already has, if any, before a client can learn it.
void make_assigned_gxid_unique();
// Ensures that a WAL record with this id or a higher one survives a crash and a promotion. This
// often needs no flush, because a concurrent commit has already flushed the record.
void make_gxid_durable(LoggedGxid logged);
// Assigns the current transaction's id and makes it durable, for the dispatcher. Returns
// kInvalidGxid if the standby does not confirm the id. At PostgreSQL's stop limit, which VACUUM can
// end only while the dispatcher runs, uses the last assigned id instead.
Gxid try_assign_durable_gxid();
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
