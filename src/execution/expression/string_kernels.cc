#include <absl/strings/str_cat.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include <cstring>

#include "common/decimal.h"
#include "execution/expression/kernel.h"
#include "execution/expression/utf8.h"
#include "execution/long_computation.h"

namespace mpp {
namespace {

using enum ValueClass;
using Text = std::string_view;

constexpr std::string_view kStringDataRightTruncation = "22001";
constexpr std::string_view kSubstringError = "22011";

// The length of a varlena header, which the modifiers of varchar(n) and char(n) include.
constexpr int64_t kHeaderSize = 4;
constexpr size_t kMaxDatumSize = (size_t{1} << 30) - 1;

void check_text_size(size_t byte_count) {
  if (byte_count + kHeaderSize > kMaxDatumSize) {
    throw_error(sqlstate::kInternalError, "invalid memory alloc request size {}",
                byte_count + kHeaderSize);
  }
}

// With `skips_nulls` it is concat(), and else the || operator.
Vector concatenate_rows(bool skips_nulls, TypeId type_id, Arguments arguments) {
  Vector result = make_flat_vector(type_id, arguments[0].row_count);
  if (!skips_nulls) result.nulls = merge_null_masks(arguments);
  const auto arena = std::make_shared<StringArena>();
  std::vector<Text> pieces(arguments.size());
  for (uint32_t row = 0; row < result.row_count; ++row) {
    size_t byte_count = 0;
    for (size_t index = 0; index < arguments.size(); ++index) {
      const Vector& argument = arguments[index];
      const uint32_t position = argument.layout == Layout::kConstant ? 0 : row;
      const bool is_null = argument.nulls && argument.nulls[position] != 0;
      pieces[index] = is_null ? "" : argument.get_values<Text>()[position];
      byte_count += pieces[index].size();
    }
    check_text_size(byte_count);
    char* output = arena->allocate(byte_count);
    result.get_values<Text>()[row] = {output, byte_count};
    for (const Text piece : pieces) output = std::ranges::copy(piece, output).out;
  }
  result.string_owner = arena;
  return result;
}

// Takes linear time, unlike Text::find().
size_t find_text(Text text, Text needle) {
  if (needle.empty()) return 0;
  if (needle.size() > text.size()) return Text::npos;
  const void* match = memmem(text.data(), text.size(), needle.data(), needle.size());
  return match == nullptr ? Text::npos : static_cast<const char*>(match) - text.data();
}

// A delimiter of absl::StrSplit. Precondition: `separator` is not empty.
struct ByText {
  Text separator;

