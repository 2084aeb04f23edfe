#include "coordinator/cluster/dispatcher/added_node_check.h"

#include <algorithm>
#include <utility>

#include "common/serialization.h"
#include "transaction/failover/election.h"

namespace mpp {
namespace {

std::unique_ptr<CandidateClient> start_request(MeshOptions options, const ClusterNode& node,
                                               std::optional<CommitProgress> progress) {
  options.data_nodes = {{.host = node.host, .port = node.port}};
  return std::make_unique<CandidateClient>(std::move(options),
                                           serialize(VoteRequest{.disk_progress = progress}));
}

}  // namespace

AddedNodeCheck::AddedNodeCheck(MeshOptions options, const std::vector<ClusterNode>& nodes)
    : options_(std::move(options)),
      deadline_(std::chrono::steady_clock::now() + options_.peer_timeout) {
  for (const ClusterNode& node : nodes) requests_.push_back({.node = node});
}

// The first reply names the node's epoch, and the second compares the positions within that.
std::optional<std::string> AddedNodeCheck::poll_objection(const ClusterHistory& history) {
  std::optional<std::string> objection;
  const auto poll_acceptance = [&](Request& request) {
    if (!request.client) request.client = start_request(options_, request.node, std::nullopt);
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
          "stop "
          "the node, and restart the coordinator",
          request.node.name);
      return false;
    }
    const auto next = epoch + 1;
    if (next == history.epochs.end() || request.epoch_id == reply.epoch_id) return true;
    request.epoch_id = reply.epoch_id;
    request.client = start_request(options_, request.node,
                                   CommitProgress{next->start_position, next->start_wal_position});
    return false;
  };
  for (Request& request : std::exchange(requests_, {})) {
    if (!poll_acceptance(request)) requests_.push_back(std::move(request));
  }
  return objection;
}

bool AddedNodeCheck::is_complete() const {
  const auto has_answered = [](const Request& request) { return request.epoch_id != 0; };
  return requests_.empty() || (std::chrono::steady_clock::now() >= deadline_ &&
                               std::ranges::none_of(requests_, has_answered));
}

}  // namespace mpp
