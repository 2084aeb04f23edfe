#pragma once

#include <chrono>
#include <functional>

#include "engine/replication/peer_client.h"
#include "engine/replication/segment_exporter.h"
#include "engine/store/reply_sender.h"

namespace mpp {

// Another node could not read a segment, or has sent damaged bytes.
struct DamagedSourceError : Error {
  DamagedSourceError(ErrorInfo info, ReadSegmentBytesReply source_reply)
      : Error(std::move(info)), reply(std::move(source_reply)) {}

  // The result of the source's verification, with the damaged bytes if all have arrived.
  ReadSegmentBytesReply reply;
};

// The parts of a node that the services of this directory use.
struct ReplicationEnvironment {
  // Returns a local copy of another node's segment, or null if that node has removed the segment.
  // Throws DamagedSourceError, or another Error.
  [[nodiscard]] std::shared_ptr<const StoredSegment> fetch_segment(
      NodeIndex source_node, const SegmentReference& reference) const;
  // See ReadSegmentBytes::verifies_file. Throws Error.
  [[nodiscard]] ReadSegmentBytesReply verify_remote_file(NodeIndex source_node,
                                                         const std::string& content_key) const;

  // The parts of a split have small segments, and most of them soon move to nodes with less load.
  // Merging them here would delay queries, and make the moves fetch their rows twice.
  void suspend_large_merges() {
    constexpr auto kSuspensionDuration = std::chrono::seconds(10);
    large_merge_resume_time = std::chrono::steady_clock::now() + kSuspensionDuration;
  }
  [[nodiscard]] bool are_large_merges_suspended() const {
    return std::chrono::steady_clock::now() < large_merge_resume_time.load();
  }

  NodeIndex node_index;
  NodeStore& store;
  SegmentFiles& files;
  const SegmentBuilder& builder;
  SegmentExporter& exporter;
  PeerClient& peers;
  ReplySender& replies;
  // Runs the background work that fetches segments.
  ParallelRunner& transfer_runner;
  std::chrono::milliseconds peer_timeout;
  // Sends RequestOutcomes.
  std::function<void(std::vector<Gxid>)> request_outcomes;
  // The latest AnnounceShardMap. Before the first, it has no shards and no replicas.
  std::atomic<std::shared_ptr<const ShardMap>> announced_map = std::make_shared<const ShardMap>();
  std::atomic<std::chrono::steady_clock::time_point> large_merge_resume_time;
};

}  // namespace mpp
