#include "coordinator/query/changes/past_privileges.h"

#include "coordinator/derived/catalog/derived_lookup.h"
#include "coordinator/query/analysis/domain_checks.h"
#include "coordinator/query/analysis/function_properties.h"
#include "postgres/postgres_objects.h"

extern "C" {
#include "executor/executor.h"
#include "rewrite/prs2lock.h"
#include "rewrite/rowsecurity.h"
#include "utils/acl.h"
#include "utils/lsyscache.h"
#include "utils/rls.h"
}

namespace mpp {
namespace {

// Disregards subqueries. A user-defined function may be declared IMMUTABLE, and still run a query.
bool may_call_query(void* tree) {
  return has_descendant(tree, [](Node* node, Index) {
    const FunctionProperties properties = analyze_node(node);
    return properties.is_user_defined || properties.may_run_query ||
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
