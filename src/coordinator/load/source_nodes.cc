#include "coordinator/load/source_nodes.h"

#include <absl/strings/str_replace.h>

#include <algorithm>
#include <filesystem>

#include "coordinator/cluster/session/node_client.h"
#include "coordinator/cluster/shared/shared_state.h"
#include "postgres/error_boundary.h"
#include "postgres/settings.h"

extern "C" {
#include "catalog/pg_extension_d.h"
#include "storage/lmgr.h"
}

namespace mpp {
namespace {

void check_source_node(NodeIndex node_index) {
  try {
    wait_for_node(node_index);
  } catch (const PostgresError&) {
    throw;
  } catch (const Error& error) {
    throw Error(error.get_info().sqlstate, error.get_info().message,
                "COPY with ON_NODES needs every data node, because each has a part of the data.",
                "Start the node, or copy the data without ON_NODES.");
  }
}

// commit_pause.cc and shard_functions.cc use the subobjects 0 and 1.
constexpr uint16 kSourceFilesSubobject = 2;

void change_source_lock(std::span<const CopySource> sources, LOCKMODE mode,
                        void (*change_lock)(Oid, Oid, uint16, LOCKMODE)) {
  if (sources.empty() || sources[0].is_program) return;
  const Oid key = hash_value(std::filesystem::path(sources[0].text).lexically_normal());
  call_postgres([&] { change_lock(ExtensionRelationId, key, kSourceFilesSubobject, mode); });
}

}  // namespace

std::vector<CopySource> assign_sources(std::string_view text, bool is_program) {
  // On a shared file system, one file would be loaded once for each node.
  if (text.find("{node_index}") == text.npos) {
    throw Error(sqlstate::kInvalidParameterValue,
                "COPY with ON_NODES needs {node_index} in its file name or command", "",
                "Every data node has its own file or program, named by its index.");
  }
  // Until the map is published, the node list is the configured one.
  get_shard_map();
  const std::vector<ClusterNode>& nodes = get_cluster_nodes();
  const auto substitute = std::ranges::find(nodes, false, &ClusterNode::is_drained);
  const auto format_text = [&](size_t index) {
    return absl::StrReplaceAll(text, {{"{node_index}", std::to_string(index)},
                                      {"{node_count}", std::to_string(nodes.size())}});
  };
  const uint64_t statement_id = generate_random_id();
  std::vector<CopySource> sources;
  for (NodeIndex index = 0; index < nodes.size(); ++index) {
    // Leaving this index out would omit its part of the input.
    const bool is_retired =
        nodes[index].is_drained && get_node_status(index).get_state() != NodeState::kUp;
    if (!is_retired) check_source_node(index);
    sources.push_back({is_retired ? substitute->name : nodes[index].name, format_text(index),
                       is_program, statement_id, static_cast<uint32_t>(nodes.size()),
                       is_program ? "" : format_text(nodes.size())});
  }
  return sources;
}

std::vector<NodeIndex> list_source_nodes(std::span<const CopySource> sources) {
  std::vector<NodeIndex> node_indexes;
  for (NodeIndex index = 0; index < sources.size(); ++index) {
    if (sources[index].node_name == get_data_nodes()[index].name) node_indexes.push_back(index);
  }
  return node_indexes;
}

void lock_source_files(std::span<const CopySource> sources, LOCKMODE mode) {
  change_source_lock(sources, mode, LockSharedObject);
}

void unlock_source_files(std::span<const CopySource> sources, LOCKMODE mode) {
  change_source_lock(sources, mode, UnlockSharedObject);
}

}  // namespace mpp
