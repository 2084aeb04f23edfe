#pragma once

// Compares the WAL of two servers by content. Positions cannot show that one has all WAL of the
// other, because an old copy of a disk writes different records at the same positions. Functions
// throw PostgresError.

#include <cstdint>

namespace mpp {

// Identifies a WAL record. Its checksum covers its content and the position of its predecessor.
struct WalFingerprint {
  // The start of the record, or 0 for none.
  uint64_t position = 0;
  uint32_t checksum = 0;
};

// For a server in recovery.
WalFingerprint find_last_replayed_record();
// For a server that is not in recovery. A record that precedes all WAL files counts as present.
bool has_wal_record(WalFingerprint fingerprint);

}  // namespace mpp
