#pragma once

#include <optional>
#include <vector>

#include "storage/schema.h"
#include "transaction/snapshot.h"

namespace mpp {

// The entries of a stream of the change log from `first` up to, but not including, `end`.
struct SequenceRange {
  uint64_t first = 0;
  uint64_t end = 0;

  [[nodiscard]] bool contains(uint64_t sequence) const {
    return first <= sequence && sequence < end;
  }
  auto operator<=>(const SequenceRange&) const = default;
};

// Entries of the change log; see engine/change_log/README.md.
struct LogSelection {
  uint64_t stream_id = 0;
  // Ascending and disjoint.
  std::vector<SequenceRange> ranges;
  // Of all those entries.
  uint64_t row_count = 0;

  [[nodiscard]] SequenceRange get_bounds() const {
    return ranges.empty() ? SequenceRange()
                          : SequenceRange{ranges.front().first, ranges.back().end};
  }
  auto operator<=>(const LogSelection&) const = default;
};

// Selects the row versions that a scan reads. The default is those that the statement sees. Both
// snapshots must be covered on the nodes, and contain none of the statement's uncommitted writes.
struct VersionRange {
  // If set, the scan is a change scan: it reads the rows that exactly one of the two snapshots
  // sees; see kChangeSignColumn. The other snapshot must be at or after this one.
  std::optional<DistributedSnapshot> from_snapshot;
  // Replaces the statement's snapshot.
  std::optional<DistributedSnapshot> to_snapshot;
  // Makes a change scan a log scan: one node reads the changes of all shards from these entries.
  std::optional<LogSelection> log_selection;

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
