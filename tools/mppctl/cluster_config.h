#pragma once

#include <map>
#include <string>
#include <vector>

#include "mppctl/files.h"

namespace mppctl {

// Server settings by lower-case name.
using Settings = std::map<std::string, std::string>;

// The role that the layout gives a server. After a failover it may act in another one.
enum class Role { kCoordinator, kData, kMirror, kStandby };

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
  // For a data node and its mirror: the data node's index.
  size_t data_index = 0;

  [[nodiscard]] bool is_coordinator() const { return engine_port == 0; }
};

struct ClusterConfig {
  // The coordinator, the data nodes by index, their mirrors (all or none), and then any standby.
  std::vector<NodeConfig> nodes;
  Settings settings;
  // The host whose nodes run on this machine.
  std::string local_host;
  // These three are never serialized, and are empty unless the file gives them.
  fs::path directory;
  std::string secret;
  std::string password;

  [[nodiscard]] size_t get_data_node_count() const;
  [[nodiscard]] bool has_mirrors() const;
  [[nodiscard]] bool has_several_hosts() const;
  // Returns the server that `node` replicates from or to, or null.
  [[nodiscard]] const NodeConfig* find_partner(const NodeConfig& node) const;
};

const char* get_role_name(Role role);

// Throws for a bad node count, name, host or port.
void validate_nodes(const std::vector<NodeConfig>& nodes);
// Gives each data node a mirror, unless it has one.
void enable_mirrors(ClusterConfig& config);
// A cluster on loopback that uses the ports from `port` to `port` + 2 * `data_node_count`.
ClusterConfig make_local_config(int data_node_count, int port);
// Throws for an unknown key, a bad value, or a secret that other users can read.
ClusterConfig read_config(const fs::path& path);
std::string serialize_config(const ClusterConfig& config);

// Validates the name and the value, which must fit on one line of a configuration file.
void add_setting(Settings& settings, std::string_view name, std::string_view value);

}  // namespace mppctl
