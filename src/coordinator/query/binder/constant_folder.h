#pragma once

#include "coordinator/query/postgres_tree.h"

extern "C" {
#include "nodes/execnodes.h"
#include "nodes/pathnodes.h"
}

namespace mpp {

// Simplifies PostgreSQL expressions, and replaces parameters and the stable expressions that read
// no column by constants. Does not descend into subqueries.
class ConstantFolder {
 public:
  // Without a `plan_state`, as at planning time, each parameter and stable expression becomes NULL.
  explicit ConstantFolder(PlanState* plan_state);
  ConstantFolder(const ConstantFolder&) = delete;
  ConstantFolder& operator=(const ConstantFolder&) = delete;

  // `expression` may be null or a list. An execution also checks the privileges on its functions.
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
  Node* evaluate(Node* expression);
  Node* replace_parameters(Node* node);
  Node* evaluate_in_subtransaction(Node* expression);

  PlanState* plan_state_;
  PlannerGlobal global_{};
  PlannerInfo root_{};
};

}  // namespace mpp
