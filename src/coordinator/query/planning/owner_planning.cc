#include "coordinator/query/planning/owner_planning.h"

#include "coordinator/analysis/postgres_tree.h"
#include "coordinator/catalog/table_descriptor.h"
#include "postgres/postgres_objects.h"
#include "postgres/restricted_role_scope.h"

extern "C" {
#include "utils/acl.h"
}

namespace mpp {
namespace {

// No expression of the caller may be simplified with the privileges of the owner.
bool is_other_than_column(Node* node, void* context) {
  if (node == nullptr || IsA(node, Var) || IsA(node, RangeTblRef)) return false;
  return !(IsA(node, List) || IsA(node, TargetEntry) || IsA(node, FromExpr)) ||
         expression_tree_walker_impl(node, is_other_than_column, context);
}

// Returns InvalidOid unless the query has the form SELECT columns FROM ONLY table.
Oid find_copied_table(Query* query) {
  if (query->commandType != CMD_SELECT || list_length(query->rtable) != 1) return InvalidOid;
  const auto* entry = linitial_node(RangeTblEntry, query->rtable);
  const bool is_copy = entry->rtekind == RTE_RELATION && !entry->inh &&
                       !query_tree_walker_impl(query, is_other_than_column, nullptr, 0);
  return is_copy ? entry->relid : InvalidOid;
}

}  // namespace

bool is_table_copy(Query* query) {
  const Oid table_oid = find_copied_table(query);
  return table_oid != InvalidOid && call_cpp([&] { return may_be_distributed(table_oid, false); });
}

PlannedStmt* plan_table_copy_as_owner(Query* query, absl::FunctionRef<PlannedStmt*()> plan) {
  if (!is_table_copy(query)) return plan();
  const Oid table_oid = linitial_node(RangeTblEntry, query->rtable)->relid;
  const Oid owner_oid = call_cpp([&] { return OpenRelation(table_oid)->rd_rel->relowner; });
  if (!member_can_set_role(GetUserId(), owner_oid)) return plan();
  return call_cpp([&] {
    const RestrictedRoleScope scope(owner_oid, UserCode::kAllowed);
    return call_postgres(plan);
  });
}

}  // namespace mpp
