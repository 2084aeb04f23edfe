#include "engine/replication/segment_repair.h"

#include <absl/container/flat_hash_map.h>

#include <numeric>

#include "common/vector_builder.h"
#include "engine/store/row_lookup.h"
#include "storage/table/row_id_file.h"

namespace mpp {
namespace {

// Returns the rows of the segment that have one of `row_ids`, or none if it is damaged.
NumberedRows read_matching_rows(const StoredSegment& stored, const RowIdSet& row_ids) {
  try {
    const std::vector<uint32_t> positions = row_ids.find_by_row_id(stored);
    if (positions.empty()) return {};
    NumberedRows rows{.batch = {.row_count = static_cast<uint32_t>(positions.size())}};
    for (const ColumnSchema& column : stored.segment->get_columns()) {
      rows.add_column(column.column_number,
                      flatten_vector(stored.segment->read_rows(column, positions)));
    }
    return rows;
  } catch (const Error&) {
    return {};
  }
}

}  // namespace

bool is_file_intact(const SegmentFiles& files, const StoredSegment& stored) {
  try {
    const std::string& file_name = stored.metadata.file_name;
    return !file_name.empty() && !files.read_verified_file(file_name).empty();
  } catch (const Error&) {
    return false;
  }
}

std::vector<RowId> salvage_row_ids(const SegmentFiles& files, const StoredSegment& stored) {
  if (stored.metadata.has_consecutive_row_ids) {
    std::vector<RowId> row_ids(stored.metadata.row_count);
    std::iota(row_ids.begin(), row_ids.end(), stored.metadata.min_row_id);
    return row_ids;
  }
  try {
    return files.load_row_ids(stored.metadata.file_name);
  } catch (const Error&) {
    // A segment file of an earlier release or of a backup has no row id file.
    try {
      return read_row_ids(*stored.segment);
    } catch (const Error&) {
      return {};
    }
  }
}

SegmentPart rebuild_segment(std::span<const RowId> row_ids, const SegmentMetadata& metadata,
                            const TableImage& table, const SegmentBuilder& builder) {
  const RowIdSet row_id_set({row_ids.begin(), row_ids.end()});
  std::vector<NumberedRows> inputs;
  // By row id, the index among the rows of all inputs.
  absl::flat_hash_map<RowId, uint32_t> input_rows;
  uint32_t input_row_count = 0;
  for (const auto& [stored, versions] : table.segments) {
    if (stored->metadata.column_set_hash != metadata.column_set_hash ||
        !row_id_set.overlaps(stored->metadata)) {
      continue;
    }
    NumberedRows rows = read_matching_rows(*stored, row_id_set);
    if (rows.batch.row_count == 0) continue;
    const RowId* found_ids = rows.find_column(kRowIdColumn)->get_values<RowId>();
    for (uint32_t row = 0; row < rows.batch.row_count; ++row)
      input_rows[found_ids[row]] = input_row_count++;
    inputs.push_back(std::move(rows));
  }
  SegmentPart part;
  std::vector<uint32_t> order;
  for (uint32_t position = 0; position < row_ids.size(); ++position) {
    const auto input_row = input_rows.find(row_ids[position]);
    if (input_row == input_rows.end()) continue;
    part.positions.add(position);
    order.push_back(input_row->second);
  }
  if (order.empty()) return part;
  NumberedRows rows{.batch = {.row_count = static_cast<uint32_t>(order.size())}};
  for (const ColumnNumber column_number : inputs.front().column_numbers) {
    VectorBuilder values(inputs.front().find_column(column_number)->type_id);
    for (const NumberedRows& input : inputs)
      values.append_vector(*input.find_column(column_number));
    rows.add_column(column_number, flatten_vector(select_rows(values.finish(), order)));
  }
  part.stored = builder.build_segment(table.record.table_id.storage_id, rows, metadata.design);
  return part;
}

}  // namespace mpp
