#include "common/string_views.h"

#include <algorithm>

namespace mpp {

Vector concatenate_string_views(std::span<const Vector> parts) {
  uint32_t row_count = 0;
  for (const Vector& part : parts) row_count += part.row_count;
  Vector result = make_flat_vector(parts[0].type_id, PhysicalType::kString, row_count);
  if (std::ranges::any_of(parts, &Vector::may_have_nulls)) {
    result.nulls = allocate_array<uint8_t>(row_count);
    std::fill_n(result.nulls.get(), row_count, 0);
  }
  const auto owners = std::make_shared<std::vector<std::shared_ptr<const void>>>();
  uint32_t offset = 0;
  for (const Vector& part : parts) {
    std::copy_n(part.get_values<std::string_view>(), part.row_count,
                result.get_values<std::string_view>() + offset);
    if (part.nulls) std::copy_n(part.nulls.get(), part.row_count, result.nulls.get() + offset);
    if (owners->empty() || owners->back() != part.string_owner)
      owners->push_back(part.string_owner);
    offset += part.row_count;
  }
  result.string_owner = owners;
  return result;
}

size_t count_flat_bytes(const Vector& vector) {
  if (vector.layout != Layout::kDictionary || vector.physical_type != PhysicalType::kString) {
    return flatten_vector(vector).get_byte_count();
  }
  const auto* entries = vector.dictionary->get_values<std::string_view>();
  size_t byte_count = vector.row_count * (sizeof(std::string_view) + vector.may_have_nulls());
  for (const uint32_t code : std::span(vector.codes.get(), vector.row_count)) {
    byte_count += entries[code].size();
  }
  return byte_count;
}

}  // namespace mpp
