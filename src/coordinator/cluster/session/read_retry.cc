#include "coordinator/cluster/session/read_retry.h"

#include <algorithm>

#include "coordinator/cluster/session/session_socket.h"
#include "coordinator/cluster/shared/current_shard_map.h"
#include "coordinator/cluster/shared/node_use.h"
#include "coordinator/cluster/shared/read_routing.h"
#include "coordinator/cluster/shared/shared_state.h"
#include "postgres/error_boundary.h"
#include "postgres/settings.h"
#include "storage/replica_refusal.h"

namespace mpp {
namespace {

using Clock = std::chrono::steady_clock;
using Seconds = std::chrono::duration<double>;

// The first repetition starts at once. Later ones wait for twice as long each time, because the
// dispatcher may not yet know of a loss that another node has reported.
constexpr std::chrono::milliseconds kSecondRetryDelay{50};
constexpr int kMaxConnectionFailureCount = 6;
// A refusal means that the map has changed since the attempt read it. It recurs only if the plan
// needs the replicated tables on a node that has lost them, and is then reported after 1.5 s.
constexpr int kMaxRefusalCount = 6;
// After a damaged file, the first repetition avoids that node. Each later one waits for a new map,
// which should omit another damaged replica.
constexpr int kMaxDamageCount = 8;
constexpr std::chrono::seconds kMapChangeTimeout{10};
constexpr int kMapPollMilliseconds = 20;
constexpr int kMaxMoveCount = 2;

// Returns how long an attempt that has run for `age` keeps waiting for a node that has become
// avoided. Restarting on other replicas discards the work of all nodes, so the delay grows with the
// age. It grows sooner if the node is only slow, because that node still makes progress, and may
// have been classified as slow only because of an overload.
Seconds get_move_delay(AvoidanceReason reason, Seconds age) {
  const bool is_slow =
      reason == AvoidanceReason::kSlowNetwork || reason == AvoidanceReason::kStalled;
  const Seconds delay = (age - Seconds(5)) / 4;
  return is_slow ? std::max(delay, std::min(2 * (age - Seconds(1)), Seconds(20))) : delay;
}

bool has_followers(const Shard& shard) { return shard.replicas.size() > 1; }

// Returns whether a shard has no replica that is up. A failed attempt has then probably waited for
// that shard already.
bool is_any_shard_down() {
  return std::ranges::any_of(get_shard_map()->shards, [](const Shard& shard) {
    return std::ranges::none_of(shard.replicas, [](const ReplicaLocation& replica) {
      return get_node_status(replica.node_index).get_state() == NodeState::kUp;
    });
  });
}

// Returns false after kMapChangeTimeout.
bool wait_for_newer_map(ReplicaId version) {
  const Clock::time_point deadline = Clock::now() + kMapChangeTimeout;
  while (get_shard_map()->version == version) {
    if (Clock::now() > deadline) return false;
    wait_for_latch_or_socket(0, PGINVALID_SOCKET, kMapPollMilliseconds);
  }
  return true;
}

void wait_before_retry(int retry_number) {
  if (retry_number == 1) return;
  const Clock::time_point deadline = Clock::now() + kSecondRetryDelay * (1 << (retry_number - 2));
  for (auto now = Clock::now(); now < deadline; now = Clock::now()) {
    const auto timeout = std::chrono::ceil<std::chrono::milliseconds>(deadline - now);
    wait_for_latch_or_socket(0, PGINVALID_SOCKET, static_cast<int>(timeout.count()));
  }
}

}  // namespace

ReadRetry::ReadRetry()
    : has_spare_replicas_(get_copy_count() > 1 ||
                          std::ranges::any_of(get_shard_map()->shards, has_followers)) {}

void ReadRetry::start_attempt() {
  seen_avoidance_count_ = get_read_routing().avoidance_count;
  map_version_ = get_shard_map()->version;
  start_time_ = Clock::now();
}

bool ReadRetry::should_retry(const Error& error) {
  // After an error of PostgreSQL, the transaction must abort.
  if (dynamic_cast<const PostgresError*>(&error) != nullptr) return false;
  if (is_replica_refusal(error.get_info())) {
    if (++refusal_count_ > kMaxRefusalCount) return false;
    wait_before_retry(refusal_count_);
    return true;
  }
  if (is_damage_error(error.get_info())) {
    if (!has_spare_replicas_ || ++damage_count_ > kMaxDamageCount) return false;
    return damage_count_ == 1 || wait_for_newer_map(map_version_);
  }
  const bool is_dispatcher_stalled =
      get_shared_state().stalled_heartbeat == get_shared_state().dispatcher_heartbeat;
  // With one copy, the node may have been removed by a resize since the attempt chose it.
  const bool has_other_replicas = has_spare_replicas_ || get_shard_map()->version != map_version_;
  if (error.get_info().sqlstate != sqlstate::kConnectionFailure || !has_other_replicas ||
      is_dispatcher_stalled ||
      ++connection_failure_count_ > (is_any_shard_down() ? 2 : kMaxConnectionFailureCount)) {
    return false;
  }
  wait_before_retry(connection_failure_count_);
  return true;
}

bool ReadRetry::has_map_changed() const { return get_shard_map()->version != map_version_; }

void ReadRetry::reset_limits_after_map_change() {
  if (has_map_changed()) connection_failure_count_ = refusal_count_ = 0;
}

bool ReadRetry::has_retired_node(std::span<const NodeIndex> node_indexes) const {
  const std::shared_ptr<const ShardMap> map = get_shard_map();
  return map->version != map_version_ && !std::ranges::all_of(node_indexes, [&](NodeIndex index) {
           return has_listed_replica(*map, index);
         });
}

bool ReadRetry::should_move(std::span<const NodeIndex> node_indexes,
                            absl::FunctionRef<std::vector<NodeIndex>()> choose_nodes) {
  const ReadRouting& routing = get_read_routing();
  const uint64_t avoidance_count = routing.avoidance_count;
  if (avoidance_count == seen_avoidance_count_ || move_count_ == kMaxMoveCount) return false;
  bool is_decision_postponed = false;
  for (const NodeIndex index : node_indexes) {
    const ReadRouting::Node& node = routing.nodes[index];
    const AvoidanceReason reason = node.avoidance_reason;
    if (reason == AvoidanceReason::kNone) continue;
    const Clock::time_point avoided_since = node.avoided_since;
    if (Clock::now() - avoided_since < get_move_delay(reason, avoided_since - start_time_)) {
      is_decision_postponed = true;
    } else if (std::ranges::count(choose_nodes(), index) == 0) {
      ++move_count_;
      return true;
    }
  }
  if (!is_decision_postponed) seen_avoidance_count_ = avoidance_count;
  return false;
}

}  // namespace mpp
