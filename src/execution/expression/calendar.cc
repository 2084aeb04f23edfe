#include "execution/expression/calendar.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <algorithm>
#include <filesystem>

#include "common/error.h"
#include "execution/expression/integer_arithmetic.h"
#include "execution/expression/kernel.h"

namespace mpp {
namespace {

std::string& get_time_zone_directory() {
  static auto* const directory = new std::string;
  return *directory;
}

// Excludes POSIX specifications such as "<+03>-03", paths, and zones with leap seconds.
bool is_region_name(std::string_view name) {
  return name.find('/') != std::string_view::npos && !name.starts_with('/') &&
         !name.starts_with("right/") && std::ranges::all_of(name, [](char character) {
           return absl::ascii_isalnum(character) || absl::StrContains("/_+-", character);
         });
}

}  // namespace

void set_time_zone_directory(std::string directory) {
  get_time_zone_directory() = std::move(directory);
}

void throw_timestamp_overflow() {
  throw Error(sqlstate::kDatetimeFieldOverflow, "timestamp out of range");
}

std::optional<TimeZone> TimeZone::find(std::string_view name) {
  TimeZone zone;
  if (name == "UTC" || name == "GMT" || name == "Etc/UTC" || name == "Etc/GMT") return zone;
  const std::string& directory = get_time_zone_directory();
  if (directory.empty() || !is_region_name(name) ||
      !absl::LoadTimeZone((std::filesystem::path(directory) / name).string(),
                          &zone.rules_.emplace())) {
    return std::nullopt;
  }
  return zone;
}

std::optional<TimeZone> find_call_time_zone(const Expression& call,
                                            const SessionSettings& settings) {
  bool is_zoned = call.type.id == TypeId::kTimestampTz;
  for (const Expression& argument : call.arguments) {
    is_zoned |= argument.type.id == TypeId::kTimestampTz;
  }
  return is_zoned ? TimeZone::find(get_setting(settings, "TimeZone")) : TimeZone();
}

std::optional<Vector> TimeZone::compute_dates(const Vector& timestamps) const {
  if (rules_ || !is_within_limits(timestamps, kExactDoubleLimits)) return std::nullopt;
  Vector dates = visit_values<int64_t>(timestamps, [&](auto values) {
    return generate_vector<int64_t>(TypeId::kDate, timestamps.row_count, [=](size_t row) {
      const auto date =
          static_cast<int64_t>(static_cast<double>(values[row]) / kMicrosecondsPerDay);
      return date - (date * kMicrosecondsPerDay > values[row] ? 1 : 0);
    });
  });
  dates.nulls = get_null_mask(timestamps);
  return dates;
}

int64_t TimeZone::look_up_offset(int64_t instant) const {
  const int64_t seconds = divide_down(instant, kMicrosecondsPerSecond) + kUnixEpochSeconds;
  return rules_->At(absl::FromUnixSeconds(seconds)).offset * kMicrosecondsPerSecond;
}

Int128 TimeZone::look_up_instant(Int128 local_time) const {
  if (local_time <= INT64_MIN || local_time >= INT64_MAX) return local_time;
  const int64_t seconds = divide_down(static_cast<int64_t>(local_time), kMicrosecondsPerSecond);
  const CivilDate date = get_civil_date(divide_down(seconds, kSecondsPerDay));
  const int64_t second = get_positive_remainder(seconds, kSecondsPerDay);
  const absl::TimeZone::TimeInfo instants = rules_->At(absl::CivilSecond(
      date.year, date.month, date.day, second / 3600, second / 60 % 60, second % 60));
  const int64_t utc_seconds =
      absl::ToUnixSeconds(std::max(instants.pre, instants.post)) - kUnixEpochSeconds;
  return local_time + Int128{utc_seconds - seconds} * kMicrosecondsPerSecond;
}

}  // namespace mpp
