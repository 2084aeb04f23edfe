#include "mppctl/handover.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>

#include "mppctl/shards.h"

namespace mppctl {
namespace {

// This host's stored configuration may be older than the cluster's mirrors, and a cluster keeps its
// mirrors without the setting.
constexpr char kMirrorQuery[] = R"(
    SELECT current_setting('mpp.mirrors') <> '0' OR bool_and(replica_count > 1) FROM (
        SELECT count(*) AS replica_count FROM mpp.shards
        WHERE shard >= 0 AND state <> 'obsolete' GROUP BY shard))";

constexpr char kEmptyNodesQuery[] = R"(
    SELECT string_agg(node_index::text, ', ') FROM mpp.nodes WHERE node_index IN ({})
    AND name NOT IN (SELECT node FROM mpp.shards WHERE state <> 'obsolete') HAVING count(*) > 0)";

constexpr char kAnnouncementQuery[] = R"(
    SELECT bool_and(mpp.announce_node_stop(node_index)) FROM mpp.nodes
    WHERE state = 'up' AND node_index IN ({}))";

// For each shard that lists a stopped node: whether a remaining node has a synchronized replica,
// whether one has or will have it, and whether a stopped node is a follower. In the replicated
// shard, it remains one while it leads any other shard.
constexpr char kListedShardsQuery[] = R"(
    WITH replicas AS (
        SELECT shards.*, node_index IN ({}) AS is_stopped,
               shards.state IN ('synchronized', 'damaged') AS is_listed
        FROM mpp.shards JOIN mpp.nodes ON name = node
        WHERE nodes.state = 'up' AND shards.state <> 'obsolete'
          AND (SELECT count(*) FROM mpp.nodes) > 1)
    SELECT shard, bool_or(NOT is_stopped AND state = 'synchronized'), bool_or(NOT is_stopped),
           bool_or(is_stopped AND is_listed AND NOT is_leader AND shard >= 0)
    FROM replicas GROUP BY shard HAVING bool_or(is_stopped AND is_listed) ORDER BY shard < 0, shard)";

// Returns a remaining node that cannot reach another one, and would have to take over a shard.
constexpr char kCutOffNodeQuery[] = R"(
    SELECT min(name) FILTER (WHERE NOT is_stopped)
    FROM mpp.shards JOIN mpp.node_load USING (node) JOIN mpp.nodes ON name = node,
         LATERAL (SELECT node_index IN ({}) AS is_stopped)
    WHERE nodes.state = 'up' AND shards.state <> 'obsolete' AND shard >= 0 GROUP BY shard
    HAVING bool_or(is_stopped AND shards.state IN ('synchronized', 'damaged'))
       AND bool_and(avoidance_reason IS NOT DISTINCT FROM 'partitioned') FILTER (WHERE NOT is_stopped)
    LIMIT 1)";

constexpr char kWritersQuery[] = R"(
    SELECT format('  pid %s, user %I, database %I: %s, open for %s', pid, usename, datname, state,
                  date_trunc('second', now() - xact_start))
    FROM pg_stat_activity WHERE backend_xid IS NOT NULL AND usename IS NOT NULL
    ORDER BY xact_start LIMIT 5)";

class Handover {
 public:
  Handover(const ClusterConfig& config, std::string index_list, const HandoverOptions& options)
      : config_(config), index_list_(std::move(index_list)), options_(options) {}

  void run() {
    if (config_.mirror_count == 0 && execute_statement(kMirrorQuery) != Rows{{"t"}}) {
      // No shard can be handed over, but an earlier read may still use a drained node.
      const auto rows = execute_statement(fmt::format(kEmptyNodesQuery, index_list_));
      if (!rows || rows->empty()) return;
      index_list_ = rows->front()[0];
    }
    // The announcement would already cost the other shards a replica.
    for (const auto& row : list_guarded_shards()) {
      if (row[2] == "f") handle_last_replica(row[0]);
    }
    check_links();
    const auto is_complete = [&] {
      const auto rows = execute_statement(fmt::format(kAnnouncementQuery, index_list_));
      if (!rows) return !coordinator_.has_answered();
      return rows != Rows{{"f"}} &&
             (!options_.keeps_last_replicas || list_guarded_shards().empty());
    };
    if (wait_until(is_complete, options_.deadline)) return;
    // A follower stays listed only if its leader is not usable, as when it is being stopped too.
    const Rows remaining_shards = list_guarded_shards();
    for (const auto& row : remaining_shards) {
      if (row[1] == "f" || row[3] == "t") handle_last_replica(row[0]);
    }
    if (options_.keeps_transactions) {
      check_transactions(remaining_shards);
      if (remaining_shards.empty()) return;
    }
    fmt::print(stderr,
               "Not all shards were handed over in time. Their open transactions will fail, and "
               "those without another replica are unavailable until the next start.\n");
  }

