#pragma once

// Continuous archiving: a process beside the coordinator, and another beside its standby, of which
// the one whose server acts as the coordinator adds a restore point at each interval.

#include "mppctl/commands.h"

namespace mppctl {

// Replaces this machine's archiver by one for the stored configuration, if that has an archive.
// Stores the keys of the environment for it.
void restart_archiver(const Options& options);
void stop_archiver(const fs::path& directory);

struct ArchiveStatus {
  // The age of the newest restore point, if that is known.
  std::optional<double> lag_seconds;
  // Empty if the archive is healthy.
  std::string problem;
};

// Returns nullopt without an archive, and on a machine of only data nodes that has no keys for it.
std::optional<ArchiveStatus> get_archive_status(const ClusterConfig& config,
                                                const fs::path& directory);

}  // namespace mppctl
