#pragma once

// The steps of a backup after its manifest, which a repeated command can take too.

#include "mppctl/backup_files.h"
#include "mppctl/connection.h"

namespace mppctl {

// Marks the directory of an unfinished backup, and is locked while mppctl writes it.
inline constexpr char kUnfinishedMarkerName[] = "unfinished_backup";

// Returns the owner of `path` if this process is root.
std::optional<Account> find_owner_account(const fs::path& path);

// The backend of a killed backup may still be writing to `part_directory` on `node`. Ends that
// backend, waits for its exit, and keeps the lock for the session.
void lock_part_directory(Connection& node, const fs::path& part_directory);

// Throws if a file that an earlier command wrote on this machine differs from the manifest.
void verify_local_files(const fs::path& output_directory, const Manifest& manifest,
                        bool are_parts_on_nodes);

// Checks that the parts on the nodes still have their files, gives each a copy of the manifest, and
// removes the marker.
void finish_backup(const ClusterConfig& config, const fs::path& output_directory,
                   const Manifest& manifest, bool are_parts_on_nodes);

}  // namespace mppctl
