#pragma once

// The control messages with which the dispatcher measures the data nodes.

#include <string>
#include <vector>

#include "common/types.h"

namespace mpp {

// Answered by the node's network thread.
struct ProbeNode {
  // Repeated in the reply, so that a large probe measures the bandwidth in both directions.
  std::string padding;
  // The data nodes that report this one as unreachable, or have just come up. It pings them,
  // because its own end of such a connection can be idle and still open.
  std::vector<NodeIndex> reporting_peers;
};

// How a node's query capacity was used since the previous probe.
struct NodeActivity {
  double elapsed_seconds = 0;
  // The mean time for which an executor thread had work, or all the time if reads from the disk are
  // queued.
  double busy_seconds = 0;
  // The part of the busy time in which no thread of the engine was running in its place.
  double stalled_seconds = 0;
  // The scans that are waiting for their turn at the disk now.
  uint32_t waiting_scan_count = 0;
  // The mean number of queries that were ready to run and waited for an executor thread.
  double queue_length = 0;
  // The part of mpp.memory_limit that operators hold now.
  double memory_fraction = 0;
  // The node's mpp.executor_threads and mpp.memory_limit.
  uint64_t thread_count = 0;
  uint64_t memory_limit_bytes = 0;
};

struct ProbeNodeReply {
  NodeActivity activity;
  // The data nodes that are not connected to this one, or do not acknowledge its messages.
  std::vector<NodeIndex> unreachable_peers;
  std::string padding;
};

}  // namespace mpp
