#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>
#include <openssl/rand.h>
#include <sys/stat.h>

#include <algorithm>
#include <csignal>
#include <set>

#include "common/file_limit.h"
#include "mppctl/certificates.h"
#include "mppctl/client_access.h"
#include "mppctl/commands.h"
#include "mppctl/connection.h"
#include "mppctl/data_directory.h"
#include "mppctl/replication.h"
#include "mppctl/server_settings.h"
#include "mppctl/shards.h"
#include "mppctl/standby.h"
#include "mppctl/upgrade.h"

namespace mppctl {
namespace {

constexpr int kDefaultDataNodeCount = 4;
constexpr int kDefaultPort = 5432;

void check_same_node_count(const ClusterConfig& stored, const ClusterConfig& config) {
  if (stored.get_data_node_count() == config.get_data_node_count()) return;
  throw_error("the cluster has {} data nodes and cannot be started with {}; use \"mppctl resize\"",
              stored.get_data_node_count(), config.get_data_node_count());
}

}  // namespace

void check_same_nodes(const ClusterConfig& stored, const ClusterConfig& config) {
  // A standby can be added later, and a resize adds or removes the last data nodes.
  const size_t count = 1 + std::min(stored.get_data_node_count(), config.get_data_node_count());
  if (!std::ranges::equal(std::span(stored.nodes).first(count),
                          std::span(config.nodes).first(count), {}, &NodeConfig::name,
                          &NodeConfig::name) ||
      (stored.has_standby() && stored.nodes.back().name != config.nodes.back().name)) {
    throw_error("the names or the order of the nodes differ from those of the existing cluster");
  }
}

ClusterConfig resolve_config(const Options& options, const std::optional<ClusterConfig>& stored) {
  ClusterConfig config;
  if (!options.config_path.empty()) {
    config = read_config(options.config_path);
    config.local_host = options.host;
  } else if (stored && !options.data_node_count && !options.port) {
    config = *stored;
  } else {
    config =
        make_local_config(options.data_node_count.value_or(stored ? stored->get_data_node_count()
                                                                  : kDefaultDataNodeCount),
                          options.port.value_or(stored ? stored->nodes[0].port : kDefaultPort));
    if (stored) {
      config.mirror_count = stored->mirror_count;
      check_same_node_count(*stored, config);
      if (stored->nodes.back().role == Role::kStandby) add_local_standby(config);
      check_same_nodes(*stored, config);
      if (config.nodes[0].port == stored->nodes[0].port) config = *stored;
      config.settings = stored->settings;
    }
  }
  if (options.has_mirrors || (stored && stored->mirror_count > 0))
    config.mirror_count = std::max<size_t>(config.mirror_count, 1);
  config.former_mirrors = stored ? stored->former_mirrors : std::vector<NodeConfig>();
  validate_config(config);
  if (options.has_standby) add_local_standby(config);
  if (stored) check_same_nodes(*stored, config);
  for (const std::string_view setting : options.settings) {
    const size_t equals = setting.find('=');
    if (equals == setting.npos) throw_error("--set {} does not have the form NAME=VALUE", setting);
    add_setting(config.settings, setting.substr(0, equals), setting.substr(equals + 1));
  }
  return config;
}

namespace {

// Sets `credential` to the stored one or a new one, unless the configuration gives it.
void resolve_credential(const ClusterConfig& config, const fs::path& path,
                        std::string& credential) {
  if (credential.empty()) credential = read_first_line(path);
  if (!credential.empty()) return;
  if (config.has_several_hosts()) {
    throw_error("a cluster on several hosts needs \"{0}_file\" or \"{0}\" in its configuration",
                path.filename().string());
  }
  std::string bytes(24, '\0');
  if (RAND_bytes(reinterpret_cast<unsigned char*>(bytes.data()), bytes.size()) != 1) {
    throw_error("could not generate a random {}", path.filename().string());
  }
  credential = absl::BytesToHexString(bytes);
}

void store_config(const ClusterConfig& config, const fs::path& directory) {
  std::set<int> ports;
  for (const NodeConfig& node : config.nodes) ports.insert(node.port);
  std::string entries;
  for (const int port : ports) {
    entries += fmt::format("*:{}:*:postgres:{}\n", port,
                           absl::StrReplaceAll(config.password, {{"\\", "\\\\"}, {":", "\\:"}}));
  }
  write_file(directory / "pgpass", entries);
  write_file(directory / "password", config.password + "\n");
  write_file(directory / "secret", config.secret + "\n");
  write_file(directory / kRootCertificateName, issue_certificates(config.secret, {}).authority,
             0644);
  write_file(directory / kConfigFileName, serialize_config(config));
}

// Omits the other hosts' data nodes, which a resize changes while this host's servers run.
std::string describe_local_servers(ClusterConfig config) {
  std::erase_if(config.nodes, [&](const NodeConfig& node) {
    return !node.is_coordinator() && node.host != config.local_host;
  });
  for (NodeConfig& node : config.nodes) node.is_drained = false;
  config.former_mirrors.clear();
  return serialize_config(config);
}

std::optional<Account> resolve_account(const std::vector<Server>& servers,
                                       const std::string& user_name) {
  const std::optional<Account> account = choose_server_account(user_name);
  if (!account || !user_name.empty()) return account;
  for (const Server& server : servers) {
    struct stat status;
    if (stat(server.get_data_directory().c_str(), &status) == 0 && status.st_uid != 0) {
      return Account{status.st_uid, status.st_gid};
    }
  }
  return account;
}

// Lets the server parse the settings. It runs as a coordinator, which defines every mpp setting but
// only warns about an unknown or invalid one. Without an address it then exits, before recovery.
void validate_settings(const Server& server, Settings settings, const LaunchContext& context) {
  settings["mpp.role"] = "coordinator";
  // The certificates may not be written yet.
  settings["ssl"] = "off";
  const fs::path path = server.get_data_directory() / "mpp_validation.conf";
  write_file(path, format_settings(settings), 0600, context.account);
  Command command = context.make_command(
      "postgres", server.get_data_directory(),
      {"--listen_addresses=", "--unix_socket_directories=", "--log_min_messages=warning",
       "--log_line_prefix=", "--logging_collector=off", "--log_destination=stderr",
       "--lc_messages=C"});
  command.arguments.push_back("--config_file=" + (command.arguments[2] / path.filename()).string());
  const std::string output = run_command(command).output;
  fs::remove(path);
  if (output.find("no socket created") == output.npos || output.find("WARNING:") != output.npos) {
    throw_error("the server rejects the settings:\n{}",
                output.substr(0, output.find("LOG:  starting PostgreSQL")));
  }
}

// Waits until the coordinator, if it runs here, can use the data nodes that it should be able to.
void wait_for_data_nodes(const ClusterConfig& config, const fs::path& directory,
                         const Options& options, Clock::time_point deadline) {
  const std::optional<Server> coordinator = find_local_coordinator(config, directory);
  if (!coordinator) return;
  const auto is_selected = [&](const NodeConfig& node) {
    return options.node_names.empty() || std::ranges::count(options.node_names, node.name) > 0;
  };
  std::set<std::string> expected_names;
  for (const NodeConfig& node : config.nodes) {
    if (is_selected(node) || (is_selected(coordinator->get_node()) &&
                              Server(node, directory).get_status().state == "running")) {
      expected_names.insert(node.name);
    }
  }
  Connection connection(coordinator->get_node(), config.password, "postgres",
                        {.recovery_deadline = deadline});
  std::string problems;
  const auto are_all_up = [&] {
    problems.clear();
    bool is_refused = false;
    for (const auto& row : connection.execute_statement(
             "SELECT name, state, last_error FROM mpp.nodes WHERE state <> 'up' "
             "AND (NOT is_drained OR name IN (SELECT node FROM mpp.shards))")) {
      if (!expected_names.contains(row[0])) continue;
      problems += fmt::format("\n  node \"{}\" is {}: {}", row[0], row[1], row[2]);
      is_refused |= row[1] == "refused";
    }
    if (is_refused)
      throw_error("the coordinator is running, but cannot use all nodes:{}", problems);
    return problems.empty();
  };
  if (!wait_until(are_all_up, deadline)) {
    throw_error(
        "the coordinator is running, but did not reach all nodes within --timeout ({} s):{}",
        options.timeout_seconds, problems);
  }
}

}  // namespace

LaunchContext make_launch_context(const ClusterConfig& config, const fs::path& directory,
                                  const Options& options) {
  // Servers inherit the limit. The dispatcher has a socket per session, an engine a file per
  // segment.
  mpp::raise_file_limit();
  const std::optional<Account> account =
      resolve_account(select_servers(config, directory, {}), options.user_name);
  return {prepare_runtime(account, directory), account,
          Clock::now() + std::chrono::seconds(options.timeout_seconds)};
}

void start_cluster(const Options& options) {
  const fs::path directory = get_cluster_directory(options);
  fs::create_directories(directory);
  const FileDescriptor lock = lock_directory(directory);
  std::optional<ClusterConfig> stored;
  if (fs::exists(directory / kConfigFileName)) stored = read_config(directory / kConfigFileName);
  if (!stored && !options.node_names.empty() && options.config_path.empty()) {
    throw_error("there is no cluster in \"{}\"", directory.string());
  }
  ClusterConfig config = resolve_config(options, stored);
  const std::vector<Server> local_servers = select_servers(config, directory, {});
  std::vector<Server> servers = select_servers(config, directory, options.node_names);
  for (const Server& server : local_servers) {
    if (stored || !fs::exists(get_restore_directory(server))) continue;
    throw_error("the restore into \"{}\" was interrupted; repeat it, or remove that directory",
                directory.string());
  }
  if (!stored) {
    for (const Server& server : local_servers) check_memory_share(config, server.get_node());
  }
  // The other hosts learn of a resize from their configuration file.
  if (stored && !config.has_standby() &&
      std::ranges::any_of(local_servers, is_acting_coordinator)) {
    check_same_node_count(*stored, config);
  }
  resolve_credential(config, directory / "secret", config.secret);
  resolve_credential(config, directory / "password", config.password);
  const LaunchContext context = make_launch_context(config, directory, options);

  const std::optional<Server> standby =
      extract_unattached_standby(config, directory, options, servers);
  const auto is_started = [](const Server& server) { return server.get_status().pid.has_value(); };
  std::vector<Server> stopped_servers = servers;
  std::erase_if(stopped_servers, is_started);
  const bool has_changed = !stored || serialize_config(*stored) != serialize_config(config);
  const bool needs_restart =
      !stored || describe_local_servers(*stored) != describe_local_servers(config);
  if (stored && needs_restart && options.node_names.empty() &&
      std::ranges::any_of(local_servers, is_started)) {
    throw_error("the cluster is running with other ports or settings; stop it first");
  }
  for (const Server& server : stopped_servers) server.clean_up_after_crash(context.deadline);
  for (const Server& server : stopped_servers) server.check_ports();
  const bool has_stopped_server = !stopped_servers.empty();

  // The password is in the data directories from here on, even if the settings are rejected.
  write_file(directory / "password", config.password + "\n");
  const bool is_durable = !config.settings.contains("fsync") || config.settings["fsync"] != "off";
  create_data_directories(stopped_servers, context, config.password, is_durable);
  if (has_changed) {
    if (needs_restart && !has_stopped_server && !standby)
      throw_error("the node is running; stop it to change settings");
    for (const Server& server : stopped_servers) {
      if (&server != &stopped_servers[0] && server.get_node().settings.empty()) continue;
      validate_settings(server, compute_settings(config, server.get_node(), context.runtime),
                        context);
    }
  }
  store_config(config, directory);
  for (const Server& server : stopped_servers) {
    if (!config.former_mirrors.empty() && !server.get_node().is_coordinator())
      remove_replication_state(server);
    configure_server(config, server, context);
  }

  try {
    run_in_parallel(servers.size(), [&](size_t index) { servers[index].start(context); });
  } catch (const std::exception&) {
    // A server that is only slow continues its recovery.
    if (Clock::now() < context.deadline) {
      for (const Server& server : stopped_servers) server.stop(true, context.deadline);
    }
    throw;
  }
  run_in_parallel(servers.size(),
                  [&](size_t index) { install_extension(servers[index], config, context); });
  if (standby) create_standby(config, *standby, context, options.is_forced);
  finish_upgrade(config, directory, options, context);
  wait_for_data_nodes(config, directory, options, context.deadline);
  wait_for_catch_up(config, servers, context.deadline);
  if (config.mirror_count >= count_zones(config)) {
    fmt::print(stderr,
               "With one data node, each row has only one copy until the cluster is resized.\n");
  }
  wait_for_attachment(config, servers, context.deadline);
  if (const auto coordinator = std::ranges::find_if(servers, is_acting_coordinator);
      coordinator != servers.end()) {
    fmt::print(
        "The cluster is running (data nodes: {}). Connect with:\n"
        "  PGPASSFILE={} {} -h {} -p {} -U postgres\n",
        config.get_data_node_count(), quote_for_shell(directory / "pgpass"),
        quote_for_shell(find_runtime().extension_prefix / "bin/psql"), coordinator->get_node().host,
        coordinator->get_node().port);
  }
}

}  // namespace mppctl
