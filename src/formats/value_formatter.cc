#include "formats/value_formatter.h"

#include <absl/strings/escaping.h>
#include <absl/time/civil_time.h>
#include <arrow/extension_type.h>
#include <arrow/util/decimal.h>
#include <fmt/compile.h>

#include <cmath>

#include "common/error.h"
#include "formats/quoting.h"

namespace mpp {
namespace {

using ArrowType = arrow::Type;

constexpr absl::CivilSecond kEpoch(1970);
// By arrow::TimeUnit.
constexpr int64_t kUnitsPerSecond[] = {1, 1'000, 1'000'000, 1'000'000'000};

// A value that is neither of an extension type nor a dictionary's code.
struct Cell {
  const arrow::Array* array;
  int64_t index;

  template <typename Array>
  [[nodiscard]] const Array& get_array() const {
    return static_cast<const Array&>(*array);
  }
  template <typename DataType>
  [[nodiscard]] const DataType& get_type() const {
    return static_cast<const DataType&>(*array->type());
  }
  template <typename T>
  [[nodiscard]] T get_number() const {
    return array->data()->GetValues<T>(1)[index];
  }
};

// Returns nullopt for NULL.
std::optional<Cell> find_cell(const arrow::Array& values, int64_t index) {
  if (values.IsNull(index)) return std::nullopt;
  const Cell cell{&values, index};
  if (values.type_id() == ArrowType::EXTENSION)
    return find_cell(*cell.get_array<arrow::ExtensionArray>().storage(), index);
  if (values.type_id() != ArrowType::DICTIONARY) return cell;
  const auto& codes = cell.get_array<arrow::DictionaryArray>();
  return find_cell(*codes.dictionary(), codes.GetValueIndex(index));
}

class ValueFormatter {
 public:
  ValueFormatter(const TargetColumn& target, bool is_utc, std::string& output)
      : target_(target), is_utc_(is_utc), output_(output) {}

  void append_value(Cell cell, Syntax syntax) {
    switch (cell.array->type_id()) {
      case ArrowType::LIST:
        return append_list<arrow::ListArray>(cell, syntax);
      case ArrowType::LARGE_LIST:
        return append_list<arrow::LargeListArray>(cell, syntax);
      case ArrowType::FIXED_SIZE_LIST:
        return append_list<arrow::FixedSizeListArray>(cell, syntax);
      default:
        break;
    }
    const size_t offset = output_.size();
    const bool is_json = append_unquoted(cell, syntax);
    if (is_json && target_.type == TargetType::kInterval)
      throw_error(sqlstate::kBadCopyFileFormat, "the interval {} has no unit",
                  output_.substr(offset));
    if (syntax == Syntax::kArray || (syntax == Syntax::kJson && !is_json))
      quote_suffix(output_, offset, syntax);
  }

 private:
  // Returns whether the text is a JSON value, as do the other methods with this result type.
  bool append_unquoted(Cell cell, Syntax syntax) {
    switch (cell.array->type_id()) {
      case ArrowType::BOOL:
        output_ += cell.get_array<arrow::BooleanArray>().Value(cell.index) ? "true" : "false";
        return true;
      case ArrowType::INT8:
        return append_integer(cell.get_number<int8_t>());
      case ArrowType::INT16:
        return append_integer(cell.get_number<int16_t>());
      case ArrowType::INT32:
        return append_integer(cell.get_number<int32_t>());
      case ArrowType::INT64:
        return append_integer(cell.get_number<int64_t>());
      case ArrowType::UINT8:
        return append_integer(cell.get_number<uint8_t>());
      case ArrowType::UINT16:
        return append_integer(cell.get_number<uint16_t>());
      case ArrowType::UINT32:
        return append_integer(cell.get_number<uint32_t>());
      case ArrowType::UINT64:
        return append_integer(cell.get_number<uint64_t>());
      case ArrowType::FLOAT:
        return target_.type == TargetType::kDouble ? append_float<double>(cell.get_number<float>())
                                                   : append_float(cell.get_number<float>());
      case ArrowType::DOUBLE:
        return append_float(cell.get_number<double>());
      case ArrowType::DECIMAL32:
        return append_decimal<arrow::Decimal32>(cell);
      case ArrowType::DECIMAL64:
        return append_decimal<arrow::Decimal64>(cell);
      case ArrowType::DECIMAL128:
        return append_decimal<arrow::Decimal128>(cell);
      case ArrowType::DECIMAL256:
        return append_decimal<arrow::Decimal256>(cell);
      case ArrowType::STRUCT:
        return append_struct(cell);
      case ArrowType::MAP:
        return append_map(cell);
      default:
        append_string(cell, syntax);
        return false;
    }
  }

