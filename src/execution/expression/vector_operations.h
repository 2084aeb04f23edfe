#pragma once

// Whole-vector building blocks of the evaluator, the kernels and the accumulators.

#include <memory>
#include <span>
#include <vector>

#include "common/simd.h"
#include "common/vector.h"
#include "execution/expression.h"

namespace mpp {

// One byte per row: 1 or 0.
using Mask = std::shared_ptr<uint8_t[]>;

// Calls `body(row)` for each row, compiled for the CPU's vector instructions. The iterations must
// be independent and must not throw. `body` should capture by value, or stores defeat
// vectorization.
template <typename Body>
MPP_VECTORIZED void for_each_row(size_t row_count, Body body) noexcept {
#pragma GCC ivdep
  for (size_t row = 0; row < row_count; ++row) body(row);
}

// Returns the sum of `term(row)` over all rows, with the same rules as for_each_row().
template <typename Sum, typename Term>
MPP_VECTORIZED Sum sum_rows(size_t row_count, Term term) noexcept {
  Sum sum = 0;
#pragma GCC ivdep
  for (size_t row = 0; row < row_count; ++row) sum += term(row);
  return sum;
}

template <typename Predicate>
Mask make_mask(uint32_t row_count, Predicate predicate) {
  Mask mask = allocate_array<uint8_t>(row_count);
  for_each_row(row_count, [=, output = mask.get()](size_t row) { output[row] = predicate(row); });
  return mask;
}

// Returns a flat vector whose rows are `function(row)`.
template <typename T, typename Function>
Vector generate_vector(TypeId type_id, uint32_t row_count, Function function) {
  constexpr PhysicalType kPhysicalType = std::is_same_v<T, int64_t>  ? PhysicalType::kInt64
                                         : std::is_same_v<T, Int128> ? PhysicalType::kInt128
                                         : std::is_same_v<T, double> ? PhysicalType::kDouble
                                                                     : PhysicalType::kString;
  Vector result = make_flat_vector(type_id, kPhysicalType, row_count);
  for_each_row(row_count,
               [=, output = result.get_values<T>()](size_t row) { output[row] = function(row); });
  if (type_id == TypeId::kBool) result.range = IntegerRange{0, 1};
  return result;
}

template <typename T>
struct RepeatedValue {
  T value;
  T operator[](size_t /*row*/) const { return value; }
};

// Calls `function` with an object whose operator[] returns the value of a row.
// Precondition: the layout is kFlat or kConstant.
template <typename T, typename Function>
decltype(auto) visit_values(const Vector& vector, Function&& function) {
  const T* values = vector.get_values<T>();
  if (vector.layout == Layout::kConstant) return function(RepeatedValue<T>{*values});
  return function(values);
}

// Returns a flat vector of `function(left[row], right[row])`, also for NULL rows, without `nulls`.
template <typename Result, typename T, typename Function>
Vector combine_values(TypeId type_id, const Vector& left, const Vector& right, Function function) {
  return visit_values<T>(left, [&](auto left_values) {
    return visit_values<T>(right, [&](auto right_values) {
      return generate_vector<Result>(type_id, left.row_count, [=](size_t row) {
        return function(left_values[row], right_values[row]);
      });
    });
  });
}

// Returns the 128-bit values that have the low and high words of two kInt64 vectors.
inline Vector combine_words(TypeId type_id, const Vector& low_words, const Vector& high_words) {
  return combine_values<Int128, int64_t>(
      type_id, low_words, high_words,
      [](int64_t low, int64_t high) { return Int128{high} << 64 | static_cast<uint64_t>(low); });
}

// Returns `vector` with the layout kFlat or kConstant.
inline Vector decode_dictionary(Vector vector) {
  if (vector.layout == Layout::kDictionary) return flatten_vector(vector);
  return vector;
}

// Returns the rows that are NULL in `vector`, of any layout, or null if it has no NULL mask.
Mask get_null_mask(const Vector& vector);
// Returns the rows that are NULL in any of `vectors`, or null if none has a NULL mask.
Mask merge_null_masks(std::span<const Vector> vectors);
// Returns the rows in which a kBool vector of any layout equals `value` and is not NULL.
Mask get_boolean_mask(const Vector& vector, bool value);
uint32_t count_set_rows(const uint8_t* mask, uint32_t row_count);
// Replaces `row_indexes` with the ascending indexes of the set rows.
void collect_set_rows(const uint8_t* mask, uint32_t row_count, std::vector<uint32_t>& row_indexes);

// Precondition: `count` > 0.
IntegerRange compute_bounds(const int64_t* values, size_t count);
// Return bounds of a flat or constant kInt64 vector that also hold for the values of NULL rows.
IntegerRange compute_bounds(const Vector& vector);
inline IntegerRange get_bounds(const Vector& vector) {
  return vector.range ? *vector.range : compute_bounds(vector);
}

// Returns one display scale per row. Precondition: `vector` is a scaled, flat or constant kNumeric.
std::shared_ptr<uint8_t[]> expand_display_scales(const Vector& vector);

// Returns an object that keeps the string bytes of all `vectors`, and `other_owner`, alive.
std::shared_ptr<const void> share_string_owners(std::span<const Vector> vectors,
                                                std::shared_ptr<const void> other_owner = nullptr);

// Returns the rows of `set_rows` where `mask` is set, and those of `other_rows` elsewhere.
Vector blend_vectors(const uint8_t* mask, Vector set_rows, Vector other_rows);

}  // namespace mpp
