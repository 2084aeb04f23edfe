#include "execution/aggregate/key_column.h"

#include <algorithm>
#include <bit>

#include "common/decimal.h"
#include "common/hash.h"
#include "common/integer_range.h"

namespace mpp {
namespace {

// Tags of numeric keys. The tag of a scaled value is its scale.
constexpr uint8_t kNullTag = kMaxDecimalDigits + 1;
constexpr uint8_t kInternedTag = kMaxDecimalDigits + 2;

template <typename Integer>
Decimal trim_decimal(Integer unscaled, int scale) {
  for (; scale > 0 && unscaled % 10 == 0; --scale) unscaled /= 10;
  return {unscaled, scale};
}

}  // namespace

bool has_wide_dictionary(const Vector& column) {
  const IntegerRange range = column.range.value_or(IntegerRange{});
  return column.layout == Layout::kDictionary && (column.physical_type == PhysicalType::kInt128 ||
                                                  Int128{range.max} - range.min > UINT32_MAX);
}

KeyColumn::KeyColumn(TypeId type_id, size_t first_part_index)
    : type_id_(type_id),
      first_part_index_(first_part_index),
      is_interned_(get_physical_type(type_id) == PhysicalType::kString) {
  if (is_interned_ || type_id == TypeId::kNumeric) {
    encoder_ = std::make_unique<KeyEncoder>(type_id);
  }
  if (is_float(type_id) || type_id == TypeId::kNumeric || type_id == TypeId::kInterval ||
      type_id == TypeId::kBpchar) {
    representative_builder_.emplace(type_id);
  }
}

size_t KeyColumn::get_part_count() const {
  const PhysicalType physical_type = get_physical_type(type_id_);
  if (physical_type == PhysicalType::kString) return 1;
  return type_id_ == TypeId::kNumeric || physical_type == PhysicalType::kInt128 ? 3 : 2;
}

size_t KeyColumn::get_byte_count() const {
  return (encoder_ ? encoder_->get_byte_count() : 0) +
         (representative_builder_ ? representative_builder_->get_byte_count() : 0);
}

template <typename T>
const T* KeyColumn::retain_array(std::shared_ptr<T[]> array) {
  const T* pointer = array.get();
  buffers_.emplace_back(std::move(array), pointer);
  return pointer;
}

const int64_t* KeyColumn::retain_values(Vector vector) {
  return static_cast<const int64_t*>(buffers_.emplace_back(std::move(vector.values)).get());
}

void KeyColumn::encode_constant(const Vector& column, std::vector<KeyPart>& parts) {
  const size_t first_index = parts.size();
  const Vector first_row = flatten_vector(slice_rows(column, 0, 1));
  encode_keys(first_row, parts);
  for (KeyPart& part : std::span(parts).subspan(first_index)) {
    const int64_t value = std::visit([](auto values) -> int64_t { return values[0]; }, part.values);
    part = {RepeatedValue<int64_t>{value}, {value, value}};
  }
}

void KeyColumn::encode_words(const Vector& column, std::vector<KeyPart>& parts) {
  const Mask null_mask = get_null_mask(column);
  const uint8_t* nulls = null_mask ? retain_array(null_mask) : nullptr;
  parts.push_back(null_mask ? KeyPart{nulls, {0, 1}} : KeyPart{RepeatedValue<int64_t>{0}, {0, 0}});

  if (column.physical_type == PhysicalType::kInt64 && !null_mask) {
    KeyPart& part = parts.emplace_back(KeyPart{.range = column.range.value_or(kFullRange)});
    if (column.layout == Layout::kDictionary) {
      part.values =
          IndirectValues<int64_t>{column.dictionary->get_values<int64_t>(), column.codes.get()};
    } else {
      visit_values<int64_t>(column, [&](auto values) { part.values = values; });
    }
    if (!null_filler_)
      null_filler_ = std::visit([](auto values) -> int64_t { return values[0]; }, part.values);
    return;
  }

  const Vector flat = flatten_vector(normalize_keys(decode_dictionary(column)));
  const uint32_t row_count = flat.row_count;
  if (!null_filler_) {
    const bool is_int64 = flat.physical_type == PhysicalType::kInt64;
    null_filler_ = is_int64 ? compute_range(flat).value_or(IntegerRange{}).min : 0;
  }
  const auto add_part = [&](auto get_word) {
    Vector words = generate_vector<int64_t>(TypeId::kInt64, row_count, get_word);
    if (null_mask) {
      for_each_row(row_count,
                   [nulls, filler = *null_filler_, output = words.get_values<int64_t>()](
                       size_t row) { output[row] = nulls[row] != 0 ? filler : output[row]; });
    }
    const IntegerRange range = flat.range.value_or(kFullRange);
    parts.push_back({retain_values(std::move(words)),
                     {std::min(range.min, *null_filler_), std::max(range.max, *null_filler_)}});
  };
  visit_physical_type(flat.physical_type, [&]<typename T>() {
    const T* values = flat.get_values<T>();
    if constexpr (std::is_same_v<T, Int128>) {
      add_part([=](size_t row) { return static_cast<int64_t>(values[row]); });
      add_part([=](size_t row) { return static_cast<int64_t>(values[row] >> 64); });
    } else if constexpr (!std::is_same_v<T, std::string_view>) {
      add_part([=](size_t row) { return std::bit_cast<int64_t>(values[row]); });
    }
  });
}

void KeyColumn::encode_numerics(const Vector& column, std::vector<KeyPart>& parts) {
  const Vector flat = flatten_vector(column);
  if (!numeric_scale_)
    numeric_scale_ = flat.physical_type == PhysicalType::kString ? 0 : flat.scale;
  const int scale = *numeric_scale_;
  if (flat.physical_type == PhysicalType::kInt64 && flat.scale == scale && !flat.nulls) {
    parts.push_back({RepeatedValue<int64_t>{scale}, {scale, scale}});
    parts.push_back({retain_values(flat), flat.range.value_or(kFullRange)});
    parts.push_back({RepeatedValue<int64_t>{0}, {0, 0}});
    return;
  }
  const auto tags = allocate_array<uint8_t>(flat.row_count);
  const auto low_words = allocate_array<int64_t>(flat.row_count);
  const auto high_words = allocate_array<int64_t>(flat.row_count);
  for (uint32_t row = 0; row < flat.row_count; ++row) {
    std::optional<Decimal> key;
    if (flat.nulls && flat.nulls[row] != 0) {
      key = {0, kNullTag};
    } else if (flat.physical_type == PhysicalType::kInt64) {
      key = trim_decimal(flat.get_values<int64_t>()[row], flat.scale);
    } else if (flat.physical_type == PhysicalType::kInt128) {
      key = trim_decimal(flat.get_values<Int128>()[row], flat.scale);
    } else if (key = parse_decimal(trim_fraction(flat.get_values<std::string_view>()[row])); !key) {
      uint32_t id = 0;
      encoder_->intern_rows(slice_rows(flat, row, 1), &id);
      key = {id, kInternedTag};
    }
    if (int64_t unscaled = 0;
        key->scale < scale &&
        !__builtin_mul_overflow(key->unscaled, get_power_of_ten(scale - key->scale), &unscaled)) {
      key = {unscaled, scale};
    }
    tags[row] = key->scale;
    low_words[row] = static_cast<int64_t>(key->unscaled);
    // 0 for every value that fits 64 bits, whatever its sign.
    high_words[row] = static_cast<int64_t>((key->unscaled - low_words[row]) >> 64);
  }
  parts.push_back({retain_array(tags), kFullRange});
  parts.push_back({retain_array(low_words), kFullRange});
  parts.push_back({retain_array(high_words), kFullRange});
}

void KeyColumn::encode_keys(const Vector& column, std::vector<KeyPart>& parts) {
  if (column.layout == Layout::kConstant) return encode_constant(column, parts);
  buffers_.clear();
  if (type_id_ == TypeId::kNumeric) return encode_numerics(column, parts);
  if (!is_interned_ && !null_filler_ && !representative_builder_ && has_wide_dictionary(column)) {
    encoder_ = std::make_unique<KeyEncoder>(type_id_);
    is_interned_ = true;
  }
  if (!is_interned_) return encode_words(column, parts);
  parts.push_back(encoder_->encode_values(column));
  parts.resize(first_part_index_ + get_part_count(), {RepeatedValue<int64_t>{0}, {0, 0}});
}

void KeyColumn::add_groups(const Vector& column, std::span<const uint32_t> first_rows) {
  if (representative_builder_ && !first_rows.empty()) {
    representative_builder_->append_vector(select_rows(column, first_rows));
  }
}

Vector KeyColumn::read_keys(const GroupIndex& index, uint32_t first_group, uint32_t group_count) {
  if (representative_builder_) {
    if (!representatives_) representatives_ = representative_builder_->finish();
    return slice_rows(*representatives_, first_group, group_count);
  }
  const auto read_part = [&](size_t part_offset) {
    Vector part = make_flat_vector(type_id_, PhysicalType::kInt64, group_count);
    index.read_part(first_part_index_ + part_offset, first_group,
                    {part.get_values<int64_t>(), group_count});
    return part;
  };
  const PhysicalType physical_type = get_physical_type(type_id_);
  if (is_interned_) return encoder_->decode_ids(read_part(0), index.get_group_count());
  Vector keys = read_part(1);
  if (physical_type == PhysicalType::kInt128) {
    keys = combine_words(type_id_, keys, read_part(2));
  } else {
    keys.range = compute_bounds(keys);
  }
  if (index.is_part_zero(first_part_index_)) return keys;
  const Vector null_part = read_part(0);
  Mask nulls = make_mask(
      group_count, [flags = null_part.get_values<int64_t>()](size_t row) { return flags[row]; });
  if (count_set_rows(nulls.get(), group_count) != 0) keys.nulls = std::move(nulls);
  return keys;
}

}  // namespace mpp
