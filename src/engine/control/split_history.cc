#include "engine/control/split_history.h"

#include <algorithm>
#include <optional>
#include <set>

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

// Returns the divisions of larger shards that have this part.
std::vector<SplitReplica> list_allocated_splits(std::span<const BucketRange> ranges,
                                                ShardId shard_id) {
  const BucketRange range = ranges[shard_id];
  std::vector<SplitReplica> splits;
  for (size_t parent_id = 0; parent_id < ranges.size(); ++parent_id) {
    const BucketRange parent = ranges[parent_id];
    if (!is_proper_subrange(range, parent)) continue;
    // The sizes of the parts differ by at most one bucket.
    for (size_t part_count = std::max(count_buckets(parent) / (count_buckets(range) + 1), 2U);
         part_count <= count_buckets(parent) &&
         count_buckets(parent) / part_count + 1 >= count_buckets(range);
         ++part_count) {
      if (auto parts = find_parts(ranges, parent, part_count, range); !parts.empty())
        splits.push_back({{static_cast<ShardId>(parent_id)}, std::move(parts)});
    }
  }
  return splits;
}

// The parent is the smallest shard that has a division with this part.
std::optional<SplitReplica> infer_last_split(std::span<const BucketRange> ranges,
                                             ShardId shard_id) {
  const std::vector<SplitReplica> splits = list_allocated_splits(ranges, shard_id);
  if (splits.empty()) return std::nullopt;
  return std::ranges::min(splits, {}, [&](const SplitReplica& split) {
    return std::pair(count_buckets(ranges[split.source.shard_id]), -std::ssize(split.parts));
  });
}

// Returns the record of the split that has made the shard, or null.
const SplitRecord* find_record(const ClusterLayout& layout, ShardId shard_id) {
  const auto record = std::ranges::find_if(layout.splits, [&](const SplitRecord& each) {
    return std::ranges::count(each.part_ids, shard_id) > 0;
  });
  return record == layout.splits.end() ? nullptr : &*record;
}

// Returns the tables that the last of `records` has divided by origin.
std::set<StorageId> list_round_robin_storages(std::span<const SplitRecord> records) {
  std::set<StorageId> storage_ids;
  for (const SplitRecord& record : records) {
    for (const StorageId storage_id : record.toggled_storage_ids) {
      if (storage_ids.erase(storage_id) == 0) storage_ids.insert(storage_id);
    }
  }
  return storage_ids;
}

std::optional<SplitReplica> find_last_split(const ClusterLayout& layout, ShardId shard_id) {
  const SplitRecord* record = find_record(layout, shard_id);
  if (record == nullptr) return infer_last_split(layout.bucket_ranges, shard_id);
  const std::span<const SplitRecord> records(layout.splits.data(), record + 1);
  const std::set<StorageId> storage_ids = list_round_robin_storages(records);
  SplitReplica split{.source = {record->source_id},
                     .round_robin_storage_ids = {storage_ids.begin(), storage_ids.end()},
                     .is_recorded = true};
  for (const SplitRecord& each : records)
    std::ranges::copy(each.new_distributions, std::back_inserter(split.distributions));
  for (const ShardId part_id : record->part_ids)
    split.parts.push_back({{part_id}, layout.bucket_ranges.at(part_id)});
  return split;
}

}  // namespace

void record_split(ClusterLayout& layout, ShardId source_id, std::span<const SplitPart> parts,
                  std::span<const std::vector<TableDivision>> replies,
                  std::span<const StorageDistribution> distributions) {
  const std::set<StorageId> previous_ids = list_round_robin_storages(layout.splits);
  std::set<StorageId> toggled_ids;
  for (const std::vector<TableDivision>& reply : replies) {
    for (const TableDivision& division : reply) {
      if (division.is_round_robin != previous_ids.contains(division.storage_id))
        toggled_ids.insert(division.storage_id);
    }
  }
  SplitRecord record{.source_id = source_id,
                     .replica_id = parts.front().replica.replica_id,
                     .toggled_storage_ids = {toggled_ids.begin(), toggled_ids.end()}};
  for (const SplitPart& part : parts) record.part_ids.push_back(part.replica.shard_id);
  std::set<StorageId> hashed_ids;
  for (const SplitRecord& earlier : layout.splits) {
    for (const StorageDistribution& each : earlier.new_distributions)
      hashed_ids.insert(each.storage_id);
  }
  std::ranges::copy_if(
      distributions, std::back_inserter(record.new_distributions),
      [&](const StorageDistribution& each) { return hashed_ids.insert(each.storage_id).second; });
  layout.splits.push_back(std::move(record));
}

bool is_abandoned_part(const ClusterLayout& layout, ShardReplica replica) {
  const SplitRecord* record = find_record(layout, replica.shard_id);
  return record != nullptr && replica.replica_id < record->replica_id;
}

ReplicaId find_row_id_fence(const ClusterLayout& layout, const Shard& shard) {
  const auto fence =
      std::ranges::find(layout.continued_fences, shard.min_replica_id, &ContinuedFence::fence_id);
  return fence == layout.continued_fences.end() ? shard.min_replica_id : fence->row_id_fence_id;
}

bool has_unrecorded_split(const ClusterLayout& layout, ShardId shard_id) {
  while (const SplitRecord* record = find_record(layout, shard_id)) shard_id = record->source_id;
  const std::vector<BucketRange>& ranges = layout.bucket_ranges;
  return shard_id < ranges.size() &&
         std::ranges::any_of(
             ranges,
             [&](BucketRange range) { return is_proper_subrange(ranges[shard_id], range); });
}

std::vector<SplitReplica> list_splits(const ClusterLayout& layout, ShardReplica source,
                                      ShardId shard_id) {
  const std::vector<BucketRange>& ranges = layout.bucket_ranges;
  if (source.shard_id >= ranges.size() || shard_id >= ranges.size() ||
      !is_proper_subrange(ranges[shard_id], ranges[source.shard_id]))
    return {};
  std::vector<SplitReplica> splits;
  while (shard_id != source.shard_id) {
    std::optional<SplitReplica> split = find_last_split(layout, shard_id);
    if (!split) return {};
    shard_id = split->source.shard_id;
    splits.insert(splits.begin(), std::move(*split));
  }
  splits.front().source = source;
  return splits;
}

std::vector<std::vector<SplitReplica>> list_possible_splits(const ClusterLayout& layout,
                                                            ShardId source_id, ShardId shard_id) {
  if (shard_id == source_id) return {{}};
  const std::vector<BucketRange>& ranges = layout.bucket_ranges;
  if (!is_proper_subrange(ranges.at(shard_id), ranges.at(source_id))) return {};
  const std::optional<SplitReplica> last_split = find_last_split(layout, shard_id);
  std::vector<std::vector<SplitReplica>> sequences;
  for (const SplitReplica& split : last_split && last_split->is_recorded
                                       ? std::vector{*last_split}
                                       : list_allocated_splits(ranges, shard_id)) {
    for (auto& earlier_splits : list_possible_splits(layout, source_id, split.source.shard_id))
      sequences.emplace_back(std::move(earlier_splits)).push_back({split.source, split.parts});
  }
  return sequences;
}

}  // namespace mpp
