#pragma once

// The host's proleptic Gregorian calendar and its limits. A day number counts from 2000-01-01, and
// year 0 is 1 BC. std::chrono's years are too narrow, and absl::CivilDay iterates over years.

#include <absl/time/time.h>

#include <cstdint>
#include <optional>
#include <string_view>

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
// Returns `timestamp`, or raises the host's error if it is not a valid finite one.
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

// Converts finite timestamps between UTC and a zone's local time. The default is UTC.
class TimeZone {
 public:
  TimeZone() = default;
  // Returns nullopt unless the rules of the zone are known to be those that the host uses.
  static std::optional<TimeZone> find(std::string_view name);

  // Returns the local date of each row, without a branch per row. Returns nullopt unless the zone
  // is UTC and all of the flat or constant `timestamps` are within 285 years of 2000.
  [[nodiscard]] std::optional<Vector> compute_dates(const Vector& timestamps) const;

  // Returns the microseconds by which local time is ahead of UTC at `instant`.
  [[nodiscard]] int64_t get_offset(int64_t instant) const {
    return rules_ ? look_up_offset(instant) : 0;
  }
  // The result is unchecked. A skipped or repeated local time resolves as it does in the host.
  [[nodiscard]] Int128 convert_to_utc(Int128 local_time) const {
    return rules_ ? look_up_instant(local_time) : local_time;
  }

 private:
  [[nodiscard]] int64_t look_up_offset(int64_t instant) const;
  [[nodiscard]] Int128 look_up_instant(Int128 local_time) const;

  std::optional<absl::TimeZone> rules_;
};

// Returns the session's zone if the result or an argument of `call` is a timestamptz, else UTC.
std::optional<TimeZone> find_call_time_zone(const Expression& call,
                                            const SessionSettings& settings);

}  // namespace mpp
