#include "coordinator/cluster/shared/current_shard_map.h"

#include <algorithm>

#include <list>

#include "common/mutex.h"
#include "coordinator/cluster/shared/control_state.h"
#include "coordinator/cluster/shared/shared_state.h"
#include "postgres/error_boundary.h"
#include "postgres/settings.h"
#include "transaction/quorum.h"

extern "C" {
#include "access/xlog.h"
}

namespace mpp {
namespace {

// This process's copy of ControlState::published_map.
struct MapCache {
  Mutex mutex;
  uint64_t version ABSL_GUARDED_BY(mutex) = 0;
  std::shared_ptr<const PublishedMap> published ABSL_GUARDED_BY(mutex);
  // The last one is current. The others keep references valid, and only a resize adds one.
  std::list<std::vector<ClusterNode>> node_lists ABSL_GUARDED_BY(mutex) = {get_configured_nodes()};
};

struct CachedMap {
  std::shared_ptr<const PublishedMap> published;
  const std::vector<ClusterNode>* nodes;
};

CachedMap read_cache() {
  // Never destroyed, because the dispatcher's threads may outlive the static objects.
  static MapCache& cache = *new MapCache;
  const MutexLock lock(cache.mutex);
  const SharedMessage<PublishedMap>& message = get_control_state().published_map;
  if (const uint64_t version = message.get_version(); version != cache.version) {
    cache.published = std::make_shared<const PublishedMap>(message.read_value());
    if (cache.published->nodes != cache.node_lists.back())
      update_data_nodes(cache.node_lists.emplace_back(cache.published->nodes));
    cache.version = version;
  }
  return {cache.published, &cache.node_lists.back()};
}

std::shared_ptr<const PublishedMap> get_published_map() {
  const auto is_published = [] { return get_control_state().published_map.get_version() != 0; };
  if (!is_published() && RecoveryInProgress()) {
    throw Error(sqlstate::kFeatureNotSupported,
                "distributed tables cannot be used on a standby coordinator", {},
                "Connect to the coordinator, for example with target_session_attrs=primary.");
  }
  if (!is_published() && !wait_for_dispatcher(is_published)) throw make_node_error(0);
  return read_cache().published;
}

}  // namespace

std::shared_ptr<const ShardMap> get_shard_map() {
  const std::shared_ptr<const PublishedMap> published = get_published_map();
  return {published, &published->map};
}

uint32_t get_cluster_version() { return get_published_map()->cluster_version; }

const std::vector<ClusterNode>& get_cluster_nodes() { return *read_cache().nodes; }

bool may_cluster_have_shrunk() { return get_published_map()->may_have_had_more_nodes; }

void publish_shard_map(const ClusterLayout& layout, const std::set<NodeIndex>& quorum_nodes) {
  const std::shared_ptr<const PublishedMap> previous = read_cache().published;
  get_control_state().published_map.write_value({layout.map,
                                                 layout.nodes,
                                                 {quorum_nodes.begin(), quorum_nodes.end()},
                                                 may_have_had_more_nodes(layout),
                                                 layout.cluster_version,
                                                 previous ? previous->witnesses : Witnesses()});
  get_shared_state().shard_count = static_cast<uint32_t>(layout.map.shards.size());
  read_cache();
}

Witnesses get_witnesses() { return get_published_map()->witnesses; }

void publish_witnesses(std::vector<NodeIndex> nodes, bool are_active) {
  PublishedMap published = *get_published_map();
  published.witnesses = {std::move(nodes), are_active};
  get_control_state().published_map.write_value(published);
}

std::set<NodeIndex> list_nodes_with_replicas(const ShardMap& map) {
  std::set<NodeIndex> node_indexes;
  const auto add_nodes = [&](const Shard& shard) {
    for (const ReplicaLocation replica : shard.replicas) node_indexes.insert(replica.node_index);
  };
  add_nodes(map.replicated_shard);
  std::ranges::for_each(map.shards, add_nodes);
  return node_indexes;
}

std::set<NodeIndex> list_quorum_nodes() {
  const std::shared_ptr<const PublishedMap> published = get_published_map();
  return {published->quorum_nodes.begin(), published->quorum_nodes.end()};
}

bool are_most_nodes_down() {
  const std::set<NodeIndex> listed_nodes = list_quorum_nodes();
  const size_t up_count = std::ranges::count_if(listed_nodes, [](NodeIndex index) {
    return get_node_status(index).get_state() == NodeState::kUp;
  });
  return !has_commit_quorum(up_count, listed_nodes.size());
}

}  // namespace mpp
