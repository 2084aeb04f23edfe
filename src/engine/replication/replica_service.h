#pragma once

#include <absl/functional/function_ref.h>

#include "common/worker_pool.h"
#include "engine/replication/replication_environment.h"
#include "engine/replication/staging_area.h"

namespace mpp {

// Serves replica_protocol.h, and the requests of the nodes that copy this node's segments. No
// method blocks. Thread-safe.
class ReplicaService {
 public:
  ReplicaService(ReplicationEnvironment& environment, std::filesystem::path segment_directory,
                 uint64_t reserved_disk_bytes)
      : environment_(environment),
        store_(environment.store),
        segment_directory_(std::move(segment_directory)),
        reserved_disk_bytes_(reserved_disk_bytes) {}

  void handle(const Requester& requester, AnnounceShardMap announcement);
  void handle(const Requester& requester, ListReplicas request);
  void handle(const Requester& requester, CopyReplica request);
  void handle(const Requester& requester, SplitReplica request);
  void handle(const Requester& requester, RecoverReplica request);
  void handle(const Requester& requester, UpgradeStorages request);
  void handle(const Requester& requester, DropReplica request);
  void handle(const Requester& requester, GetReplicaManifest request);
  void handle(const Requester& requester, ReadSegmentBytes request);
  void handle(const Requester& requester, ListLargeSegments request);

  void discard_idle_builds() { staging_.discard_idle_builds(); }
  // Precondition: the PeerClient has stopped, and the connection to the coordinator has ended.
  void stop();

 private:
  using NewReplicas = std::vector<std::pair<ShardReplica, ReplicaImage>>;

  template <typename Serve>
  void submit(WorkerPool& pool, const Requester& requester, Serve serve);
  void copy_replica(const Requester& requester, const CopyReplica& request);
  void split_replica(const Requester& requester, const SplitReplica& request);
  void recover_replica(const Requester& requester, RecoverReplica request);
  // Reads all files of the replica. The node then reports the damaged ones.
  size_t count_damaged_files(const Requester& requester, ShardReplica replica);
  // Calls `action` under the store's lock, as soon as the replica has no prepared transaction other
  // than those of `ignored_gxids`.
  void run_when_settled(const Requester& requester, ShardReplica replica,
                        absl::FunctionRef<void()> action, std::span<const Gxid> ignored_gxids = {});
  // With `is_last_round`, waits until the replica has no prepared transaction.
  ReplicaImage export_replica(const Requester& requester, ShardReplica replica, bool is_last_round);
  // Installs the replicas, if there are any, and sends the reply.
  void finish_round(const Requester& requester, NewReplicas replicas, ReplicaBuildReply reply);

  ReplicationEnvironment& environment_;
  NodeStore& store_;
  const std::filesystem::path segment_directory_;
  const uint64_t reserved_disk_bytes_;
  StagingArea staging_;
  WorkerPool source_threads_{"mpp-send", 4};
  WorkerPool background_threads_{"mpp-copy", 2};
  // A last round runs while commits are paused, so it must not wait behind another shard's round.
  WorkerPool last_round_threads_{"mpp-install", 2};
};

}  // namespace mpp
