#include "execution/load/file_encoder.h"

#include <boost/endian/conversion.hpp>

#include <cstring>

#include "common/decimal.h"
#include "common/error.h"
#include "execution/expression/calendar.h"
#include "execution/load/array_elements.h"
#include "execution/load/arrow_loader.h"
#include "execution/load/json_lines.h"
#include "execution/long_computation.h"

namespace mpp {
namespace {

constexpr int64_t kMaxRowGroupRowCount = 120 << 10;
constexpr size_t kMaxRowGroupBytes = 32 << 20;
constexpr size_t kTextPartBytes = 1 << 20;
constexpr size_t kStepsPerEncodedByte = 10;
constexpr int kMaxInt64Precision = 18;

// Appends convert(value) for each row that is not NULL.
template <typename T, typename Convert = std::identity>
void append_values(const Vector& vector, ColumnValues& output, Convert convert = {}) {
  using Result = std::decay_t<std::invoke_result_t<Convert, T>>;
  const size_t offset = output.values.size();
  output.values.resize(offset + vector.row_count * sizeof(Result));
  char* end = output.values.data() + offset;
  const T* const values = vector.get_values<T>();
  const uint8_t* const nulls = vector.nulls.get();
  for (uint32_t row = 0, row_count = vector.row_count; row < row_count; ++row) {
    if (nulls != nullptr && nulls[row] != 0) continue;
    const Result result = convert(values[row]);
    std::memcpy(end, &result, sizeof result);
    end += sizeof result;
  }
  output.values.resize(end - output.values.data());
}

[[noreturn]] void refuse_value(const OutputColumn& column, std::string_view value) {
  throw Error(sqlstate::kNumericValueOutOfRange,
              fmt::format("column \"{}\" has {}, which Parquet cannot store", column.name, value),
              "", "Cast the column to text.");
}

// Counts from 1970. As in DuckDB, the infinities are the largest magnitudes of type T.
template <typename T>
void append_times(const Vector& vector, const OutputColumn& column, int64_t epoch_offset,
                  ColumnValues& output) {
  constexpr int64_t kMax = std::numeric_limits<T>::max();
  append_values<int64_t>(vector, output, [&](int64_t value) {
    if (value == kMax || value == ~kMax) return value < 0 ? -kMax : kMax;
    if (value >= kMax - epoch_offset) refuse_value(column, "a timestamp after the year 294246");
    return value + epoch_offset;
  });
}

void append_decimals(const Vector& vector, const OutputColumn& column, ColumnValues& output) {
  const bool is_narrow = column.precision <= kMaxInt64Precision;
  if (is_narrow && vector.physical_type == PhysicalType::kInt64 && vector.scale == column.scale)
    return append_values<int64_t>(vector, output);
  // A vector can have a larger scale than its type, whose further digits are zeros.
  Vector scaled = make_flat_vector(TypeId::kNumeric, PhysicalType::kInt128, vector.row_count);
  scaled.nulls = vector.nulls;
  for (uint32_t row = 0; row < vector.row_count; ++row) {
    if (vector.nulls && vector.nulls[row] != 0) continue;
    const std::optional<Decimal> decimal =
        vector.physical_type == PhysicalType::kString
            ? parse_decimal(vector.get_values<std::string_view>()[row])
            : get_decimal(vector, row);
    if (!decimal) refuse_value(column, vector.get_values<std::string_view>()[row]);
    if (decimal->scale > column.scale) refuse_value(column, format_decimal(*decimal));
    // The column's precision is only assumed if the value has no type modifier.
    if (const Int128 bound = get_power_of_ten(column.precision - column.scale + decimal->scale);
        decimal->unscaled >= bound || decimal->unscaled <= -bound) {
      refuse_value(column, format_decimal(*decimal));
    }
    scaled.get_values<Int128>()[row] =
        decimal->unscaled * get_power_of_ten(column.scale - decimal->scale);
  }
  if (is_narrow)
    return append_values<Int128>(scaled, output,
                                 [](Int128 value) { return static_cast<int64_t>(value); });
  append_values<Int128>(scaled, output, boost::endian::native_to_big<Int128>);
}

void append_present_values(const Vector& vector, const OutputColumn& column, ColumnValues& output) {
  switch (column.type_id) {
    case TypeId::kDate:
      return append_times<int32_t>(vector, column, kUnixEpochSeconds / 86'400, output);
    case TypeId::kTimestamp:
    case TypeId::kTimestampTz:
      return append_times<int64_t>(vector, column, kUnixEpochSeconds * 1'000'000, output);
    case TypeId::kFloat32:
    case TypeId::kFloat64:
      return append_values<double>(vector, output);
    case TypeId::kNumeric:
      return append_decimals(vector, column, output);
    case TypeId::kUuid:
      return append_values<Int128>(vector, output, [](UInt128 value) {
        return boost::endian::native_to_big(value ^ UInt128{1} << 127);
      });
    case TypeId::kText:
    case TypeId::kOpaque:
      for (uint32_t row = 0; row < vector.row_count; ++row) {
        if (vector.nulls && vector.nulls[row] != 0) continue;
        const std::string_view value = vector.get_values<std::string_view>()[row];
        output.values += value;
        output.lengths.push_back(value.size());
      }
      return;
    default:
      return append_values<int64_t>(vector, output);
  }
}

void append_column(const Vector& vector, const OutputColumn& column, ColumnValues& output) {
  if (column.is_list)
    return append_present_values(unnest_arrays(vector, column, output), column, output);
  std::vector<int16_t>& levels = output.definition_levels;
  const size_t offset = levels.size();
  levels.resize(offset + vector.row_count, 1);
  for (uint32_t row = 0; vector.nulls && row < vector.row_count; ++row)
    levels[offset + row] = vector.nulls[row] != 0 ? 0 : 1;
  append_present_values(vector, column, output);
}

std::string compress_part(std::string bytes, Compression compression) {
  if (compression == Compression::kNone) return bytes;
  const UninterruptibleScope scope(bytes.size() * kStepsPerEncodedByte);
  return load_arrow_module().compress_bytes(bytes, compression);
}

}  // namespace

FileEncoder::FileEncoder(const FileEncoding& encoding, MemoryBudget& budget)
    : encoding_(encoding), reservation_(budget), columns_(encoding.columns.size()) {}

std::optional<std::string> FileEncoder::add_batch(const Batch& batch) {
  row_count_ += batch.row_count;
  if (encoding_.format == FileFormat::kParquet) {
    size_t byte_count = 0;
    for (size_t index = 0; index < columns_.size(); ++index) {
      ColumnValues& values = columns_[index];
      append_column(flatten_vector(batch.columns[index]), encoding_.columns[index], values);
      byte_count +=
          values.values.size() +
          (values.definition_levels.size() + values.repetition_levels.size()) * sizeof(int16_t) +
          values.lengths.size() * sizeof(uint32_t);
    }
    return finish_part_if(row_count_ >= kMaxRowGroupRowCount || byte_count >= kMaxRowGroupBytes,
                          byte_count);
  }
  if (encoding_.format == FileFormat::kJsonLines) {
    append_json_lines(batch, encoding_.columns, lines_);
  } else {
    const Vector lines = flatten_vector(batch.columns[0]);
    for (const auto line : std::span(lines.get_values<std::string_view>(), batch.row_count))
      lines_ += line;
  }
  return add_bytes({});
}

std::optional<std::string> FileEncoder::add_bytes(std::string_view bytes) {
  lines_ += bytes;
  return finish_part_if(lines_.size() >= kTextPartBytes, lines_.size());
}

std::optional<std::string> FileEncoder::finish_part_if(bool is_full, size_t byte_count) {
  const bool fits = reservation_.resize(byte_count);
  return is_full || (!fits && byte_count >= kTextPartBytes) ? finish_part() : std::nullopt;
}

std::optional<std::string> FileEncoder::finish_part() {
  std::optional<std::string> part;
  if (!lines_.empty()) {
    part = compress_part(std::exchange(lines_, {}), encoding_.compression);
  } else if (!columns_.empty() && !columns_[0].definition_levels.empty()) {
    const UninterruptibleScope scope(reservation_.get_byte_count() * kStepsPerEncodedByte);
    part = load_arrow_module().encode_row_group(encoding_, columns_);
    for (ColumnValues& column : columns_) {
      column.definition_levels.clear();
      column.repetition_levels.clear();
      column.values.clear();
      column.lengths.clear();
    }
  }
  part_row_count_ = std::exchange(row_count_, 0);
  reservation_.resize(0);
  return part;
}

FileAssembler::FileAssembler(const FileEncoding& encoding) : compression_(encoding.compression) {
  if (encoding.format == FileFormat::kParquet)
    parquet_ = load_arrow_module().make_parquet_assembler(encoding);
}

std::string_view FileAssembler::add_part(std::string_view part) {
  if (part.empty()) return part;
  has_part_ = true;
  return parquet_ ? parquet_->add_row_group(part) : part;
}

std::string FileAssembler::finish_file() {
  if (parquet_) return parquet_->finish_file();
  // A file of 0 bytes is not a valid compressed file.
  return has_part_ ? "" : compress_part("", compression_);
}

std::string encode_header(std::string header, const FileEncoding& encoding) {
  return header.empty() ? "" : compress_part(std::move(header), encoding.compression);
}

}  // namespace mpp
