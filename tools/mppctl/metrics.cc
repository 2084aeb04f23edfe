// The commands for monitoring systems: `metrics` and `status --check`.

#include <algorithm>

#include "mppctl/archiver.h"
#include "mppctl/commands.h"
#include "mppctl/shards.h"

namespace mppctl {
namespace {

// No query below locks a user's table, so DDL cannot block it.
constexpr char kQueryPrefix[] = R"(
    SET statement_timeout = '30s';
    WITH copies AS (
        SELECT shard,
               count(*) FILTER (WHERE nodes.state = 'up' AND shards.state = 'synchronized') AS copy_count,
               bool_or(nodes.state = 'up' AND shards.state IN ('synchronized', 'damaged')) AS is_available
        FROM mpp.shards JOIN mpp.nodes ON name = node
        WHERE shards.state <> 'obsolete' GROUP BY shard))";

constexpr char kProblemQuery[] = R"(
    SELECT 'unavailable shards: ' || string_agg(shard::text, ', ' ORDER BY shard)
    FROM copies WHERE NOT is_available HAVING count(*) > 0
    UNION ALL
    SELECT format('data node "%s" is %s', name, state) FROM mpp.nodes
    WHERE state <> 'up' AND (NOT is_drained OR name IN (SELECT node FROM mpp.shards))
    UNION ALL
    SELECT unbalanced_shard_count || ' shards lack their planned replicas or leader' ||
           coalesce(': ' || last_error, '')
    FROM mpp.balance WHERE unbalanced_shard_count > 0
    UNION ALL
    SELECT 'the standby is not attached'
    WHERE {} AND NOT EXISTS (SELECT FROM mpp.standby WHERE state = 'attached'))";

struct Gauge {
  const char* name;
  const char* description;
  const char* expression;
};

// The gauges that one query reads.
struct GaugeGroup {
  const char* relation;
  // The column for the label "node", or NULL if the query has one row.
  const char* node_column;
  std::vector<Gauge> gauges;
};

std::vector<GaugeGroup> list_gauge_groups(bool has_standby) {
  std::vector<GaugeGroup> groups = {
      {"copies",
       "NULL",
       {{"unavailable_shards", "Shards without a usable replica.",
         "count(*) FILTER (WHERE NOT is_available)"},
        {"min_shard_copies", "Lowest number of synchronized replicas on running nodes.",
         "coalesce(min(copy_count), 0)"}}},
      {"mpp.balance",
       "NULL",
       {{"unbalanced_shards", "Shards without their planned replicas or leader.",
         "unbalanced_shard_count"}}},
      {"mpp.queries AS queries LEFT JOIN pg_stat_activity AS sessions USING (pid)",
       "NULL",
       {{"running_queries", "Admitted queries.",
         "count(*) FILTER (WHERE queries.state = 'running')"},
        {"queued_queries", "Queries that wait for admission.",
         "count(*) FILTER (WHERE queries.state = 'queued')"},
        {"oldest_queued_query_seconds", "Age of the oldest statement that waits for admission.",
         "coalesce(extract(epoch FROM clock_timestamp() - min(sessions.query_start) FILTER (WHERE "
         "queries.state = 'queued')), 0)"}}},
      {"mpp.nodes",
       "name",
       {{"node_up", "Whether the data node is connected.", "(state = 'up')::int"},
        {"node_free_disk_bytes", "Free space on the disk of the data node.", "free_disk_bytes"}}},
      {"mpp.node_storage",
       "node",
       {{"node_stored_bytes", "Size of the node's segments.", "stored_bytes"},
        {"node_retained_bytes", "Deleted rows that a snapshot may still see.", "retained_bytes"},
        {"node_backlog_bytes", "Segments that are due for compaction.", "backlog_bytes"}}}};
  if (has_standby) {
    groups.push_back({"mpp.standby",
                      "NULL",
                      {{"standby_attached", "Whether the standby can be promoted.",
                        "count(*) FILTER (WHERE state = 'attached')"}}});
  }
  return groups;
}

void print_gauge_header(const char* name, const char* description) {
  fmt::print("# HELP mpp_{0} {1}\n# TYPE mpp_{0} gauge\n", name, description);
}

// Returns false if the query has failed.
bool try_print_gauges(CoordinatorClient& coordinator, const GaugeGroup& group) {
  std::string columns = group.node_column;
  for (const Gauge& gauge : group.gauges) columns += fmt::format(", {}", gauge.expression);
  const std::optional<Rows> rows = coordinator.try_execute(
      fmt::format("{} SELECT {} FROM {}", kQueryPrefix, columns, group.relation));
  if (!rows) return false;
  for (size_t column_index = 1; const Gauge& gauge : group.gauges) {
    print_gauge_header(gauge.name, gauge.description);
    for (const auto& row : *rows) {
      if (row[column_index].empty()) continue;
      fmt::print("mpp_{}{} {}\n", gauge.name,
                 row[0].empty() ? "" : fmt::format("{{node={:?}}}", row[0]), row[column_index]);
    }
    ++column_index;
  }
  return true;
}

}  // namespace

void print_metrics(const Options& options) {
  const ClusterConfig config = update_node_list(read_stored_config(options), options);
  CoordinatorClient coordinator(config);
  bool is_complete = false;
  std::string reason;
  try {
    is_complete = std::ranges::all_of(
        list_gauge_groups(config.has_standby()),
        [&](const GaugeGroup& group) { return try_print_gauges(coordinator, group); });
    reason = coordinator.get_last_error();
  } catch (const PasswordError& error) {
    reason = error.what();
  }
  if (const auto archive = get_archive_status(config, get_cluster_directory(options));
      archive || is_complete) {
    print_gauge_header(
        "archive_lag_seconds",
        "Age of the newest restore point; Inf if unknown, and NaN without an archive.");
    fmt::print("mpp_archive_lag_seconds {}\n", !archive ? "NaN"
                                               : archive->lag_seconds
                                                   ? fmt::format("{:.1f}", *archive->lag_seconds)
                                                   : "+Inf");
  }
  if (!is_complete) fmt::print(stderr, "The metrics are incomplete: {}\n", reason);
  print_gauge_header("up", "Whether a coordinator has answered all queries for these metrics.");
  fmt::print("mpp_up {:d}\n", is_complete);
}

void check_health(const ClusterConfig& config, const fs::path& directory) {
  CoordinatorClient coordinator(config);
  const std::optional<Rows> rows =
      coordinator.try_execute(kQueryPrefix + fmt::format(kProblemQuery, config.has_standby()));
  if (!rows) throw_error("no coordinator answers: {}", coordinator.get_last_error());
  std::string problems;
  for (const auto& row : *rows) problems += "\n  " + row[0];
  if (const auto archive = get_archive_status(config, directory)) {
    if (archive->lag_seconds)
      fmt::print(stderr, "The archive lags by {:.0f} s.\n", *archive->lag_seconds);
    if (!archive->problem.empty()) problems += "\n  " + archive->problem;
  }
  if (!problems.empty()) throw_error("the cluster is not healthy:{}", problems);
}

}  // namespace mppctl
