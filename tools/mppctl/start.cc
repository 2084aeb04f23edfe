#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <openssl/rand.h>
#include <sys/stat.h>

#include <algorithm>
#include <csignal>

#include "common/file_limit.h"
#include "common/restore_marker.h"
#include "mppctl/archiver.h"
#include "mppctl/certificates.h"
#include "mppctl/client_access.h"
#include "mppctl/commands.h"
#include "mppctl/connection.h"
#include "mppctl/data_directory.h"
#include "mppctl/missing_files.h"
#include "mppctl/node_readiness.h"
#include "mppctl/replication.h"
#include "mppctl/server_settings.h"
#include "mppctl/shards.h"
#include "mppctl/standby.h"
#include "mppctl/standby_wal.h"
#include "mppctl/tablespace_copy.h"
#include "mppctl/timeouts.h"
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
    if (stored) {
      config.option_setting_names = stored->option_setting_names;
      for (const std::string& name : stored->option_setting_names)
        config.settings[name] = stored->settings.at(name);
    }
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
      config.archive = stored->archive;
      config.option_setting_names = stored->option_setting_names;
    }
  }
  if (options.has_mirrors || (stored && stored->mirror_count > 0))
    config.mirror_count = std::max<size_t>(config.mirror_count, 1);
  if (options.archive_url) config.archive.url = *options.archive_url;
  config.former_mirrors = stored ? stored->former_mirrors : std::vector<NodeConfig>();
  validate_config(config);
  if (options.has_standby) add_local_standby(config);
  if (stored) check_same_nodes(*stored, config);
  for (const std::string_view setting : options.settings) {
    const size_t equals = setting.find('=');
    if (equals == setting.npos) throw_error("--set {} does not have the form NAME=VALUE", setting);
    add_setting(config.settings, setting.substr(0, equals), setting.substr(equals + 1));
    config.option_setting_names.insert(absl::AsciiStrToLower(setting.substr(0, equals)));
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
  // The file may have the only valid password, until the coordinator has accepted another one.
  if (!has_other_password(config, directory)) store_password(config, directory);
  write_file(directory / "secret", config.secret + "\n");
  write_file(directory / kRootCertificateName, issue_certificates(config.secret, {}).authority,
             0644);
  write_file(directory / kConfigFileName, serialize_config(config));
}

