#include "execution/scan/segment_cursor.h"

#include <algorithm>

namespace mpp {

void SegmentCursor::set_segment(const VisibleSegment& visible, const ShardSnapshot& shard,
                                CacheAccess access) {
  shard_ = &shard;
  shard_id_ = visible.shard_id;
  segment_ = visible.segment.get();
  row_count_ = visible.row_count;
  access_ = access;
  release_columns();
}

const EncodedColumn* SegmentCursor::find_encoded_column(size_t column_index) {
  auto& column = encoded_columns_[column_index];
  if (!column) column = segment_->open_column(columns_[column_index].schema, access_);
  return column->get();
}

void SegmentCursor::read_group(size_t column_index, uint32_t group_index,
                               const RowSelection& selection, ColumnCollector& collector) {
  const ColumnSchema& schema = columns_[column_index].schema;
  if (const EncodedColumn* column = find_encoded_column(column_index)) {
    column->read_group(group_index, selection, collector);
  } else if (schema.column_number == kRowLocatorColumn) {
    read_row_locators(group_index, selection, collector);
  } else if (schema.column_number == kPartitionOidColumn ||
             schema.column_number == kChangeSignColumn) {
    const int64_t value = schema.column_number == kChangeSignColumn
                              ? int64_t{shard_->change_sign}
                              : int64_t{shard_->partition_oid};
    const uint32_t row_count = selection.get_row_count();
    std::fill_n(static_cast<int64_t*>(collector.append_rows(PhysicalType::kInt64, 0, row_count)),
                row_count, value);
    collector.add_range({value, value});
  } else {
    collector.append_vector(
        make_constant_vector(schema.type.id, schema.missing_value, selection.get_row_count()));
  }
}

void SegmentCursor::read_row_locators(uint32_t group_index, const RowSelection& selection,
                                      ColumnCollector& collector) const {
  const auto row_id_column = segment_->open_column({kRowIdColumn}, CacheAccess::kRepeated);
  if (row_id_column == nullptr) {
    throw_error(sqlstate::kDataCorrupted, "a segment has no row id column");
  }
  ColumnCollector row_id_collector(TypeId::kInt64, selection.get_row_count());
  row_id_column->read_group(group_index, selection, row_id_collector);
  const Vector row_ids = flatten_vector(row_id_collector.finish());
  auto* locators =
      static_cast<int64_t*>(collector.append_rows(PhysicalType::kInt64, 0, row_ids.row_count));
  for (uint32_t row = 0; row < row_ids.row_count; ++row) {
    locators[row] = make_row_locator(shard_id_, row_ids.get_values<int64_t>()[row]);
  }
  collector.add_range(compute_bounds({locators, row_ids.row_count}));
}

}  // namespace mpp
