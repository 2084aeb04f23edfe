#include "coordinator/cluster/dispatcher/layout_file.h"

#include <filesystem>
#include <fstream>

#include "common/backup_and_standby.h"
#include "common/restore_marker.h"
#include "common/serialization.h"
#include "coordinator/cluster/shared/cluster_file.h"
#include "coordinator/cluster/shared/current_shard_map.h"
#include "coordinator/cluster/shared/logged_file.h"
#include "engine/control/shard_allocation.h"
#include "postgres/datum_conversion.h"
#include "postgres/error_boundary.h"
#include "postgres/settings.h"

extern "C" {
#include "access/xlog.h"
}

namespace mpp {
namespace {

bool has_mirrored_layout = false;

// By node index.
using NodeFlags = std::array<bool, kMaxNodeCount>;

NodeFlags make_node_flags(const std::set<NodeIndex>& nodes) {
  NodeFlags flags{};
  for (const NodeIndex index : nodes) flags[index] = true;
  return flags;
}

std::set<NodeIndex> list_flagged_nodes(const NodeFlags& flags) {
  std::set<NodeIndex> nodes;
  for (NodeIndex index = 0; index < kMaxNodeCount; ++index) {
    if (flags[index]) nodes.insert(index);
  }
  return nodes;
}

// The content of block 0.
struct Header {
  static constexpr size_t kFixedFieldCount = 5;
  uint32_t format_version = 0;
  PayloadLocation payload;
  // By node index: the quorum nodes, while they differ from the layout's nodes with replicas.
  // Otherwise all are false, as in the unused bytes after the header of releases up to 0.2.1.
  NodeFlags is_previous_node{};
  NodeFlags is_witness{};
  NodeFlags is_running_drained{};
};

Header read_header() {
  return deserialize<Header>(read_block(kLayoutFileNumber, 0, serialize(Header()).size()));
}

uint64_t flush_header(const Header& header) {
  write_block(kLayoutFileNumber, 0, serialize(header));
  call_postgres([] { XLogFlush(XactLastRecEnd); });
  return XactLastRecEnd;
}

uint64_t write_layout(const ClusterLayout& layout, const std::set<NodeIndex>& quorum_nodes = {}) {
  const Header previous = read_header();
  Header header{.format_version = kLayoutFormatVersion,
                .payload = write_payload(kLayoutFileNumber, previous.payload, serialize(layout)),
                .is_witness = previous.is_witness,
                .is_running_drained = previous.is_running_drained};
  if (quorum_nodes != list_nodes_with_replicas(layout.map))
    header.is_previous_node = make_node_flags(quorum_nodes);
  return flush_header(header);
}

// The content of the cluster file's block 0 begins with these.
struct ClusterFileHeader {
  static constexpr size_t kFixedFieldCount = 2;
  uint32_t format_version = 0;
  uint32_t node_count = 0;
};

ClusterFileHeader read_cluster_file_header() {
  return deserialize<ClusterFileHeader>(read_block(kClusterFileNumber, 0, 2 * sizeof(uint32_t)));
}

// Call if no layout is stored. Only a new cluster and one of release 0.1.0 have none. Releases
// 0.2.x wrote the cluster file of the latter, but also their version into the extension's marker.
void check_layout_is_not_lost() {
  constexpr uint32_t kFirstClusterFileVersion = 2;
  if (read_header().format_version == 0) check_file_has_no_payload(kLayoutFileNumber);
  if (!is_block_created(kClusterFileNumber, 0)) return;
  if (std::string release; read_cluster_file_header().format_version != kFirstClusterFileVersion ||
                           std::getline(std::ifstream(kExtensionMarkerName), release))
    throw_damaged_block(kLayoutFileNumber, 0, "missing or empty");
}

ClusterLayout make_first_layout() {
  const std::vector<ClusterNode>& nodes = get_configured_nodes();
  if (is_block_created(kClusterFileNumber, 0)) {
    // The rows of format version 1 were hashed for this count. A resize adds any further nodes.
    const uint32_t node_count = read_cluster_file_header().node_count;
    if (node_count == 0 || node_count > nodes.size()) {
      throw_error(sqlstate::kInvalidParameterValue,
                  "the cluster to upgrade has {} data nodes, but mpp.data_nodes has {} entries",
                  node_count, nodes.size());
    }
    ClusterLayout layout = make_layout(make_initial_shard_map(node_count, 1));
    layout.nodes.assign(nodes.begin(), nodes.begin() + node_count);
    layout.is_upgrade_pending = true;
    return layout;
  }
  std::vector<AllocationNode> allocation_nodes;
  for (const ClusterNode& node : nodes) allocation_nodes.push_back({node.zone});
  ClusterLayout layout = make_initial_layout(allocation_nodes, get_copy_count());
  layout.cluster_version = get_supported_versions().max;
  return layout;
}

void create_layout() {
  check_layout_is_not_lost();
  flush_header({kLayoutFormatVersion});
  write_layout(make_first_layout());
}

ClusterLayout read_layout() {
  const Header header = read_header();
  return decode_layout(header.format_version, read_payload(kLayoutFileNumber, header.payload));
}

}  // namespace

ClusterLayout load_layout() {
  if (read_header().payload.first_block == 0) create_layout();
  ClusterLayout layout = read_layout();
  // begin_epoch() would take a damaged cluster file for a new one, and replicate that. The number
  // is first stored after an epoch.
  if (layout.first_vote_number != 0) read_replayed_history();
  const ClusterVersionRange versions = get_supported_versions();
  check_stored_version("the coordinator's data directory", layout.cluster_version, versions);
  // No server of a release without version `versions.min` can connect to this one.
  layout.cluster_version = std::max(layout.cluster_version, versions.min);
  // A restored cluster may have fewer copies than the original.
  if (std::filesystem::exists(kRestoredLayoutMarkerName)) {
    for (auto& targets : layout.targets) targets.resize(std::min(targets.size(), get_copy_count()));
    // A backup guarantees the contents of the listed replicas only.
    layout.map.replicated_shard.removed_replicas.clear();
    for (Shard& shard : layout.map.shards) shard.removed_replicas.clear();
    apply_edited_nodes(get_configured_nodes(), layout);
    renew_cluster_id();
    write_layout(layout);
    flush_witnesses({});
    flush_running_drained_nodes({});
    std::filesystem::remove(kRestoredLayoutMarkerName);
  }
  if (std::string list; std::getline(std::ifstream(kEditedNodesMarkerName), list) &&
                        parse_node_list(list) == get_configured_nodes()) {
    apply_edited_nodes(get_configured_nodes(), layout);
    write_layout(layout, read_quorum_nodes(layout));
    std::filesystem::remove(kEditedNodesMarkerName);
  }
  has_mirrored_layout =
      std::ranges::any_of(layout.targets, [](const auto& targets) { return targets.size() > 1; });
  apply_configured_nodes(get_configured_nodes(), layout);
  return layout;
}

std::optional<ClusterLayout> read_replayed_layout() {
  if (read_header().payload.first_block > 0) return read_layout();
  check_layout_is_not_lost();
  return std::nullopt;
}

size_t get_target_copy_count() {
  return std::max<size_t>(get_copy_count(), has_mirrored_layout ? 2 : 1);
}

uint64_t flush_layout(const ClusterLayout& layout, const std::set<NodeIndex>& quorum_nodes) {
  log_all_vote_numbers();
  return write_layout(layout, quorum_nodes);
}

std::set<NodeIndex> read_quorum_nodes(const ClusterLayout& layout) {
  const std::set<NodeIndex> previous_nodes = list_flagged_nodes(read_header().is_previous_node);
  return previous_nodes.empty() ? list_nodes_with_replicas(layout.map) : previous_nodes;
}

std::set<NodeIndex> read_witnesses() { return list_flagged_nodes(read_header().is_witness); }

uint64_t flush_witnesses(const std::set<NodeIndex>& witnesses) {
  Header header = read_header();
  header.is_witness = make_node_flags(witnesses);
  return flush_header(header);
}

std::set<NodeIndex> read_running_drained_nodes() {
  return list_flagged_nodes(read_header().is_running_drained);
}

void flush_running_drained_nodes(const std::set<NodeIndex>& nodes) {
  Header header = read_header();
  header.is_running_drained = make_node_flags(nodes);
  flush_header(header);
}

void clear_previous_nodes() {
  Header header = read_header();
  if (std::ranges::count(std::exchange(header.is_previous_node, {}), true) > 0)
    flush_header(header);
}

}  // namespace mpp

extern "C" {

PG_FUNCTION_INFO_V1(mpp_read_shard_map);
Datum mpp_read_shard_map(FunctionCallInfo /*fcinfo*/) {
  return mpp::call_cpp([] {
    if (mpp::get_node_role() != mpp::NodeRole::kCoordinator) {
      mpp::throw_error(mpp::sqlstate::kFeatureNotSupported, "only a coordinator has a shard map");
    }
    // Waits until the dispatcher has stored a layout.
    mpp::get_shard_map();
    const mpp::ClusterLayout layout = mpp::read_layout();
    const std::string bytes = mpp::serialize(std::tie(layout.map, layout.cluster_version));
    return mpp::call_postgres([&] { return mpp::make_varlena(bytes); });
  });
}
}
