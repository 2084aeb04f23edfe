#include "mppctl/commands.h"

#include <absl/strings/str_replace.h>
#include <nlohmann/json.hpp>

#include <algorithm>

#include "mppctl/activity.h"
#include "mppctl/archiver.h"
#include "mppctl/handover.h"
#include "mppctl/missing_files.h"
#include "mppctl/shards.h"
#include "mppctl/standby.h"
#include "mppctl/upgrade.h"

namespace mppctl {
namespace {

// Returns the end of each line of the file pgpass.
std::string format_login(const ClusterConfig& config) {
  return fmt::format(":*:postgres:{}\n",
                     absl::StrReplaceAll(config.password, {{"\\", "\\\\"}, {":", "\\:"}}));
}

}  // namespace

ClusterConfig read_stored_config(const fs::path& directory) {
  if (!fs::exists(directory / kConfigFileName)) {
    throw_error("there is no cluster in \"{}\"", directory.string());
  }
  ClusterConfig config = read_config(directory / kConfigFileName);
  config.secret = read_first_line(directory / "secret");
  config.password = read_first_line(directory / "password");
  return config;
}

ClusterConfig read_stored_config(const Options& options) {
  ClusterConfig config = read_stored_config(get_cluster_directory(options));
  if (options.config_path.empty()) return config;
  if (std::string password = read_config(options.config_path).password; !password.empty())
    config.password = std::move(password);
  return config;
}

bool has_other_password(const ClusterConfig& config, const fs::path& directory) {
  const std::string entries = read_file(directory / "pgpass").value_or("");
  return !entries.empty() && !entries.ends_with(format_login(config));
}

void store_password(const ClusterConfig& config, const fs::path& directory) {
  if (config.password.empty()) throw_lost_password(directory);
  std::set<int> ports;
  for (const NodeConfig& node : config.nodes) ports.insert(node.port);
  std::string entries;
  for (const int port : ports) entries += fmt::format("*:{}{}", port, format_login(config));
  write_file(directory / "pgpass", entries);
  write_file(directory / "password", config.password + "\n");
}

ClusterConfig update_node_list(ClusterConfig stored, const Options& options) {
  if (!options.config_path.empty()) stored.nodes = read_config(options.config_path).nodes;
  return stored;
}

void append_removed_nodes(const ClusterConfig& stored, ClusterConfig& config) {
  const size_t node_count = config.get_data_node_count();
  if (stored.get_data_node_count() <= node_count) return;
  const std::span<const NodeConfig> nodes = stored.get_data_nodes().subspan(node_count);
  config.nodes.insert(config.nodes.begin() + 1 + node_count, nodes.begin(), nodes.end());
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
  read_stored_config(directory);
  const FileDescriptor lock = lock_directory(directory, options.get_timeout());
  // The previous holder of the lock may have added nodes.
  const ClusterConfig config = read_stored_config(directory);
  std::vector<Server> servers = select_servers(config, directory, options.node_names);
  if (!options.is_immediate && std::ranges::none_of(servers, is_acting_coordinator)) {
    const std::chrono::seconds handover_timeout(options.is_forced ? 3 : 30);
    hand_over_shards(
        update_node_list(read_stored_config(options), options), servers,
        {.keeps_last_replicas = !options.node_names.empty(),
         .keeps_transactions = !options.is_forced,
         .deadline = Clock::now() + std::min(options.get_timeout(), handover_timeout)});
  }
  if (options.node_names.empty())
    std::ranges::copy(list_former_mirrors(config, directory), std::back_inserter(servers));
  if (options.node_names.empty()) stop_archiver(directory);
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
  wait_for_balance(update_node_list(read_stored_config(options), options),
                   std::chrono::seconds(options.timeout_seconds));
  fmt::print("The cluster is balanced.\n");
}

void print_status(const Options& options) {
  const fs::path directory = get_cluster_directory(options);
  const ClusterConfig config = read_stored_config(options);
  static constexpr char kRowFormat[] = "{:<14} {:<12} {:<16} {:>5} {:>8}  {}\n";
  std::string table = fmt::format(kRowFormat, "NAME", "ROLE", "HOST", "PORT", "PID", "STATE");
  auto list = nlohmann::ordered_json::array();
  const std::vector<Server> servers = select_servers(config, directory, options.node_names);
  for (const Server& server : servers) {
    const NodeConfig& node = server.get_node();
    const ServerStatus status = server.get_status();
    const char* role =
        get_role_name(node.is_coordinator() ? get_coordinator_role(server) : node.role);
    table += fmt::format(kRowFormat, node.name, role, node.host, node.port,
                         status.pid ? std::to_string(*status.pid) : "-", status.state);
    list.push_back({{"name", node.name},
                    {"role", role},
                    {"host", node.host},
                    {"port", node.port},
                    {"data_directory", server.get_data_directory().string()},
                    {"pid", status.pid ? nlohmann::ordered_json(*status.pid) : nullptr},
                    {"state", status.state}});
  }
  fmt::print("{}", options.is_json ? list.dump(2) + "\n" : table);
  std::fflush(stdout);
  if (!options.is_json) fmt::print("{}", describe_activity(servers, config.password));
  std::fflush(stdout);
  if (options.checks_health) check_health(update_node_list(config, options), directory);
}

}  // namespace mppctl
