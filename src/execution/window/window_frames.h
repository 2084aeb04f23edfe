#pragma once

#include <span>
#include <vector>

#include "common/memory_pool.h"
#include "common/vector.h"
#include "execution/plan.h"

namespace mpp {

// Rows [begin, end).
struct RowRange {
  uint32_t begin = 0;
  uint32_t end = 0;
};

// The partitions and peer groups of sorted rows that consist of whole partitions.
class WindowLayout {
 public:
  // Adds a row. The first row starts a partition, and so also a peer group.
  void add_row(bool starts_partition, bool starts_peer_group) {
    if (starts_partition) partition_first_groups_.push_back(group_first_rows_.size());
    if (starts_partition || starts_peer_group) group_first_rows_.push_back(row_count_);
    ++row_count_;
  }
  [[nodiscard]] uint32_t get_row_count() const { return row_count_; }

  struct RowContext {
    uint32_t row = 0;
    RowRange partition;
    RowRange peers;
    // Indexes of peer groups.
    uint32_t group = 0;
    RowRange partition_groups;
  };

  // Calls visit(RowContext) for each row in order.
  template <typename Visitor>
  void visit_rows(Visitor visit) const {
    for (size_t index = 0; index < partition_first_groups_.size(); ++index) {
      const RowRange groups{partition_first_groups_[index],
                            index + 1 < partition_first_groups_.size()
                                ? partition_first_groups_[index + 1]
                                : static_cast<uint32_t>(group_first_rows_.size())};
      const RowRange partition{get_first_row(groups.begin), get_first_row(groups.end)};
      for (uint32_t group = groups.begin; group < groups.end; ++group) {
        const RowRange peers{get_first_row(group), get_first_row(group + 1)};
        for (uint32_t row = peers.begin; row < peers.end; ++row) {
          visit(RowContext{row, partition, peers, group, groups});
        }
      }
    }
  }

  // Returns the row count for the index after the last group.
  [[nodiscard]] uint32_t get_first_row(uint32_t group) const {
    return group < group_first_rows_.size() ? group_first_rows_[group] : row_count_;
  }

 private:
  PooledVector<uint32_t> partition_first_groups_;
  PooledVector<uint32_t> group_first_rows_;
  uint32_t row_count_ = 0;
};

// Returns whether compute_frames() needs the values of the order key.
bool has_range_offset(const WindowOperator& window);

// Returns each row's frame, with begin <= end. Neither bound decreases from one row to the next.
// `order_key` is flat, and is read only if has_range_offset().
PooledVector<RowRange> compute_frames(const WindowOperator& window, const WindowLayout& layout,
                                      const Vector* order_key);

// Returns `part` of each frame. These bounds do not decrease either.
PooledVector<RowRange> clip_frames(std::span<const RowRange> frames, const WindowLayout& layout,
                                   FramePart part);

}  // namespace mpp
