#pragma once

#include <chrono>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "coordinator/cluster/shared/cluster_file.h"
#include "engine/control/cluster_layout.h"
#include "network/candidate_client.h"

namespace mpp {

// Asks configured nodes that the layout lacks whether they know a later commit. A resize may have
// added them after the coordinator's disk was copied, and the mesh does not connect to them.
class AddedNodeCheck {
 public:
  AddedNodeCheck(MeshOptions options, const std::vector<ClusterNode>& nodes);

  // Returns the reason if a node has shown that the disk with `history` is an old copy.
  std::optional<std::string> poll_objection(const ClusterHistory& history);
  // Returns whether all nodes have accepted the disk, or have been silent for mpp.peer_timeout. The
  // nodes of a growth that has not begun need not exist.
  [[nodiscard]] bool is_complete() const;

 private:
  struct Request {
    ClusterNode node;
    // The epoch whose end the node compares with its own positions, or 0.
    uint64_t epoch_id = 0;
    std::unique_ptr<CandidateClient> client;
  };

  MeshOptions options_;
  const std::chrono::steady_clock::time_point deadline_;
  // Those whose node has not accepted the disk.
  std::vector<Request> requests_;
};

}  // namespace mpp
