#pragma once

// Inspects the coordinator's files of src/coordinator/cluster/shared/logged_file.h. pg_basebackup
// copies an empty or outdated block without an error, and the copy then refuses all work.

#include "mppctl/connection.h"
#include "mppctl/files.h"

namespace mppctl {

// For a file whose block 0 has a format version and the location of a payload.
uint32_t read_format_version(std::string_view file_bytes);
std::string read_payload(std::string_view file_bytes);

enum class SnapshotListCheck { kRequired, kSkipped };

// These throw if a block that a start needs is missing, empty or an earlier version.
// `data_directory` is the output of pg_basebackup.
void check_copied_coordinator_files(
    const fs::path& data_directory,
    SnapshotListCheck snapshot_check = SnapshotListCheck::kRequired);
void check_coordinator_files(Connection& coordinator);

}  // namespace mppctl
