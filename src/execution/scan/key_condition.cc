#include "execution/scan/key_condition.h"

#include <array>

#include "common/decimal.h"
#include "storage/encoding/order_key.h"

namespace mpp {
namespace {

constexpr int64_t kMicrosecondsPerDay = 86'400'000'000;

// The nearest keys at or below, and at or above, a constant.
struct KeyNeighbors {
  Int128 floor = 0;
  Int128 ceiling = 0;
};

KeyNeighbors divide_rounding_both_ways(Int128 dividend, Int128 divisor) {
  const Int128 quotient = dividend / divisor;
  const Int128 remainder = dividend % divisor;
  return {quotient - (remainder < 0), quotient + (remainder > 0)};
}

std::optional<KeyNeighbors> rescale_numeric(const std::string& text, int scale) {
  const std::optional<Decimal> decimal = parse_decimal(text);
  if (!decimal) return std::nullopt;
  if (decimal->scale > scale) {
    return divide_rounding_both_ways(decimal->unscaled, get_power_of_ten(decimal->scale - scale));
  }
  Int128 key = 0;
  if (__builtin_mul_overflow(decimal->unscaled, get_power_of_ten(scale - decimal->scale), &key)) {
    return std::nullopt;
  }
  return KeyNeighbors{key, key};
}

// Also recognizes PostgreSQL's functions that compare a date with a timestamp.
std::optional<Comparison> get_comparison(const Expression& expression) {
  if (expression.kind == ExpressionKind::kCompare) return expression.comparison;
  if (expression.kind != ExpressionKind::kFunction) return std::nullopt;
  constexpr std::array kNames = {"eq", "ne", "lt", "le", "gt", "ge"};
  for (size_t index = 0; index < kNames.size(); ++index) {
    if (expression.text == std::string("date_") + kNames[index] + "_timestamp" ||
        expression.text == std::string("timestamp_") + kNames[index] + "_date") {
      return static_cast<Comparison>(index);
    }
  }
  return std::nullopt;
}

bool is_column(const Expression& expression) { return expression.kind == ExpressionKind::kColumn; }
bool is_constant(const Expression& expression) {
  return expression.kind == ExpressionKind::kConstant;
}

class ConditionDeriver {
 public:
  ConditionDeriver(TypeId type_id, int scale)
      : type_id_(type_id),
        scale_(scale),
        is_exact_(get_physical_type(type_id) == PhysicalType::kInt64) {}

  [[nodiscard]] std::optional<KeyCondition> derive(const Expression& filter) const {
    const std::vector<Expression>& arguments = filter.arguments;
    switch (filter.kind) {
      case ExpressionKind::kColumn:
        return KeyCondition{{{1, 1}}};
      case ExpressionKind::kIsNull:
        return is_column(arguments[0]) ? std::optional(KeyCondition{{}, true}) : std::nullopt;
      case ExpressionKind::kNot:
        return derive_negation(arguments[0]);
      case ExpressionKind::kAnd:
      case ExpressionKind::kOr:
        return derive_junction(arguments, filter.kind == ExpressionKind::kOr);
      case ExpressionKind::kInList:
        return is_column(arguments[0]) ? derive_list(std::span(arguments).subspan(1))
                                       : std::nullopt;
      default:
        const std::optional<Comparison> comparison = get_comparison(filter);
        if (comparison && is_column(arguments[0])) return compare(*comparison, arguments[1]);
        if (comparison && is_column(arguments[1])) {
          return compare(commute_comparison(*comparison), arguments[0]);
        }
        return std::nullopt;
    }
  }

 private:
  [[nodiscard]] std::optional<KeyCondition> derive_negation(const Expression& argument) const {
    std::optional<KeyCondition> condition = is_exact_ ? derive(argument) : std::nullopt;
    if (!condition) return std::nullopt;
    condition->intervals = complement_intervals(condition->intervals);
    if (condition->null_result) condition->null_result = !*condition->null_result;
    return condition;
  }

  [[nodiscard]] std::optional<KeyCondition> derive_junction(std::span<const Expression> arguments,
                                                            bool is_disjunction) const {
    // A conjunction is the complement of the union of the complements, which takes one sort.
    KeyCondition result{{}, !is_disjunction};
    for (const Expression& argument : arguments) {
      const std::optional<KeyCondition> part = derive(argument);
      if (!part) return std::nullopt;
      const IntervalSet intervals =
          is_disjunction ? part->intervals : complement_intervals(part->intervals);
      result.intervals.insert(result.intervals.end(), intervals.begin(), intervals.end());
      if (result.null_result != is_disjunction && part->null_result != !is_disjunction) {
        result.null_result = part->null_result;
      }
    }
    result.intervals = merge_intervals(std::move(result.intervals));
    if (!is_disjunction) result.intervals = complement_intervals(result.intervals);
    return result;
  }