  void append_string(Cell cell, Syntax syntax) {
    switch (cell.array->type_id()) {
      case ArrowType::STRING:
        return append_bytes<arrow::StringArray>(cell, false);
      case ArrowType::LARGE_STRING:
        return append_bytes<arrow::LargeStringArray>(cell, false);
      case ArrowType::STRING_VIEW:
        return append_bytes<arrow::StringViewArray>(cell, false);
      case ArrowType::BINARY:
        return append_bytes<arrow::BinaryArray>(cell, syntax == Syntax::kJson);
      case ArrowType::LARGE_BINARY:
        return append_bytes<arrow::LargeBinaryArray>(cell, syntax == Syntax::kJson);
      case ArrowType::BINARY_VIEW:
        return append_bytes<arrow::BinaryViewArray>(cell, syntax == Syntax::kJson);
      case ArrowType::FIXED_SIZE_BINARY:
        return append_bytes<arrow::FixedSizeBinaryArray>(cell, syntax == Syntax::kJson);
      case ArrowType::DATE32:
        return append_date(cell.get_number<int32_t>());
      case ArrowType::TIMESTAMP:
        return append_timestamp(cell.get_number<int64_t>(), cell.get_type<arrow::TimestampType>());
      case ArrowType::TIME32:
        return append_time(cell.get_number<int32_t>(), cell.get_type<arrow::TimeType>().unit());
      case ArrowType::TIME64:
        return append_time(cell.get_number<int64_t>(), cell.get_type<arrow::TimeType>().unit());
      case ArrowType::DURATION:
        return append_time(cell.get_number<int64_t>(), cell.get_type<arrow::DurationType>().unit());
      default:
        throw_error(sqlstate::kFeatureNotSupported, "the type {} is not supported",
                    cell.array->type()->ToString());
    }
  }

  template <typename T>
  bool append_integer(T value, size_t min_digit_count = 0) {
    const fmt::format_int digits(value);
    if (digits.size() < min_digit_count) output_.append(min_digit_count - digits.size(), '0');
    output_.append(digits.data(), digits.size());
    return true;
  }

  template <typename T>
  bool append_float(T value) {
    if (std::isfinite(value)) {
      fmt::format_to(std::back_inserter(output_), FMT_COMPILE("{}"), value);
      return true;
    }
    if (value < 0) output_ += '-';
    output_ += std::isnan(value) ? "NaN" : "Infinity";
    return false;
  }

  template <typename ArrowDecimal>
  bool append_decimal(Cell cell) {
    const ArrowDecimal value(cell.get_array<arrow::FixedSizeBinaryArray>().GetValue(cell.index));
    // Parquet has no negative scales.
    const int scale = cell.get_type<arrow::DecimalType>().scale();
    std::string digits = value.ToIntegerString();
    if (digits.starts_with('-')) {
      output_ += '-';
      digits.erase(0, 1);
    }
    if (std::ssize(digits) <= scale) digits.insert(0, scale + 1 - digits.size(), '0');
    const int64_t integer_digit_count = std::ssize(digits) - scale;
    const int kept_scale = std::min(scale, target_.scale.value_or(scale));
    if (digits.find_first_not_of('0', std::max<int64_t>(integer_digit_count + kept_scale, 0)) !=
        digits.npos) {
      throw_error(sqlstate::kNumericValueOutOfRange,
                  "the value {} does not fit a type with scale {}", value.ToString(scale),
                  kept_scale);
    }
    output_.append(digits, 0, integer_digit_count);
    if (kept_scale > 0) output_.append(1, '.').append(digits, integer_digit_count, kept_scale);
    return true;
  }

  template <typename Array>
  void append_bytes(Cell cell, bool needs_hex) {
    constexpr size_t kUuidBytes = 16;
    const std::string_view bytes = cell.get_array<Array>().GetView(cell.index);
    if (needs_hex || target_.type == TargetType::kBytea) {
      output_.append("\\x").append(absl::BytesToHexString(bytes));
    } else if (target_.type == TargetType::kUuid && bytes.size() == kUuidBytes) {
      output_ += absl::BytesToHexString(bytes);
    } else {
      output_ += bytes;
    }
  }

