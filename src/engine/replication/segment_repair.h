#pragma once

// Replicas merge their segments separately, so the rows of a damaged file may be intact on another
// node in files with other content keys. A committed row version is immutable, and its row id is
// never reused, so any replica of the shard can supply it, even a stale one.

#include "engine/replication/replica_split.h"

namespace mpp {

// Verifies the segment's file, and reports any damage. Returns false if it has no file.
bool is_file_intact(const SegmentFiles& files, const StoredSegment& stored);

// Returns the row id at each position of a damaged segment, or nothing if they cannot be read.
std::vector<RowId> salvage_row_ids(const SegmentFiles& files, const StoredSegment& stored);

// Builds a segment of those of `row_ids` that `table` has in readable segments, in the same order.
// SegmentPart::positions are their indexes in `row_ids`. Throws Error if it cannot be written.
SegmentPart rebuild_segment(std::span<const RowId> row_ids, const SegmentMetadata& metadata,
                            const TableImage& table, const SegmentBuilder& builder);

}  // namespace mpp
