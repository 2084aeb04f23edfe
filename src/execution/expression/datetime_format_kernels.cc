// The ISO output of dates and timestamps, and to_char() of a timestamp for constant templates that
// have only the most common patterns.

#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>

#include <array>

#include "execution/expression/kernel.h"
#include "execution/expression/run_evaluation.h"
#include "execution/expression/time_zone.h"

namespace mpp {
namespace {

// The fields from kHour on are not determined by the date.
enum class Field : uint8_t {
  kLiteral,
  kYear,
  kQuarter,
  kMonth,
  kMonthName,
  kDay,
  kDayName,
  kHour,
  kMinute,
  kSecond,
};

struct Pattern {
  std::string_view keyword;
  Field field;
  // The minimum digits of a number, or the exact characters of a name.
  size_t width;
};

// A keyword precedes its prefixes. Those of numbers may also be in lower case.
constexpr auto kPatterns = std::to_array<Pattern>({{"YYYY", Field::kYear, 4},
                                                   {"Q", Field::kQuarter, 1},
                                                   {"MM", Field::kMonth, 2},
                                                   {"Month", Field::kMonthName, 9},
                                                   {"Mon", Field::kMonthName, 3},
                                                   {"DD", Field::kDay, 2},
                                                   {"Day", Field::kDayName, 9},
                                                   {"Dy", Field::kDayName, 3},
                                                   {"HH24", Field::kHour, 2},
                                                   {"MI", Field::kMinute, 2},
                                                   {"SS", Field::kSecond, 2}});
constexpr auto kMonthNames =
    std::to_array<std::string_view>({"January", "February", "March", "April", "May", "June", "July",
                                     "August", "September", "October", "November", "December"});
constexpr auto kDayNames = std::to_array<std::string_view>(
    {"Monday", "Tuesday", "Wednesday", "Thursday", "Friday", "Saturday", "Sunday"});

struct TemplatePart {
  Field field = Field::kLiteral;
  size_t width = 0;
  std::string literal;
};

std::optional<TemplatePart> consume_pattern(std::string_view& text) {
  for (const auto& [keyword, field, width] : kPatterns) {
    const bool is_name = field == Field::kMonthName || field == Field::kDayName;
    if (!absl::ConsumePrefix(&text, keyword) &&
        (is_name || !absl::ConsumePrefix(&text, absl::AsciiStrToLower(keyword)))) {
      continue;
    }
    // The text could continue a longer keyword, such as DDD or SSSS.
    if (!text.empty() && absl::ascii_toupper(text[0]) == absl::ascii_toupper(keyword.back())) break;
    return TemplatePart{field, width};
  }
  return std::nullopt;
}

// Returns no parts if the template is empty or has anything else than patterns, punctuation, spaces
// and quoted text.
std::vector<TemplatePart> parse_template(std::string_view text) {
  if (text.find('\\') != std::string_view::npos) return {};
  std::vector<TemplatePart> parts;
  while (!text.empty()) {
    if (absl::ConsumePrefix(&text, "\"")) {
      const size_t length = text.find('"');
      if (length == std::string_view::npos) return {};
      parts.push_back({.literal = std::string(text.substr(0, length))});
      text.remove_prefix(length + 1);
    } else if (text[0] == ' ' || absl::ascii_ispunct(text[0])) {
      parts.push_back({.literal = {text[0]}});
      text.remove_prefix(1);
    } else if (std::optional<TemplatePart> part = consume_pattern(text)) {
      parts.push_back(std::move(*part));
    } else {
      return {};
    }
  }
  return parts;
}

// Precondition: `number` >= 0.
void append_digits(std::string& output, int64_t number, size_t min_digit_count) {
  const fmt::format_int digits(number);
  output.append(min_digit_count - std::min(min_digit_count, digits.size()), '0');
  output.append(digits.data(), digits.size());
}

// Returns the era's suffix, which follows the time.
std::string_view append_iso_date(std::string& output, int64_t date) {
  const auto [year, month, day] = get_civil_date(date);
  append_digits(output, year > 0 ? year : 1 - year, 4);
  append_digits(output += '-', month, 2);
  append_digits(output += '-', day, 2);
  return year > 0 ? "" : " BC";
}

void append_iso_time(std::string& output, int64_t time) {
  append_digits(output, time / kMicrosecondsPerHour, 2);
  append_digits(output += ':', time / kMicrosecondsPerMinute % 60, 2);
  append_digits(output += ':', time / kMicrosecondsPerSecond % 60, 2);
  if (time % kMicrosecondsPerSecond == 0) return;
  append_digits(output += '.', time % kMicrosecondsPerSecond, 6);
  output.erase(output.find_last_not_of('0') + 1);
}

std::string format_iso_date(int64_t date) {
  if (!is_finite_date(date)) return date < 0 ? "-infinity" : "infinity";
  std::string output;
  output += append_iso_date(output, date);
  return output;
}

std::string format_iso_timestamp(int64_t timestamp, const TimeZone& zone, bool has_offset) {
  if (!is_finite_timestamp(timestamp)) return timestamp < 0 ? "-infinity" : "infinity";
  const int64_t offset = zone.get_offset(timestamp);
  std::string output;
  output.reserve(sizeof("2000-01-01 00:00:00.000000+00:00"));
  const std::string_view era =
      append_iso_date(output, divide_down(timestamp + offset, kMicrosecondsPerDay));
  append_iso_time(output += ' ', get_positive_remainder(timestamp + offset, kMicrosecondsPerDay));
  if (has_offset) {
    append_iso_time(output += offset < 0 ? '-' : '+', std::abs(offset));
    while (output.ends_with(":00")) output.resize(output.size() - 3);
  }
  output += era;
  return output;
}

Kernel make_output_kernel(const Expression& call, const SessionSettings& settings) {
  const std::optional<TimeZone> zone = TimeZone::find(call);
  if (!zone || !get_setting(settings, "DateStyle").starts_with("ISO")) return nullptr;
  if (call.text == "date_out")
    return make_row_kernel(call.type.id, [](int64_t date) { return format_iso_date(date); });
  return make_row_kernel(
      call.type.id, [zone = *zone, has_offset = call.text == "timestamptz_out"](int64_t timestamp) {
        return format_iso_timestamp(timestamp, zone, has_offset);
      });
}

std::string format_local_time(std::span<const TemplatePart> parts, int64_t local_time) {
  const int64_t date = divide_down(local_time, kMicrosecondsPerDay);
  const int64_t time = local_time - date * kMicrosecondsPerDay;
  const auto [year, month, day] = get_civil_date(date);
  std::string output;
  for (const TemplatePart& part : parts) {
    const auto append_number = [&](int64_t number) { append_digits(output, number, part.width); };
    const auto append_name = [&](std::string_view name) {
      output += name.substr(0, part.width);
      output.append(part.width - std::min(part.width, name.size()), ' ');
    };
    switch (part.field) {
      case Field::kLiteral:
        output += part.literal;
        break;
      case Field::kYear:
        append_number(year > 0 ? year : 1 - year);
        break;
      case Field::kQuarter:
        append_number((month + 2) / 3);
        break;
      case Field::kMonth:
        append_number(month);
        break;
      case Field::kMonthName:
        append_name(kMonthNames[month - 1]);
        break;
      case Field::kDay:
        append_number(day);
        break;
      case Field::kDayName:
        append_name(kDayNames[get_iso_weekday(date) - 1]);
        break;
      case Field::kHour:
        append_number(time / kMicrosecondsPerHour);
        break;
      case Field::kMinute:
        append_number(time / kMicrosecondsPerMinute % 60);
        break;
      case Field::kSecond:
        append_number(time / kMicrosecondsPerSecond % 60);
        break;
    }
  }
  return output;
}

// Returns NULL for an infinite timestamp. With `is_date_only`, each time becomes its midnight.
Vector compute_local_times(const Vector& timestamps, const TimeZone& zone, bool is_date_only) {
  const Vector flat = flatten_vector(timestamps);
  const int64_t* values = flat.get_values<int64_t>();
  Vector local_times = make_flat_vector(TypeId::kInt64, flat.row_count);
  local_times.nulls = make_mask(flat.row_count, [=, nulls = flat.nulls.get()](size_t row) {
    return !is_finite_timestamp(values[row]) || (nulls != nullptr && nulls[row] != 0);
  });
  for (uint32_t row = 0; row < flat.row_count; ++row) {
    const int64_t time =
        local_times.nulls[row] != 0 ? 0 : values[row] + zone.get_offset(values[row]);
    local_times.get_values<int64_t>()[row] =
        is_date_only ? time - get_positive_remainder(time, kMicrosecondsPerDay) : time;
  }
  return local_times;
}

Kernel make_format_kernel(const Expression& call, const SessionSettings& /*settings*/) {
  const auto* text = get_constant<std::string>(call.arguments[1]);
  const std::optional<TimeZone> zone = TimeZone::find(call);
  if (text == nullptr || !zone) return nullptr;
  const std::vector<TemplatePart> parts = parse_template(*text);
  if (parts.empty()) return nullptr;
  const bool is_date_only = std::ranges::max(parts, {}, &TemplatePart::field).field < Field::kHour;
  return [parts, is_date_only, zone = *zone](Arguments arguments) {
    const Vector local_times = compute_local_times(arguments[0], zone, is_date_only);
    return flatten_vector(evaluate_per_run({&local_times, 1}, [&](Arguments times) {
      return map_rows(TypeId::kText, times,
                      [&](int64_t time) { return format_local_time(parts, time); });
    }));
  };
}

}  // namespace

void register_datetime_format_kernels(KernelRegistry& registry) {
  registry.add_factory({"timestamp_to_char", "timestamptz_to_char"},
                       {ValueClass::kInteger, ValueClass::kString}, kExpensive, make_format_kernel);
  registry.add_factory({"date_out", "timestamp_out", "timestamptz_out"}, {ValueClass::kInteger},
                       kExpensiveAndTotal, make_output_kernel);
}

}  // namespace mpp
