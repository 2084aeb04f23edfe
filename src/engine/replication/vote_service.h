#pragma once

#include <future>
#include <map>

#include "common/mutex.h"
#include "engine/replication/change_capture.h"
#include "engine/replication/replication_environment.h"
#include "engine/replication/write_set.h"
#include "engine/replication/write_set_tracker.h"
#include "engine/store/inline_policy.h"
#include "engine/store/transaction_queues.h"

namespace mpp {

// Phase one on a data node: sends the write sets of the shards that the node leads, applies those
// of the shards that it follows, and votes once for all of them. No method blocks. Thread-safe.
class VoteService {
 public:
  VoteService(ReplicationEnvironment& environment, TransactionQueues& queues, size_t thread_count);

  void handle(const Requester& requester, PrepareTransaction request);
  void handle(const Requester& requester, ShardWriteSet write_set);
  void handle(const Requester& requester, OfferSegment offer);
  void handle(const Requester& requester, ProbeWriteSets probe);
  void handle(const Requester& requester, WriteSetsSent notice);

  // See WriteEnvironment::offer_file.
  void offer_file(Gxid gxid, ShardId shard_id, const std::shared_ptr<const StoredSegment>& stored);
  void handle_peer_disconnect(NodeIndex node_index, const ErrorInfo& error);
  // Call periodically.
  void probe_late_write_sets();
  // Call after transactions were settled.
  void forget_transactions(std::span<const Gxid> gxids);
  // Call after the coverage has changed.
  void forget_ended_transactions();
  // Precondition: the PeerClient has stopped.
  void stop();

 private:
  using Clock = std::chrono::steady_clock;
  // Null if the leader has removed the segment.
  using FetchedSegment = std::shared_future<std::shared_ptr<const StoredSegment>>;

  struct PendingVote {
    Requester requester;
    TransactionContext transaction;
    std::vector<CapturedChanges> changes;
  };

  struct Transaction {
    WriteSetTracker tracker;
    // Set from when this node has sent its own write sets until it votes.
    std::optional<PendingVote> vote;
    bool has_sent_write_sets = false;
    Clock::time_point next_probe_time;
    // By content key.
    std::map<std::string, FetchedSegment> offered_segments;
  };

  void send_write_sets(const Requester& requester, PrepareTransaction request,
                       std::span<const LedShardWrites> writes, const PendingCapture& capture);
  void receive_write_set(NodeIndex leader_node, const ShardWriteSet& write_set);
  std::shared_ptr<const StoredSegment> import_segment(Gxid gxid, NodeIndex leader_node,
                                                      const SegmentReference& reference);
  // Calls `update` under the mutex unless the transaction is unknown, and then votes if it can.
  void update_transaction(Gxid gxid, absl::FunctionRef<void(Transaction&)> update);
  void cast_vote(const PendingVote& vote, std::vector<ReplicaFailure> failures);
  [[nodiscard]] bool can_run_inline(uint64_t deleted_row_count) const;
  std::vector<Gxid> list_transactions();

  ReplicationEnvironment& environment_;
  TransactionQueues& queues_;
  InlinePolicy inline_policy_;
  // Never held together with the store's lock.
  Mutex mutex_;
  std::map<Gxid, Transaction> transactions_ ABSL_GUARDED_BY(mutex_);
  // For write sets that need segment reads, and for those that need transfers or many reads.
  WorkerPool short_threads_;
  WorkerPool bulk_threads_;
  // For offered files. A load's backlog of them must not delay other transactions' commits.
  WorkerPool prefetch_threads_{"mpp-prefetch", 2};
};

}  // namespace mpp
