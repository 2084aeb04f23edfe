#pragma once

// Bounds the distinct keys of a segment, so that a group-join's arrays fit the CPU's cache and its
// blocks are worth storing. A table opts in by having its one distribution column as a later sort
// column. Compaction then turns consecutive segments into as many with all their dates, each for
// one range of the keys' hashes.

#include <optional>
#include <vector>

#include "storage/column_bounds.h"
#include "storage/table/records.h"

namespace mpp {

// One division has this many inputs and ranges.
inline constexpr size_t kKeyRangeCount = 8;

// Returns the key of a table that has opted in.
std::optional<ColumnNumber> find_divisible_key(const SegmentDesign& design);

// Counts a sample of the values, so a result below a few hundred is vague.
size_t estimate_key_count(const Vector& keys);
// Returns the entries for SegmentMetadata::column_bounds that the next two functions read. They
// name no stored column. `keys` is in the order of the segment.
std::vector<ColumnBounds> describe_keys(const Vector& keys);
// Returns a range that contains the hashes of the segment's keys. It is the same for all segments
// that come from the same ranges of their divisions.
IntegerRange get_key_hash_range(const SegmentMetadata& metadata);
// Returns whether the segment has too many keys, and a longer period would repeat them more often.
bool needs_key_division(const SegmentMetadata& metadata);

// Returns for each key the index of its part of `hash_range`, below kKeyRangeCount.
std::vector<uint8_t> divide_keys(const Vector& keys, IntegerRange hash_range);

}  // namespace mpp
