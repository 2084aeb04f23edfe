#include "execution/load/json_lines.h"

#include <absl/container/inlined_vector.h>
#include <boost/json/basic_parser_impl.hpp>
#include <boost/json/src.hpp>

#include "execution/load/copy_lines.h"
#include "formats/column_names.h"
#include "formats/number_text.h"
#include "formats/quoting.h"

namespace mpp {
namespace {

using ParseStatus = boost::system::error_code;

// The parser is recursive.
constexpr size_t kMaxJsonDepth = 1000;

// Receives the events of boost::json::basic_parser, which fixes the names of the constants and of
// the methods on_*. Numbers keep their digits.
class FieldCollector {
 public:
  // NOLINTBEGIN(readability-identifier-naming)
  static constexpr size_t max_object_size = SIZE_MAX;
  static constexpr size_t max_array_size = SIZE_MAX;
  static constexpr size_t max_key_size = SIZE_MAX;
  static constexpr size_t max_string_size = SIZE_MAX;
  // NOLINTEND(readability-identifier-naming)

  FieldCollector(std::span<const TargetColumn> columns, std::string& texts, FieldSpan* fields)
      : columns_(columns), texts_(texts), fields_(fields), matches_(columns.size()) {
    std::fill_n(fields, columns.size(), FieldSpan{0, FieldSpan::kNullLength});
  }

  static bool on_document_begin(ParseStatus& /*status*/) { return true; }
  static bool on_document_end(ParseStatus& /*status*/) { return true; }
  static bool on_comment_part(std::string_view /*text*/, ParseStatus& /*status*/) { return true; }
  static bool on_comment(std::string_view /*text*/, ParseStatus& /*status*/) { return true; }

  bool on_null(ParseStatus& status) {
    return set_status(depth_ == 1 || add_scalar("null", Scalar::kNull), status);
  }
  bool on_bool(bool value, ParseStatus& status) {
    return set_status(add_scalar(value ? "true" : "false"), status);
  }
  bool on_number_part(std::string_view text, ParseStatus& /*status*/) { return add_part(text); }
  bool on_double(double /*value*/, std::string_view text, ParseStatus& status) {
    return set_status(add_scalar(join_parts(text), Scalar::kNumber), status);
  }
  bool on_int64(int64_t /*value*/, std::string_view text, ParseStatus& status) {
    return on_double(0, text, status);
  }
  bool on_uint64(uint64_t /*value*/, std::string_view text, ParseStatus& status) {
    return on_double(0, text, status);
  }
  bool on_string_part(std::string_view text, size_t /*length*/, ParseStatus& /*status*/) {
    return add_part(text);
  }
  bool on_string(std::string_view text, size_t /*length*/, ParseStatus& status) {
    return set_status(add_scalar(join_parts(text), Scalar::kString), status);
  }
  bool on_key_part(std::string_view text, size_t /*length*/, ParseStatus& /*status*/) {
    return add_part(text);
  }
  bool on_key(std::string_view text, size_t /*length*/, ParseStatus& status) {
    return set_status(add_key(join_parts(text)), status);
  }
  bool on_array_begin(ParseStatus& status) { return set_status(open_container('['), status); }
  bool on_array_end(size_t /*count*/, ParseStatus& status) {
    return set_status(close_container(']'), status);
  }
  bool on_object_begin(ParseStatus& status) {
    return set_status(depth_ == 0 ? ++depth_ > 0 : open_container('{'), status);
  }
  bool on_object_end(size_t /*count*/, ParseStatus& status) {
    return set_status(depth_ > 1 ? close_container('}') : check_match(), status);
  }

  std::optional<std::string> take_error() { return std::move(error_); }

 private:
  enum class Scalar : uint8_t { kNull, kString, kNumber, kOther };
  enum class Match : uint8_t { kNone, kSimilar, kExact };

  bool set_error(std::string message) {
    error_ = std::move(message);
    return false;
  }

  static bool set_status(bool is_valid, ParseStatus& status) {
    if (!is_valid) status = boost::json::error::syntax;
    return is_valid;
  }

  bool add_part(std::string_view text) {
    parts_ += text;
    return true;
  }

  // The result is valid until the next call.
  std::string_view join_parts(std::string_view last_part) {
    if (parts_.empty()) return last_part;
    joined_parts_.swap(parts_.append(last_part));
    parts_.clear();
    return joined_parts_;
  }

