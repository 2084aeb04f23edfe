#pragma once

#include <memory>

#include "execution/aggregate/group_index.h"
#include "execution/containers/code_cache.h"
#include "execution/containers/value_interner.h"

namespace mpp {

// Returns the rows of `dictionary` at `ids`, a kInt64 vector that is part of a result with about
// `group_count` rows.
Vector look_up_ids(const Vector& ids, const std::shared_ptr<const Vector>& dictionary,
                   uint64_t group_count);

// Converts the values of one grouping column to interned ids, and back.
class KeyEncoder {
 public:
  // Precondition: `type_id` is not a float.
  explicit KeyEncoder(TypeId type_id);

  // The result is valid until the next call, while `column` is.
  KeyPart encode_values(const Vector& column);
  void intern_rows(const Vector& values, uint32_t* ids);
  // `ids` is a flat kInt64 vector, and part of a result with about `group_count` rows. No value
  // may be encoded after the first call.
  Vector decode_ids(const Vector& ids, uint64_t group_count);
  [[nodiscard]] uint32_t get_id_count() const { return interner_->get_id_count(); }
  [[nodiscard]] size_t get_byte_count() const { return interner_->get_byte_count(); }

 private:
  TypeId type_id_;
  std::unique_ptr<ValueInterner> interner_;
  // The ids of the current batch.
  std::shared_ptr<uint32_t[]> ids_;
  // The interned values, once ids are decoded.
  std::shared_ptr<const Vector> values_;
  CodeCache ids_by_code_;
};

}  // namespace mpp
