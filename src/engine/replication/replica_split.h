#pragma once

// Derives the images of new replicas from a local one. These functions need no lock.

#include <absl/functional/function_ref.h>

#include <set>

#include "engine/replica_protocol.h"
#include "storage/table/table_image.h"

namespace mpp {

// A division by origin keeps runs of this many consecutive origins together, which take less space
// than alternating ones.
inline constexpr RowId kRoundRobinRunLength = 64;

// Returns the index of the part to which a division by origin assigns a row.
size_t find_part_by_origin(RowId origin, std::span<const SplitPart> parts);
// Returns the index of the part of splits[index] that is the next split's source, or `shard_id`.
size_t find_next_part(std::span<const SplitReplica> splits, size_t index, ShardId shard_id);

// The rows of a source segment that belong to a new replica.
struct SegmentPart {
  // Has those rows in the same order. Null if there are none.
  std::shared_ptr<const StoredSegment> stored;
  // In the source segment.
  PositionSet positions;
  // See TableDivision::row_digests.
  uint64_t row_digest = 0;
  // Of the deleted versions that a snapshot may see.
  RowLocks::OriginSet deleted_origins;
  // Of the versions that may have replaced such a one, and are live or have moved.
  RowLocks::OriginSet successor_origins;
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

// Returns all stored columns of the rows at the ascending `positions`. Throws Error.
NumberedRows read_stored_rows(const StoredSegment& stored, std::span<const uint32_t> positions);

// For a division in which the next version of a deleted row may be in any other part. A writer that
// took such a row for deleted would lose its update.
RowVersions mark_deletions_as_moves(const RowVersions& source);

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
