#pragma once

// What the files that implement transaction.h share.

#include <vector>

#include "coordinator/cluster/session/vote_collector.h"
#include "coordinator/cluster/shared/gxid.h"
#include "postgres/server.h"
#include "transaction/snapshot.h"

namespace mpp {

struct TransactionState {
  // Without snapshot, command id and subtransaction id. The gxid is set by the first write.
  TransactionContext context;
  LoggedGxid logged_gxid;
  WrittenShards written_shards;
  // See check_written_leaders_in_new_map().
  ReplicaId checked_map_version = 0;
  // The leaders of those shards and, once the votes are requested, their followers.
  std::vector<NodeIndex> participants;
  SubTransactionId last_started_subtransaction_id = TopSubTransactionId;
  // An upper bound of the ids of the subtransactions whose writes have not been rolled back.
  SubTransactionId last_written_subtransaction_id = InvalidSubTransactionId;
  bool has_used_shared_table = false;
  bool has_voted = false;
  bool needs_durable_commit = false;
  // Whether the transaction ends with a record that is flushed, also on a required standby.
  bool is_synchronous = false;
  bool is_preparing = false;
};

// end_transaction() resets it.
inline TransactionState transaction_state;

// The arguments of set_write_callbacks().
inline void (*flush_writes)() = [] {};
inline void (*send_final_writes)() = [] {};

}  // namespace mpp
