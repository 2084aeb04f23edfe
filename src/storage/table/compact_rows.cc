#include "storage/table/compact_rows.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <functional>
#include <numeric>
#include <ranges>
#include <utility>

#include "common/integer_range.h"
#include "common/memory_headroom.h"
#include "common/prefetch.h"
#include "common/simd.h"
#include "common/string_views.h"
#include "common/vector_builder.h"

namespace mpp {
namespace {

constexpr uint32_t kPrefetchDistance = 24;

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
    : type_ids_(type_ids.begin(), type_ids.end()),
      pieces_(type_ids.size()),
      dictionary_uses_(type_ids.size()) {}

char* CompactRows::allocate(size_t byte_count) {
  constexpr size_t kAlignment = alignof(Int128);
  if (auto& arrays = arenas_->heap_arrays) {
    static_assert(__STDCPP_DEFAULT_NEW_ALIGNMENT__ >= kAlignment);
    check_memory_headroom(byte_count);
    return arrays->emplace_back(std::make_unique_for_overwrite<char[]>(byte_count)).get();
  }
  char* bytes = arenas_->own.allocate(byte_count + kAlignment);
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
        prefetch_string(values[std::min(row + kPrefetchDistance, row_count - 1)]);
        cursor = copy_string_bytes({values[row].data(), lengths[row]}, cursor);
      }
    } else {
      piece.bytes = reinterpret_cast<const char*>(copy_array(values.data(), row_count));
    }
  });
  return piece;
}

CompactRows::Piece CompactRows::store_vector(const Vector& vector, size_t column_index) {
  const size_t byte_count = count_flat_bytes(vector);
  byte_count_ += byte_count;
  DictionaryUse& use = dictionary_uses_[column_index];
  if (vector.dictionary != use.dictionary.lock() || !vector.dictionary) use = {vector.dictionary};
  if (!vector.dictionary) return store_flat_vector(flatten_vector(vector));
  use.row_count += vector.row_count;
  use.byte_count += byte_count;
  // A dictionary is stored once, when its rows have cost as much as it does. Only strings are read
  // without loading it again for each piece.
  const Vector& dictionary = *vector.dictionary;
  const bool is_string = get_physical_type(vector.type_id) == PhysicalType::kString;
  if (!use.is_stored && (is_string ? use.row_count < dictionary.row_count ||
                                         use.byte_count < dictionary.get_byte_count()
                                   : vector.row_count < 2 * dictionary.row_count)) {
    return store_flat_vector(flatten_vector(vector));
  }
  Piece piece = use.is_stored ? pieces_[column_index].back() : store_flat_vector(dictionary);
  piece.repeats_dictionary = std::exchange(use.is_stored, is_string);
  piece.code_count = vector.row_count;
  piece.codes = narrow_integers<uint32_t>({vector.codes.get(), vector.row_count},
                                          {0, dictionary.row_count - 1});
  return piece;
}

struct CompactRows::PreparedColumns {
  // By column; nullopt if it has a dictionary.
  std::vector<std::optional<Piece>> pieces;
  std::shared_ptr<const Arenas> arenas;
  size_t flat_byte_count = 0;
};

std::shared_ptr<const CompactRows::PreparedColumns> CompactRows::prepare_columns(
    const Batch& batch) {
  CompactRows storage(std::span<const TypeId>{});
  storage.arenas_->heap_arrays.emplace();
  PreparedColumns prepared{.arenas = storage.arenas_};
  for (const Vector& column : batch.columns) {
    std::optional<Piece>& piece = prepared.pieces.emplace_back();
    if (column.dictionary) continue;
    const Vector flat = flatten_vector(column);
    piece = storage.store_flat_vector(flat);
    prepared.flat_byte_count += flat.get_byte_count();
  }
  return std::make_shared<const PreparedColumns>(std::move(prepared));
}

