#pragma once

#include <filesystem>
#include <memory>
#include <span>
#include <vector>

#include "storage/segment.h"

namespace mpp {

// The id of the segment's record. Segments that join a table later have higher ids.
using SegmentId = uint64_t;

// The values of one unique key that a request looks for.
struct SoughtKeys {
  // compute_key_bounds() of the key's first column, and hash_keys() of all its columns.
  IntegerRange bounds;
  std::span<const uint64_t> hashes;
};

// Precondition: `column` is flat.
IntegerRange compute_key_bounds(const Vector& column);

// The segments that a lookup searched because no KeyDirectory covers them.
struct UncoveredSearches {
  void add_segment(const Segment& segment, const ColumnSchema& first_column,
                   const SoughtKeys& keys);

  uint64_t search_count = 0;
  uint64_t row_count = 0;
};

// Tells which segments of a table may hold a key, at a cost that is nearly independent of their
// number. Segments that their bounds tell apart are listed with those; the others are in hash
// tables of 2.5 bytes per row. It is derived from the segments, and never stored. Immutable.
class KeyDirectory {
 public:
  struct Input {
    SegmentId segment_id;
    std::shared_ptr<const Segment> segment;
  };
  struct Candidate {
    SegmentId segment_id;
    // Ascending indexes of the keys that the segment may hold; empty for all.
    std::vector<uint32_t> key_rows;
  };

  // `inputs` are all segments of the table, by ascending id, and not empty. Reuses the hash tables
  // of `previous`, which may be null. Large ones are mapped files in `temporary_directory`, unless
  // that is empty.
  KeyDirectory(std::vector<ColumnSchema> columns, std::span<const Input> inputs,
               const KeyDirectory* previous, const std::filesystem::path& temporary_directory);

  [[nodiscard]] bool has_columns(std::span<const ColumnSchema> columns) const;
  // The directory covers every segment up to this one that is still in the table.
  [[nodiscard]] SegmentId get_last_segment_id() const { return last_segment_id_; }
  // Returns them by ascending id. Some may have left the table.
  [[nodiscard]] std::vector<Candidate> find_candidates(const SoughtKeys& keys) const;

 private:
  class HashTable;
  struct BoundedSegment {
    SegmentId segment_id;
    IntegerRange bounds;
  };

  std::vector<ColumnSchema> columns_;
  SegmentId last_segment_id_;
  std::vector<BoundedSegment> bounded_segments_;
  // From the oldest, which is the largest.
  std::vector<std::shared_ptr<const HashTable>> hash_tables_;
};

using KeyDirectories = std::vector<std::shared_ptr<const KeyDirectory>>;

bool are_same_columns(std::span<const ColumnSchema> left, std::span<const ColumnSchema> right);
// Returns null if there is none.
std::shared_ptr<const KeyDirectory> find_key_directory(const KeyDirectories& directories,
                                                       std::span<const ColumnSchema> columns);

}  // namespace mpp
