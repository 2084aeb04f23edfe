#include "mppctl/mirrors.h"

#include <algorithm>
#include <thread>

#include "mppctl/connection.h"
#include "mppctl/data_directory.h"
#include "mppctl/replication.h"

namespace mppctl {
namespace {

constexpr int kConnectTimeoutSeconds = 3;
constexpr std::chrono::milliseconds kPollInterval{100};
// Each attempt to copy a primary makes it write a checkpoint.
constexpr std::chrono::seconds kRetryDelay{1};
// A replica that replays nothing for this long, although its primary is ahead, cannot follow it.
constexpr std::chrono::seconds kStallTimeout{5};
constexpr std::chrono::seconds kSwitchoverTimeout{30};

bool was_shut_down_cleanly(const Server& server, const LaunchContext& context) {
  const Command command = context.make_command("pg_controldata", server.get_data_directory(), {});
  return run_command(command).output.find(" shut down\n") != std::string::npos;
}

std::optional<PairStatus> fetch_pair_status(const ClusterConfig& config, const NodeConfig& node) {
  const std::vector<PairStatus> pairs = fetch_pair_statuses(config);
  return pairs.empty() ? std::nullopt : std::optional(pairs.at(node.data_index));
}

// Makes a server a mirror that follows its partner.
class MirrorRecovery {
 public:
  MirrorRecovery(const ClusterConfig& config, const Server& server, LaunchContext& context)
      : config_(config),
        server_(server),
        partner_(*config.find_partner(server.get_node())),
        context_(context),
        timeout_(context.deadline - Clock::now()) {}

  // Returns when the server has replayed all that its partner had flushed at the call.
  // Precondition: the coordinator uses the partner, or the server has no data.
  void catch_up() {
    const std::string position = fetch_wal_position(server_, partner_, config_.secret);
    if (start_as_replica() && wait_for_replay(position)) return;
    if (server_.has_data_directory()) stop_for_replacement();
    fmt::print(stderr, "Copying node \"{}\" to node \"{}\".\n", partner_.name,
               server_.get_node().name);
    create_replica(server_, partner_, config_.secret, context_);
    start_server();
  }

 private:
  // The query reads a table, so a coordinator whose standby has been promoted does not answer it.
  [[nodiscard]] bool is_partner_in_use() const {
    return std::ranges::any_of(config_.nodes, [&](const NodeConfig& node) {
      try {
        return node.is_coordinator() && connect_to_node(config_, node, kConnectTimeoutSeconds)
                                            .fetch_bytes(
                                                "SELECT max(name) FROM mpp.nodes, pg_extension "
                                                "WHERE primary_name = $1 AND state = 'up'",
                                                {partner_.name});
      } catch (const std::runtime_error&) {
        return false;
      }
    });
  }

  // The server can be promoted for as long as it runs, and would then have the only current data.
  void stop_for_replacement() {
    if (is_partner_in_use()) {
      server_.stop(true, context_.deadline);
      if (is_partner_in_use()) return;
      start_server();
    }
    throw_error("the coordinator no longer uses node \"{}\"", partner_.name);
  }

  void start_server() {
    extend_deadline();
    configure_server(config_, server_, context_);
    server_.start(context_);
  }

  void extend_deadline() { context_.deadline = Clock::now() + timeout_; }

  // Returns false if only a new copy can make the server a replica. A former primary that was shut
  // down has sent all its WAL, unless it was cut off; then the server refuses the new timeline.
  bool start_as_replica() {
    if (!server_.has_data_directory()) return false;
    if (server_.get_status().pid) return is_replica(server_);
    if (!is_replica(server_)) {
      if (!was_shut_down_cleanly(server_, context_) || !is_partner_in_use()) return false;
      // Its own slot would retain WAL for ever.
      for (const auto& slot :
           fs::directory_iterator(server_.get_data_directory() / "pg_replslot")) {
        fs::remove_all(slot.path());
      }
      reset_replication_slot(server_, partner_, config_.secret);
      write_file(server_.get_data_directory() / kStandbySignalName, "", 0600, context_.account);
    }
    try {
      start_server();
    } catch (const std::runtime_error&) {
      return false;
    }
    return true;
  }

  bool wait_for_replay(const std::string& position) {
    // A disk with another history can be past the position too, but does not receive WAL.
    const std::string query = fmt::format(
        "SELECT pg_last_wal_replay_lsn(), pg_last_wal_replay_lsn() >= '{}' AND EXISTS ("
        "SELECT FROM pg_stat_wal_receiver WHERE status = 'streaming' "
        "AND latest_end_lsn >= pg_last_wal_replay_lsn())",
        position);
    Connection connection(server_.get_node(), config_.password, "postgres");
    std::string replayed_position;
    for (auto stall_deadline = Clock::now() + kStallTimeout; Clock::now() < stall_deadline;) {
      const std::vector<std::string> row = connection.execute_statement(query.c_str()).at(0);
      if (row[1] == "t") return true;
      if (std::exchange(replayed_position, row[0]) != row[0]) {
        stall_deadline = Clock::now() + kStallTimeout;
        extend_deadline();
      }
      std::this_thread::sleep_for(kPollInterval);
    }
    return false;
  }