 private:
  // With keeps_last_replicas, returns nullopt only if the coordinator is stopped, and throws if it
  // may run but gives no result. One that accepts no session still serves the open ones.
  std::optional<Rows> execute_statement(const std::string& statement) {
    std::optional<Rows> rows;
    const auto is_conclusive = [&] {
      rows = coordinator_.try_execute(statement);
      return rows || !options_.keeps_last_replicas || coordinator_.is_coordinator_stopped();
    };
    if (wait_until(is_conclusive, options_.deadline)) return rows;
    throw_error(
        "no node was stopped, because the coordinator did not tell whether it needs the node: {}\n"
        "Repeat the command when it answers, stop it first, or use --immediate.",
        absl::StripAsciiWhitespace(coordinator_.get_last_error()));
  }

  // Without keeps_last_replicas, the cluster is being shut down, which ends all transactions.
  void handle_last_replica(const std::string& shard) {
    options_.keeps_transactions = false;
    if (!options_.keeps_last_replicas) return;
    throw_error(
        "no node was stopped, because no other running node has a synchronized replica of shard "
        "{}; start the nodes that mpp.shards shows as stale, stop the coordinator first, or use "
        "--immediate",
        shard);
  }

  Rows list_guarded_shards() {
    if (!options_.keeps_last_replicas && !options_.keeps_transactions) return {};
    return execute_statement(fmt::format(kListedShardsQuery, index_list_)).value_or(Rows());
  }

  // Without the stopped nodes, no connected ones would have every shard.
  void check_links() {
    if (!options_.keeps_transactions) return;
    const Rows rows =
        execute_statement(fmt::format(kCutOffNodeQuery, index_list_)).value_or(Rows());
    if (rows.empty()) return;
    throw_error(
        "no node was stopped, because node \"{}\" would have to take over a shard, but cannot "
        "reach another data node; repair that link, or use --force",
        rows[0][0]);
  }

  // Throws if a transaction is in the way, and with keeps_last_replicas if any shard remains.
  void check_transactions(const Rows& remaining_shards) {
    check_links();
    if (remaining_shards.empty()) {
      if (execute_statement(fmt::format(kAnnouncementQuery, index_list_)) != Rows{{"f"}}) return;
      throw_error(
          "no node was stopped, because a statement or cursor that cannot move to other nodes "
          "still reads from it; let it end, or abort it with --force. See mpp.query_progress.");
    }
    std::string writers;
    for (const auto& row : execute_statement(kWritersQuery).value_or(Rows()))
      writers += "\n" + row[0];
    if (writers.empty()) {
      if (!options_.keeps_last_replicas) return;
      throw_error(
          "no node was stopped, because no other node has taken over shard {}; see mpp.shards and "
          "mpp.balance, or use --force",
          remaining_shards[0][0]);
    }
    throw_error(
        "no node was stopped, because a transaction that has written shard {} is still open; end "
        "it, or abort it with --force. The oldest writing transactions are:{}",
        remaining_shards[0][0], writers);
  }

  const ClusterConfig& config_;
  std::string index_list_;
  HandoverOptions options_;
  CoordinatorClient coordinator_{config_};
};

}  // namespace

void hand_over_shards(const ClusterConfig& config, const std::vector<Server>& servers,
                      const HandoverOptions& options) {
  const std::vector<size_t> indexes = list_data_indexes(servers);
  if (indexes.empty()) return;
  try {
    Handover(config, absl::StrJoin(indexes, ", "), options).run();
  } catch (const PasswordError& error) {
    if (config.mirror_count == 0 && !options.keeps_last_replicas) return;
    throw_error(
        "{}No node was stopped, because their shards cannot be handed over. Pass the current "
        "password with --config, or use --immediate.",
        error.what());
  }
}

}  // namespace mppctl
