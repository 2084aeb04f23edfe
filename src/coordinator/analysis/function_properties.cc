#include "coordinator/analysis/function_properties.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/ascii.h>

#include <algorithm>

#include "coordinator/analysis/builtin_functions.h"
#include "coordinator/analysis/domain_checks.h"
#include "coordinator/analysis/random_seed.h"
#include "coordinator/analysis/unordered_sequences.h"
#include "coordinator/analysis/zone_names.h"

extern "C" {
#include "access/htup_details.h"
#include "catalog/namespace.h"
#include "catalog/pg_language_d.h"
#include "catalog/pg_proc.h"
#include "catalog/pg_type.h"
#include "miscadmin.h"
#include "optimizer/optimizer.h"
#include "utils/builtins.h"
#include "utils/fmgroids.h"
#include "utils/lsyscache.h"
#include "utils/syscache.h"
}

namespace mpp {
namespace {

// Like scalar operations, these nodes run no code but the functions of visit_node_functions().
constexpr NodeTag kQueryStructureTags[] = {T_Aggref,
                                           T_AlternativeSubPlan,
                                           T_CTECycleClause,
                                           T_CTESearchClause,
                                           T_CoerceToDomainValue,
                                           T_CommonTableExpr,
                                           T_CurrentOfExpr,
                                           T_FromExpr,
                                           T_GroupingFunc,
                                           T_InferenceElem,
                                           T_JoinExpr,
                                           T_MergeAction,
                                           T_MergeSupportFunc,
                                           T_OnConflictExpr,
                                           T_Param,
                                           T_PlaceHolderVar,
                                           T_Query,
                                           T_RangeTblEntry,
                                           T_RangeTblFunction,
                                           T_RangeTblRef,
                                           T_ReturningExpr,
                                           T_SetOperationStmt,
                                           T_SetToDefault,
                                           T_SortGroupClause,
                                           T_SubLink,
                                           T_SubPlan,
                                           T_TableSampleClause,
                                           T_TargetEntry,
                                           T_Var,
                                           T_WindowClause,
                                           T_WindowFuncRunCondition,
                                           T_WithCheckOption};

constexpr Oid kScalarTypeOids[] = {
    BOOLOID, BPCHAROID,    DATEOID,        FLOAT4OID,  FLOAT8OID, INT2OID,    INT4OID,
    INT8OID, INTERVALOID,  JSONBOID,       JSONOID,    NAMEOID,   NUMERICOID, TEXTOID,
    TIMEOID, TIMESTAMPOID, TIMESTAMPTZOID, UNKNOWNOID, UUIDOID,   VARCHAROID};

// The functions down to get_setting_name() are C-style code. The compiled volatile functions that
// run queries are marked as parallel unsafe.
bool may_volatile_function_run_query(Oid function_oid) {
  HeapTuple tuple = SearchSysCache1(PROCOID, ObjectIdGetDatum(function_oid));
  if (!HeapTupleIsValid(tuple)) return true;
  const auto* function = as<FormData_pg_proc>(GETSTRUCT(tuple));
  const bool is_compiled =
      function->prolang == INTERNALlanguageId || function->prolang == ClanguageId;
  const bool result = !is_compiled || function->proparallel == PROPARALLEL_UNSAFE;
  ReleaseSysCache(tuple);
  return result;
}

// Returns an empty string unless the first argument of `call` is a constant.
const char* get_setting_name(const FuncExpr& call) {
  const auto* name = as<Const>(linitial(call.args));
  return IsA(name, Const) && !name->constisnull ? TextDatumGetCString(name->constvalue) : "";
}

// `function_oid` returns a random value. No seed affects a uuid.
bool is_seeded_generator(Oid function_oid) {
  return is_random_seed_set() && function_oid != F_GEN_RANDOM_UUID && function_oid != F_UUIDV4;
}

// Returns whether `call` is pg_input_is_valid() with the constant name of a type that is the same,
// and reads only forwarded settings, on every server. The node that parses an invalid name raises
// PostgreSQL's error.
bool validates_builtin_type(const FuncExpr& call) {
  if (call.funcid != F_PG_INPUT_IS_VALID) return false;
  const auto* argument = as<Const>(lsecond(call.args));
  if (!IsA(argument, Const) || argument->constisnull) return false;
  const std::string name = absl::AsciiStrToLower(
      call_postgres([&] { return TextDatumGetCString(argument->constvalue); }));
  if (name.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789 ,()[]") != name.npos)
    return false;
  const std::string first_word = name.substr(0, name.find_first_of(" (["));
  // The search path does not affect a key word.
  constexpr std::string_view kKeyWords[] = {"bigint",  "boolean", "char", "character",
                                            "decimal", "float",   "int",  "integer",
                                            "real",    "smallint"};
  if (name == "double precision" || std::ranges::count(kKeyWords, first_word) > 0) return true;
  const Oid type_oid = call_postgres([&] { return TypenameGetTypid(first_word.c_str()); });
  return type_oid == INETOID || std::ranges::count(kScalarTypeOids, type_oid) > 0;
}

std::string_view get_symbol_or_name(Oid function_oid) {
  const std::string_view symbol = get_builtin_symbol(function_oid);
  return symbol.empty() ? call_postgres([&] { return get_func_name(function_oid); }) : symbol;
}

BuiltinFunction get_builtin_entry(Oid function_oid) {
  static absl::flat_hash_map<Oid, BuiltinFunction> entries;
  if (!entries.contains(function_oid))
    entries[function_oid] = find_builtin_function(get_symbol_or_name(function_oid));
  return entries[function_oid];
}

// C-style code. Extensions declare such functions immutable, as for cube and hstore(record).
bool may_call_output_function(Oid function_oid) {
  Oid* argument_types = nullptr;
  int argument_count = 0;
  return get_func_signature(function_oid, &argument_types, &argument_count) == CSTRINGOID ||
         std::ranges::count(std::span(argument_types, argument_count), RECORDOID) > 0;
}

SettingSet get_immutable_reads(Oid function_oid) {
  if (function_oid >= FirstNormalObjectId) {
    const bool is_output = call_postgres([&] { return may_call_output_function(function_oid); });
    return SettingSet(is_output ? kFormatSettings : kNoSettings);
  }
  static absl::flat_hash_map<Oid, SettingSet> entries;
  if (!entries.contains(function_oid))
    entries[function_oid] = find_immutable_reads(get_symbol_or_name(function_oid));
  return entries[function_oid];
}

// Returns whether a constant argument keeps an immutable function from reading the time zone
// settings: the full name of a zone, or a JSON path without a method for times.
bool has_zone_independent_argument(Oid function_oid, const List* arguments) {
  if (const char* zone_name = find_zone_name(function_oid, arguments))
    return is_full_zone_name(zone_name);
  const auto* path = list_length(arguments) > 1 ? as<Const>(lsecond(arguments)) : nullptr;
  return path != nullptr && IsA(path, Const) && path->consttype == JSONPATHOID &&
         !path->constisnull && call_postgres([&] {
           return strstr(OidOutputFunctionCall(F_JSONPATH_OUT, path->constvalue), "time") ==
                  nullptr;
         });
}

// C-style code. Returns the default values that PostgreSQL's planner will add to a call. Those of
// built-in functions are constants.
List* list_omitted_arguments(Oid function_oid, const List* arguments) {
  if (function_oid < FirstNormalObjectId) return NIL;
  const int parameter_count = get_func_nargs(function_oid);
  if (parameter_count <= list_length(arguments)) return NIL;
  Bitmapset* given_indexes = nullptr;
  foreach_ptr(Node, argument, arguments) {
    given_indexes = bms_add_member(given_indexes, IsA(argument, NamedArgExpr)
                                                      ? as<NamedArgExpr>(argument)->argnumber
                                                      : foreach_current_index(argument));
  }
  HeapTuple tuple = SearchSysCacheCopy1(PROCOID, ObjectIdGetDatum(function_oid));
  const auto* defaults = as<List>(stringToNode(
      TextDatumGetCString(SysCacheGetAttrNotNull(PROCOID, tuple, Anum_pg_proc_proargdefaults))));
  List* omitted = NIL;
  foreach_ptr(Node, value, defaults) {
    const int index = parameter_count - list_length(defaults) + foreach_current_index(value);
    if (!bms_is_member(index, given_indexes)) omitted = lappend(omitted, value);
  }
  return omitted;
}

FunctionProperties analyze_omitted_arguments(Oid function_oid, const List* arguments) {
  return analyze_expression(call_postgres([&] {
    // A default value can call its own function.
    check_stack_depth();
    return list_omitted_arguments(function_oid, arguments);
  }));
}

void add_setting_argument(const FuncExpr& call, FunctionProperties& properties) {
  const bool is_read =
      call.funcid == F_CURRENT_SETTING_TEXT || call.funcid == F_CURRENT_SETTING_TEXT_BOOL;
  if (!is_read && call.funcid != F_SET_CONFIG) return;
  SettingSet& settings = is_read ? properties.read_settings : properties.assigned_settings;
  settings = SettingSet();
  settings.add_name(call_postgres([&] { return get_setting_name(call); }));
}

// Returns whether `function_oid` is one such as concat(), and `arguments` cannot contain the
// name of an object, as a regclass does.
bool prints_only_scalars(Oid function_oid, const List* arguments) {
  if (function_oid >= FirstNormalObjectId || !get_builtin_entry(function_oid).prints_arguments) {
    return false;
  }
  foreach_ptr(Node, argument, arguments) {
    if (std::ranges::count(kScalarTypeOids, exprType(argument)) == 0) return false;
  }
  return true;
}

SettingGroups get_read_settings(const SQLValueFunction& function) {
  // The date and time functions precede the others in that enumeration.
  if (function.op <= SVFOP_LOCALTIMESTAMP_N) return kTimeZoneSettings;
  return function.op == SVFOP_CURRENT_SCHEMA ? kBuiltinInputSettings : kRoleSettings;
}

}  // namespace

void FunctionProperties::add_properties(const FunctionProperties& other) {
  volatility = std::max(volatility, other.volatility);
  effect = std::max(effect, other.effect);
  if (ordered_function_oid == InvalidOid) ordered_function_oid = other.ordered_function_oid;
  is_user_defined |= other.is_user_defined;
  may_run_query |= other.may_run_query;
  reads_volatile_data |= other.reads_volatile_data;
  is_shippable &= other.is_shippable;
  read_settings.add_settings(other.read_settings);
  assigned_settings.add_settings(other.assigned_settings);
}

void note_random_seed(Oid function_oid) {
  if (function_oid == F_SETSEED) record_random_seed();
}

FunctionProperties analyze_function(Oid function_oid) {
  using enum BuiltinFunction::Kind;
  // Built-in functions that are written in SQL have no symbol; they need a snapshot and a catalog.
  FunctionProperties properties{.is_user_defined = function_oid >= FirstNormalObjectId,
                                .is_shippable = !get_builtin_symbol(function_oid).empty()};
  const char volatility = call_postgres([&] { return func_volatile(function_oid); });
  if (volatility == PROVOLATILE_IMMUTABLE) {
    properties.read_settings = get_immutable_reads(function_oid);
    return properties;
  }
  const BuiltinFunction entry =
      properties.is_user_defined ? BuiltinFunction() : get_builtin_entry(function_oid);
  if (volatility == PROVOLATILE_STABLE) {
    properties.volatility = Volatility::kStable;
    properties.may_run_query = properties.is_user_defined || entry.kind == kRunsQuery;
    properties.is_shippable &= entry.kind == kShippable;
    properties.read_settings.add_groups(entry.read_settings);
    return properties;
  }
  properties.volatility = Volatility::kVolatile;
  if (entry.kind == kRandomValue && !is_seeded_generator(function_oid)) return properties;
  properties.is_shippable = false;
  properties.ordered_function_oid = function_oid;
  // A seeded generator is a sequence of values.
  if (entry.kind == kRandomValue) properties.effect = Effect::kSequence;
  if (entry.kind == kRandomValue || entry.kind == kClockValue) return properties;
  properties.effect = entry.kind == kSequenceValue ? Effect::kSequence : Effect::kAny;
  properties.reads_volatile_data = entry.kind != kServerState;
  properties.may_run_query = entry.kind != kSequenceValue && call_postgres([&] {
                               return may_volatile_function_run_query(function_oid);
                             });
  return properties;
}

FunctionProperties analyze_node(Node* node) {
  FunctionProperties properties;
  if (IsA(node, Var) || IsA(node, Const) || IsA(node, List)) return properties;
  if (is_unordered_sequence(node))
    return {.volatility = Volatility::kVolatile, .is_shippable = false};
  const List* arguments = IsA(node, FuncExpr) ? as<FuncExpr>(node)->args : NIL;
  if (IsA(node, OpExpr)) arguments = as<OpExpr>(node)->args;
  visit_node_functions(node, [&](Oid function_oid) {
    properties.add_properties(analyze_function(function_oid));
    if (properties.is_mutable() && arguments != NIL &&
        prints_only_scalars(function_oid, arguments)) {
      properties.read_settings = SettingSet(kFormatSettings);
    }
    if (!properties.is_mutable() && !properties.is_user_defined &&
        !properties.read_settings.is_empty() &&
        has_zone_independent_argument(function_oid, arguments)) {
      properties.read_settings = SettingSet();
    }
  });
  const auto add_stable_reads = [&](SettingGroups groups) {
    properties.add_properties({.volatility = Volatility::kStable,
                               .is_shippable = false,
                               .read_settings = SettingSet(groups)});
  };
  switch (nodeTag(node)) {
    case T_FuncExpr:
      add_setting_argument(*as<FuncExpr>(node), properties);
      properties.is_shippable |= validates_builtin_type(*as<FuncExpr>(node));
      properties.add_properties(analyze_omitted_arguments(as<FuncExpr>(node)->funcid, arguments));
      break;
    case T_WindowFunc:
      properties.add_properties(
          analyze_omitted_arguments(as<WindowFunc>(node)->winfnoid, as<WindowFunc>(node)->args));
      break;
    case T_SQLValueFunction:
      add_stable_reads(get_read_settings(*as<SQLValueFunction>(node)));
      break;
    case T_JsonConstructorExpr:
    case T_JsonExpr:
    case T_TableFunc:
    case T_XmlExpr:
      add_stable_reads(kBuiltinInputSettings);
      break;
    case T_CoerceToDomain: {
      const FunctionProperties checks =
          analyze_expression(list_domain_checks(as<CoerceToDomain>(node)->resulttype));
      properties.effect = checks.effect;
      properties.read_settings = checks.read_settings;
      break;
    }
    case T_NextValueExpr:
      return analyze_function(F_NEXTVAL);
    default:
      if (is_scalar_operation(node) || std::ranges::count(kQueryStructureTags, nodeTag(node)) > 0)
        break;
      // An unknown node counts as a function that runs an arbitrary query.
      properties = analyze_function(F_QUERY_TO_XML);
      properties.read_settings.add_groups(kAllSettings);
  }
  return properties;
}

FunctionProperties analyze_expression(void* tree) {
  FunctionProperties properties;
  visit_descendants(tree,
                    [&](Node* node, Index) { properties.add_properties(analyze_node(node)); });
  return properties;
}

bool is_volatile_expression(void* tree) {
  return call_cpp([&] { return analyze_expression(tree).is_volatile(); });
}

bool calls_mutable_user_function(Node* node) {
  const FunctionProperties properties = analyze_node(node);
  return properties.is_user_defined && properties.is_mutable();
}

const char* find_side_effect(void* tree) {
  const Oid function_oid = analyze_expression(tree).ordered_function_oid;
  if (function_oid == InvalidOid) return nullptr;
  return call_postgres([&] { return get_func_name(function_oid); });
}

}  // namespace mpp
