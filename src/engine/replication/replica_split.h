#pragma once

// Derives the images of new replicas from a local one. These functions need no lock.

#include <absl/functional/function_ref.h>

#include <set>

#include "engine/replica_protocol.h"
#include "storage/table/table_image.h"

namespace mpp {

// The rows of a source segment that belong to a new replica.
struct SegmentPart {
  // Has those rows in the same order. Null if there are none.
  std::shared_ptr<const StoredSegment> stored;
  // In the source segment.
  PositionSet positions;
  // See TableDivision::row_digests.
  uint64_t row_digest = 0;
};
using SegmentParts = std::vector<SegmentPart>;
using SharedSegmentParts = std::shared_ptr<const SegmentParts>;

// Returns the result of an earlier call with the same key, or else that of the function.
using SegmentPartCache = absl::FunctionRef<SharedSegmentParts(
    const std::string& key, absl::FunctionRef<SharedSegmentParts()> make_parts)>;

struct SplitImages {
  // One for each part.
  std::vector<ReplicaImage> images;
  std::vector<TableDivision> divisions;
  // The size of the source segments that were not in the cache.
  uint64_t byte_count = 0;
  // Of the tables that were divided by hash.
  std::vector<StorageDistribution> distributions;
};

// Reads the segments that are not in `cache`, and may write files. Calls `before_rewrite` with the
// current SplitImages::byte_count before each. Throws Error.
SplitImages split_image(const ReplicaImage& source, const SplitReplica& request,
                        const SegmentBuilder& builder, SegmentPartCache cache,
                        absl::FunctionRef<void(uint64_t)> before_rewrite);

// Removes the segments that a split cannot read from `source`, and adjusts `request` so that it
// divides the others as before.
void omit_damaged_segments(ReplicaImage& source, SplitReplica& request,
                           const std::set<std::string>& damaged_file_names);

// Repeats request.splits on the image of their source, and returns the part that is the recovered
// shard. Throws Error.
ReplicaImage extract_recovered_image(ReplicaImage source, const RecoverReplica& request,
                                     const SegmentBuilder& builder, SegmentPartCache cache);

// Returns the stamps of the rows at `positions`, renumbered from 0.
RowVersions select_versions(const RowVersions& source, uint32_t source_row_count,
                            const PositionSet& positions);

struct UpgradedImages {
  ReplicaImage hashed;
  ReplicaImage replicated;
};

// Separates the tables of kVersion1Replica, and adds the distribution columns to their segments.
UpgradedImages upgrade_image(ReplicaImage source, std::span<const StorageDistribution> storages);

}  // namespace mpp
