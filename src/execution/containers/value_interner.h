#pragma once

#include <memory>

#include "common/vector.h"

namespace mpp {

// Numbers distinct values, and NULL, from 0 in order of appearance. Keeps a copy of each. Values
// are compared bitwise.
class ValueInterner {
 public:
  // Precondition: `physical_type` is not kDouble.
  static std::unique_ptr<ValueInterner> create(PhysicalType physical_type);
  virtual ~ValueInterner() = default;

  // Writes the id of each row. Precondition: `values` is flat and has the interner's physical type.
  virtual void intern_values(const Vector& values, uint32_t* ids) = 0;
  // Gives each row the next id. intern_values() may not be called afterwards.
  virtual void append_values(const Vector& values) = 0;

  [[nodiscard]] virtual uint32_t get_id_count() const = 0;
  // Returns a flat vector that is indexed by id.
  [[nodiscard]] virtual Vector get_values(TypeId type_id) const = 0;
  [[nodiscard]] virtual size_t get_byte_count() const = 0;
};

}  // namespace mpp
