#include "engine/replication/replica_manifest.h"

#include "storage/table/stamp_codec.h"

namespace mpp {

ReplicaManifest encode_manifest(const ReplicaImage& image, bool is_last_round,
                                SegmentExporter& exporter) {
  // An earlier round has probably transferred a larger segment.
  constexpr uint64_t kMaxRepeatedSegmentBytes = 8192;
  ReplicaManifest manifest{.coverage = image.coverage};
  size_t inline_byte_budget = is_last_round ? kMaxInlineSegmentBytes : 0;
  size_t empty_budget = 0;
  for (const TableImage& table : image.tables) {
    std::vector<SegmentManifest>& segments = manifest.tables.emplace_back(table.record).segments;
    if (is_last_round) manifest.tables.back().origin_stamps = table.origin_stamps;
    for (const auto& [stored, versions] : table.segments) {
      const bool is_small = stored->metadata.byte_count <= kMaxRepeatedSegmentBytes;
      SegmentManifest& segment = segments.emplace_back(
          exporter.export_segment(stored, is_small ? inline_byte_budget : empty_budget));
      if (!is_last_round) continue;
      segment.insertions = encode_stamps(versions.get_insertions());
      segment.deletions = encode_stamps(versions.get_deletions());
      segment.moved_positions = encode_positions(versions.get_moved_positions());
    }
  }
  return manifest;
}

std::optional<ReplicaImage> decode_manifest(const ReplicaManifest& manifest,
                                            ImportSegmentImage import_segment) {
  ReplicaImage image{.coverage = manifest.coverage};
  bool is_complete = true;
  for (const TableManifest& table : manifest.tables) {
    std::vector<SegmentImage>& segments = image.tables.emplace_back(table.record).segments;
    image.tables.back().origin_stamps = table.origin_stamps;
    for (const SegmentManifest& segment : table.segments) {
      const uint32_t row_count = segment.segment.metadata.row_count;
      RowVersions versions(row_count);
      for (const auto& [gxid, positions] : decode_stamps(segment.insertions, row_count)) {
        versions.add_insertions(gxid, positions);
      }
      versions.add_deletions(decode_stamps(segment.deletions, row_count),
                             decode_positions(segment.moved_positions, row_count));
      is_complete &= import_segment(segment.segment, table.record.table_id.storage_id,
                                    segments.emplace_back(nullptr, std::move(versions)));
    }
  }
  return is_complete ? std::optional(std::move(image)) : std::nullopt;
}

}  // namespace mpp
