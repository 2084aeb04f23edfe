#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "storage/segment_tree.h"

namespace mpp {

class KeyHashTable;

// The values of one unique key that a request looks for.
class LookupKeys {
 public:
  // `first_column` is flat. `hashes` are hash_keys() of all columns, and must outlive this object.
  LookupKeys(const Vector& first_column, std::span<const uint64_t> hashes);

  [[nodiscard]] std::span<const uint64_t> get_hashes() const { return hashes_; }
  // Returns whether a segment with these bounds of the key's first column may hold one of the keys.
  [[nodiscard]] bool may_overlap(const ColumnBounds& bounds) const;

 private:
  std::span<const uint64_t> hashes_;
  ColumnBounds bounds_{.range = kFullRange, .has_nulls = true};
  // The ascending order keys of the first column, unless there are too many.
  std::vector<int64_t> order_keys_;
};

// A segment that may hold some of the keys of a request.
struct KeyCandidate {
  SegmentId segment_id;
  // Ascending indexes of those keys; empty for all.
  std::vector<uint32_t> key_rows;
};

// The work that a lookup does in segments that no KeyDirectory covers.
struct UncoveredSearches {
  uint64_t search_count = 0;
  uint64_t row_count = 0;
};

// The table and the unique key that a directory belongs to.
struct KeyDirectoryOwner {
  StorageId storage_id = 0;
  ShardId shard_id = 0;
  std::vector<ColumnSchema> columns;
};

// Finds the segments of a table that may hold a unique key, at a cost that is nearly independent of
// their number. A segment whose bounds overlap few others, as with ascending keys, is found by its
// bounds. The keys of the other segments are entered in hash tables. The directory is derived from
// the segments, so a lost or damaged part is rebuilt. Immutable.
class KeyDirectory {
 public:
  struct Input {
    SegmentId segment_id = 0;
    std::shared_ptr<const Segment> segment;
    uint32_t row_count = 0;
    // Of the key's first column.
    ColumnBounds bounds;
    // Identifies the segment's rows after a restart, which its id does not; 0 if nothing does.
    uint64_t durable_id = 0;
  };
  struct BuildOptions {
    // The hash tables of these two are reused.
    const KeyDirectory* previous = nullptr;
    std::vector<std::shared_ptr<const KeyHashTable>> recovered_tables;
    // Returns an unused path for a hash table of about that many bytes. May throw.
    std::function<std::filesystem::path(uint64_t byte_count)> allocate_path;
  };

  // `inputs` are all segments of the table, by ascending id, and not empty.
  KeyDirectory(KeyDirectoryOwner owner, std::span<const Input> inputs, const BuildOptions& options);

  static KeyDirectoryOwner read_owner(const KeyHashTable& table);
  [[nodiscard]] bool has_columns(std::span<const ColumnSchema> columns) const;
  // The directory covers every segment up to this one that is still in the table.
  [[nodiscard]] SegmentId get_last_segment_id() const { return last_segment_id_; }
  // Returns the covered segments that may hold one of `keys`, by ascending id. Some may have been
  // removed from the table since. Throws Error if a file is damaged.
  [[nodiscard]] std::vector<KeyCandidate> find_candidates(const LookupKeys& keys) const;

 private:
  class Builder;
  struct HashedSegments {
    std::shared_ptr<const KeyHashTable> table;
    // By member number; 0 for a segment that had left the table when the file was recovered.
    std::vector<SegmentId> segment_ids;
    uint64_t row_count = 0;
  };

  KeyDirectoryOwner owner_;
  SegmentId last_segment_id_;
  // Has only ids and bounds.
  SegmentTree bounded_segments_;
  // In descending order of size.
  std::vector<HashedSegments> hashed_segments_;
};

using KeyDirectories = std::vector<std::shared_ptr<const KeyDirectory>>;

bool are_same_columns(std::span<const ColumnSchema> left, std::span<const ColumnSchema> right);
// Returns null if there is none. `directories` may be null.
std::shared_ptr<const KeyDirectory> find_key_directory(const KeyDirectories* directories,
                                                       std::span<const ColumnSchema> columns);

// Returns by ascending id the segments that may hold one of `keys` in `columns`, including hidden
// ones and some that `segments` lacks. Every lookup by key starts here.
std::vector<KeyCandidate> select_key_candidates(const SegmentTree& segments,
                                                const KeyDirectories* directories,
                                                std::span<const ColumnSchema> columns,
                                                const LookupKeys& keys,
                                                UncoveredSearches& uncovered);

}  // namespace mpp
