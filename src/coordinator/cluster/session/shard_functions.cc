// The SQL functions that show and instruct the shard controller.

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include <set>

#include "coordinator/cluster/session/node_requests.h"
#include "coordinator/cluster/session/view_rows.h"
#include "coordinator/cluster/shared/control_state.h"
#include "coordinator/cluster/shared/current_shard_map.h"
#include "coordinator/cluster/shared/node_use.h"
#include "coordinator/cluster/shared/shared_state.h"
#include "coordinator/cluster/shared/version_negotiation.h"
#include "engine/replica_protocol.h"
#include "postgres/error_boundary.h"

extern "C" {
#include "catalog/pg_authid_d.h"
#include "catalog/pg_extension_d.h"
#include "storage/lmgr.h"
#include "utils/acl.h"
#include "utils/builtins.h"
#include "varatt.h"
}

namespace mpp {
namespace {

// If mppctl is interrupted before it stops the node, the node rejoins after this time.
constexpr std::chrono::seconds kStopAnnouncementDuration{10};

Field make_integer(int32_t value) { return Int32GetDatum(value); }

int32_t get_shard_number(ShardId shard_id) {
  return shard_id == kReplicatedShardId ? -1 : shard_id;
}

std::string get_source_name(const LostShard& lost) {
  constexpr const char* kNames[] = {"none", "old disk", "stale replica", "current replica"};
  return fmt::format("{}{}", lost.is_damaged ? "damaged " : "",
                     kNames[static_cast<int>(lost.source)]);
}

// The messages in ControlState allow one writer. commit_pause.cc uses the subobject 0.
void lock_control_requests() {
  LockSharedObject(ExtensionRelationId, InvalidOid, 1, ExclusiveLock);
}

void write_nodes(RowWriter write_row) {
  constexpr const char* kStateNames[] = {"connecting", "up", "down", "refused"};
  const std::vector<ClusterNode>& nodes = get_cluster_nodes();
  const ControlSummary summary = get_control_state().summary.read_value();
  for (NodeIndex index = 0; index < nodes.size(); ++index) {
    const NodeStatus& status = get_node_status(index);
    const ClusterNode& node = nodes[index];
    const auto free_bytes =
        index < summary.nodes.size() ? summary.nodes[index].free_disk_bytes : std::nullopt;
    write_row({make_integer(index), make_text(node.name), make_text(node.host),
               make_integer(node.port),
               make_text(kStateNames[static_cast<int>(status.get_state())]),
               make_text(status.get_last_error()), make_text(node.zone),
               BoolGetDatum(node.is_drained), free_bytes});
  }
}

void write_shards(RowWriter write_row) {
  constexpr const char* kStateNames[] = {"synchronized", "damaged", "copying", "stale", "obsolete"};
  const ControlSummary summary = get_control_state().summary.read_value();
  const std::vector<ClusterNode>& nodes = get_cluster_nodes();
  // As in mpp.node_storage, the sizes cover tables that the role may not read.
  const bool are_sizes_visible =
      call_postgres([] { return has_privs_of_role(GetUserId(), ROLE_PG_READ_ALL_STATS); });
  for (const ReplicaSummary& replica : summary.replicas) {
    if (replica.node_index >= nodes.size()) continue;
    write_row({make_integer(get_shard_number(replica.shard_id)),
               make_text(nodes[replica.node_index].name), BoolGetDatum(replica.is_leader),
               make_text(kStateNames[static_cast<int>(replica.state)]),
               are_sizes_visible ? Field(UInt64GetDatum(replica.byte_count)) : std::nullopt});
  }
}

void write_balance(RowWriter write_row) {
  if (get_control_state().summary.get_version() == 0) return;
  const ControlSummary summary = get_control_state().summary.read_value();
  write_row({UInt32GetDatum(summary.unbalanced_shard_count),
             UInt32GetDatum(summary.running_job_count), make_text(summary.last_error),
             BoolGetDatum(summary.is_upgrade_pending)});
}

// Omits the nodes that a resize has removed since the summary was made.
Field make_node_list(std::span<const NodeIndex> node_indexes) {
  const std::vector<ClusterNode>& nodes = get_cluster_nodes();
  std::vector<std::string> names;
  for (const NodeIndex index : node_indexes) {
    if (index < nodes.size()) names.push_back(nodes[index].name);
  }
  return make_text(absl::StrJoin(names, ", "));
}

void write_lost_shards(RowWriter write_row) {
  constexpr const char* kStateNames[] = {"needs quorum", "waiting", "needs acceptance",
                                         "recovering"};
  const ControlSummary summary = get_control_state().summary.read_value();
  for (const LostShard& lost : summary.lost_shards) {
    write_row({make_integer(get_shard_number(lost.shard_id)),
               make_text(kStateNames[static_cast<int>(lost.state)]),
               make_node_list({&lost.node_index, 1}), make_text(get_source_name(lost)),
               make_timestamp(lost.stale_since), make_node_list(lost.down_nodes),
               make_node_list(lost.alternative_nodes)});
  }
}

// An earlier version has no fence, so change feeds and caches would not notice the loss.
void check_version_for_acceptance(NodeIndex source_index) {
  if (get_cluster_version() >= kVerifiedRecoveryVersion) return;
  // A node with an old disk is connected, but not up.
  if (source_index < get_cluster_nodes().size() &&
      std::min(find_running_cluster_version(),
               get_node_status(source_index).max_cluster_version.load()) >=
          kVerifiedRecoveryVersion)
    return;
  throw_error(
      sqlstate::kObjectNotInPrerequisiteState,
      "a data loss can be accepted only under cluster version {}; finish the upgrade of the "
      "running data nodes, and start the standby with this release or detach it",
      kVerifiedRecoveryVersion);
}

void accept_data_loss(int32_t shard_number, std::string_view node_name, std::string_view source) {
  ControlState& state = get_control_state();
  const std::vector<ClusterNode>& nodes = get_cluster_nodes();
  ControlSummary summary = state.summary.read_value();
  for (LostShard& lost : summary.lost_shards) {
    if (get_shard_number(lost.shard_id) != shard_number || get_source_name(lost) != source)
      continue;
    lost.node_index = std::ranges::find(nodes, node_name, &ClusterNode::name) - nodes.begin();
    check_version_for_acceptance(lost.node_index);
    state.accepted_loss.write_value(lost);
    state.is_data_loss_accepted = true;
    notify_shard_controller();
  }
}

// Returns a default value if the shard is not lost.
LostShard find_lost_shard(int32_t shard_number) {
  const ControlSummary summary = get_control_state().summary.read_value();
  for (const LostShard& lost : summary.lost_shards) {
    if (get_shard_number(lost.shard_id) == shard_number) return lost;
  }
  return {};
}

void set_ambiguous_storages(std::string_view descriptions) {
  std::vector<StorageId> storage_ids;
  for (ByteReader reader(descriptions); !reader.get_remaining_bytes().empty();)
    storage_ids.push_back(reader.read<StorageDistribution>().storage_id);
  get_control_state().ambiguous_storage_ids.write_value(storage_ids);
}

bool announce_node_stop(uint32_t node_index) {
  if (node_index >= get_cluster_nodes().size()) {
    throw_error(sqlstate::kInvalidParameterValue, "the cluster has no node with node_index {}",
                static_cast<int32_t>(node_index));
  }
  ControlState& state = get_control_state();
  state.stop_deadlines[node_index] = std::chrono::steady_clock::now() + kStopAnnouncementDuration;
  notify_shard_controller();
  if (state.summary.read_value().nodes.at(node_index).has_replaceable_replica) return false;
  // New statements keep using a node that has the last replica of a shard.
  return has_listed_replica(*get_shard_map(), node_index) || !is_node_used_by_session(node_index);
}

void set_data_nodes(std::string_view list, const std::set<std::string_view>& drained_names) {
  std::vector<ClusterNode> nodes = parse_node_list(list);
  for (ClusterNode& node : nodes) node.is_drained = drained_names.contains(node.name);
  if (std::ranges::all_of(nodes, &ClusterNode::is_drained)) {
    throw_error(sqlstate::kInvalidParameterValue, "at least one data node must not be drained");
  }
  ControlState& state = get_control_state();
  for (const ReplicaSummary& replica : state.summary.read_value().replicas) {
    if (replica.node_index < nodes.size() || replica.state == ReplicaState::kObsolete) continue;
    throw_error(sqlstate::kObjectNotInPrerequisiteState,
                "data node \"{}\" cannot be removed before it is drained",
                get_cluster_nodes().at(replica.node_index).name);
  }
  for (size_t index = nodes.size(); index < get_cluster_nodes().size(); ++index) {
    if (!is_node_up(index) || !is_node_used_by_session(index)) continue;
    throw Error(
        sqlstate::kObjectNotInPrerequisiteState,
        fmt::format("data node \"{}\" cannot be removed while a statement or cursor reads from it",
                    get_cluster_nodes()[index].name),
        {}, "Repeat the resize when the queries in mpp.query_progress have left that node.");
  }
  state.requested_nodes.write_value(nodes);
  notify_shard_controller([&] { return get_cluster_nodes() == nodes; });
}

}  // namespace
}  // namespace mpp

