#include "engine/control/split_history.h"

#include <algorithm>
#include <optional>

#include "engine/control/shard_allocation.h"

namespace mpp {
namespace {

uint32_t count_buckets(BucketRange range) { return range.end - range.begin; }

bool is_proper_subrange(BucketRange inner, BucketRange outer) {
  return inner != outer && outer.begin <= inner.begin && inner.end <= outer.end;
}

// Returns nothing unless all parts have been allocated, and `range` is one of them.
std::vector<SplitPart> find_parts(std::span<const BucketRange> ranges, BucketRange parent,
                                  size_t part_count, BucketRange range) {
  const std::vector<BucketRange> part_ranges = divide_buckets(parent, part_count);
  if (std::ranges::count(part_ranges, range) == 0) return {};
  std::vector<SplitPart> parts;
  for (const BucketRange part_range : part_ranges) {
    const auto allocated = std::ranges::find(ranges, part_range);
    if (allocated == ranges.end()) return {};
    parts.push_back({{static_cast<ShardId>(allocated - ranges.begin())}, part_range});
  }
  return parts;
}

// The parent is the smallest shard that has a division with this part.
std::optional<SplitReplica> find_last_split(std::span<const BucketRange> ranges, ShardId shard_id) {
  const BucketRange range = ranges[shard_id];
  std::optional<SplitReplica> split;
  for (size_t parent_id = 0; parent_id < ranges.size(); ++parent_id) {
    const BucketRange parent = ranges[parent_id];
    if (!is_proper_subrange(range, parent) ||
        (split && count_buckets(ranges[split->source.shard_id]) <= count_buckets(parent)))
      continue;
    // The sizes of the parts differ by at most one bucket.
    for (size_t part_count = std::max(count_buckets(parent) / (count_buckets(range) + 1), 2U);
         part_count <= count_buckets(parent) &&
         count_buckets(parent) / part_count + 1 >= count_buckets(range);
         ++part_count) {
      if (auto parts = find_parts(ranges, parent, part_count, range); !parts.empty())
        split = {{static_cast<ShardId>(parent_id)}, std::move(parts)};
    }
  }
  return split;
}

}  // namespace

std::vector<SplitReplica> list_splits(std::span<const BucketRange> ranges, ShardReplica source,
                                      ShardId shard_id) {
  if (source.shard_id >= ranges.size() || shard_id >= ranges.size() ||
      !is_proper_subrange(ranges[shard_id], ranges[source.shard_id]))
    return {};
  std::vector<SplitReplica> splits;
  while (shard_id != source.shard_id) {
    std::optional<SplitReplica> split = find_last_split(ranges, shard_id);
    if (!split) return {};
    shard_id = split->source.shard_id;
    splits.insert(splits.begin(), std::move(*split));
  }
  splits.front().source = source;
  return splits;
}

}  // namespace mpp
