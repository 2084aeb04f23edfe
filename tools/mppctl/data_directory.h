#pragma once

#include <string>
#include <vector>

#include "common/backup_and_standby.h"
#include "mppctl/server.h"

namespace mppctl {

// Holds the settings of mppctl; postgresql.conf includes it.
inline constexpr char kSettingsFileName[] = "mpp.conf";
using mpp::kExtensionMarkerName;
inline constexpr char kRestoreExtension[] = ".restore";
// Marks a data directory or a file that is being written.
inline constexpr char kStagingExtension[] = ".tmp";
// The coordinator's stored node list and shard map, since release 0.2.0.
inline constexpr char kLayoutFilePath[] = "global/9880";

// Returns the directory in which a restore collects the server's files. It remains if the command
// is killed, and the next restore replaces it.
fs::path get_restore_directory(const Server& server);

// Does nothing without an account, and does not follow a symbolic link.
void set_owner(const fs::path& path, std::optional<Account> account);

// Writes the settings and the credentials of a stopped server.
void configure_server(const ClusterConfig& config, const Server& server,
                      const LaunchContext& context);

// Gives a coordinator or standby, which may be running, what may show that it lacks a resize.
void write_resize_evidence(const Server& server, const LaunchContext& context);

// As compute_settings(), with the replica name that is stored in the data directory.
Settings compute_server_settings(const ClusterConfig& config, const Server& server,
                                 const LaunchContext& context);

// Overrides a setting until the next start. The running server must then reload its files.
void append_setting(const Server& server, const std::string& name, const std::string& value);

// Creates the data directories that are absent or empty, by copying the result of one initdb. An
// interruption leaves no partial directory.
void create_data_directories(const std::vector<Server>& servers, const LaunchContext& context,
                             const std::string& password, bool is_durable);

}  // namespace mppctl
