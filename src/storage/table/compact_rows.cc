#include "storage/table/compact_rows.h"

#include <algorithm>
#include <bit>
#include <cstring>

#include "common/integer_range.h"
#include "common/simd.h"
#include "common/vector_builder.h"

namespace mpp {
namespace {

template <typename Function>
void visit_width(uint32_t width, Function function) {
  if (width == 1) return function(uint8_t{});
  if (width == 2) return function(uint16_t{});
  if (width == 4) return function(uint32_t{});
  function(uint64_t{});
}

template <typename Output, typename Input>
MPP_VECTORIZED void add_offset(const Input* __restrict input, size_t count, uint64_t offset,
                               Output* __restrict output) {
  for (size_t index = 0; index < count; ++index) {
    output[index] = static_cast<Output>(static_cast<uint64_t>(input[index]) + offset);
  }
}

template <typename T, typename Narrow>
std::shared_ptr<T[]> widen_integers(const Narrow& integers, size_t count) {
  std::shared_ptr<T[]> values = allocate_array<T>(count);
  if (integers.width == 0) {
    std::fill_n(values.get(), count, static_cast<T>(integers.base));
    return values;
  }
  visit_width(integers.width, [&]<typename Offset>(Offset) {
    add_offset(static_cast<const Offset*>(integers.offsets), count, integers.base, values.get());
  });
  return values;
}

}  // namespace

CompactRows::CompactRows(std::span<const TypeId> type_ids)
    : type_ids_(type_ids.begin(), type_ids.end()), pieces_(type_ids.size()) {}

char* CompactRows::allocate(size_t byte_count) {
  constexpr size_t kAlignment = alignof(Int128);
  char* bytes = arena_->allocate(byte_count + kAlignment);
  return bytes + -reinterpret_cast<uintptr_t>(bytes) % kAlignment;
}

template <typename T>
const T* CompactRows::copy_array(const T* values, size_t count) {
  if (values == nullptr) return nullptr;
  return static_cast<T*>(std::memcpy(allocate(count * sizeof(T)), values, count * sizeof(T)));
}

template <typename T>
CompactRows::NarrowIntegers CompactRows::narrow_integers(std::span<const T> values,
                                                         IntegerRange range) {
  const uint64_t span = get_span(range);
  if (span == 0) return {.base = range.min};
  const uint32_t width = std::bit_ceil(static_cast<uint32_t>(std::bit_width(span) + 7) / 8);
  void* offsets = allocate(values.size() * width);
  visit_width(width, [&]<typename Offset>(Offset) {
    add_offset(values.data(), values.size(), -static_cast<uint64_t>(range.min),
               static_cast<Offset*>(offsets));
  });
  return {range.min, width, offsets};
}

CompactRows::Piece CompactRows::store_flat_vector(const Vector& flat) {
  const uint32_t row_count = flat.row_count;
  Piece piece{row_count, flat.physical_type, flat.scale, copy_array(flat.nulls.get(), row_count),
              copy_array(flat.display_scales.get(), row_count)};
  visit_physical_type(flat.physical_type, [&]<typename T>() {
    const std::span<const T> values(flat.get_values<T>(), row_count);
    if constexpr (std::is_same_v<T, int64_t>) {
      piece.integers = narrow_integers(
          values, flat.range ? *flat.range : compute_range(flat).value_or(IntegerRange()));
    } else if constexpr (std::is_same_v<T, std::string_view>) {
      const std::shared_ptr<uint32_t[]> lengths = allocate_array<uint32_t>(row_count);
      IntegerRange range{INT64_MAX, 0};
      size_t byte_count = 0;
      for (uint32_t row = 0; row < row_count; ++row) {
        const int64_t length = flat.nulls && flat.nulls[row] != 0 ? 0 : std::ssize(values[row]);
        range = {std::min(range.min, length), std::max(range.max, length)};
        byte_count += lengths[row] = length;
      }
      piece.integers = narrow_integers<uint32_t>({lengths.get(), row_count}, range);
      char* cursor = allocate(byte_count);
      piece.bytes = cursor;
      for (uint32_t row = 0; row < row_count; ++row) {
        cursor = std::copy_n(values[row].data(), lengths[row], cursor);
      }
    } else {
      piece.bytes = reinterpret_cast<const char*>(copy_array(values.data(), row_count));
    }
  });
  return piece;
}

CompactRows::Piece CompactRows::store_vector(const Vector& vector) {
  if (vector.layout != Layout::kDictionary || vector.dictionary->row_count > vector.row_count / 2) {
    const Vector flat = flatten_vector(vector);
    byte_count_ += flat.get_byte_count();
    return store_flat_vector(flat);
  }
  const Vector& dictionary = *vector.dictionary;
  Piece piece = store_flat_vector(dictionary);
  piece.code_count = vector.row_count;
  piece.codes = narrow_integers<uint32_t>({vector.codes.get(), vector.row_count},
                                          {0, dictionary.row_count - 1});
  if (dictionary.physical_type != PhysicalType::kString) {
    byte_count_ += dictionary.get_byte_count() / dictionary.row_count * vector.row_count;
    return piece;
  }
  for (const uint32_t code : std::span(vector.codes.get(), vector.row_count)) {
    byte_count_ +=
        sizeof(std::string_view) + dictionary.get_values<std::string_view>()[code].size();
  }
  return piece;
}

void CompactRows::append_batch(const Batch& batch) {
  if (batch.row_count == 0) return;
  for (size_t index = 0; index < pieces_.size(); ++index) {
    pieces_[index].push_back(store_vector(batch.columns[index]));
  }
  byte_count_ += pieces_.size() * sizeof(Piece);
  row_count_ += batch.row_count;
}

// The result is valid for as long as this object.
Vector CompactRows::load_piece(const Piece& piece, TypeId type_id) const {
  const auto borrow = [this]<typename T>(const T* array) {
    return array == nullptr ? nullptr : std::shared_ptr<T[]>(arena_, const_cast<T*>(array));
  };
  Vector flat{.type_id = type_id,
              .physical_type = piece.physical_type,
              .scale = piece.scale,
              .row_count = piece.row_count,
              .nulls = borrow(piece.nulls),
              .display_scales = borrow(piece.display_scales)};
  if (piece.physical_type == PhysicalType::kInt64) {
    flat.values = widen_integers<int64_t>(piece.integers, piece.row_count);
  } else if (piece.physical_type == PhysicalType::kString) {
    const auto lengths = widen_integers<uint32_t>(piece.integers, piece.row_count);
    const auto strings = allocate_array<std::string_view>(piece.row_count);
    const char* cursor = piece.bytes;
    for (uint32_t row = 0; row < piece.row_count; cursor += lengths[row++]) {
      strings[row] = {cursor, lengths[row]};
    }
    flat.values = strings;
  } else {
    flat.values = borrow(piece.bytes);
  }
  if (piece.code_count == 0) return flat;
  return select_rows(
      flat, {widen_integers<uint32_t>(piece.codes, piece.code_count).get(), piece.code_count});
}

Vector CompactRows::read_column(size_t column_index) const {
  const TypeId type_id = type_ids_[column_index];
  const std::vector<Piece>& pieces = pieces_[column_index];
  if (get_physical_type(type_id) != PhysicalType::kString) {
    VectorBuilder builder(type_id);
    for (const Piece& piece : pieces) {
      builder.append_vector(load_piece(piece, type_id));
      // Only now, because a numeric's first piece sets the scale and drops the capacity.
      builder.reserve_rows(row_count_ - builder.get_row_count());
    }
    return builder.finish();
  }
  // A VectorBuilder would copy the bytes of the strings.
  Vector column = make_flat_vector(type_id, row_count_);
  column.string_owner = arena_;
  if (std::ranges::any_of(pieces, [](const Piece& piece) { return piece.nulls != nullptr; })) {
    column.nulls = allocate_array<uint8_t>(row_count_);
    std::fill_n(column.nulls.get(), row_count_, 0);
  }
  uint32_t offset = 0;
  for (const Piece& piece : pieces) {
    const Vector part = load_piece(piece, type_id);
    std::copy_n(part.get_values<std::string_view>(), part.row_count,
                column.get_values<std::string_view>() + offset);
    if (part.nulls) std::copy_n(part.nulls.get(), part.row_count, &column.nulls[offset]);
    offset += part.row_count;
  }
  return column;
}

}  // namespace mpp
