// date_trunc, extract and date_part with a constant unit. PostgreSQL reports unsupported units.

#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>

#include <array>
#include <cmath>

#include "common/vector_builder.h"
#include "execution/expression/integer_arithmetic.h"
#include "execution/expression/interval_arithmetic.h"
#include "execution/expression/kernel.h"
#include "execution/expression/time_zone.h"

namespace mpp {
namespace {

using enum ValueClass;

// The units up to kMillennium can be truncated to, and are in ascending order.
enum class Unit : uint8_t {
  kMicrosecond,
  kMillisecond,
  kSecond,
  kMinute,
  kHour,
  kDay,
  kWeek,
  kMonth,
  kQuarter,
  kYear,
  kDecade,
  kCentury,
  kMillennium,
  kIsoYear,
  kEpoch,
  kDayOfWeek,
  kIsoDayOfWeek,
  kDayOfYear,
};

constexpr std::array kUnitNames{"microsecond", "millisecond", "second",     "minute",  "hour",
                                "day",         "week",        "month",      "quarter", "year",
                                "decade",      "century",     "millennium", "isoyear", "epoch",
                                "dow",         "isodow",      "doy"};

std::optional<Unit> find_unit(const Expression& argument) {
  const auto* text = get_constant<std::string>(argument);
  if (text == nullptr) return std::nullopt;
  const std::string name = absl::AsciiStrToLower(*text);
  for (size_t index = 0; index < kUnitNames.size(); ++index) {
    const auto unit = static_cast<Unit>(index);
    const bool has_plural = unit <= Unit::kDecade && unit != Unit::kQuarter;
    if ((has_plural ? absl::StripSuffix(name, "s") : name) == kUnitNames[index]) return unit;
  }
  return std::nullopt;
}

// Centuries and millennia count from 1 in both directions, as years do.
int64_t get_period_number(int64_t year, int64_t years_per_period) {
  const int64_t period = divide_down(year - 1, years_per_period);
  return period >= 0 ? period + 1 : period;
}

// Precondition: `unit` is from kDay to kMillennium.
int64_t truncate_date(int64_t date, Unit unit) {
  if (unit == Unit::kDay) return date;
  if (unit == Unit::kWeek) return date - get_iso_weekday(date) + 1;
  const auto [year, month, day] = get_civil_date(date);
  switch (unit) {
    case Unit::kMonth:
      return date - day + 1;
    case Unit::kQuarter:
      return get_day_number({year, month - (month - 1) % 3});
    case Unit::kYear:
      return get_day_number({year});
    case Unit::kDecade:
      return get_day_number({year - get_positive_remainder(year, 10)});
    default:
      return get_day_number(
          {year - get_positive_remainder(year - 1, unit == Unit::kCentury ? 100 : 1000)});
  }
}

// Remembers a function of the date, since the timestamps of a table fall on few dates.
class DateCache {
 public:
  using Function = int64_t (*)(int64_t date, Unit unit);

  DateCache(Function function, Unit unit) : function_(function), unit_(unit) {}

  int64_t get_result(int64_t date) {
    if (entries_.empty()) entries_.resize(kEntryCount);
    Entry& entry = entries_[static_cast<uint64_t>(date) % kEntryCount];
    if (entry.date != date) {
      entry = {static_cast<int32_t>(date), static_cast<int32_t>(function_(date, unit_))};
    }
    return entry.result;
  }

  // Returns `factor` times the result of each row of `dates`, whose values it overwrites.
  Vector convert_dates(Vector dates, TypeId result_type, int64_t factor) {
    for (int64_t& value : std::span(dates.get_values<int64_t>(), dates.row_count)) {
      value = get_result(value) * factor;
    }
    dates.type_id = result_type;
    return dates;
  }

 private:
  // Eleven years.
  static constexpr size_t kEntryCount = 4096;

  struct Entry {
    int32_t date = INT32_MIN;
    int32_t result = 0;
  };

