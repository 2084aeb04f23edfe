#pragma once

// The coordinator and its standby. Either server may act in either role; a data directory with
// standby.signal is the standby's.

#include <optional>
#include <vector>

#include "mppctl/commands.h"

namespace mppctl {

// Appends a standby on the coordinator's host, with the first port above all others.
void add_local_standby(ClusterConfig& config);

// For a server of the coordinator's pair: kCoordinator if it acts as one, else kStandby.
Role get_coordinator_role(const Server& server);
bool is_acting_coordinator(const Server& server);
// Returns whether the coordinator is being replaced by its standby, or has been.
bool wait_until_superseded(const ClusterConfig& config, const Server& server);
// Returns whether the server is a standby that is stopped, or whose coordinator does not answer.
bool is_disconnected_standby(const ClusterConfig& config, const Server& server);

// Returns the running server of this machine that acts as the coordinator.
std::optional<Server> find_local_coordinator(const ClusterConfig& config,
                                             const fs::path& directory);
// The same among `servers`.
std::optional<Server> find_running_coordinator(const std::vector<Server>& servers);

// Removes from `servers` those that `start` must not create or start in the usual way: a replaced
// coordinator, and a standby that is not attached yet. Returns the latter.
std::optional<Server> extract_unattached_standby(const ClusterConfig& config,
                                                 const fs::path& directory, const Options& options,
                                                 std::vector<Server>& servers);

// Copies the coordinator to the server, and returns when every acknowledged commit is on both.
void create_standby(const ClusterConfig& config, const Server& server, const LaunchContext& context,
                    bool is_forced);

// Lets the coordinator among the started `servers` use the data nodes although most of them have
// not confirmed its disk.
void confirm_coordinator_disk(const ClusterConfig& config, const std::vector<Server>& servers);

// Waits until the data nodes have checked the disk of a started coordinator that has a partner. It
// refuses statements before that.
void wait_for_disk_check(const ClusterConfig& config, const Server& server,
                         Clock::time_point deadline);

// If one of the started `servers` is a standby, waits briefly until its coordinator has attached it
// again, and warns otherwise.
void wait_for_attachment(const ClusterConfig& config, const std::vector<Server>& servers,
                         Clock::time_point deadline);

// Makes the coordinator in the data directory, which is not running, commit without a standby.
void clear_standby_requirement(const fs::path& data_directory);

}  // namespace mppctl
