#include "common/vector_builder.h"

#include <algorithm>
#include <bit>
#include <cstring>

#include "common/decimal.h"
#include "common/error.h"
#include "common/prefetch.h"

namespace mpp {
namespace {

constexpr size_t kMaxRowCount = UINT32_MAX;
constexpr uint32_t kPrefetchDistance = 16;

template <typename T>
std::shared_ptr<T[]> grow_array(const T* array, size_t count, size_t capacity) {
  std::shared_ptr<T[]> result = allocate_array<T>(capacity);
  std::copy_n(array, count, result.get());
  return result;
}

// Copies `count` bytes of `source`, or repeats `absent_value` if it is null.
void copy_or_fill(const uint8_t* source, uint8_t absent_value, size_t count, uint8_t* output) {
  if (source != nullptr) {
    std::copy_n(source, count, output);
  } else {
    std::fill_n(output, count, absent_value);
  }
}

}  // namespace

VectorBuilder::VectorBuilder(TypeId type_id)
    : vector_{.type_id = type_id, .physical_type = get_physical_type(type_id)} {}

void VectorBuilder::reserve_rows(size_t additional_row_count) {
  const size_t count = vector_.row_count;
  if (count + additional_row_count <= capacity_ && vector_.values) return;
  if (count + additional_row_count > kMaxRowCount) {
    throw_error(sqlstate::kProgramLimitExceeded, "a column exceeds {} rows in memory",
                kMaxRowCount);
  }
  // Arrays that grow take the same sizes in every query, so the memory pool has them.
  const size_t needed_count = count + additional_row_count;
  capacity_ =
      std::min(needed_count > 2 * count ? needed_count : std::bit_ceil(needed_count), kMaxRowCount);
  visit_physical_type(vector_.physical_type, [&]<typename T>() {
    vector_.values = grow_array(vector_.get_values<T>(), count, capacity_);
  });
  for (auto* array : {&vector_.nulls, &vector_.display_scales}) {
    if (*array) *array = grow_array(array->get(), count, capacity_);
  }
}

void VectorBuilder::allocate_nulls() {
  if (vector_.nulls) return;
  vector_.nulls = allocate_array<uint8_t>(capacity_);
  std::fill_n(vector_.nulls.get(), vector_.row_count, 0);
}

template <typename T>
void VectorBuilder::push_value(T value) {
  if (vector_.row_count == capacity_) reserve_rows(1);
  const uint32_t row_index = vector_.row_count++;
  vector_.get_values<T>()[row_index] = value;
  if (vector_.nulls) vector_.nulls[row_index] = 0;
  if (vector_.display_scales) vector_.display_scales[row_index] = vector_.scale;
}

void VectorBuilder::append_null() {
  if (vector_.physical_type == PhysicalType::kString) {
    push_value<std::string_view>(vector_.type_id == TypeId::kNumeric ? "0" : "");
  } else {
    visit_physical_type(vector_.physical_type, [&]<typename T>() { push_value(T{}); });
  }
  allocate_nulls();
  vector_.nulls[vector_.row_count - 1] = 1;
}

void VectorBuilder::append_int64(int64_t value) { push_value(value); }
void VectorBuilder::append_int128(Int128 value) { push_value(value); }
void VectorBuilder::append_double(double value) { push_value(value); }

void VectorBuilder::append_string(std::string_view value) {
  if (!arena_) arena_ = std::make_shared<StringArena>();
  push_value(arena_->copy_string(value));
}

void VectorBuilder::append_decimal(Int128 unscaled, int scale) {
  const bool is_int64 = unscaled == static_cast<int64_t>(unscaled);
  if (scale == vector_.scale && is_int64 && vector_.physical_type == PhysicalType::kInt64) {
    push_value(static_cast<int64_t>(unscaled));
    return;
  }
  const Int128 limit = get_power_of_ten(kMaxDecimalDigits);
  if (vector_.physical_type == PhysicalType::kString || scale > kMaxDecimalDigits ||
      unscaled >= limit || unscaled <= -limit) {
    append_numeric_text(format_decimal({unscaled, scale}));
  } else if (scale == vector_.scale && vector_.physical_type == PhysicalType::kInt128) {
    push_value(unscaled);
  } else if (!append_rescaled(unscaled, scale)) {
    auto narrow = static_cast<int64_t>(unscaled);
    void* value = is_int64 ? static_cast<void*>(&narrow) : &unscaled;
    append_flat({.type_id = TypeId::kNumeric,
                 .physical_type = is_int64 ? PhysicalType::kInt64 : PhysicalType::kInt128,
                 .scale = static_cast<uint8_t>(scale),
                 .row_count = 1,
                 .values = {std::shared_ptr<void>(), value}});
  }
}

// Returns false, with nothing appended, if the stored rows must be widened to hold the value.
bool VectorBuilder::append_rescaled(Int128 unscaled, int scale) {
  const Int128 limit = get_power_of_ten(kMaxDecimalDigits);
  if (scale >= vector_.scale ||
      __builtin_mul_overflow(unscaled, get_power_of_ten(vector_.scale - scale), &unscaled)) {
    return false;
  }
  if (vector_.physical_type == PhysicalType::kInt128 && unscaled < limit && unscaled > -limit) {
    push_value(unscaled);
  } else if (vector_.physical_type == PhysicalType::kInt64 &&
             unscaled == static_cast<int64_t>(unscaled)) {
    push_value(static_cast<int64_t>(unscaled));
  } else {
    return false;
  }
  if (!vector_.display_scales) {
    vector_.display_scales = allocate_array<uint8_t>(capacity_);
    std::fill_n(vector_.display_scales.get(), vector_.row_count, vector_.scale);
  }
  vector_.display_scales[vector_.row_count - 1] = scale;
  return true;
}

void VectorBuilder::append_numeric_text(std::string_view text) {
  if (vector_.physical_type == PhysicalType::kString) {
    append_string(text);
  } else if (const std::optional<Decimal> decimal = parse_decimal(text)) {
    append_decimal(decimal->unscaled, decimal->scale);
  } else {
    append_flat({.type_id = TypeId::kNumeric,
                 .physical_type = PhysicalType::kString,
                 .row_count = 1,
                 .values = {std::shared_ptr<void>(), &text}});
  }
}

void VectorBuilder::append_value(const Value& value) {
  if (is_null(value)) return append_null();
  if (vector_.type_id == TypeId::kNumeric) return append_numeric_text(std::get<std::string>(value));
  visit_physical_type(vector_.physical_type, [&]<typename T>() {
    if constexpr (std::is_same_v<T, std::string_view>) {
      append_string(std::get<std::string>(value));
    } else {
      push_value(std::get<T>(value));
    }
  });
}

void VectorBuilder::append_row(const Vector& source, uint32_t row_index) {
  if (source.layout == Layout::kDictionary) {
    return append_row(*source.dictionary, source.codes[row_index]);
  }
  if (source.layout == Layout::kConstant) row_index = 0;
  if (source.is_null(row_index)) return append_null();
  if (source.physical_type == PhysicalType::kString) {
    const std::string_view text = source.get_values<std::string_view>()[row_index];
    return vector_.type_id == TypeId::kNumeric ? append_numeric_text(text) : append_string(text);
  }
  if (vector_.type_id == TypeId::kNumeric) {
    const Decimal decimal = get_decimal(source, row_index);
    return append_decimal(decimal.unscaled, decimal.scale);
  }
  visit_physical_type(source.physical_type,
                      [&]<typename T>() { push_value(source.get_values<T>()[row_index]); });
}

void VectorBuilder::append_vector(const Vector& source) {
  if (source.row_count > 0) append_flat(flatten_vector(source));
}

// Brings the stored rows and `source` to one representation, and returns the converted source.
Vector VectorBuilder::align_numeric(Vector source) {
  Vector stored = vector_;
  unify_numerics(stored, source);
  if (stored.physical_type == vector_.physical_type && stored.scale == vector_.scale) return source;
  vector_ = {
      .type_id = TypeId::kNumeric, .physical_type = stored.physical_type, .scale = stored.scale};
  capacity_ = 0;
  append_vector(stored);
  return source;
}

void VectorBuilder::append_flat(const Vector& source) {
  if (source.physical_type != vector_.physical_type || source.scale != vector_.scale) {
    if (vector_.type_id != TypeId::kNumeric || source.type_id != TypeId::kNumeric) {
      throw_error(sqlstate::kInternalError, "cannot append a vector of type {} to one of type {}",
                  static_cast<int>(source.type_id), static_cast<int>(vector_.type_id));
    }
    return append_flat(align_numeric(source));
  }
  const uint32_t offset = vector_.row_count;
  const uint32_t count = source.row_count;
  reserve_rows(count);
  visit_physical_type(source.physical_type, [&]<typename T>() {
    std::copy_n(source.get_values<T>(), count, vector_.get_values<T>() + offset);
  });
  if (source.physical_type == PhysicalType::kString) {
    if (!arena_) arena_ = std::make_shared<StringArena>();
    std::string_view* strings = vector_.get_values<std::string_view>() + offset;
    for (uint32_t index = 0; index < count; ++index) {
      prefetch_string(strings[std::min(index + kPrefetchDistance, count - 1)]);
      strings[index] = arena_->copy_string(strings[index]);
    }
  }
  if (source.nulls) allocate_nulls();
  if (vector_.nulls) copy_or_fill(source.nulls.get(), 0, count, vector_.nulls.get() + offset);
  if (source.display_scales && !vector_.display_scales) {
    vector_.display_scales = allocate_array<uint8_t>(capacity_);
    std::fill_n(vector_.display_scales.get(), offset, vector_.scale);
  }
  if (vector_.display_scales) {
    copy_or_fill(source.display_scales.get(), source.scale, count,
                 vector_.display_scales.get() + offset);
  }
  vector_.row_count += count;
}

size_t VectorBuilder::get_byte_count() const {
  const size_t element_size =
      visit_physical_type(vector_.physical_type, []<typename T>() { return sizeof(T); });
  return vector_.row_count * (element_size + !!vector_.nulls + !!vector_.display_scales) +
         (arena_ ? arena_->get_byte_count() : 0);
}

Vector VectorBuilder::finish() {
  reserve_rows(0);
  Vector result = std::move(vector_);
  result.string_owner = std::move(arena_);
  *this = VectorBuilder(result.type_id);
  const uint32_t row_count = result.row_count;
  if (result.nulls && std::memchr(result.nulls.get(), 1, row_count) == nullptr)
    result.nulls.reset();
  if (result.display_scales) {
    bool is_uniform = true;
    for (uint32_t row_index = 0; row_index < row_count && is_uniform; ++row_index) {
      is_uniform = result.display_scales[row_index] == result.scale || result.is_null(row_index);
    }
    if (is_uniform) result.display_scales.reset();
  }
  if (result.physical_type == PhysicalType::kInt64) {
    result.range = compute_range(result).value_or(IntegerRange{});
    auto* values = result.get_values<int64_t>();
    for (uint32_t row_index = 0; result.nulls && row_index < row_count; ++row_index) {
      values[row_index] = result.nulls[row_index] != 0 ? result.range->min : values[row_index];
    }
  }
  return result;
}

BatchBuilder::BatchBuilder(std::span<const TypeId> type_ids)
    : columns_(type_ids.begin(), type_ids.end()) {}

void BatchBuilder::append_batch(const Batch& batch) {
  if (batch.row_count == 0) return;
  for (size_t index = 0; index < columns_.size(); ++index) {
    columns_[index].append_vector(batch.columns[index]);
  }
  row_count_ += batch.row_count;
}

size_t BatchBuilder::get_byte_count() const {
  size_t byte_count = 0;
  for (const VectorBuilder& column : columns_) byte_count += column.get_byte_count();
  return byte_count;
}

Batch BatchBuilder::finish() {
  Batch batch{.row_count = std::exchange(row_count_, 0)};
  for (VectorBuilder& column : columns_) batch.columns.push_back(column.finish());
  return batch;
}

Batch concatenate_batches(std::span<const Batch> batches) {
  Batch result;
  for (const Batch& batch : batches) result.row_count += batch.row_count;
  for (size_t index = 0; index < batches.front().columns.size(); ++index) {
    VectorBuilder builder(batches.front().columns[index].type_id);
    builder.reserve_rows(result.row_count);
    for (const Batch& batch : batches) builder.append_vector(batch.columns[index]);
    result.columns.push_back(builder.finish());
  }
  return result;
}

}  // namespace mpp
