#pragma once

#include <functional>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "common/parallel_runner.h"
#include "storage/files/segment_files.h"
#include "storage/hidden_columns.h"
#include "storage/segment.h"
#include "storage/table/compact_rows.h"
#include "storage/table/records.h"
#include "storage/table/row_id_runs.h"

namespace mpp {

// A segment with what its record says about it. Immutable.
struct StoredSegment {
  SegmentMetadata metadata;
  std::shared_ptr<const Segment> segment;
  // Set for a segment without a file.
  std::string record_bytes;
  CacheSlot<RowIdRuns> row_id_runs;
};

// Returns a name that the segment's copies on all nodes share. Segments of one table with equal
// keys have the same rows at the same positions. For a file, it is the name up to the first period.
// The splits of releases up to 0.3.0 could give one key to different files of two tables.
std::string get_content_key(const StoredSegment& stored);
std::string hash_to_content_key(std::string_view bytes);
// Returns the content key of a clone of the file `source`, which differs from that of the source.
std::string get_clone_content_key(const StoredSegment& source, StorageId target_id);

// Flat columns, each with its number.
struct NumberedRows {
  std::vector<ColumnNumber> column_numbers;
  Batch batch;
  // If set, a vector of `batch` without rows stands for this function's result for its index. It is
  // called concurrently.
  std::function<Vector(size_t index)> read_deferred_column;
  // The indexes of the rows in the deferred columns; empty if they are in order.
  std::vector<uint32_t> deferred_order;

  [[nodiscard]] Vector load_column(size_t index) const;
  // Returns null if there is no such column.
  [[nodiscard]] const Vector* find_column(ColumnNumber column_number) const;
  void add_column(ColumnNumber column_number, Vector column);
};

SegmentDesign get_segment_design(const TableSchema& schema);
// Returns the first sort column, or else the origin, which stands for the order of insertion.
ColumnNumber get_cluster_column(const SegmentDesign& design);

// Sorts the rows by `order_by`, at most once. Those columns must be loaded. Returns the old index
// of each row.
std::vector<uint32_t> sort_rows(NumberedRows& rows, std::span<const ColumnNumber> order_by,
                                ParallelRunner& runner);

// Assigns consecutive row ids in the order of the rows. A row without an origin is the first
// version of a new row, so its origin is its own row id.
void assign_row_ids(NumberedRows& rows, RowId first_row_id);

// Returns the segment with these bytes, and counts them for SegmentBuilder's budget while it
// exists.
std::shared_ptr<const Segment> open_record_segment(std::string_view bytes);

// Encodes segments and writes the large ones to files. Thread-safe.
class SegmentBuilder {
 public:
  // While the process's segments without a file exceed `record_budget_bytes`, only tiny ones get
  // none.
  SegmentBuilder(SegmentFiles& files, uint32_t file_min_rows,
                 uint64_t record_budget_bytes = UINT64_MAX,
                 ParallelRunner& column_runner = ParallelRunner::get_serial_runner())
      : files_(files),
        file_min_rows_(file_min_rows),
        record_budget_bytes_(record_budget_bytes),
        column_runner_(column_runner) {}

  [[nodiscard]] uint32_t get_file_min_rows() const { return file_min_rows_; }
  // Returns the runner for a loop over columns that have `row_count` rows.
  [[nodiscard]] ParallelRunner& get_column_runner(size_t row_count) const;

  // Precondition: `rows` has row ids and origins, and between 1 and kMaxSegmentRowCount rows.
  // A file gets `content_key`, or a new one if that is empty.
  [[nodiscard]] std::shared_ptr<const StoredSegment> build_segment(
      StorageId storage_id, const NumberedRows& rows, SegmentDesign design,
      std::string_view content_key = {}) const;
  // Stores a segment that another node has built. Throws Error(kDataCorrupted) if it is damaged,
  // and then leaves `bytes` unchanged.
  [[nodiscard]] std::shared_ptr<const StoredSegment> import_segment(SegmentMetadata metadata,
                                                                    std::string&& bytes) const;
  // Like import_segment(), but takes an intact file with the same rows from SalvagedFiles. Returns
  // null if there is none.
  [[nodiscard]] std::shared_ptr<const StoredSegment> try_import_salvaged_file(
      const SegmentMetadata& metadata) const;
  // Stores the `bytes` of another node's damaged file unverified, so that the same reads fail here.
  // `bytes` and `row_ids` are empty if that node could not read them.
  [[nodiscard]] std::shared_ptr<const StoredSegment> import_damaged_file(
      const SegmentMetadata& metadata, std::string_view bytes,
      std::span<const RowId> row_ids) const;
  // Returns a segment of `target_id` with `metadata`, whose file is a hard link to that of
  // `source`. The link is durable after sync_cloned_files().
  [[nodiscard]] std::shared_ptr<const StoredSegment> clone_segment(const StoredSegment& source,
                                                                   StorageId target_id,
                                                                   SegmentMetadata metadata) const;
  void sync_cloned_files() const { files_.sync_directories(); }

 private:
  [[nodiscard]] std::string make_file_name(StorageId storage_id,
                                           std::string_view content_key) const;
  [[nodiscard]] std::shared_ptr<const StoredSegment> store_segment(SegmentMetadata metadata,
                                                                   std::string bytes) const;

  SegmentFiles& files_;
  uint32_t file_min_rows_;
  uint64_t record_budget_bytes_;
  ParallelRunner& column_runner_;
};

}  // namespace mpp
