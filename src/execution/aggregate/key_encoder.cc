#include "execution/aggregate/key_encoder.h"

#include <algorithm>

#include "common/hash.h"

namespace mpp {

Vector look_up_ids(const Vector& ids, const std::shared_ptr<const Vector>& dictionary,
                   uint64_t group_count) {
  const Vector flat = flatten_vector(ids);
  auto codes = allocate_array<uint32_t>(flat.row_count);
  for_each_row(flat.row_count, [output = codes.get(), input = flat.get_values<int64_t>()](
                                   size_t row) { output[row] = input[row]; });
  // A consumer gains from a dictionary only if its rows repeat.
  return 2 * uint64_t{dictionary->row_count} <= group_count
             ? make_dictionary_vector(dictionary, std::move(codes), flat.row_count)
             : select_rows(*dictionary, {codes.get(), flat.row_count});
}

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

Vector KeyEncoder::decode_ids(const Vector& ids, uint64_t group_count) {
  if (!values_) values_ = std::make_shared<const Vector>(interner_->get_values(type_id_));
  return look_up_ids(ids, values_, group_count);
}

}  // namespace mpp
