#include "coordinator/query/changes/past_privileges.h"

#include <algorithm>

#include "coordinator/analysis/domain_checks.h"
#include "coordinator/analysis/function_properties.h"
#include "coordinator/derived_catalog/derived_lookup.h"
#include "postgres/nested_types.h"
#include "postgres/postgres_objects.h"

extern "C" {
#include "catalog/pg_type_d.h"
#include "executor/executor.h"
#include "rewrite/prs2lock.h"
#include "rewrite/rowsecurity.h"
#include "utils/acl.h"
#include "utils/fmgroids.h"
#include "utils/lsyscache.h"
#include "utils/rls.h"
#include "utils/syscache.h"
}

namespace mpp {
namespace {

// The other expressions have a built-in type, or one that is part of an argument's.
constexpr NodeTag kTypedExpressionTags[] = {
    T_Aggref,      T_ArrayCoerceExpr, T_ArrayExpr,          T_CoerceToDomain, T_CoerceToDomainValue,
    T_CoerceViaIO, T_Const,           T_ConvertRowtypeExpr, T_FuncExpr,       T_JsonConstructorExpr,
    T_JsonExpr,    T_Param,           T_RelabelType,        T_RowExpr,        T_SubLink,
    T_Var,         T_WindowFunc};

// Returns whether `predicate` holds for the type of an expression or defined column in `tree`.
bool has_type(void* tree, bool (*predicate)(Oid)) {
  return has_descendant(tree, [&](Node* node, Index) {
    if (std::ranges::count(kTypedExpressionTags, nodeTag(node)) > 0)
      return predicate(call_postgres([&] { return exprType(node); }));
    const List* type_oids = IsA(node, TableFunc) ? as<TableFunc>(node)->coltypes : NIL;
    if (IsA(node, RangeTblFunction)) type_oids = as<RangeTblFunction>(node)->funccoltypes;
    foreach_oid(type_oid, type_oids) {
      if (predicate(type_oid)) return true;
    }
    return false;
  });
}

bool may_contain_user_type(Oid type_oid) {
  return type_oid >= FirstNormalObjectId || type_oid == RECORDOID || type_oid == RECORDARRAYOID;
}

bool may_call_query(void* tree);

// Input functions check nested domains, and the functions that build JSON call casts to json.
bool may_conversion_call_query(Oid type_oid) {
  if (type_oid < FirstNormalObjectId) return false;
  foreach_oid(oid, call_postgres([&] { return list_nested_types(type_oid); })) {
    if (oid >= FirstNormalObjectId &&
        call_postgres([&] { return SearchSysCacheExists2(CASTSOURCETARGET, oid, JSONOID); }))
      return true;
  }
  return may_call_query(list_nested_domain_checks(type_oid));
}

// Returns whether `node` parses a value of a type that an argument names. pg_input_is_valid() is
// shippable only for a built-in type.
bool parses_arbitrary_type(Node* node, const FunctionProperties& properties) {
  const auto* call = as<FuncExpr>(node);
  if (!IsA(node, FuncExpr) || call->args == NIL) return false;
  return call->funcid == F_PG_INPUT_ERROR_INFO ||
         (call->funcid == F_PG_INPUT_IS_VALID && !properties.is_shippable) ||
         call_postgres([&] { return exprType(as_node(linitial(call->args))); }) == CSTRINGOID;
}

// Disregards subqueries. A user-defined function may be declared IMMUTABLE, and still run a query.
// Every built-in conversion of arbitrary types is mutable. The fields of a record that it converts
// can be defined anywhere in `tree`.
bool may_call_query(void* tree) {
  return has_descendant(tree, [&](Node* node, Index) {
    const FunctionProperties properties = analyze_node(node);
    return properties.is_user_defined || properties.may_run_query ||
           parses_arbitrary_type(node, properties) ||
           (properties.is_mutable() && has_type(node, may_contain_user_type) &&
            has_type(tree, may_conversion_call_query)) ||
           (IsA(node, CoerceToDomain) &&
            may_call_query(list_domain_checks(as<CoerceToDomain>(node)->resulttype)));
  });
}

bool has_row_security(Oid table_oid, Oid role_oid) {
  return call_postgres([&] { return check_enable_rls(table_oid, role_oid, true); }) == RLS_ENABLED;
}

void check_policies(Relation table, Oid role_oid) {
  if (!has_row_security(table->rd_id, role_oid)) return;
  foreach_ptr(RowSecurityPolicy, policy, table->rd_rsdesc->policies) {
    if (policy->qual == nullptr || (!has_sublink(policy->qual) && !may_call_query(policy->qual)))
      continue;
    throw_error(sqlstate::kFeatureNotSupported,
                R"(mpp.read_as_of does not support policy "{}" of table "{}", )"
                "which may read other tables",
                policy->policy_name, RelationGetRelationName(table));
  }
}

// Returns null unless the relation's sources are read with its owner's privileges.
Query* find_owner_query(Relation relation) {
  const bool is_view = relation->rd_rel->relkind == RELKIND_VIEW;
  if (is_view ? RelationHasSecurityInvoker(relation) : !is_derived_table(relation->rd_id))
    return nullptr;
  for (const RewriteRule* rule :
       std::span(relation->rd_rules->rules, relation->rd_rules->numLocks)) {
    if (rule->event == CMD_SELECT)
      return call_postgres([&] { return copy_node(linitial_node(Query, rule->actions)); });
  }
  return nullptr;
}

// Like a supported policy, such a query decides on each row by that row's own values.
bool reads_one_source(Query* query) {
  int source_count = 0;
  visit_descendants(query, [&](Node* node, Index) {
    source_count += IsA(node, RangeTblEntry) && (as<RangeTblEntry>(node)->rtekind == RTE_RELATION ||
                                                 as<RangeTblEntry>(node)->rtekind == RTE_CTE);
  });
  return source_count <= 1 && !may_call_query(query);
}

void check_view_sources(Relation view) {
  Query* definition = find_owner_query(view);
  if (definition == nullptr ||
      call_postgres([&] { return has_privs_of_role(GetUserId(), view->rd_rel->relowner); }) ||
      reads_one_source(definition))
    return;
  visit_descendants(definition, [&](Node* node, Index) {
    if (!IsA(node, Query)) return;
    foreach_node(RTEPermissionInfo, source, as<Query>(node)->rteperminfos) {
      source->checkAsUser = InvalidOid;
      if (call_postgres([&] { return ExecCheckOneRelPerms(source); }) &&
          !has_row_security(source->relid, InvalidOid))
        continue;
      throw Error(
          sqlstate::kInsufficientPrivilege,
          fmt::format(R"(permission denied to read view "{}" while mpp.read_as_of is set)",
                      RelationGetRelationName(view)),
          fmt::format(R"(The view may read past permissions, so the current role needs SELECT )"
                      R"(on "{}" itself, without row security.)",
                      call_postgres([&] { return get_rel_name(source->relid); })));
    }
  });
}

}  // namespace

void check_past_reader(Oid table_oid) {
  if (call_postgres([] { return has_privs_of_role(GetOuterUserId(), GetUserId()); })) return;
  throw Error(sqlstate::kInsufficientPrivilege,
              fmt::format(R"(permission denied to read table "{}" as another role )"
                          "while mpp.read_as_of is set",
                          call_postgres([&] { return get_rel_name(table_oid); })),
              "A SECURITY DEFINER function could read past permissions.");
}

void check_past_access(const RTEPermissionInfo& permission) {
  const OpenRelation relation(permission.relid);
  check_policies(relation.get(), permission.checkAsUser);
  check_view_sources(relation.get());
}

}  // namespace mpp
