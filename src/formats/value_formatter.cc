#include "formats/value_formatter.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/time/civil_time.h>
#include <arrow/extension_type.h>
#include <arrow/util/decimal.h>
#include <fmt/compile.h>
#include <nlohmann/json.hpp>

#include <charconv>
#include <cmath>

#include "common/error.h"
#include "formats/number_text.h"
#include "formats/quoting.h"

namespace mpp {
namespace {

using ArrowType = arrow::Type;
using Meaning = SourceType::Meaning;

constexpr absl::CivilSecond kEpoch(1970);
// By arrow::TimeUnit.
constexpr int64_t kUnitsPerSecond[] = {1, 1'000, 1'000'000, 1'000'000'000};

// A value that is neither of an extension type nor a dictionary's code.
struct Cell {
  const arrow::Array* array;
  int64_t index;
  const SourceType* source;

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
std::optional<Cell> find_cell(const arrow::Array& values, int64_t index, const SourceType& source) {
  // A damaged file can have a code outside its dictionary.
  if (index < 0 || index >= values.length()) {
    throw_error(sqlstate::kBadCopyFileFormat, "the file is damaged: it names value {} of {}", index,
                values.length());
  }
  if (values.IsNull(index)) return std::nullopt;
  const Cell cell{&values, index, &source};
  if (values.type_id() == ArrowType::EXTENSION)
    return find_cell(*cell.get_array<arrow::ExtensionArray>().storage(), index, source);
  if (values.type_id() != ArrowType::DICTIONARY) return cell;
  const auto& codes = cell.get_array<arrow::DictionaryArray>();
  return find_cell(*codes.dictionary(), codes.GetValueIndex(index), source);
}

// Returns whether the text of a value of type `id` has that value's meaning for `target`. Any
// target parses a string, as it parses a field of CSV.
bool can_convert(ArrowType::type id, TargetType target) {
  if (arrow::is_base_binary_like(id) || arrow::is_binary_view_like(id) ||
      id == ArrowType::FIXED_SIZE_BINARY) {
    return true;
  }
  switch (target) {
    case TargetType::kOther:
    case TargetType::kJson:
    case TargetType::kFixedPoint:
      return true;
    case TargetType::kReal:
    case TargetType::kDouble:
      return arrow::is_numeric(id) || arrow::is_decimal(id);
    case TargetType::kDate:
      return id == ArrowType::DATE32 || id == ArrowType::TIMESTAMP;
    case TargetType::kTime:
      return arrow::is_time(id) || id == ArrowType::DURATION || id == ArrowType::TIMESTAMP;
    case TargetType::kInterval:
      return arrow::is_time(id) || id == ArrowType::DURATION;
    default:
      return false;
  }
}

class ValueFormatter {
 public:
  ValueFormatter(const TargetColumn& target, size_t max_output_bytes, std::string& output)
      : target_(target), max_output_bytes_(max_output_bytes), output_(output) {}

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
    if (cell.source->meaning == Meaning::kUnsupported) refuse_type(cell.source->name);
    const size_t offset = output_.size();
    const bool is_json = append_unquoted(cell, syntax);
    check_conversion(cell, syntax, std::string_view(output_).substr(offset));
    if (syntax == Syntax::kArray || (syntax == Syntax::kJson && !is_json))
      quote_suffix(output_, offset, syntax);
    check_output_size();
  }

 private:
  [[noreturn]] static void refuse_type(std::string_view name) {
    throw_error(sqlstate::kFeatureNotSupported, "the type {} is not supported", name);
  }

  // The column's type applies to its value, or to the elements of its array, but not inside JSON.
  [[nodiscard]] const TargetColumn& get_target(Syntax syntax) const {
    static const TargetColumn kAnyTarget;
    return syntax == (target_.is_array ? Syntax::kArray : Syntax::kField) ? target_ : kAnyTarget;
  }

  void check_conversion(Cell cell, Syntax syntax, std::string_view text) const {
    const TargetType target = get_target(syntax).type;
    const ArrowType::type id = cell.array->type_id();
    if (can_convert(id, target)) return;
    const bool is_number = can_convert(id, TargetType::kDouble);
    if (is_number && target == TargetType::kDate && is_date_number(text)) return;
    if (is_number && target != TargetType::kBytea && target != TargetType::kUuid)
      throw Error(sqlstate::kBadCopyFileFormat, describe_unitless_number(text));
    throw_error(sqlstate::kBadCopyFileFormat, "the column cannot store a value of type {}",
                cell.array->type()->ToString());
  }

  // Dictionaries let a small file expand without limit.
  void check_output_size() const {
    if (output_.size() > max_output_bytes_)
      throw Error(sqlstate::kOutOfMemory, describe_exceeded_limit(max_output_bytes_));
  }

