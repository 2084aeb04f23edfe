#include "coordinator/cluster/dispatcher/added_node_check.h"

#include <algorithm>
#include <utility>

#include "common/serialization.h"
#include "coordinator/cluster/shared/current_shard_map.h"
#include "postgres/settings.h"

namespace mpp {

AddedNodeCheck::AddedNodeCheck(MeshOptions options, const std::set<NodeIndex>& optional_nodes)
    : options_(std::move(options)) {
  const std::vector<ClusterNode>& nodes = get_configured_nodes();
  for (auto index = static_cast<NodeIndex>(get_node_count()); index < nodes.size(); ++index) {
    requests_.push_back(
        {.node_index = index, .node = nodes[index], .is_optional = optional_nodes.contains(index)});
  }
}

void AddedNodeCheck::start_request(Request& request, std::optional<CommitProgress> progress) const {
  MeshOptions options = options_;
  options.data_nodes = {{.host = request.node.host, .port = request.node.port}};
  request.client = std::make_unique<CandidateClient>(
      std::move(options), serialize(VoteRequest{.disk_progress = progress}));
  request.deadline = std::chrono::steady_clock::now() + options_.peer_timeout;
}

// The first reply names the node's epoch, and the second compares the positions within that.
std::optional<std::string> AddedNodeCheck::poll_objection(const ClusterHistory& history) {
  std::optional<std::string> objection;
  const auto poll_acceptance = [&](Request& request) {
    if (!request.client) start_request(request, std::nullopt);
    const std::optional<std::string> bytes = request.client->get_replies().front();
    if (!bytes) return false;
    const auto reply = deserialize<DiskCheckReply>(*bytes);
    if (reply.epoch_id == 0 || reply.cluster_id != history.cluster_id) return true;
    const auto epoch = std::ranges::find(history.epochs, reply.epoch_id, &Epoch::id);
    if (epoch == history.epochs.end() ||
        (request.epoch_id == reply.epoch_id && reply.is_requester_outdated)) {
      objection = fmt::format(
          "the coordinator's disk is an old copy: it lacks data node \"{}\", and a commit or epoch "
          "that this node has seen; if a backup from before that node was restored on purpose, "
          "stop the node, and restart the coordinator",
          request.node.name);
      return false;
    }
    const auto next = epoch + 1;
    if (next == history.epochs.end() || request.epoch_id == reply.epoch_id) return true;
    request.epoch_id = reply.epoch_id;
    start_request(request, CommitProgress{next->start_position, next->start_wal_position});
    return false;
  };
  for (Request& request : std::exchange(requests_, {})) {
    if (poll_acceptance(request)) continue;
    request.is_pending = std::chrono::steady_clock::now() < request.deadline;
    requests_.push_back(std::move(request));
  }
  return objection;
}

bool AddedNodeCheck::is_pending() const {
  return std::ranges::any_of(requests_, &Request::is_pending);
}

std::set<NodeIndex> AddedNodeCheck::list_missing_nodes() const {
  std::set<NodeIndex> nodes;
  for (const Request& request : requests_) {
    if (!request.is_optional && !request.is_pending) nodes.insert(request.node_index);
  }
  return nodes;
}

}  // namespace mpp
