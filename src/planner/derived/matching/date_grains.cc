#include "planner/derived/matching/date_grains.h"

#include <absl/strings/ascii.h>

#include "execution/expression/time_zone.h"
#include "planner/datetime_ranges.h"
#include "planner/derived/matching/implication.h"
#include "planner/expression_constructors.h"
#include "planner/predicates.h"
#include "planner/year_ranges.h"

namespace mpp {
namespace {

using enum PeriodUnit;

constexpr Type kDateType{TypeId::kDate};
constexpr Type kTimestampType{TypeId::kTimestamp};
constexpr char kToLocalTime[] = "timestamptz_timestamp";
constexpr char kToInstant[] = "timestamp_timestamptz";
// Bounds are far from an overflow, and from the years BC, which are numbered without a year 0.
constexpr int64_t kMinBoundTime = get_day_number({2}) * kMicrosecondsPerDay;
constexpr int64_t kMaxBoundTime = get_day_number({20'000}) * kMicrosecondsPerDay;

constexpr std::pair<std::string_view, PeriodUnit> kTruncationUnits[] = {
    {"minute", kMinute}, {"hour", kHour},       {"day", kDay},  {"week", kWeek},
    {"month", kMonth},   {"quarter", kQuarter}, {"year", kYear}};
// Further fields and units, each with the longest period in which it is constant.
constexpr std::pair<std::string_view, PeriodUnit> kDependentUnits[] = {
    {"dow", kDay},     {"isodow", kDay},   {"doy", kDay},        {"isoyear", kWeek},
    {"decade", kYear}, {"century", kYear}, {"millennium", kYear}};

bool is_extraction(const Expression& call) {
  return is_call(call, {"extract_date", "extract_timestamp", "timestamp_part"});
}

// Returns kInstant unless the first argument of `call` is among `units`.
PeriodUnit find_unit(const Expression& call,
                     std::span<const std::pair<std::string_view, PeriodUnit>> units) {
  const auto* name = std::get_if<std::string>(&call.arguments[0].value);
  if (call.arguments[0].kind != ExpressionKind::kConstant || name == nullptr) return kInstant;
  const auto entry =
      std::ranges::find(units, *name, &std::pair<std::string_view, PeriodUnit>::first);
  return entry == units.end() ? kInstant : entry->second;
}

// Returns the longest period in which a truncation or an extraction is constant.
PeriodUnit find_constant_unit(const Expression& call) {
  return std::max(find_unit(call, kTruncationUnits), find_unit(call, kDependentUnits));
}

// Returns whether each period of `coarse` consists of whole periods of `fine`.
bool is_subdivision(PeriodUnit fine, PeriodUnit coarse) {
  return fine == coarse || (fine < coarse && fine != kWeek);
}

struct PeriodStart {
  const Expression* operand = nullptr;
  PeriodUnit unit = kInstant;
};

// `value` is a date or a timestamp.
PeriodStart parse_period_start(const Expression& value) {
  if (is_call(value, {"date_timestamp"})) return parse_period_start(value.arguments[0]);
  const PeriodUnit unit = is_call(value, {"timestamp_trunc"})  ? find_unit(value, kTruncationUnits)
                          : is_call(value, {"timestamp_date"}) ? kDay
                                                               : kInstant;
  if (unit == kInstant) return {&value};
  const PeriodStart inner = parse_period_start(value.arguments.back());
  if (is_subdivision(unit, inner.unit)) return inner;
  return {is_subdivision(inner.unit, unit) ? inner.operand : &value.arguments.back(), unit};
}

// Returns the start of the period that is `offset` periods after that of `time`.
int64_t get_period_start(int64_t time, PeriodUnit unit, int64_t offset) {
  if (unit <= kDay) {
    const int64_t length = unit == kMinute ? kMicrosecondsPerMinute
                           : unit == kHour ? kMicrosecondsPerHour
                                           : kMicrosecondsPerDay;
    return (divide_down(time, length) + offset) * length;
  }
  const int64_t day = divide_down(time, kMicrosecondsPerDay);
  if (unit == kWeek) return (day - get_iso_weekday(day) + 1 + 7 * offset) * kMicrosecondsPerDay;
  const int64_t month_count = unit == kMonth ? 1 : unit == kQuarter ? 3 : 12;
  const CivilDate date = get_civil_date(day);
  return get_day_number({date.year, ((date.month - 1) / month_count + offset) * month_count + 1}) *
         kMicrosecondsPerDay;
}

int64_t get_resolution(TypeId type_id) {
  return type_id == TypeId::kDate ? kMicrosecondsPerDay : 1;
}

bool is_local_time(Type type) { return type.id == TypeId::kDate || type.id == TypeId::kTimestamp; }

Expression compare_with_bound(const Expression& operand, bool is_lower, Value bound) {
  return make_comparison(is_lower ? Comparison::kGreaterEqual : Comparison::kLess, operand,
                         make_constant(std::move(bound), {operand.type.id}));
}

Expression make_zone_conversion(const char* name, Type type, Expression argument, Value zone) {
  Expression call = make_function(name, type, {std::move(argument)});
  call.value = std::move(zone);
  return call;
}

// Only UTC skips no local time, so only there does a round trip return its argument.
Expression make_local_time(Expression instant, const Value& zone) {
  if (zone == Value(std::string()) && instant.value == zone) {
    if (is_call(instant, {kToInstant})) return std::move(instant.arguments[0]);
    if (is_call(instant, {"date_timestamptz"})) {
      return make_function("date_timestamp", kTimestampType, std::move(instant.arguments));
    }
  }
  return make_zone_conversion(kToLocalTime, kTimestampType, std::move(instant), zone);
}

// Returns whether `instant` is a date that was cast in `zone`, and still has that local date.
bool is_start_of_date(const Expression& instant, const Value& zone) {
  if (!is_call(instant, {"date_timestamptz"}) || instant.value != zone) return false;
  const std::optional<TimeZone> rules = TimeZone::find(instant);
  return rules && !rules->may_skip_date();
}

// Returns whether `test` is `operand IN ('-infinity', 'infinity')`.
bool is_infinity_test(const Expression& test) {
  return test.kind == ExpressionKind::kInList && is_local_time(test.arguments[0].type) &&
         are_equivalent(test, make_is_infinite(test.arguments[0]));
}

}  // namespace

void normalize_time_zones(Expression& expression) {
  for (Expression& argument : expression.arguments) normalize_time_zones(argument);
  if (expression.kind != ExpressionKind::kFunction) return;
  const bool is_zoned_field = is_call(expression, {"extract_timestamptz", "timestamptz_part"});
  const bool is_zoned_truncation = is_call(expression, {"timestamptz_trunc"});
  if (is_zoned_field || is_zoned_truncation || is_extraction(expression) ||
      is_call(expression, {"timestamp_trunc"})) {
    Expression& unit = expression.arguments[0];
    auto* name = std::get_if<std::string>(&unit.value);
    if (unit.kind == ExpressionKind::kConstant && name != nullptr) absl::AsciiStrToLower(name);
  }
  if (is_null(expression.value)) return;
  if (is_call(expression, {"timestamptz_zone", kToLocalTime})) {
    expression = make_local_time(std::move(expression.arguments.back()), expression.value);
    return;
  }
  // A truncation to less than a day keeps the offset of its argument.
  const PeriodUnit min_truncation_unit = expression.value == Value(std::string()) ? kMinute : kDay;
  if (!is_call(expression, {"timestamptz_date"}) &&
      !(is_zoned_field && find_constant_unit(expression) != kInstant) &&
      !(is_zoned_truncation && find_constant_unit(expression) >= min_truncation_unit)) {
    return;
  }
  const bool reads_only_date =
      is_call(expression, {"timestamptz_date"}) || find_constant_unit(expression) >= kDay;
  Value zone = std::exchange(expression.value, {});
  expression.text.erase(expression.text.find("tz"), 2);
  Expression& operand = expression.arguments.back();
  operand = reads_only_date && is_start_of_date(operand, zone)
                ? make_function("date_timestamp", kTimestampType, std::move(operand.arguments))
                : make_local_time(std::move(operand), zone);
  if (!is_zoned_truncation) return;
  const Type type = std::exchange(expression.type, kTimestampType);
  expression = make_zone_conversion(kToInstant, type, std::move(expression), std::move(zone));
}

std::optional<DateGrain> DateGrain::parse_key(const Expression& key, Expression stored_key) {
  const Expression& field = is_call(key, {"numeric_int4", "numeric_int8"}) ? key.arguments[0] : key;
  const bool is_year = is_call(field, {"extract_date", "extract_timestamp"}) &&
                       find_unit(field, kTruncationUnits) == kYear;
  const PeriodStart start = parse_period_start(is_year ? field.arguments[1] : key);
  if (start.unit == (is_year ? kWeek : kInstant)) return std::nullopt;
  DateGrain grain;
  grain.operand_ = *start.operand;
  grain.unit_ = is_year ? kYear : start.unit;
  grain.stored_key_ = std::move(stored_key);
  return grain;
}

const Expression& DateGrain::get_source() const {
  return is_call(operand_, {kToLocalTime}) ? operand_.arguments[0] : operand_;
}

// The result has the operand's type.
Expression DateGrain::make_period_start() const {
  if (stored_key_.type.id == operand_.type.id) return stored_key_;
  return operand_.type.id == TypeId::kDate
             ? make_function("timestamp_date", kDateType, {stored_key_})
             : make_function("date_timestamp", kTimestampType, {stored_key_});
}

// NULL and each infinity are periods of their own.
std::optional<Expression> DateGrain::derive_special_value_test(const Expression& test) const {
  if (!are_equivalent(test.arguments[0], get_source())) return std::nullopt;
  if (test.kind == ExpressionKind::kIsNull) return make_is_null(stored_key_);
  if (is_local_time(stored_key_.type)) return make_is_infinite(stored_key_);
  // An integer key cannot be computed for an infinite date.
  return is_integer(stored_key_.type.id)
             ? make_comparison(Comparison::kNotEqual, stored_key_, stored_key_)
             : make_operation(ExpressionKind::kInList, kBoolType,
                              {stored_key_, make_numeric("-Infinity"), make_numeric("Infinity")});
}

std::optional<Expression> DateGrain::derive_expression(const Expression& expression) const {
  if (const std::optional<TimeBound> bound = find_bound(expression)) {
    if (align_bound(*bound).time != bound->time) return std::nullopt;
    return make_key_filter(*bound);
  }
  if (expression.kind == ExpressionKind::kIsNull || is_infinity_test(expression)) {
    return derive_special_value_test(expression);
  }
  if (!is_local_time(stored_key_.type)) return std::nullopt;
  const PeriodUnit unit = is_extraction(expression) || is_call(expression, {"timestamp_trunc"})
                              ? find_constant_unit(expression)
                          : is_call(expression, {"timestamp_date"}) ? kDay
                                                                    : kInstant;
  if (!is_subdivision(unit_, unit)) return std::nullopt;
  // A truncation to a subdivision of `unit` does not change the result.
  const PeriodStart argument = parse_period_start(expression.arguments.back());
  if (!is_subdivision(argument.unit, unit) || !are_equivalent(*argument.operand, operand_)) {
    return std::nullopt;
  }
  Expression result = expression;
  Expression* operand = &result;
  while (!are_equivalent(*operand, operand_)) operand = &operand->arguments.back();
  *operand = make_period_start();
  return result;
}

std::optional<TimeBound> DateGrain::find_bound(const Expression& filter) const {
  using enum Comparison;
  if (filter.kind != ExpressionKind::kCompare || filter.comparison < kLess) return std::nullopt;
  const Expression& operand = filter.arguments[0];
  const auto* value = std::get_if<int64_t>(&filter.arguments[1].value);
  if (filter.arguments[1].kind != ExpressionKind::kConstant || value == nullptr ||
      (!are_equivalent(operand, operand_) && !are_equivalent(operand, get_source()))) {
    return std::nullopt;
  }
  const bool is_after_value = filter.comparison == kLessEqual || filter.comparison == kGreater;
  const Int128 time = (Int128{*value} + is_after_value) * get_resolution(operand.type.id);
  if (time < kMinBoundTime || time > kMaxBoundTime) return std::nullopt;
  TimeBound bound{filter.comparison >= kGreater, static_cast<int64_t>(time)};
  if (operand.type.id != TypeId::kTimestampTz) return bound;
  const std::optional<TimeZone> zone = TimeZone::find(operand_);
  if (!zone || !zone->has_constant_offset(bound.time)) return std::nullopt;
  bound.time += zone->get_offset(bound.time);
  return bound;
}

TimeBound DateGrain::align_bound(TimeBound bound) const {
  return {bound.is_lower, bound.is_lower ? get_period_start(bound.time - 1, unit_, 1)
                                         : get_period_start(bound.time, unit_, 0)};
}

Expression DateGrain::make_key_filter(TimeBound bound) const {
  const Type type = stored_key_.type;
  const int64_t year = get_civil_date(divide_down(bound.time, kMicrosecondsPerDay)).year;
  return compare_with_bound(stored_key_, bound.is_lower,
                            is_local_time(type)   ? Value(bound.time / get_resolution(type.id))
                            : is_integer(type.id) ? Value(year)
                                                  : Value(std::to_string(year)));
}

std::optional<Expression> DateGrain::make_source_filter(TimeBound bound) const {
  const Expression& source = get_source();
  const std::optional<TimeZone> zone =
      source.type.id == TypeId::kTimestampTz ? TimeZone::find(operand_) : TimeZone();
  const std::optional<int64_t> value =
      zone ? find_lower_bound(bound.time, source.type.id, *zone) : std::nullopt;
  if (!value) return std::nullopt;
  return compare_with_bound(source, bound.is_lower, *value);
}

}  // namespace mpp