// Describes what this host's servers have been started with. A data node connects to the nodes of
// lower index. The others, and those from `node_count` on, may change while the servers run.
std::string describe_local_servers(ClusterConfig config, size_t node_count) {
  size_t end_index = 0;
  for (const NodeConfig& node : config.get_data_nodes()) {
    if (node.host == config.local_host && node.data_index < node_count)
      end_index = node.data_index + 1;
  }
  std::erase_if(config.nodes, [&](const NodeConfig& node) {
    return !node.is_coordinator() && node.data_index >= end_index;
  });
  for (NodeConfig& node : config.nodes) {
    node.is_drained = false;
    if (node.is_coordinator() || node.host == config.local_host) continue;
    node = {.host = node.host, .engine_port = node.engine_port, .role = node.role};
  }
  config.archive = {};
  config.former_mirrors.clear();
  config.option_setting_names.clear();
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

// Servers inherit the limit. The dispatcher has a socket per session.
void require_file_limit(const ClusterConfig& config) {
  constexpr size_t kMinSessionCount = 8;
  const size_t minimum =
      mpp::get_reserved_file_count(config.get_data_node_count()) + kMinSessionCount;
  if (const size_t limit = mpp::raise_file_limit(); limit < minimum) {
    throw_error(
        "the hard limit of open files (ulimit -Hn) is {}, but the servers need {} for {} sessions, "
        "and one more for each further session",
        limit, minimum, kMinSessionCount);
  }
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

// Returns whether a coordinator answers, and lists no more data nodes than `config`.
bool is_shrink_complete(ClusterConfig config, const fs::path& directory) {
  if (config.password.empty()) config.password = read_first_line(directory / "password");
  try {
    // Until the coordinator has loaded its layout, mpp.nodes shows the configured nodes.
    return CoordinatorClient(config).try_execute(
               fmt::format("SELECT (SELECT count(*) FROM mpp.nodes) <= {} FROM mpp.balance",
                           config.get_data_node_count())) == Rows{{"t"}};
  } catch (const PasswordError&) {
    return false;
  }
}

// The nodes that a shrink removes have replicas until its end, so this machine's are still started.
// The resize stores the shorter list on the coordinator's machine. Any other machine must ask.
void keep_removed_nodes(const ClusterConfig& stored, const fs::path& directory,
                        ClusterConfig& config) {
  const size_t node_count = config.get_data_node_count();
  if (stored.get_data_node_count() <= node_count) return;
  const std::span<const NodeConfig> nodes = stored.get_data_nodes().subspan(node_count);
  if (std::ranges::count(nodes, config.local_host, &NodeConfig::host) == 0) return;
  std::vector<Server> servers = select_servers(stored, directory, {});
  if (std::ranges::none_of(servers, is_acting_coordinator)) {
    std::erase_if(servers, [&](const Server& server) {
      return server.get_node().data_index < node_count || !server.has_data_directory();
    });
    const bool is_running = std::ranges::any_of(
        servers, [](const Server& server) { return server.get_status().pid.has_value(); });
    if (servers.empty() || (!is_running && is_shrink_complete(config, directory))) return;
  }
  append_removed_nodes(stored, config);
  validate_config(config);
}

// The file of an earlier start stays if it has the same nodes and further ones.
void store_former_config(const ClusterConfig& stored, const ClusterConfig& config,
                         const fs::path& directory) {
  const fs::path path = directory / kFormerConfigFileName;
  if (stored.get_data_node_count() <= config.get_data_node_count() ||
      (fs::exists(path) &&
       format_node_list(read_config(path)).starts_with(format_node_list(stored) + ",")))
    return;
  write_file(path, serialize_config(stored));
}

// A stored standby cannot be removed, so its failing copy would fail each later start.
void check_added_standby(const ClusterConfig& config, const fs::path& directory) {
  if (config.nodes[0].host != config.nodes.back().host) return;
  const auto locations =
      list_tablespace_locations(Server(config.nodes[0], directory).get_data_directory());
  if (locations.empty()) return;
  throw_error("a standby on the coordinator's machine would share its tablespace directory \"{}\"",
              locations[0].string());
}

// The coordinator ignores a node list that a resize has replaced, unless this marks it as an edit.
void mark_edited_nodes(const ClusterConfig& stored, const ClusterConfig& config,
                       const std::vector<Server>& servers, const LaunchContext& context) {
  const std::string stored_list = format_node_list(stored) + ",";
  const std::string list = format_node_list(config);
  if (stored_list.starts_with(list + ",") || (list + ",").starts_with(stored_list)) return;
  for (const Server& server : servers) {
    if (!is_acting_coordinator(server) && !is_disconnected_standby(config, server)) continue;
    write_file(server.get_data_directory() / mpp::kEditedNodesMarkerName, list, 0600,
               context.account);
  }
}

}  // namespace

LaunchContext make_launch_context(const ClusterConfig& config, const fs::path& directory,
                                  const Options& options, const FileDescriptor& lock) {
  require_file_limit(config);
  const std::optional<Account> account =
      resolve_account(select_servers(config, directory, {}), options.user_name);
  return {prepare_runtime(account, directory), account,
          Clock::now() + std::chrono::seconds(options.timeout_seconds), &lock, options.config_path};
}

namespace {

// A coordinator stops itself if its standby is promoted before or during the command. With
// `may_repeat`, the command then begins again, and skips that server.
void start_servers(const Options& options, bool may_repeat) {
  const fs::path directory = get_cluster_directory(options);
  fs::create_directories(directory);
  std::optional<FileDescriptor> lock = lock_directory(directory, options.get_timeout());
  std::optional<ClusterConfig> stored;
  if (fs::exists(directory / kConfigFileName)) stored = read_config(directory / kConfigFileName);
  if (!stored && !options.node_names.empty() && options.config_path.empty()) {
    throw_error("there is no cluster in \"{}\"", directory.string());
  }
  ClusterConfig config = resolve_config(options, stored);
  // With --config, an empty machine may replace one of an existing cluster, which must start.
  if (!stored) validate_timeout_order(config, options.config_path.empty() ? nullptr : &config);
  if (stored) {
    validate_timeout_order(config, &*stored);
    check_running_releases(*stored, directory, options);
    // Release 0.1.0 has no resize, so its stored description is current on every host.
    if (is_format_upgrade_pending(*stored, directory)) check_same_node_count(*stored, config);
    keep_removed_nodes(*stored, directory, config);
    if (config.has_standby() && !stored->has_standby()) check_added_standby(config, directory);
  }
  const std::vector<Server> local_servers = select_servers(config, directory, {});
  std::vector<Server> servers = select_servers(config, directory, options.node_names);
  for (const Server& server : local_servers) {
    if (stored ||
        (!fs::exists(get_restore_directory(server)) && !fs::exists(directory / kRestoreMarkerName)))
      continue;
    throw_error("the restore into \"{}\" was interrupted; repeat it, or remove that directory",
                directory.string());
  }
  if (!stored) {
    for (const Server& server : local_servers) check_memory_share(config, server.get_node());
  }
  if (!stored && options.config_path.empty()) check_config_is_not_lost(directory);
  check_credentials_are_not_lost(config, directory, local_servers);
  resolve_credential(config, directory / "secret", config.secret);
  resolve_credential(config, directory / "password", config.password);
  LaunchContext context = make_launch_context(config, directory, options, *lock);
  check_settings_are_not_lost(config, stored.has_value(), local_servers, context.runtime);

  const std::optional<Server> running_coordinator = find_running_coordinator(local_servers);
  const std::optional<Server> standby =
      extract_unattached_standby(config, directory, options, servers);
  const auto is_started = [](const Server& server) { return server.get_status().pid.has_value(); };
  std::vector<Server> stopped_servers = servers;
  std::erase_if(stopped_servers, is_started);
  const bool has_changed = !stored || serialize_config(*stored) != serialize_config(config);
  const bool needs_restart =
      !stored || describe_local_servers(*stored, stored->get_data_node_count()) !=
                     describe_local_servers(config, stored->get_data_node_count());
  if (stored && needs_restart && options.node_names.empty() &&
      std::ranges::any_of(local_servers, is_started)) {
    throw_error(
        "the cluster is running with other ports or settings; stop it first, or use \"mppctl "
        "reload\"");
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
      validate_settings(server, compute_server_settings(config, server, context), context);
    }
  }
  if (stored) mark_edited_nodes(*stored, config, local_servers, context);
  if (stored) store_former_config(*stored, config, directory);
  store_config(config, directory);
  if (!options.is_restoring) fs::remove(directory / kRestoreMarkerName);
  for (const Server& server : stopped_servers) {
    if (!config.former_mirrors.empty() && !server.get_node().is_coordinator())
      remove_replication_state(server);
    configure_server(config, server, context);
  }

  // A replaced coordinator, which `servers` omits, may still run for a moment.
  const std::vector<Server>& usable_servers = options.node_names.empty() ? servers : local_servers;
  try {
    try {
      run_in_parallel(servers.size(), [&](size_t index) { servers[index].start(context); });
    } catch (const std::exception&) {
      // A server that is only slow continues its recovery.
      if (Clock::now() < context.deadline) {
        for (const Server& server : stopped_servers) server.stop(true, context.deadline);
      }
      throw;
    }
    if (options.is_forced) confirm_coordinator_disk(config, servers);
    run_in_parallel(servers.size(),
                    [&](size_t index) { install_extension(servers[index], config, context); });
    if (standby) {
      create_standby(config, *standby, context, options.is_forced);
    } else if (const std::optional<Server> outdated =
                   find_standby_with_wal_gap(config, servers, context.deadline)) {
      create_standby(config, *outdated, context, false);
    }
    if (finish_upgrade(config, directory, find_running_coordinator(usable_servers), options,
                       context))
      context.deadline = Clock::now() + options.get_timeout();
    store_password(config, directory);
    for (const Server& server : servers) make_referenced_tables_logged(config, server, options);
    // The remaining steps only wait, and must not delay a stop.
    lock.reset();
    wait_for_data_nodes(config, directory, find_running_coordinator(usable_servers), options,
                        context.deadline);
    if (config.mirror_count >= count_zones(config)) {
      fmt::print(stderr,
                 "With one data node, each row has only one copy until the cluster is resized.\n");
    }
    wait_for_attachment(config, servers, context.deadline);
  } catch (const std::runtime_error&) {
    const auto is_replaced = [&](const Server& server) {
      return may_repeat && server.get_node().is_coordinator() && !is_replica(server) &&
             wait_until_superseded(config, server);
    };
    if (const auto replaced = std::ranges::find_if(stopped_servers, is_replaced);
        replaced != stopped_servers.end()) {
      replaced->stop(true, context.deadline);
    } else if (!running_coordinator || !is_replaced(*running_coordinator) ||
               !wait_until([&] { return !is_started(*running_coordinator); }, context.deadline)) {
      throw;
    }
    lock.reset();
    return start_servers(options, false);
  }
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

}  // namespace

void start_cluster(const Options& options) {
  try {
    start_servers(options, true);
  } catch (const std::runtime_error&) {
    // After a timeout, the servers go on.
    try {
      restart_archiver(options);
    } catch (const std::exception& error) {
      fmt::print(stderr, "The archiver has not started: {}\n", error.what());
    }
    throw;
  }
  restart_archiver(options);
}

}  // namespace mppctl