void CompactRows::append_batch(const Batch& batch, const PreparedColumns* prepared) {
  if (batch.row_count == 0) return;
  if (prepared != nullptr) {
    arenas_->adopted.push_back(prepared->arenas);
    byte_count_ += prepared->flat_byte_count;
  }
  for (size_t index = 0; index < pieces_.size(); ++index) {
    const std::optional<Piece> piece = prepared != nullptr && index < prepared->pieces.size()
                                           ? prepared->pieces[index]
                                           : std::nullopt;
    if (piece) dictionary_uses_[index] = {};
    pieces_[index].push_back(piece ? *piece : store_vector(batch.columns[index], index));
  }
  byte_count_ += pieces_.size() * sizeof(Piece);
  row_count_ += batch.row_count;
}

void CompactRows::load_strings(const Piece& piece, std::string_view* strings) {
  const auto lengths = widen_integers<uint32_t>(piece.integers, piece.row_count);
  const char* cursor = piece.bytes;
  for (const uint32_t length : std::span(lengths.get(), piece.row_count)) {
    *strings++ = {cursor, length};
    cursor += length;
  }
}

// The result is valid for as long as this object.
Vector CompactRows::load_values(const Piece& piece, TypeId type_id) const {
  const auto borrow = [this]<typename T>(const T* array) {
    return array == nullptr ? nullptr : std::shared_ptr<T[]>(arenas_, const_cast<T*>(array));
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
    flat.values = allocate_array<std::string_view>(piece.row_count);
    load_strings(piece, flat.get_values<std::string_view>());
  } else {
    flat.values = borrow(piece.bytes);
  }
  return flat;
}

Vector CompactRows::read_strings(std::span<const Piece> pieces, TypeId type_id) const {
  auto new_pieces = std::views::filter(pieces, std::not_fn(&Piece::repeats_dictionary));
  uint32_t value_count = 0;
  for (const Piece& piece : new_pieces) value_count += piece.row_count;
  Vector values = make_flat_vector(type_id, value_count);
  uint32_t offset = 0;
  for (const Piece& piece : new_pieces) {
    load_strings(piece, values.get_values<std::string_view>() + offset);
    if (piece.nulls != nullptr && !values.nulls) {
      values.nulls = allocate_array<uint8_t>(value_count);
      std::fill_n(values.nulls.get(), value_count, 0);
    }
    if (piece.nulls != nullptr) std::copy_n(piece.nulls, piece.row_count, &values.nulls[offset]);
    offset += piece.row_count;
  }
  values.string_owner = arenas_;
  if (std::ranges::count(pieces, 0U, &Piece::code_count) == std::ssize(pieces)) return values;
  std::shared_ptr<uint32_t[]> codes = allocate_array<uint32_t>(row_count_);
  uint32_t* output = codes.get();
  uint32_t end_entry = 0;
  for (const Piece& piece : pieces) {
    if (!piece.repeats_dictionary) end_entry += piece.row_count;
    if (piece.code_count == 0) {
      std::iota(output, output + piece.row_count, end_entry - piece.row_count);
      output += piece.row_count;
      continue;
    }
    NarrowIntegers shifted = piece.codes;
    shifted.base += end_entry - piece.row_count;
    output = std::copy_n(widen_integers<uint32_t>(shifted, piece.code_count).get(),
                         piece.code_count, output);
  }
  return make_dictionary_vector(std::make_shared<Vector>(std::move(values)), std::move(codes),
                                row_count_);
}

Vector CompactRows::read_column(size_t column_index) const {
  const TypeId type_id = type_ids_[column_index];
  const std::vector<Piece>& pieces = pieces_[column_index];
  // A VectorBuilder would copy the bytes of the strings.
  if (get_physical_type(type_id) == PhysicalType::kString && !pieces.empty()) {
    return read_strings(pieces, type_id);
  }
  VectorBuilder builder(type_id);
  for (const Piece& piece : pieces) {
    Vector values = load_values(piece, type_id);
    if (piece.code_count > 0) {
      values = select_rows(values, {widen_integers<uint32_t>(piece.codes, piece.code_count).get(),
                                    piece.code_count});
    }
    builder.append_vector(values);
    // Only now, because a numeric's first piece sets the scale and drops the capacity.
    builder.reserve_rows(row_count_ - builder.get_row_count());
  }
  return builder.finish();
}

}  // namespace mpp