  // DuckDB writes the infinite dates and timestamps as the largest magnitude of their type.
  template <typename T>
  bool try_append_infinity(T value) {
    constexpr T kMaxValue = std::numeric_limits<T>::max();
    if (value != kMaxValue && value != -kMaxValue) return false;
    output_ += value < 0 ? "-infinity" : "infinity";
    return true;
  }

  void append_day(absl::CivilDay day) {
    append_integer(day.year() > 0 ? day.year() : 1 - day.year(), 4);
    for (const int number : {day.month(), day.day()}) {
      output_ += '-';
      append_integer(number, 2);
    }
  }

  void append_date(int32_t day_count) {
    if (try_append_infinity(day_count)) return;
    const absl::CivilDay day = absl::CivilDay(kEpoch) + day_count;
    append_day(day);
    if (day.year() <= 0) output_ += " BC";
  }

  void append_time(int64_t value, arrow::TimeUnit::type unit) {
    if (value < 0) output_ += '-';
    const uint64_t magnitude = value < 0 ? -static_cast<uint64_t>(value) : value;
    const uint64_t seconds = magnitude / kUnitsPerSecond[unit];
    append_integer(seconds / 3600, 2);
    for (const uint64_t number : {seconds / 60 % 60, seconds % 60}) {
      output_ += ':';
      append_integer(number, 2);
    }
    if (const uint64_t fraction = magnitude % kUnitsPerSecond[unit]) {
      output_ += '.';
      append_integer(fraction, size_t{3} * unit);
      while (output_.ends_with('0')) output_.pop_back();
    }
  }

  void append_timestamp(int64_t value, const arrow::TimestampType& type) {
    if (try_append_infinity(value)) return;
    const int64_t units_per_day = 86'400 * kUnitsPerSecond[type.unit()];
    const int64_t remainder = value % units_per_day;
    const absl::CivilDay day =
        absl::CivilDay(kEpoch) + (value / units_per_day - (remainder < 0 ? 1 : 0));
    append_day(day);
    output_ += ' ';
    append_time(remainder < 0 ? remainder + units_per_day : remainder, type.unit());
    if (is_utc_ || !type.timezone().empty()) output_ += "+00";
    if (day.year() <= 0) output_ += " BC";
  }

  void append_element(const arrow::Array& values, int64_t index, Syntax syntax) {
    if (const std::optional<Cell> cell = find_cell(values, index))
      return append_value(*cell, syntax);
    output_ += "null";
  }

  template <typename Array>
  void append_list(Cell cell, Syntax syntax) {
    const auto& lists = cell.get_array<Array>();
    const bool is_array = target_.is_array && syntax != Syntax::kJson;
    output_ += is_array ? '{' : '[';
    for (int64_t index = 0; index < lists.value_length(cell.index); ++index) {
      if (index > 0) output_ += ',';
      append_element(*lists.values(), lists.value_offset(cell.index) + index,
                     is_array ? Syntax::kArray : Syntax::kJson);
    }
    output_ += is_array ? '}' : ']';
  }

  bool append_struct(Cell cell) {
    const auto& structs = cell.get_array<arrow::StructArray>();
    output_ += '{';
    for (int index = 0; index < structs.num_fields(); ++index) {
      if (index > 0) output_ += ',';
      const size_t offset = output_.size();
      output_ += structs.type()->field(index)->name();
      quote_suffix(output_, offset, Syntax::kJson);
      output_ += ':';
      append_element(*structs.field(index), cell.index, Syntax::kJson);
    }
    output_ += '}';
    return true;
  }

  bool append_map(Cell cell) {
    const auto& maps = cell.get_array<arrow::MapArray>();
    const int64_t begin = maps.value_offset(cell.index);
    output_ += '{';
    for (int64_t index = begin; index < begin + maps.value_length(cell.index); ++index) {
      if (index > begin) output_ += ',';
      const size_t offset = output_.size();
      append_element(*maps.keys(), index, Syntax::kJson);
      if (output_[offset] != '"') quote_suffix(output_, offset, Syntax::kJson);
      output_ += ':';
      append_element(*maps.items(), index, Syntax::kJson);
    }
    output_ += '}';
    return true;
  }

  const TargetColumn& target_;
  const bool is_utc_;
  std::string& output_;
};

}  // namespace

bool append_value_text(const arrow::Array& values, int64_t index, const TargetColumn& target,
                       bool is_utc, std::string& output) {
  const std::optional<Cell> cell = find_cell(values, index);
  if (cell) ValueFormatter(target, is_utc, output).append_value(*cell, Syntax::kField);
  return cell.has_value();
}

}  // namespace mpp
