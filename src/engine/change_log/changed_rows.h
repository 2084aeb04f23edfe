#pragma once

#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "common/vector_builder.h"
#include "storage/schema.h"

namespace mpp {

// The columns that a segment stores, of those that were requested. The first is kRowIdColumn.
// Segments differ in them after ALTER TABLE, and a scan handles that for logged rows in the same
// way.
using RowLayout = std::vector<std::pair<ColumnNumber, TypeId>>;

// A row's shard id if it was inserted, and the complement of that id if it was deleted.
constexpr int64_t make_change_tag(ShardId shard_id, bool is_deleted) {
  return is_deleted ? ~int64_t{shard_id} : shard_id;
}

// Collects inserted and deleted rows by their layout. A batch has the columns of its layout, then
// the make_change_tag() of each row, and then any columns of the caller.
class ChangedRows {
 public:
  using Parts = std::vector<std::pair<RowLayout, Batch>>;

  void append_rows(const RowLayout& layout, const Batch& rows);
  [[nodiscard]] uint32_t get_row_count() const { return row_count_; }
  // These two reset the object.
  Parts finish();
  std::string encode();
  // Accepts the concatenated results of encode(). Throws Error on malformed input.
  static Parts decode(std::string_view bytes);

 private:
  std::map<RowLayout, BatchBuilder> builders_;
  uint32_t row_count_ = 0;
};

}  // namespace mpp
