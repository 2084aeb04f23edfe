#pragma once

// A grain is a view's key that identifies a calendar period, such as the month of a date. The key
// determines coarser periods, and the result of each comparison with the start of a period.

#include <optional>

#include "planner/plan_tree.h"

namespace mpp {

// Rewrites the functions of a timestamptz as those of its local time in the function's zone, so
// that `t::date` equals `(t AT TIME ZONE 'UTC')::date` exactly if the session's zone is UTC.
void normalize_time_zones(Expression& expression);

enum class PeriodUnit : uint8_t { kInstant, kMinute, kHour, kDay, kWeek, kMonth, kQuarter, kYear };

// `operand >= time` or `operand < time`, in microseconds of the grain's local time.
struct TimeBound {
  bool is_lower = false;
  int64_t time = 0;
};

// All expressions must have passed normalize_time_zones().
class DateGrain {
 public:
  // Returns nullopt unless `key` is a grain. `stored_key` is the column that holds it.
  static std::optional<DateGrain> parse_key(const Expression& key, Expression stored_key);

  // Returns `expression` in terms of the stored key, if its outermost function is known to be
  // constant within a period.
  [[nodiscard]] std::optional<Expression> derive_expression(const Expression& expression) const;

  // Returns the bound on the grain's operand that `filter` is equivalent to, if any.
  [[nodiscard]] std::optional<TimeBound> find_bound(const Expression& filter) const;
  // Returns the bound of the whole periods within `bound`.
  [[nodiscard]] TimeBound align_bound(TimeBound bound) const;
  // Precondition for both: `bound` is aligned. The second filter is on the source's column, and is
  // nullopt near a change of the time zone's offset.
  [[nodiscard]] Expression make_key_filter(TimeBound bound) const;
  [[nodiscard]] std::optional<Expression> make_source_filter(TimeBound bound) const;

 private:
  [[nodiscard]] const Expression& get_source() const;
  [[nodiscard]] Expression make_period_start() const;
  [[nodiscard]] std::optional<Expression> derive_special_value_test(const Expression& test) const;

  // A date or a timestamp.
  Expression operand_;
  PeriodUnit unit_ = PeriodUnit::kInstant;
  // The period's start as a date or a timestamp, or else the number of the year.
  Expression stored_key_;
};

}  // namespace mpp
