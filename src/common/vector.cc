#include "common/vector.h"

#include <algorithm>
#include <cstring>
#include <limits>

#include "common/decimal.h"
#include "common/memory_pool.h"
#include "common/min_and_max.h"
#include "common/simd.h"
#include "common/vector_builder.h"

namespace mpp {
namespace {

template <typename T>
std::shared_ptr<T[]> gather_array(const T* source, std::span<const uint32_t> indexes) {
  if (source == nullptr) return nullptr;
  std::shared_ptr<T[]> result = allocate_array<T>(indexes.size());
  T* __restrict output = result.get();
#pragma GCC unroll 4
  for (size_t index = 0; index < indexes.size(); ++index) output[index] = source[indexes[index]];
  return result;
}

template <typename T>
std::shared_ptr<T[]> repeat_element(const T* source, uint32_t count) {
  if (source == nullptr) return nullptr;
  std::shared_ptr<T[]> result = allocate_array<T>(count);
  std::fill_n(result.get(), count, *source);
  return result;
}

// Returns `source` with each of its value, NULL and display scale arrays replaced.
template <typename Transform>
Vector transform_arrays(const Vector& source, uint32_t row_count, Transform transform) {
  Vector result{.type_id = source.type_id,
                .physical_type = source.physical_type,
                .scale = source.scale,
                .row_count = row_count,
                .nulls = transform(source.nulls.get()),
                .display_scales = transform(source.display_scales.get()),
                .string_owner = source.string_owner,
                .range = source.range};
  visit_physical_type(source.physical_type,
                      [&]<typename T>() { result.values = transform(source.get_values<T>()); });
  return result;
}

template <typename T>
void advance_array(std::shared_ptr<T[]>& array, uint32_t offset) {
  if (array) array = std::shared_ptr<T[]>(array, array.get() + offset);
}

size_t get_element_size(PhysicalType physical_type) {
  return visit_physical_type(physical_type, []<typename T>() { return sizeof(T); });
}

// Returns min > max if all rows are NULL.
MPP_VECTORIZED IntegerRange compute_non_null_bounds(const int64_t* values, const uint8_t* nulls,
                                                    size_t count) {
  constexpr int64_t kLowest = std::numeric_limits<int64_t>::min();
  constexpr int64_t kHighest = std::numeric_limits<int64_t>::max();
  int64_t min = kHighest;
  int64_t max = kLowest;
  if (nulls == nullptr && count > 0) return find_min_and_max(values, count);
  for (size_t index = 0; index < count; ++index) {
    const int64_t value = values[index];
    const bool is_null = nulls != nullptr && nulls[index] != 0;
    min = std::min(min, is_null ? kHighest : value);
    max = std::max(max, is_null ? kLowest : value);
  }
  return {min, max};
}

}  // namespace

std::shared_ptr<void> allocate_bytes(size_t byte_count) {
  struct alignas(kCacheLineBytes) CacheLine {
    std::byte bytes[kCacheLineBytes];
  };
  return std::allocate_shared_for_overwrite<CacheLine[]>(
      PoolAllocator<CacheLine>(),
      (byte_count + kArrayPaddingBytes + kCacheLineBytes - 1) / kCacheLineBytes);
}

bool Vector::is_null(uint32_t row_index) const {
  if (layout == Layout::kDictionary) return dictionary->is_null(codes[row_index]);
  return nulls && nulls[layout == Layout::kConstant ? 0 : row_index] != 0;
}

Value Vector::get_value(uint32_t row_index) const {
  if (layout == Layout::kDictionary) return dictionary->get_value(codes[row_index]);
  if (is_null(row_index)) return {};
  if (layout == Layout::kConstant) row_index = 0;
  if (physical_type == PhysicalType::kString) {
    return std::string(get_values<std::string_view>()[row_index]);
  }
  if (type_id == TypeId::kNumeric) return format_decimal(get_decimal(*this, row_index));
  if (physical_type == PhysicalType::kInt64) return get_values<int64_t>()[row_index];
  if (physical_type == PhysicalType::kInt128) return get_values<Int128>()[row_index];
  return get_values<double>()[row_index];
}

size_t Vector::get_byte_count() const {
  if (layout == Layout::kConstant) {
    const bool is_string = physical_type == PhysicalType::kString;
    return sizeof(Vector) + (is_string ? get_values<std::string_view>()->size() : 0);
  }
  // A dictionary is shared between batches, so each counts only the share that it can refer to.
  if (layout == Layout::kDictionary) {
    const uint32_t share = std::min(row_count, dictionary->row_count);
    return row_count * sizeof(uint32_t) + slice_rows(*dictionary, 0, share).get_byte_count();
  }
  size_t byte_count = row_count * (get_element_size(physical_type) + !!nulls + !!display_scales);
  if (physical_type == PhysicalType::kString) {
    for (const auto text : std::span(get_values<std::string_view>(), row_count)) {
      byte_count += text.size();
    }
  }
  return byte_count;
}

size_t Batch::get_byte_count() const {
  size_t byte_count = 0;
  for (const Vector& column : columns) byte_count += column.get_byte_count();
  return byte_count;
}

Vector make_flat_vector(TypeId type_id, PhysicalType physical_type, uint32_t row_count) {
  return {.type_id = type_id,
          .physical_type = physical_type,
          .row_count = row_count,
          .values = allocate_bytes(row_count * get_element_size(physical_type))};
}

Vector make_constant_vector(TypeId type_id, const Value& value, uint32_t row_count) {
  Vector vector = make_vector(type_id, std::span(&value, 1));
  vector.layout = Layout::kConstant;
  vector.row_count = row_count;
  return vector;
}

Vector make_dictionary_vector(std::shared_ptr<const Vector> dictionary,
                              std::shared_ptr<uint32_t[]> codes, uint32_t row_count) {
  return {.type_id = dictionary->type_id,
          .physical_type = dictionary->physical_type,
          .layout = Layout::kDictionary,
          .scale = dictionary->scale,
          .row_count = row_count,
          .range = dictionary->range,
          .codes = std::move(codes),
          .dictionary = std::move(dictionary)};
}

Vector make_vector(TypeId type_id, std::span<const Value> values) {
  VectorBuilder builder(type_id);
  for (const Value& value : values) builder.append_value(value);
  return builder.finish();
}

Vector flatten_vector(const Vector& vector) {
  if (vector.layout == Layout::kFlat) return vector;
  if (vector.layout == Layout::kDictionary) {
    return select_rows(*vector.dictionary, std::span(vector.codes.get(), vector.row_count));
  }
  return transform_arrays(vector, vector.row_count, [&](const auto* array) {
    return repeat_element(array, vector.row_count);
  });
}

Vector select_rows(const Vector& vector, std::span<const uint32_t> row_indexes) {
  const auto row_count = static_cast<uint32_t>(row_indexes.size());
  if (vector.layout == Layout::kConstant) return slice_rows(vector, 0, row_count);
  if (vector.layout == Layout::kDictionary) {
    return make_dictionary_vector(vector.dictionary, gather_array(vector.codes.get(), row_indexes),
                                  row_count);
  }
  return transform_arrays(vector, row_count,
                          [&](const auto* array) { return gather_array(array, row_indexes); });
}

Batch select_rows(const Batch& batch, std::span<const uint32_t> row_indexes) {
  Batch result{.row_count = static_cast<uint32_t>(row_indexes.size())};
  result.columns.reserve(batch.columns.size());
  for (const Vector& column : batch.columns) {
    result.columns.push_back(select_rows(column, row_indexes));
  }
  return result;
}

Vector slice_rows(const Vector& vector, uint32_t offset, uint32_t row_count) {
  Vector result = vector;
  result.row_count = row_count;
  if (vector.layout == Layout::kConstant || offset == 0) return result;
  advance_array(result.codes, offset);
  advance_array(result.nulls, offset);
  advance_array(result.display_scales, offset);
  if (vector.layout == Layout::kFlat) {
    result.values = {vector.values,
                     vector.get_values<char>() + offset * get_element_size(vector.physical_type)};
  }
  return result;
}

Batch slice_rows(const Batch& batch, uint32_t offset, uint32_t row_count) {
  Batch result{.row_count = row_count};
  result.columns.reserve(batch.columns.size());
  for (const Vector& column : batch.columns) {
    result.columns.push_back(slice_rows(column, offset, row_count));
  }
  return result;
}

std::optional<IntegerRange> compute_range(const Vector& vector) {
  if (vector.layout == Layout::kDictionary) return compute_range(flatten_vector(vector));
  const uint32_t count =
      vector.layout == Layout::kConstant ? std::min(vector.row_count, 1U) : vector.row_count;
  const IntegerRange range =
      compute_non_null_bounds(vector.get_values<int64_t>(), vector.nulls.get(), count);
  return range.min <= range.max ? std::optional(range) : std::nullopt;
}

}  // namespace mpp