  Function function_;
  Unit unit_;
  std::vector<Entry> entries_;
};

int64_t truncate_timestamp(int64_t timestamp, Unit unit, const TimeZone& zone, DateCache& dates) {
  if (!is_finite_timestamp(timestamp)) return timestamp;
  const int64_t local_time = timestamp + zone.get_offset(timestamp);
  if (unit >= Unit::kDay) {
    const Int128 date = dates.get_result(divide_down(local_time, kMicrosecondsPerDay));
    return check_timestamp(zone.convert_to_utc(date * kMicrosecondsPerDay));
  }
  constexpr std::array<int64_t, 5> kDurations{1, 1000, kMicrosecondsPerSecond,
                                              kMicrosecondsPerMinute, kMicrosecondsPerHour};
  return check_timestamp(timestamp -
                         get_positive_remainder(local_time, kDurations[static_cast<size_t>(unit)]));
}

Kernel make_truncation_kernel(const Expression& call, const SessionSettings& /*settings*/) {
  const std::optional<Unit> unit = find_unit(call.arguments[0]);
  const std::optional<TimeZone> zone = TimeZone::find(call);
  if (!unit || *unit > Unit::kMillennium || !zone) return nullptr;
  return [unit, zone, type_id = call.type.id,
          dates = DateCache(truncate_date, *unit)](Arguments arguments) mutable {
    if (auto local_dates = unit >= Unit::kDay && zone->is_utc() ? zone->compute_dates(arguments[1])
                                                                : std::nullopt) {
      return dates.convert_dates(std::move(*local_dates), type_id, kMicrosecondsPerDay);
    }
    return map_rows(type_id, arguments.subspan(1), [&](int64_t timestamp) {
      return truncate_timestamp(timestamp, *unit, *zone, dates);
    });
  };
}

// Precondition: `unit` is kDay or later, and not kEpoch.
int64_t get_date_field(int64_t date, Unit unit) {
  if (unit == Unit::kDayOfWeek) return get_iso_weekday(date) % 7;
  if (unit == Unit::kIsoDayOfWeek) return get_iso_weekday(date);
  // An ISO week belongs to the year of its Thursday.
  if (unit == Unit::kWeek || unit == Unit::kIsoYear) date += 4 - get_iso_weekday(date);
  const auto [year, month, day] = get_civil_date(date);
  switch (unit) {
    case Unit::kDay:
      return day;
    case Unit::kWeek:
      return (date - get_day_number({year})) / 7 + 1;
    case Unit::kDayOfYear:
      return date - get_day_number({year}) + 1;
    case Unit::kMonth:
      return month;
    case Unit::kQuarter:
      return (month + 2) / 3;
    case Unit::kDecade:
      return divide_down(year, 10);
    case Unit::kCentury:
      return get_period_number(year, 100);
    case Unit::kMillennium:
      return get_period_number(year, 1000);
    default:
      return year > 0 ? year : year - 1;
  }
}

// Seconds and their fractions are returned in microseconds. Precondition: `unit` is before kDay.
int64_t get_time_field(int64_t microseconds, Unit unit) {
  if (unit == Unit::kHour) return microseconds / kMicrosecondsPerHour;
  if (unit == Unit::kMinute) return microseconds / kMicrosecondsPerMinute % 60;
  return microseconds % kMicrosecondsPerMinute;
}

// Extracts one field from values of one type.
class FieldExtractor {
 public:
  FieldExtractor(TypeId source_type, Unit unit, TimeZone zone)
      : source_type_(source_type), unit_(unit), zone_(zone), date_fields_(get_date_field, unit) {}

  [[nodiscard]] bool is_supported() const {
    if (unit_ == Unit::kEpoch) return true;
    if (source_type_ == TypeId::kDate) return unit_ >= Unit::kDay;
    if (source_type_ == TypeId::kTime) return unit_ < Unit::kDay;
    return source_type_ != TypeId::kInterval || (unit_ <= Unit::kYear && unit_ != Unit::kQuarter);
  }

