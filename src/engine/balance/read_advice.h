#pragma once

#include <array>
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

// Returns an empty string for kNone.
constexpr const char* get_reason_name(AvoidanceReason reason) {
  constexpr std::array kNames = {"", "silent", "slow network", "stalled", "partitioned"};
  return kNames.at(static_cast<size_t>(reason));
}

}  // namespace mpp
