#include "engine/replication/replica_split.h"

#include <algorithm>
#include <map>

#include "common/hash.h"

namespace mpp {
namespace {

// Returns the ascending positions of each part's rows.
std::vector<std::vector<uint32_t>> assign_rows(const NumberedRows& rows,
                                               const SegmentDesign& design,
                                               std::span<const SplitPart> parts) {
  std::vector<std::vector<uint32_t>> positions(parts.size());
  if (design.distribution_columns.empty()) {
    // All versions of a row have one origin, so they stay in one shard.
    const RowId* origins = rows.find_column(kOriginColumn)->get_values<RowId>();
    for (uint32_t row = 0; row < rows.batch.row_count; ++row)
      positions[find_part_by_origin(origins[row], parts)].push_back(row);
    return positions;
  }
  std::vector<Vector> keys;
  for (const ColumnNumber column_number : design.distribution_columns) {
    const Vector* column = rows.find_column(column_number);
    if (column == nullptr) {
      throw_error(sqlstate::kDataCorrupted, "a segment lacks its distribution column {}",
                  column_number);
    }
    keys.push_back(*column);
  }
  std::vector<uint64_t> hashes(rows.batch.row_count);
  hash_keys(keys, hashes);
  for (uint32_t row = 0; row < hashes.size(); ++row) {
    const uint32_t bucket = get_bucket(hashes[row]);
    const auto part = std::ranges::find_if(
        parts, [&](const SplitPart& each) { return each.buckets.contains(bucket); });
    if (part == parts.end()) {
      throw_error(sqlstate::kDataCorrupted,
                  "a row has bucket {}, which is in no part of its shard; run VACUUM on the tables "
                  "whose distribution column was dropped",
                  bucket);
    }
    positions[part - parts.begin()].push_back(row);
  }
  return positions;
}

// A table whose distribution column is dropped stays round-robin for as long as it has its storage.
// Its older segments name that column until VACUUM rewrites them, on each replica separately. One
// rule holds for all segments, because an older disk has the same rows in other segments.
bool is_round_robin(const TableImage& table, const SplitReplica& request) {
  if (std::ranges::count(request.round_robin_storage_ids, table.record.table_id.storage_id) > 0)
    return true;
  if (request.is_recorded) return false;
  const auto newest = std::ranges::max_element(table.segments, {}, [](const SegmentImage& each) {
    return each.stored->metadata.max_row_id;
  });
  return std::ranges::any_of(table.segments, [&](const SegmentImage& segment) {
    const SegmentMetadata& metadata = segment.stored->metadata;
    return metadata.design.distribution_columns.empty() &&
           (&segment == &*newest || segment.versions.get_deleted_count() < metadata.row_count);
  });
}

// VACUUM removes a dropped distribution column from the design, but not from the segment.
void restore_distribution_columns(const StoredSegment& stored, StorageId storage_id,
                                  const SplitReplica& request, SegmentDesign& design) {
  const auto recorded =
      std::ranges::find(request.distributions, storage_id, &StorageDistribution::storage_id);
  if (recorded == request.distributions.end()) return;
  const std::vector<ColumnSchema> columns = stored.segment->get_columns();
  if (std::ranges::all_of(recorded->distribution_columns, [&](ColumnNumber number) {
        return std::ranges::count(columns, number, &ColumnSchema::column_number) > 0;
      }))
    design.distribution_columns = recorded->distribution_columns;
}

SegmentParts split_segment(const StoredSegment& source, StorageId storage_id,
                           const SegmentDesign& design, std::span<const SplitPart> parts,
                           const SegmentBuilder& builder) {
  NumberedRows rows{.batch = {.row_count = source.metadata.row_count}};
  for (const ColumnSchema& column : source.segment->get_columns()) {
    rows.add_column(column.column_number, flatten_vector(source.segment->read_column(column)));
  }
  const auto positions = assign_rows(rows, design, parts);
  SegmentParts results(parts.size());
  for (size_t index = 0; index < parts.size(); ++index) {
    if (positions[index].empty()) continue;
    NumberedRows part{rows.column_numbers, select_rows(rows.batch, positions[index])};
    for (Vector& column : part.batch.columns) column = flatten_vector(column);
    // The parts keep the dead rows, on which replicas may disagree. All replicas that divide the
    // same source file by the same rule therefore write parts with the same rows.
    // A segment without a file can have the same key in another table, which has another rule.
    const std::string content_key = hash_to_content_key(
        fmt::format("{} {} {} {} {} {} {}", get_content_key(source), storage_id,
                    parts[0].replica.shard_id, parts.size(), parts[index].buckets.begin,
                    parts[index].buckets.end, design.distribution_columns.size()));
    results[index] = {builder.build_segment(storage_id, part, design, content_key),
                      PositionSet(positions[index].size(), positions[index].data())};
  }
  return results;
}

PositionSet get_retained_deletions(const RowVersions& versions) {
  const auto& deleted = versions.get_deleted_positions();
  return deleted ? *deleted - versions.get_dead_positions() : PositionSet();
}

Vector read_origins(const StoredSegment& stored) {
  return flatten_vector(stored.segment->read_column(get_hidden_column(kOriginColumn)));
}

// Fills the two origin sets of `results`. A version that replaced one which a covered snapshot sees
// cannot have a frozen creator.
void collect_origins(const SegmentImage& source, const RowId* row_ids, const SegmentParts& parts,
                     SegmentParts& results) {
  const RowVersions& versions = source.versions;
  const PositionSet deleted = get_retained_deletions(versions);
  PositionSet successors;
  for (const auto& [gxid, positions] : versions.get_insertions()) successors |= positions;
  if (const auto& all_deleted = versions.get_deleted_positions())
    successors -= *all_deleted - versions.get_moved_positions();
  if (deleted.isEmpty() && successors.isEmpty()) return;
  const Vector origin_column = read_origins(*source.stored);
  const RowId* origins = origin_column.get_values<RowId>();
  for (size_t index = 0; index < parts.size(); ++index) {
    for (const uint32_t position : deleted& parts[index].positions)
      results[index].deleted_origins.add(static_cast<uint64_t>(origins[position]));
    for (const uint32_t position : successors& parts[index].positions) {
      if (origins[position] != row_ids[position])
        results[index].successor_origins.add(static_cast<uint64_t>(origins[position]));
    }
  }
}

// Returns entries that have only their digests and origins.
SegmentParts summarize_parts(const SegmentImage& source, const SegmentParts& parts) {
  const Vector row_ids =
      flatten_vector(source.stored->segment->read_column(get_hidden_column(kRowIdColumn)));
  SegmentParts results(parts.size());
  for (size_t index = 0; index < parts.size(); ++index) {
    const auto& deleted = source.versions.get_deleted_positions();
    const PositionSet live = deleted ? parts[index].positions - *deleted : parts[index].positions;
    for (const uint32_t position : live)
      results[index].row_digest += hash_integer(row_ids.get_values<RowId>()[position]);
  }
  collect_origins(source, row_ids.get_values<RowId>(), parts, results);
  return results;
}

struct DividedSegment {
  const SegmentImage* source;
  SharedSegmentParts parts;
  // The result of summarize_parts().
  SharedSegmentParts summaries;
};

// Returns the origins of the rows that have a deleted version in one part, and a successor in
// another, because an update has changed their distribution key.
RowLocks::OriginSet find_divided_origins(std::span<const DividedSegment> segments,
                                         size_t part_count) {
  SegmentParts totals(part_count);
  for (const DividedSegment& segment : segments) {
    for (size_t index = 0; index < part_count; ++index) {
      totals[index].deleted_origins |= segment.summaries->at(index).deleted_origins;
      totals[index].successor_origins |= segment.summaries->at(index).successor_origins;
    }
  }
  RowLocks::OriginSet origins;
  for (const SegmentPart& part : totals) {
    for (const SegmentPart& other_part : totals) {
      if (&other_part != &part) origins |= part.deleted_origins & other_part.successor_origins;
    }
  }
  return origins;
}

// Returns the segment's versions, in which the deleted ones with `origins` count as moved. A writer
// that took such a row for deleted would lose its update.
RowVersions mark_moves(const DividedSegment& segment, const RowLocks::OriginSet& origins) {
  RowVersions versions = segment.source->versions;
  if (origins.isEmpty() || std::ranges::all_of(*segment.summaries, [&](const SegmentPart& part) {
        return (part.deleted_origins & origins).isEmpty();
      })) {
    return versions;
  }
  const Vector origin_column = read_origins(*segment.source->stored);
  PositionSet moved;
  for (const uint32_t position : get_retained_deletions(versions)) {
    if (origins.contains(static_cast<uint64_t>(origin_column.get_values<RowId>()[position])))
      moved.add(position);
  }
  versions.add_deletions(segment.source->versions.get_deletions(), moved);
  return versions;
}

}  // namespace

size_t find_part_by_origin(RowId origin, std::span<const SplitPart> parts) {
  return hash_integer(hash_integer(origin / kRoundRobinRunLength) + parts[0].replica.shard_id) %
         parts.size();
}

size_t find_next_part(std::span<const SplitReplica> splits, size_t index, ShardId shard_id) {
  const ShardId part_id = index + 1 < splits.size() ? splits[index + 1].source.shard_id : shard_id;
  const std::vector<SplitPart>& parts = splits[index].parts;
  return std::ranges::find(parts, part_id,
                           [](const SplitPart& each) { return each.replica.shard_id; }) -
         parts.begin();
}

NumberedRows read_stored_rows(const StoredSegment& stored, std::span<const uint32_t> positions) {
  NumberedRows rows{.batch = {.row_count = static_cast<uint32_t>(positions.size())}};
  for (const ColumnSchema& column : stored.segment->get_columns()) {
    rows.add_column(column.column_number,
                    flatten_vector(stored.segment->read_rows(column, positions)));
  }
  return rows;
}

RowVersions mark_deletions_as_moves(const RowVersions& source) {
  RowVersions versions = source;
  versions.add_deletions(source.get_deletions(), get_retained_deletions(source));
  return versions;
}

RowVersions select_versions(const RowVersions& source, uint32_t source_row_count,
                            const PositionSet& positions) {
  RowVersions versions(positions.cardinality());
  // Most segments are frozen, and the last round runs while the shard's commits are paused.
  if (source.get_insertions().empty() && source.get_deletions().empty()) return versions;
  std::vector<uint32_t> new_positions(source_row_count, kRemovedPosition);
  for (uint32_t new_position = 0; const uint32_t position : positions)
    new_positions[position] = new_position++;
  versions.absorb(source, {new_positions});
  return versions;
}

SplitImages split_image(const ReplicaImage& source, const SplitReplica& request,
                        const SegmentBuilder& builder, SegmentPartCache cache,
                        absl::FunctionRef<void(uint64_t)> before_rewrite) {
  const size_t part_count = request.parts.size();
  // A repeated attempt may divide the shard differently.
  std::string key_prefix = fmt::format("{}:", request.source.shard_id);
  for (const SplitPart& part : request.parts) key_prefix += fmt::format("{}:", part.buckets.end);
  SplitImages result{.images = std::vector(part_count, ReplicaImage{source.coverage})};
  for (const TableImage& table : source.tables) {
    for (ReplicaImage& image : result.images)
      image.tables.push_back({.record = table.record, .origin_stamps = table.origin_stamps});
    if (table.segments.empty()) continue;
    const StorageId storage_id = table.record.table_id.storage_id;
    TableDivision& division = result.divisions.emplace_back(
        storage_id, is_round_robin(table, request), std::vector<uint64_t>(part_count),
        table.record.dropper_gxid != kInvalidGxid);
    std::vector<DividedSegment> segments;
    for (const SegmentImage& segment : table.segments) {
      const StoredSegment& stored = *segment.stored;
      SegmentDesign design = stored.metadata.design;
      if (division.is_round_robin) {
        design.distribution_columns.clear();
      } else if (design.distribution_columns.empty()) {
        restore_distribution_columns(stored, storage_id, request, design);
      } else if (result.distributions.empty() ||
                 result.distributions.back().storage_id != storage_id) {
        result.distributions.push_back({storage_id, false, design.distribution_columns});
      }
      const std::string key =
          fmt::format("{}{}:{}:{}", key_prefix, storage_id, design.distribution_columns.size(),
                      get_content_key(stored));
      const SharedSegmentParts parts = cache(key, [&] {
        before_rewrite(result.byte_count += stored.metadata.byte_count);
        return std::make_shared<const SegmentParts>(
            split_segment(stored, storage_id, design, request.parts, builder));
      });
      // The deleted rows of a segment only increase, so their number identifies them. Cleanup can
      // only make the origin sets smaller.
      const SharedSegmentParts summaries = cache(
          fmt::format("{}:{}", key, segment.versions.get_deleted_count()),
          [&] { return std::make_shared<const SegmentParts>(summarize_parts(segment, *parts)); });
      segments.push_back({&segment, parts, summaries});
    }
    const RowLocks::OriginSet divided_origins = find_divided_origins(segments, part_count);
    for (const DividedSegment& segment : segments) {
      const RowVersions versions = mark_moves(segment, divided_origins);
      const uint32_t row_count = segment.source->stored->metadata.row_count;
      for (size_t index = 0; index < part_count; ++index) {
        const SegmentPart& part = segment.parts->at(index);
        if (!part.stored) continue;
        division.row_digests[index] += segment.summaries->at(index).row_digest;
        result.images[index].tables.back().segments.push_back(
            {part.stored, select_versions(versions, row_count, part.positions)});
      }
    }
  }
  return result;
}

void omit_damaged_segments(ReplicaImage& source, SplitReplica& request,
                           const std::set<std::string>& damaged_file_names) {
  for (TableImage& table : source.tables) {
    // An omitted segment may be the one that shows the table's rule.
    if (!table.segments.empty() && is_round_robin(table, request))
      request.round_robin_storage_ids.push_back(table.record.table_id.storage_id);
    const size_t omitted_count = std::erase_if(table.segments, [&](const SegmentImage& segment) {
      return damaged_file_names.contains(segment.stored->metadata.file_name);
    });
    if (omitted_count == 0) continue;
    // It may also hold a successor that belongs to an intact sibling.
    for (SegmentImage& segment : table.segments)
      segment.versions = mark_deletions_as_moves(segment.versions);
  }
}

ReplicaImage extract_recovered_image(ReplicaImage source, const RecoverReplica& request,
                                     const SegmentBuilder& builder, SegmentPartCache cache) {
  const std::vector<SplitReplica>& splits = request.splits;
  for (size_t index = 0; index < splits.size(); ++index) {
    SplitImages result = split_image(source, splits[index], builder, cache, [](uint64_t) {});
    source = std::move(result.images.at(find_next_part(splits, index, request.replica.shard_id)));
  }
  return source;
}

UpgradedImages upgrade_image(ReplicaImage source, std::span<const StorageDistribution> storages) {
  std::map<StorageId, StorageDistribution> distributions;
  for (const StorageDistribution& storage : storages) distributions[storage.storage_id] = storage;
  UpgradedImages images{{source.coverage}, {source.coverage}};
  for (TableImage& table : source.tables) {
    const StorageDistribution& distribution = distributions[table.record.table_id.storage_id];
    for (SegmentImage& segment : table.segments) {
      auto stored = std::make_shared<StoredSegment>(
          segment.stored->metadata, segment.stored->segment, segment.stored->record_bytes);
      stored->metadata.design.distribution_columns = distribution.distribution_columns;
      segment.stored = std::move(stored);
    }
    (distribution.is_replicated ? images.replicated : images.hashed)
        .tables.push_back(std::move(table));
  }
  return images;
}

}  // namespace mpp
