// Aggregates over frames whose bounds never decrease, in constant amortized time per row wherever
// the arithmetic is exact.

#include <algorithm>
#include <optional>

#include "common/error.h"
#include "execution/expression/big_numeric.h"
#include "execution/expression/float_arithmetic.h"
#include "execution/expression/interval_arithmetic.h"
#include "execution/expression/moments.h"
#include "execution/expression/vector_operations.h"
#include "execution/sort/row_order.h"
#include "execution/time_slice.h"
#include "execution/window/window_functions.h"

namespace mpp {
namespace {

// 1 for the rows that pass the filter and whose argument is not NULL.
using IncludedRows = PooledVector<uint8_t>;

IncludedRows get_included_rows(const WindowCall& call) {
  IncludedRows is_included(call.frames.size(), 1);
  if (call.filter != nullptr) {
    std::copy_n(get_boolean_mask(*call.filter, true).get(), is_included.size(),
                is_included.begin());
  }
  const uint8_t* nulls = call.arguments.empty() ? nullptr : call.arguments[0].nulls.get();
  for (size_t row = 0; nulls != nullptr && row < is_included.size(); ++row) {
    is_included[row] &= nulls[row] ^ 1;
  }
  return is_included;
}

// Calls remove(row) and add(row) as included rows leave and enter the frame, then emit(row).
template <typename Add, typename Remove, typename Emit>
void slide_frame(std::span<const RowRange> frames, const IncludedRows& is_included, Add add,
                 Remove remove, Emit emit) {
  RowRange current;
  for (uint32_t row = 0; row < frames.size(); ++row) {
    for (; current.begin < std::min(frames[row].begin, current.end); ++current.begin) {
      if (is_included[current.begin]) remove(current.begin);
    }
    current = {frames[row].begin, std::max(frames[row].begin, current.end)};
    for (; current.end < frames[row].end; ++current.end) {
      if (is_included[current.end]) add(current.end);
    }
    emit(row);
  }
}

Vector count_rows(const WindowCall& call, const IncludedRows& is_included) {
  Vector counts = make_flat_vector(TypeId::kInt64, is_included.size());
  int64_t count = 0;
  slide_frame(
      call.frames, is_included, [&](uint32_t) { ++count; }, [&](uint32_t) { --count; },
      [&](uint32_t row) { counts.get_values<int64_t>()[row] = count; });
  return counts;
}

// Returns for each frame the row that no later row replaces(later, earlier), or kNullRow.
template <typename Replaces>
PooledVector<uint32_t> find_extreme_rows(std::span<const RowRange> frames,
                                         const IncludedRows& is_included, Replaces replaces) {
  PooledVector<uint32_t> extreme_rows(frames.size());
  // From `first` on: the rows of the frame that become its extreme once the earlier ones leave.
  PooledVector<uint32_t> candidates;
  size_t first = 0;
  slide_frame(
      frames, is_included,
      [&](uint32_t row) {
        while (candidates.size() > first && replaces(row, candidates.back())) candidates.pop_back();
        candidates.push_back(row);
      },
      [&](uint32_t row) { first += candidates[first] == row; },
      [&](uint32_t row) {
        extreme_rows[row] = first < candidates.size() ? candidates[first] : kNullRow;
      });
  return extreme_rows;
}

Vector find_extremes(const WindowCall& call, const IncludedRows& is_included) {
  const Vector& values = call.arguments[0];
  if (call.function.aggregate_function == AggregateFunction::kAnyValue) {
    return select_rows_or_null(values, find_extreme_rows(call.frames, is_included,
                                                         [](uint32_t, uint32_t) { return false; }));
  }
  const RowComparator comparator(values);
  const bool is_max = call.function.aggregate_function == AggregateFunction::kMax;
  // Of equal values PostgreSQL returns the last, except for char(n).
  const bool does_equal_replace = values.type_id != TypeId::kBpchar;
  return select_rows_or_null(
      values, find_extreme_rows(call.frames, is_included, [&](uint32_t later, uint32_t earlier) {
        const int order = comparator.compare(later, earlier);
        return order == 0 ? does_equal_replace : (order > 0) == is_max;
      }));
}

// Returns nullopt if a sum does not fit a scaled vector.
template <typename T>
std::optional<Vector> sum_exactly(const WindowCall& call, const IncludedRows& is_included) {
  const Vector& values = call.arguments[0];
  const uint8_t* scales = values.display_scales.get();
  // The display scale of a sum is the largest one in its frame.
  const PooledVector<uint32_t> scale_rows =
      find_extreme_rows(call.frames, is_included, [scales](uint32_t later, uint32_t earlier) {
        return scales == nullptr || scales[later] >= scales[earlier];
      });
  const auto sums = allocate_array<Int128>(values.row_count);
  const Int128 limit = get_power_of_ten(kMaxDecimalDigits);
  Int128 sum = 0;
  bool has_overflowed = false;
  const T* terms = values.get_values<T>();
  slide_frame(
      call.frames, is_included,
      [&](uint32_t row) { has_overflowed |= __builtin_add_overflow(sum, terms[row], &sum); },
      [&](uint32_t row) { has_overflowed |= __builtin_sub_overflow(sum, terms[row], &sum); },
      [&](uint32_t row) {
        sums[row] = sum;
        has_overflowed |= sum >= limit || sum <= -limit;
      });
  if (has_overflowed) return std::nullopt;
  Vector result = select_rows_or_null(values, scale_rows);
  result.type_id = TypeId::kNumeric;
  result.physical_type = PhysicalType::kInt128;
  result.values = sums;
  result.range.reset();
  std::optional<Vector> narrow = convert_numeric(result, PhysicalType::kInt64, result.scale);
  if (!narrow && call.result_type_id != TypeId::kNumeric) {
    throw_error(sqlstate::kNumericValueOutOfRange, "bigint out of range");
  }
  if (narrow) result = *std::move(narrow);
  result.type_id = call.result_type_id;
  return result;
}

// Adds the rows of each frame from its first, as PostgreSQL does for floats. The time is quadratic
// in the size of frames whose start moves.
template <typename Sum, typename GetTerm, typename Add, typename Append>
Vector sum_in_order(const WindowCall& call, const IncludedRows& is_included, GetTerm get_term,
                    Add add, Append append) {
  VectorBuilder result(call.result_type_id);
  RowRange summed;
  std::optional<Sum> sum;
  for (const RowRange frame : call.frames) {
    if (frame.begin != summed.begin) {
      if (summed.end - summed.begin > kBatchRowCount) yield_time_slice();
      if (call.is_cancelled) {
        throw_error(sqlstate::kQueryCanceled, "canceling statement during a window function");
      }
      summed = {frame.begin, frame.begin};
      sum.reset();
    }
    for (; summed.end < frame.end; ++summed.end) {
      if (!is_included[summed.end]) continue;
      sum = sum ? add(*sum, get_term(summed.end)) : get_term(summed.end);
    }
    sum ? append(result, *sum) : result.append_null();
  }
  return result.finish();
}

// Sums consecutive frames of equal size in SIMD lanes, each in PostgreSQL's order. Returns nullopt
// if the frames do not slide, or a sum is not finite, which may be an error.
std::optional<Vector> sum_sliding_floats(const WindowCall& call, const IncludedRows& is_included) {
  constexpr uint32_t kLaneCount = 32;
  const std::span<const RowRange> frames = call.frames;
  const auto slides = [&](size_t row) {
    return frames[row].begin == frames[row - 1].begin + 1 &&
           frames[row].end == frames[row - 1].end + 1;
  };
  size_t sliding_count = 0;
  for (size_t row = 1; row < frames.size(); ++row) sliding_count += slides(row) ? 1 : 0;
  if (call.result_type_id != TypeId::kFloat64 || sliding_count <= frames.size() / 2)
    return std::nullopt;

  const Vector& values = call.arguments[0];
  // Adding -0 changes no value. `counts` has the number of included rows before each row.
  const auto terms = allocate_array<double>(values.row_count);
  const auto counts = allocate_array<uint32_t>(values.row_count + 1);
  counts[0] = 0;
  for (uint32_t row = 0; row < values.row_count; ++row) {
    terms[row] = is_included[row] ? values.get_values<double>()[row] : -0.0;
    counts[row + 1] = counts[row] + (is_included[row] ? 1 : 0);
  }
  Vector result = make_flat_vector(TypeId::kFloat64, values.row_count);
  result.nulls = allocate_array<uint8_t>(values.row_count);
  auto* sums = result.get_values<double>();
  for (uint32_t row = 0, lane_count = 0; row < frames.size(); row += lane_count) {
    const RowRange frame = frames[row];
    for (lane_count = 1;
         lane_count < kLaneCount && row + lane_count < frames.size() && slides(row + lane_count);)
      ++lane_count;
    if (frame.end - frame.begin > kBatchRowCount) yield_time_slice();
    if (call.is_cancelled)
      throw_error(sqlstate::kQueryCanceled, "canceling statement during a window function");
    if (lane_count == kLaneCount) {
      for_each_row(1, [=, first = terms.get()](size_t) {
        std::array<double, kLaneCount> lanes;
        lanes.fill(-0.0);
        for (size_t index = frame.begin; index < frame.end; ++index) {
          for (size_t lane = 0; lane < kLaneCount; ++lane) lanes[lane] += first[index + lane];
        }
        std::ranges::copy(lanes, sums + row);
      });
    } else {
      lane_count = 1;
      const bool extends =
          row > 0 && frames[row - 1].begin == frame.begin && frames[row - 1].end >= frame.begin;
      sums[row] = extends ? sums[row - 1] : -0.0;
      for (uint32_t index = extends ? frames[row - 1].end : frame.begin; index < frame.end; ++index)
        sums[row] += terms[index];
    }
    for (uint32_t index = row; index < row + lane_count; ++index) {
      if (!std::isfinite(sums[index])) return std::nullopt;
      result.nulls[index] = frames[index].end <= frames[index].begin ||
                            counts[frames[index].end] == counts[frames[index].begin];
    }
  }
  return result;
}

Vector sum_frames(const WindowCall& call, const IncludedRows& is_included) {
  const Vector& values = call.arguments[0];
  if (is_float(values.type_id)) {
    if (std::optional<Vector> sums = sum_sliding_floats(call, is_included)) return *std::move(sums);
    return sum_in_order<double>(
        call, is_included, [&](uint32_t row) { return values.get_values<double>()[row]; },
        call.result_type_id == TypeId::kFloat32 ? add_floats<float> : add_floats<double>,
        [](VectorBuilder& result, double sum) { result.append_double(sum); });
  }
  if (values.type_id == TypeId::kInterval) {
    return sum_in_order<Int128>(
        call, is_included, [&](uint32_t row) { return values.get_values<Int128>()[row]; },
        add_intervals, [](VectorBuilder& result, Int128 sum) { result.append_int128(sum); });
  }
  std::optional<Vector> sums;
  if (values.physical_type == PhysicalType::kInt64) sums = sum_exactly<int64_t>(call, is_included);
  if (values.physical_type == PhysicalType::kInt128) sums = sum_exactly<Int128>(call, is_included);
  if (sums) return *std::move(sums);
  return sum_in_order<BigNumeric>(
      call, is_included, [&](uint32_t row) { return get_big_numeric(values, row); }, add_numerics,
      append_big_numeric);
}

Vector compute_moments(const WindowCall& call, const IncludedRows& is_included) {
  return visit_moment_arguments(call.arguments[0], [&](const auto* values) {
    const auto get_term = [&](uint32_t row) {
      Moments term;
      term.add(values[row]);
      return term;
    };
    const auto add = [](Moments sum, const Moments& term) {
      sum.add(term.encode(sizeof term));
      return sum;
    };
    return sum_in_order<Moments>(
        call, is_included, get_term, add, [&](VectorBuilder& result, const Moments& sum) {
          result.append_string(sum.encode(Moments::get_state_size(values[0])));
        });
  });
}

}  // namespace

Vector evaluate_window_aggregate(const WindowCall& call) {
  const IncludedRows is_included = get_included_rows(call);
  switch (call.function.aggregate_function) {
    case AggregateFunction::kCountRows:
    case AggregateFunction::kCount:
      return count_rows(call, is_included);
    case AggregateFunction::kSum:
      return sum_frames(call, is_included);
    case AggregateFunction::kMoments:
      return compute_moments(call, is_included);
    default:
      return find_extremes(call, is_included);
  }
}

}  // namespace mpp
