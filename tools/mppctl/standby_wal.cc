#include "mppctl/standby_wal.h"

#include <algorithm>

#include "mppctl/connection.h"
#include "mppctl/replication.h"

namespace mppctl {
namespace {

constexpr int kConnectTimeoutSeconds = 1;
constexpr std::chrono::seconds kLocalReplayTimeout{5};

// A file's name begins with eight digits of its timeline.
constexpr char kOldestSegmentQuery[] =
    "SELECT min(substr(name, 9) COLLATE \"C\") FROM pg_ls_waldir() WHERE name ~ '^[0-9A-F]{24}$'";

bool has_wal_gap(Connection& standby, Connection& coordinator) {
  // A standby requests a stream once it has replayed its own files.
  const auto has_requested_stream = [&] {
    return standby.fetch_value("SELECT pg_last_wal_receive_lsn() IS NOT NULL") == "t";
  };
  if (!wait_until(has_requested_stream, Clock::now() + kLocalReplayTimeout)) return false;
  // Both positions increase, so this order cannot show a gap that does not exist.
  const std::string oldest_segment = coordinator.fetch_value(kOldestSegmentQuery);
  const std::string position =
      standby.fetch_value("SELECT greatest(pg_last_wal_receive_lsn(), pg_last_wal_replay_lsn())");
  return coordinator.fetch_value(fmt::format("SELECT substr(pg_walfile_name('{}'), 9)", position)) <
         oldest_segment;
}

}  // namespace

std::optional<Server> find_standby_with_wal_gap(const ClusterConfig& config,
                                                const std::vector<Server>& servers) {
  const auto server = std::ranges::find_if(servers, [](const Server& candidate) {
    return candidate.get_node().is_coordinator() && is_replica(candidate);
  });
  if (server == servers.end() || !config.has_standby()) return std::nullopt;
  try {
    Connection coordinator =
        connect_to_node(config, *config.find_partner(server->get_node()), kConnectTimeoutSeconds);
    Connection standby = connect_to_node(config, server->get_node(), kConnectTimeoutSeconds);
    // A node that is down may be the only one to know that the standby has the current disk.
    if (has_wal_gap(standby, coordinator) &&
        coordinator.fetch_value(
            "SELECT bool_and(state = 'up' OR is_drained AND state <> 'refused') FROM mpp.nodes") ==
            "t")
      return *server;
  } catch (const std::runtime_error&) {
    // The next start repeats the check.
  }
  return std::nullopt;
}

}  // namespace mppctl
