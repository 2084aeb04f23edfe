#include "coordinator/query/planning/repeated_functions.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <vector>

#include "coordinator/analysis/postgres_tree.h"
#include "coordinator/query/binder/arbitrary_results.h"
#include "coordinator/query/binder/partition_pruning.h"
#include "coordinator/query/evaluation_error.h"
#include "coordinator/query/planning/distributed_subplan.h"
#include "coordinator/query/planning/scan_paths.h"
#include "coordinator/query/planning/view_expansion.h"
#include "postgres/subtransaction.h"

extern "C" {
#include "access/htup_details.h"
#include "catalog/pg_language_d.h"
#include "catalog/pg_proc.h"
#include "optimizer/clauses.h"
#include "optimizer/cost.h"
#include "optimizer/optimizer.h"
#include "utils/syscache.h"
}

namespace mpp {
namespace {

// Of the statements that are being planned.
List* repeated_function_oids = NIL;

bool may_be_equal_arguments(const List* arguments, const List* others) {
  for (int index = 0; index < std::min(list_length(arguments), list_length(others)); ++index) {
    Node* left = as_node(list_nth(arguments, index));
    Node* right = as_node(list_nth(others, index));
    if (IsA(left, Const) && IsA(right, Const) && exprType(left) == exprType(right) &&
        !equal(left, right)) {
      return false;
    }
  }
  return true;
}

bool is_user_set_function(Node* node) {
  return IsA(node, FuncExpr) && as<FuncExpr>(node)->funcretset &&
         as<FuncExpr>(node)->funcid >= FirstNormalObjectId;
}

bool is_stable_sql_function(Oid function_oid) {
  HeapTuple tuple = SearchSysCache1(PROCOID, ObjectIdGetDatum(function_oid));
  if (!HeapTupleIsValid(tuple)) return false;
  const auto* function = reinterpret_cast<Form_pg_proc>(GETSTRUCT(tuple));
  const bool result =
      function->prolang == SQLlanguageId && function->provolatile != PROVOLATILE_VOLATILE;
  ReleaseSysCache(tuple);
  return result;
}

// PostgreSQL's planner may not reach a call, and therefore decides whether the errors of its body
// and arguments are raised. Throws PostgresError, as do the next two functions.
void ignore_evaluation_error(absl::FunctionRef<void()> analyze) {
  try {
    run_in_subtransaction(analyze);
  } catch (const Error& error) {
    if (!is_evaluation_error(error)) throw;
  }
}

List* fold_arguments(const FuncExpr& call) {
  Node* arguments = as_node(call.args);
  ignore_evaluation_error([&] {
    arguments = substitute_planned_parameters(arguments);
    arguments = call_postgres([&] { return eval_const_expressions(nullptr, arguments); });
  });
  return as<List>(arguments);
}

bool has_parameter(List* arguments) {
  return has_descendant(arguments, [](Node* node, Index) {
    return IsA(node, Param) && as<Param>(node)->paramkind == PARAM_EXTERN;
  });
}

struct RepeatedFunctions {
  List* oids = NIL;
  // A plan for the values of the parameters may find that the calls differ.
  bool depends_on_parameters = false;
  // A repeated function locks rows, which a stable function may do only if it is inlined.
  bool needs_sorted_scans = false;
};

// Searches a statement and the bodies that it would inline. Methods throw PostgresError.
class CallSearch {
 public:
  // Returns whether one of the bodies in `query` reads a distributed table.
  bool add_calls(Query* query) {
    bool has_distributed_body = false;
    visit_descendants(query, [&](Node* node, Index) {
      if (is_user_set_function(node)) calls_.push_back(as<FuncExpr>(node));
      if (IsA(node, RangeTblEntry) && as<RangeTblEntry>(node)->rtekind == RTE_FUNCTION) {
        has_distributed_body |= add_body(as<RangeTblEntry>(node));
      }
    });
    return has_distributed_body;
  }

