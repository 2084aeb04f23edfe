#pragma once

#include <chrono>
#include <functional>

#include "engine/replication/peer_client.h"
#include "engine/replication/segment_exporter.h"
#include "engine/store/reply_sender.h"

namespace mpp {

// The parts of a node that VoteService and ReplicaService use.
struct ReplicationEnvironment {
  NodeIndex node_index;
  NodeStore& store;
  const SegmentFiles& files;
  const SegmentBuilder& builder;
  SegmentExporter& exporter;
  PeerClient& peers;
  ReplySender& replies;
  std::chrono::milliseconds peer_timeout;
  // Sends RequestOutcomes.
  std::function<void(std::vector<Gxid>)> request_outcomes;
  // The latest AnnounceShardMap.
  std::atomic<std::shared_ptr<const ShardMap>> announced_map = std::make_shared<const ShardMap>();
};

}  // namespace mpp
