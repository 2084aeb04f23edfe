#include "coordinator/succession/voters.h"

#include "coordinator/cluster/shared_state.h"
#include "host/settings.h"
#include "transaction/succession/succession.h"

namespace mpp {

std::vector<Voter> list_voters() {
  std::vector<Voter> all_voters;
  std::vector<Voter> available_voters;
  for (NodeIndex index = 0; index < get_data_nodes().size(); ++index) {
    const NodeStatus& status = get_node_status(index);
    const Endpoint& endpoint = get_pair_server(index, status.pair_record.load().term);
    all_voters.push_back({endpoint.host, endpoint.port, status.incarnation});
    if (status.get_state() == NodeState::kUp) available_voters.push_back(all_voters.back());
  }
  return available_voters.size() >= kMinAutomaticVoterCount ? available_voters : all_voters;
}

}  // namespace mpp
