#pragma once

// The coordinator's own files are relations in the directory "global" without a catalog entry.
// Every database can reach them, and PostgreSQL provides their WAL, checksums and backups.
// PostgreSQL reserves the numbers from 8000 to 9999 for its own development, and releases use none
// of them.

#include <absl/functional/function_ref.h>

#include "postgres/server.h"

extern "C" {
#include "common/relpath.h"
#include "storage/bufpage.h"
}

namespace mpp {

inline constexpr RelFileNumber kClusterFileNumber = 9876;
// Format version 1 used 9877.
inline constexpr RelFileNumber kLayoutFileNumber = 9880;

// Calls `update` with a locked copy of the block, which is created if necessary, and logs the
// changes if it returns true. Then calls `on_logged`, still with the lock. Neither may throw. Only
// the bytes below get_used_bytes() are stored. Needs a transaction, and throws PostgresError.
void update_block(
    RelFileNumber file_number, BlockNumber block_number, bool may_create,
    absl::FunctionRef<bool(Page)> update, absl::FunctionRef<void()> on_logged = [] {});

// Includes the page header.
inline LocationIndex& get_used_bytes(Page page) {
  return reinterpret_cast<PageHeader>(page)->pd_lower;
}

}  // namespace mpp