  bool check_match() {
    return key_count_ == 0 || std::ranges::max(matches_) != Match::kNone ||
           set_error("no key of the JSON object is the name of a column");
  }

  bool add_key(std::string_view name) {
    if (depth_ == 1) return select_column(name);
    if (!column_) return true;
    add_scalar(name, Scalar::kString);
    texts_ += ':';
    needs_comma_ = false;
    return true;
  }

  bool select_column(std::string_view name) {
    size_t index = key_count_++;
    if (index >= columns_.size() || columns_[index].name != name)
      index = std::ranges::find(columns_, name, &TargetColumn::name) - columns_.begin();
    const Match match = index < columns_.size() ? Match::kExact : Match::kSimilar;
    if (match == Match::kSimilar) {
      const auto has_name = [&](const std::string& other) { return is_similar_name(name, other); };
      index = std::ranges::find_if(columns_, has_name, &TargetColumn::name) - columns_.begin();
    }
    column_.reset();
    if (index == columns_.size() || matches_[index] > match) return true;
    if (std::exchange(matches_[index], match) == match)
      return set_error(
          fmt::format("the JSON object has two keys for column \"{}\"", columns_[index].name));
    column_ = index;
    fields_[index] = {static_cast<uint32_t>(texts_.size()), FieldSpan::kNullLength};
    needs_comma_ = false;
    return true;
  }

  // Whether the current value is a field, or an element of a PostgreSQL array.
  [[nodiscard]] bool is_outermost() const { return depth_ == array_depth_ + 1; }

  void start_value() {
    if (std::exchange(needs_comma_, false)) texts_ += ',';
    if (is_outermost()) element_offset_ = texts_.size();
  }

  bool finish_value(bool is_element) {
    if (is_element && array_depth_ > 0 && is_outermost())
      quote_suffix(texts_, element_offset_, Syntax::kArray);
    needs_comma_ = true;
    if (depth_ > 1) return true;
    FieldSpan& field = fields_[*column_];
    if (texts_.size() > kMaxLineBytes) return set_error("the values are longer than 1 GB");
    field.length = texts_.size() - field.offset;
    if (texts_.find('\0', field.offset) != texts_.npos)
      return set_error("\\u0000 cannot be converted to text");
    texts_ += '\0';
    return true;
  }

  bool add_scalar(std::string_view text, Scalar kind = Scalar::kOther) {
    if (depth_ == 0) return set_error("the line is not a JSON object");
    if (!column_) return true;
    start_value();
    const TargetColumn& column = columns_[*column_];
    const size_t offset = texts_.size();
    texts_ += text;
    // A string in place of a whole array has PostgreSQL's syntax.
    const bool is_json = !is_outermost() || (column.type == TargetType::kJson &&
                                             (!column.is_array || array_depth_ > 0));
    if (kind == Scalar::kString && is_json) quote_suffix(texts_, offset, Syntax::kJson);
    if (kind == Scalar::kNumber && !is_json) {
      if (column.type == TargetType::kInterval || column.type == TargetType::kTime ||
          (column.type == TargetType::kDate && !is_date_number(text))) {
        return set_error(describe_unitless_number(text));
      }
      replace_decimal_point(texts_, offset, column.decimal_point);
    }
    return finish_value(kind != Scalar::kNull);
  }

  bool open_container(char bracket) {
    if (depth_ == 0) return set_error("the line is not a JSON object");
    if (column_) {
      start_value();
      const TargetColumn& column = columns_[*column_];
      const bool is_array = bracket == '[' && column.is_array && is_outermost() &&
                            (array_depth_ == 0 || column.type != TargetType::kJson);
      // PostgreSQL's input functions of these types ignore brackets.
      if (!is_array && (column.type == TargetType::kInterval || column.type == TargetType::kTime ||
                        column.type == TargetType::kDate)) {
        return set_error(fmt::format("a JSON {} is no date, time or interval",
                                     bracket == '[' ? "array" : "object"));
      }
      if (is_array) ++array_depth_;
      texts_ += is_array ? '{' : bracket;
    }
    ++depth_;
    return true;
  }

  bool close_container(char bracket) {
    const bool is_array = is_outermost();
    --depth_;
    if (!column_) return true;
    if (is_array) --array_depth_;
    texts_ += is_array ? '}' : bracket;
    return finish_value(!is_array);
  }

