#pragma once

// Seeded generators of values and vectors for property-based tests.

#include <bit>
#include <limits>
#include <random>
#include <vector>

#include "common/decimal.h"
#include "common/vector.h"

namespace mpp {

inline constexpr TypeId kRandomTypeIds[] = {TypeId::kInt32,   TypeId::kInt64,    TypeId::kFloat64,
                                            TypeId::kNumeric, TypeId::kInterval, TypeId::kUuid,
                                            TypeId::kText,    TypeId::kBpchar};

// Small values repeat often, also in different spellings; `has_extremes` adds the type's limits.
inline Value make_random_value(std::mt19937_64& random, TypeId type_id, bool has_extremes) {
  if (random() % 8 == 0) return {};
  const auto small = static_cast<int64_t>(random() % 21) - 10;
  const bool is_extreme = has_extremes && random() % 8 == 0;
  const auto choose = [&]<typename T>(std::initializer_list<T> values) {
    return values.begin()[random() % values.size()];
  };
  switch (type_id) {
    case TypeId::kInt64:
      return is_extreme ? choose({INT64_MIN, INT64_MAX, int64_t{1} << 33}) : small;
    case TypeId::kFloat64:
      using Limits = std::numeric_limits<double>;
      return is_extreme ? choose({-0.0, Limits::quiet_NaN(), -Limits::quiet_NaN(),
                                  Limits::infinity(), Limits::lowest()})
                        : static_cast<double>(small) / 4;
    case TypeId::kNumeric: {
      if (is_extreme) {
        return choose({"NaN", "Infinity", "-Infinity", "-9223372036854775808",
                       "99999999999999999999999999999999999999", "0.00000000000000000000000001",
                       "1.000000000000000000000000000000000000000000"});
      }
      const int scale = static_cast<int>(random() % 4);
      return format_decimal({small * get_power_of_ten(static_cast<int>(random() % 3)), scale});
    }
    case TypeId::kInterval:
      return std::bit_cast<Int128>(IntervalValue{small % 2 * 86'400'000'000,
                                                 static_cast<int32_t>(random() % 3) * 15,
                                                 static_cast<int32_t>(random() % 2)});
    case TypeId::kUuid:
      return Int128{small} * (Int128{1} << (is_extreme ? 100 : 0));
    case TypeId::kText:
    case TypeId::kBpchar:
      return std::string(is_extreme ? 300 : random() % 3, static_cast<char>('m' + small)) +
             std::string(random() % 3, ' ');
    default:
      return small;
  }
}

inline Vector make_random_vector(std::mt19937_64& random, TypeId type_id, uint32_t row_count) {
  const bool has_extremes = random() % 2 == 0;
  const auto layout = static_cast<Layout>(random() % 3);
  std::vector<Value> values(layout == Layout::kFlat ? row_count : 1 + random() % 40);
  for (Value& value : values) value = make_random_value(random, type_id, has_extremes);
  if (layout == Layout::kConstant) return make_constant_vector(type_id, values[0], row_count);
  if (layout == Layout::kFlat) return make_vector(type_id, values);
  const std::shared_ptr<uint32_t[]> codes = allocate_array<uint32_t>(row_count);
  for (uint32_t index = 0; index < row_count; ++index) codes[index] = random() % values.size();
  return make_dictionary_vector(std::make_shared<Vector>(make_vector(type_id, values)), codes,
                                row_count);
}

}  // namespace mpp
