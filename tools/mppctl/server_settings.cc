#include "mppctl/server_settings.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <sched.h>
#include <unistd.h>

#include <algorithm>

#include "common/cluster_version.h"
#include "mppctl/client_access.h"
#include "mppctl/replication.h"

namespace mppctl {
namespace {

// The segment cache fills the engine up to this size. The rest is for the server's other processes,
// the page cache and sudden allocations.
constexpr uint64_t kResidentMemoryPercent = 75;
constexpr uint64_t kOtherProcessMegabytes = 48;
constexpr uint64_t kOperatorMemoryPercent = 35;
constexpr uint64_t kExchangeMemoryPercent = 5;
// Loads hold up to three times the write buffer, and merges hold it once more.
constexpr uint64_t kWriteBufferPercent = 6;
// These two also limit the buffers, but not below kMinBufferLimitMegabytes.
constexpr uint64_t kWriteBufferMegabytesPerThread = 128;
constexpr uint64_t kExchangeMegabytesPerThread = 32;
constexpr uint64_t kMinBufferLimitMegabytes = 256;
// Under many sessions, about 150 MB of a data node are in no budget.
constexpr uint64_t kMinShareMegabytes = 512;

// The physical memory, or the lowest limit of this process's control groups.
uint64_t get_memory_megabytes() {
  uint64_t byte_count = static_cast<uint64_t>(sysconf(_SC_PHYS_PAGES)) * sysconf(_SC_PAGESIZE);
  const std::string groups = read_file("/proc/self/cgroup").value_or("");
  for (const std::string_view line : absl::StrSplit(groups, '\n', absl::SkipEmpty())) {
    for (fs::path group = fs::path(line.substr(line.rfind(':') + 1)).relative_path();;
         group = group.parent_path()) {
      for (const fs::path& path : {"/sys/fs/cgroup" / group / "memory.max",
                                   "/sys/fs/cgroup/memory" / group / "memory.limit_in_bytes"}) {
        if (uint64_t limit = 0; absl::SimpleAtoi(read_file(path).value_or(""), &limit)) {
          byte_count = std::min(byte_count, limit);
        }
      }
      if (group.empty()) break;
    }
  }
  return byte_count >> 20;
}

size_t get_core_count() {
  cpu_set_t cores;
  return sched_getaffinity(0, sizeof cores, &cores) == 0 ? CPU_COUNT(&cores)
                                                         : sysconf(_SC_NPROCESSORS_ONLN);
}

std::string format_megabytes(uint64_t count) { return fmt::format("{}MB", count); }

size_t count_servers(const ClusterConfig& config, const std::string& host, Role role) {
  return std::ranges::count_if(
      config.nodes, [&](const NodeConfig& node) { return node.host == host && node.role == role; });
}

uint64_t get_share_megabytes(const ClusterConfig& config, const std::string& host) {
  const size_t server_count = std::ranges::count(config.nodes, host, &NodeConfig::host);
  return get_memory_megabytes() / std::max<size_t>(server_count, 1);
}

bool has_own_memory_limit(const ClusterConfig& config, const NodeConfig& node) {
  return config.settings.contains("mpp.memory_limit") || node.settings.contains("mpp.memory_limit");
}

void add_resource_settings(const ClusterConfig& config, const NodeConfig& node,
                           Settings& settings) {
  // The coordinator admits queries by a data node's limits, and assumes a machine like its own.
  const std::string& host = node.is_coordinator() ? config.nodes[1].host : node.host;
  const size_t data_node_count = std::max<size_t>(count_servers(config, host, Role::kData), 1);
  const uint64_t megabytes = get_memory_megabytes();
  const uint64_t share = get_share_megabytes(config, host);
  settings["mpp.memory_limit"] =
      format_megabytes(std::max<uint64_t>(share * kOperatorMemoryPercent / 100, 16));
  // A user's own limit also bounds the cache.
  if (!has_own_memory_limit(config, node)) {
    settings["mpp.resident_memory_target"] = format_megabytes(
        (share - std::min(share, kOtherProcessMegabytes)) * kResidentMemoryPercent / 100);
  }
  const uint64_t thread_count = std::max<size_t>(get_core_count() / data_node_count, 1);
  const auto format_buffer_size = [&](uint64_t percent, uint64_t megabytes_per_thread) {
    // A user's own limit shows that the node may not have its whole share.
    const uint64_t limit =
        has_own_memory_limit(config, node)
            ? kMinBufferLimitMegabytes
            : std::max(kMinBufferLimitMegabytes, thread_count * megabytes_per_thread);
    return format_megabytes(std::clamp<uint64_t>(share * percent / 100, 8, limit));
  };
  settings["mpp.exchange_memory"] =
      format_buffer_size(kExchangeMemoryPercent, kExchangeMegabytesPerThread);
  settings["mpp.write_buffer"] =
      format_buffer_size(kWriteBufferPercent, kWriteBufferMegabytesPerThread);
  // The data of a node grows with its cores.
  settings["mpp.scrub_rate"] = format_megabytes(std::max<uint64_t>(thread_count / 2, 4));
  settings["mpp.executor_threads"] = std::to_string(thread_count);
  // A data node's buffers hold only the catalog and the record table.
  settings["shared_buffers"] =
      format_megabytes(node.is_coordinator() ? std::clamp<uint64_t>(megabytes / 32, 64, 512) : 32);
}

}  // namespace

void check_memory_share(const ClusterConfig& config, const NodeConfig& node) {
  if (node.role != Role::kData || has_own_memory_limit(config, node)) return;
  if (const uint64_t share = get_share_megabytes(config, node.host); share < kMinShareMegabytes) {
    throw_error(
        "data node \"{}\" would have {} MB of memory, but needs {} MB; use fewer nodes on this "
        "machine, or set mpp.memory_limit for a light load",
        node.name, share, kMinShareMegabytes);
  }
}

std::string format_node_list(const ClusterConfig& config, size_t first_index) {
  std::string text;
  for (const NodeConfig& node : config.get_data_nodes()) {
    if (node.data_index < first_index) continue;
    const std::string zone = get_zone(config, node);
    text += fmt::format("{}{}={}:{}{}{}", text.empty() ? "" : ",", node.name, node.host,
                        node.engine_port, zone.empty() ? "" : "@", zone);
  }
  return text;
}

Settings compute_settings(const ClusterConfig& config, const NodeConfig& node,
                          const Runtime& runtime) {
  Settings settings = {{"cluster_name", node.name},
                       {"listen_addresses", node.listen_address},
                       {"port", std::to_string(node.port)},
                       {"unix_socket_directories", ""},
                       {"timezone", "UTC"},
                       {"log_timezone", "UTC"},
                       {"jit", "off"},
                       {"max_worker_processes", "40"},
                       {"shared_preload_libraries", "pg_mpp"},
                       {"mpp.data_nodes", format_node_list(config)},
                       {"mpp.mirrors", std::to_string(config.mirror_count)},
                       {"mpp.listen_address", node.listen_address}};
  if (runtime.extension_prefix != runtime.server_prefix) {
    settings["dynamic_library_path"] = (runtime.extension_prefix / "lib").string() + ":$libdir";
    settings["extension_control_path"] = (runtime.extension_prefix / "share").string() + ":$system";
  }
  if (node.is_coordinator()) {
    settings.insert({{"mpp.role", "coordinator"},
                     {"max_connections", "1200"},
                     {"default_table_access_method", "mpp"}});
  } else {
    settings.insert({{"mpp.role", "data"},
                     {"mpp.node_index", std::to_string(node.data_index)},
                     {"max_connections", "20"},
                     {"max_files_per_process", "200"},
                     {"io_method", "sync"},
                     // Crash recovery would otherwise flush each segment file by itself.
                     {"recovery_init_sync_method", "syncfs"},
                     {"max_logical_replication_workers", "0"},
                     {"autovacuum_naptime", "10s"},
                     {"min_wal_size", "32MB"},
                     {"max_wal_size", "256MB"},
                     {"log_checkpoints", "off"},
                     {"wal_level", "minimal"},
                     {"max_wal_senders", "0"}});
  }
  if (const NodeConfig* partner = config.find_partner(node)) {
    for (const auto& [name, value] : make_replication_settings(node, *partner)) {
      settings[name] = value;
    }
  }
  if (needs_tls(config, node)) settings.merge(make_tls_settings());
  add_resource_settings(config, node, settings);
  for (const Settings* overrides : {&config.settings, &node.settings}) {
    for (const auto& [name, value] : *overrides) settings[name] = value;
  }
  std::string& libraries = settings["shared_preload_libraries"];
  if (libraries.find("pg_mpp") == libraries.npos) {
    libraries += libraries.empty() ? "pg_mpp" : ",pg_mpp";
  }
  return settings;
}

std::string format_settings(const Settings& settings) {
  return fmt::format("{}\n{} {} {}\n{}", kSettingsHeader, kVersionRangePrefix,
                     mpp::kSupportedVersions.min, mpp::kSupportedVersions.max,
                     format_setting_lines(settings));
}

std::string format_setting_lines(const Settings& settings) {
  std::string text;
  for (const auto& [name, value] : settings) {
    text += fmt::format("{} = '{}'\n", name,
                        absl::StrReplaceAll(value, {{"'", "''"}, {"\\", "\\\\"}, {"\n", "\\n"}}));
  }
  return text;
}

}  // namespace mppctl