  const ClusterConfig& config_;
  const Server& server_;
  const NodeConfig& partner_;
  LaunchContext& context_;
  const Clock::duration timeout_;
};

std::vector<PairStatus> query_pair_statuses(const ClusterConfig& config,
                                            const NodeConfig& coordinator) {
  Connection connection = connect_to_node(config, coordinator, kConnectTimeoutSeconds);
  std::vector<PairStatus> pairs;
  // Until the dispatcher has loaded the records, and on a standby, the view has no term.
  for (const auto& row :
       connection.execute_statement("SELECT primary_name, state, last_error, mirror_state, "
                                    "left(pg_walfile_name(pg_current_wal_lsn()), 8) FROM mpp.nodes "
                                    "WHERE term IS NOT NULL ORDER BY node_index")) {
    pairs.push_back({row[0], row[1], row[2], row[3] == "synchronized", row[4]});
  }
  return pairs;
}

std::string describe_primary(const PairStatus& pair) {
  return fmt::format("the primary \"{}\" is {}: {}", pair.primary_name, pair.state,
                     pair.last_error);
}

}  // namespace

std::vector<PairStatus> fetch_pair_statuses(const ClusterConfig& config) {
  std::vector<PairStatus> pairs;
  if (!config.has_mirrors()) return pairs;
  for (const NodeConfig& node : config.nodes) {
    if (!node.is_coordinator()) continue;
    try {
      // A coordinator that its standby has replaced may still answer.
      auto answer = query_pair_statuses(config, node);
      if (!answer.empty() && (pairs.empty() || answer[0].timeline > pairs[0].timeline)) {
        pairs = std::move(answer);
      }
    } catch (const std::runtime_error&) {
      continue;
    }
  }
  return pairs;
}

bool needs_partner(const ClusterConfig& config, const Server& server,
                   const std::vector<PairStatus>& pairs) {
  const NodeConfig& node = server.get_node();
  if (node.is_coordinator() || !config.has_mirrors()) return false;
  if (pairs.empty()) return node.role == Role::kMirror && !server.has_data_directory();
  const PairStatus& pair = pairs.at(node.data_index);
  if (!server.has_data_directory()) {
    return node.role == Role::kMirror || pair.primary_name != node.name || pair.is_synchronized;
  }
  return pair.primary_name != node.name && !pair.is_synchronized && !is_replica(server);
}

void join_pair(const ClusterConfig& config, const Server& server, LaunchContext context) {
  const NodeConfig& node = server.get_node();
  MirrorRecovery recovery(config, server, context);
  bool has_caught_up = false;
  std::string problem;
  for (;; std::this_thread::sleep_for(kPollInterval)) {
    const std::optional<PairStatus> pair = fetch_pair_status(config, node);
    const bool is_started = server.get_status().pid.has_value();
    if (!pair && is_started) return;
    const bool is_primary = pair && pair->primary_name == node.name;
    if (pair && pair->state != "up") {
      problem = describe_primary(*pair);
      // Neither server has all commits, or an operator must correct a setting.
      const bool is_other_server_refused =
          is_started &&
          (is_primary ? pair->last_error.starts_with("its mirror") : pair->is_synchronized);
      if (pair->state == "refused" && !is_other_server_refused) break;
      if (is_primary && !is_started && !pair->is_synchronized) break;
    } else if (is_primary) {
      if (is_started) return;
    } else if (has_caught_up) {
      if (pair && pair->is_synchronized) return;
      problem = "the coordinator does not count it as synchronized";
    } else if (pair || !server.has_data_directory()) {
      try {
        recovery.catch_up();
        has_caught_up = true;
        continue;
      } catch (const std::runtime_error& error) {
        problem = error.what();
        std::this_thread::sleep_for(kRetryDelay);
      }
    }
    if (Clock::now() >= context.deadline) break;
  }
  throw_error("node \"{}\" did not join its pair: {}", node.name, problem);
}

void restore_preferred_role(const ClusterConfig& config, const Server& server,
                            const LaunchContext& context) {
  const NodeConfig& node = server.get_node();
  if (node.role != Role::kMirror) return;
  std::optional<PairStatus> pair = fetch_pair_status(config, node);
  if (!pair) throw_error("the coordinator does not answer");
  if (pair->primary_name != node.name) return;
  const std::string& partner_name = config.find_partner(node)->name;
  if (!pair->is_synchronized) {
    throw_error(
        "node \"{0}\" is not synchronized; run \"mppctl start --node {0}\" on its host first",
        partner_name);
  }
  // The coordinator treats the shutdown like any other loss of a primary.
  server.stop(false, context.deadline);
  const auto has_ended = [&] {
    pair = fetch_pair_status(config, node);
    return pair && (pair->primary_name == partner_name || !pair->is_synchronized);
  };
  wait_until(has_ended, std::min(context.deadline, Clock::now() + kSwitchoverTimeout));
  if (!pair || pair->primary_name != partner_name) {
    server.start(context);
    throw_error("node \"{}\" did not take over, so node \"{}\" was started again", partner_name,
                node.name);
  }
  join_pair(config, server, context);
}

}  // namespace mppctl
