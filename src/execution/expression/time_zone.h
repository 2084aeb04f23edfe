#pragma once

// Time zones for the kernels. The engine reads no time zone file: the session puts the rules that
// it uses itself into each call, so all nodes agree with it whatever files they have.

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "execution/expression/calendar.h"

namespace mpp {

// Instants are seconds since 2000-01-01 UTC, and offsets are the seconds that local time is ahead.
struct TimeZoneRules {
  // The Gregorian calendar, and so every daylight saving rule, repeats after this time.
  static constexpr int64_t kCycleSeconds = kDaysPerCycle * kSecondsPerDay;

  // Ascending.
  std::vector<int64_t> transitions;
  // The offset before each transition, and after the last.
  std::vector<int32_t> offsets{0};
  // If set, the transitions of the kCycleSeconds up to the last one repeat for ever.
  bool is_periodic = false;
};

// Returns the `value` of a kFunction that uses the zone. It is empty for UTC.
std::string encode_time_zone(const TimeZoneRules& rules);

// The name of the kFunction that returns its argument, a kPostgresCall of AT TIME ZONE on a zone
// and a timestamp, but computes it natively where it can.
inline constexpr std::string_view kZoneConversionFunction = "convert_zones";
// The `text` of the kPostgresCall that returns encode_time_zone() for a name, or else NULL.
inline constexpr std::string_view kTimeZoneRulesCall = "time_zone_rules";

// Converts finite timestamps between UTC and a zone's local time. The default is UTC.
class TimeZone {
 public:
  TimeZone() = default;
  // Returns the zone in the `value` of `call`. Without one, returns UTC if neither the result nor
  // an argument is a timestamptz, and else nullopt.
  static std::optional<TimeZone> find(const Expression& call);

  [[nodiscard]] bool is_utc() const { return !table_; }
  // Returns whether the offset is the same throughout three days before and after `instant`.
  [[nodiscard]] bool has_constant_offset(int64_t instant) const;
  // Returns whether a transition may skip a whole date, as a move across the date line does.
  [[nodiscard]] bool may_skip_date() const;
  // Returns the local date of each row. Returns nullopt unless all of the flat or constant
  // `timestamps` are within 285 years of 2000.
  [[nodiscard]] std::optional<Vector> compute_dates(const Vector& timestamps) const;

  // Returns the microseconds by which local time is ahead of UTC at `instant`.
  [[nodiscard]] int64_t get_offset(int64_t instant) const {
    return table_ ? look_up_offset(instant) : 0;
  }
  // The result is unchecked. A skipped or repeated local time resolves as it does in PostgreSQL.
  [[nodiscard]] Int128 convert_to_utc(Int128 local_time) const {
    return table_ ? look_up_instant(local_time) : local_time;
  }
  // PostgreSQL's casts, which also accept the infinities and check the result.
  [[nodiscard]] int64_t cast_to_instant(int64_t local_time) const {
    return is_finite_timestamp(local_time) ? check_timestamp(convert_to_utc(local_time))
                                           : local_time;
  }
  [[nodiscard]] int64_t cast_to_local_time(int64_t instant) const {
    return is_finite_timestamp(instant) ? check_timestamp(instant + get_offset(instant)) : instant;
  }

 private:
  class Table;

  [[nodiscard]] int64_t look_up_offset(int64_t instant) const;
  [[nodiscard]] Int128 look_up_instant(Int128 local_time) const;

  std::shared_ptr<const Table> table_;
};

}  // namespace mpp
