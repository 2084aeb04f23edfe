#include "coordinator/query/planning/union_rechecks.h"

#include <algorithm>
#include <vector>

#include "coordinator/analysis/postgres_tree.h"
#include "coordinator/query/planning/repeated_functions.h"

namespace mpp {
namespace {

// The functions of this namespace throw PostgresError.
bool can_recheck_rows(Query* statement) {
  return has_descendant(statement, [](Node* node, Index) {
    const auto* query = as<Query>(node);
    return IsA(node, Query) &&
           (query->commandType == CMD_UPDATE || query->commandType == CMD_DELETE ||
            query->commandType == CMD_MERGE || query->rowMarks != NIL);
  });
}

bool is_union_all(Node* node) {
  if (!IsA(node, Query)) return false;
  const auto* operation = as<SetOperationStmt>(as<Query>(node)->setOperations);
  return operation != nullptr && operation->op == SETOP_UNION && operation->all;
}

// PostgreSQL flattens no union with a WITH clause, and plans no WITH query without a reference.
void add_unused_cte(Query& query) {
  call_postgres([&] {
    Query* empty_query = makeNode(Query);
    empty_query->commandType = CMD_SELECT;
    empty_query->jointree = makeFromExpr(NIL, nullptr);
    CommonTableExpr* cte = makeNode(CommonTableExpr);
    // No identifier is empty.
    cte->ctename = pstrdup("");
    cte->ctequery = as_node(empty_query);
    query.cteList = lappend(query.cteList, cte);
  });
}

// Returns the function of a range table entry if PostgreSQL would inline a UNION ALL with it.
// `enclosing_oids` ends a recursion.
Oid find_union_function(Node* node, std::vector<Oid> enclosing_oids) {
  const auto* entry = as<RangeTblEntry>(node);
  if (!IsA(node, RangeTblEntry) || entry->rtekind != RTE_FUNCTION) return InvalidOid;
  const auto* call = as<FuncExpr>(linitial_node(RangeTblFunction, entry->functions)->funcexpr);
  if (!IsA(call, FuncExpr) || std::ranges::count(enclosing_oids, call->funcid) > 0)
    return InvalidOid;
  Query* body = find_inlined_body(entry, *call);
  enclosing_oids.push_back(call->funcid);
  // A stable function may lock rows only if it is inlined.
  const bool has_union =
      body != nullptr && !has_locking_clause(body) && has_descendant(body, [&](Node* child, Index) {
        return is_union_all(child) || find_union_function(child, enclosing_oids) != InvalidOid;
      });
  return has_union ? call->funcid : InvalidOid;
}

// Returns the functions that must not be inlined.
List* separate_unions(Query* statement) {
  List* function_oids = NIL;
  if (!can_recheck_rows(statement)) return NIL;
  visit_descendants(statement, [&](Node* node, Index) {
    if (is_union_all(node) && as<Query>(node)->cteList == NIL) add_unused_cte(*as<Query>(node));
    if (const Oid oid = find_union_function(node, {}))
      function_oids = call_postgres([&] { return lappend_oid(function_oids, oid); });
  });
  return function_oids;
}

}  // namespace

PlannedStmt* plan_with_separate_unions(PlannerCall call, PlannerStage next_stage) {
  return plan_without_inlining(call_cpp([&] { return separate_unions(call.query); }),
                               [&] { return next_stage(call); });
}

}  // namespace mpp
