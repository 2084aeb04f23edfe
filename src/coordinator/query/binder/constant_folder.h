#pragma once

#include <utility>
#include <vector>

#include "coordinator/analysis/postgres_tree.h"

extern "C" {
#include "nodes/execnodes.h"
#include "nodes/pathnodes.h"
}

namespace mpp {

// Returns whether `node` is a parameter or a stable expression that reads no column.
bool is_foldable(Node* node);

// Raises 42501 if `node` itself calls a function that `role_oid` may not execute.
void check_execute_privileges(Node* node, Oid role_oid);

// Simplifies PostgreSQL expressions, and replaces parameters and the stable expressions that read
// no column by constants. Does not descend into subqueries.
class ConstantFolder {
 public:
  // Without a `plan_state`, as at planning time, each parameter and stable expression becomes NULL.
  explicit ConstantFolder(PlanState* plan_state);
  ConstantFolder(const ConstantFolder&) = delete;
  ConstantFolder& operator=(const ConstantFolder&) = delete;

  // Returns `query`, or a copy in which user-defined functions are inlined and folded as by
  // PostgreSQL's planner. That fixes their definitions and search_path for the life of a plan.
  Query* inline_user_functions(Query* query);
  // `expression` may be null or a list. Also checks the privileges on its functions.
  Node* fold_expression(void* expression);
  // As fold_expression(), but a stable part raises its error only when it is evaluated for a row.
  Node* fold_row_expression(void* expression);
  // Returns the conjuncts of the folded `predicate`.
  List* fold_predicate(Node* predicate);
  // The same, but stable expressions and parameters without a value remain.
  List* simplify_predicate(Node* predicate);

  [[nodiscard]] List* get_invalidation_items() const { return global_.invalItems; }

 private:
  Node* simplify(Node* expression);
  Node* fold_stable_parts(Node* node, bool is_conditional);
  void check_privileges(Node* node) const;
  Node* evaluate_once(Node* expression, bool is_conditional);
  Node* evaluate(Node* expression);
  Node* replace_parameters(Node* node);
  Node* evaluate_in_subtransaction(Node* expression);

  PlanState* plan_state_;
  PlannerGlobal global_{};
  PlannerInfo root_{};
  // The evaluated expressions that call a stable user-defined function, with their values.
  std::vector<std::pair<Node*, Node*>> varying_values_;
};

}  // namespace mpp
