#include "postgres/datum_conversion.h"

#include <bit>
#include <cstring>

#include "common/decimal.h"
#include "postgres/error_boundary.h"
#include "postgres/numeric_conversion.h"

extern "C" {
#include "catalog/pg_type_d.h"
#include "utils/fmgrprotos.h"
#include "utils/lsyscache.h"
#include "utils/memutils.h"
#include "varatt.h"
}

namespace mpp {
namespace {

static_assert(std::endian::native == std::endian::little);

constexpr UInt128 kUuidSignBit = UInt128{1} << 127;

TypeId get_type_id(Oid base_type_oid) {
  switch (base_type_oid) {
    case BOOLOID:
      return TypeId::kBool;
    case INT2OID:
      return TypeId::kInt16;
    case INT4OID:
      return TypeId::kInt32;
    case INT8OID:
      return TypeId::kInt64;
    case DATEOID:
      return TypeId::kDate;
    case TIMEOID:
      return TypeId::kTime;
    case TIMESTAMPOID:
      return TypeId::kTimestamp;
    case TIMESTAMPTZOID:
      return TypeId::kTimestampTz;
    case FLOAT4OID:
      return TypeId::kFloat32;
    case FLOAT8OID:
      return TypeId::kFloat64;
    case NUMERICOID:
      return TypeId::kNumeric;
    case INTERVALOID:
      return TypeId::kInterval;
    case UUIDOID:
      return TypeId::kUuid;
    case TEXTOID:
    case VARCHAROID:
      return TypeId::kText;
    case BPCHAROID:
      return TypeId::kBpchar;
    default:
      return TypeId::kOpaque;
  }
}

// palloc without the cost of an error boundary.
char* allocate_datum(size_t byte_count) {
  if (!AllocSizeIsValid(byte_count)) {
    throw_error(sqlstate::kProgramLimitExceeded,
                "a value of {} bytes exceeds the limit of {} bytes", byte_count, MaxAllocSize);
  }
  void* memory = palloc_extended(byte_count, MCXT_ALLOC_NO_OOM);
  if (memory == nullptr) throw std::bad_alloc();
  return static_cast<char*>(memory);
}

Datum copy_bytes(const void* bytes, size_t byte_count) {
  return PointerGetDatum(std::memcpy(allocate_datum(byte_count), bytes, byte_count));
}

UInt128 load_int128(Datum datum) {
  UInt128 bits = 0;
  std::memcpy(&bits, DatumGetPointer(datum), sizeof bits);
  return bits;
}

UInt128 reverse_bytes(UInt128 bits) {
  return (UInt128{__builtin_bswap64(static_cast<uint64_t>(bits))} << 64) |
         __builtin_bswap64(static_cast<uint64_t>(bits >> 64));
}

// Has the appending methods of VectorBuilder, and keeps the one value.
struct ValueSink {
  void append_int64(int64_t integer) { value = integer; }
  void append_int128(Int128 integer) { value = integer; }
  void append_double(double number) { value = number; }
  void append_string(std::string_view text) { value = std::string(text); }
  void append_decimal(Int128 unscaled, int scale) { value = format_decimal({unscaled, scale}); }
  void append_numeric_text(std::string_view text) { append_string(text); }

