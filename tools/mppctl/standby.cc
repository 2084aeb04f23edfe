#include "mppctl/standby.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <sys/stat.h>

#include <algorithm>
#include <atomic>
#include <csignal>
#include <random>

#include "common/backup_and_standby.h"
#include "common/cluster_version.h"
#include "common/redundant_file.h"
#include "common/serialization.h"
#include "mppctl/connection.h"
#include "mppctl/coordinator_files.h"
#include "mppctl/data_directory.h"
#include "mppctl/replication.h"
#include "mppctl/upgrade.h"
#include "transaction/failover/coordinator_failover.h"
#include "transaction/quorum.h"

namespace mppctl {
namespace {

using mpp::CoordinatorRole;
using mpp::kAttachedFileName;

constexpr char kAutomaticSettingsFileName[] = "postgresql.auto.conf";
// The partner is only asked in order to catch mistakes, so its silence must not delay a promotion.
constexpr int kProbeTimeoutSeconds = 1;
// An attachment cannot do without the answer.
constexpr int kAttachProbeTimeoutSeconds = 15;
constexpr int kConnectTimeoutSeconds = 5;
constexpr std::chrono::seconds kNodeWaitTimeout{15};
// For a standby that is starting.
constexpr std::chrono::seconds kSessionTimeout{3};
constexpr std::chrono::seconds kElectionTimeout{30};

bool has_file(const Server& server, const char* name) {
  return fs::exists(server.get_data_directory() / name);
}

std::optional<CoordinatorRole> read_coordinator_role(const Server& server) {
  const auto state = mpp::read_coordinator_state(server.get_data_directory());
  return state ? std::optional(state->role) : std::nullopt;
}

// mppctl may have been interrupted before it marked the attachment, and a promotion removes the
// mark.
bool is_attached(const Server& server) {
  if (has_file(server, kAttachedFileName)) return true;
  const auto state = mpp::read_coordinator_state(server.get_data_directory());
  const std::string suffix =
      read_first_line(server.get_data_directory() / mpp::kReplicaNameSuffixFileName);
  return state && state->own_name == server.get_node().name + suffix &&
         (state->role == CoordinatorRole::kPromoting ||
          (state->role == CoordinatorRole::kStandby && !state->records.empty()));
}

// Returns "complete", "lost" or "timeout".
std::string run_succession_command(Connection& connection, const char* command,
                                   Clock::time_point deadline) {
  const auto timeout = std::chrono::ceil<std::chrono::seconds>(deadline - Clock::now());
  return connection.fetch_value(fmt::format("SELECT mpp.run_succession_command('{}', {})", command,
                                            std::max<int64_t>(timeout.count(), 1)));
}

// Makes the server of `connection`, which is `node`, continue without its partner.
void win_election(const ClusterConfig& config, const NodeConfig& node, Connection& connection,
                  bool is_forced, Clock::time_point deadline) {
  const std::string result =
      run_succession_command(connection, is_forced ? "force_alone" : "continue_alone",
                             std::min(deadline, Clock::now() + kElectionTimeout));
  if (result == "lost") {
    throw_error(
        "the data nodes have chosen node \"{0}\" to commit alone, so node \"{1}\" is not attached "
        "and lacks commits; \"mppctl attach-standby --node {1}\" makes it the standby",
        config.find_partner(node)->name, node.name);
  }
  if (result == "timeout") {
    throw_error(
        "node \"{}\" did not get enough votes of the data nodes\n"
        "Start or reconnect them; if most have restarted, each that the configuration has in use. "
        "If its disk is not an old copy, and its partner is certain to "
        "stay down and has not continued alone, use --force.",
        node.name);
  }
}

// Returns nullopt if the server has not published a status yet, or runs another release.
std::optional<mpp::PartnerStatus> fetch_status(Connection& connection) {
  std::string bytes;
  absl::Base64Unescape(connection.fetch_value(fmt::format("SHOW {}", mpp::kPartnerStatusSetting)),
                       &bytes);
  try {
    return mpp::deserialize<mpp::PartnerStatus>(bytes);
  } catch (const mpp::Error&) {
    return std::nullopt;
  }
}

struct PartnerState {
  bool is_replica = false;
  // 0 unless it may commit. A standby after pg_promote() has a timeline, but needs an election too.
  uint32_t timeline = 0;
  // Whether it is a coordinator that commits without a standby.
  bool is_alone = false;
};

// Returns nullopt if the server's partner does not answer.
std::optional<PartnerState> probe_partner(const ClusterConfig& config, const Server& server,
                                          int timeout_seconds = kProbeTimeoutSeconds) {
  const NodeConfig* partner = config.find_partner(server.get_node());
  if (partner == nullptr) return std::nullopt;
  try {
    Connection connection = connect_to_node(config, *partner, timeout_seconds);
    const bool is_replica = connection.fetch_value("SELECT pg_is_in_recovery()") == "t";
    const std::optional<mpp::PartnerStatus> status = fetch_status(connection);
    // The status has the new timeline only one tick after the end of recovery.
    if (status && status->state.role == CoordinatorRole::kPromoting)
      return PartnerState{is_replica, UINT32_MAX};
    if (is_replica) return PartnerState{true};
    if (!status || status->state.role == CoordinatorRole::kStandby) return PartnerState{};
    // The data nodes have rejected the partner, for example as left over from before a restore.
    if (status->history_state == mpp::HistoryState::kOutdated) return PartnerState{};
    return PartnerState{false, status->timeline, status->state.role == CoordinatorRole::kAlone};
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

// As probe_partner(), but reads the files of a partner that is on this machine.
std::optional<PartnerState> find_partner_state(const ClusterConfig& config, const Server& server,
                                               int timeout_seconds = kProbeTimeoutSeconds) {
  const NodeConfig* partner = config.find_partner(server.get_node());
  if (partner == nullptr) return std::nullopt;
  const Server local(*partner, server.get_data_directory().parent_path());
  if (partner->host != config.local_host || !local.has_data_directory())
    return probe_partner(config, server, timeout_seconds);
  const std::optional<CoordinatorRole> role = read_coordinator_role(local);
  if (is_replica(local)) {
    return PartnerState{true, role == CoordinatorRole::kPromoting ? read_timeline(local) + 1 : 0};
  }
  const bool may_commit =
      role != CoordinatorRole::kStandby && !has_file(local, mpp::kSupersededFileName);
  return PartnerState{false, may_commit ? read_timeline(local) : 0,
                      may_commit && role == CoordinatorRole::kAlone};
}

bool is_superseded(const ClusterConfig& config, const Server& server,
                   int timeout_seconds = kProbeTimeoutSeconds) {
  if (has_file(server, mpp::kSupersededFileName)) return true;
  if (!server.has_data_directory() || is_replica(server)) return false;
  const std::optional<PartnerState> partner = find_partner_state(config, server, timeout_seconds);
  if (!partner) return false;
  // After pg_promote(), a standby that is not elected can only be replaced.
  if (read_coordinator_role(server) == CoordinatorRole::kStandby) return partner->is_alone;
  return partner->timeline > read_timeline(server);
}

std::string describe_superseded(const Server& server) {
  return fmt::format(
      "node \"{0}\" was replaced by its promoted standby; \"mppctl attach-standby --node {0}\" "
      "makes it the new standby",
      server.get_node().name);
}

// Returns why a new cluster must not be created, or nothing if most data nodes that may have data
// answer and no coordinator has ever used one of those.
std::string find_obstacle_to_new_cluster(const ClusterConfig& config, const fs::path& directory) {
  std::vector<NodeConfig> nodes(config.get_data_nodes().begin(), config.get_data_nodes().end());
  std::erase_if(nodes, [&](const NodeConfig& node) {
    return node.host == config.local_host &&
           !has_file(Server(node, directory), kExtensionMarkerName);
  });
  std::vector<std::string> errors(nodes.size());
  std::atomic<bool> is_any_used = false;
  run_in_parallel(nodes.size(), [&](size_t index) {
    try {
      if (connect_to_node(config, nodes[index], kConnectTimeoutSeconds)
              .fetch_value("SELECT EXISTS (TABLE mpp_internal.records)") == "t") {
        is_any_used = true;
      }
    } catch (const std::runtime_error& error) {
      errors[index] = error.what();
    }
  });
  if (is_any_used) return "the data nodes belong to an existing cluster";
  std::erase(errors, "");
  const size_t answered_count = nodes.size() - errors.size();
  return mpp::has_activation_quorum({answered_count, answered_count}, nodes.size()) ? ""
                                                                                    : errors[0];
}

// Returns whether a server without a data directory is to become the standby. The partner's silence
// does not show that the cluster is new, and clients would take an empty coordinator for the real
// one.
bool must_copy_partner(const ClusterConfig& config, const fs::path& directory, const Server& server,
                       Clock::time_point deadline) {
  const NodeConfig& partner = *config.find_partner(server.get_node());
  const bool is_standby = server.get_node().role == Role::kStandby;
  std::optional<PartnerState> state;
  std::string obstacle;
  const auto is_decided = [&] {
    state = find_partner_state(config, server);
    if (state || is_standby) return true;
    obstacle = find_obstacle_to_new_cluster(config, directory);
    return obstacle.empty();
  };
  if (!wait_until(is_decided, deadline)) {
    throw_error(
        "node \"{}\" has no data, its partner \"{}\" did not answer within --timeout, and no new "
        "cluster is created: {}",
        server.get_node().name, partner.name, obstacle);
  }
  if (state && state->is_replica) {
    throw_error(
        "node \"{}\" has no data, but its standby \"{}\" has; run \"mppctl promote\" there first",
        server.get_node().name, partner.name);
  }
  return state || is_standby;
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

// Stops the partner if it is on this machine. It can then not continue alone, so the data nodes
// need not vote, unless they must check the disk of the server of `connection`. Returns whether
// that is so, and the partner had `expected_role`.
bool fence_local_partner(Connection& connection, const Server& partner,
                         CoordinatorRole expected_role, Clock::time_point deadline) {
  const std::optional<mpp::PartnerStatus> status = fetch_status(connection);
  if (!status || status->history_state != mpp::HistoryState::kConfirmed ||
      read_coordinator_role(partner) != expected_role)
    return false;
  partner.stop(true, deadline);
  return read_coordinator_role(partner) == expected_role;
}

// Throws unless the coordinator of `connection` is accepted by the data nodes, or `server` has no
// data that could be needed.
void check_replacement(const Server& server, const NodeConfig& source, Connection& connection,
                       Clock::time_point deadline) {
  const auto is_source_accepted = [&] {
    return connection.fetch_value(
               "SELECT bool_or(state = 'up') AND NOT bool_or(state = 'refused') FROM mpp.nodes") ==
           "t";
  };
  if (server.has_data_directory() && (is_attached(server) || !is_replica(server)) &&
      !wait_until(is_source_accepted, std::min(deadline, Clock::now() + kNodeWaitTimeout))) {
    throw_error(
        "the data of node \"{}\" is not replaced while coordinator \"{}\" has no data node that "
        "is up, or has one that is refused; see mpp.nodes there",
        server.get_node().name, source.name);
  }
}

// Does nothing for the address that the coordinator already uses, because its configuration may
// forbid ALTER SYSTEM.
void set_standby_address(Connection& connection, const NodeConfig& standby) {
  const std::string address = fmt::format("host={} port={}", standby.host, standby.port);
  std::string current = connection.fetch_value(fmt::format("SHOW {}", mpp::kStandbyAddressSetting));
  if (current.empty()) current = connection.fetch_value("SHOW primary_conninfo");
  if ((current + " ").starts_with(address + " ")) return;
  const std::optional<std::string> statement =
      connection.fetch_bytes("SELECT format('ALTER SYSTEM SET %s = %L', $1::text, $2::text)",
                             {mpp::kStandbyAddressSetting, address});
  connection.execute_statement(statement.value().c_str());
  connection.execute_statement("SELECT pg_reload_conf()");
}

// Ends the standby's replication, and the retention of WAL for it.
void drop_replication_slot(Connection& connection, Clock::time_point deadline) {
  const std::string statements = fmt::format(
      "SELECT pg_terminate_backend(active_pid, 1000) {0}; SELECT "
      "pg_drop_replication_slot(slot_name) {0}",
      fmt::format("FROM pg_replication_slots WHERE slot_name ^@ '{}'", kSlotName));
  const auto try_drop = [&] {
    try {
      connection.execute_statement(statements.c_str());
      return true;
    } catch (const std::runtime_error&) {
      // The standby has reconnected between the two statements.
      return false;
    }
  };
  if (!wait_until(try_drop, deadline)) connection.execute_statement(statements.c_str());
}

// The objection of a node from before a restore does not reject the disk. The server publishes its
// status periodically.
bool wait_for_disk_rejection(Connection& connection) {
  constexpr std::chrono::seconds kStatusTimeout{2};
  const auto is_rejected = [&] {
    const std::optional<mpp::PartnerStatus> status = fetch_status(connection);
    return status && status->history_state == mpp::HistoryState::kOutdated;
  };
  return wait_until(is_rejected, Clock::now() + kStatusTimeout);
}

// Returns the nodes that are not up. Stops the server if a node proves that it lacks commits.
std::string wait_for_nodes_after_election(Connection& connection, const Server& server,
                                          Clock::time_point deadline) {
  std::string problems;
  const auto are_all_contacted = [&] {
    problems.clear();
    bool is_connecting = false;
    for (const auto& row : connection.execute_statement(
             "SELECT name, state, last_error FROM mpp.nodes WHERE state <> 'up'")) {
      if (row[1] == "refused" && row[2].starts_with("the coordinator's disk is an old copy") &&
          wait_for_disk_rejection(connection)) {
        write_file(server.get_data_directory() / mpp::kSupersededFileName, "");
        server.stop(true, deadline);
        throw_error("node \"{}\" was stopped, because it had been detached and lacks commits: {}",
                    server.get_node().name, row[2]);
      }
      problems += fmt::format("Node \"{}\" is {}: {}\n", row[0], row[1], row[2]);
      is_connecting |= row[1] == "connecting";
    }
    return !is_connecting;
  };
  wait_until(are_all_contacted, std::min(deadline, Clock::now() + kNodeWaitTimeout));
  return problems;
}

// The winner of an election may still need the data nodes' confirmation of its disk. That can
// take more nodes than the election, which stands regardless.
void wait_until_serving(Connection& connection, const Server& server, Clock::time_point deadline) {
  std::string last_error;
  const auto try_query = [&] {
    try {
      connection.execute_statement("SELECT FROM pg_database");
      return true;
    } catch (const std::runtime_error& error) {
      last_error = error.what();
      return false;
    }
  };
  if (wait_until(try_query, std::min(deadline, Clock::now() + kNodeWaitTimeout))) return;
  fmt::print(stderr, "mppctl: warning: node \"{}\" answers no query yet: {}\n",
             server.get_node().name, last_error);
}

// Returns a session of the running standby, once nothing but the election delays its promotion.
Connection connect_for_promotion(const ClusterConfig& config, const Server& server,
                                 const LaunchContext& context) {
  const auto has_started = [&] { return server.get_status().state != "starting"; };
  if (!wait_until(has_started, std::min(context.deadline, Clock::now() + kSessionTimeout))) {
    // After a checkpoint during a transaction with many savepoints, PostgreSQL accepts no session
    // until the coordinator sends more WAL. This is pg_promote(), which still needs the election.
    write_file(server.get_data_directory() / "promote", "", 0600, context.account);
    if (const auto pid = server.get_status().pid) kill(*pid, SIGUSR1);
    server.start(context);
  }
  // At its start, a standby raises the settings for which it has paused its replay.
  if (connect_to_node(config, server.get_node(), kConnectTimeoutSeconds)
          .fetch_value("SELECT max(state) FROM mpp.standby") == "attaching") {
    server.stop(true, context.deadline);
    server.start(context);
  }
  return connect_to_node(config, server.get_node(), kConnectTimeoutSeconds);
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

bool is_disconnected_standby(const ClusterConfig& config, const Server& server) {
  return server.get_node().is_coordinator() && is_replica(server) &&
         (!server.get_status().pid || !probe_partner(config, server));
}

std::optional<Server> find_local_coordinator(const ClusterConfig& config,
                                             const fs::path& directory) {
  return find_running_coordinator(select_servers(config, directory, {}));
}

std::optional<Server> find_running_coordinator(const std::vector<Server>& servers) {
  for (const Server& server : servers) {
    if (is_acting_coordinator(server) && server.get_status().state == "running") {
      return server;
    }
  }
  return std::nullopt;
}

bool wait_until_superseded(const ClusterConfig& config, const Server& server) {
  // The nodes' votes precede the standby's report that it has won.
  constexpr std::chrono::seconds kReportTimeout{2};
  return config.has_standby() &&
         wait_until([&] { return is_superseded(config, server); }, Clock::now() + kReportTimeout);
}

std::optional<Server> extract_unattached_standby(const ClusterConfig& config,
                                                 const fs::path& directory, const Options& options,
                                                 std::vector<Server>& servers) {
  const auto deadline = Clock::now() + std::chrono::seconds(options.timeout_seconds);
  std::optional<Server> standby;
  std::erase_if(servers, [&](const Server& server) {
    if (!server.get_node().is_coordinator() || !config.find_partner(server.get_node())) {
      return false;
    }
    // The election and the data nodes still refuse a server that was really replaced.
    if (options.is_forced && !options.is_attaching_standby && !options.node_names.empty())
      fs::remove(server.get_data_directory() / mpp::kSupersededFileName);
    if (!options.is_attaching_standby && is_superseded(config, server)) {
      const Server partner(*config.find_partner(server.get_node()), directory);
      if (!options.node_names.empty() || has_file(partner, mpp::kSupersededFileName))
        throw_error("{}", describe_superseded(server));
      fmt::print(stderr, "mppctl: warning: {}\n", describe_superseded(server));
      return true;
    }
    const bool is_unattached =
        options.is_attaching_standby ||
        (server.has_data_directory() ? is_replica(server) && !is_attached(server)
                                     : must_copy_partner(config, directory, server, deadline));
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
      // A coordinator that waits for a lost standby answers no query of a catalog.
      const std::optional<mpp::PartnerStatus> status = fetch_status(*connection);
      if (status && status->state.role == CoordinatorRole::kPromoting)
        throw_error("its promotion is not complete");
      // One that still runs the previous release keeps its extension until its own restart.
      const bool needs_current_extension =
          status && status->state.role == CoordinatorRole::kAlone &&
          status->max_cluster_version >= mpp::kSupportedVersions.max;
      if (needs_current_extension &&
          connection->fetch_value(fmt::format("SELECT pg_read_file('{}')", kExtensionMarkerName)) !=
              MPP_VERSION)
        update_promoted_coordinator(config, source, context.deadline);
      const char* query = needs_current_extension
                              ? "SELECT extversion = '" MPP_VERSION
                                "' FROM pg_extension WHERE extname = 'pg_mpp'"
                              : "SELECT to_regproc('mpp.run_succession_command') IS NOT NULL";
      if (connection->fetch_value(query) != "t") {
        throw_error("\"mppctl start\" has not yet updated its extension to {}", MPP_VERSION);
      }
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
  // The election would disqualify the only intact copy of a damaged file.
  if (is_attached(server)) check_coordinator_files(*connection);
  // Once the source has won, neither this server nor a standby on another machine can be promoted.
  // If either has been promoted meanwhile, the source loses, and nothing is overwritten.
  win_election(config, source, *connection, is_forced, context.deadline);
  check_replacement(server, source, *connection, context.deadline);
  set_standby_address(*connection, server.get_node());
  fs::remove(server.get_data_directory() / kAttachedFileName);
  server.stop(true, context.deadline);
  server.check_ports();
  drop_replication_slot(*connection, context.deadline);
  create_replica(server, source, config.secret, context,
                 fmt::format("_{:08x}", std::random_device()()));
  configure_server(config, server, context);
  server.start(context);
  if (run_succession_command(*connection, "attach", context.deadline) != "complete") {
    throw_error("standby \"{}\" did not catch up within --timeout; see \"{}\"", name,
                server.get_log_path().string());
  }
  write_file(server.get_data_directory() / kAttachedFileName, "", 0600, context.account);
  fmt::print("Node \"{}\" is the synchronous standby of \"{}\".\n", name, source.name);
}

void confirm_coordinator_disk(const ClusterConfig& config, const std::vector<Server>& servers) {
  for (const Server& server : servers) {
    if (!is_acting_coordinator(server)) continue;
    Connection connection = connect_to_node(config, server.get_node(), kConnectTimeoutSeconds);
    // A new cluster has no extension yet, and needs no confirmation.
    if (connection.fetch_value("SELECT to_regproc('mpp.run_succession_command') IS NULL") == "f")
      run_succession_command(connection, "confirm_disk", Clock::now());
  }
}

void wait_for_disk_check(const ClusterConfig& config, const Server& server,
                         Clock::time_point deadline) {
  if (!server.get_node().is_coordinator() || !config.has_standby()) return;
  try {
    Connection connection = connect_to_node(config, server.get_node(), kConnectTimeoutSeconds);
    const auto is_checked = [&] {
      const std::optional<mpp::PartnerStatus> status = fetch_status(connection);
      return status && status->history_state != mpp::HistoryState::kUnconfirmed;
    };
    wait_until(is_checked, deadline);
  } catch (const std::runtime_error&) {
    // The server stops itself when the data nodes have seen its successor.
    if (has_file(server, mpp::kSupersededFileName)) throw_error("{}", describe_superseded(server));
    throw;
  }
}

void wait_for_attachment(const ClusterConfig& config, const std::vector<Server>& servers,
                         Clock::time_point deadline) {
  const auto standby = std::ranges::find_if(servers, [](const Server& server) {
    return server.get_node().is_coordinator() && is_replica(server);
  });
  if (standby == servers.end()) return;
  std::string state;
  try {
    Connection connection =
        connect_to_node(config, *config.find_partner(standby->get_node()), kProbeTimeoutSeconds);
    const auto is_settled = [&] {
      state = connection.fetch_value("SELECT max(state) FROM mpp.standby");
      return state == "attached" || state == "detached";
    };
    wait_until(is_settled, std::min(deadline, Clock::now() + kNodeWaitTimeout));
  } catch (const std::runtime_error&) {
    // The coordinator attaches the standby when it has started.
    return;
  }
  if (state == "attached") return;
  fmt::print(stderr,
             "mppctl: warning: standby \"{}\" is {}; unless it catches up, run "
             "\"mppctl attach-standby\"\n",
             standby->get_node().name, state);
}

void clear_standby_requirement(const fs::path& data_directory) {
  mpp::remove_redundant_file(data_directory / mpp::kCoordinatorStateFileName);
  const fs::path path = data_directory / kAutomaticSettingsFileName;
  struct stat status;
  check_system_call(stat(path.c_str(), &status), "find", path);
  std::string content;
  for (const std::string_view line :
       absl::StrSplit(read_file(path).value(), '\n', absl::SkipEmpty())) {
    if (line.starts_with("synchronous_standby_names") ||
        line.starts_with(mpp::kStandbyAddressSetting))
      continue;
    content += fmt::format("{}\n", line);
  }
  write_file(path, content, 0600, Account{status.st_uid, status.st_gid});
}

void promote_standby(const Options& options) {
  const fs::path directory = get_cluster_directory(options);
  const ClusterConfig config = read_stored_config(options);
  const FileDescriptor lock = lock_directory(directory);
  const auto deadline = Clock::now() + std::chrono::seconds(options.timeout_seconds);
  const Server server = select_pair_server(
      config, directory, options, "standby coordinator", [](const Server& candidate) {
        return is_replica(candidate) ||
               read_coordinator_role(candidate) >= CoordinatorRole::kStandby;
      });
  const std::string& name = server.get_node().name;
  if (!is_attached(server)) {
    throw_error("standby \"{}\" is not attached, so it may lack commits and is not promoted", name);
  }
  if (!server.get_status().pid) {
    throw_error("standby \"{0}\" is not running; run \"mppctl start --node {0}\" first", name);
  }
  const LaunchContext context = make_launch_context(config, directory, options, lock);
  write_resize_evidence(server, context);
  Connection connection = connect_for_promotion(config, server, context);
  const Server partner(*config.find_partner(server.get_node()), directory);
  const bool is_fenced =
      fence_local_partner(connection, partner, CoordinatorRole::kPrimary, deadline);
  win_election(config, server.get_node(), connection, options.is_forced || is_fenced, deadline);
  if (partner.has_data_directory()) partner.stop(true, deadline);
  if (!wait_until(
          [&] { return connection.fetch_value("SELECT state FROM mpp.standby") == "detached"; },
          deadline)) {
    throw_error(
        "standby \"{}\" is still replaying WAL after --timeout ({} s); its promotion goes on", name,
        options.timeout_seconds);
  }
  const std::string problems = wait_for_nodes_after_election(connection, server, deadline);
  if (partner.has_data_directory())
    write_file(partner.get_data_directory() / mpp::kSupersededFileName, "");
  wait_until_serving(connection, server, deadline);
  fmt::print("Node \"{}\" is the coordinator, at host {} port {}. It has no standby.\n{}", name,
             server.get_node().host, server.get_node().port, problems);
}

void detach_standby(const Options& options) {
  const fs::path directory = get_cluster_directory(options);
  const ClusterConfig config = read_stored_config(options);
  const Server server =
      select_pair_server(config, directory, options, "coordinator that has not been replaced",
                         [&](const Server& candidate) {
                           return candidate.has_data_directory() && !is_replica(candidate) &&
                                  !is_superseded(config, candidate);
                         });
  const NodeConfig* partner = config.find_partner(server.get_node());
  if (partner == nullptr) throw_error("the cluster has no standby coordinator");
  const FileDescriptor lock = lock_directory(directory);
  const LaunchContext context = make_launch_context(config, directory, options, lock);
  const bool was_stopped = !server.get_status().pid;
  if (was_stopped) {
    configure_server(config, server, context);
  } else {
    write_resize_evidence(server, context);
  }
  server.start(context);
  Connection connection = connect_to_node(config, server.get_node(), kConnectTimeoutSeconds);
  const Server standby(*partner, directory);
  const auto discard_attachment = [&] {
    fs::remove(standby.get_data_directory() / kAttachedFileName);
    mpp::remove_redundant_file(standby.get_data_directory() / mpp::kCoordinatorStateFileName);
    sync_path(standby.get_data_directory());
  };
  const bool is_fenced =
      fence_local_partner(connection, standby, CoordinatorRole::kStandby, context.deadline);
  if (is_fenced) discard_attachment();
  try {
    win_election(config, server.get_node(), connection, options.is_forced || is_fenced,
                 context.deadline);
  } catch (const std::runtime_error&) {
    if (was_stopped) server.stop(true, context.deadline);
    throw;
  }
  if (is_replica(standby)) {
    standby.stop(true, context.deadline);
    discard_attachment();
  }
  drop_replication_slot(connection, context.deadline);
  const std::string problems = wait_for_nodes_after_election(connection, server, context.deadline);
  wait_until_serving(connection, server, context.deadline);
  fmt::print("Node \"{}\" commits without a standby.\n{}", server.get_node().name, problems);
}

void attach_standby(const Options& options) {
  const fs::path directory = get_cluster_directory(options);
  const ClusterConfig config = read_stored_config(options);
  const Server server = select_pair_server(
      config, directory, options, "standby or replaced coordinator", [&](const Server& candidate) {
        return config.find_partner(candidate.get_node()) != nullptr &&
               (!candidate.has_data_directory() || is_replica(candidate) ||
                is_superseded(config, candidate, kAttachProbeTimeoutSeconds));
      });
  // The start below reads no configuration file.
  store_password(config, directory);
  Options start_options = options;
  start_options.is_attaching_standby = true;
  start_options.directory = directory;
  start_options.config_path.clear();
  start_options.node_names = {server.get_node().name};
  start_cluster(start_options);
}

}  // namespace mppctl
