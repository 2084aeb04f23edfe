#include "execution/expression/interval_arithmetic.h"

#include <cmath>

#include "execution/expression/calendar.h"
#include "execution/expression/kernel.h"

namespace mpp {
namespace {

[[noreturn]] void throw_interval_overflow() {
  throw Error(sqlstate::kDatetimeFieldOverflow, "interval out of range");
}

// A sign of 0 means that the result is undefined, as infinity minus infinity is.
Int128 make_infinite_interval(double sign) {
  if (sign == 0 || std::isnan(sign)) throw_interval_overflow();
  return std::bit_cast<Int128>(sign < 0 ? IntervalValue{INT64_MIN, INT32_MIN, INT32_MIN}
                                        : IntervalValue{INT64_MAX, INT32_MAX, INT32_MAX});
}

// Returns left + sign * right.
Int128 add_with_sign(IntervalValue left, IntervalValue right, int sign) {
  if (get_infinity_sign(left) != 0 || get_infinity_sign(right) != 0) {
    return add_infinities(get_infinity_sign(left), sign * get_infinity_sign(right));
  }
  return make_finite_interval(left.microseconds + Int128{sign} * right.microseconds,
                              left.days + int64_t{sign} * right.days,
                              left.months + int64_t{sign} * right.months);
}

template <typename Integer>
Integer truncate_to_integer(double value) {
  constexpr auto kLowest = static_cast<double>(std::numeric_limits<Integer>::min());
  if (!(value >= kLowest && value < -kLowest)) throw_interval_overflow();
  return static_cast<Integer>(value);
}

// Applies `scale` to each field, and carries fractions of months and days to the smaller fields.
// The floating-point operations are in PostgreSQL's order.
template <typename Function>
Int128 scale_fields(IntervalValue interval, Function scale) {
  const auto round_to_millionths = [](double value) { return std::rint(value * 1e6) / 1e6; };
  const auto months = truncate_to_integer<int32_t>(scale(interval.months));
  const auto days = truncate_to_integer<int32_t>(scale(interval.days));
  const double extra_days = round_to_millionths((scale(interval.months) - months) * 30);
  double extra_seconds = round_to_millionths(
      (scale(interval.days) - days + extra_days - std::trunc(extra_days)) * kSecondsPerDay);
  const auto carried_days = static_cast<int64_t>(extra_seconds / kSecondsPerDay);
  extra_seconds -= static_cast<double>(carried_days * kSecondsPerDay);
  const double microseconds =
      scale(static_cast<double>(interval.microseconds)) + extra_seconds * 1e6;
  return make_finite_interval(truncate_to_integer<int64_t>(std::rint(microseconds)),
                              days + carried_days + static_cast<int64_t>(extra_days), months);
}

}  // namespace

Int128 make_finite_interval(Int128 microseconds, int64_t days, int64_t months) {
  const IntervalValue interval{static_cast<int64_t>(microseconds), static_cast<int32_t>(days),
                               static_cast<int32_t>(months)};
  if (interval.microseconds != microseconds || interval.days != days || interval.months != months ||
      get_infinity_sign(interval) != 0) {
    throw_interval_overflow();
  }
  return std::bit_cast<Int128>(interval);
}

Int128 add_infinities(int left_sign, int right_sign) {
  return make_infinite_interval(left_sign + right_sign);
}

Int128 add_intervals(Int128 left, Int128 right) {
  return add_with_sign(to_interval(left), to_interval(right), 1);
}

Int128 subtract_intervals(Int128 left, Int128 right) {
  return add_with_sign(to_interval(left), to_interval(right), -1);
}

Int128 multiply_interval(Int128 interval, double factor) {
  if (get_infinity_sign(to_interval(interval)) != 0 || std::isinf(factor)) {
    return make_infinite_interval(static_cast<double>(get_interval_span(interval)) * factor);
  }
  return scale_fields(to_interval(interval), [=](double field) { return field * factor; });
}

Int128 divide_interval(Int128 interval, double divisor) {
  if (divisor == 0) throw_division_by_zero();
  if (const int sign = get_infinity_sign(to_interval(interval))) {
    return make_infinite_interval(sign / divisor);
  }
  return scale_fields(to_interval(interval), [=](double field) { return field / divisor; });
}

}  // namespace mpp
