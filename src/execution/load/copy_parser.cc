#include "execution/load/copy_parser.h"

#include <algorithm>

#include "common/error.h"
#include "common/vector_builder.h"
#include "execution/load/binary_parsers.h"
#include "execution/load/copy_lines.h"
#include "execution/load/copy_tokenizer.h"
#include "execution/load/json_lines.h"
#include "execution/load/parquet_columns.h"
#include "execution/load/violation_finder.h"

namespace mpp {
namespace {

using namespace field_parsers;

bool has_clock_word(std::string_view text) {
  return std::ranges::any_of(
      std::initializer_list<std::string_view>{"now", "today", "tomorrow", "yesterday"},
      [&](std::string_view word) { return absl::StrContainsIgnoreCase(text, word); });
}

// Converts one field of all rows. Column by column, the branches on the spelling are predictable.
class ColumnConverter {
 public:
  ColumnConverter(const TokenizedChunk& chunk, const CopyFormat& format,
                  std::span<const CopyField> fields, size_t field_index,
                  std::vector<uint8_t>& is_deferred)
      : chunk_(chunk),
        format_(format),
        field_(fields[field_index]),
        spans_(chunk.fields.get() + field_index),
        stride_(fields.size()),
        is_deferred_(is_deferred) {}

  Vector convert_column(const EvaluationContext& context) {
    Vector column = field_.form == FieldForm::kBinary ? receive_values()
                    : field_.is_native                ? parse_natively()
                                                      : parse_nothing();
    std::erase_if(unparsed_rows_, [this](uint32_t row) {
      is_deferred_[row] |=
          !field_.input_call || (field_.can_read_clock && has_clock_word(get_text(row)));
      return is_deferred_[row];
    });
    return unparsed_rows_.empty() ? column : call_input_function(column, context);
  }

 private:
  [[nodiscard]] std::string_view get_text(uint32_t row) const {
    const FieldSpan span = spans_[row * stride_];
    return {chunk_.bytes->data() + span.offset, span.length};
  }

  template <typename T, typename Parse>
  Vector parse_rows(Parse parse, PhysicalType physical_type) {
    const uint32_t row_count = chunk_.row_count;
    Vector column = make_flat_vector(field_.type.id, physical_type, row_count);
    T* const values = column.get_values<T>();
    const char* const bytes = chunk_.bytes->data();
    const FieldSpan* span = spans_;
    const size_t stride = stride_;
    for (uint32_t row = 0; row < row_count; ++row, span += stride) {
      T value{};
      if (!span->is_null() && parse(std::string_view(bytes + span->offset, span->length), value))
          [[likely]] {
        values[row] = value;
        continue;
      }
      values[row] = T{};
      if constexpr (std::is_same_v<T, std::string_view>) values[row] = "";
      if (!column.nulls) {
        column.nulls = allocate_array<uint8_t>(row_count);
        std::fill_n(column.nulls.get(), row_count, 0);
      }
      column.nulls[row] = 1;
      note_missing_value(row);
    }
    return column;
  }

  template <typename T, typename Parse>
  Vector parse_rows(Parse parse) {
    return parse_rows<T>(parse, get_physical_type(field_.type.id));
  }

  void note_missing_value(uint32_t row) {
    if (!spans_[row * stride_].is_null()) unparsed_rows_.push_back(row);
  }

  Vector parse_nothing() {
    for (uint32_t row = 0; row < chunk_.row_count; ++row) note_missing_value(row);
    return make_constant_vector(field_.type.id, {}, chunk_.row_count);
  }

  Vector parse_integers(int64_t max_magnitude) {
    return parse_rows<int64_t>([max_magnitude](std::string_view text, int64_t& value) {
      return parse_integer(text, max_magnitude, value);
    });
  }

  Vector parse_natively() {
    const int32_t modifier = field_.type.modifier;
    switch (field_.type.id) {
      case TypeId::kBool:
        return parse_rows<int64_t>(parse_boolean);
      case TypeId::kInt16:
        return parse_integers(INT16_MAX);
      case TypeId::kInt32:
        return parse_integers(INT32_MAX);
      case TypeId::kInt64:
        return parse_integers(INT64_MAX);
      case TypeId::kFloat32:
        return parse_rows<double>(parse_float<float>);
      case TypeId::kFloat64:
        return parse_rows<double>(parse_float<double>);
      case TypeId::kNumeric:
        return parse_numerics<parse_scaled_numeric, parse_unconstrained_numeric>();
      case TypeId::kDate:
        return parse_rows<int64_t>(
            [](std::string_view text, int64_t& value) { return parse_date(text, value); });
      case TypeId::kTime:
        return parse_rows<int64_t>([modifier](std::string_view text, int64_t& value) {
          return consume_time(text, modifier, value) && text.empty();
        });
      case TypeId::kTimestamp:
      case TypeId::kTimestampTz:
        return parse_timestamps();
      case TypeId::kUuid:
        return parse_rows<Int128>(parse_uuid);
      case TypeId::kText:
      case TypeId::kBpchar:
        return parse_strings();
      case TypeId::kOpaque:
        return parse_enums();
      default:
        return parse_nothing();
    }
  }