extern "C" {

PG_FUNCTION_INFO_V1(mpp_get_data_nodes);
Datum mpp_get_data_nodes(PG_FUNCTION_ARGS) { return mpp::return_rows(fcinfo, mpp::write_nodes); }

PG_FUNCTION_INFO_V1(mpp_get_shards);
Datum mpp_get_shards(PG_FUNCTION_ARGS) { return mpp::return_rows(fcinfo, mpp::write_shards); }

PG_FUNCTION_INFO_V1(mpp_get_balance);
Datum mpp_get_balance(PG_FUNCTION_ARGS) { return mpp::return_rows(fcinfo, mpp::write_balance); }

PG_FUNCTION_INFO_V1(mpp_get_lost_shards);
Datum mpp_get_lost_shards(PG_FUNCTION_ARGS) {
  return mpp::return_rows(fcinfo, mpp::write_lost_shards);
}

PG_FUNCTION_INFO_V1(mpp_accept_data_loss);
Datum mpp_accept_data_loss(PG_FUNCTION_ARGS) {
  mpp::lock_control_requests();
  const char* node_name = text_to_cstring(PG_GETARG_TEXT_PP(1));
  const char* source = text_to_cstring(PG_GETARG_TEXT_PP(2));
  mpp::call_cpp([&] { mpp::accept_data_loss(PG_GETARG_INT32(0), node_name, source); });
  PG_RETURN_VOID();
}

PG_FUNCTION_INFO_V1(mpp_has_unrecorded_split);
Datum mpp_has_unrecorded_split(PG_FUNCTION_ARGS) {
  PG_RETURN_BOOL(
      mpp::call_cpp([&] { return mpp::find_lost_shard(PG_GETARG_INT32(0)).has_unrecorded_split; }));
}

PG_FUNCTION_INFO_V1(mpp_awaits_sibling_shard);
Datum mpp_awaits_sibling_shard(PG_FUNCTION_ARGS) {
  PG_RETURN_BOOL(
      mpp::call_cpp([&] { return mpp::find_lost_shard(PG_GETARG_INT32(0)).awaits_sibling; }));
}

PG_FUNCTION_INFO_V1(mpp_set_ambiguous_storages);
Datum mpp_set_ambiguous_storages(PG_FUNCTION_ARGS) {
  mpp::lock_control_requests();
  bytea* descriptions = PG_GETARG_BYTEA_PP(0);
  mpp::call_cpp([&] {
    mpp::set_ambiguous_storages({VARDATA_ANY(descriptions), VARSIZE_ANY_EXHDR(descriptions)});
  });
  PG_RETURN_VOID();
}

PG_FUNCTION_INFO_V1(mpp_announce_node_stop);
Datum mpp_announce_node_stop(PG_FUNCTION_ARGS) {
  PG_RETURN_BOOL(mpp::call_cpp([&] { return mpp::announce_node_stop(PG_GETARG_UINT32(0)); }));
}

PG_FUNCTION_INFO_V1(mpp_refresh_shard_views);
Datum mpp_refresh_shard_views(FunctionCallInfo /*fcinfo*/) {
  mpp::call_cpp([] { mpp::notify_shard_controller(); });
  PG_RETURN_VOID();
}

PG_FUNCTION_INFO_V1(mpp_retry_shard_jobs);
Datum mpp_retry_shard_jobs(FunctionCallInfo /*fcinfo*/) {
  mpp::call_cpp([] {
    mpp::get_control_state().is_retry_requested = true;
    mpp::notify_shard_controller();
  });
  PG_RETURN_VOID();
}

PG_FUNCTION_INFO_V1(mpp_set_data_nodes);
Datum mpp_set_data_nodes(PG_FUNCTION_ARGS) {
  mpp::lock_control_requests();
  const char* list = text_to_cstring(PG_GETARG_TEXT_PP(0));
  const char* drained_names = text_to_cstring(PG_GETARG_TEXT_PP(1));
  mpp::call_cpp([&] { mpp::set_data_nodes(list, absl::StrSplit(drained_names, ',')); });
  PG_RETURN_VOID();
}
}
