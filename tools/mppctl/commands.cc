#include "mppctl/commands.h"

#include <nlohmann/json.hpp>

#include <algorithm>

#include "mppctl/activity.h"
#include "mppctl/mirrors.h"
#include "mppctl/standby.h"

namespace mppctl {

ClusterConfig read_stored_config(const fs::path& directory) {
  if (!fs::exists(directory / kConfigFileName)) {
    throw_error("there is no cluster in \"{}\"", directory.string());
  }
  ClusterConfig config = read_config(directory / kConfigFileName);
  config.secret = read_first_line(directory / "secret");
  config.password = read_first_line(directory / "password");
  return config;
}

fs::path get_cluster_directory(const Options& options) {
  fs::path directory = options.directory;
  if (directory.empty() && !options.config_path.empty()) {
    directory = read_config(options.config_path).directory;
    if (directory.empty()) directory = fs::path(options.config_path).replace_extension(".data");
  }
  if (directory.empty()) throw_error("--dir or --config is required");
  return fs::weakly_canonical(fs::absolute(directory));
}

std::vector<Server> select_servers(const ClusterConfig& config, const fs::path& directory,
                                   const std::vector<std::string>& node_names) {
  for (const std::string& name : node_names) {
    const auto node = std::ranges::find(config.nodes, name, &NodeConfig::name);
    if (node == config.nodes.end()) throw_error("the cluster has no node \"{}\"", name);
    if (node->host != config.local_host) {
      throw_error("node \"{}\" runs on host \"{}\", not on \"{}\"", name, node->host,
                  config.local_host);
    }
  }
  std::vector<Server> servers;
  for (const NodeConfig& node : config.nodes) {
    if (node.host == config.local_host &&
        (node_names.empty() || std::ranges::count(node_names, node.name) > 0)) {
      servers.emplace_back(node, directory);
    }
  }
  if (servers.empty()) throw_error("the cluster has no node on host \"{}\"", config.local_host);
  return servers;
}

void stop_cluster(const Options& options) {
  const fs::path directory = get_cluster_directory(options);
  const ClusterConfig config = read_stored_config(directory);
  const FileDescriptor lock = lock_directory(directory);
  const std::vector<Server> servers = select_servers(config, directory, options.node_names);
  // The coordinator stops first, so that its last transactions find the data nodes running.
  for (const bool is_coordinator : {true, false}) {
    const auto deadline = Clock::now() + std::chrono::seconds(options.timeout_seconds);
    run_in_parallel(servers.size(), [&](size_t index) {
      if (is_acting_coordinator(servers[index]) != is_coordinator) return;
      servers[index].stop(options.is_immediate, deadline);
    });
  }
}

void rebalance_cluster(const Options& options) {
  const fs::path directory = get_cluster_directory(options);
  const ClusterConfig config = read_stored_config(directory);
  if (!config.has_mirrors()) throw_error("the cluster has no mirrors");
  const FileDescriptor lock = lock_directory(directory);
  const std::vector<Server> servers = select_servers(config, directory, options.node_names);
  const LaunchContext context = make_launch_context(config, directory, options);
  run_in_parallel(servers.size(),
                  [&](size_t index) { restore_preferred_role(config, servers[index], context); });
}

void print_status(const Options& options) {
  const fs::path directory = get_cluster_directory(options);
  const ClusterConfig config = read_stored_config(directory);
  static constexpr char kRowFormat[] = "{:<14} {:<12} {:<16} {:>5} {:>8}  {}\n";
  const std::vector<PairStatus> pairs = fetch_pair_statuses(config);
  std::string table = fmt::format(kRowFormat, "NAME", "ROLE", "HOST", "PORT", "PID", "STATE");
  auto list = nlohmann::ordered_json::array();
  const std::vector<Server> servers = select_servers(config, directory, options.node_names);
  for (const Server& server : servers) {
    const NodeConfig& node = server.get_node();
    const ServerStatus status = server.get_status();
    const char* role =
        get_role_name(node.is_coordinator() ? get_coordinator_role(server) : node.role);
    const bool is_paired = config.has_mirrors() && !node.is_coordinator();
    const char* mirror_state = "unknown";
    if (is_paired && !pairs.empty()) {
      const PairStatus& pair = pairs.at(node.data_index);
      role = get_role_name(pair.primary_name == node.name ? Role::kData : Role::kMirror);
      mirror_state = pair.is_synchronized ? "synchronized" : "stale";
    }
    const std::string pair_text = is_paired ? fmt::format(", mirror {}", mirror_state) : "";
    table += fmt::format(kRowFormat, node.name, role, node.host, node.port,
                         status.pid ? std::to_string(*status.pid) : "-", status.state + pair_text);
    list.push_back({{"name", node.name},
                    {"role", role},
                    {"host", node.host},
                    {"port", node.port},
                    {"data_directory", server.get_data_directory().string()},
                    {"pid", status.pid ? nlohmann::ordered_json(*status.pid) : nullptr},
                    {"state", status.state}});
    if (is_paired)
      list.back().update(
          {{"preferred_role", get_role_name(node.role)}, {"mirror_state", mirror_state}});
  }
  fmt::print("{}", options.is_json ? list.dump(2) + "\n" : table);
  std::fflush(stdout);
  if (!options.is_json) fmt::print("{}", describe_activity(servers, config.password));
}

}  // namespace mppctl
