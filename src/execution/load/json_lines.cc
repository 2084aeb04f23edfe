#include "execution/load/json_lines.h"

#include <absl/container/inlined_vector.h>
#include <absl/strings/match.h>
#include <nlohmann/json.hpp>

#include "execution/load/copy_lines.h"
#include "formats/quoting.h"

namespace mpp {
namespace {

using Json = nlohmann::json;

// Receives the events of Json::sax_parse(), which fixes the names of the public methods. Numbers
// keep their digits.
class FieldCollector {
 public:
  FieldCollector(std::span<const TargetColumn> columns, std::string& texts, FieldSpan* fields)
      : columns_(columns), texts_(texts), fields_(fields), matches_(columns.size()) {
    std::fill_n(fields, columns.size(), FieldSpan{0, FieldSpan::kNullLength});
  }

  bool null() { return depth_ == 1 || add_scalar("null", Scalar::kNull); }
  bool boolean(bool value) { return add_scalar(value ? "true" : "false"); }
  // Only a number with a minus sign arrives here.
  bool number_integer(int64_t value) {
    return add_scalar(value == 0 ? "-0" : fmt::format_int(value).c_str());
  }
  bool number_unsigned(uint64_t value) { return add_scalar(fmt::format_int(value).c_str()); }
  bool number_float(double /*value*/, const std::string& text) { return add_scalar(text); }
  bool string(const std::string& text) { return add_scalar(text, Scalar::kString); }
  static bool binary(const Json::binary_t& /*value*/) { return false; }
  bool start_object(size_t /*count*/) { return depth_ == 0 ? ++depth_ > 0 : open_container('{'); }
  bool start_array(size_t /*count*/) { return open_container('['); }
  bool end_array() { return close_container(']'); }
  bool end_object() {
    if (depth_ > 1) return close_container('}');
    return key_count_ == 0 || std::ranges::max(matches_) != Match::kNone ||
           set_error("no key of the JSON object is the name of a column");
  }

  bool key(const std::string& name) {
    if (depth_ == 1) return select_column(name);
    if (!column_) return true;
    add_scalar(name, Scalar::kString);
    texts_ += ':';
    needs_comma_ = false;
    return true;
  }

  bool parse_error(size_t position, const std::string& /*token*/,
                   const Json::exception& /*error*/) {
    return set_error(fmt::format("invalid JSON at byte {} of the line", position));
  }

  std::optional<std::string> take_error() { return std::move(error_); }

 private:
  enum class Scalar : uint8_t { kNull, kString, kOther };
  enum class Match : uint8_t { kNone, kOtherCase, kExact };

  bool set_error(std::string message) {
    error_ = std::move(message);
    return false;
  }

  bool select_column(const std::string& name) {
    size_t index = key_count_++;
    if (index >= columns_.size() || columns_[index].name != name)
      index = std::ranges::find(columns_, name, &TargetColumn::name) - columns_.begin();
    const Match match = index < columns_.size() ? Match::kExact : Match::kOtherCase;
    if (match == Match::kOtherCase) {
      const auto has_name = [&](const std::string& other) {
        return absl::EqualsIgnoreCase(name, other);
      };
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
    texts_ += text;
    if (kind == Scalar::kString &&
        (!is_outermost() || columns_[*column_].type == TargetType::kJson))
      quote_suffix(texts_, texts_.size() - text.size(), Syntax::kJson);
    return finish_value(kind != Scalar::kNull);
  }

  bool open_container(char bracket) {
    if (depth_ == 0) return set_error("the line is not a JSON object");
    if (column_) {
      start_value();
      const TargetColumn& column = columns_[*column_];
      const bool is_array = bracket == '[' && column.is_array && is_outermost() &&
                            (array_depth_ == 0 || column.type != TargetType::kJson);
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
  FieldCollector collector(columns, texts, fields);
  Json::sax_parse(line, &collector);
  return collector.take_error();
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