  const std::span<const TargetColumn> columns_;
  std::string& texts_;
  FieldSpan* const fields_;
  absl::InlinedVector<Match, 64> matches_;
  // Of the current key, string or number.
  std::string parts_;
  std::string joined_parts_;
  size_t key_count_ = 0;
  // Unset while the value of another key is skipped.
  std::optional<size_t> column_;
  // The open containers, and those of them that are written as PostgreSQL arrays.
  size_t depth_ = 0;
  size_t array_depth_ = 0;
  size_t element_offset_ = 0;
  bool needs_comma_ = false;
  std::optional<std::string> error_;
};

// `text` is JSON, a number or a boolean.
void append_json_value(std::string_view text, std::string& output) {
  const size_t offset = output.size();
  output += text == "t" ? "true" : text == "f" ? "false" : text;
  if (text == "NaN" || text.ends_with("Infinity"))
    return quote_suffix(output, offset, Syntax::kJson);
  std::replace_if(
      output.begin() + static_cast<ptrdiff_t>(offset), output.end(),
      [](char byte) { return byte == '\n' || byte == '\r'; }, ' ');
}

}  // namespace

std::optional<std::string> split_json_line(std::string_view line,
                                           std::span<const TargetColumn> columns,
                                           std::string& texts, FieldSpan* fields) {
  // Each of several concatenated files may begin with one.
  if (line.starts_with(kByteOrderMark)) line.remove_prefix(kByteOrderMark.size());
  boost::json::parse_options options;
  options.max_depth = kMaxJsonDepth;
  options.numbers = boost::json::number_precision::none;
  boost::json::basic_parser<FieldCollector> parser(options, columns, texts, fields);
  ParseStatus status;
  const size_t byte_count = parser.write_some(/*more=*/false, line.data(), line.size(), status);
  if (!status && byte_count == line.size()) return std::nullopt;
  if (std::optional<std::string> error = parser.handler().take_error()) return error;
  if (status == boost::json::error::too_deep)
    return fmt::format("the JSON value has more than {} levels", kMaxJsonDepth);
  return fmt::format("invalid JSON at byte {} of the line", byte_count + 1);
}

TokenizedChunk tokenize_json_lines(CopyChunk chunk, const CopyFormat& format) {
  const CopyField whole_line;
  TokenizedChunk result = tokenize_chunk(std::move(chunk), format, {&whole_line, 1});
  const size_t field_count = format.target_columns.size();
  const auto bytes = std::make_shared<std::string>(*result.bytes);
  result.fields = std::make_unique_for_overwrite<FieldSpan[]>(result.row_count * field_count);
  result.row_count = 0;
  for (CopyLine& line : result.lines) {
    if (line.row_index == CopyLine::kNoRow) continue;
    const bool has_error =
        split_json_line(std::string_view(*result.bytes).substr(line.offset, line.byte_count),
                        format.target_columns, *bytes,
                        &result.fields[result.row_count * field_count])
            .has_value();
    line.row_index = has_error ? CopyLine::kNoRow : result.row_count++;
  }
  bytes->append(kArrayPaddingBytes, '\0');
  result.bytes = bytes;
  return result;
}

void append_json_lines(const Batch& rows, std::span<const OutputColumn> columns,
                       std::string& output) {
  std::vector<Vector> vectors;
  std::vector<std::string> keys;
  for (size_t index = 0; index < columns.size(); ++index) {
    vectors.push_back(flatten_vector(rows.columns[index]));
    std::string& key = keys.emplace_back((index == 0 ? "{" : ",") + columns[index].name);
    quote_suffix(key, 1, Syntax::kJson);
    key += ':';
  }
  for (uint32_t row = 0; row < rows.row_count; ++row) {
    for (size_t index = 0; index < columns.size(); ++index) {
      output += keys[index];
      const Vector& vector = vectors[index];
      const std::string_view text = vector.get_values<std::string_view>()[row];
      if (vector.nulls && vector.nulls[row] != 0) {
        output += "null";
      } else if (columns[index].is_json) {
        append_json_value(text, output);
      } else {
        output += text;
        quote_suffix(output, output.size() - text.size(), Syntax::kJson);
      }
    }
    output += "}\n";
  }
}

}  // namespace mpp