  [[nodiscard]] std::optional<KeyCondition> derive_list(std::span<const Expression> list) const {
    IntervalSet intervals;
    for (const Expression& constant : list) {
      const std::optional<KeyCondition> part = compare(Comparison::kEqual, constant);
      if (!part) return std::nullopt;
      intervals.insert(intervals.end(), part->intervals.begin(), part->intervals.end());
    }
    if (list.empty()) return std::nullopt;
    return KeyCondition{merge_intervals(std::move(intervals))};
  }

  [[nodiscard]] std::optional<KeyCondition> compare(Comparison comparison,
                                                    const Expression& constant) const {
    if (!is_constant(constant) || is_null(constant.value)) return std::nullopt;
    const std::optional<KeyNeighbors> neighbors = get_neighbors(constant);
    if (!neighbors) return std::nullopt;
    // Unequal values can have equal order keys, so strict comparisons must include the key.
    const int strict_offset = is_exact_ ? 1 : 0;
    Int128 min = INT64_MIN;
    Int128 max = INT64_MAX;
    using enum Comparison;
    if (comparison == kGreater) min = std::max(min, neighbors->floor + strict_offset);
    if (comparison == kLess) max = std::min(max, neighbors->ceiling - strict_offset);
    const bool is_equality = comparison == kEqual || comparison == kNotEqual;
    if (is_equality || comparison == kGreaterEqual) min = std::max(min, neighbors->ceiling);
    if (is_equality || comparison == kLessEqual) max = std::min(max, neighbors->floor);
    IntervalSet intervals;
    if (min <= max) intervals.push_back({static_cast<int64_t>(min), static_cast<int64_t>(max)});
    if (comparison != kNotEqual) return KeyCondition{std::move(intervals)};
    return KeyCondition{is_exact_ ? complement_intervals(intervals) : IntervalSet{kFullRange}};
  }

  [[nodiscard]] std::optional<KeyNeighbors> get_neighbors(const Expression& constant) const {
    if (type_id_ == TypeId::kNumeric) {
      return rescale_numeric(std::get<std::string>(constant.value), scale_);
    }
    const int64_t key = std::visit(
        [this]<typename T>(const T& value) -> int64_t {
          if constexpr (std::is_same_v<T, std::monostate>) {
            return 0;
          } else {
            return get_order_key(type_id_, value);
          }
        },
        constant.value);
    if (are_comparable(type_id_, constant.type.id)) return KeyNeighbors{key, key};
    // The bounds exclude the infinities, and dates outside the range of timestamps.
    if (type_id_ == TypeId::kDate && key > INT64_MIN && key < INT64_MAX) {
      return divide_rounding_both_ways(key, kMicrosecondsPerDay);
    }
    if (type_id_ == TypeId::kTimestamp && std::abs(key) < 100'000'000) {
      return KeyNeighbors{key * kMicrosecondsPerDay, key * kMicrosecondsPerDay};
    }
    return std::nullopt;
  }

  TypeId type_id_;
  int scale_;
  bool is_exact_;
};

}  // namespace

std::optional<KeyCondition> derive_key_condition(const Expression& filter, TypeId type_id,
                                                 int scale) {
  if (!has_order_keys(type_id, get_physical_type(type_id))) return std::nullopt;
  return ConditionDeriver(type_id, scale).derive(filter);
}

std::optional<Vector> get_lookup_keys(const Expression& filter) {
  const bool is_equality =
      filter.kind == ExpressionKind::kCompare && filter.comparison == Comparison::kEqual;
  if (!is_equality && filter.kind != ExpressionKind::kInList) return std::nullopt;
  const Expression& column =
      filter.arguments[is_equality && is_column(filter.arguments[1]) ? 1 : 0];
  if (!is_column(column)) return std::nullopt;
  std::vector<Value> keys;
  for (const Expression& argument : filter.arguments) {
    if (&argument == &column) continue;
    if (!is_constant(argument)) return std::nullopt;
    keys.push_back(argument.value);
  }
  return make_vector(column.type.id, keys);
}

}  // namespace mpp