  [[nodiscard]] Vector extract(TypeId result_type, const Vector& input) const {
    const bool is_numeric = result_type == TypeId::kNumeric;
    const bool is_timestamp =
        source_type_ == TypeId::kTimestamp || source_type_ == TypeId::kTimestampTz;
    if (is_numeric && is_timestamp && unit_ != Unit::kEpoch &&
        is_within_limits(input, {INT64_MIN + 1, INT64_MAX - 1})) {
      if (auto dates = unit_ >= Unit::kDay ? zone_.compute_dates(input) : std::nullopt) {
        return date_fields_.convert_dates(std::move(*dates), result_type, 1);
      }
      Vector fields = map_rows(result_type, {&input, 1},
                               [this](int64_t timestamp) { return get_local_field(timestamp); });
      fields.scale = get_scale();
      return fields;
    }
    VectorBuilder builder(result_type);
    for (uint32_t row = 0; row < input.row_count; ++row) {
      if (input.nulls && input.nulls[row] != 0) {
        builder.append_null();
      } else if (const int sign = get_row_infinity_sign(input, row); sign == 0) {
        if (is_numeric) {
          builder.append_decimal(get_unscaled_field(input, row), get_scale());
        } else {
          builder.append_double(get_float_field(input, row));
        }
      } else if (!is_monotonic()) {
        builder.append_null();
      } else if (is_numeric) {
        builder.append_numeric_text(sign < 0 ? "-Infinity" : "Infinity");
      } else {
        builder.append_double(sign * HUGE_VAL);
      }
    }
    return builder.finish();
  }

 private:
  static IntervalValue get_interval(const Vector& input, uint32_t row) {
    return to_interval(input.get_values<Int128>()[row]);
  }

  [[nodiscard]] int get_row_infinity_sign(const Vector& input, uint32_t row) const {
    if (source_type_ == TypeId::kInterval) return get_infinity_sign(get_interval(input, row));
    const int64_t value = input.get_values<int64_t>()[row];
    if (source_type_ == TypeId::kDate ? is_finite_date(value) : is_finite_timestamp(value))
      return 0;
    return value < 0 ? -1 : 1;
  }

  // The field of an infinite value is infinite if it grows with the value, and else NULL.
  [[nodiscard]] bool is_monotonic() const {
    return (unit_ >= Unit::kYear && unit_ <= Unit::kEpoch) ||
           (source_type_ == TypeId::kInterval && (unit_ == Unit::kHour || unit_ == Unit::kDay));
  }

  [[nodiscard]] int get_scale() const {
    if (unit_ == Unit::kMillisecond) return 3;
    const bool is_in_microseconds =
        unit_ == Unit::kSecond || (unit_ == Unit::kEpoch && source_type_ != TypeId::kDate);
    return is_in_microseconds ? 6 : 0;
  }

  // PostgreSQL's year of an interval has 365.25 days, and its month has 30.
  static std::array<int64_t, 3> get_epoch_seconds(IntervalValue interval) {
    return {int64_t{31'557'600} * (interval.months / 12),
            30 * kSecondsPerDay * (interval.months % 12), kSecondsPerDay * interval.days};
  }

  [[nodiscard]] Int128 get_interval_field(IntervalValue interval) const {
    switch (unit_) {
      case Unit::kDay:
        return interval.days;
      case Unit::kWeek:
        return interval.days / 7;
      case Unit::kMonth:
        return interval.months % 12;
      case Unit::kYear:
        return interval.months / 12;
      case Unit::kEpoch: {
        const auto [years, months, days] = get_epoch_seconds(interval);
        return Int128{years + months + days} * kMicrosecondsPerSecond + interval.microseconds;
      }
      default:
        return get_time_field(interval.microseconds, unit_);
    }
  }

