#pragma once

// Messages of two-phase commit, recovery and cleanup.

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "common/cluster_version.h"
#include "common/error.h"
#include "common/shard.h"
#include "engine/change_log/log_protocol.h"
#include "transaction/epoch.h"
#include "transaction/snapshot.h"

namespace mpp {

// The first request on every connection from the dispatcher. The node cancels the queries of the
// previous connection, and serves no session until ActivateNode.
struct GetNodeState {};

struct GetNodeStateReply {
  // Random and non-zero; changes at every start of the engine.
  uint64_t incarnation = 0;
  // The node's flushed vote number. It increases with every vote, with every new replica, and with
  // every synchronization that follows a settlement.
  uint64_t vote_number = 0;
  // The newest epoch position that the node has stored, raised past every gxid that it voted for.
  // All fields are zero on a new disk.
  EpochPosition epoch;
  ClusterVersionRange versions;
  // Whether a coordinator has activated this incarnation, and so has checked the node's disk.
  bool was_activated = false;
};

// Sent once the coordinator has checked the node's state. The node stores all fields in one flush.
struct ActivateNode {
  EpochPosition epoch;
  // The node's later vote numbers are at least this high.
  uint64_t min_vote_number = 0;
  // The node lacks votes that it has reported. It marks all its replicas as incomplete.
  bool is_disk_outdated = false;
  // A node that has never been activated creates an empty replica of each of these shards, with
  // kInitialReplicaId.
  std::vector<ShardId> initial_shard_ids;
};

struct LedShard {
  ShardReplica replica;
  uint32_t leader_epoch = 0;
  std::vector<ReplicaLocation> followers;
};

struct FollowedShard {
  ShardReplica replica;
  NodeIndex leader_node = 0;
};

// Phase one, to each node with a replica of a shard that the transaction has written. The node
// sends the write sets of `led_shards` to their followers, awaits those of `followed_shards`, and
// makes all of them durable with one flush. An error reply is a no vote.
struct PrepareTransaction {
  TransactionContext transaction;
  std::vector<LedShard> led_shards;
  std::vector<FollowedShard> followed_shards;
  // For the change log. They apply to `led_shards`, and the limit to their sum.
  std::vector<ChangeCapture> captures;
  uint32_t max_captured_row_count = 0;
};

struct ReplicaFailure {
  ShardId shard_id = kInvalidShardId;
  ErrorInfo error;
};

struct PrepareTransactionReply {
  uint64_t vote_number = 0;
  // The followed shards whose write set was lost or could not be applied. The transaction may
  // commit only after this node's replicas of them have been removed from the map.
  std::vector<ReplicaFailure> failed_replicas;
  // One element for each of PrepareTransaction::captures.
  std::vector<CapturedChanges> changes;
};

struct TransactionOutcome {
  static constexpr size_t kFixedFieldCount = 2;
  Gxid gxid = kInvalidGxid;
  bool is_committed = false;
};

// Phase two; a notification. Idempotent. Also releases the transactions' row locks.
struct SettleTransactions {
  std::vector<TransactionOutcome> outcomes;
  // The end of a commit record of these transactions in the coordinator's WAL, or 0.
  uint64_t commit_position = 0;
};

// Session to data node, before a commit is acknowledged. Answered once the node has flushed
// `position` as its EpochPosition::commit_position.
struct StoreCommitPosition {
  uint64_t position = 0;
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

// Dispatcher to data node, in each round of the resolver. Announces the live snapshots, and
// requests the node's undecided transactions.
struct SynchronizeNode {
  EpochPosition epoch;
  LiveSnapshots live_snapshots;
  // The password verifier of the coordinator's bootstrap superuser, which the node adopts; empty if
  // that role cannot log in. Absent if it is unchanged since the last request on this connection.
  std::optional<std::string> superuser_password;
};

struct UndecidedTransaction {
  Gxid gxid = kInvalidGxid;
  // PostgreSQL's TimestampTz of the vote, or 0 if the node has not voted.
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
