#pragma once

#include <map>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "mppctl/files.h"

namespace mppctl {

// Server settings by lower-case name.
using Settings = std::map<std::string, std::string>;

// The role that the layout gives a server. The coordinator and its standby may swap theirs.
enum class Role { kCoordinator, kData, kStandby };

struct NodeConfig {
  std::string name;
  std::string host;
  // The IPv4 address on which the node listens.
  std::string listen_address;
  int port = 0;
  // The port of a data node's engine; 0 for the coordinator.
  int engine_port = 0;
  Settings settings;
  Role role = Role::kCoordinator;
  // These three are for data nodes.
  size_t data_index = 0;
  std::string zone;
  bool is_drained = false;

  [[nodiscard]] bool is_coordinator() const { return engine_port == 0; }
};

struct ArchiveConfig {
  // Empty if nothing is archived.
  std::string url;
  // Between the beginnings of two restore points.
  int interval_seconds = 30;
  int keep_day_count = 7;
};

struct ClusterConfig {
  // The coordinator, the data nodes by index, and then any standby.
  std::vector<NodeConfig> nodes;
  Settings settings;
  // The settings that came from --set. They take precedence over those of a later --config.
  std::set<std::string> option_setting_names;
  // The number of additional copies of each row.
  size_t mirror_count = 0;
  // The mirror servers of release 0.1.0, until the upgrade has replaced them.
  std::vector<NodeConfig> former_mirrors;
  ArchiveConfig archive;
  // The host whose nodes run on this machine.
  std::string local_host;
  // These three are never serialized, and are empty unless the file gives them.
  fs::path directory;
  std::string secret;
  std::string password;

  [[nodiscard]] size_t get_data_node_count() const;
  [[nodiscard]] std::span<const NodeConfig> get_data_nodes() const;
  [[nodiscard]] bool has_standby() const { return nodes.back().role == Role::kStandby; }
  [[nodiscard]] bool has_several_hosts() const;
  // Returns the server that `node` replicates from or to, or null.
  [[nodiscard]] const NodeConfig* find_partner(const NodeConfig& node) const;
};

const char* get_role_name(Role role);

// Throws for a bad node count, name, host or port.
void validate_nodes(const std::vector<NodeConfig>& nodes);
// Also throws if the zones cannot hold the copies.
void validate_config(const ClusterConfig& config);
// Returns what keeps the copies of a row apart: the node's zone, or else its host. If all data
// nodes are on one host, it is empty, and each node counts as a zone of its own.
std::string get_zone(const ClusterConfig& config, const NodeConfig& node);
// Considers only the data nodes that are not drained.
size_t count_zones(const ClusterConfig& config);
// Removes the last data nodes, or adds nodes on the ports above all others. Throws if the cluster
// has several hosts.
void set_data_node_count(ClusterConfig& config, size_t data_node_count);
// Adds the mirror servers that release 0.1.0 placed for the data nodes without a [[mirror]] table.
void add_default_former_mirrors(ClusterConfig& config);
// A cluster on loopback that uses the ports from `port` to `port` + 2 * `data_node_count`.
ClusterConfig make_local_config(int data_node_count, int port);
// Throws for an unknown key, a bad value, or a secret that other users can read.
ClusterConfig read_config(const fs::path& path);
std::string serialize_config(const ClusterConfig& config);

// Validates the name and the value, which must fit on one line of a configuration file.
void add_setting(Settings& settings, std::string_view name, std::string_view value);

}  // namespace mppctl
