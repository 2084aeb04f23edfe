#pragma once

#include <chrono>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "coordinator/cluster/shared/cluster_file.h"
#include "engine/control/cluster_layout.h"
#include "network/candidate_client.h"
#include "transaction/failover/election.h"

namespace mpp {

// Asks configured nodes that the layout lacks whether they know a later commit. A resize may have
// added them after the coordinator's disk was copied, and the mesh does not connect to them.
class AddedNodeCheck {
 public:
  // `optional_nodes` is the result of list_optional_nodes().
  AddedNodeCheck(MeshOptions options, const std::set<NodeIndex>& optional_nodes);

  // Returns the reason if a node has shown that the disk with `history` is an old copy.
  std::optional<std::string> poll_objection(const ClusterHistory& history);
  // Returns whether a node has had less than mpp.peer_timeout to answer its request.
  [[nodiscard]] bool is_pending() const;
  // Returns the nodes that have not answered within that time, except the optional ones.
  [[nodiscard]] std::set<NodeIndex> list_missing_nodes() const;

 private:
  struct Request {
    NodeIndex node_index = 0;
    ClusterNode node;
    bool is_optional = false;
    // The epoch whose end the node compares with its own positions, or 0.
    uint64_t epoch_id = 0;
    std::unique_ptr<CandidateClient> client;
    std::chrono::steady_clock::time_point deadline;
    // Whether the last poll preceded the deadline.
    bool is_pending = true;
  };

  void start_request(Request& request, std::optional<CommitProgress> progress) const;

  MeshOptions options_;
  // Those whose node has not accepted the disk.
  std::vector<Request> requests_;
};

}  // namespace mpp
