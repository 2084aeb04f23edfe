#pragma once

// PostgreSQL's proleptic Gregorian calendar and its limits. A day number counts from 2000-01-01,
// and year 0 is 1 BC. std::chrono's years are too narrow, and absl::CivilDay iterates over years.

#include <cstdint>

#include "common/types.h"
#include "execution/expression_evaluator.h"

namespace mpp {

inline constexpr int64_t kMicrosecondsPerSecond = 1'000'000;
inline constexpr int64_t kMicrosecondsPerMinute = 60 * kMicrosecondsPerSecond;
inline constexpr int64_t kMicrosecondsPerHour = 60 * kMicrosecondsPerMinute;
inline constexpr int64_t kMicrosecondsPerDay = 24 * kMicrosecondsPerHour;
inline constexpr int64_t kSecondsPerDay = 86'400;
// From 1970-01-01 to day number 0.
inline constexpr int64_t kUnixEpochSeconds = 946'684'800;

// Julian day 0; then the first day numbers that are too late for a date and for a timestamp.
inline constexpr int64_t kMinDate = -2'451'545;
inline constexpr int64_t kEndDate = 2'147'483'494 + kMinDate;
inline constexpr int64_t kEndTimestampDate = 109'203'528 + kMinDate;

constexpr bool is_finite_date(int64_t date) { return date != INT32_MIN && date != INT32_MAX; }
constexpr bool is_finite_timestamp(int64_t timestamp) {
  return timestamp != INT64_MIN && timestamp != INT64_MAX;
}
constexpr bool is_valid_timestamp(Int128 timestamp) {
  return timestamp >= kMinDate * kMicrosecondsPerDay &&
         timestamp < kEndTimestampDate * kMicrosecondsPerDay;
}
[[noreturn]] void throw_timestamp_overflow();
// Returns `timestamp`, or raises PostgreSQL's error if it is not a valid finite one.
inline int64_t check_timestamp(Int128 timestamp) {
  if (!is_valid_timestamp(timestamp)) throw_timestamp_overflow();
  return static_cast<int64_t>(timestamp);
}

// Precondition for both: `divisor` > 0.
constexpr int64_t divide_down(int64_t dividend, int64_t divisor) {
  return dividend / divisor - (dividend % divisor < 0 ? 1 : 0);
}
constexpr int64_t get_positive_remainder(int64_t dividend, int64_t divisor) {
  return dividend % divisor + (dividend % divisor < 0 ? divisor : 0);
}

struct CivilDate {
  int64_t year = 0;
  int64_t month = 1;
  int64_t day = 1;
};

// Both conversions count from March 1 of a 400-year cycle, which puts leap days last.
inline constexpr int64_t kDaysPerCycle = 146'097;
inline constexpr int64_t kDaysBeforeMarch = 60;

// `date.month` may be outside 1 to 12.
constexpr int64_t get_day_number(CivilDate date) {
  const int64_t year = date.year - 2000 + divide_down(date.month - 3, 12);
  const int64_t year_of_cycle = get_positive_remainder(year, 400);
  const int64_t day_of_year = (153 * get_positive_remainder(date.month - 3, 12) + 2) / 5;
  return divide_down(year, 400) * kDaysPerCycle + year_of_cycle * 365 + year_of_cycle / 4 -
         year_of_cycle / 100 + day_of_year + date.day - 1 + kDaysBeforeMarch;
}

constexpr CivilDate get_civil_date(int64_t day_number) {
  const int64_t cycle = divide_down(day_number - kDaysBeforeMarch, kDaysPerCycle);
  const auto day = static_cast<uint32_t>(day_number - kDaysBeforeMarch - cycle * kDaysPerCycle);
  const uint32_t year = (day - day / 1460 + day / 36'524 - day / 146'096) / 365;
  const uint32_t day_of_year = day - (365 * year + year / 4 - year / 100);
  const uint32_t month = (5 * day_of_year + 2) / 153;
  return {2000 + cycle * 400 + year + (month >= 10 ? 1 : 0), month < 10 ? month + 3 : month - 9,
          day_of_year - (153 * month + 2) / 5 + 1};
}

// Monday is 1 and Sunday is 7.
constexpr int64_t get_iso_weekday(int64_t day_number) {
  return get_positive_remainder(day_number - kMinDate, 7) + 1;
}

}  // namespace mpp
