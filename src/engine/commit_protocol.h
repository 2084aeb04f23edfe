#pragma once

// Messages of two-phase commit, recovery and cleanup.

#include <cstdint>
#include <string>
#include <vector>

#include "transaction/epoch.h"
#include "transaction/snapshot.h"

namespace mpp {

// The first request on every connection from the dispatcher. The node cancels the queries of the
// previous connection, and serves no session until ActivateNode.
struct GetNodeState {
  // A mirror then promotes itself and closes the connection; otherwise it answers with an error.
  bool may_promote = false;
};

struct GetNodeStateReply {
  // Random and non-zero; changes at every start of the engine.
  uint64_t incarnation = 0;
  // Flushed. Increases with every vote and with every synchronization that follows a settle.
  uint64_t vote_number = 0;
  // The newest that the node has stored, raised past every gxid that it voted for; zero on a new
  // disk.
  EpochPosition epoch;
};

// Sent if the state shows that neither side has an old disk. The node stores `epoch` durably.
struct ActivateNode {
  EpochPosition epoch;
  // Random. Names the socket of direct_protocol.h until this connection ends; 0 for no socket.
  uint64_t direct_socket_id = 0;
};

// Phase one. Sent after every write of the transaction to this node has been acknowledged. Makes
// them durable. An error reply is a no vote.
struct PrepareTransaction {
  TransactionContext transaction;
};

struct PrepareTransactionReply {
  uint64_t vote_number = 0;
};

struct TransactionOutcome {
  Gxid gxid = kInvalidGxid;
  bool is_committed = false;
};

// Phase two; a notification. Idempotent. Also releases the transactions' row locks.
struct SettleTransactions {
  std::vector<TransactionOutcome> outcomes;
  // The end of a commit record of these transactions in the coordinator's WAL, or 0.
  uint64_t commit_position = 0;
};

// Notification that drops the writes and locks of transaction.aborted_subtransactions at once.
struct RollbackSubtransactions {
  TransactionContext transaction;
};

// Data node to dispatcher, as a notification, when a snapshot shows a prepared transaction as
// finished. The dispatcher answers with SettleTransactions.
struct RequestOutcomes {
  std::vector<Gxid> gxids;
};

// Dispatcher to data node, about once a second.
struct SynchronizeNode {
  EpochPosition epoch;
  LiveSnapshots live_snapshots;
};

struct UndecidedTransaction {
  Gxid gxid = kInvalidGxid;
  // The host's TimestampTz of the vote, or 0 if the node has not voted.
  int64_t prepared_at = 0;
};

// Sent after a flush: every transaction that is not listed is durably settled on the node.
struct SynchronizeNodeReply {
  uint64_t vote_number = 0;
  std::vector<UndecidedTransaction> undecided_transactions;
};

// Session to data node. Answered by SynchronizeNodeReply, without a flush.
struct ListUndecidedTransactions {};

}  // namespace mpp