  Vector receive_values() {
    const int32_t modifier = field_.type.modifier;
    switch (field_.type.id) {
      case TypeId::kBool:
        return parse_rows<int64_t>(receive_boolean);
      case TypeId::kInt16:
        return parse_rows<int64_t>(receive_number<int16_t, int64_t>);
      case TypeId::kInt32:
        return parse_rows<int64_t>(receive_number<int32_t, int64_t>);
      case TypeId::kInt64:
        return parse_rows<int64_t>(receive_number<int64_t, int64_t>);
      case TypeId::kFloat32:
        return parse_rows<double>(receive_number<float, double>);
      case TypeId::kFloat64:
        return parse_rows<double>(receive_number<double, double>);
      case TypeId::kNumeric:
        return parse_numerics<receive_scaled_numeric, receive_numeric>();
      case TypeId::kDate:
        return parse_rows<int64_t>(receive_date);
      case TypeId::kTime:
        return parse_rows<int64_t>([modifier](std::string_view bytes, int64_t& value) {
          return receive_time(bytes, modifier, value);
        });
      case TypeId::kTimestamp:
      case TypeId::kTimestampTz:
        return parse_rows<int64_t>([modifier](std::string_view bytes, int64_t& value) {
          return receive_timestamp(bytes, modifier, value);
        });
      case TypeId::kInterval:
        return modifier < 0 ? parse_rows<Int128>(receive_interval) : parse_nothing();
      case TypeId::kUuid:
        return parse_rows<Int128>(receive_uuid);
      default:
        // The type is bytea.
        return parse_strings();
    }
  }

  Vector parse_enums() {
    using Entry = std::pair<std::string, std::string>;
    const auto entries = std::make_shared<std::vector<Entry>>(field_.enum_values);
    Vector column =
        parse_rows<std::string_view>([&](std::string_view text, std::string_view& value) {
          const auto entry = std::ranges::lower_bound(*entries, text, std::less(), &Entry::first);
          if (entry == entries->end() || entry->first != text) return false;
          value = entry->second;
          return true;
        });
    column.string_owner = entries;
    return column;
  }

  Vector parse_timestamps() {
    const bool has_zone = field_.type.id == TypeId::kTimestampTz;
    const bool is_offset_optional = !has_zone || format_.is_time_zone_utc;
    return parse_rows<int64_t>(
        [=, modifier = field_.type.modifier](std::string_view text, int64_t& value) {
          if (!consume_timestamp(text, modifier, value)) return false;
          if (text.empty()) return is_offset_optional;
          int64_t offset = 0;
          if (!parse_utc_offset(text, offset)) return false;
          if (has_zone) value -= offset;
          return true;
        });
  }

  template <auto ParseScaled, auto ParseUnconstrained>
  Vector parse_numerics() {
    const int32_t modifier = field_.type.modifier - kModifierOffset;
    const int precision = modifier >> 16;
    // A negative scale is a large number here.
    const int scale = modifier & 0x7FF;
    if (modifier >= 0 && (scale > precision || scale > kMaxInt64Digits)) return parse_nothing();
    if (modifier >= 0 && precision <= kMaxInt64Digits) {
      Vector column = parse_rows<int64_t>([=](std::string_view text, int64_t& value) {
        return ParseScaled(text, precision, scale, value);
      });
      column.scale = scale;
      return column;
    }
    VectorBuilder builder(TypeId::kNumeric);
    for (uint32_t row = 0; row < chunk_.row_count; ++row) {
      Decimal value;
      bool is_parsed = !spans_[row * stride_].is_null() && ParseUnconstrained(get_text(row), value);
      if (is_parsed && modifier >= 0 && (is_parsed = value.scale <= scale)) {
        value = {value.unscaled * kPowersOfTen[scale - value.scale], scale};
        const Int128 limit = get_power_of_ten(std::min(precision, kMaxDecimalDigits));
        is_parsed = value.unscaled < limit && value.unscaled > -limit;
      }
      if (is_parsed) {
        builder.append_decimal(value.unscaled, value.scale);
      } else {
        builder.append_null();
        note_missing_value(row);
      }
    }
    return builder.finish();
  }

