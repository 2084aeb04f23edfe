#include "execution/aggregate/key_encoder.h"

#include <algorithm>

#include "common/hash.h"

namespace mpp {

KeyEncoder::KeyEncoder(TypeId type_id)
    : type_id_(type_id),
      interner_(ValueInterner::create(type_id == TypeId::kNumeric ? PhysicalType::kString
                                                                  : get_physical_type(type_id))) {}

void KeyEncoder::intern_rows(const Vector& values, uint32_t* ids) {
  interner_->intern_values(flatten_vector(normalize_keys(values)), ids);
}

KeyPart KeyEncoder::encode_values(const Vector& column) {
  ids_ = ids_by_code_.map_rows(
      column, [this](const Vector& values, uint32_t* ids) { intern_rows(values, ids); });
  return {ids_.get(), {0, interner_->get_id_count() - 1}};
}

Vector KeyEncoder::encode_as_vector(const Vector& column) {
  if (column.layout == Layout::kConstant) {
    uint32_t id = 0;
    intern_rows(slice_rows(column, 0, 1), &id);
    return make_constant_vector(TypeId::kInt64, int64_t{id}, column.row_count);
  }
  const KeyPart part = encode_values(column);
  Vector ids = std::visit(
      [&](auto values) {
        return generate_vector<int64_t>(TypeId::kInt64, column.row_count,
                                        [=](size_t row) { return values[row]; });
      },
      part.values);
  ids.range = part.range;
  return ids;
}

Vector KeyEncoder::decode_ids(const Vector& ids, uint64_t group_count) {
  if (!values_) values_ = std::make_shared<const Vector>(interner_->get_values(type_id_));
  auto codes = allocate_array<uint32_t>(ids.row_count);
  for_each_row(ids.row_count, [output = codes.get(), input = ids.get_values<int64_t>()](
                                  size_t row) { output[row] = input[row]; });
  // A consumer gains from a dictionary only if its rows repeat.
  return 2 * uint64_t{values_->row_count} <= group_count
             ? make_dictionary_vector(values_, std::move(codes), ids.row_count)
             : select_rows(*values_, {codes.get(), ids.row_count});
}

}  // namespace mpp
