#pragma once

// The interface of pg_mpp_arrow.so. It includes no header of Arrow. Functions throw Error.

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "formats/hive_partitions.h"
#include "formats/object_store.h"

namespace mpp {

// Bounds the memory that Arrow allocates for one reader, and each string that the reader appends
// to.
struct MemoryLimit {
  size_t max_bytes = 0;
  // Called with the allocated bytes whenever they change.
  std::function<void(size_t)> report_usage;
};

inline std::string describe_exceeded_limit(size_t max_bytes) {
  return "decoding needs more than " + std::to_string(max_bytes) +
         " bytes, the limit that follows from mpp.memory_limit";
}

// One column of a batch in Arrow's layout. It is valid until the next batch is read.
struct ColumnView {
  // Integers and decimals are signed. A column of kind kOther can only be read as text.
  enum class Kind : uint8_t {
    kOther,
    kBool,
    kInteger,
    kDecimal,
    kFloat,
    kDate,
    kTimestamp,
    kString
  };

  Kind kind = Kind::kOther;
  // Of one value.
  int byte_count = 0;
  // The fractional digits of a decimal, or of a timestamp's seconds.
  int scale = 0;
  bool is_utc = false;
  // One bit for each row, or null if no row is NULL.
  const uint8_t* validity = nullptr;
  // Bits for kBool, and 32-bit offsets into `string_bytes` for kString.
  const uint8_t* values = nullptr;
  const char* string_bytes = nullptr;
};

// Decodes one row group. Column indexes are those of the target columns; texts are in UTF-8.
class RowGroupReader {
 public:
  virtual ~RowGroupReader() = default;
  // Returns the row count of the next batch, to which the other methods refer, or 0 at the end.
  virtual uint32_t read_batch() = 0;
  [[nodiscard]] virtual ColumnView get_view(size_t column_index) const = 0;
  // Appends the text for the target's input function. Returns false for NULL.
  virtual bool append_value(size_t column_index, uint32_t row_index, std::string& output) const = 0;
  // Appends a line of COPY's text format.
  virtual void append_line(uint32_t row_index, std::string& output) const = 0;
};

struct InferredColumn {
  std::string name;
  // In SQL.
  std::string type_name;
};

// Bounds of a column's values in a row group, as texts for the target's input function.
struct ValueRange {
  std::string min;
  std::string max;
};

class ParquetFile {
 public:
  virtual ~ParquetFile() = default;
  // False if all target columns are optional and missing.
  [[nodiscard]] virtual bool has_target_column() const = 0;
  [[nodiscard]] virtual int get_row_group_count() const = 0;
  [[nodiscard]] virtual uint64_t get_row_count(int row_group_index) const = 0;
  // All columns of the file, with the types that store their values unchanged.
  [[nodiscard]] virtual std::vector<InferredColumn> list_stored_columns() const = 0;
  // That type for a target column. It is empty if the file lacks the column.
  [[nodiscard]] virtual std::string get_type_name(size_t column_index) const = 0;
  // Returns nullopt unless the statistics are known to bound all values.
  [[nodiscard]] virtual std::optional<ValueRange> find_value_range(int row_group_index,
                                                                   size_t column_index) const = 0;
  // Returns the argument for open_packed_row_group(): the row group's metadata and the target
  // columns' compressed pages. Returns nullopt if those exceed `max_bytes`.
  virtual std::optional<std::string> pack_row_group(int row_group_index, size_t max_bytes) = 0;
  // The file must outlive the reader.
  virtual std::unique_ptr<RowGroupReader> read_row_group(int row_group_index) = 0;
};

// The rows of one column of a row group. `values` has those that are not NULL: an int64_t for an
// integer, a date, a time or a decimal of up to 18 digits, in Parquet's units; a double for a
// float; 16 bytes in big-endian order for a UUID or a larger decimal; and bytes for a string.
struct ColumnValues {
  // 1 for a value and 0 for NULL. A list has Parquet's levels of both kinds.
  std::vector<int16_t> definition_levels;
  std::vector<int16_t> repetition_levels;
  std::string values;
  // Of the strings.
  std::vector<uint32_t> lengths;
};

// Joins row groups that were encoded independently into one Parquet file.
class ParquetAssembler {
 public:
  virtual ~ParquetAssembler() = default;
  // Returns the part of `row_group`, a result of encode_row_group(), that continues the file.
  virtual std::string_view add_row_group(std::string_view row_group) = 0;
  // Returns the remainder of the file.
  virtual std::string finish_file() = 0;
};

struct ArrowModule {
  // The stream returns the decompressed bytes of `input`. `path` is for error messages.
  // Precondition: `compression` is not kNone.
  std::unique_ptr<InputStream> (*decompress_stream)(std::unique_ptr<InputStream> input,
                                                    Compression compression,
                                                    const std::string& path);
  std::unique_ptr<ParquetFile> (*open_parquet_file)(std::unique_ptr<FileReader> reader,
                                                    const std::string& path,
                                                    const std::vector<TargetColumn>& columns,
                                                    MemoryLimit limit);
  // The result has that one row group.
  std::unique_ptr<ParquetFile> (*open_packed_row_group)(std::string bytes,
                                                        const std::vector<TargetColumn>& columns,
                                                        MemoryLimit limit);
  // Returns a gzip member or a zstd frame, any number of which form a file.
  std::string (*compress_bytes)(std::string_view bytes, Compression compression);
  std::string (*encode_row_group)(const FileEncoding& encoding,
                                  std::span<const ColumnValues> columns);
  std::unique_ptr<ParquetAssembler> (*make_parquet_assembler)(const FileEncoding& encoding);
  std::unique_ptr<ObjectStore> (*open_object_store)(const StoreAccess& access,
                                                    CancelCheck check_cancel);
  std::vector<PartitionValue> (*list_partition_values)(std::string_view path);
};

}  // namespace mpp

extern "C" [[gnu::visibility("default")]] const mpp::ArrowModule* mpp_get_arrow_module();
