#pragma once

// Conversion between PostgreSQL datums and engine values. All functions throw Error or
// PostgresError. Datums are allocated in CurrentMemoryContext.

#include "common/vector.h"
#include "common/vector_builder.h"
#include "postgres/server.h"

namespace mpp {

// A domain maps to the TypeId and postgres_oid of its base type.
Type get_engine_type(Oid type_oid, int32 type_modifier);

// Returns a varlena datum with the given content.
Datum make_varlena(std::string_view payload);

// A kOpaque value is the content of a varlena without its header, or else the type's typlen bytes.
//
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
  template <typename Sink>
  void convert_datum(Datum datum, Sink& sink) const;
  template <typename Sink>
  void convert_varlena(Datum datum, Sink& sink) const;
  [[nodiscard]] Datum convert_integer(int64_t value) const;
  [[nodiscard]] Datum convert_int128(Int128 value) const;
  [[nodiscard]] Datum convert_double(double value) const;
  [[nodiscard]] Datum convert_string(std::string_view value) const;

  Type type_;
  int16 type_length_ = 0;
  bool is_passed_by_value_ = false;
};

}  // namespace mpp
