// The function behind the view mpp.node_load.

#include "coordinator/cluster/session/node_choice.h"
#include "coordinator/cluster/session/node_client.h"
#include "coordinator/cluster/session/view_rows.h"
#include "coordinator/cluster/shared/read_routing.h"

namespace mpp {
namespace {

void write_node_load(RowWriter write_row) {
  std::vector<double> read_counts(kMaxNodeCount);
  for (size_t phase = 0; phase < kReadPhaseCount; ++phase) {
    ReplicaChooser chooser(false, phase);
    for (const Shard& shard : chooser.get_map().shards)
      ++read_counts[chooser.choose_replica(shard).node_index];
  }
  for (NodeIndex index = 0; index < get_node_count(); ++index) {
    const ReadRouting::Node& node = get_read_routing().nodes[index];
    write_row({make_node_name(index), Float8GetDatum(read_counts[index] / kReadPhaseCount),
               Float8GetDatum(node.busy_fraction), Float8GetDatum(1 / node.relative_cost),
               Float8GetDatum(1000 * node.round_trip_seconds),
               make_text(get_reason_name(node.avoidance_reason))});
  }
}

}  // namespace
}  // namespace mpp

extern "C" {

PG_FUNCTION_INFO_V1(mpp_get_node_load);
Datum mpp_get_node_load(PG_FUNCTION_ARGS) { return mpp::return_rows(fcinfo, mpp::write_node_load); }
}