  // Returns whether the text is a JSON value, as do the other methods with this result type.
  bool append_unquoted(Cell cell, Syntax syntax) {
    const TargetColumn& target = get_target(syntax);
    switch (cell.array->type_id()) {
      case ArrowType::BOOL:
        output_ += cell.get_array<arrow::BooleanArray>().Value(cell.index) ? "true" : "false";
        return true;
      case ArrowType::INT8:
        return append_integer_value(cell.get_number<int8_t>(), target);
      case ArrowType::INT16:
        return append_integer_value(cell.get_number<int16_t>(), target);
      case ArrowType::INT32:
        return append_integer_value(cell.get_number<int32_t>(), target);
      case ArrowType::INT64:
        return append_integer_value(cell.get_number<int64_t>(), target);
      case ArrowType::UINT8:
        return append_integer_value(cell.get_number<uint8_t>(), target);
      case ArrowType::UINT16:
        return append_integer_value(cell.get_number<uint16_t>(), target);
      case ArrowType::UINT32:
        return append_integer_value(cell.get_number<uint32_t>(), target);
      case ArrowType::UINT64:
        return append_integer_value(cell.get_number<uint64_t>(), target);
      case ArrowType::FLOAT:
        return target.type == TargetType::kDouble
                   ? append_float<double>(cell.get_number<float>(), target)
                   : append_float(cell.get_number<float>(), target);
      case ArrowType::DOUBLE:
        return append_float(cell.get_number<double>(), target);
      case ArrowType::DECIMAL32:
        return append_decimal<arrow::Decimal32>(cell, target);
      case ArrowType::DECIMAL64:
        return append_decimal<arrow::Decimal64>(cell, target);
      case ArrowType::DECIMAL128:
        return append_decimal<arrow::Decimal128>(cell, target);
      case ArrowType::DECIMAL256:
        return append_decimal<arrow::Decimal256>(cell, target);
      case ArrowType::STRUCT:
        return append_struct(cell);
      case ArrowType::MAP:
        return append_map(cell);
      default:
        append_string(cell, syntax);
        return cell.source->meaning == Meaning::kJson;
    }
  }

  void append_string(Cell cell, Syntax syntax) {
    switch (cell.array->type_id()) {
      case ArrowType::STRING:
        return append_bytes<arrow::StringArray>(cell, syntax, false);
      case ArrowType::LARGE_STRING:
        return append_bytes<arrow::LargeStringArray>(cell, syntax, false);
      case ArrowType::STRING_VIEW:
        return append_bytes<arrow::StringViewArray>(cell, syntax, false);
      case ArrowType::BINARY:
        return append_bytes<arrow::BinaryArray>(cell, syntax, true);
      case ArrowType::LARGE_BINARY:
        return append_bytes<arrow::LargeBinaryArray>(cell, syntax, true);
      case ArrowType::BINARY_VIEW:
        return append_bytes<arrow::BinaryViewArray>(cell, syntax, true);
      case ArrowType::FIXED_SIZE_BINARY:
        return append_bytes<arrow::FixedSizeBinaryArray>(cell, syntax, true);
      case ArrowType::DATE32:
        return append_date(cell.get_number<int32_t>());
      case ArrowType::TIMESTAMP:
        return append_timestamp(cell);
      case ArrowType::TIME32:
        return append_time_of_day<int32_t>(cell);
      case ArrowType::TIME64:
        return append_time_of_day<int64_t>(cell);
      case ArrowType::DURATION:
        return append_time(cell.get_number<int64_t>(), cell.get_type<arrow::DurationType>().unit());
      default:
        refuse_type(cell.array->type()->ToString());
    }
  }

  template <typename T>
  void append_integer(T value, size_t min_digit_count = 0) {
    const fmt::format_int digits(value);
    if (digits.size() < min_digit_count) output_.append(min_digit_count - digits.size(), '0');
    output_.append(digits.data(), digits.size());
  }

  template <typename T>
  bool append_integer_value(T value, const TargetColumn& target) {
    append_exact_number(fmt::to_string(value), 0, target, output_);
    return true;
  }

  template <typename T>
  bool append_float(T value, const TargetColumn& target) {
    if (std::isfinite(value)) {
      const size_t offset = output_.size();
      if (target.type == TargetType::kFixedPoint) {
        // A whole number gets its exact digits. The smallest double needs 327 characters.
        char text[384];
        output_.append(text,
                       std::to_chars(text, std::end(text), value, std::chars_format::fixed).ptr);
      } else {
        fmt::format_to(std::back_inserter(output_), FMT_COMPILE("{}"), value);
      }
      replace_decimal_point(output_, offset, target.decimal_point);
      return true;
    }
    if (value < 0) output_ += '-';
    output_ += std::isnan(value) ? "NaN" : "Infinity";
    return false;
  }

  template <typename ArrowDecimal>
  bool append_decimal(Cell cell, const TargetColumn& target) {
    const ArrowDecimal value(cell.get_array<arrow::FixedSizeBinaryArray>().GetValue(cell.index));
    // Parquet has no negative scales.
    append_exact_number(value.ToIntegerString(), cell.get_type<arrow::DecimalType>().scale(),
                        target, output_);
    return true;
  }

