#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <filesystem>

#include "common/mutex.h"
#include "engine/peer_protocol.h"
#include "storage/table/segment_builder.h"

namespace mpp {

// Returns this node's copy of a segment of another node. Throws Error.
using ImportSegment =
    absl::FunctionRef<std::shared_ptr<const StoredSegment>(const SegmentReference&)>;

// The bytes of small segments that one message may carry. The receiver fetches the others.
inline constexpr size_t kMaxInlineSegmentBytes = size_t{4} << 20;

// Returns the content key of a segment that the reference does not hold inline.
std::string get_reference_key(const SegmentReference& reference);

// Lets other nodes read this node's segments. It does not keep them alive. Thread-safe.
class SegmentExporter {
 public:
  explicit SegmentExporter(std::filesystem::path segment_directory)
      : segment_directory_(std::move(segment_directory)) {}

  // The reference holds the bytes of a segment without a file if `inline_byte_budget` covers them.
  // They are then subtracted from it. If an exported file with other bytes has the same content
  // key, the segment is exported under its file name instead.
  SegmentReference export_segment(const std::shared_ptr<const StoredSegment>& stored,
                                  size_t& inline_byte_budget);
  // Returns null if no exported segment has this key any longer.
  std::shared_ptr<const StoredSegment> find_segment(const std::string& content_key);
  // May wait for the disk. Throws Error.
  ReadSegmentBytesReply read_bytes(const ReadSegmentBytes& request);

 private:
  const std::filesystem::path segment_directory_;
  Mutex mutex_;
  // By content key. Small segments of different tables may have equal bytes.
  absl::flat_hash_map<std::string, std::vector<std::weak_ptr<const StoredSegment>>> segments_
      ABSL_GUARDED_BY(mutex_);
  // The entries of removed segments are erased when the map reaches this size.
  size_t next_sweep_size_ ABSL_GUARDED_BY(mutex_) = 0;
};

}  // namespace mpp
