#pragma once

// The state of AggregateFunction::kMoments. Sums of squares would cancel catastrophically, so it
// keeps the means and the sums of squared deviations, which are updated by Welford's method.

#include <algorithm>
#include <bit>
#include <string_view>

#include "common/vector.h"

namespace mpp {

// The argument of a two-variable aggregate, as the bytes of one kInt128 value.
struct ValuePair {
  double x = 0;
  double y = 0;
};

struct Moments {
  double count = 0;
  double mean_x = 0;
  double sxx = 0;
  // The encoded state of one variable ends here.
  double mean_y = 0;
  double syy = 0;
  double sxy = 0;

  void add(double x) {
    const double deviation = x - mean_x;
    mean_x += deviation * (1 / ++count);
    sxx += deviation * (x - mean_x);
  }

  void add(Int128 bytes) {
    const auto [x, y] = std::bit_cast<ValuePair>(bytes);
    const double deviation = y - mean_y;
    add(x);
    mean_y += deviation * (1 / count);
    syy += deviation * (y - mean_y);
    sxy += deviation * (x - mean_x);
  }

  void add(std::string_view state) {
    const Moments other = decode(state);
    if (count == 0) {
      *this = other;
      return;
    }
    const double share = other.count / (count + other.count);
    const double x_distance = other.mean_x - mean_x;
    const double y_distance = other.mean_y - mean_y;
    sxx += other.sxx + x_distance * x_distance * count * share;
    syy += other.syy + y_distance * y_distance * count * share;
    sxy += other.sxy + x_distance * y_distance * count * share;
    mean_x += x_distance * share;
    mean_y += y_distance * share;
    count += other.count;
  }

  [[nodiscard]] std::string_view encode(size_t byte_count) const {
    return {reinterpret_cast<const char*>(this), byte_count};
  }

  static Moments decode(std::string_view state) {
    Moments moments;
    state.copy(reinterpret_cast<char*>(&moments), sizeof moments);
    return moments;
  }

  // Each returns the size of the encoded state of such arguments.
  static size_t get_state_size(double /*x*/) { return offsetof(Moments, mean_y); }
  static size_t get_state_size(Int128 /*pair*/) { return sizeof(Moments); }
  static size_t get_state_size(std::string_view state) {
    return std::min(state.size(), sizeof(Moments));
  }
};

// Calls `function` with the typed values of `flat`, which is an argument of kMoments.
decltype(auto) visit_moment_arguments(const Vector& flat, auto function) {
  if (flat.physical_type == PhysicalType::kString)
    return function(flat.get_values<std::string_view>());
  if (flat.physical_type == PhysicalType::kInt128) return function(flat.get_values<Int128>());
  return function(flat.get_values<double>());
}

}  // namespace mpp