  [[nodiscard]] Text Find(Text text, size_t position) const {
    const size_t offset = find_text(text.substr(position), separator);
    return offset == Text::npos ? text.substr(text.size())
                                : text.substr(position + offset, separator.size());
  }
};

bool contains_character(Text characters, Text character) {
  count_steps(characters.size());
  return characters.find(character) != Text::npos;
}

Text trim_start(Text text, Text characters) {
  while (!text.empty()) {
    const Text first = take_characters(text, 1);
    if (!contains_character(characters, first)) break;
    text.remove_prefix(first.size());
  }
  return text;
}

Text trim_end(Text text, Text characters) {
  while (!text.empty()) {
    size_t start = text.size() - 1;
    while (start > 0 && !starts_character(text[start])) --start;
    if (!contains_character(characters, text.substr(start))) break;
    text = text.substr(0, start);
  }
  return text;
}

Text get_field(Text text, Text separator, int64_t position) {
  if (position == 0) {
    throw Error(sqlstate::kInvalidParameterValue, "field position must not be zero");
  }
  if (separator.empty()) return std::abs(position) == 1 ? text : "";
  const auto fields = absl::StrSplit(text, ByText{separator});
  if (position < 0) position += std::distance(fields.begin(), fields.end()) + 1;
  for (const Text field : fields) {
    if (--position == 0) return field;
  }
  return "";
}

// An assignment may cut off only spaces; an explicit cast may cut off anything.
Text truncate_to_modifier(Text text, int64_t modifier, bool is_explicit, Text type_name) {
  const int64_t length = modifier - kHeaderSize;
  if (length < 0 || std::ssize(text) <= length) return text;
  const Text kept = take_characters(text, length);
  if (!is_explicit && text.find_first_not_of(' ', kept.size()) != Text::npos) {
    throw_error(kStringDataRightTruncation, "value too long for type {}({})", type_name, length);
  }
  return kept;
}

std::string format_uuid(Int128 value) {
  std::string text = fmt::format("{:032x}", static_cast<UInt128>(value) ^ UInt128{1} << 127);
  for (const size_t position : {8, 13, 18, 23}) text.insert(position, 1, '-');
  return text;
}

void register_substrings(KernelRegistry& registry) {
  registry.add_row_function(
      {"text_substr"}, kExpensive, [](Text text, int64_t start, int64_t length) {
        if (length < 0) throw Error(kSubstringError, "negative substring length not allowed");
        return take_characters(drop_characters(text, start - 1),
                               start + length - std::max<int64_t>(start, 1));
      });
  registry.add_row_function(
      {"text_substr_no_len"}, kExpensiveAndTotal,
      [](Text text, int64_t start) { return drop_characters(text, start - 1); });
  registry.add_row_function({"text_left"}, kExpensiveAndTotal, [](Text text, int64_t count) {
    return take_characters(text, count >= 0 ? count : count_characters(text) + count);
  });
  registry.add_row_function({"text_right"}, kExpensiveAndTotal, [](Text text, int64_t count) {
    // PostgreSQL negates the count in 32 bits, which leaves the lowest integer negative.
    if (count == INT32_MIN) return text;
    return drop_characters(text, count >= 0 ? count_characters(text) - count : -count);
  });
  registry.add_row_function({"split_part"}, kExpensive,
                            [](Text text, Text separator, int64_t position) {
                              return get_field(text, separator, position);
                            });
  registry.add_row_function({"rtrim1"}, kExpensiveAndTotal,
                            [](Text text) { return trim_padding(text); });
  registry.add_row_function({"ltrim1"}, kExpensiveAndTotal,
                            [](Text text) { return trim_start(text, " "); });
  registry.add_row_function({"btrim1"}, kExpensiveAndTotal,
                            [](Text text) { return trim_start(trim_padding(text), " "); });
  registry.add_row_function({"rtrim"}, kExpensiveAndTotal,
                            [](Text text, Text characters) { return trim_end(text, characters); });
  registry.add_row_function({"ltrim"}, kExpensiveAndTotal, [](Text text, Text characters) {
    return trim_start(text, characters);
  });
  registry.add_row_function({"btrim"}, kExpensiveAndTotal, [](Text text, Text characters) {
    return trim_start(trim_end(text, characters), characters);
  });
}

void register_measures(KernelRegistry& registry) {
  registry.add_row_function({"textlen"}, kExpensiveAndTotal,
                            [](Text text) { return count_characters(text); });
  registry.add_row_function({"bpcharlen"}, kExpensiveAndTotal,
                            [](Text text) { return count_characters(trim_padding(text)); });
  registry.add_row_function({"textoctetlen", "bpcharoctetlen"}, kCheapAndTotal,
                            [](Text text) -> int64_t { return std::ssize(text); });
  registry.add_row_function({"textpos"}, kExpensiveAndTotal, [](Text text, Text needle) -> int64_t {
    const size_t offset = find_text(text, needle);
    return offset == Text::npos ? 0 : count_characters(text.substr(0, offset)) + 1;
  });
  registry.add_row_function({"text_starts_with"}, kCheapAndTotal,
                            [](Text text, Text prefix) { return text.starts_with(prefix); });
}

void register_transformations(KernelRegistry& registry) {
  registry.add_vector_function({"textcat"}, {kString, kString}, kExpensive,
                               std::bind_front(concatenate_rows, false));
  registry.add_vector_function({"text_concat"}, {kString}, {.is_variadic = true},
                               std::bind_front(concatenate_rows, true));
  registry.add_row_function({"replace_text"}, kExpensive, [](Text text, Text from, Text to) {
    if (from.empty()) return std::string(text);
    const auto fields = absl::StrSplit(text, ByText{from});
    if (to.size() > from.size() && text.size() * to.size() > kMaxDatumSize) {
      const size_t match_count = std::distance(fields.begin(), fields.end()) - 1;
      if (text.size() + match_count * (to.size() - from.size()) >= kMaxDatumSize) {
        throw_error(sqlstate::kProgramLimitExceeded,
                    "string buffer exceeds maximum allowed length ({} bytes)", kMaxDatumSize);
      }
    }
    return absl::StrJoin(fields, to);
  });
  for (const LetterCase letter_case : {LetterCase::kLower, LetterCase::kUpper}) {
    registry.add_factory({letter_case == LetterCase::kLower ? "lower" : "upper"}, {kString},
                         kExpensiveAndTotal,
                         [=](const Expression& call, const SessionSettings&) -> Kernel {
                           if (!has_case_mappings()) return nullptr;
                           return make_row_kernel(call.type.id, [=](Text text) {
                             std::string converted;
                             convert_case(text, letter_case, converted);
                             return converted;
                           });
                         });
  }
}

void register_casts(KernelRegistry& registry) {
  registry.add_row_function(
      {"varchar"}, kExpensive, [](Text text, int64_t modifier, int64_t is_explicit) {
        return truncate_to_modifier(text, modifier, is_explicit != 0, "character varying");
      });
  registry.add_row_function(
      {"bpchar"}, kExpensive, [](Text text, int64_t modifier, int64_t is_explicit) {
        std::string padded(truncate_to_modifier(text, modifier, is_explicit != 0, "character"));
        padded.append(std::max<int64_t>(modifier - kHeaderSize - count_characters(padded), 0), ' ');
        return padded;
      });
  registry.add_row_function({"booltext"}, kCheapAndTotal,
                            [](int64_t value) -> Text { return value != 0 ? "true" : "false"; });
  registry.add_row_function({"boolout"}, kCheapAndTotal,
                            [](int64_t value) -> Text { return value != 0 ? "t" : "f"; });
  registry.add_row_function({"int2out", "int4out", "int8out"}, kExpensiveAndTotal,
                            [](int64_t value) { return absl::StrCat(value); });
  // Has no PostgreSQL function: gives the same bytes another string type.
  registry.add_vector_function(
      {"relabel"}, {kString},
      {.can_raise_error = false, .is_expensive = false, .accepts_opaque = true},
      [](TypeId type_id, Arguments arguments) {
        Vector result = arguments[0];
        result.type_id = type_id;
        return result;
      });
  registry.add_row_function({"uuid_out"}, kExpensiveAndTotal,
                            [](Int128 value) { return format_uuid(value); });
  registry.add_vector_function(
      {"numeric_out"}, {kNumeric}, kExpensiveAndTotal, [](TypeId type_id, Arguments arguments) {
        Vector texts = *convert_numeric(arguments[0], PhysicalType::kString, 0);
        texts.type_id = type_id;
        return texts;
      });
}

}  // namespace

void register_string_kernels(KernelRegistry& registry) {
  register_substrings(registry);
  register_measures(registry);
  register_transformations(registry);
  register_casts(registry);
}

}  // namespace mpp
