#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "common/vector.h"
#include "storage/io/derived_objects.h"
#include "storage/io/segment_cache.h"
#include "storage/schema.h"

namespace mpp {

class EncodedColumn;
class Error;
class ParallelRunner;

inline constexpr uint32_t kMaxSegmentRowCount = 1 << 20;

// Returns the bytes of a segment that holds `rows` in their given order; rows.columns[i] is stored
// as column_numbers[i]. Columns in `lookup_columns` get an index if min/max cannot locate their
// values. A hidden column whose values are consecutive, or equal to the row id, takes no space.
// Precondition: 0 < rows.row_count <= kMaxSegmentRowCount.
std::string encode_segment(std::span<const ColumnNumber> column_numbers, const Batch& rows,
                           std::span<const ColumnNumber> lookup_columns);
// As above, with one column in memory for each thread of `runner`. Those threads call `get_column`
// concurrently, once for each index. The bytes do not depend on `runner`. For `grouping_column`,
// see ColumnOptions::is_grouping_key.
std::string encode_segment(std::span<const ColumnNumber> column_numbers, uint32_t row_count,
                           absl::FunctionRef<Vector(size_t index)> get_column,
                           std::span<const ColumnNumber> lookup_columns, ParallelRunner& runner,
                           std::optional<ColumnNumber> grouping_column = std::nullopt);

// Called with each error that shows a segment's file to be damaged, missing or unreadable.
using DamageHandler = std::function<void(const Error&)>;

inline constexpr std::string_view kSegmentFileExtension = ".segment";

// Inserts the checksum of the segment `bytes` before the extension of `file_name`. Whatever reads a
// segment under a name that contains the result refuses any other segment.
std::string add_checksum_to_file_name(std::string_view file_name, std::string_view bytes);
// The same with the checksum in `source_name`, if that has one.
std::string copy_checksum_to_file_name(std::string_view file_name, std::string_view source_name);
bool has_checksum_in_file_name(std::string_view file_name);
// Returns false if both file names have a checksum, and the two differ.
bool may_have_equal_checksums(std::string_view first_name, std::string_view second_name);

// These two verify every byte of a segment, and throw Error(kDataCorrupted) or Error(kIoError). The
// first reads the disk rather than the page cache, and holds one column in memory at a time.
void verify_segment_file(const std::filesystem::path& path, DamageHandler report_damage = {},
                         uint64_t expected_byte_count = 0);
// `name` describes the segment in error messages.
void verify_segment_bytes(std::string_view bytes, std::string name);

// An immutable, checksummed set of encoded columns. Thread-safe. A position is a row's index in the
// segment. Bytes are verified whenever they enter the segment cache, and a read that needs damaged
// ones throws Error(kDataCorrupted).
class Segment {
 public:
  // Reads nothing before the first access. Holds no file descriptor. The file must exist for as
  // long as the segment does.
  static std::shared_ptr<const Segment> open_file(const std::filesystem::path& path,
                                                  DamageHandler report_damage = {},
                                                  uint64_t expected_byte_count = 0);
  static std::shared_ptr<const Segment> from_bytes(std::string_view bytes);
  virtual ~Segment() = default;

  [[nodiscard]] virtual uint32_t get_row_count() const = 0;
  // The stored columns, including hidden ones. Only their numbers and TypeIds are set.
  [[nodiscard]] virtual std::vector<ColumnSchema> get_columns() const = 0;
  // Returns null if the segment lacks the column, whose rows are then its missing_value. The
  // column is not evicted while the pointer exists.
  [[nodiscard]] virtual std::shared_ptr<const EncodedColumn> open_column(
      const ColumnSchema& column, CacheAccess access) const = 0;
  [[nodiscard]] std::shared_ptr<const EncodedColumn> find_column(const ColumnSchema& column) const {
    return open_column(column, CacheAccess::kFirst);
  }

  // Returns whether open_column() would read nothing from the disk for any of `columns`.
  [[nodiscard]] virtual bool are_directories_cached(std::span<const ColumnSchema> columns) const;
  // Caches the directories of `columns` in all `segments`, with two rounds of concurrent reads. A
  // failed read is left for the column's user to repeat and report.
  static void load_directories(std::span<const Segment* const> segments,
                               std::span<const ColumnSchema> columns);

  // Makes the disk read concurrently what read_rows() would request one column after the other.
  // Does nothing for many rows, or unless the segment cache is full.
  void prefetch_rows(std::span<const ColumnSchema> columns,
                     std::span<const uint32_t> positions) const;
  // Precondition: `positions` is ascending. The result may keep the segment's bytes alive.
  [[nodiscard]] Vector read_rows(const ColumnSchema& column,
                                 std::span<const uint32_t> positions) const;
  [[nodiscard]] Vector read_column(const ColumnSchema& column) const;
  // Returns the ascending positions at which `column` equals a non-NULL row of `keys`. Returns at
  // once if the bounds of the column exclude keys.range.
  [[nodiscard]] std::vector<uint32_t> find_rows(const ColumnSchema& column,
                                                const Vector& keys) const;

  // Counts the scans that have read the segment, which tells compaction what a merge would save.
  void count_scan() const { scan_count_.fetch_add(1, std::memory_order_relaxed); }
  [[nodiscard]] uint64_t get_scan_count() const {
    return scan_count_.load(std::memory_order_relaxed);
  }
  [[nodiscard]] const DerivedObjects& get_derived_objects() const { return derived_objects_; }

 private:
  static constexpr size_t kMaxDerivedObjectCount = 128;

  // These two make the kernel start reading what is not cached.
  virtual void prefetch_header() const {}
  virtual void prefetch_directories(std::span<const ColumnSchema> /*columns*/) const {}

  mutable std::atomic<uint64_t> scan_count_ = 0;
  DerivedObjects derived_objects_{kMaxDerivedObjectCount};
};

}  // namespace mpp
