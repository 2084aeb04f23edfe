#include "coordinator/query/binder/opaque_types.h"

#include "host/datum_conversion.h"

extern "C" {
#include "access/htup_details.h"
#include "catalog/pg_enum.h"
#include "catalog/pg_type.h"
#include "utils/catcache.h"
#include "utils/inval.h"
#include "utils/lsyscache.h"
#include "utils/syscache.h"
}

namespace mpp {
namespace {

constexpr Oid kBinaryEqualityTypes[] = {BYTEAOID, CHAROID,     OIDOID,    MACADDROID,
                                        MONEYOID, MACADDR8OID, PG_LSNOID, REGCLASSOID,
                                        INETOID,  CIDROID,     BITOID,    VARBITOID};
constexpr Oid kBinaryEqualityElementTypes[] = {BOOLOID, INT2OID,      INT4OID,        INT8OID,
                                               TEXTOID, VARCHAROID,   BYTEAOID,       DATEOID,
                                               TIMEOID, TIMESTAMPOID, TIMESTAMPTZOID, UUIDOID};

// In sort order. A label of a row that the query sees was committed before its snapshot.
std::vector<FormData_pg_enum> get_enum_members(Type type) {
  CatCList* list = call_host([&] {
    AcceptInvalidationMessages();
    return SearchSysCacheList1(ENUMTYPOIDNAME, ObjectIdGetDatum(type.host_oid));
  });
  std::vector<FormData_pg_enum> members;
  for (const CatCTup* member : std::span(list->members, list->n_members)) {
    members.push_back(*as<FormData_pg_enum>(GETSTRUCT(&member->tuple)));
  }
  ReleaseCatCacheList(list);
  std::ranges::sort(members, {}, &FormData_pg_enum::enumsortorder);
  return members;
}

Expression map_enum(
    const Expression& value, Type result_type,
    absl::FunctionRef<Value(const FormData_pg_enum&, int64_t position)> get_result) {
  const DatumConverter converter(value.type);
  Expression result = make_operation(ExpressionKind::kCase, result_type, {});
  int64_t position = 0;
  for (const FormData_pg_enum& member : get_enum_members(value.type)) {
    const Value bytes = converter.to_value(ObjectIdGetDatum(member.oid), false);
    Expression mapped = make_constant(get_result(member, position++), result_type);
    if (value.kind == ExpressionKind::kConstant && value.value == bytes) return mapped;
    result.arguments.push_back(make_comparison(Comparison::kEqual, get_equality_key(value),
                                               make_constant(bytes, kTextType)));
    result.arguments.push_back(std::move(mapped));
  }
  if (result.arguments.empty()) return make_null(result_type);
  result.arguments.push_back(make_null(result_type));
  return result;
}

}  // namespace

bool is_enum(Type type) {
  return type.id == TypeId::kOpaque && call_host([&] { return type_is_enum(type.host_oid); });
}

bool has_native_equality(Type type) {
  return type.id != TypeId::kOpaque || contains(kBinaryEqualityTypes, type.host_oid) ||
         is_enum(type);
}

bool has_native_order(Type type) {
  return type.id != TypeId::kOpaque || type.host_oid == BYTEAOID || is_enum(type);
}

bool has_grouping_key(Type type) {
  if (type.id != TypeId::kOpaque) return false;
  const Oid element_oid = call_host([&] { return get_element_type(type.host_oid); });
  return type.host_oid == JSONBOID || contains(kBinaryEqualityElementTypes, element_oid) ||
         (element_oid != InvalidOid && call_host([&] { return type_is_enum(element_oid); }));
}

Expression get_grouping_key(Expression value) {
  if (!has_grouping_key(value.type)) return value;
  const Oid element_oid = call_host([&] { return get_element_type(value.type.host_oid); });
  Expression bytes = get_equality_key(std::move(value));
  if (element_oid == InvalidOid) return make_function("jsonb_equality_key", kTextType, {bytes});
  const ElementLayout layout = get_element_layout(element_oid);
  return make_function("array_equality_key", kTextType,
                       {std::move(bytes), make_int64(layout.length), make_int64(layout.alignment)});
}

ElementLayout get_element_layout(Oid element_oid) {
  int16 length = 0;
  bool is_passed_by_value = false;
  char alignment = 0;
  call_host([&] { get_typlenbyvalalign(element_oid, &length, &is_passed_by_value, &alignment); });
  return {length, static_cast<int64_t>(att_align_nominal(1, alignment))};
}

Expression get_order_key(Expression value) {
  if (!is_enum(value.type)) return get_equality_key(std::move(value));
  return map_enum(value, kInt64Type, [](const auto&, int64_t position) { return position; });
}

std::vector<std::pair<std::string, std::string>> list_enum_values(Type type) {
  const DatumConverter converter(type);
  std::vector<std::pair<std::string, std::string>> values;
  for (const FormData_pg_enum& member : get_enum_members(type)) {
    if (call_host([&] { return EnumUncommitted(member.oid); })) continue;
    values.emplace_back(NameStr(member.enumlabel), std::get<std::string>(converter.to_value(
                                                       ObjectIdGetDatum(member.oid), false)));
  }
  std::ranges::sort(values);
  return values;
}

Expression get_enum_label(const Expression& value) {
  return map_enum(value, kTextType, [](const FormData_pg_enum& member, int64_t) {
    return std::string(NameStr(member.enumlabel));
  });
}

}  // namespace mpp
