#include "coordinator/query/binder/function_shippability.h"

#include <absl/strings/match.h>

#include <algorithm>
#include "coordinator/analysis/function_properties.h"
#include "postgres/time_zone_data.h"

extern "C" {
#include "access/htup_details.h"
#include "access/xact.h"
#include "catalog/pg_collation.h"
#include "catalog/pg_database.h"
#include "catalog/pg_proc.h"
#include "catalog/pg_type.h"
#include "mb/pg_wchar.h"
#include "utils/builtins.h"
#include "utils/fmgroids.h"
#include "utils/lsyscache.h"
#include "utils/pg_locale.h"
#include "utils/syscache.h"
#include "utils/typcache.h"
#include "utils/varlena.h"
}

namespace mpp {
namespace {

// Types whose values and text forms mean the same on every server.
constexpr Oid kPortableTypes[] = {
    BOOLOID,    BYTEAOID,     CHAROID,        NAMEOID,      INT2OID,      INT4OID,    INT8OID,
    TEXTOID,    BPCHAROID,    VARCHAROID,     FLOAT4OID,    FLOAT8OID,    NUMERICOID, MONEYOID,
    DATEOID,    TIMEOID,      TIMETZOID,      TIMESTAMPOID, INTERVALOID,  UUIDOID,    JSONOID,
    JSONBOID,   JSONPATHOID,  TIMESTAMPTZOID, INETOID,      CIDROID,      MACADDROID, MACADDR8OID,
    BITOID,     VARBITOID,    POINTOID,       BOXOID,       POLYGONOID,   CIRCLEOID,  TSVECTOROID,
    TSQUERYOID, INT4RANGEOID, INT8RANGEOID,   NUMRANGEOID,  DATERANGEOID, TSRANGEOID, TSTZRANGEOID,
    PG_LSNOID,  UNKNOWNOID};

constexpr Oid kDateTimeTypes[] = {DATEOID,        TIMEOID,      TIMETZOID,  TIMESTAMPOID,
                                  TIMESTAMPTZOID, DATERANGEOID, TSRANGEOID, TSTZRANGEOID};

// Functions of these types read the database's locale, although they have no input collation.
constexpr Oid kLocaleDependentTypes[] = {JSONBOID, JSONPATHOID, TSVECTOROID, TSQUERYOID};

// The functions of kLocaleDependentTypes that neither order strings nor classify characters.
constexpr std::string_view kLocaleIndependentPrefixes[] = {
    "jsonb_array_",  "jsonb_bool",    "jsonb_build_", "jsonb_concat", "jsonb_contain",
    "jsonb_each",    "jsonb_eq",      "jsonb_float",  "jsonb_in",     "jsonb_ne",
    "jsonb_numeric", "jsonb_object_", "jsonb_out",    "jsonb_typeof", "to_json"};

bool contains_type(std::span<const Oid> type_oids, Oid type_oid) {
  if (std::ranges::count(type_oids, type_oid) > 0) return true;
  return std::ranges::count(type_oids, call_postgres([&] { return get_element_type(type_oid); })) >
         0;
}

bool has_prefix(std::string_view symbol, std::span<const std::string_view> prefixes) {
  return std::ranges::any_of(prefixes, [&](auto prefix) { return symbol.starts_with(prefix); });
}

struct DatabaseLocale {
  bool has_code_point_order = false;
  // The evaluators of the data nodes use a database with the locale of template0.
  bool matches_nodes = false;
};

// C-style code.
char* describe_database_locale(Oid database_oid) {
  HeapTuple tuple = SearchSysCache1(DATABASEOID, ObjectIdGetDatum(database_oid));
  if (!HeapTupleIsValid(tuple)) return pstrdup("");
  const auto* database = reinterpret_cast<Form_pg_database>(GETSTRUCT(tuple));
  char* description = psprintf("%c", database->datlocprovider);
  for (const int attribute : {Anum_pg_database_datcollate, Anum_pg_database_datctype,
                              Anum_pg_database_datlocale, Anum_pg_database_daticurules}) {
    bool is_null = false;
    const Datum value = SysCacheGetAttr(DATABASEOID, tuple, attribute, &is_null);
    description = psprintf("%s|%s", description, is_null ? "" : TextDatumGetCString(value));
  }
  ReleaseSysCache(tuple);
  return description;
}

const DatabaseLocale& get_database_locale() {
  static const DatabaseLocale locale = call_postgres([] {
    const std::string_view own = describe_database_locale(MyDatabaseId);
    const bool is_c_utf8 = own.starts_with("c|C.UTF-8|") || own.starts_with("c|C.utf8|");
    // Before glibc 2.35, some distributions' C.UTF-8 misplaced the code points above U+FFFF.
    const bool has_code_point_order = is_c_utf8 && varstr_cmp("\xEF\xBF\xBD", 3, "\xF0\x9F\x98\x80",
                                                              4, DEFAULT_COLLATION_OID) < 0;
    return DatabaseLocale{has_code_point_order, own == describe_database_locale(Template0DbOid)};
  });
  return locale;
}

// Returns the operands of a node that calls a function or a comparison, and NIL for other nodes.
List* get_call_operands(Node* node) {
  switch (nodeTag(node)) {
    case T_FuncExpr:
      return as<FuncExpr>(node)->args;
    case T_DistinctExpr:
    case T_NullIfExpr:
    case T_OpExpr:
      return as<OpExpr>(node)->args;
    case T_MinMaxExpr:
      return as<MinMaxExpr>(node)->args;
    case T_RowCompareExpr:
      return as<RowCompareExpr>(node)->largs;
    case T_ScalarArrayOpExpr:
      return as<ScalarArrayOpExpr>(node)->args;
    default:
      return NIL;
  }
}

bool reads_database_locale(Node* node) {
  const auto may_read_locale = [](Oid function_oid, void*) {
    return !has_prefix(get_builtin_symbol(function_oid), kLocaleIndependentPrefixes);
  };
  foreach_ptr(Node, operand, get_call_operands(node)) {
    if (!contains_type(kLocaleDependentTypes, exprType(operand))) continue;
    return IsA(node, MinMaxExpr) ||
           call_postgres([&] { return check_functions_in_node(node, may_read_locale, nullptr); });
  }
  return false;
}

// Array functions, GREATEST and LEAST look up the default operator classes of a type, which a user
// can define for a built-in type that has none. C-style code.
bool has_builtin_operator_classes(Node* node) {
  foreach_ptr(Node, operand, get_call_operands(node)) {
    Oid type_oid = get_element_type(exprType(operand));
    if (type_oid == InvalidOid && IsA(node, MinMaxExpr)) type_oid = exprType(operand);
    if (type_oid == InvalidOid) continue;
    const TypeCacheEntry& type =
        *lookup_type_cache(type_oid, TYPECACHE_BTREE_OPFAMILY | TYPECACHE_HASH_OPFAMILY);
    if (!is_builtin_object(type.btree_opf) || !is_builtin_object(type.hash_opf)) return false;
    // The error for a missing comparison is raised when the expression is prepared, which an
    // evaluator does also for statements that no row reaches.
    if (IsA(node, MinMaxExpr) && type.btree_opf == InvalidOid) return false;
  }
  return true;
}

}  // namespace

bool is_portable_type(Oid type_oid) { return contains_type(kPortableTypes, type_oid); }

bool is_portable_collation(Oid collation_oid) {
  // The collations that initdb imports have different OIDs on different machines.
  return collation_oid == DEFAULT_COLLATION_OID ? get_database_locale().matches_nodes
                                                : is_builtin_object(collation_oid);
}

bool is_portable_node(Node* node) {
  // An anonymous row needs no catalog, but its value has a meaning only in the process that built
  // it.
  if (IsA(node, RowExpr)) {
    foreach_ptr(Node, field, as<RowExpr>(node)->args) {
      if (!is_portable_collation(exprCollation(field))) return false;
    }
    return exprType(node) == RECORDOID;
  }
  if ((IsA(node, CaseExpr) || (IsA(node, Const) && as<Const>(node)->constisnull)) &&
      exprType(node) == RECORDOID) {
    return true;
  }
  switch (nodeTag(node)) {
    case T_List:
    case T_CaseWhen:
      return true;
    case T_CoerceViaIO:
      return contains_type(kPortableTypes, as<CoerceViaIO>(node)->resulttype);
    case T_RowCompareExpr:
      foreach_oid(collation_oid, as<RowCompareExpr>(node)->inputcollids) {
        if (!is_portable_collation(collation_oid)) return false;
      }
      foreach_oid(family_oid, as<RowCompareExpr>(node)->opfamilies) {
        if (!is_builtin_object(family_oid)) return false;
      }
      break;
    case T_ArrayCoerceExpr:
    case T_ArrayExpr:
    case T_BoolExpr:
    case T_BooleanTest:
    case T_CaseExpr:
    case T_CaseTestExpr:
    case T_CoalesceExpr:
    case T_Const:
    case T_DistinctExpr:
    case T_FuncExpr:
    case T_MinMaxExpr:
    case T_NullIfExpr:
    case T_NullTest:
    case T_OpExpr:
    case T_Param:
    case T_RelabelType:
    case T_ScalarArrayOpExpr:
    case T_SubscriptingRef:
      break;
    default:
      return false;
  }
  // The columns of a built-in function's record, as of jsonb_each(), have portable types.
  const bool is_record_set = is_set_function(node) && exprType(node) == RECORDOID;
  return (is_record_set || contains_type(kPortableTypes, exprType(node))) &&
         is_portable_collation(exprInputCollation(node)) &&
         (get_database_locale().matches_nodes || !reads_database_locale(node)) &&
         call_postgres([&] { return has_builtin_operator_classes(node); }) &&
         analyze_node(node).is_shippable;
}

bool has_bytewise_equality(Oid collation_oid) {
  return is_builtin_object(collation_oid) ||
         call_postgres([&] { return get_collation_isdeterministic(collation_oid); });
}

bool has_bytewise_order(Oid collation_oid) {
  return collation_oid == InvalidOid ||
         call_postgres([&] { return pg_newlocale_from_collation(collation_oid)->collate_is_c; }) ||
         (collation_oid == DEFAULT_COLLATION_OID && get_database_locale().has_code_point_order);
}

std::optional<Collation> find_linguistic_collation(Oid collation_oid) {
  const pg_locale_t locale =
      call_postgres([&] { return pg_newlocale_from_collation(collation_oid); });
  if (GetDatabaseEncoding() != PG_UTF8 || !locale->deterministic) return std::nullopt;
  const bool is_icu = locale->provider == COLLPROVIDER_ICU;
  const bool is_default = collation_oid == DEFAULT_COLLATION_OID;
  // Returns null for a NULL attribute of the collation's catalog row.
  const auto read_attribute = [&](AttrNumber of_database, AttrNumber of_collation) {
    return call_postgres([&] {
      const int cache = is_default ? DATABASEOID : COLLOID;
      HeapTuple tuple =
          SearchSysCache1(cache, ObjectIdGetDatum(is_default ? MyDatabaseId : collation_oid));
      if (!HeapTupleIsValid(tuple))
        elog(ERROR, "cache lookup failed for collation %u", collation_oid);
      bool is_null = false;
      const Datum value =
          SysCacheGetAttr(cache, tuple, is_default ? of_database : of_collation, &is_null);
      char* result = is_null ? nullptr : TextDatumGetCString(value);
      ReleaseSysCache(tuple);
      return result;
    });
  };
  const char* name =
      is_icu ? read_attribute(Anum_pg_database_datlocale, Anum_pg_collation_colllocale)
             : read_attribute(Anum_pg_database_datcollate, Anum_pg_collation_collcollate);
  if (name == nullptr ||
      read_attribute(Anum_pg_database_daticurules, Anum_pg_collation_collicurules) != nullptr) {
    return std::nullopt;
  }
  return describe_collation(is_icu, name);
}

bool is_collation_indeterminate(Oid type_oid, Oid collation_oid) {
  return collation_oid == InvalidOid && call_postgres([&] { return type_is_collatable(type_oid); });
}

bool is_collation_native(std::string_view symbol, Oid collation_oid) {
  if (collation_oid == InvalidOid) return true;
  if (GetDatabaseEncoding() != PG_UTF8 || !has_bytewise_equality(collation_oid)) return false;
  const auto has_part = [&](std::initializer_list<std::string_view> parts) {
    return std::ranges::any_of(parts, [&](auto part) { return absl::StrContains(symbol, part); });
  };
  if (has_part({"lower", "upper", "initcap", "casefold", "iclike", "icnlike", "regex"})) {
    // The kernels have the simple Unicode case mapping of C.UTF-8.
    return call_postgres([&] {
      const pg_locale_t locale = pg_newlocale_from_collation(collation_oid);
      if (locale->provider == COLLPROVIDER_BUILTIN) {
        return !locale->ctype_is_c && !locale->info.builtin.casemap_full;
      }
      return false;
    });
  }
  return !has_part({"_lt", "_le", "_gt", "_ge", "charl", "charg", "cmp", "larger", "smaller"}) ||
         symbol == "text_left" || symbol == "bpcharlen" || has_bytewise_order(collation_oid);
}

bool can_evaluate_on_nodes(Node* expression) {
  if (exprType(expression) == RECORDOID && !is_set_function(expression)) return false;
  return GetDatabaseEncoding() == PG_UTF8 &&
         !has_descendant(expression, [](Node* node, Index) { return !is_portable_node(node); });
}

void add_time_requirements(Node* expression, CallRequirements& requirements) {
  const auto has_zoned_type = [](Node* node, Index) {
    constexpr Oid kZonedTypes[] = {TIMESTAMPTZOID, TIMETZOID, TSTZRANGEOID};
    return !IsA(node, List) && !IsA(node, CaseWhen) && contains_type(kZonedTypes, exprType(node));
  };
  const auto parses_date_or_time = [](Node* node, Index) {
    if (IsA(node, FuncExpr)) return as<FuncExpr>(node)->funcid == F_PG_INPUT_IS_VALID;
    return IsA(node, CoerceViaIO) && contains_type(kDateTimeTypes, exprType(node));
  };
  const auto can_name_zone = [&](Node* node, Index depth) {
    const auto reads_zone_name = [](Oid function_oid, void*) {
      const std::string_view symbol = get_builtin_symbol(function_oid);
      return symbol.ends_with("zone") || symbol.ends_with("_in") || symbol == "to_timestamp";
    };
    return parses_date_or_time(node, depth) ||
           call_postgres([&] { return check_functions_in_node(node, reads_zone_name, nullptr); });
  };
  if (has_descendant(expression, parses_date_or_time)) {
    requirements.transaction_start_time = GetCurrentTransactionStartTimestamp();
  } else if (!has_descendant(expression, has_zoned_type)) {
    return;
  }
  requirements.session_time_zone_hash = hash_session_time_zone();
  if (has_descendant(expression, can_name_zone))
    requirements.time_zone_files_hash = hash_time_zone_files();
}

CallRequirements find_call_requirements(Node* expression) {
  CallRequirements requirements;
  add_time_requirements(expression, requirements);
  return requirements;
}

}  // namespace mpp
