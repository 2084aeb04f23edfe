#pragma once

#include <absl/functional/function_ref.h>

#include <chrono>
#include <map>
#include <ranges>
#include <span>
#include <vector>

#include "common/error.h"
#include "common/shard.h"
#include "coordinator/cluster/session/node_client.h"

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
  // Since the start of the attempt.
  [[nodiscard]] bool has_map_changed() const;
  // For an attempt that has returned new rows and then let its nodes be stopped. If the map has
  // changed since its start, as each planned stop does, the limits of should_retry() begin again.
  void reset_limits_after_map_change();
  // Returns whether one of the attempt's nodes has lost all its replicas, and so may be stopped.
  [[nodiscard]] bool has_retired_node(std::span<const NodeIndex> node_indexes) const;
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

// Sends requests without side effects, and returns the replies by node. `make_requests` chooses the
// nodes of an attempt, and returns a std::map from each to its request.
template <typename Reply, typename MakeRequests>
std::map<NodeIndex, Reply> read_with_retry(const MakeRequests& make_requests) {
  const auto list_nodes = [](const auto& values_by_node) {
    const auto nodes = std::views::keys(values_by_node);
    return std::vector<NodeIndex>(nodes.begin(), nodes.end());
  };
  for (ReadRetry retry;;) {
    retry.start_attempt();
    try {
      std::map<NodeIndex, PendingReply> pending;
      for (auto& [node_index, request] : make_requests()) {
        pending.try_emplace(node_index, node_index, std::move(request));
      }
      std::map<NodeIndex, Reply> replies;
      while (!pending.empty()) {
        if (auto& [node_index, reply] = *pending.begin(); reply.is_ready()) {
          replies.emplace(node_index, reply.template await<Reply>());
          pending.erase(pending.begin());
          continue;
        }
        wait_for_messages();
        if (retry.should_move(list_nodes(pending), [&] { return list_nodes(make_requests()); }))
          break;
      }
      if (pending.empty()) return replies;
    } catch (const Error& error) {
      if (!retry.should_retry(error)) throw;
    }
  }
}

}  // namespace mpp
