#include "coordinator/load/source_nodes.h"

#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>

#include <algorithm>
#include <filesystem>
#include <set>

#include "common/cluster_version.h"
#include "common/url.h"
#include "coordinator/cluster/session/node_client.h"
#include "coordinator/cluster/session/vote_collector.h"
#include "coordinator/cluster/shared/current_shard_map.h"
#include "coordinator/cluster/shared/read_routing.h"
#include "coordinator/cluster/shared/shared_state.h"
#include "coordinator/load/program_outputs.h"
#include "execution/load/external_stream.h"
#include "postgres/error_boundary.h"
#include "postgres/settings.h"

extern "C" {
#include "catalog/pg_extension_d.h"
#include "storage/lmgr.h"
}

namespace mpp {
namespace {

constexpr std::string_view kNodeCountPlaceholder = "{node_count}";
constexpr int kMaxPartCount = 1'000'000;
constexpr std::string_view kExportIdPlaceholder = "{export_id}";
constexpr std::string_view kPartIndexPlaceholder = "{part_index}";
constexpr std::string_view kPartCountPlaceholder = "{part_count}";
// The session keeps about 300 bytes for each part.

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

// Beside a cut link, the session parses and routes all rows of an import, even after the link's
// repair. Waiting for the end of a short fault costs far less.
void wait_for_short_partitions() {
  const auto is_recently_cut_off = [](const ReadRouting::Node& node) {
    return node.is_cut_off &&
           std::chrono::steady_clock::now() < node.avoided_since.load() + get_peer_timeout();
  };
  const auto nodes = std::span(get_read_routing().nodes).first(get_node_count());
  for (FailoverWait wait; std::ranges::any_of(nodes, is_recently_cut_off) && !wait.has_timed_out();)
    FailoverWait::wait_for_next_poll();
}

// commit_pause.cc and shard_functions.cc use the subobjects 0 and 1.
constexpr uint16 kSourceFilesSubobject = 2;

void change_source_lock(std::span<const CopySource> sources, LOCKMODE mode,
                        void (*change_lock)(Oid, Oid, uint16, LOCKMODE)) {
  if (sources.empty()) return;
  const CopySource& source = sources[0];
  // The order of the keys prevents deadlocks.
  std::set<Oid> keys;
  for (const std::string& path : source.is_program ? source.output_paths : std::vector{source.text})
    keys.insert(hash_value(std::filesystem::path(path).lexically_normal()));
  for (const Oid key : keys)
    call_postgres([&] { change_lock(ExtensionRelationId, key, kSourceFilesSubobject, mode); });
}

// Both modes are compatible with themselves. The key of a name may be 0 too, which only adds waits.
void run_with_replacement_lock(LOCKMODE mode, absl::FunctionRef<void()> function) {
  call_postgres([&] { LockSharedObject(ExtensionRelationId, 0, kSourceFilesSubobject, mode); });
  function();
  call_postgres([&] { UnlockSharedObject(ExtensionRelationId, 0, kSourceFilesSubobject, mode); });
}

std::string replace_node_placeholders(std::string_view text, size_t node_index, size_t node_count) {
  return absl::StrReplaceAll(text, {{kNodeIndexPlaceholder, std::to_string(node_index)},
                                    {kNodeCountPlaceholder, std::to_string(node_count)}});
}

std::vector<CopySource> assign_sources(std::string_view text, bool is_program) {
  // On a shared file system, one file would be loaded once for each node.
  if (text.find(kNodeIndexPlaceholder) == text.npos) {
    throw Error(sqlstate::kInvalidParameterValue,
                "COPY with ON_NODES needs {node_index} in its file name or command", "",
                absl::StrContains(text, kPartIndexPlaceholder)
                    ? "An import with {part_index} needs the option PARTS."
                    : "Every data node has its own file or program, named by its index.");
  }
  // Until the map is published, the node list is the configured one.
  get_shard_map();
  const std::vector<ClusterNode>& nodes = get_cluster_nodes();
  const auto substitute = std::ranges::find(nodes, false, &ClusterNode::is_drained);
  const auto format_text = [&](size_t index) {
    return replace_node_placeholders(text, index, nodes.size());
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

}  // namespace

std::string NodeInputs::describe_source(uint32_t index) const {
  if (!are_parts) return fmt::format("input of data node \"{}\"", get_data_nodes()[index].name);
  return fmt::format("part \"{}\" on data node \"{}\"", sources[index].text,
                     sources[index].node_name);
}

NodeInputs list_import_parts(std::string_view text, bool is_program, int part_count) {
  if (part_count < 1 || part_count > kMaxPartCount) {
    throw_error(sqlstate::kInvalidParameterValue, "PARTS must be between 1 and {}, but is {}",
                kMaxPartCount, part_count);
  }
  if (!absl::StrContains(text, kPartIndexPlaceholder) ||
      absl::StrContains(text, kNodeIndexPlaceholder) ||
      absl::StrContains(text, kNodeCountPlaceholder)) {
    throw Error(sqlstate::kInvalidParameterValue,
                "COPY with PARTS needs {part_index} in its file name or command, and neither "
                "{node_index} nor {node_count}",
                "Any data node may read any part.");
  }
  get_shard_map();
  if (get_cluster_version() < kInputPartVersion) {
    throw Error(sqlstate::kFeatureNotSupported,
                fmt::format("COPY with PARTS needs cluster version {}", kInputPartVersion), "",
                "Upgrade all servers.");
  }
  wait_for_short_partitions();
  const std::string pattern =
      absl::StrReplaceAll(text, {{kPartCountPlaceholder, std::to_string(part_count)}});
  NodeInputs inputs{.are_parts = true};
  for (int index = 0; index < part_count; ++index) {
    inputs.sources.push_back(
        {.text = absl::StrReplaceAll(pattern, {{kPartIndexPlaceholder, std::to_string(index)}}),
         .is_program = is_program,
         .source_count = static_cast<uint32_t>(part_count)});
  }
  return inputs;
}

NodeInputs list_object_parts(std::span<const InputFile> objects) {
  if (objects.size() > kMaxPartCount)
    throw_error(sqlstate::kProgramLimitExceeded, "the glob matches more than {} objects",
                kMaxPartCount);
  get_shard_map();
  wait_for_short_partitions();
  NodeInputs inputs{.are_parts = true, .needs_equal_headers = true};
  for (const InputFile& object : objects) {
    inputs.sources.push_back({.text = object.path,
                              .source_count = static_cast<uint32_t>(objects.size()),
                              .listed_file = object});
  }
  return inputs;
}

NodeInputs assign_import_sources(std::string_view text, bool is_program,
                                 std::optional<int> input_count) {
  wait_for_short_partitions();
  std::vector<CopySource> sources = assign_sources(text, is_program);
  if (input_count && *input_count != std::ssize(sources)) {
    throw Error(
        sqlstate::kObjectNotInPrerequisiteState,
        fmt::format("INPUT_COUNT is {}, but there are {} data nodes", *input_count, sources.size()),
        "COPY with ON_NODES reads one input for each node.", "Load each input without ON_NODES.");
  }
  if (input_count || text.find(kNodeCountPlaceholder) != text.npos ||
      (!is_program && is_object_url(text)) || !may_cluster_have_shrunk())
    return {std::move(sources)};
  if (is_program) throw make_input_count_error("a program", sources.size());
  for (CopySource& source : sources) source.requires_stamp = true;
  return {std::move(sources)};
}

std::vector<CopySource> assign_export_targets(std::string_view text, bool is_program,
                                              std::string_view export_id) {
  std::vector<CopySource> targets =
      assign_sources(absl::StrReplaceAll(text, {{kExportIdPlaceholder, export_id}}), is_program);
  // The output of a single program is from one snapshot.
  if (!is_program || targets.size() == 1 || text.find(kExportIdPlaceholder) != text.npos)
    return targets;
  const std::vector<std::string> paths = list_program_output_paths(text);
  if (paths.empty()) {
    throw Error(sqlstate::kInvalidParameterValue,
                "COPY TO PROGRAM with ON_NODES needs {export_id} in the name of its output",
                "If one program failed, the outputs could mix the rows of two exports.",
                "mpp.get_last_export_id() returns the value after the export.");
  }
  for (size_t index = 0; index < targets.size(); ++index) {
    for (const std::string& path : paths)
      targets[index].output_paths.push_back(replace_node_placeholders(path, index, targets.size()));
  }
  return targets;
}

void set_store_access(std::span<CopySource> sources, const std::optional<StoreAccess>& access) {
  if (!access || sources.empty()) return;
  require_lake_version("a URL with ON_NODES");
  for (CopySource& source : sources) source.store_access = access;
}

void require_lake_version(std::string_view feature) {
  if (get_cluster_version() >= 8) return;
  throw Error(sqlstate::kFeatureNotSupported, fmt::format("{} needs cluster version 8", feature),
              "", "Upgrade all servers.");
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

void run_between_replacements(absl::FunctionRef<void()> list_files) {
  run_with_replacement_lock(ShareLock, list_files);
}

void run_replacement(absl::FunctionRef<void()> replace_files) {
  run_with_replacement_lock(RowExclusiveLock, replace_files);
}

}  // namespace mpp
