#include "mppctl/standby.h"

#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <sys/stat.h>

#include <algorithm>

#include "common/backup_and_standby.h"
#include "mppctl/connection.h"
#include "mppctl/data_directory.h"
#include "mppctl/election.h"
#include "mppctl/replication.h"

namespace mppctl {
namespace {

// Exists on a standby from the moment at which it has every acknowledged commit. Its content is
// the attachment id, which the coordinator has in this setting of postgresql.auto.conf.
constexpr char kAttachedFileName[] = "mpp_standby_attached";
constexpr char kAttachmentIdSetting[] = "mppctl.attachment_id";
constexpr char kAutomaticSettingsFileName[] = "postgresql.auto.conf";
// The partner is only asked in order to catch mistakes, so its silence must not delay a promotion.
constexpr int kProbeTimeoutSeconds = 1;
// An attachment cannot do without the answer.
constexpr int kAttachProbeTimeoutSeconds = 15;
constexpr int kConnectTimeoutSeconds = 5;
constexpr std::chrono::seconds kNodeWaitTimeout{15};

bool has_file(const Server& server, const char* name) {
  return fs::exists(server.get_data_directory() / name);
}

// Returns "" unless the server is an attached standby.
std::string read_standby_attachment_id(const Server& server) {
  return read_file(server.get_data_directory() / kAttachedFileName).value_or("");
}

// Returns "" unless the server is a coordinator whose standby may be attached.
std::string parse_coordinator_attachment_id(std::string_view automatic_settings) {
  for (std::string_view line : absl::StrSplit(automatic_settings, '\n')) {
    if (absl::ConsumePrefix(&line, fmt::format("{} = '", kAttachmentIdSetting))) {
      return std::string(absl::StripSuffix(line, "'"));
    }
  }
  return "";
}

struct PartnerState {
  bool is_replica = false;
  bool requires_standby = false;
  // Only if it is not a replica.
  uint32_t timeline = 0;
};

// Returns nullopt if the server's partner does not answer.
std::optional<PartnerState> probe_partner(const ClusterConfig& config, const Server& server,
                                          int timeout_seconds = kProbeTimeoutSeconds) {
  const NodeConfig* partner = config.find_partner(server.get_node());
  if (partner == nullptr) return std::nullopt;
  try {
    Connection connection = connect_to_node(config, *partner, timeout_seconds);
    if (connection.fetch_value("SELECT pg_is_in_recovery()") == "t") return PartnerState{true};
    const std::string file_name =
        connection.fetch_value("SELECT pg_walfile_name(pg_current_wal_lsn())");
    return PartnerState{false, !connection.fetch_value("SHOW synchronous_standby_names").empty(),
                        static_cast<uint32_t>(std::stoul(file_name.substr(0, 8), nullptr, 16))};
  } catch (const std::runtime_error&) {
    return std::nullopt;
  }
}

uint32_t read_timeline(const Server& server) {
  uint32_t timeline = 1;
  for (const auto& entry : fs::directory_iterator(server.get_data_directory() / "pg_wal")) {
    if (entry.path().extension() != ".history") continue;
    timeline = std::max<uint32_t>(timeline, std::stoul(entry.path().stem(), nullptr, 16));
  }
  return timeline;
}

bool is_superseded(const ClusterConfig& config, const Server& server,
                   int timeout_seconds = kProbeTimeoutSeconds) {
  if (has_file(server, mpp::kSupersededFileName)) return true;
  if (!server.has_data_directory() || is_replica(server)) return false;
  const std::optional<PartnerState> partner = probe_partner(config, server, timeout_seconds);
  return partner && partner->timeline > read_timeline(server);
}

std::string describe_superseded(const Server& server) {
  return fmt::format(
      "node \"{0}\" was replaced by its promoted standby; \"mppctl attach-standby --node {0}\" "
      "makes it the new standby",
      server.get_node().name);
}

// Returns whether a server without a data directory is to become the standby.
bool must_copy_partner(const ClusterConfig& config, const fs::path& directory,
                       const Server& server) {
  const NodeConfig& partner = *config.find_partner(server.get_node());
  std::optional<PartnerState> state = probe_partner(config, server);
  if (const Server local(partner, directory); !state && local.has_data_directory()) {
    state = PartnerState{is_replica(local)};
  }
  if (state && state->is_replica) {
    throw_error(
        "node \"{}\" has no data, but its standby \"{}\" has; run \"mppctl promote\" there first",
        server.get_node().name, partner.name);
  }
  return state || server.get_node().role == Role::kStandby;
}

// Returns the one server of this machine, of the coordinator's pair, that satisfies `predicate`.
Server select_pair_server(const ClusterConfig& config, const fs::path& directory,
                          const Options& options, const char* description,
                          const std::function<bool(const Server&)>& predicate) {
  std::vector<Server> servers = select_servers(config, directory, options.node_names);
  std::erase_if(servers, [&](const Server& server) {
    return !server.get_node().is_coordinator() || !predicate(server);
  });
  if (servers.size() != 1) {
    throw_error("host \"{}\" has {} {}", config.local_host,
                servers.empty() ? "no" : "more than one", description);
  }
  return servers[0];
}

void start_server(Options options, const fs::path& directory, const Server& server) {
  options.directory = directory;
  options.config_path.clear();
  options.node_names = {server.get_node().name};
  start_cluster(options);
}

void fence_local_partner(const ClusterConfig& config, const fs::path& directory,
                         const Server& standby, Clock::time_point deadline) {
  const Server partner(*config.find_partner(standby.get_node()), directory);
  if (!partner.has_data_directory()) return;
  write_file(partner.get_data_directory() / mpp::kSupersededFileName, "");
  partner.stop(true, deadline);
}

// Returns the nodes that are not up. Stops the server if a node proves that it lacks commits.
std::string wait_for_nodes_after_promotion(Connection& connection, const Server& server,
                                           Clock::time_point deadline) {
  std::string problems;
  const auto are_all_up = [&] {
    problems.clear();
    for (const auto& row : connection.execute_statement(
             "SELECT name, state, last_error FROM mpp.nodes WHERE state <> 'up'")) {
      if (row[1] == "refused" && row[2].starts_with("the coordinator's disk is an old copy")) {
        write_file(server.get_data_directory() / mpp::kSupersededFileName, "");
        server.stop(true, deadline);
        throw_error(
            "node \"{}\" was stopped, because it had been detached and lacks commits: data node "
            "\"{}\" reports that {}",
            server.get_node().name, row[0], row[2]);
      }
      problems += fmt::format("Node \"{}\" is {}: {}\n", row[0], row[1], row[2]);
    }
    return problems.empty();
  };
  wait_until(are_all_up, std::min(deadline, Clock::now() + kNodeWaitTimeout));
  return problems;
}

}  // namespace

void add_local_standby(ClusterConfig& config) {
  if (config.find_partner(config.nodes[0]) != nullptr) return;
  NodeConfig standby = config.nodes[0];
  standby.name = "standby";
  standby.role = Role::kStandby;
  for (const NodeConfig& node : config.nodes) {
    standby.port = std::max({standby.port, node.port + 1, node.engine_port + 1});
  }
  config.nodes.push_back(std::move(standby));
  validate_nodes(config.nodes);
}

Role get_coordinator_role(const Server& server) {
  const bool is_standby = !server.has_data_directory() || is_replica(server) ||
                          has_file(server, mpp::kSupersededFileName);
  return is_standby ? Role::kStandby : Role::kCoordinator;
}

bool is_acting_coordinator(const Server& server) {
  return server.get_node().is_coordinator() && get_coordinator_role(server) == Role::kCoordinator;
}

std::optional<Server> find_local_coordinator(const ClusterConfig& config,
                                             const fs::path& directory) {
  for (const Server& server : select_servers(config, directory, {})) {
    if (is_acting_coordinator(server) && server.get_status().state == "running") {
      return server;
    }
  }
  return std::nullopt;
}

std::optional<Server> extract_unattached_standby(const ClusterConfig& config,
                                                 const fs::path& directory, const Options& options,
                                                 std::vector<Server>& servers) {
  std::optional<Server> standby;
  std::erase_if(servers, [&](const Server& server) {
    if (!server.get_node().is_coordinator() || !config.find_partner(server.get_node())) {
      return false;
    }
    if (!options.is_attaching_standby && is_superseded(config, server)) {
      if (!options.node_names.empty()) throw_error("{}", describe_superseded(server));
      fmt::print(stderr, "mppctl: warning: {}\n", describe_superseded(server));
      return true;
    }
    const bool is_unattached =
        options.is_attaching_standby ||
        (server.has_data_directory() ? is_replica(server) && !has_file(server, kAttachedFileName)
                                     : must_copy_partner(config, directory, server));
    if (is_unattached) standby = server;
    return is_unattached;
  });
  return standby;
}

void create_standby(const ClusterConfig& config, const Server& server, const LaunchContext& context,
                    bool is_forced) {
  const std::string& name = server.get_node().name;
  const NodeConfig& source = *config.find_partner(server.get_node());
  std::optional<Connection> connection;
  std::string last_error;
  const auto is_source_ready = [&] {
    try {
      connection = connect_to_node(config, source, kConnectTimeoutSeconds);
      connection->fetch_value(
          fmt::format("SELECT pg_stat_file('{}'), pg_current_wal_lsn()", kExtensionMarkerName));
      return true;
    } catch (const std::runtime_error& error) {
      last_error = error.what();
      return false;
    }
  };
  if (!wait_until(is_source_ready, context.deadline)) {
    throw_error("standby \"{}\" could not reach its coordinator within --timeout: {}", name,
                last_error);
  }
  // The data nodes must confirm that the source is current before the other copy is removed.
  if ((has_file(server, kAttachedFileName) ||
       (server.has_data_directory() && !is_replica(server))) &&
      connection->fetch_value("SELECT bool_or(state = 'up') AND NOT bool_or(state = 'refused') "
                              "FROM mpp.nodes") != "t") {
    throw_error(
        "the data of node \"{}\" is not replaced while coordinator \"{}\" has no data node that "
        "is up, or has one that is refused; see mpp.nodes there",
        name, source.name);
  }
  // A standby that is replaced by another machine may still be running, and could be promoted.
  const std::string previous_id = parse_coordinator_attachment_id(connection->fetch_value(
      fmt::format("SELECT pg_read_file('{}')", kAutomaticSettingsFileName)));
  if (!previous_id.empty() && previous_id != read_standby_attachment_id(server)) {
    win_election(config, previous_id, source, is_forced, context.deadline);
  }
  fs::remove(server.get_data_directory() / kAttachedFileName);
  server.stop(true, context.deadline);
  server.check_ports();
  create_replica(server, source, config.secret, context);
  configure_server(config, server, context);
  server.start(context);

  const auto wait_for_sender = [&](const std::string& condition) {
    const std::string query =
        fmt::format("SELECT count(*) FROM pg_stat_replication WHERE application_name = '{}' AND {}",
                    name, condition);
    if (!wait_until([&] { return connection->fetch_value(query) != "0"; }, context.deadline)) {
      throw_error("standby \"{}\" did not catch up within --timeout; see \"{}\"", name,
                  server.get_log_path().string());
    }
  };
  wait_for_sender("state = 'streaming'");
  connection->execute_statement(
      fmt::format("ALTER SYSTEM SET synchronous_standby_names = '\"{}\"'", name).c_str());
  connection->execute_statement("SELECT pg_reload_conf()");
  wait_for_sender("sync_state = 'sync'");
  // Commits wait for the standby only once the checkpointer has read the setting.
  connection->execute_statement("CHECKPOINT");
  wait_for_sender(fmt::format("flush_lsn >= '{}'",
                              connection->fetch_value("SELECT pg_current_wal_flush_lsn()")));
  const std::string id =
      connection->fetch_value("SELECT translate(gen_random_uuid()::text, '-', '')");
  connection->execute_statement(
      fmt::format("ALTER SYSTEM SET {} = '{}'", kAttachmentIdSetting, id).c_str());
  write_file(server.get_data_directory() / kAttachedFileName, id, 0600, context.account);
  fmt::print("Node \"{}\" is the synchronous standby of \"{}\".\n", name, source.name);
}

void clear_standby_requirement(const fs::path& data_directory) {
  fs::remove_all(data_directory / "pg_replslot" / kSlotName);
  sync_path(data_directory / "pg_replslot");
  const fs::path path = data_directory / kAutomaticSettingsFileName;
  struct stat status;
  check_system_call(stat(path.c_str(), &status), "find", path);
  std::string content;
  for (const std::string_view line :
       absl::StrSplit(read_file(path).value(), '\n', absl::SkipEmpty())) {
    if (line.starts_with("synchronous_standby_names") || line.starts_with(kAttachmentIdSetting))
      continue;
    content += fmt::format("{}\n", line);
  }
  write_file(path, content, 0600, Account{status.st_uid, status.st_gid});
}

void promote_standby(const Options& options) {
  const fs::path directory = get_cluster_directory(options);
  const ClusterConfig config = read_stored_config(directory);
  const FileDescriptor lock = lock_directory(directory);
  const auto deadline = Clock::now() + std::chrono::seconds(options.timeout_seconds);
  const Server server =
      select_pair_server(config, directory, options, "standby coordinator", is_replica);
  const std::string& name = server.get_node().name;
  const std::optional<PartnerState> partner = probe_partner(config, server);
  if (!has_file(server, kAttachedFileName) ||
      (partner && !partner->is_replica && !partner->requires_standby)) {
    throw_error("standby \"{}\" is not attached, so it may lack commits and is not promoted", name);
  }
  if (server.get_status().state != "running") {
    throw_error("standby \"{0}\" is not running; run \"mppctl start --node {0}\" first", name);
  }
  Connection connection = connect_to_node(config, server.get_node(), kConnectTimeoutSeconds);
  win_election(config, read_standby_attachment_id(server), server.get_node(), options.is_forced,
               deadline);
  fence_local_partner(config, directory, server, deadline);
  connection.execute_statement(fmt::format("ALTER SYSTEM RESET {}", kAttachmentIdSetting).c_str());
  connection.execute_statement("ALTER SYSTEM RESET synchronous_standby_names");
  connection.execute_statement("SELECT pg_reload_conf()");
  // The server notices the request only after wal_retrieve_retry_interval, unless a signal wakes
  // it.
  connection.execute_statement(
      "SELECT pg_promote(false); SELECT pg_sleep(0.05); SELECT pg_reload_conf()");
  if (!wait_until([&] { return connection.fetch_value("SELECT pg_is_in_recovery()") == "f"; },
                  deadline)) {
    throw_error(
        "standby \"{}\" is still replaying WAL after --timeout ({} s); its promotion goes on", name,
        options.timeout_seconds);
  }
  fs::remove(server.get_data_directory() / kAttachedFileName);
  const std::string problems = wait_for_nodes_after_promotion(connection, server, deadline);
  fmt::print("Node \"{}\" is the coordinator, at host {} port {}. It has no standby.\n{}", name,
             server.get_node().host, server.get_node().port, problems);
}

// The restart begins an epoch that the standby cannot receive without its replication slot. The
// data nodes therefore refuse the standby if it is promoted later.
void detach_standby(const Options& options) {
  const fs::path directory = get_cluster_directory(options);
  const ClusterConfig config = read_stored_config(directory);
  const Server server =
      select_pair_server(config, directory, options, "coordinator that has not been replaced",
                         [&](const Server& candidate) {
                           return candidate.has_data_directory() && !is_replica(candidate) &&
                                  !is_superseded(config, candidate);
                         });
  const NodeConfig* partner = config.find_partner(server.get_node());
  if (partner == nullptr) throw_error("the cluster has no standby coordinator");
  {
    const FileDescriptor lock = lock_directory(directory);
    const auto deadline = Clock::now() + std::chrono::seconds(options.timeout_seconds);
    if (const Server local(*partner, directory); is_replica(local)) {
      fs::remove(local.get_data_directory() / kAttachedFileName);
      local.stop(true, deadline);
    }
    if (const std::string id = parse_coordinator_attachment_id(
            read_file(server.get_data_directory() / kAutomaticSettingsFileName).value());
        !id.empty()) {
      win_election(config, id, server.get_node(), options.is_forced, deadline);
    }
    if (server.get_status().state == "running") {
      // The shutdown would wait for a standby that does not answer.
      connect_to_node(config, server.get_node(), kConnectTimeoutSeconds)
          .execute_statement("SELECT pg_terminate_backend(active_pid) FROM pg_replication_slots");
    }
    server.stop(false, deadline);
    clear_standby_requirement(server.get_data_directory());
  }
  start_server(options, directory, server);
}

void attach_standby(const Options& options) {
  const fs::path directory = get_cluster_directory(options);
  const ClusterConfig config = read_stored_config(directory);
  const Server server = select_pair_server(
      config, directory, options, "standby or replaced coordinator", [&](const Server& candidate) {
        return config.find_partner(candidate.get_node()) != nullptr &&
               (!candidate.has_data_directory() || is_replica(candidate) ||
                is_superseded(config, candidate, kAttachProbeTimeoutSeconds));
      });
  Options start_options = options;
  start_options.is_attaching_standby = true;
  start_server(start_options, directory, server);
}

}  // namespace mppctl