  [[nodiscard]] Int128 get_unscaled_field(const Vector& input, uint32_t row) const {
    if (source_type_ == TypeId::kInterval) return get_interval_field(get_interval(input, row));
    const int64_t value = input.get_values<int64_t>()[row];
    const bool is_epoch = unit_ == Unit::kEpoch;
    if (source_type_ == TypeId::kDate) {
      return is_epoch ? value * kSecondsPerDay + kUnixEpochSeconds : get_date_field(value, unit_);
    }
    if (source_type_ == TypeId::kTime) return is_epoch ? value : get_time_field(value, unit_);
    return is_epoch ? get_timestamp_epoch(value) : get_local_field(value);
  }

  [[nodiscard]] int64_t get_local_field(int64_t timestamp) const {
    const int64_t local_time = timestamp + zone_.get_offset(timestamp);
    return unit_ < Unit::kDay
               ? get_time_field(get_positive_remainder(local_time, kMicrosecondsPerDay), unit_)
               : date_fields_.get_result(divide_down(local_time, kMicrosecondsPerDay));
  }

  // Beyond 64 bits PostgreSQL uses numeric division, which keeps only 4 fractional digits there.
  static Int128 get_timestamp_epoch(int64_t timestamp) {
    const Int128 epoch = Int128{timestamp} + kUnixEpochSeconds * kMicrosecondsPerSecond;
    return epoch < INT64_MAX ? epoch : (epoch + 50) / 100 * 100;
  }

  // Each formula has PostgreSQL's order of floating-point operations.
  [[nodiscard]] double get_float_field(const Vector& input, uint32_t row) const {
    if (unit_ == Unit::kEpoch && source_type_ == TypeId::kInterval) {
      const IntervalValue interval = get_interval(input, row);
      double seconds = static_cast<double>(interval.microseconds) / 1e6;
      for (const int64_t term : get_epoch_seconds(interval)) seconds += static_cast<double>(term);
      return seconds;
    }
    const Int128 field = get_unscaled_field(input, row);
    if (unit_ == Unit::kEpoch && field >= INT64_MAX) {
      return (static_cast<double>(input.get_values<int64_t>()[row]) + kUnixEpochSeconds * 1e6) /
             1e6;
    }
    const auto value = static_cast<int64_t>(field);
    const auto seconds = static_cast<double>(value / kMicrosecondsPerSecond);
    const auto fraction = static_cast<double>(value % kMicrosecondsPerSecond);
    if (unit_ == Unit::kSecond) return seconds + fraction / 1e6;
    if (unit_ == Unit::kMillisecond) return seconds * 1e3 + fraction / 1e3;
    return static_cast<double>(value) / (get_scale() == 0 ? 1 : 1e6);
  }

  TypeId source_type_;
  Unit unit_;
  TimeZone zone_;
  mutable DateCache date_fields_;
};

Kernel make_extraction_kernel(const Expression& call, const SessionSettings& /*settings*/) {
  const std::optional<Unit> unit = find_unit(call.arguments[0]);
  const std::optional<TimeZone> zone = TimeZone::find(call);
  if (!unit || !zone) return nullptr;
  const FieldExtractor extractor(call.arguments[1].type.id, *unit, *zone);
  if (!extractor.is_supported()) return nullptr;
  return [extractor, type_id = call.type.id](Arguments arguments) {
    return extractor.extract(type_id, arguments[1]);
  };
}

}  // namespace

void register_datetime_field_kernels(KernelRegistry& registry) {
  registry.add_factory({"timestamp_trunc", "timestamptz_trunc"}, {kString, kInteger}, kExpensive,
                       make_truncation_kernel);
  registry.add_factory({"extract_date", "extract_time", "extract_timestamp", "extract_timestamptz",
                        "time_part", "timestamp_part", "timestamptz_part"},
                       {kString, kInteger}, kExpensiveAndTotal, make_extraction_kernel);
  registry.add_factory({"extract_interval", "interval_part"}, {kString, kWideInteger},
                       kExpensiveAndTotal, make_extraction_kernel);
}

}  // namespace mpp
