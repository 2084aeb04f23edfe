#pragma once

// A cluster version names a set of fields, variant alternatives, enumerators and encodings, on the
// wire and on disk. A writer uses none that is newer than the cluster's active version.
// docs/format.md has the rules.

#include <cstdint>
#include <string_view>

#include "common/error.h"

namespace mpp {

// The cluster versions under which a server can run. Both bounds are inclusive.
struct ClusterVersionRange {
  static constexpr size_t kFixedFieldCount = 2;
  uint32_t min = 0;
  uint32_t max = 0;

  [[nodiscard]] bool contains(uint32_t version) const { return min <= version && version <= max; }
  [[nodiscard]] bool overlaps(ClusterVersionRange other) const {
    return min <= other.max && other.min <= max;
  }
};

// A release that extends any format raises `max`. Release 0.3.0 has version 6, 0.3.1 adds 7, and
// 0.4.0 adds 8.
inline constexpr ClusterVersionRange kSupportedVersions = {6, 8};
// From this version on, data nodes learn of key updates, and store OriginStampRecords.
inline constexpr uint32_t kOriginStampVersion = 7;
// From this version on, a check of a disk can ask a data node which further nodes it knows.
inline constexpr uint32_t kFurtherNodesVersion = 7;
// From this version on, a coordinator reports which run of its standby it has accepted.
inline constexpr uint32_t kAcceptedStandbyVersion = 7;
// CopyScanOperator::reads_parts.
inline constexpr uint32_t kInputPartVersion = 8;

// Throws Error if `source`, which was written under `stored_version`, is too new for `versions`.
inline void check_stored_version(std::string_view source, uint32_t stored_version,
                                 ClusterVersionRange versions) {
  if (stored_version <= versions.max) return;
  throw_error(sqlstate::kFeatureNotSupported,
              "{} has cluster version {}, but this release supports at most version {}", source,
              stored_version, versions.max);
}

}  // namespace mpp
