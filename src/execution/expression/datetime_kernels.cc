// Arithmetic, casts and cross-type comparisons of dates, timestamps and intervals.

#include <array>

#include "execution/expression/comparison.h"
#include "execution/expression/integer_arithmetic.h"
#include "execution/expression/interval_arithmetic.h"
#include "execution/expression/kernel.h"
#include "execution/expression/time_zone.h"

namespace mpp {
namespace {

using enum ValueClass;

constexpr IntegerRange kDateLimits{kMinDate, kEndDate - 1};

[[noreturn]] void throw_datetime_overflow(std::string message) {
  throw Error(sqlstate::kDatetimeFieldOverflow, std::move(message));
}

IntervalValue apply_sign(Int128 interval, int sign) {
  return to_interval(sign > 0 ? interval : subtract_intervals(0, interval));
}

int get_timestamp_infinity_sign(int64_t timestamp) {
  return static_cast<int>(timestamp == INT64_MAX) - static_cast<int>(timestamp == INT64_MIN);
}

Int128 subtract_timestamps(int64_t left, int64_t right) {
  if (!is_finite_timestamp(left) || !is_finite_timestamp(right)) {
    return add_infinities(get_timestamp_infinity_sign(left), -get_timestamp_infinity_sign(right));
  }
  const int64_t span = to_interval(make_finite_interval(Int128{left} - right, 0, 0)).microseconds;
  return make_finite_interval(span % kMicrosecondsPerDay, span / kMicrosecondsPerDay, 0);
}

// Replaces the local date of `timestamp` with `move_date(date)`, and keeps its local time of day.
template <typename Function>
int64_t move_local_date(int64_t timestamp, const TimeZone& zone, Function move_date) {
  const int64_t local_time = timestamp + zone.get_offset(timestamp);
  const Int128 date = move_date(divide_down(local_time, kMicrosecondsPerDay));
  return check_timestamp(zone.convert_to_utc(
      date * kMicrosecondsPerDay + get_positive_remainder(local_time, kMicrosecondsPerDay)));
}

int64_t add_interval(int64_t timestamp, IntervalValue interval, const TimeZone& zone) {
  if (const int sign = get_infinity_sign(interval)) {
    if (get_timestamp_infinity_sign(timestamp) == -sign) {
      throw_timestamp_overflow();
    }
    return sign < 0 ? INT64_MIN : INT64_MAX;
  }
  if (!is_finite_timestamp(timestamp)) return timestamp;
  if (interval.months != 0) {
    timestamp = move_local_date(timestamp, zone, [&](int64_t date) {
      CivilDate civil = get_civil_date(date);
      civil.month += interval.months;
      return std::min(get_day_number(civil), get_day_number({civil.year, civil.month + 1, 0}));
    });
  }
  if (interval.days != 0) {
    timestamp =
        move_local_date(timestamp, zone, [&](int64_t date) { return date + interval.days; });
  }
  return check_timestamp(Int128{timestamp} + interval.microseconds);
}

// Unchecked. A finite date that is too late for a timestamp orders just before infinity.
int64_t widen_date(int64_t date) {
  if (!is_finite_date(date)) return date < 0 ? INT64_MIN : INT64_MAX;
  return date >= kEndTimestampDate ? INT64_MAX - 1 : date * kMicrosecondsPerDay;
}

// Unchecked. A result outside the valid range still orders correctly against valid timestamps.
int64_t convert_local_time(int64_t local_time, const TimeZone& zone) {
  return is_valid_timestamp(local_time) ? static_cast<int64_t>(zone.convert_to_utc(local_time))
                                        : local_time;
}

int64_t convert_date_to_timestamp(int64_t date, const TimeZone& zone) {
  const int64_t timestamp = convert_local_time(widen_date(date), zone);
  if (is_finite_date(date) && !is_valid_timestamp(timestamp)) {
    throw_datetime_overflow("date out of range for timestamp");
  }
  return timestamp;
}

int64_t convert_timestamp_to_date(int64_t timestamp, const TimeZone& zone) {
  if (!is_finite_timestamp(timestamp)) return timestamp < 0 ? INT32_MIN : INT32_MAX;
  return divide_down(timestamp + zone.get_offset(timestamp), kMicrosecondsPerDay);
}

Kernel make_date_cast_kernel(const Expression& call, const SessionSettings& /*settings*/) {
  const std::optional<TimeZone> zone = TimeZone::find(call);
  if (!zone) return nullptr;
  return [zone](Arguments arguments) {
    if (auto dates = zone->compute_dates(arguments[0])) return std::move(*dates);
    return map_rows(TypeId::kDate, arguments,
                    [&](int64_t timestamp) { return convert_timestamp_to_date(timestamp, *zone); });
  };
}

Vector add_days(ArithmeticOperator operation, TypeId type_id, Arguments arguments) {
  if (is_within_limits(arguments[0], kDateLimits)) {
    auto result = compute_unchecked(operation, type_id, arguments[0], arguments[1], kDateLimits);
    if (result) return std::move(*result);
  }
  return map_rows(type_id, arguments, [=](int64_t date, int64_t days) {
    if (!is_finite_date(date)) return date;
    date += operation == ArithmeticOperator::kAdd ? days : -days;
    if (date < kMinDate || date >= kEndDate) throw_datetime_overflow("date out of range");
    return date;
  });
}

Vector subtract_dates(TypeId type_id, Arguments arguments) {
  if (is_within_limits(arguments[0], kDateLimits) && is_within_limits(arguments[1], kDateLimits)) {
    return *compute_unchecked(ArithmeticOperator::kSubtract, type_id, arguments[0], arguments[1],
                              kInt64Limits);
  }
  return map_rows(type_id, arguments, [](int64_t left, int64_t right) {
    if (!is_finite_date(left) || !is_finite_date(right)) {
      throw_datetime_overflow("cannot subtract infinite dates");
    }
    return left - right;
  });
}

// Registers the row function `make_function(zone)`. The zone is the session's if the result or an
// argument is a timestamptz, and UTC otherwise.
template <typename Factory>
void add_zoned_function(KernelRegistry& registry, KernelRegistry::Names names,
                        const std::vector<ValueClass>& signature, KernelTraits traits,
                        Factory make_function) {
  registry.add_factory(names, signature, traits,
                       [=](const Expression& call, const SessionSettings& /*settings*/) -> Kernel {
                         const std::optional<TimeZone> zone = TimeZone::find(call);
                         return zone ? make_row_kernel(call.type.id, make_function(*zone))
                                     : nullptr;
                       });
}

void register_casts(KernelRegistry& registry) {
  add_zoned_function(registry, {"date_timestamp", "date_timestamptz"}, {kInteger}, kExpensive,
                     [](TimeZone zone) {
                       return [=](int64_t date) { return convert_date_to_timestamp(date, zone); };
                     });
  registry.add_factory({"timestamp_date", "timestamptz_date"}, {kInteger}, kExpensiveAndTotal,
                       make_date_cast_kernel);
  add_zoned_function(registry, {"timestamp_timestamptz"}, {kInteger}, kExpensive,
                     [](TimeZone zone) {
                       return [=](int64_t local_time) { return zone.cast_to_instant(local_time); };
                     });
  add_zoned_function(registry, {"timestamptz_timestamp"}, {kInteger}, kExpensive,
                     [](TimeZone zone) {
                       return [=](int64_t instant) { return zone.cast_to_local_time(instant); };
                     });
  // AT TIME ZONE, which is one of the two casts above with the rules of the named zone.
  for (const auto& [name, cast_name] : {std::pair{"timestamp_zone", "timestamp_timestamptz"},
                                        std::pair{"timestamptz_zone", "timestamptz_timestamp"}}) {
    registry.add_factory(
        {name}, {kString, kInteger}, kExpensive,
        [cast_name](const Expression& call, const SessionSettings&) -> Kernel {
          Expression cast =
              make_function(cast_name, call.type, {make_column(0, call.arguments[1].type)});
          cast.value = call.value;
          const Kernel kernel = KernelRegistry::find_entry(cast)->factory(cast, {});
          if (!kernel) return nullptr;
          return [kernel](Arguments arguments) { return kernel(arguments.subspan(1)); };
        });
  }
}

void register_arithmetic(KernelRegistry& registry) {
  registry.add_vector_function({"date_pli"}, {kInteger, kInteger}, kCheap,
                               std::bind_front(add_days, ArithmeticOperator::kAdd));
  registry.add_vector_function({"date_mii"}, {kInteger, kInteger}, kCheap,
                               std::bind_front(add_days, ArithmeticOperator::kSubtract));
  registry.add_vector_function({"date_mi"}, {kInteger, kInteger}, kCheap, subtract_dates);
  registry.add_row_function({"timestamp_mi"}, kExpensive, [](int64_t left, int64_t right) {
    return subtract_timestamps(left, right);
  });
  registry.add_row_function({"datetime_timestamp"}, kExpensive, [](int64_t date, int64_t time) {
    const int64_t midnight = convert_date_to_timestamp(date, {});
    return is_finite_date(date) ? check_timestamp(midnight + time) : midnight;
  });
  registry.add_row_function({"interval_um"}, kExpensive,
                            [](Int128 interval) { return subtract_intervals(0, interval); });
  registry.add_row_function({"interval_mul"}, kExpensive, [](Int128 interval, double factor) {
    return multiply_interval(interval, factor);
  });
  registry.add_row_function({"mul_d_interval"}, kExpensive, [](double factor, Int128 interval) {
    return multiply_interval(interval, factor);
  });
  registry.add_row_function({"interval_div"}, kExpensive, [](Int128 interval, double divisor) {
    return divide_interval(interval, divisor);
  });
  for (const int sign : {1, -1}) {
    const std::string_view verb = sign > 0 ? "pl" : "mi";
    registry.add_row_function(
        {fmt::format("interval_{}", verb)}, kExpensive, [sign](Int128 left, Int128 right) {
          return sign > 0 ? add_intervals(left, right) : subtract_intervals(left, right);
        });
    registry.add_row_function({fmt::format("date_{}_interval", verb)}, kExpensive,
                              [sign](int64_t date, Int128 interval) {
                                const int64_t midnight = convert_date_to_timestamp(date, {});
                                return add_interval(midnight, apply_sign(interval, sign), {});
                              });
    add_zoned_function(
        registry,
        {fmt::format("timestamp_{}_interval", verb), fmt::format("timestamptz_{}_interval", verb)},
        {kInteger, kWideInteger}, kExpensive, [sign](TimeZone zone) {
          return [=](int64_t timestamp, Int128 interval) {
            return add_interval(timestamp, apply_sign(interval, sign), zone);
          };
        });
  }
}

// Returns `operand` as timestamps in `zone` that order as the operand's values do.
Vector make_comparable(const Vector& operand, const TimeZone& zone) {
  if (operand.type_id == TypeId::kTimestampTz) return operand;
  const bool is_date = operand.type_id == TypeId::kDate;
  return map_rows(TypeId::kTimestampTz, {&operand, 1}, [&](int64_t value) {
    return convert_local_time(is_date ? widen_date(value) : value, zone);
  });
}

void register_comparisons(KernelRegistry& registry) {
  constexpr std::array kTypeNames{"date", "timestamp", "timestamptz"};
  constexpr std::array<std::pair<const char*, Comparison>, 6> kOperators{
      {{"eq", Comparison::kEqual},
       {"ne", Comparison::kNotEqual},
       {"lt", Comparison::kLess},
       {"le", Comparison::kLessEqual},
       {"gt", Comparison::kGreater},
       {"ge", Comparison::kGreaterEqual}}};
  for (const auto& [operator_name, comparison] : kOperators) {
    const KernelFactory factory = [comparison](const Expression& call,
                                               const SessionSettings& /*settings*/) -> Kernel {
      const std::optional<TimeZone> zone = TimeZone::find(call);
      if (!zone) return nullptr;
      return [=](Arguments arguments) {
        return compare_vectors(comparison, make_comparable(arguments[0], *zone),
                               make_comparable(arguments[1], *zone));
      };
    };
    for (const std::string_view left : kTypeNames) {
      for (const std::string_view right : kTypeNames) {
        if (left == right) continue;
        registry.add_factory({fmt::format("{}_{}_{}", left, operator_name, right)},
                             {kInteger, kInteger}, kExpensiveAndTotal, factory);
      }
    }
  }
}

}  // namespace

void register_datetime_kernels(KernelRegistry& registry) {
  register_casts(registry);
  register_arithmetic(registry);
  register_comparisons(registry);
}

}  // namespace mpp
