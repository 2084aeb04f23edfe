#pragma once

// Conversion between host datums and engine values. All functions throw Error or HostError. Datums
// are allocated in CurrentMemoryContext.

#include "common/vector.h"
#include "common/vector_builder.h"
#include "host/server.h"

namespace mpp {

// A domain maps to the TypeId and host_oid of its base type.
Type get_engine_type(Oid type_oid, int32 type_modifier);

// Converts the datums of one type; caches its catalog properties.
class DatumConverter {
 public:
  explicit DatumConverter(Type type);

  void append_datum(VectorBuilder& builder, Datum datum, bool is_null) const;
  [[nodiscard]] Value to_value(Datum datum, bool is_null) const;
  // `vector` may have any layout.
  Datum to_datum(const Vector& vector, uint32_t row_index, bool& is_null) const;
  // Precondition: `value` is not NULL.
  [[nodiscard]] Datum to_datum(const Value& value) const;

 private:
  Type type_;
  int16 type_length_ = 0;
  bool is_passed_by_value_ = false;
};

}  // namespace mpp
