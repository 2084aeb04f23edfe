#pragma once

// An exported file records its export in an extended attribute, so that an import notices files of
// two exports, or of more nodes. No node could tell by the names, which may be on other disks.

#include <cstdint>
#include <optional>

namespace mpp {

inline constexpr char kExportStampName[] = "user.pg_mpp.export";

struct ExportStamp {
  static constexpr size_t kFixedFieldCount = 2;
  uint64_t export_id = 0;
  uint32_t file_count = 0;
};

// Called after the last write. Does nothing on a file system without extended attributes.
void write_export_stamp(int descriptor, const ExportStamp& stamp);

// Returns nullopt if the file has no stamp, or has been modified since it got one.
std::optional<ExportStamp> read_export_stamp(int descriptor);

}  // namespace mpp
