#include "execution/group_join/group_states.h"

#include <array>

#include "common/decimal.h"

namespace mpp {
namespace {

// Bounds the magnitude of each value, and of each sum.
constexpr int64_t kValueLimit = int64_t{1} << 61;
constexpr int kSumFlagCount = 2;
constexpr int64_t kSumFlags = 3;
constexpr int64_t kStateWithoutValue = 1;
constexpr int64_t kExtremumOfZero = 2 * kValueLimit;

// Calls `visit` with the function that combines two states.
template <typename Visitor>
[[gnu::always_inline]] inline void visit_combiner(StateKind kind, Visitor visit) {
  switch (kind) {
    case StateKind::kSum:
      return visit([](int64_t total, int64_t state) {
        return (total | (state & kSumFlags)) + (state & ~kSumFlags);
      });
    case StateKind::kExtremum:
      return visit([](int64_t total, int64_t state) { return std::max(total, state); });
    case StateKind::kBits:
      return visit([](int64_t total, int64_t state) { return total | state; });
  }
}

// Returns nullopt unless the values are 64-bit integers with one display scale.
std::optional<Vector> flatten_to_integers(const Vector& results) {
  Vector flat = flatten_vector(results);
  if (flat.display_scales || flat.physical_type == PhysicalType::kString) return std::nullopt;
  if (flat.physical_type == PhysicalType::kInt64) return flat;
  return convert_numeric(flat, PhysicalType::kInt64, flat.scale);
}

bool is_below_limit(IntegerRange range, int64_t limit) {
  return range.min > -limit && range.max < limit;
}

MPP_VECTORIZED uint64_t encode_addends(const int64_t* __restrict values, size_t count,
                                       int64_t* __restrict states) {
  uint64_t magnitude = 0;
  for (size_t row = 0; row < count; ++row) {
    states[row] = values[row] << kSumFlagCount | kSumFlags;
    magnitude += std::abs(values[row]);
  }
  return magnitude;
}

// Byte i of word j of the result counts bit 8 * i + j. Precondition: there are at most 255 masks.
MPP_VECTORIZED std::array<uint64_t, 8> count_tile_bits(std::span<const int64_t> masks) {
  constexpr uint64_t kLowBits = 0x0101010101010101;
  std::array<uint64_t, 8> counts{};
  for (const uint64_t mask : masks) {
    for (size_t shift = 0; shift < counts.size(); ++shift)
      counts[shift] += mask >> shift & kLowBits;
  }
  return counts;
}

template <typename State>
void add_state_array(StateKind kind, std::span<const State> states, int64_t* targets) {
  visit_combiner(kind, [&](auto combine) {
    for_each_row(states.size(), [=, addends = states.data()](size_t index) {
      targets[index] = combine(targets[index], addends[index]);
    });
  });
}

}  // namespace

StateKind get_state_kind(AggregateFunction function) {
  return function == AggregateFunction::kMin || function == AggregateFunction::kMax
             ? StateKind::kExtremum
             : StateKind::kSum;
}

bool StateFormat::try_combine(const StateFormat& other) {
  if ((scale && other.scale && scale != other.scale) || magnitude + other.magnitude >= kValueLimit)
    return false;
  if (!scale) scale = other.scale;
  magnitude += other.magnitude;
  return true;
}

std::optional<StateFormat> encode_states(AggregateFunction function, const Vector& results,
                                         int64_t* states) {
  const uint32_t row_count = results.row_count;
  const Mask nulls = get_null_mask(results);
  if (nulls && count_set_rows(nulls.get(), row_count) == row_count) {
    std::fill_n(states, row_count, kStateWithoutValue);
    return StateFormat();
  }
  const std::optional<Vector> flat = flatten_to_integers(results);
  const bool is_sum = get_state_kind(function) == StateKind::kSum;
  const int64_t limit = is_sum ? kValueLimit / row_count : kValueLimit;
  if (!flat ||
      !(is_below_limit(get_bounds(*flat), limit) || is_below_limit(compute_bounds(*flat), limit))) {
    return std::nullopt;
  }
  StateFormat format{.scale = flat->scale};
  const int64_t* values = flat->get_values<int64_t>();
  if (is_sum) {
    format.magnitude = encode_addends(values, row_count, states);
  } else {
    for_each_row(row_count, [=, is_min = function == AggregateFunction::kMin](size_t row) {
      states[row] = kExtremumOfZero + (is_min ? -values[row] : values[row]);
    });
  }
  if (nulls) {
    for_each_row(row_count, [=, mask = nulls.get()](size_t row) {
      states[row] = mask[row] != 0 ? kStateWithoutValue : states[row];
    });
  }
  return format;
}

Vector decode_states(const AggregateDefinition& call, const StateFormat& format,
                     std::span<const int64_t> states) {
  const int64_t* values = states.data();
  const auto row_count = static_cast<uint32_t>(states.size());
  const auto generate_results = [&](auto decode) {
    return generate_vector<int64_t>(call.result_type, row_count,
                                    [=](size_t row) { return decode(values[row]); });
  };
  Vector results =
      get_state_kind(call.function) == StateKind::kSum
          ? generate_results([](int64_t state) { return state >> kSumFlagCount; })
          : generate_results([is_min = call.function == AggregateFunction::kMin](int64_t state) {
              const int64_t value = state == kStateWithoutValue ? 0 : state - kExtremumOfZero;
              return is_min ? -value : value;
            });
  results.scale = format.scale.value_or(0);
  results.range = compute_bounds(results);
  // The value of a NULL row is 0.
  if (results.range->min > 0 || results.range->max < 0) return results;
  Mask nulls = make_mask(row_count, [=](size_t row) { return values[row] == kStateWithoutValue; });
  if (count_set_rows(nulls.get(), row_count) > 0) results.nulls = std::move(nulls);
  return results;
}

void scatter_states(StateKind kind, const int64_t* states, std::span<const uint32_t> codes,
                    int64_t* targets) {
  visit_combiner(kind, [&](auto combine) {
    const auto add_row = [&](size_t row) {
      int64_t& target = targets[codes[row]];
      target = combine(target, states[row]);
    };
    // Adjacent rows often have the same code, and would wait for each other's store.
    const size_t quarter = codes.size() / 4;
    for (size_t row = 0; row < quarter; ++row) {
      for (size_t part = 0; part < 4; ++part) add_row(row + part * quarter);
    }
    for (size_t row = 4 * quarter; row < codes.size(); ++row) add_row(row);
  });
}

void transfer_states(StateKind kind, const int64_t* states, std::span<const uint32_t> codes,
                     const uint16_t* offsets, int64_t* targets) {
  visit_combiner(kind, [&](auto combine) {
#pragma GCC unroll 4
    for (size_t index = 0; index < codes.size(); ++index) {
      int64_t& target = targets[offsets[index]];
      target = combine(target, states[codes[index]]);
    }
  });
}

void add_states(StateKind kind, std::span<const int64_t> states, int64_t* targets) {
  add_state_array(kind, states, targets);
}

void add_states(StateKind kind, std::span<const int32_t> states, int64_t* targets) {
  add_state_array(kind, states, targets);
}

void count_bit_positions(std::span<const int64_t> masks, std::span<int64_t, 64> bit_counts) {
  constexpr size_t kTileSize = 248;
  for (size_t begin = 0; begin < masks.size(); begin += kTileSize) {
    const std::array<uint64_t, 8> counts =
        count_tile_bits(masks.subspan(begin, std::min(kTileSize, masks.size() - begin)));
    for (size_t bit = 0; bit < bit_counts.size(); ++bit)
      bit_counts[bit] += static_cast<uint8_t>(counts[bit % 8] >> bit / 8 * 8);
  }
}

}  // namespace mpp
