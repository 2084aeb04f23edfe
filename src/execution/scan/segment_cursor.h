#pragma once

#include <optional>
#include <span>
#include <vector>

#include "execution/plan.h"
#include "storage/encoding/encoded_column.h"
#include "storage/table_snapshot.h"

namespace mpp {

// One reader's view of a scan's columns in its current segment. Columns are identified by their
// index in ScanOperator::columns, and are opened on first use.
class SegmentCursor {
 public:
  explicit SegmentCursor(std::span<const ScanColumn> columns)
      : columns_(columns), encoded_columns_(columns.size()) {}

  void set_segment(const VisibleSegment& visible, const ShardSnapshot& shard, CacheAccess access);
  // Lets the cache evict the columns. Pointers to them become invalid.
  void release_columns() { std::ranges::fill(encoded_columns_, std::nullopt); }
  [[nodiscard]] uint32_t get_row_count() const { return row_count_; }
  [[nodiscard]] uint32_t get_group_count() const { return get_row_group_count(row_count_); }
  [[nodiscard]] uint32_t get_group_row_count(uint32_t group_index) const {
    return std::min(kRowGroupRowCount, row_count_ - group_index * kRowGroupRowCount);
  }
  [[nodiscard]] const ScanColumn& get_column(size_t column_index) const {
    return columns_[column_index];
  }
  // Returns null if the segment does not store the column's values.
  const EncodedColumn* find_encoded_column(size_t column_index);
  // The result stays valid after release_columns(). Precondition: find_encoded_column() was called.
  [[nodiscard]] std::shared_ptr<const EncodedColumn> share_encoded_column(
      size_t column_index) const {
    return encoded_columns_[column_index].value();
  }
  // Precondition: `selection` is not empty.
  void read_group(size_t column_index, uint32_t group_index, const RowSelection& selection,
                  ColumnCollector& collector);

 private:
  void read_row_locators(uint32_t group_index, const RowSelection& selection,
                         ColumnCollector& collector) const;

  std::span<const ScanColumn> columns_;
  ShardId shard_id_ = kInvalidShardId;
  const ShardSnapshot* shard_ = nullptr;
  const Segment* segment_ = nullptr;
  uint32_t row_count_ = 0;
  CacheAccess access_ = CacheAccess::kFirst;
  std::vector<std::optional<std::shared_ptr<const EncodedColumn>>> encoded_columns_;
};

}  // namespace mpp
