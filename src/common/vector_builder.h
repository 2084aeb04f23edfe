#pragma once

#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "common/string_arena.h"
#include "common/vector.h"

namespace mpp {

// Accumulates rows into one flat vector that owns its strings. Numeric rows of different scales or
// representations are widened as needed, and keep their display scales.
class VectorBuilder {
 public:
  explicit VectorBuilder(TypeId type_id);

  void reserve_rows(size_t additional_row_count);
  void append_null();
  // Precondition for these four: the type is not kNumeric, and has the matching physical type.
  void append_int64(int64_t value);
  void append_int128(Int128 value);
  void append_double(double value);
  void append_string(std::string_view value);
  // Appends the numeric `unscaled` / 10^scale, with display scale `scale`.
  void append_decimal(Int128 unscaled, int scale);
  // Precondition: `text` is in PostgreSQL's numeric output format.
  void append_numeric_text(std::string_view text);
  void append_value(const Value& value);
  void append_row(const Vector& source, uint32_t row_index);
  void append_vector(const Vector& source);

  [[nodiscard]] uint32_t get_row_count() const { return vector_.row_count; }
  [[nodiscard]] size_t get_byte_count() const;
  // Returns the rows, with a tight `range` if they are kInt64, and resets the builder.
  Vector finish();

 private:
  template <typename T>
  void push_value(T value);
  void allocate_nulls();
  bool append_rescaled(Int128 unscaled, int scale);
  void append_flat(const Vector& source);
  Vector align_numeric(Vector source);

  Vector vector_;
  uint32_t capacity_ = 0;
  std::shared_ptr<StringArena> arena_;
};

class BatchBuilder {
 public:
  explicit BatchBuilder(std::span<const TypeId> type_ids);

  void append_batch(const Batch& batch);
  // For row-wise input: append one value to every column, then call end_row().
  VectorBuilder& get_column(size_t column_index) { return columns_[column_index]; }
  void end_row() { ++row_count_; }

  [[nodiscard]] uint32_t get_row_count() const { return row_count_; }
  [[nodiscard]] size_t get_byte_count() const;
  Batch finish();

 private:
  std::vector<VectorBuilder> columns_;
  uint32_t row_count_ = 0;
};

// Precondition: `batches` is not empty.
Batch concatenate_batches(std::span<const Batch> batches);

}  // namespace mpp
