#include "coordinator/query/binder/opaque_types.h"

#include "common/serialization.h"
#include "coordinator/query/binder/function_shippability.h"
#include "coordinator/query/binder/routine_builder.h"
#include "execution/expression/constant_map.h"
#include "postgres/datum_conversion.h"

extern "C" {
#include "access/htup_details.h"
#include "catalog/pg_collation.h"
#include "catalog/pg_enum.h"
#include "catalog/pg_type.h"
#include "utils/catcache.h"
#include "utils/fmgroids.h"
#include "utils/inval.h"
#include "utils/lsyscache.h"
#include "utils/syscache.h"
#include "utils/typcache.h"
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
  CatCList* list = call_postgres([&] {
    AcceptInvalidationMessages();
    return SearchSysCacheList1(ENUMTYPOIDNAME, ObjectIdGetDatum(type.postgres_oid));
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
  ConstantMap entries;
  Expression result = make_function("map_constants", result_type, {get_equality_key(value)});
  int64_t position = 0;
  for (const FormData_pg_enum& member : get_enum_members(value.type)) {
    const Value bytes = converter.to_value(ObjectIdGetDatum(member.oid), false);
    Value mapped = get_result(member, position++);
    if (value.kind == ExpressionKind::kConstant && value.value == bytes)
      return make_constant(std::move(mapped), result_type);
    entries.emplace_back(std::get<std::string>(bytes), std::move(mapped));
  }
  if (value.kind == ExpressionKind::kConstant) return make_null(result_type);
  result.value = serialize(entries);
  return result;
}

enum class ExtensionType : uint8_t { kOther, kCitext, kHstore, kLtree };

ExtensionType classify_equality(Oid operator_oid) {
  if (is_builtin_object(operator_oid)) return ExtensionType::kOther;
  const std::string symbol =
      get_extension_symbol(call_postgres([&] { return get_opcode(operator_oid); }));
  if (symbol == "citext_eq") return ExtensionType::kCitext;
  if (symbol == "hstore_eq") return ExtensionType::kHstore;
  return symbol == "ltree_eq" ? ExtensionType::kLtree : ExtensionType::kOther;
}

ExtensionType classify_type(Type type) {
  if (type.id != TypeId::kOpaque || is_builtin_object(type.postgres_oid))
    return ExtensionType::kOther;
  return classify_equality(call_postgres(
      [&] { return lookup_type_cache(type.postgres_oid, TYPECACHE_EQ_OPR)->eq_opr; }));
}

// Returns a text that is equal for equal values of an extension's type.
Expression get_extension_key(Expression value, ExtensionType extension_type) {
  if (extension_type != ExtensionType::kCitext) {
    Node* parameter = make_argument_parameter(0, value.type.postgres_oid, InvalidOid);
    return make_postgres_call(call_postgres([&] { return make_text_output(parameter); }),
                              {std::move(value)});
  }
  // citext folds the case by the database's collation, whatever the value's is.
  Expression text = get_equality_key(std::move(value));
  if (is_collation_native("lower", DEFAULT_COLLATION_OID))
    return make_function("lower", kTextType, {std::move(text)});
  Node* parameter = make_argument_parameter(0, TEXTOID, DEFAULT_COLLATION_OID);
  FuncExpr* call = call_postgres([&] {
    return makeFuncExpr(F_LOWER_TEXT, TEXTOID, lappend(NIL, parameter), DEFAULT_COLLATION_OID,
                        DEFAULT_COLLATION_OID, COERCE_EXPLICIT_CALL);
  });
  return make_postgres_call(as_node(call), {std::move(text)});
}

}  // namespace

bool is_extension_equality(Oid operator_oid) {
  return classify_equality(operator_oid) != ExtensionType::kOther;
}

bool is_enum(Type type) {
  return type.id == TypeId::kOpaque &&
         call_postgres([&] { return type_is_enum(type.postgres_oid); });
}

bool has_native_equality(Type type) {
  return type.id != TypeId::kOpaque || contains(kBinaryEqualityTypes, type.postgres_oid) ||
         is_enum(type);
}

bool has_native_order(Type type) {
  return type.id != TypeId::kOpaque || type.postgres_oid == BYTEAOID || is_enum(type) ||
         classify_type(type) == ExtensionType::kCitext ||
         classify_type(type) == ExtensionType::kLtree;
}

bool has_grouping_key(Type type) {
  if (type.id != TypeId::kOpaque) return false;
  if (classify_type(type) != ExtensionType::kOther) return true;
  const Oid element_oid = call_postgres([&] { return get_element_type(type.postgres_oid); });
  return type.postgres_oid == JSONBOID || contains(kBinaryEqualityElementTypes, element_oid) ||
         (element_oid != InvalidOid && call_postgres([&] { return type_is_enum(element_oid); }));
}

Expression get_grouping_key(Expression value) {
  if (!has_grouping_key(value.type)) return value;
  if (const ExtensionType type = classify_type(value.type); type != ExtensionType::kOther)
    return get_extension_key(std::move(value), type);
  const Oid element_oid = call_postgres([&] { return get_element_type(value.type.postgres_oid); });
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
  call_postgres(
      [&] { get_typlenbyvalalign(element_oid, &length, &is_passed_by_value, &alignment); });
  return {length, static_cast<int64_t>(att_align_nominal(1, alignment))};
}

Expression get_order_key(Expression value) {
  if (const ExtensionType type = classify_type(value.type); type != ExtensionType::kOther) {
    Expression key = get_extension_key(std::move(value), type);
    if (type != ExtensionType::kLtree) return key;
    // Paths order by their labels, so the separator must precede every character of a label.
    return make_function("replace_text", kTextType,
                         {std::move(key), make_constant(std::string("."), kTextType),
                          make_constant(std::string(" "), kTextType)});
  }
  if (!is_enum(value.type)) return get_equality_key(std::move(value));
  return map_enum(value, kInt64Type, [](const auto&, int64_t position) { return position; });
}

std::vector<std::pair<std::string, std::string>> list_enum_values(Type type) {
  const DatumConverter converter(type);
  std::vector<std::pair<std::string, std::string>> values;
  for (const FormData_pg_enum& member : get_enum_members(type)) {
    if (call_postgres([&] { return EnumUncommitted(member.oid); })) continue;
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
