#pragma once

#include <absl/functional/function_ref.h>

#include <chrono>
#include <span>
#include <vector>

#include "common/error.h"
#include "common/shard.h"

namespace mpp {

// Decides whether a session repeats a read, after an error or because it waits for a node that has
// become avoided. Both kinds of repetition are limited, so that an overload is not multiplied.
class ReadRetry {
 public:
  ReadRetry();

  [[nodiscard]] bool has_spare_replicas() const { return has_spare_replicas_; }
  // Called before the nodes of each attempt are chosen.
  void start_attempt();
  // Returns true, after a short wait, if another attempt may avoid `error`.
  bool should_retry(const Error& error);
  // Returns whether to abandon the attempt on `node_indexes`. `choose_nodes` returns the nodes that
  // a new attempt would use. Cheap while no node has become avoided.
  bool should_move(std::span<const NodeIndex> node_indexes,
                   absl::FunctionRef<std::vector<NodeIndex>()> choose_nodes);

 private:
  int connection_failure_count_ = 0;
  int refusal_count_ = 0;
  int damage_count_ = 0;
  int move_count_ = 0;
  // Determined at the start, because the map may lose a failed replica during the read.
  const bool has_spare_replicas_;
  ReplicaId map_version_ = 0;
  uint64_t seen_avoidance_count_ = 0;
  std::chrono::steady_clock::time_point start_time_;
};

// Returns the result of `read`, which must have no side effect.
template <typename Read>
auto read_with_retry(Read read) {
  for (ReadRetry retry;;) {
    try {
      retry.start_attempt();
      return read();
    } catch (const Error& error) {
      if (!retry.should_retry(error)) throw;
    }
  }
}

}  // namespace mpp
