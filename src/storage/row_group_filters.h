#pragma once

#include <atomic>
#include <bitset>
#include <memory>
#include <span>
#include <vector>

#include "storage/encoding/row_selection.h"
#include "storage/segment.h"

namespace mpp {

using RowGroupSet = std::bitset<kMaxSegmentRowCount / kRowGroupRowCount>;

// A Bloom filter of one column for each row group of a segment, in the segment cache. It exists
// unbuilt first, to count the work that it would have saved. Thread-safe.
class RowGroupFilters : public CachedObject {
 public:
  // Returns null if the segment has none for the column.
  static std::shared_ptr<const RowGroupFilters> find(const Segment& segment, ColumnNumber number);
  static std::shared_ptr<const RowGroupFilters> open(const Segment& segment, ColumnNumber number);

  // Records that a lookup has read a row group without finding a key. Returns the count so far.
  uint32_t count_miss() const { return ++miss_count_; }
  void reset_miss_count() const { miss_count_ = 0; }
  // Reads the whole column. Precondition: it is not built, and no other call is running.
  void build(const EncodedColumn& column) const;
  [[nodiscard]] bool is_built() const { return is_built_.load(std::memory_order_acquire); }
  // Returns the row groups that may have a value with one of these results of hash_keys().
  // Precondition: is_built().
  [[nodiscard]] RowGroupSet find_groups(std::span<const uint64_t> hashes) const;

 private:
  mutable std::atomic<uint32_t> miss_count_ = 0;
  mutable std::atomic<bool> is_built_ = false;
  // A value sets bits of one word. That word of all row groups is contiguous, so that a lookup
  // reads few cache lines.
  mutable std::vector<uint64_t> words_;
};

}  // namespace mpp
