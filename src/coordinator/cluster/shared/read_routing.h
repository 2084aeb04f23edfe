#pragma once

// What the dispatcher tells the sessions, in shared memory, about where to read. All of it is
// advice: a read is correct on any replica that the shard map lists.

#include <array>
#include <atomic>
#include <chrono>

#include "common/error.h"
#include "common/shard.h"
#include "engine/balance/read_advice.h"

namespace mpp {

struct ReadRouting {
  struct Node {
    std::atomic<AvoidanceReason> avoidance_reason = AvoidanceReason::kNone;
    std::atomic<std::chrono::steady_clock::time_point> avoided_since;
    // See FailureDetector::is_partition_suspected().
    std::atomic<bool> is_partition_suspected = false;
    // See FailureDetector::is_cut_off().
    std::atomic<bool> is_cut_off = false;
    // The node's connection has delivered no bytes for a while, not even a heartbeat.
    std::atomic<bool> is_silent = false;
    // When a read last failed on a damaged file of the node. Written by the sessions.
    std::atomic<std::chrono::steady_clock::time_point> damage_time;
    // The time that the node needs for a read, relative to the median node.
    std::atomic<double> relative_cost = 1;
    std::atomic<double> busy_fraction = 0;
    // Above 1 while the node has a longer queue of runnable queries than the mean node.
    std::atomic<double> backlog_factor = 1;
    // See NodeActivity.
    std::atomic<uint32_t> waiting_scan_count = 0;
    std::atomic<double> memory_fraction = 0;
    std::atomic<uint64_t> thread_count = 0;
    std::atomic<uint64_t> memory_limit_bytes = 0;
    std::atomic<double> round_trip_seconds = 0;
  };

  // Increases whenever a node becomes avoided.
  std::atomic<uint64_t> avoidance_count = 0;
  // Each read increments this counter, and uses its value modulo kReadPhaseCount as the phase.
  std::atomic<uint32_t> read_count = 0;
  // Increases when every node that is up has answered another probe, and the verdicts reflect that.
  std::atomic<uint64_t> probe_round_count = 0;
  // The highest Node::waiting_scan_count among the nodes that reads use.
  std::atomic<uint32_t> max_waiting_scan_count = 0;
  // The mean Node::thread_count and the lowest Node::memory_limit_bytes among the nodes that reads
  // use. They have the coordinator's own settings until a node has answered a probe.
  std::atomic<uint64_t> node_thread_count = 0;
  std::atomic<uint64_t> node_memory_bytes = 0;
  // The multiple of node_memory_bytes that the estimates of running queries may add up to.
  std::atomic<double> memory_overcommit = 1;
  std::array<Node, kMaxNodeCount> nodes;
  // By phase and shard id: the preferred node's index plus 1, or 0 for the leader.
  std::array<std::array<std::atomic<NodeIndex>, kInvalidShardId>, kReadPhaseCount> preferences{};
};

ReadRouting& get_read_routing();

inline bool is_damage_error(const ErrorInfo& error) {
  return error.sqlstate == sqlstate::kDataCorrupted || error.sqlstate == sqlstate::kIoError;
}

// Called from _PG_init.
void initialize_read_routing();

}  // namespace mpp
