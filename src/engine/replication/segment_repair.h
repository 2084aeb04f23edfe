#pragma once

// Replicas merge their segments separately, so the rows of a damaged file may be intact on another
// node in files with other content keys. A committed row version is immutable, and its row id is
// never reused, so any replica of the shard can supply it, even a stale one.

#include "engine/replication/replica_split.h"
#include "engine/replication/replication_environment.h"

namespace mpp {

// Verifies the segment's file, and reports any damage. Returns false if it has no file.
bool is_file_intact(const SegmentFiles& files, const StoredSegment& stored);

// Returns the row id at each position of a damaged segment, or nothing if they cannot be read.
std::vector<RowId> salvage_row_ids(const SegmentFiles& files, const StoredSegment& stored);

// Release 0.2.0 could give one content key to the differing parts of a split, so equal keys need
// this check too.
bool have_same_row_range(const SegmentMetadata& first, const SegmentMetadata& second);

struct RepairResult {
  SegmentPart part;
  // Set if a source has failed for another reason than damage, so that it may have further rows.
  std::optional<ErrorInfo> source_error;
};

// Returns a local copy of the damaged segment: a file of `sources` with the same content key, or
// else those of `row_ids` that they have, in the same order. SegmentPart::positions are the indexes
// of the found rows, and SegmentPart::stored is null if there are none. Throws Error if the result
// cannot be written.
RepairResult repair_segment(const ReplicationEnvironment& environment,
                            std::span<const RepairSource> sources, StorageId storage_id,
                            const SegmentReference& damaged, std::span<const RowId> row_ids);

// Adds the segments of a local table that may have rows of `damaged` to the SalvagedFiles, except
// `damaged` itself.
void salvage_overlapping_segments(const ReplicationEnvironment& environment, TableId table_id,
                                  const SegmentMetadata& damaged);

}  // namespace mpp
