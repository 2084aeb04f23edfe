#include "postgres/settings.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <atomic>
#include <filesystem>
#include <forward_list>
#include <fstream>

#include "common/default_timeouts.h"
#include "common/fault_point.h"
#include "postgres/error_boundary.h"

extern "C" {
#include "utils/guc.h"
}

namespace mpp {
namespace {

constexpr size_t kMinSecretLength = 16;
constexpr config_enum_entry kRoleOptions[] = {
    {"none", static_cast<int>(NodeRole::kNone), false},
    {"coordinator", static_cast<int>(NodeRole::kCoordinator), false},
    {"data", static_cast<int>(NodeRole::kData), false},
    {nullptr, 0, false}};

int role;
int node_index;
char* data_node_list;
int mirror_count;
int repair_delay_ms;
int slow_flush_latency_ms;
int failover_delay_ms;
char* listen_address;
char* secret_file;
char* fault_directory;
int min_cluster_version;
int max_cluster_version;
int peer_timeout_ms;
bool enable_join_cache = true;
int row_group_filter_scans;
bool enable_witnesses;
bool is_loopback_encrypted;
int memory_limit_kb;
int resident_memory_target_kb;
int exchange_memory_kb;
int stream_window_bytes;
int executor_thread_count;
int segment_file_min_rows;
int write_buffer_kb;
int reserved_disk_kb;
int scrub_rate_kb;
int scrub_pause_ms;
std::vector<ClusterNode> configured_nodes;
std::atomic<const std::vector<Endpoint>*> data_nodes;

std::string read_secret() {
  namespace fs = std::filesystem;
  std::ifstream file(secret_file);
  std::string secret;
  if (!std::getline(file, secret) || secret.size() < kMinSecretLength) {
    throw_error(sqlstate::kInvalidParameterValue,
                "could not read a secret of at least {} bytes from mpp.secret_file \"{}\"",
                kMinSecretLength, secret_file);
  }
  if ((fs::status(secret_file).permissions() & (fs::perms::group_all | fs::perms::others_all)) !=
      fs::perms::none) {
    throw_error(sqlstate::kInvalidParameterValue,
                "mpp.secret_file \"{}\" is accessible to other users; its mode must be 0600",
                secret_file);
  }
  return secret;
}

void define_string(const char* name, const char* description, char** value, const char* initial) {
  DefineCustomStringVariable(name, description, nullptr, value, initial, PGC_POSTMASTER,
                             GUC_SUPERUSER_ONLY, nullptr, nullptr, nullptr);
}

void define_integer(const char* name, const char* description, int* value, int initial, int min,
                    int flags) {
  DefineCustomIntVariable(name, description, nullptr, value, initial, min, INT_MAX, PGC_POSTMASTER,
                          flags, nullptr, nullptr, nullptr);
}

}  // namespace

void define_cluster_settings() {
  DefineCustomEnumVariable("mpp.role", "Role of this server in the cluster.", nullptr, &role,
                           static_cast<int>(NodeRole::kNone), kRoleOptions, PGC_POSTMASTER, 0,
                           nullptr, nullptr, nullptr);
  define_integer("mpp.node_index", "Index of this data node in mpp.data_nodes.", &node_index, 0, 0,
                 0);
  define_string("mpp.data_nodes",
                "Comma-separated NAME=HOST:PORT[@ZONE] of every data node's engine.",
                &data_node_list, "");
  // The dispatcher applies a new value at the next call of mpp.set_data_nodes().
  DefineCustomIntVariable("mpp.mirrors", "Number of additional copies of each row.", nullptr,
                          &mirror_count, 0, 0, INT_MAX, PGC_SIGHUP, 0, nullptr, nullptr, nullptr);
  define_integer("mpp.slow_flush_latency",
                 "Flush latency from which a node that is far slower than the others gives up its "
                 "replicas; 0 for never.",
                 &slow_flush_latency_ms, 80, 0, GUC_UNIT_MS);
  define_integer("mpp.repair_delay",
                 "Time after which a lost or slow node's shards are copied to other nodes.",
                 &repair_delay_ms, 60000, 100, GUC_UNIT_MS);
  define_integer("mpp.failover_delay",
                 "Time after which commits go on without a disconnected node.", &failover_delay_ms,
                 2000, 100, GUC_UNIT_MS);
  define_string("mpp.listen_address", "Interface on which a data node's engine listens.",
                &listen_address, "127.0.0.1");
  define_string("mpp.secret_file", "File whose first line authenticates the nodes to each other.",
                &secret_file, "mpp_secret");
  define_string("mpp.fault_directory", "Directory that arms fault points; for tests only.",
                &fault_directory, "");
  define_integer("mpp.test_min_cluster_version",
                 "Lowest cluster version that this server offers; for tests only.",
                 &min_cluster_version, kSupportedVersions.min, kSupportedVersions.min,
                 GUC_NO_SHOW_ALL | GUC_NOT_IN_SAMPLE);
  define_integer("mpp.test_max_cluster_version",
                 "Highest cluster version that this server offers; for tests only.",
                 &max_cluster_version, kSupportedVersions.max, kSupportedVersions.min,
                 GUC_NO_SHOW_ALL | GUC_NOT_IN_SAMPLE);
  // On 64 nodes, witnesses reduce a two-row commit from 42 to 12.5 flushes. They are off because a
  // rollback of the coordinator's disk and of theirs then loses acknowledged commits undetected.
  // Enable them if no two servers' disks are rolled back together. See journal/witnesses.md.
  DefineCustomBoolVariable(
      "mpp.enable_witnesses",
      "Lets four of five witnesses store a commit's position instead of half of the data nodes.",
      nullptr, &enable_witnesses, false, PGC_POSTMASTER, 0, nullptr, nullptr, nullptr);
  DefineCustomBoolVariable("mpp.encrypt_loopback", "Uses TLS also between nodes on one machine.",
                           "Connections between machines always use TLS.", &is_loopback_encrypted,
                           false, PGC_POSTMASTER, 0, nullptr, nullptr, nullptr);
  DefineCustomBoolVariable(
      "mpp.enable_join_cache", "Lets a data node keep join tables and filters for later queries.",
      nullptr, &enable_join_cache, true, PGC_POSTMASTER, 0, nullptr, nullptr, nullptr);
  DefineCustomIntVariable(
      "mpp.row_group_filter_scans",
      "Futile scans of a segment's column after which it gets a filter for equality lookups.",
      "With 0, no filters are built.", &row_group_filter_scans, 8, 0, 1'000'000, PGC_POSTMASTER, 0,
      nullptr, nullptr, nullptr);
  define_integer("mpp.peer_timeout", "Silence after which another node counts as down.",
                 &peer_timeout_ms, kDefaultPeerTimeoutMs, 100, GUC_UNIT_MS);
  define_integer("mpp.memory_limit", "Memory for the joins, aggregates and sorts of a data node.",
                 &memory_limit_kb, 256 << 10, 64, GUC_UNIT_KB);
  define_integer("mpp.resident_memory_target",
                 "Size of a data node's engine up to which its cache may exceed mpp.memory_limit.",
                 &resident_memory_target_kb, 0, 0, GUC_UNIT_KB);
  define_integer("mpp.exchange_memory", "Memory for received rows that are not yet consumed.",
                 &exchange_memory_kb, 64 << 10, 1, GUC_UNIT_KB);
  define_integer("mpp.stream_window", "Initial credit of every stream.", &stream_window_bytes,
                 32 << 10, 1, GUC_UNIT_BYTE);
  define_integer("mpp.executor_threads", "Number of executor threads on a data node.",
                 &executor_thread_count, 1, 1, 0);
  define_integer("mpp.segment_file_min_rows", "Rows from which a write to a data node is a file.",
                 &segment_file_min_rows, 16384, 1, 0);
  define_integer("mpp.write_buffer", "Memory in which a data node collects rows for segments.",
                 &write_buffer_kb, 128 << 10, 64, GUC_UNIT_KB);
  define_integer("mpp.reserved_disk_space", "Free disk space below which writes are refused.",
                 &reserved_disk_kb, 256 << 10, 0, GUC_UNIT_KB);
  define_integer("mpp.scrub_rate",
                 "Segment bytes that a data node verifies per second; 0 for none.", &scrub_rate_kb,
                 4 << 10, 0, GUC_UNIT_KB);
  define_integer("mpp.scrub_pause", "Pause before each verification of all segment files.",
                 &scrub_pause_ms, 60'000, 1, GUC_UNIT_MS);
  call_cpp([] {
    configured_nodes = parse_node_list(data_node_list);
    if (get_node_role() != NodeRole::kNone &&
        configured_nodes.size() <= static_cast<size_t>(node_index)) {
      throw_error(sqlstate::kInvalidParameterValue,
                  "mpp.data_nodes has {} entries, but needs at least {}", configured_nodes.size(),
                  node_index + 1);
    }
    update_data_nodes(configured_nodes);
    set_fault_directory(fault_directory);
  });
}

NodeRole get_node_role() { return static_cast<NodeRole>(role); }

std::vector<ClusterNode> parse_node_list(std::string_view list) {
  std::vector<ClusterNode> nodes;
  for (const std::string_view entry : absl::StrSplit(list, ',', absl::SkipWhitespace())) {
    const std::pair<std::string, std::string> parts =
        absl::StrSplit(absl::StripAsciiWhitespace(entry), absl::MaxSplits('@', 1));
    const auto& [address, zone] = parts;
    const size_t equals = address.find('=');
    const size_t colon = address.rfind(':');
    uint32_t port = 0;
    if (equals == address.npos || colon == address.npos || colon < equals ||
        !absl::SimpleAtoi(address.substr(colon + 1), &port) || port == 0 || port > UINT16_MAX) {
      throw_error(sqlstate::kInvalidParameterValue,
                  "entry \"{}\" of mpp.data_nodes does not have the form NAME=HOST:PORT[@ZONE]",
                  entry);
    }
    nodes.push_back({address.substr(0, equals), address.substr(equals + 1, colon - equals - 1),
                     static_cast<uint16_t>(port), zone});
  }
  if (nodes.size() > kMaxNodeCount) {
    throw_error(sqlstate::kInvalidParameterValue,
                "mpp.data_nodes has {} entries, but the limit is {}", nodes.size(), kMaxNodeCount);
  }
  return nodes;
}

const std::vector<ClusterNode>& get_configured_nodes() { return configured_nodes; }

const std::vector<Endpoint>& get_data_nodes() { return *data_nodes; }

void update_data_nodes(const std::vector<ClusterNode>& nodes) {
  // Other threads may still read an earlier list, even while the process exits.
  static auto& lists = *new std::forward_list<std::vector<Endpoint>>(1);
  std::vector<Endpoint>& endpoints = lists.emplace_front(lists.front());
  endpoints.resize(std::max(endpoints.size(), nodes.size()));
  std::ranges::transform(nodes, endpoints.begin(), [](const ClusterNode& node) {
    return Endpoint{node.name, node.host, node.port};
  });
  data_nodes = &endpoints;
}

std::chrono::milliseconds get_slow_flush_latency() {
  return std::chrono::milliseconds(slow_flush_latency_ms);
}

size_t get_copy_count() { return static_cast<size_t>(mirror_count) + 1; }

std::chrono::milliseconds get_repair_delay() { return std::chrono::milliseconds(repair_delay_ms); }

std::chrono::milliseconds get_failover_delay() {
  return std::chrono::milliseconds(failover_delay_ms);
}

MeshOptions load_mesh_options() {
  const bool is_data_node = get_node_role() == NodeRole::kData;
  return {.node_index = is_data_node ? static_cast<NodeIndex>(node_index) : kCoordinatorIndex,
          .data_nodes = get_data_nodes(),
          .listen_host = listen_address,
          .secret = read_secret(),
          .peer_timeout = get_peer_timeout(),
          .is_loopback_encrypted = is_loopback_encrypted,
          .versions = get_supported_versions()};
}

ClusterVersionRange get_supported_versions() {
  return {static_cast<uint32_t>(min_cluster_version), static_cast<uint32_t>(max_cluster_version)};
}

std::chrono::milliseconds get_peer_timeout() { return std::chrono::milliseconds(peer_timeout_ms); }

StreamOptions get_stream_options() {
  return {.budget_bytes = static_cast<size_t>(exchange_memory_kb) << 10,
          .initial_window_bytes = static_cast<size_t>(stream_window_bytes)};
}

size_t get_resident_memory_target_bytes() {
  return static_cast<size_t>(resident_memory_target_kb) << 10;
}
size_t get_memory_limit_bytes() { return static_cast<size_t>(memory_limit_kb) << 10; }

size_t get_scrub_bytes_per_second() { return static_cast<size_t>(scrub_rate_kb) << 10; }

std::chrono::milliseconds get_scrub_pause() { return std::chrono::milliseconds(scrub_pause_ms); }

size_t get_executor_thread_count() { return executor_thread_count; }

uint32_t get_segment_file_min_rows() { return segment_file_min_rows; }

bool are_witnesses_enabled() { return enable_witnesses; }

bool is_join_cache_enabled() { return enable_join_cache; }

uint32_t get_row_group_filter_scan_count() { return row_group_filter_scans; }
size_t get_write_buffer_bytes() { return static_cast<size_t>(write_buffer_kb) << 10; }

size_t get_reserved_disk_bytes() { return static_cast<size_t>(reserved_disk_kb) << 10; }

}  // namespace mpp
