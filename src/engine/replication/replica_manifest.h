#pragma once

#include "engine/replication/segment_exporter.h"
#include "storage/table/table_image.h"

namespace mpp {

// Only the manifest of the last round of a copy has stamps, and the bytes of small segments.
ReplicaManifest encode_manifest(const ReplicaImage& image, bool is_last_round,
                                SegmentExporter& exporter);

// Sets segment.stored, for which segment.versions has the source's stamps. Returns false if the
// source has removed the segment.
using ImportSegmentImage = absl::FunctionRef<bool(const SegmentReference& reference,
                                                  StorageId storage_id, SegmentImage& segment)>;

// Calls `import_segment` for every segment. Returns nullopt if that has returned false for one.
std::optional<ReplicaImage> decode_manifest(const ReplicaManifest& manifest,
                                            ImportSegmentImage import_segment);

}  // namespace mpp
