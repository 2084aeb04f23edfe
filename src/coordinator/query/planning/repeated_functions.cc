#include "coordinator/query/planning/repeated_functions.h"

#include "coordinator/query/planning/distributed_subplan.h"
#include "coordinator/query/planning/scan_reduction.h"
#include "coordinator/query/postgres_tree.h"

extern "C" {
#include "optimizer/clauses.h"
#include "optimizer/optimizer.h"
}

namespace mpp {
namespace {

// Of the statements that are being planned.
List* repeated_function_oids = NIL;

bool may_be_equal_call(const FuncExpr& call, Node* node) {
  const auto* other = as<FuncExpr>(node);
  if (!IsA(node, FuncExpr) || other == &call || other->funcid != call.funcid) return false;
  for (int index = 0; index < std::min(list_length(call.args), list_length(other->args)); ++index) {
    Node* left = strip_implicit_coercions(as_node(list_nth(call.args, index)));
    Node* right = strip_implicit_coercions(as_node(list_nth(other->args, index)));
    if (IsA(left, Const) && IsA(right, Const) && exprType(left) == exprType(right) &&
        !equal(left, right)) {
      return false;
    }
  }
  return true;
}

bool has_arbitrary_inlined_rows(const RangeTblEntry* entry) {
  PlannerGlobal global{.type = T_PlannerGlobal};
  PlannerInfo root{.type = T_PlannerInfo, .glob = &global};
  RangeTblEntry* copy = copy_node(entry);
  copy->functions = as<List>(eval_const_expressions(&root, as_node(copy->functions)));
  Query* body = inline_set_returning_function(&root, copy);
  return body != nullptr && reads_distributed_table(body) && has_arbitrary_result(body);
}

// Throws PostgresError.
List* list_repeated_functions(Query* statement) {
  List* function_oids = NIL;
  visit_descendants(statement, [&](Node* node, Index) {
    const auto* entry = as<RangeTblEntry>(node);
    if (!IsA(node, RangeTblEntry) || entry->rtekind != RTE_FUNCTION) return;
    const auto* call = as<FuncExpr>(linitial_node(RangeTblFunction, entry->functions)->funcexpr);
    if (!IsA(call, FuncExpr) || !call->funcretset || call->funcid < FirstNormalObjectId ||
        !has_descendant(
            statement, [&](Node* other, Index) { return may_be_equal_call(*call, other); })) {
      return;
    }
    call_postgres([&] {
      if (!list_member_oid(function_oids, call->funcid) && has_arbitrary_inlined_rows(entry)) {
        function_oids = lappend_oid(function_oids, call->funcid);
      }
    });
  });
  return function_oids;
}

}  // namespace

PlannedStmt* plan_with_repeated_functions(Query* statement,
                                          absl::FunctionRef<PlannedStmt*()> plan) {
  List* function_oids = call_cpp([&] { return list_repeated_functions(statement); });
  if (function_oids == NIL) return plan();
  List* const enclosing_oids = repeated_function_oids;
  PlannedStmt* volatile result = nullptr;
  repeated_function_oids = list_concat(function_oids, enclosing_oids);
  PG_TRY();
  {
    result = plan();
  }
  PG_FINALLY();
  {
    repeated_function_oids = enclosing_oids;
  }
  PG_END_TRY();
  return result;
}

bool is_repeated_function(Oid function_oid) {
  return list_member_oid(repeated_function_oids, function_oid);
}

}  // namespace mpp
