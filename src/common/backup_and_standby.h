#pragma once

// Names on which mppctl and the servers agree. Files are relative to a data directory.

#include <cstdint>

namespace mpp {

// Holds a data node's segment files.
inline constexpr char kSegmentDirectory[] = "mpp_segments";

// Exists on a coordinator whose standby has been promoted.
inline constexpr char kSupersededFileName[] = "mpp_superseded";

// A binary COPY of the record table, which a data node loads when it creates the table.
inline constexpr char kRestoredRecordsFileName[] = "mpp_restored_records";

// Makes the coordinator use the servers that are restored, whichever were the primaries before.
inline constexpr char kResetRolesFileName[] = "mpp_reset_mirror_roles";

// While a session of a data node holds this advisory lock, the engine removes no segment file.
inline constexpr uint32_t kFileRetentionLockKey = 0x6d7070;

}  // namespace mpp
