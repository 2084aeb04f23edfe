#pragma once

#include <memory>
#include <vector>

#include "execution/aggregate/group_index.h"
#include "execution/aggregate/string_interner.h"

namespace mpp {

// Converts the strings of one grouping column to interned ids, and back.
class StringKeyEncoder {
 public:
  explicit StringKeyEncoder(TypeId type_id) : type_id_(type_id) {}

  // The result is valid until the next call, while `column` is.
  KeyPart encode_strings(const Vector& column);
  // Returns the ids as a kInt64 vector.
  Vector encode_as_vector(const Vector& column);
  void intern_rows(const Vector& strings, uint32_t* ids);
  // `ids` is a flat kInt64 vector, and part of a result with about `group_count` rows. No string
  // may be encoded after the first call.
  Vector decode_ids(const Vector& ids, uint64_t group_count);
  [[nodiscard]] size_t get_byte_count() const { return interner_.get_byte_count(); }

 private:
  // Returns null if the dictionary is too large for the rows that have referred to it so far.
  const uint32_t* translate_codes(const Vector& column);

  TypeId type_id_;
  StringInterner interner_;
  // The ids of the current batch.
  std::shared_ptr<uint32_t[]> ids_;
  // The interned strings, once ids are decoded.
  std::shared_ptr<const Vector> strings_;
  std::shared_ptr<const Vector> dictionary_;
  uint64_t dictionary_use_count_ = 0;
  // Indexed by the codes of `dictionary_`, and filled on demand.
  PooledVector<uint32_t> id_of_code_;
  bool are_codes_ids_ = false;
};

}  // namespace mpp
