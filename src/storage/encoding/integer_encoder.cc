#include <algorithm>
#include <bit>
#include <numeric>

#include "common/simd.h"
#include "storage/encoding/integer_stream.h"

namespace mpp {
namespace {

using Encoding = IntegerStream::Encoding;

// Keeps the slope arithmetic of a block within 64 bits.
constexpr uint32_t kMaxLinearBitWidth = 54;

// Writes (value - base) / divisor by multiplying with the modular inverse, and returns the largest
// result. A value that is not divisible gives a result above UINT64_MAX / divisor.
MPP_VECTORIZED uint64_t divide_exactly(std::span<const int64_t> values, int64_t base,
                                       uint64_t divisor, uint64_t* __restrict codes) {
  const int shift = std::countr_zero(divisor);
  const uint64_t odd_factor = divisor >> shift;
  uint64_t inverse = odd_factor;
  for (int iteration = 0; iteration < 5; ++iteration) inverse *= 2 - odd_factor * inverse;
  uint64_t max_code = 0;
  for (size_t index = 0; index < values.size(); ++index) {
    const uint64_t product = get_span({base, values[index]}) * inverse;
    const uint64_t code = product >> shift | product << (-shift & 63);
    codes[index] = code;
    max_code = code > max_code ? code : max_code;
  }
  return max_code;
}

// Writes (value - bounds.min) / divisor, and returns that greatest common divisor.
uint64_t compute_codes(std::span<const int64_t> values, IntegerRange bounds, uint64_t* codes) {
  uint64_t divisor = get_span(bounds);
  for (size_t index = 0; index < values.size() && divisor > 1; index += 1 + index / 2) {
    divisor = std::gcd(divisor, get_span({bounds.min, values[index]}));
  }
  while (divide_exactly(values, bounds.min, divisor, codes) > get_span(bounds) / divisor) {
    const uint64_t max_code = get_span(bounds) / divisor;
    const uint64_t* indivisible =
        std::find_if(codes, codes + values.size(), [&](uint64_t code) { return code > max_code; });
    divisor = std::gcd(divisor, get_span({bounds.min, values[indivisible - codes]}));
  }
  return divisor;
}

// Each store depends on the previous one, so it takes kStepCount codes, of at most 56 bits in all.
template <size_t kStepCount>
void pack_in_steps(std::span<const uint64_t> codes, uint32_t bit_width, char* data) {
  uint64_t pending_bits = 0;
  uint32_t pending_count = 0;
  const auto append_codes = [&](const uint64_t* first_code, uint32_t count) {
    uint64_t bits = 0;
    for (uint32_t index = count; index-- > 0;) bits = bits << bit_width | first_code[index];
    pending_bits |= bits << pending_count;
    pending_count += count * bit_width;
    std::memcpy(data, &pending_bits, sizeof pending_bits);
    data += pending_count / 8;
    pending_bits >>= pending_count & ~7U;
    pending_count %= 8;
  };
  for (; codes.size() >= kStepCount; codes = codes.subspan(kStepCount)) {
    append_codes(codes.data(), kStepCount);
  }
  append_codes(codes.data(), codes.size());
}

void pack_codes(std::span<const uint64_t> codes, uint32_t bit_width, std::string& output) {
  if (bit_width == 64) {
    output.append(reinterpret_cast<const char*>(codes.data()), codes.size_bytes());
    return;
  }
  const size_t begin_offset = output.size();
  const size_t end_offset = begin_offset + get_packed_byte_count(codes.size(), bit_width);
  output.resize(end_offset + sizeof(uint64_t));
  char* data = output.data() + begin_offset;
  if (bit_width <= 7) {
    pack_in_steps<8>(codes, bit_width, data);
  } else if (bit_width <= 14) {
    pack_in_steps<4>(codes, bit_width, data);
  } else if (bit_width <= 28) {
    pack_in_steps<2>(codes, bit_width, data);
  } else {
    pack_in_steps<1>(codes, bit_width, data);
  }
  output.resize(end_offset);
}

bool is_sequence(std::span<const uint64_t> codes) {
  for (size_t index = 0; index < codes.size(); ++index) {
    if (codes[index] != index) return false;
  }
  return true;
}

// Returns the narrower of two fits: the line through the end points, and the horizontal line.
MPP_VECTORIZED LinearBlock fit_block(std::span<const uint64_t> codes) {
  const auto fit_slope = [&](int64_t slope) {
    int64_t min = INT64_MAX;
    int64_t max = INT64_MIN;
    for (int64_t index = 0; index < static_cast<int64_t>(codes.size()); ++index) {
      const int64_t distance = static_cast<int64_t>(codes[index]) - (slope * index >> 6);
      min = distance < min ? distance : min;
      max = distance > max ? distance : max;
    }
    return LinearBlock{static_cast<uint64_t>(min),
                       static_cast<uint64_t>(slope),
                       {nullptr, static_cast<uint32_t>(std::bit_width(get_span({min, max})))}};
  };
  const LinearBlock horizontal = fit_slope(0);
  if (horizontal.residuals.bit_width == 0) return horizontal;
  const LinearBlock sloped = fit_slope(static_cast<int64_t>(codes.back() - codes.front()) * 64 /
                                       static_cast<int64_t>(codes.size() - 1));
  return sloped.residuals.bit_width < horizontal.residuals.bit_width ? sloped : horizontal;
}

std::span<const uint64_t> get_block_codes(std::span<const uint64_t> codes, size_t block_index) {
  return codes.subspan(block_index * 64, std::min<size_t>(64, codes.size() - block_index * 64));
}

void write_block_field(std::span<int64_t> values, std::string& output) {
  const IntegerRange bounds = compute_bounds(values);
  const std::span offsets(reinterpret_cast<uint64_t*>(values.data()), values.size());
  for (uint64_t& offset : offsets) offset -= bounds.min;
  write_range(bounds, output);
  pack_codes(offsets, get_bit_width(get_span(bounds)), output);
}

// Decodes more slowly than narrow packed codes, so it must save 30% of those, but only 10% of wide
// ones.
bool try_encode_piecewise_linear(std::span<const uint64_t> codes, uint32_t bit_width,
                                 std::string& output) {
  const uint32_t block_count = get_word_count(codes.size());
  if (block_count < 2 || bit_width > kMaxLinearBitWidth) return false;
  const auto is_worthwhile = [&](uint64_t bit_count, uint64_t code_count) {
    return bit_count * 10 <= code_count * bit_width * (bit_width > kMaxNarrowBitWidth ? 9 : 7);
  };
  uint32_t min_sample_width = 64;
  for (uint32_t sample = 0; sample < 4; ++sample) {
    const LinearBlock block = fit_block(get_block_codes(codes, (block_count - 1) * sample / 4));
    min_sample_width = std::min(min_sample_width, block.residuals.bit_width);
  }
  if (!is_worthwhile(min_sample_width, 1)) return false;

  int64_t intercepts[kRowGroupWordCount];
  int64_t slopes[kRowGroupWordCount];
  int64_t residual_offsets[kRowGroupWordCount + 1] = {0};
  const size_t begin_offset = output.size();
  std::string residual_bytes;
  for (uint32_t index = 0; index < block_count; ++index) {
    const auto block_codes = get_block_codes(codes, index);
    const LinearBlock block = fit_block(block_codes);
    intercepts[index] = static_cast<int64_t>(block.intercept);
    slopes[index] = static_cast<int64_t>(block.slope);
    residual_offsets[index + 1] = residual_offsets[index] + block.residuals.bit_width;
    if (block.residuals.bit_width == 0) continue;
    uint64_t residuals[64] = {};
    for (uint32_t row = 0; row < block_codes.size(); ++row) {
      residuals[row] = block_codes[row] - block.get_line_value(row);
    }
    pack_codes(residuals, block.residuals.bit_width, residual_bytes);
  }
  write_block_field({intercepts, block_count}, output);
  write_block_field({slopes, block_count}, output);
  write_block_field({residual_offsets, block_count + 1}, output);
  output += residual_bytes;
  if (is_worthwhile((output.size() - begin_offset) * 8, codes.size())) return true;
  output.resize(begin_offset);
  return false;
}

// Decoding costs a function call per run, so runs must be long.
bool try_encode_runs(std::span<const uint64_t> codes, std::string& output) {
  constexpr size_t kMinAverageRunLength = 64;
  int64_t run_codes[kRowGroupRowCount / kMinAverageRunLength];
  int64_t run_ends[std::size(run_codes)];
  size_t run_count = 0;
  for (size_t end = 1; end <= codes.size(); ++end) {
    if (end < codes.size() && codes[end] == codes[end - 1]) continue;
    if (run_count == codes.size() / kMinAverageRunLength) return false;
    run_codes[run_count] = static_cast<int64_t>(codes[end - 1]);
    run_ends[run_count++] = static_cast<int64_t>(end);
  }
  output.push_back(static_cast<char>(Encoding::kRunLength));
  write_varint(run_count, output);
  write_block_field({run_codes, run_count}, output);
  write_block_field({run_ends, run_count}, output);
  return true;
}

void encode_within_bounds(std::span<const int64_t> values, IntegerRange bounds, std::string& output,
                          bool allows_linear_blocks = true) {
  if (bounds.min == bounds.max) return;
  uint64_t code_buffer[kRowGroupRowCount];
  const uint64_t divisor = compute_codes(values, bounds, code_buffer);
  const std::span<const uint64_t> codes(code_buffer, values.size());
  const uint32_t bit_width = get_bit_width(get_span(bounds) / divisor);
  write_varint(divisor, output);
  if (is_sequence(codes)) return output.push_back(static_cast<char>(Encoding::kSequence));
  if (try_encode_runs(codes, output)) return;
  output.push_back(static_cast<char>(Encoding::kPiecewiseLinear));
  if (allows_linear_blocks && try_encode_piecewise_linear(codes, bit_width, output)) return;
  output.back() = static_cast<char>(Encoding::kPacked);
  pack_codes(codes, bit_width, output);
}

}  // namespace

IntegerRange encode_integers(std::span<const int64_t> values, std::string& output) {
  const IntegerRange bounds = compute_bounds(values);
  encode_within_bounds(values, bounds, output);
  return bounds;
}

IntegerRange encode_packed_integers(std::span<const int64_t> values, std::string& output) {
  const IntegerRange bounds = compute_bounds(values);
  encode_within_bounds(values, bounds, output, /*allows_linear_blocks=*/false);
  return bounds;
}

void encode_integers_with_bounds(std::span<const int64_t> values, std::string& output) {
  const IntegerRange bounds = compute_bounds(values);
  write_range(bounds, output);
  encode_within_bounds(values, bounds, output);
}

}  // namespace mpp
