#pragma once

// Upgrades a cluster of an earlier release. Every step is idempotent, and none removes a copy of
// the data before the coordinator reports that all shards have their replicas. docs/upgrade.md is
// its manual.

#include <vector>

#include "mppctl/commands.h"
#include "mppctl/connection.h"

namespace mppctl {

// Calls `visit` with a session in each database that has the extension. Throws for a database that
// allows no connections, unless `may_skip` is set.
// The database "postgres" is the first, so that monitoring works after a failure in another one.
void visit_databases(const ClusterConfig& config, const NodeConfig& node, bool may_skip,
                     const std::function<void(Connection&)>& visit);

// Throws if a server of this machine runs that another release has started, unless the two releases
// share a cluster version and `options.node_names` selects only other servers.
void check_running_releases(const ClusterConfig& stored, const fs::path& directory,
                            const Options& options);

// Returns whether this machine has a data directory or a mirror server of release 0.1.0.
bool is_format_upgrade_pending(const ClusterConfig& stored, const fs::path& directory);

// Creates the extension on a new server, or updates it in all databases of an older one.
void install_extension(const Server& server, const ClusterConfig& config,
                       const LaunchContext& context);

// Updates the extension on a coordinator of any host that was promoted during the upgrade of one
// server at a time, and so has not been started by "mppctl start".
void update_promoted_coordinator(const ClusterConfig& config, const NodeConfig& node,
                                 Clock::time_point deadline);

// Makes a stopped data node independent of the mirror that it streamed WAL to or from.
void remove_replication_state(const Server& server);

// Returns the mirror servers of release 0.1.0 whose directories are on this machine.
std::vector<Server> list_former_mirrors(const ClusterConfig& config, const fs::path& directory);

// Called when this machine's servers run. Returns false at once unless the cluster needs the
// upgrade.
bool finish_upgrade(ClusterConfig config, const fs::path& directory,
                    const std::optional<Server>& coordinator, const Options& options,
                    LaunchContext context);

// After an update of the coordinator's extension, converts the unlogged heap tables that
// distributed tables reference, and repairs relpages. Throws if a table cannot become logged. The
// next call repeats both steps unless both have succeeded.
void make_referenced_tables_logged(const ClusterConfig& config, const Server& server,
                                   const Options& options);

}  // namespace mppctl
