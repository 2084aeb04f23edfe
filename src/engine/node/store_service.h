#pragma once

#include <atomic>
#include <chrono>
#include <mutex>
#include <string>
#include <vector>

#include "engine/node/engine.h"
#include "engine/protocol.h"
#include "engine/replication/merge_follower.h"
#include "engine/replication/replica_service.h"
#include "engine/replication/vote_service.h"
#include "engine/store/key_directory_builder.h"
#include "engine/store/row_service.h"

namespace mpp {

// Owns the parts of a data node's store, and passes each request to the one that serves it. It
// serves the handshake, settlement and monitoring itself. Thread-safe; only run_main_thread_work()
// calls the DurableStore after the constructor.
class StoreService {
 public:
  StoreService(const EngineOptions& options, DurableStore& durable_store, Transport& transport);
  ~StoreService() { stop(); }

  // Does not block. Errors become replies.
  void handle_request(Address source, ControlMessage request);
  // The node serves no session until the next handshake, and drops the replies that are pending.
  void handle_coordinator_disconnect();
  void handle_peer_disconnect(NodeIndex node_index, const std::string& reason);
  // See CaptureTables.
  void capture_tables(const TransactionContext& transaction, std::vector<TableRead> reads,
                      CaptureQueue::Callback done);
  // See BufferRows.
  void buffer_rows(const WriteOperator& write, BufferedRows rows, BufferRowsCallback done);
  // See ClaimRows. Runs on the calling thread, and throws Error.
  void claim_rows(const ClaimOperator& claim, ShardReplica replica, std::span<RowClaim> claims);

  // See Engine.
  std::chrono::milliseconds run_main_thread_work();
  [[nodiscard]] std::vector<UndecidedTransaction> get_undecided_transactions() const;
  [[nodiscard]] GetNodeStateReply get_node_state();
  // For the main thread. Joins the other threads.
  void stop();

 private:
  void handle(const Requester& requester, GetNodeState request);
  void handle(const Requester& requester, const ActivateNode& request);
  void handle(const Requester& requester, const SynchronizeNode& request);
  void handle(const Requester& requester, const SettleTransactions& request);
  void handle(const Requester& requester, StoreCommitPosition request);
  void handle(const Requester& requester, ListUndecidedTransactions request);
  void handle(const Requester& requester, const CompactStorage& request);
  void handle(const Requester& requester, const GetStorageSizes& request);
  void handle(const Requester& requester, const GetStorageUsage& request);
  void handle(const Requester& requester, const GetRetainedBytes& request);

  void request_outcomes(std::vector<Gxid> gxids);
  void discard_ended_buffers();

  Transport& transport_;
  GroupCommit group_commit_;
  ReplySender replies_;
  SegmentFiles files_;
  ParallelRunner column_runner_;
  SegmentBuilder builder_;
  NodeStore store_;
  const ClusterVersionRange versions_;
  CaptureQueue captures_;
  WriteEnvironment write_environment_;
  WorkerPool build_threads_;
  Compactor compactor_;
  KeyDirectoryBuilder directory_builder_;
  TransactionQueues transactions_;
  RowService rows_;
  SegmentExporter exporter_;
  PeerClient peers_;
  ParallelRunner transfer_runner_;
  ReplicationEnvironment replication_environment_;
  VoteService votes_;
  ReplicaService replicas_;
  MergeFollower merge_follower_{replication_environment_};
  // See GetNodeStateReply.
  bool was_activated_ = false;
};

}  // namespace mpp
