#include "mppctl/standby_wal.h"

#include <algorithm>

#include "mppctl/connection.h"
#include "mppctl/replication.h"

namespace mppctl {
namespace {

constexpr int kConnectTimeoutSeconds = 5;

// A file's name begins with eight digits of its timeline.
constexpr char kOldestSegmentQuery[] =
    "SELECT min(substr(name, 9) COLLATE \"C\") FROM pg_ls_waldir() WHERE name ~ '^[0-9A-F]{24}$'";

bool has_wal_gap(Connection& standby, Connection& coordinator, Clock::time_point deadline) {
  // A standby requests a stream once it has replayed its own files.
  std::string has_requested_stream;
  const auto has_local_replay_ended = [&] {
    has_requested_stream = standby.fetch_value(
        "SELECT CASE WHEN NOT pg_is_in_recovery() THEN false "
        "WHEN pg_last_wal_receive_lsn() IS NOT NULL THEN true "
        "WHEN pg_is_wal_replay_paused() THEN false END");
    return !has_requested_stream.empty();
  };
  if (!wait_until(has_local_replay_ended, deadline) || has_requested_stream != "t") return false;
  // Both positions increase, so this order cannot show a gap that does not exist.
  const std::string oldest_segment = coordinator.fetch_value(kOldestSegmentQuery);
  const std::string position =
      standby.fetch_value("SELECT greatest(pg_last_wal_receive_lsn(), pg_last_wal_replay_lsn())");
  return coordinator.fetch_value(fmt::format("SELECT substr(pg_walfile_name('{}'), 9)", position)) <
         oldest_segment;
}

// A node that is down may be the only one to know that the standby has the current disk. A refused
// node, even a drained one, would stop the copy only after the standby's detachment.
bool do_nodes_accept_coordinator(Connection& coordinator, Clock::time_point deadline) {
  std::vector<std::vector<std::string>> states;
  const auto are_all_contacted = [&] {
    states = coordinator.execute_statement(
        "SELECT DISTINCT state FROM mpp.nodes "
        "WHERE state = 'refused' OR (state <> 'up' AND NOT is_drained)");
    return states.size() != 1 || states[0][0] != "connecting";
  };
  return wait_until(are_all_contacted, deadline) && states.empty();
}

}  // namespace

std::optional<Server> find_standby_with_wal_gap(const ClusterConfig& config,
                                                const std::vector<Server>& servers,
                                                Clock::time_point deadline) {
  const auto server = std::ranges::find_if(servers, [](const Server& candidate) {
    return candidate.get_node().is_coordinator() && is_replica(candidate);
  });
  if (server == servers.end() || !config.has_standby()) return std::nullopt;
  try {
    Connection coordinator =
        connect_to_node(config, *config.find_partner(server->get_node()), kConnectTimeoutSeconds);
    Connection standby = connect_to_node(config, server->get_node(), kConnectTimeoutSeconds);
    if (!has_wal_gap(standby, coordinator, deadline)) return std::nullopt;
    if (do_nodes_accept_coordinator(coordinator, deadline)) return *server;
    fmt::print(stderr,
               "mppctl: warning: standby \"{}\" needs WAL that its coordinator has removed; repeat "
               "the start when no data node is down or refused\n",
               server->get_node().name);
  } catch (const std::runtime_error&) {
    // The next start repeats the check.
  }
  return std::nullopt;
}

}  // namespace mppctl
