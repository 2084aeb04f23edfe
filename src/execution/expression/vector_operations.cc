#include "execution/expression/vector_operations.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

#include "common/decimal.h"
#include "common/min_and_max.h"

namespace mpp {
namespace {

// For each 8-bit mask, the indexes of its set bits.
constexpr auto kSetBitIndexes = [] {
  std::array<std::array<uint32_t, 8>, 256> table{};
  for (uint32_t bits = 0; bits < 256; ++bits) {
    uint32_t count = 0;
    for (uint32_t index = 0; index < 8; ++index) {
      if ((bits >> index & 1) != 0) table[bits][count++] = index;
    }
  }
  return table;
}();

// Writes up to 8 elements past the returned count.
MPP_VECTORIZED size_t compress_rows(const uint8_t* mask, uint32_t row_count,
                                    uint32_t* output) noexcept {
  using Indexes = uint32_t __attribute__((vector_size(32)));
  size_t count = 0;
  uint32_t row = 0;
  for (; row + 8 <= row_count; row += 8) {
    uint64_t bytes = 0;
    std::memcpy(&bytes, mask + row, sizeof bytes);
    // The product collects the low bit of each byte in its top byte.
    const uint64_t bits = bytes * 0x0102040810204080 >> 56;
    Indexes indexes;
    std::memcpy(&indexes, &kSetBitIndexes[bits], sizeof indexes);
    indexes += row;
    std::memcpy(output + count, &indexes, sizeof indexes);
    count += std::popcount(bits);
  }
  for (; row < row_count; ++row) {
    output[count] = row;
    count += mask[row];
  }
  return count;
}

Mask fill_bytes(uint32_t row_count, uint8_t value) {
  Mask bytes = allocate_array<uint8_t>(row_count);
  std::memset(bytes.get(), value, row_count);
  return bytes;
}

Mask blend_bytes(const uint8_t* mask, uint32_t row_count, const Mask& set_bytes,
                 const Mask& other_bytes) {
  return make_mask(row_count, [mask, set = set_bytes.get(), other = other_bytes.get()](size_t row) {
    const uint8_t set_byte = set[row];
    const uint8_t other_byte = other[row];
    return mask[row] != 0 ? set_byte : other_byte;
  });
}

}  // namespace

Mask get_null_mask(const Vector& vector) {
  if (!vector.may_have_nulls()) return nullptr;
  if (vector.layout == Layout::kFlat) return vector.nulls;
  if (vector.layout == Layout::kConstant) {
    return vector.nulls[0] != 0 ? fill_bytes(vector.row_count, 1) : nullptr;
  }
  return make_mask(vector.row_count,
                   [nulls = vector.dictionary->nulls.get(),
                    codes = vector.codes.get()](size_t row) { return nulls[codes[row]]; });
}

Mask merge_null_masks(std::span<const Vector> vectors) {
  Mask merged;
  for (const Vector& vector : vectors) {
    Mask nulls = get_null_mask(vector);
    if (nulls && merged) {
      merged = make_mask(vector.row_count, [left = merged.get(), right = nulls.get()](size_t row) {
        return left[row] | right[row];
      });
    } else if (nulls) {
      merged = std::move(nulls);
    }
  }
  return merged;
}

Mask get_boolean_mask(const Vector& vector, bool value) {
  const int64_t expected = value ? 1 : 0;
  if (vector.layout == Layout::kConstant) {
    return fill_bytes(vector.row_count,
                      !vector.is_null(0) && *vector.get_values<int64_t>() == expected);
  }
  if (vector.layout == Layout::kDictionary && vector.dictionary->row_count <= vector.row_count) {
    const Mask by_code = get_boolean_mask(*vector.dictionary, value);
    return make_mask(vector.row_count, [table = by_code.get(), codes = vector.codes.get()](
                                           size_t row) { return table[codes[row]]; });
  }
  const Vector flat = decode_dictionary(vector);
  const int64_t* values = flat.get_values<int64_t>();
  if (!flat.nulls) {
    return make_mask(flat.row_count, [=](size_t row) { return values[row] == expected; });
  }
  return make_mask(flat.row_count, [=, nulls = flat.nulls.get()](size_t row) {
    return (values[row] == expected) & (nulls[row] == 0);
  });
}

uint32_t count_set_rows(const uint8_t* mask, uint32_t row_count) {
  return sum_rows<uint32_t>(row_count, [=](size_t row) { return mask[row]; });
}

void collect_set_rows(const uint8_t* mask, uint32_t row_count, std::vector<uint32_t>& row_indexes) {
  row_indexes.resize(count_set_rows(mask, row_count) + 8);
  row_indexes.resize(compress_rows(mask, row_count, row_indexes.data()));
}

IntegerRange compute_bounds(const int64_t* values, size_t count) {
  return find_min_and_max(values, count);
}

IntegerRange compute_bounds(const Vector& vector) {
  if (vector.row_count == 0) return {};
  return find_min_and_max(vector.get_values<int64_t>(),
                          vector.layout == Layout::kConstant ? 1 : vector.row_count);
}

std::shared_ptr<uint8_t[]> expand_display_scales(const Vector& vector) {
  if (vector.display_scales && vector.layout == Layout::kFlat) return vector.display_scales;
  return fill_bytes(vector.row_count,
                    vector.display_scales ? vector.display_scales[0] : vector.scale);
}

std::shared_ptr<const void> share_string_owners(std::span<const Vector> vectors,
                                                std::shared_ptr<const void> other_owner) {
  std::vector<std::shared_ptr<const void>> owners;
  if (other_owner) owners.push_back(std::move(other_owner));
  for (const Vector& vector : vectors) {
    if (vector.string_owner) owners.push_back(vector.string_owner);
  }
  if (owners.size() == 1) return owners.front();
  return std::make_shared<decltype(owners)>(std::move(owners));
}

Vector blend_vectors(const uint8_t* mask, Vector set_rows, Vector other_rows) {
  const uint32_t row_count = set_rows.row_count;
  const uint32_t set_count = count_set_rows(mask, row_count);
  if (set_count == row_count) return set_rows;
  if (set_count == 0) return other_rows;

  std::array inputs{decode_dictionary(std::move(set_rows)),
                    decode_dictionary(std::move(other_rows))};
  auto& [set, other] = inputs;
  if (set.type_id == TypeId::kNumeric) unify_numerics(set, other);
  Vector result = visit_physical_type(set.physical_type, [&]<typename T>() {
    return visit_values<T>(set, [&](auto set_values) {
      return visit_values<T>(other, [&](auto other_values) {
        return generate_vector<T>(set.type_id, row_count, [=](size_t row) {
          const T set_value = set_values[row];
          const T other_value = other_values[row];
          return mask[row] != 0 ? set_value : other_value;
        });
      });
    });
  });
  result.scale = set.scale;
  if (set.range && other.range) {
    result.range = IntegerRange{std::min(set.range->min, other.range->min),
                                std::max(set.range->max, other.range->max)};
  }
  if (set.physical_type == PhysicalType::kString) result.string_owner = share_string_owners(inputs);
  if (set.display_scales || other.display_scales) {
    result.display_scales =
        blend_bytes(mask, row_count, expand_display_scales(set), expand_display_scales(other));
  }
  const Mask set_nulls = get_null_mask(set);
  const Mask other_nulls = get_null_mask(other);
  if (set_nulls || other_nulls) {
    result.nulls = blend_bytes(mask, row_count, set_nulls ? set_nulls : fill_bytes(row_count, 0),
                               other_nulls ? other_nulls : fill_bytes(row_count, 0));
    if (count_set_rows(result.nulls.get(), row_count) == 0) result.nulls = nullptr;
  }
  return result;
}

}  // namespace mpp
