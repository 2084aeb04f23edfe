#include "storage/encoding/column_collector.h"

#include <algorithm>
#include <utility>

#include "common/vector_builder.h"
#include "storage/encoding/order_key.h"

namespace mpp {
namespace {

uint8_t* ensure_bytes(std::shared_ptr<uint8_t[]>& bytes, uint32_t capacity, uint8_t default_byte) {
  if (!bytes) {
    bytes = allocate_array<uint8_t>(capacity);
    std::fill_n(bytes.get(), capacity, default_byte);
  }
  return bytes.get();
}

}  // namespace

void ColumnCollector::finish_piece() {
  if (piece_.row_count > 0) finished_pieces_.push_back(std::move(piece_));
  piece_ = {};
  string_owner_ = nullptr;
}

void* ColumnCollector::append_rows(PhysicalType physical_type, uint8_t scale, uint32_t row_count) {
  if (piece_.dictionary) append_vector(std::exchange(piece_, {}));
  if (piece_.row_count == 0 || piece_.physical_type != physical_type || piece_.scale != scale) {
    finish_piece();
    piece_ = make_flat_vector(type_id_, physical_type, capacity_);
    piece_.scale = scale;
    piece_.row_count = 0;
  }
  first_new_row_ = piece_.row_count;
  piece_.row_count += row_count;
  return visit_physical_type(physical_type, [&]<typename T>() -> void* {
    return piece_.get_values<T>() + first_new_row_;
  });
}

uint8_t* ColumnCollector::get_nulls() {
  return ensure_bytes(piece_.nulls, capacity_, 0) + first_new_row_;
}

uint8_t* ColumnCollector::get_display_scales() {
  return ensure_bytes(piece_.display_scales, capacity_, piece_.scale) + first_new_row_;
}

void ColumnCollector::add_range(IntegerRange range) {
  piece_.range = piece_.range ? unite_ranges(*piece_.range, range) : range;
}

StringArena& ColumnCollector::retain_strings(const std::shared_ptr<const void>& source) {
  if (!string_owner_) piece_.string_owner = string_owner_ = std::make_shared<StringOwner>();
  auto& sources = string_owner_->sources;
  if (sources.empty() || sources.back() != source) sources.push_back(source);
  return string_owner_->arena;
}

void ColumnCollector::append_codes(const std::shared_ptr<const Vector>& dictionary,
                                   std::span<const uint32_t> codes) {
  if (piece_.row_count == 0) {
    piece_ = make_dictionary_vector(dictionary, allocate_array<uint32_t>(capacity_), 0);
  }
  if (piece_.dictionary != dictionary) return append_vector(select_rows(*dictionary, codes));
  std::ranges::copy(codes, piece_.codes.get() + piece_.row_count);
  piece_.row_count += codes.size();
}

void ColumnCollector::append_vector(const Vector& vector) {
  const Vector flat = flatten_vector(vector);
  const uint32_t row_count = flat.row_count;
  void* values = append_rows(flat.physical_type, flat.scale, row_count);
  visit_physical_type(flat.physical_type, [&]<typename T>() {
    std::copy_n(flat.get_values<T>(), row_count, static_cast<T*>(values));
  });
  if (flat.nulls) std::copy_n(flat.nulls.get(), row_count, get_nulls());
  if (flat.display_scales) std::copy_n(flat.display_scales.get(), row_count, get_display_scales());
  if (flat.physical_type == PhysicalType::kString) retain_strings(flat.string_owner);
  if (flat.physical_type == PhysicalType::kInt64) {
    const std::span<const int64_t> integers(flat.get_values<int64_t>(), row_count);
    add_range(flat.range ? *flat.range : compute_order_key_bounds(type_id_, integers));
  }
}

Vector ColumnCollector::finish() {
  if (finished_pieces_.empty() && piece_.row_count > 0) {
    string_owner_ = nullptr;
    return std::exchange(piece_, {});
  }
  finish_piece();
  VectorBuilder builder(type_id_);
  for (const Vector& piece : std::exchange(finished_pieces_, {})) builder.append_vector(piece);
  return builder.finish();
}

}  // namespace mpp
