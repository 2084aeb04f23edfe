#pragma once

// Parsers for the usual spelling of each type. Each returns false for every other input, valid or
// not, and otherwise gives the value that PostgreSQL's input function gives. They may read 8 bytes
// past the end of the text.

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <fast_float/fast_float.h>
#include <chrono>

#include <cmath>
#include <cstring>
#include <string_view>

#include "common/decimal.h"
#include "execution/expression/calendar.h"

namespace mpp::field_parsers {

inline constexpr int kMaxInt64Digits = 18;
inline constexpr auto kPowersOfTen = [] {
  std::array<int64_t, kMaxInt64Digits + 1> powers{1};
  for (size_t index = 1; index < powers.size(); ++index) powers[index] = powers[index - 1] * 10;
  return powers;
}();

// Converts 1 to 8 digits without a branch on their count.
inline bool parse_short_digits(const char* text, size_t length, int64_t& value) {
  uint64_t bytes = 0;
  std::memcpy(&bytes, text, sizeof bytes);
  uint64_t digits = (bytes ^ 0x3030303030303030) << (64 - 8 * length);
  const bool is_valid = ((digits | (digits + 0x7676767676767676)) & 0x8080808080808080) == 0;
  digits = (digits * 10 + (digits >> 8)) & 0x00FF00FF00FF00FF;
  digits = (digits * 100 + (digits >> 16)) & 0x0000FFFF0000FFFF;
  value = static_cast<int64_t>((digits * 10000 + (digits >> 32)) & 0xFFFFFFFF);
  return is_valid;
}

// Accepts 1 to 19 digits whose value fits.
inline bool parse_digits(std::string_view text, int64_t& value) {
  if (text.size() - 1 < 8) [[likely]] {
    return parse_short_digits(text.data(), text.size(), value);
  }
  if (text.size() - 1 > kMaxInt64Digits) return false;
  value = 0;
  for (size_t offset = 0; offset < text.size(); offset += 8) {
    const size_t length = std::min<size_t>(text.size() - offset, 8);
    int64_t part = 0;
    if (!parse_short_digits(text.data() + offset, length, part) ||
        __builtin_mul_overflow(value, kPowersOfTen[length], &value) ||
        __builtin_add_overflow(value, part, &value)) {
      return false;
    }
  }
  return true;
}

// Returns -1 or 1.
inline int64_t consume_sign(std::string_view& text) {
  const bool is_negative = text.starts_with('-');
  text.remove_prefix(is_negative);
  return is_negative ? -1 : 1;
}

inline bool parse_integer(std::string_view text, int64_t max_magnitude, int64_t& value) {
  const int64_t sign = consume_sign(text);
  if (!parse_digits(text, value) || value > max_magnitude) return false;
  value *= sign;
  return true;
}

// Gives the unscaled value of numeric(precision, scale), for 0 <= scale <= precision <= 18.
inline bool parse_scaled_numeric(std::string_view text, int precision, int scale, int64_t& value) {
  const int64_t sign = consume_sign(text);
  size_t point = text.size() - scale - 1;
  if (point >= text.size() || text[point] != '.') point = std::min(text.find('.'), text.size());
  const std::string_view digits = text.substr(std::min(point + 1, text.size()));
  int64_t fraction = 0;
  if (!parse_digits(text.substr(0, point), value) || value >= kPowersOfTen[precision - scale] ||
      digits.size() > kMaxInt64Digits || (!digits.empty() && !parse_digits(digits, fraction))) {
    return false;
  }
  if (const int excess = static_cast<int>(digits.size()) - scale; excess <= 0) {
    fraction *= kPowersOfTen[-excess];
  } else {
    fraction = (fraction + kPowersOfTen[excess] / 2) / kPowersOfTen[excess];
  }
  value = value * kPowersOfTen[scale] + fraction;
  if (value >= kPowersOfTen[precision]) return false;
  value *= sign;
  return true;
}

inline bool parse_unconstrained_numeric(std::string_view text, Decimal& value) {
  const int64_t sign = consume_sign(text);
  const size_t point = std::min(text.find('.'), text.size());
  const std::string_view digits = text.substr(std::min(point + 1, text.size()));
  int64_t integer = 0;
  int64_t fraction = 0;
  if (!parse_digits(text.substr(0, point), integer) || digits.size() > kMaxInt64Digits ||
      (!digits.empty() && !parse_digits(digits, fraction))) {
    return false;
  }
  value = {sign * (Int128{integer} * kPowersOfTen[digits.size()] + fraction),
           static_cast<int>(digits.size())};
  return true;
}

template <typename Float>
bool parse_float(std::string_view text, double& value) {
  Float number = 0;
  const auto [end, error] = fast_float::from_chars(text.begin(), text.end(), number);
  value = number;
  return error == std::errc() && end == text.end() && std::isfinite(number);
}

inline bool parse_boolean(std::string_view text, int64_t& value) {
  value = text == "t" || text == "1" || absl::EqualsIgnoreCase(text, "true");
  return value || text == "f" || text == "0" || absl::EqualsIgnoreCase(text, "false");
}

// YYYY-MM-DD has this meaning under every DateStyle.
inline bool parse_date(std::string_view text, int64_t& value) {
  constexpr uint8_t kMonthLengths[] = {31, 29, 31, 30, 31, 30, 31, 31, 30, 31, 30, 31};
  // Counted from March, so that a leap day is the last of its year.
  constexpr uint16_t kMonthOffsets[] = {306, 337, 0, 31, 61, 92, 122, 153, 184, 214, 245, 275};
  constexpr int64_t kFirstDay = get_day_number({.year = 0, .month = 3, .day = 1});
  if (text.size() != 10 || text[4] != '-' || text[7] != '-') return false;
  uint64_t first_bytes = 0;
  uint64_t last_bytes = 0;
  std::memcpy(&first_bytes, text.data(), sizeof first_bytes);
  std::memcpy(&last_bytes, text.data() + 2, sizeof last_bytes);
  // YYYYMMDD.
  const uint64_t digits = (first_bytes & 0xFFFFFFFF) | (first_bytes >> 8 & 0xFFFF00000000) |
                          (last_bytes & 0xFFFF000000000000);
  int64_t number = 0;
  if (!parse_short_digits(reinterpret_cast<const char*>(&digits), sizeof digits, number))
    return false;
  const uint32_t year = static_cast<uint32_t>(number) / 10000;
  const uint32_t month_index = static_cast<uint32_t>(number) / 100 % 100 - 1;
  const uint32_t day_index = static_cast<uint32_t>(number) % 100 - 1;
  if (year == 0 || month_index >= 12 || day_index >= kMonthLengths[month_index] ||
      (month_index == 1 && day_index == 28 &&
       !std::chrono::year(static_cast<int>(year)).is_leap())) {
    return false;
  }
  const uint32_t year_count = year - (month_index < 2);
  value = kFirstDay + year_count * 365 + year_count / 4 - year_count / 100 + year_count / 400 +
          kMonthOffsets[month_index] + day_index;
  return true;
}

// Removes HH:MM:SS and a fraction that needs no rounding to `modifier` digits from `text`.
inline bool consume_time(std::string_view& text, int32_t modifier, int64_t& value) {
  int64_t hour = 0;
  int64_t minute = 0;
  int64_t second = 0;
  if (text.size() < 8 || text[2] != ':' || text[5] != ':' ||
      !parse_short_digits(text.data(), 2, hour) ||
      !parse_short_digits(text.data() + 3, 2, minute) ||
      !parse_short_digits(text.data() + 6, 2, second) || hour > 23 || minute > 59 || second > 59) {
    return false;
  }
  value = ((hour * 60 + minute) * 60 + second) * kMicrosecondsPerSecond;
  text.remove_prefix(8);
  if (!text.starts_with('.')) return true;
  int length = 0;
  while (length + 1 < std::ssize(text) && absl::ascii_isdigit(text[length + 1])) ++length;
  int64_t fraction = 0;
  if (length > (modifier < 0 ? 6 : std::min(modifier, 6)) ||
      !parse_digits(text.substr(1, length), fraction)) {
    return false;
  }
  value += fraction * kPowersOfTen[6 - length];
  text.remove_prefix(length + 1);
  return true;
}

inline bool consume_timestamp(std::string_view& text, int32_t modifier, int64_t& value) {
  int64_t date = 0;
  if (text.size() < 11 || (text[10] != ' ' && text[10] != 'T') ||
      !parse_date(text.substr(0, 10), date)) {
    return false;
  }
  text.remove_prefix(11);
  if (!consume_time(text, modifier, value)) return false;
  value += date * kMicrosecondsPerDay;
  return true;
}

// Accepts Z, +HH and +HH:MM. Gives microseconds east of UTC.
inline bool parse_utc_offset(std::string_view text, int64_t& value) {
  value = 0;
  if (text == "Z") return true;
  int64_t hours = 0;
  int64_t minutes = 0;
  const bool has_minutes = text.size() == 6 && text[3] == ':';
  if ((text.size() != 3 && !has_minutes) || (text[0] != '+' && text[0] != '-') ||
      !parse_short_digits(text.data() + 1, 2, hours) || hours > 15 ||
      (has_minutes && !parse_short_digits(text.data() + 4, 2, minutes)) || minutes > 59) {
    return false;
  }
  value = (text[0] == '-' ? -1 : 1) * (hours * 60 + minutes) * kMicrosecondsPerMinute;
  return true;
}

inline bool parse_uuid(std::string_view text, Int128& value) {
  if (text.size() != 36) return false;
  uint64_t halves[2] = {};
  bool is_valid = true;
  for (size_t offset = 0, digit_index = 0; offset < 36; ++offset) {
    const char byte = text[offset];
    if (offset == 8 || offset == 13 || offset == 18 || offset == 23) {
      is_valid &= byte == '-';
      continue;
    }
    is_valid &= absl::ascii_isxdigit(byte);
    uint64_t& half = halves[digit_index++ / 16];
    half = half << 4 | (((byte & 0xF) + (byte >> 6 & 1) * 9) & 0xF);
  }
  value = static_cast<Int128>(UInt128{halves[0] ^ uint64_t{1} << 63} << 64 | halves[1]);
  return is_valid;
}

// PostgreSQL adds this to the modifiers of numeric, varchar and char.
inline constexpr int32_t kModifierOffset = 4;

inline size_t count_characters(std::string_view text) {
  return std::ranges::count_if(text, [](char byte) { return (byte & 0xC0) != 0x80; });
}

}  // namespace mpp::field_parsers
