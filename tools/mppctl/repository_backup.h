#pragma once

#include "mppctl/commands.h"
#include "mppctl/repository_upload.h"

namespace mppctl {

// In the coordinator's data directory. `restore` gives it a new random content.
inline constexpr char kRestoreIdFileName[] = "mpp_restore_id";

// Returns the configuration with all nodes that may have replicas.
ClusterConfig read_backup_config(const Options& options);

// Takes a backup whose segments go to `upload`, and whose other files go to `staging_directory`.
// `lock` is inherited by the programs that write there. Defined in backup.cc.
Manifest stage_backup(const ClusterConfig& config, const Options& options,
                      const NodeConfig& coordinator, const fs::path& staging_directory,
                      const FileDescriptor& lock, RepositoryUpload& upload);

// Adds a point to the repository. `work_directory` is private to one series of backups, and
// `last_point` is as for RepositoryUpload.
RestorePoint upload_backup(ClusterConfig config, const Options& options, const Server& coordinator,
                           const Repository& repository, const fs::path& work_directory,
                           std::optional<RestorePoint> last_point);

// The command `backup` for a URL.
void back_up_to_url(const ClusterConfig& config, const Options& options, const Server& coordinator);

}  // namespace mppctl
