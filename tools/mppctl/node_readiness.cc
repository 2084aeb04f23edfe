#include "mppctl/node_readiness.h"

#include <absl/strings/str_join.h>

#include <algorithm>

#include "common/backup_and_standby.h"
#include "mppctl/shards.h"
#include "mppctl/standby.h"

namespace mppctl {
namespace {

// For this long, a running coordinator may still show why it refused a node's previous server.
constexpr std::chrono::seconds kReconnectionTimeout{5};
constexpr std::chrono::seconds kLocalReconnectionTimeout{2};

constexpr char kUnusableNodesQuery[] = R"(
    SELECT name, state, last_error, host, port FROM mpp.nodes
    WHERE state <> 'up' AND (NOT is_drained OR name IN (SELECT node FROM mpp.shards)
                             OR NOT EXISTS (TABLE mpp.balance)))";

// A node has no free_disk_bytes until it has reported its replicas. Before that, one that has been
// down for long is no target of any shard.
constexpr char kCatchUpQuery[] = R"(
    WITH started AS (SELECT * FROM mpp.nodes WHERE node_index IN ({}))
    SELECT name FROM started
    WHERE (state = 'up' AND free_disk_bytes IS NULL)
       OR (free_disk_bytes IS DISTINCT FROM 0 AND name IN (
           SELECT node FROM mpp.shards WHERE state = 'copying' OR state = 'stale' AND shard IN (
               SELECT shard FROM mpp.shards JOIN mpp.nodes ON name = node
               WHERE is_leader AND nodes.state = 'up'))))";

class NodeWait {
 public:
  NodeWait(const ClusterConfig& config, const fs::path& directory,
           const std::optional<Server>& server, const Options& options, Clock::time_point deadline)
      : config_(config), directory_(directory), options_(options), deadline_(deadline) {
    if (server) {
      is_coordinator_selected_ = is_selected(server->get_node().name);
      local_coordinator_.emplace(server->get_node(), config.password, "postgres",
                                 ConnectOptions{.recovery_deadline = deadline});
    }
  }

  void run() {
    const std::vector<size_t> indexes =
        list_data_indexes(select_servers(config_, directory_, options_.node_names));
    if (!local_coordinator_) {
      if (indexes.empty()) return;
      if (!coordinator_.try_execute("SELECT") && !coordinator_.has_answered()) {
        fmt::print(stderr, "The data nodes are running, and wait for a coordinator.\n");
        return;
      }
    }
    if (const std::string reason = wait_until_usable(); !reason.empty()) {
      fmt::print(stderr, "mppctl: warning: the servers are running, but {}\n", reason);
      return;
    }
    if (!indexes.empty()) wait_for_catch_up(indexes);
    if (is_coordinator_selected_ && options_.node_names.empty() && !options_.is_restoring)
      report_unfinished_resize();
  }

 private:
  [[nodiscard]] bool is_selected(const std::string& name) const {
    return options_.node_names.empty() || std::ranges::count(options_.node_names, name) > 0;
  }

  Rows execute_query(const std::string& query) {
    return local_coordinator_ ? local_coordinator_->execute_statement(query.c_str())
                              : coordinator_.execute_statement(query, deadline_);
  }

  // `node` is null if the coordinator lists a node that the configuration lacks.
  [[nodiscard]] bool is_awaited(const NodeConfig* node, const std::string& host) const {
    if (node == nullptr)
      return options_.node_names.empty() && (local_coordinator_ || host == config_.local_host);
    if (!local_coordinator_) return node->host == config_.local_host && is_selected(node->name);
    return is_selected(node->name) ||
           (is_coordinator_selected_ && Server(*node, directory_).get_status().state == "running");
  }

  // Returns the coordinator's reason if the awaited nodes lack only the answers of other nodes.
  std::string wait_until_usable() {
    const Clock::time_point refusal_deadline =
        Clock::now() + (local_coordinator_ ? kLocalReconnectionTimeout : kReconnectionTimeout);
    std::string problems;
    std::string wait_reason;
    const auto are_all_up = [&] {
      problems.clear();
      wait_reason.clear();
      bool is_refused = false;
      for (const auto& row : execute_query(kUnusableNodesQuery)) {
        const auto entry = std::ranges::find(config_.nodes, row[0], &NodeConfig::name);
        const NodeConfig* node = entry == config_.nodes.end() ? nullptr : &*entry;
        if (!is_awaited(node, row[3])) continue;
        if (row[1] == "connecting" && row[2].starts_with(mpp::kDiskCheckWaitPrefix)) {
          wait_reason = row[2];
          continue;
        }
        problems += fmt::format("\n  node \"{}\" is {}: {}", row[0], row[1], row[2]);
        is_refused |= row[1] == "refused";
        if (node == nullptr) {
          problems += "; the configuration needs its entry until \"mppctl resize\" has removed it";
        } else if (row[3] != node->host || row[4] != std::to_string(node->engine_port)) {
          problems += "; the coordinator must be restarted to use the node's new address";
        }
      }
      if (is_refused && Clock::now() >= refusal_deadline)
        throw_error(
            "the coordinator is running, but cannot use all nodes:{}\nIf a data node has lost its "
            "disk, run \"mppctl recover-shard\".",
            problems);
      return problems.empty();
    };
    if (!wait_until(are_all_up, deadline_)) {
      throw_error(
          "the coordinator is running, but did not reach all nodes within --timeout ({} s):{}{}",
          options_.timeout_seconds, problems,
          wait_reason.empty() ? "" : "\nIt serves nothing yet: " + wait_reason);
    }
    return wait_reason;
  }

  void wait_for_catch_up(const std::vector<size_t>& indexes) {
    const std::string query = fmt::format(kCatchUpQuery, absl::StrJoin(indexes, ", "));
    Rows rows;
    if (!wait_until([&] { return (rows = execute_query(query)).empty(); }, deadline_)) {
      throw CatchUpTimeout(fmt::format(
          "node \"{}\" is running, but has not caught up within --timeout ({} s); its copies go "
          "on, and \"mppctl rebalance\" waits for them",
          rows[0][0], options_.timeout_seconds));
    }
  }

  void report_unfinished_resize() {
    const size_t node_count =
        coordinator_.execute_statement("SELECT FROM mpp.nodes", deadline_).size();
    if (node_count == config_.get_data_node_count()) return;
    fmt::print(stderr,
               "The cluster has {} data nodes, and the configuration has {}; \"mppctl resize\" "
               "applies the change.\n",
               node_count, config_.get_data_node_count());
  }

  const ClusterConfig& config_;
  const fs::path& directory_;
  const Options& options_;
  const Clock::time_point deadline_;
  // Unlike `coordinator_`, it fails at once if the server that was just started exits.
  std::optional<Connection> local_coordinator_;
  bool is_coordinator_selected_ = false;
  CoordinatorClient coordinator_{config_};
};

}  // namespace

void wait_for_data_nodes(const ClusterConfig& config, const fs::path& directory,
                         const std::optional<Server>& coordinator, const Options& options,
                         Clock::time_point deadline) {
  NodeWait(config, directory, coordinator, options, deadline).run();
}

}  // namespace mppctl
