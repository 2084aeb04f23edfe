#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "common/types.h"
#include "common/value.h"

namespace mpp {

// Operators emit about this many rows at a time. Consumers must accept any row count.
inline constexpr uint32_t kBatchRowCount = 2048;

// Kernels may read and write this many bytes past the end of any allocate_array() result.
inline constexpr size_t kArrayPaddingBytes = 128;

// Returns uninitialized, 64-byte aligned memory.
std::shared_ptr<void> allocate_bytes(size_t byte_count);

template <typename T>
std::shared_ptr<T[]> allocate_array(size_t count) {
  return std::static_pointer_cast<T[]>(allocate_bytes(count * sizeof(T)));
}

// Inclusive bounds.
struct IntegerRange {
  int64_t min = 0;
  int64_t max = 0;
};

enum class Layout : uint8_t {
  kFlat,        // Row i is values[i].
  kConstant,    // Every row is values[0]; `nulls` and `display_scales` also have one element.
  kDictionary,  // Row i is row codes[i] of `dictionary`, which also holds the NULLs.
};

// A column of `row_count` values. Copies share their arrays, so a vector is immutable once its
// producer has returned it.
struct Vector {
  TypeId type_id = TypeId::kInt64;
  PhysicalType physical_type = PhysicalType::kInt64;
  Layout layout = Layout::kFlat;
  // kNumeric only. With kInt64 or kInt128, a row is its integer divided by 10^scale. With kString
  // it is text in PostgreSQL's output format, which holds NaN, the infinities and any magnitude.
  uint8_t scale = 0;
  uint32_t row_count = 0;

  std::shared_ptr<void> values;
  // 1 for NULL, else 0; absent if no row is NULL. The value of a NULL row is arbitrary but safe to
  // compute with: it lies within `range`, and a string is readable.
  std::shared_ptr<uint8_t[]> nulls;
  // Scaled kNumeric only: each row's digit count after the decimal point, at most `scale`. Absent
  // if all rows have `scale` digits.
  std::shared_ptr<uint8_t[]> display_scales;
  // Keeps the bytes of kString values alive.
  std::shared_ptr<const void> string_owner;
  // kInt64 only: bounds of all values, if known. They need not be tight.
  std::optional<IntegerRange> range;

  // kDictionary only. `dictionary` is flat, and may hold duplicate and unreferenced rows. Its
  // physical_type, scale and range are repeated in this vector. Producers reuse one dictionary
  // object across batches, so consumers may cache per-code results while they hold the pointer.
  std::shared_ptr<uint32_t[]> codes;
  std::shared_ptr<const Vector> dictionary;

  // Precondition: the layout is kFlat or kConstant, and T matches physical_type.
  template <typename T>
  [[nodiscard]] T* get_values() const {
    return static_cast<T*>(values.get());
  }
  // Row accessors for any layout; too slow for kernels.
  [[nodiscard]] bool is_null(uint32_t row_index) const;
  [[nodiscard]] Value get_value(uint32_t row_index) const;
  [[nodiscard]] bool may_have_nulls() const { return dictionary ? !!dictionary->nulls : !!nulls; }
  // Estimated memory of the rows, including string bytes.
  [[nodiscard]] size_t get_byte_count() const;
};

struct Batch {
  std::vector<Vector> columns;
  // Also set when there are no columns.
  uint32_t row_count = 0;

  [[nodiscard]] size_t get_byte_count() const;
};

// Returns a flat vector with uninitialized values and no NULLs.
Vector make_flat_vector(TypeId type_id, PhysicalType physical_type, uint32_t row_count);
inline Vector make_flat_vector(TypeId type_id, uint32_t row_count) {
  return make_flat_vector(type_id, get_physical_type(type_id), row_count);
}
Vector make_constant_vector(TypeId type_id, const Value& value, uint32_t row_count);
// Precondition: `dictionary` is flat.
Vector make_dictionary_vector(std::shared_ptr<const Vector> dictionary,
                              std::shared_ptr<uint32_t[]> codes, uint32_t row_count);
Vector make_vector(TypeId type_id, std::span<const Value> values);

Vector flatten_vector(const Vector& vector);
// Returns the rows at `row_indexes`, in the layout of the input. String bytes are shared.
Vector select_rows(const Vector& vector, std::span<const uint32_t> row_indexes);
Batch select_rows(const Batch& batch, std::span<const uint32_t> row_indexes);
// Returns rows [offset, offset + row_count) without copying.
Vector slice_rows(const Vector& vector, uint32_t offset, uint32_t row_count);
Batch slice_rows(const Batch& batch, uint32_t offset, uint32_t row_count);

// Returns the tight bounds of the non-NULL rows, or nullopt if there are none.
// Precondition: physical_type is kInt64.
std::optional<IntegerRange> compute_range(const Vector& vector);

}  // namespace mpp
