#include "coordinator/failover/stored_cluster.h"

#include <numeric>

#include "coordinator/cluster/dispatcher/layout_file.h"
#include "coordinator/cluster/shared/cluster_file.h"
#include "coordinator/cluster/shared/current_shard_map.h"
#include "coordinator/cluster/shared/optional_nodes.h"
#include "coordinator/cluster/shared/register_state.h"
#include "datanode/worker.h"
#include "engine/control/voter_choice.h"
#include "postgres/error_boundary.h"
#include "postgres/settings.h"

extern "C" {
#include "access/xlog.h"
#include "access/xlogrecovery.h"
#include "utils/guc.h"
}

namespace mpp {
namespace {

// 0 selects the cluster's default.
int max_voter_count;

std::vector<ClusterNode> list_nodes_to_ask(const ClusterLayout& layout) {
  std::vector<ClusterNode> nodes = list_known_nodes(layout.nodes, get_configured_nodes());
  const std::set<NodeIndex> optional_nodes = list_optional_nodes(layout);
  for (NodeIndex index = 0; index < nodes.size(); ++index)
    nodes[index].is_drained = optional_nodes.contains(index);
  // The operator's file may be later than this server's start, and a new machine may have taken an
  // unused entry.
  for (const auto& [index, node] : read_required_nodes()) {
    if (index < layout.nodes.size() && !layout.nodes[index].is_drained) continue;
    if (index >= nodes.size()) nodes.resize(index + 1, {.is_drained = true});
    nodes[index].host = node.host;
    nodes[index].port = node.port;
    nodes[index].is_drained = false;
  }
  return nodes;
}

std::optional<StoredCluster> read_files() {
  // A position that was read later could belong to an epoch that the list lacks.
  const uint64_t wal_end = RecoveryInProgress() ? GetXLogReplayRecPtr(nullptr) : UINT64_MAX;
  const std::optional<ClusterLayout> layout = read_replayed_layout();
  // The number is first stored after an epoch.
  if (!layout || layout->first_vote_number == 0) return std::nullopt;
  const ClusterHistory history = read_history();
  const std::set<NodeIndex> nodes_with_replicas = list_nodes_with_replicas(layout->map);
  StoredCluster cluster{
      .known_nodes = list_nodes_to_ask(*layout),
      .layout_nodes = layout->nodes,
      .nodes_with_replicas = {nodes_with_replicas.begin(), nodes_with_replicas.end()},
      .has_voter_limit = read_voter_limit()};
  for (size_t index = 0; index < history.epochs.size(); ++index) {
    const bool is_last = index + 1 == history.epochs.size();
    cluster.history.epoch_ends.push_back(
        {history.epochs[index].id,
         is_last ? wal_end : history.epochs[index + 1].start_wal_position});
  }
  // An earlier release may have stored a position on any half of the nodes, or on its witnesses.
  const bool is_upgrade = layout->cluster_version < kRegisterVersion;
  VoterSet all_nodes(layout->nodes.size());
  std::iota(all_nodes.begin(), all_nodes.end(), 0);
  cluster.options = {
      .cluster_id = history.cluster_id,
      .initial_voters = choose_voters(layout->nodes, {}, all_nodes,
                                      is_upgrade ? kMaxNodeCount : get_max_voter_count(cluster)),
      .is_upgrade = is_upgrade && !cluster.has_voter_limit};
  return cluster;
}

}  // namespace

std::optional<StoredCluster> read_stored_cluster() {
  // An auxiliary process has a resource owner for buffers, and cannot start a transaction.
  if (AmWalReceiverProcess()) return read_files();
  std::optional<StoredCluster> cluster;
  run_in_transaction([&] { cluster = read_files(); });
  return cluster;
}

size_t get_max_voter_count(const StoredCluster& cluster) {
  if (max_voter_count != 0) return max_voter_count;
  return cluster.has_voter_limit ? kDefaultVoterCount : kMaxNodeCount;
}

void define_voter_setting() {
  static constexpr config_enum_entry kValues[] = {{"auto", 0, false},
                                                  {"5", kDefaultVoterCount, false},
                                                  {"all", kMaxNodeCount, false},
                                                  {nullptr, 0, false}};
  DefineCustomEnumVariable("mpp.voters", "Number of data nodes that store each commit's position.",
                           "With auto, it is 5, or all in a cluster from before release 0.4.0.",
                           &max_voter_count, 0, kValues, PGC_SIGHUP, 0, nullptr, nullptr, nullptr);
}

}  // namespace mpp
