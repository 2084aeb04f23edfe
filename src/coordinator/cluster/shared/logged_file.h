#pragma once

// The coordinator's own files are relations in the directory "global" without a catalog entry.
// Every database can reach them, and PostgreSQL provides their WAL, checksums and backups.
// PostgreSQL reserves the numbers from 8000 to 9999 for its own development, and releases use none
// of them. Each function that reads a block throws kDataCorrupted if the block is missing, empty or
// an earlier version, although it has been written.

#include <absl/functional/function_ref.h>

#include <string>
#include <string_view>

#include "postgres/server.h"

extern "C" {
#include "common/relpath.h"
#include "storage/bufpage.h"
}

namespace mpp {

inline constexpr RelFileNumber kClusterFileNumber = 9876;
// Format version 1 used 9877.
inline constexpr RelFileNumber kLayoutFileNumber = 9880;
inline constexpr RelFileNumber kSnapshotFileNumber = 9882;
// Exists once the previous file has been created, so that its loss is detected.
inline constexpr RelFileNumber kSnapshotMarkerFileNumber = 9883;
// For each block of the files above, a WAL position that precedes the end of its last record.
inline constexpr RelFileNumber kBlockPositionFileNumber = 9884;

// Calls `update` with a locked copy of the block, which is created if `may_create` is set, and logs
// the changes if it returns true. Then calls `on_logged`, still with the lock. Neither may throw.
// Only the bytes below get_used_bytes() are stored. Needs a transaction, and throws Error.
void update_block(
    RelFileNumber file_number, BlockNumber block_number, bool may_create,
    absl::FunctionRef<bool(Page)> update, absl::FunctionRef<void()> on_logged = [] {});

// Includes the page header.
inline LocationIndex& get_used_bytes(Page page) {
  return reinterpret_cast<PageHeader>(page)->pd_lower;
}

// Relative to the data directory.
std::string get_logged_file_path(RelFileNumber file_number);

// Returns 0 if the file does not exist.
BlockNumber count_blocks(RelFileNumber file_number);

// Returns whether the block exists, or has been lost.
bool is_block_created(RelFileNumber file_number, BlockNumber block_number);

// `problem` completes "block N of file F is".
[[noreturn]] void throw_damaged_block(RelFileNumber file_number, BlockNumber block_number,
                                      std::string_view problem);

// These access the bytes after the page header. Block 0 reads as zeros until it has been written.
// A write does not depend on the previous content, which may be damaged.
std::string read_block(RelFileNumber file_number, BlockNumber block_number, size_t byte_count);
void write_block(RelFileNumber file_number, BlockNumber block_number, std::string_view bytes);

// A payload is a byte string of any length, whose location is stored in a header in block 0.
// Successive payloads alternate between the odd and the even blocks, so the one WAL record that
// changes the header replaces the whole payload.
struct PayloadLocation {
  static constexpr size_t kFixedFieldCount = 2;
  // 1 or 2; 0 if no payload is stored.
  BlockNumber first_block = 0;
  uint64_t byte_count = 0;
};

std::string read_payload(RelFileNumber file_number, PayloadLocation location);
// Leaves the payload at `current` intact. The caller then stores the result in the header.
PayloadLocation write_payload(RelFileNumber file_number, PayloadLocation current,
                              std::string_view bytes);
// Reads the blocks of the snapshot list, if there is one. Unlike the list's own functions, it works
// on a standby.
void verify_snapshot_file();
// Rewrites the damaged blocks of the position file and of the marker file, which no other function
// may access again. pg_basebackup would fail at their checksums. Needs a transaction.
void repair_auxiliary_files();
// Call if the header is empty. A header is flushed before the first payload is written, so a file
// with further blocks has lost block 0, and the function throws kDataCorrupted.
void check_file_has_no_payload(RelFileNumber file_number);

}  // namespace mpp
