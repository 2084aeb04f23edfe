// Shifts, trigonometry and date_bin().

#include <cmath>

#include "execution/expression/calendar.h"
#include "execution/expression/kernel.h"

namespace mpp {
namespace {

using enum ValueClass;

// C leaves a larger or negative count undefined, so PostgreSQL's result depends on the processor.
KernelFactory make_shift_factory(bool is_left) {
  return [=](const Expression& call, const SessionSettings&) -> Kernel {
    const auto* constant = get_constant<int64_t>(call.arguments[1]);
    const int bit_count = call.type.id == TypeId::kInt64   ? 64
                          : call.type.id == TypeId::kInt32 ? 32
                                                           : 16;
    if (constant == nullptr || *constant < 0 || *constant >= bit_count) return nullptr;
    // The second shift extends the sign of the result's type.
    const int64_t left_count = is_left ? *constant + 64 - bit_count : 0;
    const int64_t right_count = is_left ? 64 - bit_count : *constant;
    return [=, type_id = call.type.id](Arguments arguments) {
      Vector result = combine_values<int64_t, int64_t>(
          type_id, arguments[0], arguments[1],
          [=](int64_t value, int64_t) { return value << left_count >> right_count; });
      result.nulls = merge_null_masks(arguments);
      return result;
    };
  };
}

void add_trigonometric_function(KernelRegistry& registry, std::string_view name,
                                double (*function)(double), double max_magnitude) {
  registry.add_row_function({name}, kExpensive, [=](double value) {
    if (std::abs(value) > max_magnitude)
      throw Error(sqlstate::kNumericValueOutOfRange, "input is out of range");
    return std::isnan(value) ? double{NAN} : function(value);
  });
}

// Partial; see kPartialKernelPrefix.
Vector compute_bins(TypeId type_id, Arguments arguments) {
  return build_rows(type_id, arguments, [&](VectorBuilder& builder, uint32_t row) {
    const auto interval = std::bit_cast<IntervalValue>(get_argument<Int128>(arguments[0], row));
    const Int128 stride = Int128{interval.days} * kMicrosecondsPerDay + interval.microseconds;
    const int64_t timestamp = get_argument<int64_t>(arguments[1], row);
    const int64_t origin = get_argument<int64_t>(arguments[2], row);
    constexpr int64_t kLimit = int64_t{1} << 60;
    if (interval.months != 0 || std::abs(int64_t{interval.days}) > 1 << 20 || stride <= 0 ||
        stride > kLimit || std::min(timestamp, origin) < -kLimit ||
        std::max(timestamp, origin) > kLimit)
      return builder.append_null();
    const int64_t bin =
        timestamp - get_positive_remainder(timestamp - origin, static_cast<int64_t>(stride));
    is_valid_timestamp(bin) ? builder.append_int64(bin) : builder.append_null();
  });
}

}  // namespace

void register_math_kernels(KernelRegistry& registry) {
  registry.add_factory({"int2shl", "int4shl", "int8shl"}, {kInteger, kInteger}, kCheapAndTotal,
                       make_shift_factory(true));
  registry.add_factory({"int2shr", "int4shr", "int8shr"}, {kInteger, kInteger}, kCheapAndTotal,
                       make_shift_factory(false));
  constexpr double kMaxFinite = std::numeric_limits<double>::max();
  add_trigonometric_function(registry, "dsin", std::sin, kMaxFinite);
  add_trigonometric_function(registry, "dcos", std::cos, kMaxFinite);
  add_trigonometric_function(registry, "dtan", std::tan, kMaxFinite);
  add_trigonometric_function(registry, "dasin", std::asin, 1);
  add_trigonometric_function(registry, "dacos", std::acos, 1);
  add_trigonometric_function(registry, "datan", std::atan, INFINITY);
  registry.add_row_function({"datan2"}, kExpensiveAndTotal,
                            [](double y, double x) { return std::atan2(y, x); });
  registry.add_vector_function({"try_timestamp_bin", "try_timestamptz_bin"},
                               {kWideInteger, kInteger, kInteger}, kExpensive, compute_bins);
}

}  // namespace mpp
