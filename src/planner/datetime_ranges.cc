#include "planner/datetime_ranges.h"

#include <absl/strings/match.h>

#include "execution/expression/time_zone.h"

namespace mpp {
namespace {

bool is_datetime(const Expression& value) {
  const TypeId id = value.type.id;
  return id == TypeId::kDate || id == TypeId::kTimestamp || id == TypeId::kTimestampTz;
}

// Returns nullopt unless `constant` is one, and is far from the limits of timestamps.
std::optional<int64_t> get_microseconds(const Expression& constant) {
  constexpr int64_t kMaxDayCount = 2'000'000;
  const auto* value = std::get_if<int64_t>(&constant.value);
  if (constant.kind != ExpressionKind::kConstant || value == nullptr) return std::nullopt;
  const Int128 time =
      Int128{*value} * (constant.type.id == TypeId::kDate ? kMicrosecondsPerDay : 1);
  if (time < -kMaxDayCount * kMicrosecondsPerDay || time > kMaxDayCount * kMicrosecondsPerDay)
    return std::nullopt;
  return static_cast<int64_t>(time);
}

// The values of `operand` in [begin, end) are those that count as equal to the constant.
std::vector<Expression> compare_with_range(Comparison comparison, const Expression& operand,
                                           std::optional<int64_t> begin,
                                           std::optional<int64_t> end) {
  using enum Comparison;
  if (!begin || !end) return {};
  const auto compare = [&](Comparison kind, int64_t bound) {
    return make_comparison(kind, operand, make_constant(bound, operand.type));
  };
  if (*begin + 1 == *end) return {compare(comparison, *begin)};
  switch (comparison) {
    case kEqual:
      return {compare(kGreaterEqual, *begin), compare(kLess, *end)};
    case kNotEqual:
      return {};
    case kLessEqual:
      return {compare(kLess, *end)};
    case kGreater:
      return {compare(kGreaterEqual, *end)};
    default:
      return {compare(comparison, *begin)};
  }
}

std::vector<Expression> convert_cast_comparison(const Expression& filter) {
  const Expression& cast = filter.arguments[0];
  if (cast.kind != ExpressionKind::kFunction ||
      (cast.text != "timestamp_date" && cast.text != "timestamptz_date")) {
    return {};
  }
  const std::optional<int64_t> midnight = get_microseconds(filter.arguments[1]);
  const std::optional<TimeZone> zone = TimeZone::find(cast);
  if (!midnight || !zone) return {};
  const Expression& operand = cast.arguments[0];
  return compare_with_range(
      filter.comparison, operand, find_lower_bound(*midnight, operand.type.id, *zone),
      find_lower_bound(*midnight + kMicrosecondsPerDay, operand.type.id, *zone));
}

std::vector<Expression> convert_mixed_comparison(const Expression& call, Comparison comparison) {
  const bool is_commuted = call.arguments[0].kind == ExpressionKind::kConstant;
  if (is_commuted) comparison = commute_comparison(comparison);
  const Expression& operand = call.arguments[is_commuted ? 1 : 0];
  const Expression& constant = call.arguments[is_commuted ? 0 : 1];
  std::optional<int64_t> time = get_microseconds(constant);
  const std::optional<TimeZone> zone = TimeZone::find(call);
  if (!time || !zone) return {};
  if (operand.type.id == TypeId::kTimestampTz) {
    const auto instant = static_cast<int64_t>(zone->convert_to_utc(*time));
    return compare_with_range(comparison, operand, instant, instant + 1);
  }
  if (constant.type.id == TypeId::kTimestampTz) {
    if (!zone->has_constant_offset(*time)) return {};
    *time += zone->get_offset(*time);
  }
  return compare_with_range(comparison, operand, find_lower_bound(*time, operand.type.id, *zone),
                            find_lower_bound(*time + 1, operand.type.id, *zone));
}

}  // namespace

std::optional<int64_t> find_lower_bound(int64_t local_time, TypeId type_id, const TimeZone& zone) {
  if (type_id == TypeId::kDate) return -divide_down(-local_time, kMicrosecondsPerDay);
  if (type_id == TypeId::kTimestamp) return local_time;
  const auto instant = static_cast<int64_t>(zone.convert_to_utc(local_time));
  return zone.has_constant_offset(instant) ? std::optional(instant) : std::nullopt;
}

std::vector<Expression> convert_datetime_comparison(const Expression& filter) {
  if (filter.arguments.size() != 2 || !std::ranges::all_of(filter.arguments, is_datetime))
    return {};
  if (filter.kind == ExpressionKind::kCompare) return convert_cast_comparison(filter);
  if (filter.kind != ExpressionKind::kFunction) return {};
  // In the order of Comparison, as in date_lt_timestamptz.
  constexpr std::array kNames = {"_eq_", "_ne_", "_lt_", "_le_", "_gt_", "_ge_"};
  for (size_t index = 0; index < kNames.size(); ++index) {
    if (absl::StrContains(filter.text, kNames[index])) {
      return convert_mixed_comparison(filter, static_cast<Comparison>(index));
    }
  }
  return {};
}

}  // namespace mpp
