#include "storage/table/segment_builder.h"

#include <absl/container/flat_hash_set.h>
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <numeric>
#include <optional>

#include "common/hash.h"
#include "common/log.h"
#include "common/string_views.h"
#include "storage/encoding/column_format.h"
#include "storage/encoding/row_selection.h"
#include "storage/files/row_id_file.h"
#include "storage/io/segment_source.h"
#include "storage/table/cluster_order.h"
#include "storage/table/key_ranges.h"

namespace mpp {
namespace {

// Records stay in memory, so larger segments go to files whatever their row count.
constexpr size_t kMaxRecordSegmentBytes = size_t{512} << 10;
// The same limit when the budget for records is exceeded.
constexpr size_t kMaxTinySegmentBytes = size_t{16} << 10;
constexpr uint32_t kSampleRowCount = 4096;
// Records stay in memory, so they have the bounds of only so many columns beyond the design's.
constexpr size_t kMaxBoundedColumnCount = 8;
// A smaller segment, which compaction soon replaces, has only the bounds of the design's columns.
constexpr uint32_t kMinFullyBoundedRowCount = 512;
// The core range omits one in this many rows at each end.
constexpr uint32_t kRowsPerTrimmedRow = 16;
// A column with fewer rows is encoded in less time than a handoff to another thread takes.
constexpr size_t kMinParallelRowCount = 16384;

std::atomic<uint64_t> record_segment_bytes = 0;

size_t count_distinct_in_sample(const Vector& column) {
  std::vector<uint32_t> sample;
  const uint32_t stride = column.row_count / kSampleRowCount + 1;
  for (uint32_t row = 0; row < column.row_count; row += stride) sample.push_back(row);
  const Vector values = select_rows(column, sample);
  std::vector<uint64_t> hashes(sample.size());
  hash_keys({&values, 1}, hashes);
  return absl::flat_hash_set<uint64_t>(hashes.begin(), hashes.end()).size();
}

std::vector<ColumnNumber> choose_lookup_columns(const NumberedRows& rows,
                                                const SegmentDesign& design) {
  std::vector<ColumnNumber> lookup_columns;
  for (const std::vector<ColumnNumber>& key : design.unique_keys) {
    ColumnNumber best_column = 0;
    size_t best_distinct_count = 0;
    for (const ColumnNumber column_number : key) {
      const Vector* column = rows.find_column(column_number);
      if (column == nullptr) continue;
      const size_t distinct_count = key.size() == 1 ? 1 : count_distinct_in_sample(*column);
      if (distinct_count > best_distinct_count) {
        best_column = column_number;
        best_distinct_count = distinct_count;
      }
    }
    if (best_distinct_count > 0 && std::ranges::count(lookup_columns, best_column) == 0) {
      lookup_columns.push_back(best_column);
    }
  }
  return lookup_columns;
}

// Returns whether the table is distributed and sorted by a string column with mostly distinct
// values, as a copy for lookups is. Its bounds have only 8 bytes, and a row group is slow to
// decode.
bool needs_sort_column_index(const NumberedRows& rows, const SegmentDesign& design) {
  if (design.order_by.empty() ||
      design.distribution_columns != std::vector{design.order_by.front()})
    return false;
  const Vector* column = rows.find_column(design.order_by.front());
  if (column == nullptr || column->row_count < kSampleRowCount ||
      get_physical_type(column->type_id) != PhysicalType::kString ||
      !has_comparable_bounds(column->type_id))
    return false;
  const Vector neighbors =
      slice_rows(*column, (column->row_count - kSampleRowCount) / 2, kSampleRowCount - 1);
  return count_distinct_in_sample(neighbors) >= kSampleRowCount / 2;
}

// Returns the distribution key if it is one column that should have a dictionary. A table that
// sorts by it after another column asks for that. Otherwise the key must repeat often, or joins and
// filters would lose more on the codes than aggregations gain.
std::optional<ColumnNumber> find_grouping_column(const NumberedRows& rows,
                                                 const SegmentMetadata& metadata) {
  constexpr size_t kMinRowsPerKey = 5;
  if (const auto key = find_divisible_key(metadata.design)) return key;
  const std::vector<ColumnNumber>& key = metadata.design.distribution_columns;
  const Vector* column = key.size() == 1 ? rows.find_column(key.front()) : nullptr;
  if (column == nullptr || metadata.row_count < kMinKeyDictionaryRowCount ||
      get_physical_type(column->type_id) != PhysicalType::kInt64 ||
      key.front() == get_cluster_column(metadata.design) ||
      std::ranges::count(metadata.lookup_columns, key.front()) > 0) {
    return std::nullopt;
  }
  const size_t key_count = estimate_key_count(rows.load_column(column - rows.batch.columns.data()));
  return key_count * kMinRowsPerKey <= metadata.row_count ? std::optional(key.front())
                                                          : std::nullopt;
}

// Dates and then integers are the columns most likely to correlate with the order of insertion.
std::vector<ColumnNumber> choose_bounded_columns(const NumberedRows& rows,
                                                 const SegmentDesign& design) {
  std::vector<ColumnNumber> columns = {get_cluster_column(design)};
  const auto add_column = [&](ColumnNumber column_number) {
    if (std::ranges::count(columns, column_number) == 0) columns.push_back(column_number);
  };
  for (const std::vector<ColumnNumber>& key : design.unique_keys) add_column(key.front());
  if (rows.batch.row_count < kMinFullyBoundedRowCount) return columns;
  for (const bool is_integer_pass : {false, true}) {
    for (size_t index = 0;
         index < rows.column_numbers.size() && columns.size() < kMaxBoundedColumnCount; ++index) {
      const TypeId type_id = rows.batch.columns[index].type_id;
      const bool is_temporal = type_id == TypeId::kDate || type_id == TypeId::kTimestamp ||
                               type_id == TypeId::kTimestampTz;
      if (rows.column_numbers[index] > 0 && (is_integer_pass ? is_integer(type_id) : is_temporal)) {
        add_column(rows.column_numbers[index]);
      }
    }
  }
  return columns;
}

// Returns the bounds of kCoreRangeColumn, or nullopt if NULLs hide them.
std::optional<ColumnBounds> compute_core_bounds(const Vector& sorted_column) {
  const uint32_t margin = sorted_column.row_count / kRowsPerTrimmedRow;
  const std::array positions = {margin, sorted_column.row_count - 1 - margin};
  const ColumnBounds bounds = compute_column_bounds(
      kCoreRangeColumn, flatten_vector(select_rows(sorted_column, positions)));
  return bounds.has_nulls ? std::nullopt : std::optional(bounds);
}

bool do_origins_equal_row_ids(const NumberedRows& rows) {
  const RowId* row_ids = rows.find_column(kRowIdColumn)->get_values<RowId>();
  const Vector origins = flatten_vector(*rows.find_column(kOriginColumn));
  return std::equal(row_ids, row_ids + rows.batch.row_count, origins.get_values<RowId>());
}

SegmentMetadata describe_rows(const NumberedRows& rows, SegmentDesign design) {
  const std::span<const RowId> row_ids(rows.find_column(kRowIdColumn)->get_values<RowId>(),
                                       rows.batch.row_count);
  const auto [min_row_id, max_row_id] = std::ranges::minmax(row_ids);
  SegmentMetadata metadata{
      .row_count = rows.batch.row_count,
      .min_row_id = min_row_id,
      .max_row_id = max_row_id,
      .has_consecutive_row_ids =
          max_row_id - min_row_id + 1 == std::ssize(row_ids) && std::ranges::is_sorted(row_ids),
      .lookup_columns = choose_lookup_columns(rows, design)};
  metadata.design = std::move(design);
  for (size_t index = 0; index < rows.column_numbers.size(); ++index) {
    metadata.column_set_hash +=
        hash_integer(uint64_t{static_cast<uint16_t>(rows.column_numbers[index])} << 8 |
                     static_cast<uint8_t>(rows.batch.columns[index].type_id));
  }
  return metadata;
}

}  // namespace

std::string get_content_key(const StoredSegment& stored) {
  const std::string& file_name = stored.metadata.file_name;
  if (!file_name.empty()) return file_name.substr(0, file_name.find('.'));
  return hash_to_content_key(stored.record_bytes);
}

std::string hash_to_content_key(std::string_view bytes) {
  const XXH128_hash_t hash = XXH3_128bits(bytes.data(), bytes.size());
  return fmt::format("{:016x}{:016x}", hash.high64, hash.low64);
}

std::string get_clone_content_key(const StoredSegment& source, StorageId target_id) {
  return hash_to_content_key(fmt::format("{} {}", get_content_key(source), target_id));
}

const Vector* NumberedRows::find_column(ColumnNumber column_number) const {
  const auto entry = std::ranges::find(column_numbers, column_number);
  return entry == column_numbers.end() ? nullptr : &batch.columns[entry - column_numbers.begin()];
}

Vector NumberedRows::load_column(size_t index) const {
  if (!read_deferred_column || batch.columns[index].row_count > 0) return batch.columns[index];
  const Vector column = read_deferred_column(index);
  return deferred_order.empty() ? column : select_rows(column, deferred_order);
}

void NumberedRows::add_column(ColumnNumber column_number, Vector column) {
  column_numbers.push_back(column_number);
  batch.columns.push_back(std::move(column));
}

SegmentDesign get_segment_design(const TableSchema& schema) {
  SegmentDesign design{.order_by = schema.order_by,
                       .distribution_columns = schema.distribution_columns,
                       .version = schema.design_version};
  for (const UniqueKey& key : schema.unique_keys) design.unique_keys.push_back(key.columns);
  return design;
}

ColumnNumber get_cluster_column(const SegmentDesign& design) {
  return design.order_by.empty() ? kOriginColumn : design.order_by.front();
}

std::vector<uint32_t> sort_rows(NumberedRows& rows, std::span<const ColumnNumber> order_by,
                                ParallelRunner& runner) {
  std::vector<Vector> key_columns;
  for (const ColumnNumber column_number : order_by) {
    if (const Vector* column = rows.find_column(column_number)) key_columns.push_back(*column);
  }
  std::vector<uint32_t> order = compute_cluster_order(key_columns, rows.batch.row_count);
  if (!std::ranges::is_sorted(order)) {
    // Each thread has only one column in memory twice.
    runner.run_loop(rows.batch.columns.size(), [&](size_t index) {
      Vector& column = rows.batch.columns[index];
      if (column.row_count > 0) column = select_rows(column, order);
    });
    if (rows.read_deferred_column) rows.deferred_order = order;
  }
  return order;
}

void assign_row_ids(NumberedRows& rows, RowId first_row_id) {
  const uint32_t row_count = rows.batch.row_count;
  Vector row_ids = make_flat_vector(TypeId::kInt64, row_count);
  std::iota(row_ids.get_values<RowId>(), row_ids.get_values<RowId>() + row_count, first_row_id);
  row_ids.range = IntegerRange{first_row_id, first_row_id + row_count - 1};
  Vector origins = row_ids;
  if (const Vector* old_origins = rows.find_column(kOriginColumn)) {
    const bool has_origins = !old_origins->range || old_origins->range->min != kInvalidRowId ||
                             old_origins->range->max != kInvalidRowId;
    if (has_origins) origins = make_flat_vector(TypeId::kInt64, row_count);
    for (uint32_t row = 0; has_origins && row < row_count; ++row) {
      const RowId origin = old_origins->get_values<RowId>()[row];
      origins.get_values<RowId>()[row] = origin == kInvalidRowId ? first_row_id + row : origin;
    }
    const auto index = old_origins - rows.batch.columns.data();
    rows.column_numbers.erase(rows.column_numbers.begin() + index);
    rows.batch.columns.erase(rows.batch.columns.begin() + index);
  }
  rows.add_column(kRowIdColumn, std::move(row_ids));
  rows.add_column(kOriginColumn, std::move(origins));
}

std::shared_ptr<const Segment> open_record_segment(std::string_view bytes) {
  std::shared_ptr<const Segment> segment = Segment::from_bytes(bytes);
  const Segment* pointer = segment.get();
  record_segment_bytes += bytes.size();
  return {pointer,
          [byte_count = bytes.size(), segment = std::move(segment)](const Segment*) mutable {
            segment.reset();
            record_segment_bytes -= byte_count;
          }};
}

ParallelRunner& SegmentBuilder::get_column_runner(size_t row_count) const {
  return row_count < kMinParallelRowCount ? ParallelRunner::get_serial_runner() : column_runner_;
}

std::shared_ptr<const StoredSegment> SegmentBuilder::build_segment(
    StorageId storage_id, const NumberedRows& rows, SegmentDesign design,
    std::string_view content_key) const {
  SegmentMetadata metadata = describe_rows(rows, std::move(design));
  std::vector<ColumnNumber> indexed_columns = metadata.lookup_columns;
  indexed_columns.push_back(kRowIdColumn);
  if (needs_sort_column_index(rows, metadata.design))
    indexed_columns.push_back(metadata.design.order_by.front());
  // With the same index, the two columns have the same bytes, which the segment stores once.
  if (do_origins_equal_row_ids(rows)) indexed_columns.push_back(kOriginColumn);
  const std::vector<ColumnNumber> bounded_columns = choose_bounded_columns(rows, metadata.design);
  std::atomic<uint64_t> decoded_byte_count = 0;
  std::vector<std::vector<ColumnBounds>> bounds_by_column(rows.column_numbers.size());
  const auto load_column = [&](size_t index) {
    Vector column = rows.load_column(index);
    decoded_byte_count += count_flat_bytes(column);
    const ColumnNumber number = rows.column_numbers[index];
    if (has_comparable_bounds(column.type_id) && std::ranges::count(bounded_columns, number) > 0) {
      bounds_by_column[index].push_back(compute_column_bounds(number, flatten_vector(column)));
      if (metadata.row_count > kRowGroupRowCount && !metadata.design.order_by.empty() &&
          number == get_cluster_column(metadata.design)) {
        if (const auto core = compute_core_bounds(column)) bounds_by_column[index].push_back(*core);
      }
    }
    if (number == find_divisible_key(metadata.design))
      std::ranges::copy(describe_keys(column), std::back_inserter(bounds_by_column[index]));
    return column;
  };
  std::string bytes =
      encode_segment(rows.column_numbers, metadata.row_count, load_column, indexed_columns,
                     get_column_runner(metadata.row_count), find_grouping_column(rows, metadata));
  for (const std::vector<ColumnBounds>& bounds : bounds_by_column)
    std::ranges::copy(bounds, std::back_inserter(metadata.column_bounds));
  metadata.decoded_byte_count = decoded_byte_count;
  metadata.byte_count = bytes.size();
  // All replicas must choose alike for a segment that they build with the same content key.
  const size_t max_record_bytes = content_key.empty() && record_segment_bytes > record_budget_bytes_
                                      ? kMaxTinySegmentBytes
                                      : kMaxRecordSegmentBytes;
  if (metadata.row_count >= file_min_rows_ || bytes.size() > max_record_bytes) {
    metadata.file_name = make_file_name(storage_id, content_key);
  }
  return store_segment(std::move(metadata), std::move(bytes));
}

std::shared_ptr<const StoredSegment> SegmentBuilder::import_segment(SegmentMetadata metadata,
                                                                    std::string&& bytes) const {
  verify_segment_bytes(bytes, fmt::format("the received segment \"{}\"", metadata.file_name));
  if (!metadata.file_name.empty())
    metadata.file_name = make_file_name(0, get_content_key({metadata}));
  return store_segment(std::move(metadata), std::move(bytes));
}

std::shared_ptr<const StoredSegment> SegmentBuilder::try_import_salvaged_file(
    const SegmentMetadata& metadata) const {
  const std::string content_key = get_content_key({metadata});
  for (const auto& path : files_.get_salvaged_files().list_paths(content_key)) {
    try {
      const SegmentSource source(path, {.expected_byte_count = metadata.byte_count});
      const std::string bytes(source.read_range({0, source.measure_size()}).get_view());
      verify_segment_bytes(bytes, path);
      if (!may_have_equal_checksums(add_checksum_to_file_name("", bytes), metadata.file_name))
        continue;
      // Release 0.2.0 could give one content key to the differing parts of a split.
      const std::vector<RowId> row_ids = read_row_ids(*Segment::from_bytes(bytes));
      if (row_ids.size() != metadata.row_count ||
          std::ranges::min(row_ids) != metadata.min_row_id ||
          std::ranges::max(row_ids) != metadata.max_row_id)
        continue;
      auto stored = std::make_shared<StoredSegment>(metadata);
      std::string& file_name = stored->metadata.file_name;
      file_name = add_checksum_to_file_name(make_file_name(0, content_key), bytes);
      stored->segment = files_.link_file(file_name, path);
      if (!metadata.has_consecutive_row_ids) files_.save_row_ids(file_name);
      return stored;
    } catch (const Error& error) {
      write_log(fmt::format("could not reuse \"{}\": {}", path.string(), error.what()));
    }
  }
  return nullptr;
}

std::shared_ptr<const StoredSegment> SegmentBuilder::import_damaged_file(
    const SegmentMetadata& metadata, std::string_view bytes, std::span<const RowId> row_ids) const {
  auto stored = std::make_shared<StoredSegment>(metadata);
  std::string& file_name = stored->metadata.file_name;
  // The checksum in `bytes` may be that of another segment.
  file_name = copy_checksum_to_file_name(make_file_name(0, get_content_key({metadata})),
                                         metadata.file_name);
  stored->segment = files_.create_file(file_name, bytes, metadata.byte_count);
  if (!metadata.has_consecutive_row_ids) files_.save_row_ids(file_name, row_ids);
  return stored;
}

std::shared_ptr<const StoredSegment> SegmentBuilder::clone_segment(const StoredSegment& source,
                                                                   StorageId target_id,
                                                                   SegmentMetadata metadata) const {
  const std::string& source_name = source.metadata.file_name;
  if (source_name.empty()) return store_segment(std::move(metadata), source.record_bytes);
  auto stored = std::make_shared<StoredSegment>(std::move(metadata));
  std::string& file_name = stored->metadata.file_name;
  file_name = copy_checksum_to_file_name(
      make_file_name(target_id, get_clone_content_key(source, target_id)), source_name);
  stored->segment = files_.clone_file(file_name, source_name, source.metadata.byte_count);
  return stored;
}

// A copy does not reuse the name, because an earlier copy may still be waiting to be unlinked.
std::string SegmentBuilder::make_file_name(StorageId storage_id,
                                           std::string_view content_key) const {
  const std::string unique_name = files_.make_file_name(storage_id);
  return content_key.empty() ? unique_name : fmt::format("{}.{}", content_key, unique_name);
}

std::shared_ptr<const StoredSegment> SegmentBuilder::store_segment(SegmentMetadata metadata,
                                                                   std::string bytes) const {
  auto stored = std::make_shared<StoredSegment>(std::move(metadata));
  if (stored->metadata.file_name.empty()) {
    stored->segment = open_record_segment(bytes);
    bytes.shrink_to_fit();
    stored->record_bytes = std::move(bytes);
  } else {
    stored->metadata.file_name = add_checksum_to_file_name(stored->metadata.file_name, bytes);
    stored->segment = files_.create_file(stored->metadata.file_name, bytes);
    if (!stored->metadata.has_consecutive_row_ids) files_.save_row_ids(stored->metadata.file_name);
  }
  return stored;
}

}  // namespace mpp