  Value value;
};

}  // namespace

Type get_engine_type(Oid type_oid, int32 type_modifier) {
  if (get_type_id(type_oid) == TypeId::kOpaque) {
    type_oid = call_postgres([&] { return getBaseTypeAndTypmod(type_oid, &type_modifier); });
  }
  return {.id = get_type_id(type_oid), .modifier = type_modifier, .postgres_oid = type_oid};
}

Datum make_varlena(std::string_view payload) {
  char* memory = allocate_datum(VARHDRSZ + payload.size());
  SET_VARSIZE(memory, VARHDRSZ + payload.size());
  payload.copy(VARDATA(memory), payload.size());
  return PointerGetDatum(memory);
}

DatumConverter::DatumConverter(Type type) : type_(type), type_length_(-1) {
  if (type.id != TypeId::kOpaque) return;
  call_postgres([&] { get_typlenbyval(type.postgres_oid, &type_length_, &is_passed_by_value_); });
}

template <typename Sink>
void DatumConverter::convert_varlena(Datum datum, Sink& sink) const {
  auto* stored = reinterpret_cast<varlena*>(DatumGetPointer(datum));
  varlena* detoasted = VARATT_IS_EXTERNAL(stored) || VARATT_IS_COMPRESSED(stored)
                           ? call_postgres([&] { return pg_detoast_datum_packed(stored); })
                           : stored;
  const std::string_view payload(VARDATA_ANY(detoasted), VARSIZE_ANY_EXHDR(detoasted));
  if (type_.id != TypeId::kNumeric) {
    sink.append_string(payload);
  } else if (const std::optional<Decimal> decimal = decode_numeric(payload)) {
    sink.append_decimal(decimal->unscaled, decimal->scale);
  } else {
    char* text =
        call_postgres([&] { return DatumGetCString(DirectFunctionCall1(numeric_out, datum)); });
    sink.append_numeric_text(text);
    pfree(text);
  }
  if (detoasted != stored) pfree(detoasted);
}

template <typename Sink>
void DatumConverter::convert_datum(Datum datum, Sink& sink) const {
  switch (type_.id) {
    case TypeId::kBool:
      return sink.append_int64(DatumGetBool(datum));
    case TypeId::kInt16:
      return sink.append_int64(DatumGetInt16(datum));
    case TypeId::kInt32:
    case TypeId::kDate:
      return sink.append_int64(DatumGetInt32(datum));
    case TypeId::kInt64:
    case TypeId::kTime:
    case TypeId::kTimestamp:
    case TypeId::kTimestampTz:
      return sink.append_int64(DatumGetInt64(datum));
    case TypeId::kFloat32:
      return sink.append_double(DatumGetFloat4(datum));
    case TypeId::kFloat64:
      return sink.append_double(DatumGetFloat8(datum));
    case TypeId::kInterval:
      return sink.append_int128(static_cast<Int128>(load_int128(datum)));
    case TypeId::kUuid:
      return sink.append_int128(
          static_cast<Int128>(reverse_bytes(load_int128(datum)) ^ kUuidSignBit));
    default:
      break;
  }
  if (type_length_ == -1) return convert_varlena(datum, sink);
  const char* bytes =
      is_passed_by_value_ ? reinterpret_cast<const char*>(&datum) : DatumGetPointer(datum);
  sink.append_string({bytes, type_length_ > 0 ? type_length_ : std::strlen(bytes)});
}

void DatumConverter::append_datum(VectorBuilder& builder, Datum datum, bool is_null) const {
  if (is_null) return builder.append_null();
  convert_datum(datum, builder);
}

Value DatumConverter::to_value(Datum datum, bool is_null) const {
  ValueSink sink;
  if (!is_null) convert_datum(datum, sink);
  return std::move(sink.value);
}

Datum DatumConverter::convert_integer(int64_t value) const {
  return type_.id == TypeId::kBool ? BoolGetDatum(value != 0) : Int64GetDatum(value);
}

Datum DatumConverter::convert_int128(Int128 value) const {
  auto bits = static_cast<UInt128>(value);
  if (type_.id == TypeId::kUuid) bits = reverse_bytes(bits ^ kUuidSignBit);
  return copy_bytes(&bits, sizeof bits);
}

Datum DatumConverter::convert_double(double value) const {
  return type_.id == TypeId::kFloat32 ? Float4GetDatum(static_cast<float>(value))
                                      : Float8GetDatum(value);
}

Datum DatumConverter::convert_string(std::string_view value) const {
  if (type_.id == TypeId::kNumeric) {
    if (const std::optional<Decimal> decimal = parse_decimal(value)) {
      return encode_numeric(*decimal);
    }
    const std::string text(value);
    return call_postgres([&] {
      return DirectFunctionCall3(numeric_in, CStringGetDatum(text.c_str()),
                                 ObjectIdGetDatum(InvalidOid), Int32GetDatum(-1));
    });
  }
  if (type_length_ == -1) return make_varlena(value);
  if (type_length_ < 0) return copy_bytes(std::string(value).c_str(), value.size() + 1);
  if (value.size() != static_cast<size_t>(type_length_)) {
    throw_error(sqlstate::kDataCorrupted, "a value of type {} has {} bytes instead of {}",
                type_.postgres_oid, value.size(), type_length_);
  }
  if (!is_passed_by_value_) return copy_bytes(value.data(), value.size());
  // PostgreSQL keeps narrow datums sign-extended.
  uint64_t bits = 0;
  std::memcpy(&bits, value.data(), value.size());
  const int unused_bits = 64 - 8 * type_length_;
  return Int64GetDatum(static_cast<int64_t>(bits << unused_bits) >> unused_bits);
}

Datum DatumConverter::to_datum(const Vector& vector, uint32_t row_index, bool& is_null) const {
  if (vector.layout == Layout::kDictionary) {
    return to_datum(*vector.dictionary, vector.codes[row_index], is_null);
  }
  if (vector.layout == Layout::kConstant) row_index = 0;
  is_null = vector.nulls && vector.nulls[row_index] != 0;
  if (is_null) return 0;
  if (vector.physical_type == PhysicalType::kString) {
    return convert_string(vector.get_values<std::string_view>()[row_index]);
  }
  if (vector.physical_type == PhysicalType::kDouble) {
    return convert_double(vector.get_values<double>()[row_index]);
  }
  if (type_.id == TypeId::kNumeric) return encode_numeric(get_decimal(vector, row_index));
  return vector.physical_type == PhysicalType::kInt64
             ? convert_integer(vector.get_values<int64_t>()[row_index])
             : convert_int128(vector.get_values<Int128>()[row_index]);
}

Datum DatumConverter::to_datum(const Value& value) const {
  if (const auto* integer = std::get_if<int64_t>(&value)) return convert_integer(*integer);
  if (const auto* wide_integer = std::get_if<Int128>(&value)) return convert_int128(*wide_integer);
  if (const auto* number = std::get_if<double>(&value)) return convert_double(*number);
  return convert_string(std::get<std::string>(value));
}

}  // namespace mpp
