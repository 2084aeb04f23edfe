#pragma once

// Streaming replication between the servers of a cluster. Both ends prove over TLS that they know
// the cluster secret, so no password is involved.

#include <string>

#include "mppctl/server.h"

namespace mppctl {

// A server whose data directory has this file starts as a replica.
inline constexpr char kStandbySignalName[] = "standby.signal";
// A server has at most one replica.
inline constexpr char kSlotName[] = "mpp_replica";

inline bool is_replica(const Server& server) {
  return fs::exists(server.get_data_directory() / kStandbySignalName);
}

// Returns the settings with which a server uses the files of write_replication_credentials().
Settings make_tls_settings();

// Returns the settings with which a server accepts replication connections and, while it is a
// replica, follows `partner`. Its application_name there is `node.name`.
Settings make_replication_settings(const NodeConfig& node, const NodeConfig& partner);

// Writes a new certificate for `host_names` into `directory`. If that is a data directory, also
// lets the holders of such certificates replicate from its server.
void write_replication_credentials(const fs::path& directory, const std::string& secret,
                                   std::optional<Account> account,
                                   const std::vector<std::string>& host_names = {});
void remove_replication_credentials(const fs::path& directory);

// Returns a libpq connection string for `source`. It holds no secret. The credentials are in
// `credential_directory`, by default the working directory.
std::string make_replication_connection_string(const NodeConfig& source,
                                               const fs::path& credential_directory = ".");

// Makes `source` retain WAL for the replica from now on, and forgets the replica's earlier
// position. The credentials in the replica's data directory are not needed.
void reset_replication_slot(const Server& replica, const NodeConfig& source,
                            const std::string& secret, const std::string& slot_name = kSlotName);

// Replaces the data directory of the stopped server by a base backup of `source` that starts as a
// replica. The old directory is removed only once the copy is complete and synced. The caller must
// then write the server's own settings. For `name_suffix`, see kReplicaNameSuffixFileName.
void create_replica(const Server& replica, const NodeConfig& source, const std::string& secret,
                    const LaunchContext& context, const std::string& name_suffix = {});

}  // namespace mppctl
