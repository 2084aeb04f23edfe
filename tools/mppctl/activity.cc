#include "mppctl/activity.h"

#include "mppctl/connection.h"
#include "mppctl/standby.h"

namespace mppctl {
namespace {

// Neither query takes a lock on a user's table, so DDL cannot block them.
constexpr char kNodesQuery[] = R"(
    SELECT name, state, pg_size_pretty(stored_bytes), pg_size_pretty(retained_bytes),
           pg_size_pretty(backlog_bytes),
           CASE WHEN node IS NOT NULL THEN pg_size_pretty(coalesce(memory_bytes, 0)) END,
           CASE WHEN state <> 'up' THEN last_error END
    FROM mpp.nodes
    LEFT JOIN mpp.node_storage ON node = name
    LEFT JOIN (SELECT node AS name, sum(memory_bytes) AS memory_bytes
               FROM mpp.query_progress GROUP BY node) AS queries USING (name)
    ORDER BY node_index)";

constexpr char kSummaryQuery[] = R"(
    SELECT format('Queries: %s running, %s queued, %s suspended',
                  count(*) FILTER (WHERE state = 'running'),
                  count(*) FILTER (WHERE state = 'queued'),
                  count(*) FILTER (WHERE state = 'suspended'))
    FROM mpp.queries
    UNION ALL
    SELECT 'Prepared transactions: ' || count(DISTINCT gxid) ||
           coalesce(', oldest ' || date_trunc('second', clock_timestamp() - min(prepared_at)), '')
    FROM mpp.prepared_transactions
    UNION ALL
    SELECT format('Replicas: %s synchronized, %s behind or damaged',
                  count(*) FILTER (WHERE state = 'synchronized'),
                  count(*) FILTER (WHERE state NOT IN ('synchronized', 'obsolete')))
    FROM mpp.shards
    UNION ALL
    SELECT 'Sessions with snapshots: ' || count(DISTINCT pid) ||
           coalesce(', oldest ' || date_trunc('second', clock_timestamp() - min(xact_start)) ||
                    ' (pid ' || (array_agg(pid ORDER BY xact_start))[1] || ')', '')
    FROM mpp.live_snapshots
    WHERE pid <> pg_backend_pid())";

std::string query_activity(const NodeConfig& coordinator, const std::string& password) {
  Connection connection(coordinator, password, "postgres");
  connection.execute_statement("SET statement_timeout = '30s'");
  static constexpr char kRowFormat[] = "{:<14} {:<12} {:>10} {:>10} {:>10} {:>10}{}\n";
  std::string text =
      fmt::format(kRowFormat, "DATA NODE", "STATE", "STORED", "RETAINED", "BACKLOG", "MEMORY", "");
  for (const auto& row : connection.execute_statement(kNodesQuery)) {
    text += fmt::format(kRowFormat, row[0], row[1], row[2], row[3], row[4], row[5],
                        row[6].empty() ? "" : "  " + row[6]);
  }
  text += "\n";
  for (const auto& row : connection.execute_statement(kSummaryQuery)) text += row[0] + "\n";
  return text;
}

}  // namespace

std::string describe_activity(const std::vector<Server>& servers, const std::string& password) {
  for (const Server& server : servers) {
    if (!is_acting_coordinator(server) || server.get_status().state != "running") continue;
    try {
      return "\n" + query_activity(server.get_node(), password);
    } catch (const std::exception& error) {
      return fmt::format("\nThe cluster's activity is unavailable: {}\n", error.what());
    }
  }
  return "";
}

}  // namespace mppctl