  [[nodiscard]] RepeatedFunctions list_repeated_functions() const {
    RepeatedFunctions result{view_reader_oids_};
    absl::flat_hash_map<const FuncExpr*, List*> folded_arguments;
    const auto get_arguments = [&](const FuncExpr* call) {
      if (!folded_arguments.contains(call)) folded_arguments[call] = fold_arguments(*call);
      return folded_arguments[call];
    };
    for (const FuncExpr* call : arbitrary_calls_) {
      for (const FuncExpr* other : calls_) {
        if (other == call || other->funcid != call->funcid) continue;
        List* arguments = get_arguments(call);
        List* others = get_arguments(other);
        if (!call_postgres([&] { return may_be_equal_arguments(arguments, others); })) continue;
        if (locking_calls_.contains(call)) {
          result.needs_sorted_scans = true;
          continue;
        }
        result.oids =
            call_postgres([&] { return list_append_unique_oid(result.oids, call->funcid); });
        result.depends_on_parameters |= has_parameter(arguments) || has_parameter(others);
      }
    }
    return result;
  }

 private:
  bool add_body(const RangeTblEntry* entry) {
    auto* call = as<FuncExpr>(linitial_node(RangeTblFunction, entry->functions)->funcexpr);
    if (!is_user_set_function(as_node(call)) ||
        std::ranges::count(enclosing_oids_, call->funcid) > 0)
      return false;
    Query* body = find_inlined_body(entry, *call);
    if (body == nullptr) return false;
    call_postgres([&] {
      if (expand_incremental_views(body).relation_oids != NIL)
        view_reader_oids_ = lappend_oid(view_reader_oids_, call->funcid);
    });
    enclosing_oids_.push_back(call->funcid);
    const size_t locking_call_count = locking_calls_.size();
    const bool is_distributed =
        add_calls(body) || call_postgres([&] { return reads_distributed_table(body); });
    enclosing_oids_.pop_back();
    if (locking_calls_.size() > locking_call_count || has_locking_clause(body)) {
      locking_calls_.insert(call);
    }
    if (is_distributed && call_postgres([&] { return has_arbitrary_result(body); })) {
      arbitrary_calls_.push_back(call);
    }
    return is_distributed;
  }

  std::vector<const FuncExpr*> calls_;
  // Those whose inlined body has arbitrary rows of a distributed table.
  std::vector<const FuncExpr*> arbitrary_calls_;
  // Those whose body, or a body that it inlines, has a locking clause.
  absl::flat_hash_set<const FuncExpr*> locking_calls_;
  // The functions whose bodies are being searched; one may be recursive.
  std::vector<Oid> enclosing_oids_;
  // The functions whose bodies name an incremental view.
  List* view_reader_oids_ = NIL;
};

}  // namespace

Query* find_inlined_body(const RangeTblEntry* entry, const FuncExpr& call) {
  if (!call_postgres([&] { return is_stable_sql_function(call.funcid); })) return nullptr;
  Query* body = nullptr;
  ignore_evaluation_error([&] {
    body = call_postgres([&] {
      PlannerGlobal global{.type = T_PlannerGlobal};
      PlannerInfo root{.type = T_PlannerInfo, .glob = &global};
      RangeTblEntry* copy = copy_node(entry);
      copy->functions = as<List>(eval_const_expressions(&root, as_node(copy->functions)));
      return inline_set_returning_function(&root, copy);
    });
  });
  return body;
}

PlannedStmt* plan_with_repeated_functions(Query* statement,
                                          absl::FunctionRef<PlannedStmt*()> plan) {
  const RepeatedFunctions functions = call_cpp([&] {
    CallSearch search;
    search.add_calls(statement);
    return search.list_repeated_functions();
  });
  const auto plan_statement = [&] {
    if (!functions.needs_sorted_scans) return plan();
    return call_cpp([&] { return plan_with_sorted_scans([&] { return call_postgres(plan); }); });
  };
  PlannedStmt* result = plan_without_inlining(functions.oids, plan_statement);
  // The plan cache then keeps using custom plans.
  if (functions.depends_on_parameters) result->planTree->total_cost += disable_cost;
  return result;
}

PlannedStmt* plan_without_inlining(List* function_oids, absl::FunctionRef<PlannedStmt*()> plan) {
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
