#pragma once

#include <cstddef>
#include <cstdint>

namespace mpp {

// Reads cycle through this many assignments of shards to nodes, which are called phases. A node can
// therefore take a fraction of a shard's reads.
inline constexpr size_t kReadPhaseCount = 6;

// Why reads use a node that is up only for the shards that have no other replica.
enum class AvoidanceReason : uint8_t {
  kNone,
  kSilent,       // It has not answered a probe.
  kSlowNetwork,  // Its answers take far longer than those of the other nodes.
  kStalled,      // Its queries mostly wait for its disk or for a processor.
  kPartitioned,  // It cannot exchange messages with another data node.
};

}  // namespace mpp
