#include "common/value.h"

#include <bit>
#include <cmath>

#include "common/decimal.h"

namespace mpp {
namespace {

template <typename T>
int compare_ordered(const T& left, const T& right) {
  return (right < left) - (left < right);
}

}  // namespace

Int128 get_interval_span(Int128 interval_bits) {
  constexpr int64_t kMicrosecondsPerDay = 86'400'000'000;
  const auto interval = std::bit_cast<IntervalValue>(interval_bits);
  return (Int128{interval.months} * 30 + interval.days) * kMicrosecondsPerDay +
         interval.microseconds;
}

int compare_values(TypeId id, const Value& left, const Value& right) {
  switch (id) {
    case TypeId::kNumeric:
      return compare_numeric_text(std::get<std::string>(left), std::get<std::string>(right));
    case TypeId::kBpchar:
      return trim_padding(std::get<std::string>(left))
          .compare(trim_padding(std::get<std::string>(right)));
    case TypeId::kInterval:
      return compare_ordered(get_interval_span(std::get<Int128>(left)),
                             get_interval_span(std::get<Int128>(right)));
    case TypeId::kFloat32:
    case TypeId::kFloat64: {
      const int nan_order =
          std::isnan(std::get<double>(left)) - std::isnan(std::get<double>(right));
      return nan_order != 0 ? nan_order : compare_ordered(left, right);
    }
    default:
      return compare_ordered(left, right);
  }
}

}  // namespace mpp
