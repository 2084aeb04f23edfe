#pragma once

// Inspects the coordinator's WAL in a backup.

#include "mppctl/files.h"

namespace mppctl {

// Returns whether recovery will replay a record that the pg_waldump option `filter` selects.
bool has_wal_record(const fs::path& coordinator_directory, const std::string& filter);

// Throws if the WAL ends before the consistent point, or creates a tablespace. Recovery would write
// to the original's directory of that tablespace.
void check_backup_wal(const fs::path& coordinator_directory);

}  // namespace mppctl