  Vector parse_strings() {
    const size_t max_length =
        field_.type.modifier < 0 ? SIZE_MAX : field_.type.modifier - kModifierOffset;
    if (field_.type.id == TypeId::kText || max_length == SIZE_MAX) {
      Vector column = parse_rows<std::string_view>(
          [max_length](std::string_view text, std::string_view& value) {
            value = text;
            return text.size() <= max_length || count_characters(text) <= max_length;
          });
      column.string_owner = chunk_.bytes;
      return column;
    }
    const auto arena = std::make_shared<StringArena>();
    Vector column =
        parse_rows<std::string_view>([&](std::string_view text, std::string_view& value) {
          const size_t length = count_characters(text);
          if (length > max_length) return false;
          const size_t byte_count = text.size() + max_length - length;
          char* const padded_text = arena->allocate(byte_count);
          std::fill_n(std::ranges::copy(text, padded_text).out, max_length - length, ' ');
          value = {padded_text, byte_count};
          return true;
        });
    column.string_owner = arena;
    return column;
  }

  Vector call_input_function(const Vector& column, const EvaluationContext& context) {
    const auto row_count = static_cast<uint32_t>(unparsed_rows_.size());
    Vector texts = make_flat_vector(TypeId::kText, row_count);
    std::ranges::transform(unparsed_rows_, texts.get_values<std::string_view>(),
                           [this](uint32_t row) { return get_text(row); });
    Vector values;
    try {
      values =
          context.postgres_evaluator->evaluate(*field_.input_call, {{texts}, row_count}, context);
    } catch (const Error&) {
      if (context.is_cancelled) throw;
      // PostgreSQL finds out which of these rows is at fault.
      for (const uint32_t row : unparsed_rows_) is_deferred_[row] = true;
      return column;
    }
    if (row_count == column.row_count) return values;
    VectorBuilder builder(field_.type.id);
    for (uint32_t row = 0, value_index = 0; row < column.row_count; ++row) {
      if (value_index < row_count && unparsed_rows_[value_index] == row) {
        builder.append_row(values, value_index++);
      } else {
        builder.append_row(column, row);
      }
    }
    return builder.finish();
  }

