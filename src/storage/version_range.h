#pragma once

#include <optional>

#include "storage/schema.h"
#include "transaction/snapshot.h"

namespace mpp {

// Selects the row versions that a scan reads. The default is those that the statement sees. Both
// snapshots must be covered on the nodes, and contain none of the statement's uncommitted writes.
struct VersionRange {
  // If set, the scan is a change scan: it reads the rows that exactly one of the two snapshots
  // sees; see kChangeSignColumn. The other snapshot must be at or after this one.
  std::optional<DistributedSnapshot> from_snapshot;
  // Replaces the statement's snapshot.
  std::optional<DistributedSnapshot> to_snapshot;

  [[nodiscard]] bool is_current() const { return !from_snapshot && !to_snapshot; }
  auto operator<=>(const VersionRange&) const = default;
};

// Identifies the input of a scan within one statement.
struct CaptureKey {
  StorageId storage_id = 0;
  VersionRange versions;

  auto operator<=>(const CaptureKey&) const = default;
};

}  // namespace mpp
