#include "engine/replication/replica_split.h"

#include <algorithm>
#include <map>

#include "common/hash.h"

namespace mpp {
namespace {

// Runs of consecutive row ids take less space than alternating ones.
constexpr RowId kRoundRobinRunLength = 64;

// Returns the ascending positions of each part's rows.
std::vector<std::vector<uint32_t>> assign_rows(const NumberedRows& rows,
                                               const SegmentDesign& design,
                                               std::span<const SplitPart> parts) {
  std::vector<std::vector<uint32_t>> positions(parts.size());
  if (design.distribution_columns.empty()) {
    // All versions of a row have one origin, so they stay in one shard.
    const RowId* origins = rows.find_column(kOriginColumn)->get_values<RowId>();
    for (uint32_t row = 0; row < rows.batch.row_count; ++row) {
      const uint64_t hash = hash_integer(hash_integer(origins[row] / kRoundRobinRunLength) +
                                         parts[0].replica.shard_id);
      positions[hash % parts.size()].push_back(row);
    }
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
      throw_error(sqlstate::kDataCorrupted, "a row has bucket {}, which is in no part of its shard",
                  bucket);
    }
    positions[part - parts.begin()].push_back(row);
  }
  return positions;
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

}  // namespace

SegmentParts split_segment(const StoredSegment& source, StorageId storage_id,
                           std::span<const SplitPart> parts, const SegmentBuilder& builder) {
  NumberedRows rows{.batch = {.row_count = source.metadata.row_count}};
  for (const ColumnSchema& column : source.segment->get_columns()) {
    rows.add_column(column.column_number, flatten_vector(source.segment->read_column(column)));
  }
  const auto positions = assign_rows(rows, source.metadata.design, parts);
  SegmentParts results(parts.size());
  for (size_t index = 0; index < parts.size(); ++index) {
    if (positions[index].empty()) continue;
    NumberedRows part{rows.column_numbers, select_rows(rows.batch, positions[index])};
    for (Vector& column : part.batch.columns) column = flatten_vector(column);
    // The parts keep the dead rows, on which replicas may disagree. All replicas with the same
    // source file therefore write identical parts, and can give them the same content key.
    const std::string content_key = hash_to_content_key(
        fmt::format("{} {} {} {} {}", get_content_key(source), parts[0].replica.shard_id,
                    parts.size(), parts[index].buckets.begin, parts[index].buckets.end));
    results[index] = {builder.build_segment(storage_id, part, source.metadata.design, content_key),
                      PositionSet(positions[index].size(), positions[index].data())};
  }
  return results;
}

std::vector<ReplicaImage> split_image(
    const ReplicaImage& source, size_t part_count,
    absl::FunctionRef<std::shared_ptr<const SegmentParts>(const StoredSegment&, StorageId)>
        get_parts) {
  std::vector<ReplicaImage> images(part_count, {.coverage = source.coverage});
  for (const TableImage& table : source.tables) {
    for (ReplicaImage& image : images) image.tables.push_back({table.record});
    for (const auto& [stored, versions] : table.segments) {
      const auto parts = get_parts(*stored, table.record.table_id.storage_id);
      for (size_t index = 0; index < part_count; ++index) {
        const SegmentRows& part = parts->at(index);
        if (!part.stored) continue;
        images[index].tables.back().segments.push_back(
            {part.stored, select_versions(versions, stored->metadata.row_count, part.positions)});
      }
    }
  }
  return images;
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
