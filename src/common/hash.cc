#include "common/hash.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <limits>

#include "common/decimal.h"
#include "common/prefetch.h"
#include "common/simd.h"

namespace mpp {
namespace {

constexpr uint64_t kNullHash = 0x9E3779B97F4A7C15;
constexpr uint32_t kPrefetchDistance = 16;

uint64_t hash_value(int64_t value) { return hash_integer(value); }
uint64_t hash_value(double value) { return hash_integer(std::bit_cast<uint64_t>(value)); }
uint64_t hash_value(std::string_view value) { return XXH3_64bits(value.data(), value.size()); }
uint64_t hash_words(uint64_t low, uint64_t high) { return hash_integer(low + hash_integer(high)); }
uint64_t hash_value(Int128 value) {
  return hash_words(static_cast<uint64_t>(value), static_cast<uint64_t>(value >> 64));
}

template <typename Integer>
uint64_t hash_decimal(Integer unscaled, int scale) {
  for (; scale > 0 && unscaled % 10 == 0; --scale) unscaled /= 10;
  return hash_value(Int128{unscaled}) + scale * kNullHash;
}

// A value that a scaled vector can hold must hash as it does there.
uint64_t hash_numeric_text(std::string_view text) {
  text = trim_fraction(text);
  const std::optional<Decimal> decimal = parse_decimal(text);
  return decimal ? hash_decimal(decimal->unscaled, decimal->scale) : hash_value(text);
}

MPP_VECTORIZED void hash_integers(const int64_t* values, size_t count,
                                  uint64_t* __restrict hashes) {
  for (size_t index = 0; index < count; ++index) hashes[index] = hash_value(values[index]);
}

// The values are pairs of words, because the compiler does not vectorize 128-bit integers.
MPP_VECTORIZED void hash_word_pairs(const Int128* values, size_t count,
                                    uint64_t* __restrict hashes) {
  using Word [[gnu::may_alias]] = uint64_t;
  const auto* words = reinterpret_cast<const Word*>(values);
  for (size_t index = 0; index < count; ++index) {
    hashes[index] = hash_words(words[2 * index], words[2 * index + 1]);
  }
}

// Equals hash_decimal(). A multiple of 10, times the inverse of 5 and rotated, is its tenth; any
// other number is then greater than every tenth.
MPP_VECTORIZED void hash_decimals(const int64_t* values, size_t count, int scale,
                                  uint64_t* __restrict hashes) {
  constexpr uint64_t kInverseOfFive = 0xCCCCCCCCCCCCCCCD;
  constexpr size_t kStepCount = 256;
  uint64_t scales[kStepCount];
  while (count > 0) {
    const size_t step_count = std::min(count, kStepCount);
    for (size_t index = 0; index < step_count; ++index) {
      const auto bits = static_cast<uint64_t>(values[index]);
      hashes[index] = values[index] < 0 ? -bits : bits;
      scales[index] = scale;
    }
    for (int digit = 0; digit < scale; ++digit) {
      for (size_t index = 0; index < step_count; ++index) {
        const uint64_t product = hashes[index] * kInverseOfFive;
        const uint64_t tenth = product >> 1 | product << 63;
        const bool is_multiple = tenth <= UINT64_MAX / 10;
        hashes[index] = is_multiple ? tenth : hashes[index];
        scales[index] -= is_multiple ? 1 : 0;
      }
    }
    for (size_t index = 0; index < step_count; ++index) {
      const auto sign = static_cast<uint64_t>(values[index] >> 63);
      hashes[index] = hash_words((hashes[index] ^ sign) - sign, sign) + scales[index] * kNullHash;
    }
    count -= step_count;
    values += step_count;
    hashes += step_count;
  }
}

MPP_VECTORIZED void combine_hashes(const uint64_t* column_hashes, size_t count,
                                   uint64_t* __restrict hashes) {
  for (size_t index = 0; index < count; ++index) {
    hashes[index] = hash_integer(hashes[index] * kNullHash + column_hashes[index]);
  }
}

template <typename T, typename Function>
Vector map_values(const Vector& source, Function function) {
  Vector result = flatten_vector(source);
  const std::shared_ptr<T[]> output = allocate_array<T>(result.row_count);
  std::transform(result.get_values<T>(), result.get_values<T>() + result.row_count, output.get(),
                 function);
  result.values = output;
  return result;
}

void hash_column(const Vector& column, uint64_t* hashes) {
  const uint32_t row_count = column.row_count;
  if (column.layout == Layout::kDictionary && column.dictionary->row_count < row_count) {
    std::vector<uint64_t> entry_hashes(column.dictionary->row_count);
    hash_column(*column.dictionary, entry_hashes.data());
    for (uint32_t index = 0; index < row_count; ++index) {
      hashes[index] = entry_hashes[column.codes[index]];
    }
    return;
  }
  if (column.layout == Layout::kConstant && row_count > 1) {
    hash_column(slice_rows(column, 0, 1), hashes);
    std::fill_n(hashes + 1, row_count - 1, hashes[0]);
    return;
  }
  const bool is_numeric = column.type_id == TypeId::kNumeric;
  const Vector flat = flatten_vector(is_numeric ? column : normalize_keys(column));
  visit_physical_type(flat.physical_type, [&]<typename T>() {
    const T* values = flat.get_values<T>();
    if constexpr (std::is_same_v<T, int64_t>) {
      return is_numeric ? hash_decimals(values, row_count, flat.scale, hashes)
                        : hash_integers(values, row_count, hashes);
    } else if constexpr (std::is_same_v<T, Int128>) {
      if (!is_numeric) return hash_word_pairs(values, row_count, hashes);
    }
    for (uint32_t index = 0; index < row_count; ++index) {
      if constexpr (std::is_same_v<T, std::string_view>) {
        prefetch_string(values[std::min(index + kPrefetchDistance, row_count - 1)]);
      }
      if (!is_numeric) {
        hashes[index] = hash_value(values[index]);
      } else if constexpr (std::is_same_v<T, std::string_view>) {
        hashes[index] = hash_numeric_text(values[index]);
      } else if constexpr (!std::is_same_v<T, double>) {
        hashes[index] = hash_decimal(values[index], flat.scale);
      }
    }
  });
  for (uint32_t index = 0; flat.nulls && index < row_count; ++index) {
    hashes[index] = flat.nulls[index] != 0 ? kNullHash : hashes[index];
  }
}

}  // namespace

Vector normalize_keys(const Vector& keys) {
  switch (keys.type_id) {
    case TypeId::kFloat32:
    case TypeId::kFloat64:
      return map_values<double>(keys, [](double value) {
        if (std::isnan(value)) return std::numeric_limits<double>::quiet_NaN();
        return value == 0 ? 0.0 : value;
      });
    case TypeId::kInterval:
      return map_values<Int128>(keys, get_interval_span);
    case TypeId::kBpchar:
      return map_values<std::string_view>(keys, trim_padding);
    case TypeId::kNumeric:
      return map_values<std::string_view>(*convert_numeric(keys, PhysicalType::kString, 0),
                                          trim_fraction);
    default:
      return keys;
  }
}

void hash_keys(std::span<const Vector> key_columns, std::span<uint64_t> hashes) {
  if (key_columns.empty()) {
    std::ranges::fill(hashes, 0);
    return;
  }
  hash_column(key_columns.front(), hashes.data());
  const uint32_t row_count = key_columns.front().row_count;
  for (const Vector& column : key_columns.subspan(1)) {
    const std::shared_ptr<uint64_t[]> column_hashes = allocate_array<uint64_t>(row_count);
    hash_column(column, column_hashes.get());
    combine_hashes(column_hashes.get(), row_count, hashes.data());
  }
}

}  // namespace mpp