  template <typename Array>
  void append_bytes(Cell cell, Syntax syntax, bool has_binary_type) {
    constexpr size_t kUuidBytes = 16;
    const std::string_view bytes = cell.get_array<Array>().GetView(cell.index);
    const TargetType target = get_target(syntax).type;
    const Meaning meaning = cell.source->meaning;
    const bool is_binary = has_binary_type && meaning == Meaning::kPlain;
    if ((target == TargetType::kBytea && (is_binary || meaning == Meaning::kUuid)) ||
        (is_binary && syntax == Syntax::kJson)) {
      output_.append("\\x").append(absl::BytesToHexString(bytes));
    } else if (bytes.size() == kUuidBytes &&
               (meaning == Meaning::kUuid || (is_binary && target == TargetType::kUuid))) {
      append_uuid(bytes);
    } else if (meaning == Meaning::kJson && syntax == Syntax::kJson &&
               !nlohmann::json::accept(bytes)) {
      throw Error(sqlstate::kBadCopyFileFormat, "a nested value of type JSON is invalid");
    } else {
      output_ += bytes;
    }
  }

  void append_uuid(std::string_view bytes) {
    const size_t offset = output_.size();
    output_ += absl::BytesToHexString(bytes);
    for (const size_t index : {8, 13, 18, 23}) output_.insert(offset + index, 1, '-');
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

  template <typename T>
  void append_time_of_day(Cell cell) {
    append_time(cell.get_number<T>(), cell.get_type<arrow::TimeType>().unit());
    if (cell.source->meaning == Meaning::kUtc && target_.type != TargetType::kInterval)
      output_ += "+00";
  }

  void append_timestamp(Cell cell) {
    const auto value = cell.get_number<int64_t>();
    const auto& type = cell.get_type<arrow::TimestampType>();
    if (try_append_infinity(value)) return;
    const int64_t units_per_day = 86'400 * kUnitsPerSecond[type.unit()];
    const int64_t remainder = value % units_per_day;
    const absl::CivilDay day =
        absl::CivilDay(kEpoch) + (value / units_per_day - (remainder < 0 ? 1 : 0));
    append_day(day);
    output_ += ' ';
    append_time(remainder < 0 ? remainder + units_per_day : remainder, type.unit());
    if (cell.source->meaning == Meaning::kUtc || !type.timezone().empty()) output_ += "+00";
    if (day.year() <= 0) output_ += " BC";
  }

  void append_element(const arrow::Array& values, int64_t index, const SourceType& source,
                      Syntax syntax) {
    if (const std::optional<Cell> cell = find_cell(values, index, source))
      return append_value(*cell, syntax);
    output_ += "null";
    check_output_size();
  }

  template <typename Array>
  void append_list(Cell cell, Syntax syntax) {
    const auto& lists = cell.get_array<Array>();
    const bool is_array = target_.is_array && syntax != Syntax::kJson;
    if (!is_array) check_conversion(cell, syntax, "");
    output_ += is_array ? '{' : '[';
    for (int64_t index = 0; index < lists.value_length(cell.index); ++index) {
      if (index > 0) output_ += ',';
      append_element(*lists.values(), lists.value_offset(cell.index) + index,
                     cell.source->children.at(0), is_array ? Syntax::kArray : Syntax::kJson);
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
      append_element(*structs.field(index), cell.index, cell.source->children.at(index),
                     Syntax::kJson);
    }
    output_ += '}';
    return true;
  }

  bool append_map(Cell cell) {
    const auto& maps = cell.get_array<arrow::MapArray>();
    const int64_t begin = maps.value_offset(cell.index);
    const std::vector<SourceType>& sources = cell.source->children.at(0).children;
    output_ += '{';
    for (int64_t index = begin; index < begin + maps.value_length(cell.index); ++index) {
      if (index > begin) output_ += ',';
      const size_t offset = output_.size();
      append_element(*maps.keys(), index, sources.at(0), Syntax::kJson);
      if (output_[offset] != '"') quote_suffix(output_, offset, Syntax::kJson);
      output_ += ':';
      append_element(*maps.items(), index, sources.at(1), Syntax::kJson);
    }
    output_ += '}';
    return true;
  }

  const TargetColumn& target_;
  const size_t max_output_bytes_;
  std::string& output_;
};

}  // namespace

bool append_value_text(const arrow::Array& values, int64_t index, const SourceType& source,
                       const TargetColumn& target, size_t max_output_bytes, std::string& output) {
  const std::optional<Cell> cell = find_cell(values, index, source);
  if (cell) ValueFormatter(target, max_output_bytes, output).append_value(*cell, Syntax::kField);
  return cell.has_value();
}

}  // namespace mpp