  const TokenizedChunk& chunk_;
  const CopyFormat& format_;
  const CopyField& field_;
  const FieldSpan* const spans_;
  const size_t stride_;
  std::vector<uint8_t>& is_deferred_;
  // Ascending. They are NULL in the native result.
  std::vector<uint32_t> unparsed_rows_;
};

// Returns, if there is a WHERE clause, whether it holds for each row. A row that it rejects may
// violate the table's constraints but not a domain's; PostgreSQL tells those cases apart.
std::vector<uint8_t> evaluate_predicates(const CopyScanOperator& scan, const Batch& rows,
                                         const EvaluationContext& context,
                                         std::vector<uint8_t>& is_deferred) {
  std::vector<uint8_t> is_included(scan.filter ? rows.row_count : 0);
  try {
    ViolationFinder finder(scan.violations, scan.columns, context);
    for (const uint32_t row : finder.find_rows(rows)) is_deferred[row] = true;
    if (!scan.filter) return is_included;
    std::vector<uint32_t> included_rows;
    ExpressionEvaluator::create(*scan.filter, scan.columns, context)->select(rows, included_rows);
    for (const uint32_t row : included_rows) is_included[row] = true;
  } catch (const Error&) {
    if (context.is_cancelled) throw;
    std::ranges::fill(is_deferred, true);
  }
  return is_included;
}

// Divides the lines among the emitted rows and the report's deferred lines. `append_line` appends
// the bytes of a CopyLine to a string.
template <typename AppendLine>
ParsedChunk select_lines(Batch rows, std::vector<uint8_t> is_deferred,
                         std::span<const CopyLine> lines, ChunkReport report,
                         const CopyScanOperator& scan, const EvaluationContext& context,
                         AppendLine append_line) {
  std::vector<uint8_t> is_included;
  if (rows.row_count > 0) is_included = evaluate_predicates(scan, rows, context, is_deferred);
  std::vector<uint32_t> emitted_rows;
  emitted_rows.reserve(rows.row_count);
  std::vector<uint32_t> included_rows;
  bool extends_last_entry = false;
  for (const CopyLine& line : lines) {
    if (line.row_index != CopyLine::kNoRow && !is_deferred[line.row_index]) {
      if (is_included.empty() || is_included[line.row_index]) {
        emitted_rows.push_back(line.row_index);
        if (!is_included.empty()) included_rows.push_back(report.row_count);
      }
      ++report.row_count;
      extends_last_entry = false;
      continue;
    }
    if (!extends_last_entry) {
      report.deferred_lines.push_back(
          {.line_index = line.line_index, .preceding_row_count = report.row_count});
    }
    append_line(line, report.deferred_lines.back().bytes);
    extends_last_entry = report.sequence > 0 || line.line_index > 0;
  }
  if (emitted_rows.size() < rows.row_count) rows = select_rows(rows, emitted_rows);
  report.excluded_row_count = report.row_count - rows.row_count;
  return {std::move(rows), std::move(included_rows), std::move(report)};
}

// Returns the texts of one column as the only field of each row.
TokenizedChunk format_column(const RowGroupReader& reader, size_t column_index,
                             const CopyFormat& format, std::vector<uint8_t>& is_deferred) {
  TokenizedChunk texts{.bytes = std::make_shared<std::string>(),
                       .row_count = static_cast<uint32_t>(is_deferred.size()),
                       .fields = std::make_unique<FieldSpan[]>(is_deferred.size())};
  std::string& bytes = *texts.bytes;
  for (uint32_t row = 0; row < texts.row_count; ++row) {
    const auto offset = static_cast<uint32_t>(bytes.size());
    bool has_text = reader.append_value(column_index, row, bytes);
    if (bytes.size() > kMaxLineBytes ||
        !is_valid_text(std::string_view(bytes).substr(offset), format)) {
      bytes.resize(offset);
      is_deferred[row] = true;
      has_text = false;
    }
    texts.fields[row] = {
        offset, has_text ? static_cast<uint32_t>(bytes.size() - offset) : FieldSpan::kNullLength};
  }
  bytes.append(kArrayPaddingBytes, '\0');
  return texts;
}

}  // namespace

ParsedChunk parse_chunk(CopyChunk chunk, const CopyScanOperator& scan,
                        const EvaluationContext& context) {
  const CopyFormat& format = scan.format;
  const std::vector<CopyField>& fields = scan.fields;
  ChunkReport report{
      .sequence = chunk.sequence, .line_end = chunk.line_end, .byte_count = chunk.bytes.size()};
  const TokenizedChunk tokens = format.file_format == FileFormat::kJsonLines && !fields.empty()
                                    ? tokenize_json_lines(std::move(chunk), format)
                                    : tokenize_chunk(std::move(chunk), format, fields);
  report.line_count = tokens.line_count;
  Batch rows{.row_count = tokens.row_count};
  std::vector<uint8_t> is_deferred(tokens.row_count);
  for (size_t index = 0; index < fields.size() && rows.row_count > 0; ++index) {
    rows.columns.push_back(
        ColumnConverter(tokens, format, fields, index, is_deferred).convert_column(context));
  }
  ParsedChunk parsed =
      select_lines(std::move(rows), std::move(is_deferred), tokens.lines, std::move(report), scan,
                   context, [&](const CopyLine& line, std::string& output) {
                     output.append(*tokens.bytes, line.offset, line.byte_count);
                   });
  if (!tokens.is_last_line_complete) parsed.report.deferred_lines.back().is_incomplete = true;
  return parsed;
}

ParsedChunk parse_parquet_batch(RowGroupReader& reader, uint64_t sequence,
                                const CopyScanOperator& scan, const EvaluationContext& context) {
  const uint32_t row_count = reader.read_batch();
  ChunkReport report{.sequence = sequence,
                     .line_end = LineEnd::kNewline,
                     .line_count = row_count,
                     .is_continued = row_count > 0};
  Batch rows{.row_count = row_count};
  std::vector<uint8_t> is_deferred(row_count);
  // Dictionaries let the texts be much larger than Arrow's batch.
  const auto check_text_bytes = [&](size_t byte_count) {
    if (byte_count > context.max_value_bytes)
      throw Error(sqlstate::kOutOfMemory, describe_exceeded_limit(context.max_value_bytes));
  };
  size_t column_bytes = 0;
  size_t line_bytes = 0;
  for (size_t index = 0; index < scan.fields.size() && row_count > 0; ++index) {
    const CopyField& field = scan.fields[index];
    std::optional<Vector> column =
        convert_parquet_column(reader.get_view(index), field, scan.format, is_deferred);
    if (!column) {
      const TokenizedChunk texts = format_column(reader, index, scan.format, is_deferred);
      check_text_bytes(column_bytes += texts.bytes->size());
      column =
          ColumnConverter(texts, scan.format, {&field, 1}, 0, is_deferred).convert_column(context);
    }
    rows.columns.push_back(std::move(*column));
  }
  std::vector<CopyLine> lines(row_count);
  for (uint32_t row = 0; row < row_count; ++row) lines[row] = {.line_index = row, .row_index = row};
  return select_lines(std::move(rows), std::move(is_deferred), lines, std::move(report), scan,
                      context, [&](const CopyLine& line, std::string& output) {
                        const size_t offset = output.size();
                        reader.append_line(line.row_index, output);
                        check_text_bytes(line_bytes += output.size() - offset);
                      });
}

}  // namespace mpp
