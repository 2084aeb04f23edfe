#include "mppctl/handover.h"

#include <absl/strings/str_join.h>

#include "mppctl/shards.h"

namespace mppctl {
namespace {

// This host's stored configuration may be older than the cluster's mirrors.
constexpr char kMirrorQuery[] = R"(
    SELECT bool_and(replica_count > 1) FROM (
        SELECT count(*) AS replica_count FROM mpp.shards
        WHERE shard >= 0 AND state <> 'obsolete' GROUP BY shard))";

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

constexpr char kWritersQuery[] = R"(
    SELECT format('  pid %s, user %I, database %I: %s, open for %s', pid, usename, datname, state,
                  date_trunc('second', now() - xact_start))
    FROM pg_stat_activity WHERE backend_xid IS NOT NULL AND usename IS NOT NULL
    ORDER BY xact_start LIMIT 5)";

[[noreturn]] void refuse_stop(const std::string& shard) {
  throw_error(
      "no node was stopped, because no other running node has a synchronized replica of shard {}; "
      "start the nodes that mpp.shards shows as stale, stop the coordinator first, or use "
      "--immediate",
      shard);
}

void run_handover(const ClusterConfig& config, const std::string& index_list,
                  const HandoverOptions& options) {
  CoordinatorClient coordinator(config);
  // A coordinator that is only slow still serves reads that need the nodes.
  const auto try_execute = [&](const std::string& statement) {
    for (;;) {
      std::optional<Rows> rows = coordinator.try_execute(statement);
      if (!options.keeps_last_replicas || coordinator.has_answered() ||
          !coordinator.has_timed_out() || Clock::now() >= options.deadline)
        return rows;
    }
  };
  if (config.mirror_count == 0 && coordinator.try_execute(kMirrorQuery) != Rows{{"t"}}) return;
  const auto list_guarded_shards = [&] {
    if (!options.keeps_last_replicas) return Rows();
    return try_execute(fmt::format(kListedShardsQuery, index_list)).value_or(Rows());
  };
  // The announcement would already cost the other shards a replica.
  for (const auto& row : list_guarded_shards()) {
    if (row[2] == "f") refuse_stop(row[0]);
  }
  const auto is_complete = [&] {
    const auto rows = try_execute(fmt::format(kAnnouncementQuery, index_list));
    return rows ? rows != Rows{{"f"}} && list_guarded_shards().empty()
                : !coordinator.has_answered();
  };
  if (wait_until(is_complete, options.deadline)) return;
  // A follower stays listed only if its leader is not usable, as when it is being stopped too.
  const Rows remaining_shards = list_guarded_shards();
  for (const auto& row : remaining_shards) {
    if (row[1] == "f" || row[3] == "t") refuse_stop(row[0]);
  }
  if (options.keeps_writers && !remaining_shards.empty()) {
    std::string writers;
    for (const auto& row : try_execute(kWritersQuery).value_or(Rows())) writers += "\n" + row[0];
    throw_error(
        "no node was stopped, because a transaction that has written shard {} is still open; end "
        "it, or abort it with --force. The oldest writing transactions are:{}",
        remaining_shards[0][0], writers);
  }
  fmt::print(stderr,
             "Not all shards were handed over in time. Their open transactions will fail, and "
             "those without another replica are unavailable until the next start.\n");
}

}  // namespace

void hand_over_shards(const ClusterConfig& config, const std::vector<Server>& servers,
                      const HandoverOptions& options) {
  const std::vector<size_t> indexes = list_data_indexes(servers);
  if (indexes.empty()) return;
  try {
    run_handover(config, absl::StrJoin(indexes, ", "), options);
  } catch (const PasswordError& error) {
    if (config.mirror_count == 0) return;
    throw_error(
        "{}No node was stopped, because their shards cannot be handed over. Pass the current "
        "password with --config, or use --immediate.",
        error.what());
  }
}

}  // namespace mppctl
