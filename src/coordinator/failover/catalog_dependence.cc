#include "coordinator/failover/catalog_dependence.h"

#include <absl/strings/match.h>

#include <algorithm>
#include <span>
#include <string_view>

#include "coordinator/analysis/function_properties.h"
#include "coordinator/catalog/extension.h"

extern "C" {
#include "access/transam.h"
#include "catalog/catalog.h"
#include "catalog/pg_cast_d.h"
#include "catalog/pg_type_d.h"
#include "nodes/nodeFuncs.h"
#include "nodes/plannodes.h"
#include "utils/builtins.h"
#include "utils/fmgroids.h"
#include "utils/lsyscache.h"
#include "utils/syscache.h"
}

namespace mpp {
namespace {

// No system cache has this id, so no invalidation matches it.
constexpr int kMarkCacheId = -1;

// PostgreSQL's functions with these prefixes describe the server, whatever their argument types.
constexpr std::string_view kStatusFunctionPrefixes[] = {
    "pg_backend_pid", "pg_client_encoding",       "pg_conf",      "pg_get_replication_slots",
    "pg_lock_status", "pg_postmaster_start_time", "pg_prepared_", "pg_show_",
    "pg_stat_"};
// The other stable ones with these prefixes take names, describe the snapshot, or search text.
constexpr std::string_view kCatalogFunctionPrefixes[] = {
    "current_schema", "has_", "pg_", "row_security_active", "to_reg", "ts_", "txid_"};

constexpr std::string_view kCatalogSettings[] = {
    "default_table_access_method", "default_tablespace", "default_text_search_config", "role",
    "session_authorization",       "temp_tablespaces"};

struct Sources {
  const Query* top_query = nullptr;
  bool has_status_function = false;
  bool has_shared_catalog = false;
};

bool has_prefix(std::string_view name, std::span<const std::string_view> prefixes) {
  return std::ranges::any_of(prefixes, [&](auto prefix) { return name.starts_with(prefix); });
}

// Returns whether the type is a user's, or its values are looked up by name, as those of regclass.
bool is_catalog_type(Oid type_oid) {
  const Oid element_oid = get_element_type(type_oid);
  if (OidIsValid(element_oid)) return is_catalog_type(element_oid);
  return type_oid >= FirstNormalObjectId || type_oid == ANYENUMOID || type_oid == ACLITEMOID ||
         std::string_view(format_type_be_qualified(type_oid)).starts_with("pg_catalog.reg");
}

bool may_read_catalog(Oid function_oid, void* context) {
  Sources& sources = *static_cast<Sources*>(context);
  const bool is_builtin = function_oid < FirstNormalObjectId;
  const std::string_view name = get_func_name(function_oid);
  if (is_builtin ? has_prefix(name, kStatusFunctionPrefixes)
                 : get_func_namespace(function_oid) == find_extension_schema()) {
    sources.has_status_function = true;
    return false;
  }
  if (!is_builtin) return true;
  const Volatility volatility = call_cpp([&] { return analyze_function(function_oid).volatility; });
  // is_monitoring_function() decides about the volatile ones.
  if (volatility != Volatility::kStable) return false;
  Oid* argument_types = nullptr;
  int argument_count = 0;
  const Oid result_type = get_func_signature(function_oid, &argument_types, &argument_count);
  return has_prefix(name, kCatalogFunctionPrefixes) || is_catalog_type(result_type) ||
         result_type == TSVECTOROID || result_type == TSQUERYOID ||
         std::ranges::any_of(std::span(argument_types, argument_count), [](Oid type_oid) {
           return type_oid == OIDOID || is_catalog_type(type_oid);
         });
}

bool has_user_object(const List* oids) {
  foreach_oid(object_oid, oids) {
    if (object_oid >= FirstNormalObjectId) return true;
  }
  return false;
}

bool is_user_cast(const Node* cast, const void* argument) {
  return GetSysCacheOid2(CASTSOURCETARGET, Anum_pg_cast_oid,
                         ObjectIdGetDatum(exprType(static_cast<const Node*>(argument))),
                         ObjectIdGetDatum(exprType(cast))) >= FirstNormalObjectId;
}

// Returns whether the node itself names a user's operator, cast, collation or column type.
bool names_user_object(Node* node) {
  switch (nodeTag(node)) {
    case T_DistinctExpr:
    case T_NullIfExpr:
    case T_OpExpr:
      return reinterpret_cast<OpExpr*>(node)->opno >= FirstNormalObjectId;
    case T_ScalarArrayOpExpr:
      return castNode(ScalarArrayOpExpr, node)->opno >= FirstNormalObjectId;
    case T_RowCompareExpr:
      return has_user_object(castNode(RowCompareExpr, node)->opnos);
    case T_SortGroupClause:
      return std::max(castNode(SortGroupClause, node)->eqop,
                      castNode(SortGroupClause, node)->sortop) >= FirstNormalObjectId;
    case T_RelabelType:
      return is_user_cast(node, castNode(RelabelType, node)->arg);
    case T_CoerceViaIO:
      return is_user_cast(node, castNode(CoerceViaIO, node)->arg);
    case T_FuncExpr: {
      const FuncExpr& call = *castNode(FuncExpr, node);
      return (call.funcformat == COERCE_EXPLICIT_CAST || call.funcformat == COERCE_IMPLICIT_CAST) &&
             call.args != NIL && is_user_cast(node, linitial(call.args));
    }
    case T_CollateExpr:
      return castNode(CollateExpr, node)->collOid >= FirstNormalObjectId;
    case T_RangeTblFunction:
      return has_user_object(castNode(RangeTblFunction, node)->funccoltypes) ||
             has_user_object(castNode(RangeTblFunction, node)->funccolcollations);
    case T_TableFunc:
      return has_user_object(castNode(TableFunc, node)->coltypes);
    default:
      return false;
  }
}

// The bodies of these SQL functions cast an argument of any type to text.
bool is_text_casting_function(Oid function_oid, void* /*context*/) {
  return function_oid == F_ANYTEXTCAT || function_oid == F_TEXTANYCAT ||
         function_oid == F_QUOTE_LITERAL_ANYELEMENT || function_oid == F_QUOTE_NULLABLE_ANYELEMENT;
}

// Returns whether `node` converts a value without an entry in pg_cast, which a commit may have
// added.
bool is_replaceable_conversion(Node* node) {
  return IsA(node, CoerceViaIO) || IsA(node, ArrayCoerceExpr) ||
         check_functions_in_node(node, is_text_casting_function, nullptr);
}

// Returns the value that the query's condition requires of `name`, or else `name`. A worker of
// pg_dump runs "SELECT set_config(name, ...) FROM pg_settings WHERE name = ..." while its leader
// may block the replay.
Node* resolve_setting_name(Node* name, const Query& query) {
  Node* condition = query.jointree == nullptr ? nullptr : query.jointree->quals;
  if (!IsA(name, Var) || list_length(query.targetList) != 1 || !is_opclause(condition)) return name;
  Expr* target = linitial_node(TargetEntry, query.targetList)->expr;
  const bool is_restricted =
      IsA(target, FuncExpr) && list_member_ptr(castNode(FuncExpr, target)->args, name) &&
      castNode(OpExpr, condition)->opfuncid == F_TEXTEQ && equal(get_leftop(condition), name);
  return is_restricted ? get_rightop(condition) : name;
}

bool may_assign_catalog_setting(Node* node, const Query& query) {
  if (!IsA(node, FuncExpr) || castNode(FuncExpr, node)->funcid != F_SET_CONFIG) return false;
  Node* name =
      resolve_setting_name(static_cast<Node*>(linitial(castNode(FuncExpr, node)->args)), query);
  return !IsA(name, Const) || castNode(Const, name)->constisnull ||
         is_catalog_setting(TextDatumGetCString(castNode(Const, name)->constvalue));
}

bool find_catalog_use(Node* node, void* context) {
  if (node == nullptr) return false;
  if (names_user_object(node) || is_replaceable_conversion(node) ||
      may_assign_catalog_setting(node, *static_cast<Sources*>(context)->top_query))
    return true;
  switch (nodeTag(node)) {
    case T_Query:
      return query_tree_walker_impl(castNode(Query, node), find_catalog_use, context,
                                    QTW_EXAMINE_RTES_BEFORE | QTW_EXAMINE_SORTGROUP);
    case T_RangeTblEntry: {
      // An expanded view keeps its OID.
      const Oid relation_oid = castNode(RangeTblEntry, node)->relid;
      static_cast<Sources*>(context)->has_shared_catalog |= IsSharedRelation(relation_oid);
      return relation_oid >= FirstNormalObjectId &&
             get_rel_namespace(relation_oid) != find_extension_schema();
    }
    case T_SQLValueFunction:
      return castNode(SQLValueFunction, node)->op == SVFOP_CURRENT_SCHEMA;
    case T_ArrayCoerceExpr:
    case T_ArrayExpr:
    case T_CoerceToDomain:
    case T_Const:
    case T_JsonConstructorExpr:
    case T_JsonExpr:
    case T_Param:
    case T_RowExpr:
      if (is_catalog_type(exprType(node))) return true;
      break;
    default:
      if (check_functions_in_node(node, may_read_catalog, context)) return true;
  }
  return expression_tree_walker_impl(node, find_catalog_use, context);
}

}  // namespace

bool is_catalog_independent(Query* query) {
  Sources sources{query};
  if (find_catalog_use(reinterpret_cast<Node*>(query), &sources)) return false;
  return sources.has_status_function || !sources.has_shared_catalog;
}

bool is_catalog_setting(const char* name) {
  return std::ranges::any_of(kCatalogSettings,
                             [&](auto setting) { return absl::EqualsIgnoreCase(name, setting); });
}

void mark_catalog_independent(PlannedStmt& plan) {
  PlanInvalItem* mark = makeNode(PlanInvalItem);
  mark->cacheId = kMarkCacheId;
  plan.invalItems = lcons(mark, plan.invalItems);
}

bool is_marked_catalog_independent(const PlannedStmt& plan) {
  return plan.invalItems != NIL &&
         linitial_node(PlanInvalItem, plan.invalItems)->cacheId == kMarkCacheId;
}

}  // namespace mpp
