#pragma once

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "storage/segment.h"
#include "storage/table/compact_rows.h"
#include "storage/table/records.h"
#include "storage/table/segment_files.h"

namespace mpp {

// A segment with what its record says about it. Immutable.
struct StoredSegment {
  SegmentMetadata metadata;
  std::shared_ptr<const Segment> segment;
  // Set for a new segment without a file.
  std::string record_bytes;
};

// Flat columns, each with its number.
struct NumberedRows {
  std::vector<ColumnNumber> column_numbers;
  Batch batch;
  // If set, a vector of `batch` without rows stands for the column of the same index in here.
  std::shared_ptr<const CompactRows> compact_rows;
  // The indexes of the rows in `compact_rows`; empty if they are in order.
  std::vector<uint32_t> compact_order;

  [[nodiscard]] Vector load_column(size_t index) const;
  // Returns null if there is no such column.
  [[nodiscard]] const Vector* find_column(ColumnNumber column_number) const;
  void add_column(ColumnNumber column_number, Vector column);
};

ColumnSchema get_hidden_column(ColumnNumber column_number);
SegmentDesign get_segment_design(const TableSchema& schema);
Vector make_row_id_vector(std::span<const RowId> row_ids);

// Sorts the rows by `order_by`, at most once. Those columns must be loaded. Returns the old index
// of each row.
std::vector<uint32_t> sort_rows(NumberedRows& rows, std::span<const ColumnNumber> order_by);

// Numbers the rows in their order. Rows without an origin become their own.
void assign_row_ids(NumberedRows& rows, RowId first_row_id);

// Encodes segments and writes the large ones to files. Thread-safe.
class SegmentBuilder {
 public:
  SegmentBuilder(SegmentFiles& files, uint32_t file_min_rows)
      : files_(files), file_min_rows_(file_min_rows) {}

  [[nodiscard]] uint32_t get_file_min_rows() const { return file_min_rows_; }

  // Precondition: `rows` has row ids and origins, and between 1 and kMaxSegmentRowCount rows.
  [[nodiscard]] std::shared_ptr<const StoredSegment> build_segment(StorageId storage_id,
                                                                   const NumberedRows& rows,
                                                                   SegmentDesign design) const;

 private:
  SegmentFiles& files_;
  uint32_t file_min_rows_;
};

}  // namespace mpp
