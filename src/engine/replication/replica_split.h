#pragma once

// Derives the images of new replicas from a local one. These functions need no lock.

#include <absl/functional/function_ref.h>

#include "engine/replica_protocol.h"
#include "storage/table/table_image.h"

namespace mpp {

// For each part of a split: the positions of its rows in the source segment, and a segment that has
// those rows in the same order, or null if there are none.
using SegmentParts = std::vector<SegmentRows>;

// Reads the whole segment, and may write files. Throws Error.
SegmentParts split_segment(const StoredSegment& source, StorageId storage_id,
                           std::span<const SplitPart> parts, const SegmentBuilder& builder);

// Returns one image for each of `part_count` parts. `get_parts` returns split_segment().
std::vector<ReplicaImage> split_image(
    const ReplicaImage& source, size_t part_count,
    absl::FunctionRef<std::shared_ptr<const SegmentParts>(const StoredSegment&, StorageId)>
        get_parts);

struct UpgradedImages {
  ReplicaImage hashed;
  ReplicaImage replicated;
};

// Separates the tables of kVersion1Replica, and adds the distribution columns to their segments.
UpgradedImages upgrade_image(ReplicaImage source, std::span<const StorageDistribution> storages);

}  // namespace mpp
