#include "coordinator/query/planning/stable_sorts.h"

#include <algorithm>

#include "coordinator/query/scan_plan.h"
#include "coordinator/query/source_order.h"

extern "C" {
#include "catalog/pg_operator_d.h"
#include "catalog/pg_type_d.h"
#include "utils/fmgroids.h"
}

namespace mpp {
namespace {

bool is_sort(const Plan* plan) { return IsA(plan, Sort) || IsA(plan, IncrementalSort); }

// `visit` may replace the child.
void visit_child_plans(Plan* plan, absl::FunctionRef<void(Plan*&)> visit) {
  check_stack_depth();
  if (plan->lefttree != nullptr) visit(plan->lefttree);
  if (plan->righttree != nullptr) visit(plan->righttree);
  if (IsA(plan, SubqueryScan)) visit(as<SubqueryScan>(plan)->subplan);
  List* branches = NIL;
  if (IsA(plan, Append)) branches = as<Append>(plan)->appendplans;
  if (IsA(plan, MergeAppend)) branches = as<MergeAppend>(plan)->mergeplans;
  foreach_ptr(Plan, branch, branches) {
    visit(branch);
    lfirst(list_nth_cell(branches, foreach_current_index(branch))) = branch;
  }
}

// Returns whether some rows of `plan` may have a relative order that the statement defines.
bool has_row_order(Plan* plan, const PlannedStmt& statement) {
  if (is_sort(plan)) return true;
  switch (nodeTag(plan)) {
    case T_CustomScan: {
      const auto* scan = as<CustomScan>(plan);
      if (scan->methods != &kQueryScanMethods) return false;
      auto* query = get_field<Query>(scan->custom_private, kQueryField);
      return call_cpp([&] { return find_source_order(query); }) != SourceOrder::kArbitrary;
    }
    case T_CteScan:
      return has_row_order(get_field<Plan>(statement.subplans, as<CteScan>(plan)->ctePlanId - 1),
                           statement);
    case T_Agg:
    case T_Group:
    case T_Hash:
    case T_SetOp:
      return false;
    default:
      bool has_ordered_child = false;
      visit_child_plans(plan,
                        [&](Plan* child) { has_ordered_child |= has_row_order(child, statement); });
      return has_ordered_child;
  }
}

// Makes `parent` emit the columns of `child`, with the same estimates and parameters.
void attach_child(Plan& parent, Plan* child) {
  parent.lefttree = child;
  parent.disabled_nodes = child->disabled_nodes;
  parent.startup_cost = child->startup_cost;
  parent.total_cost = child->total_cost;
  parent.plan_rows = child->plan_rows;
  parent.plan_width = child->plan_width;
  parent.extParam = child->extParam;
  parent.allParam = child->allParam;
  foreach_node(TargetEntry, child_target, child->targetlist) {
    TargetEntry* target = flatCopyTargetEntry(child_target);
    target->expr = as<Expr>(makeVarFromTargetEntry(OUTER_VAR, child_target));
    parent.targetlist = lappend(parent.targetlist, target);
  }
}

// Returns a plan with the columns of `input`, followed by row_number() OVER ().
Plan* make_row_numbering(Plan* input) {
  WindowAgg* window = makeNode(WindowAgg);
  attach_child(window->plan, input);
  window->winname = pstrdup("input_order");
  window->frameOptions = FRAMEOPTION_NONDEFAULT | FRAMEOPTION_ROWS |
                         FRAMEOPTION_START_UNBOUNDED_PRECEDING | FRAMEOPTION_END_CURRENT_ROW;
  window->topWindow = true;
  WindowFunc* function = makeNode(WindowFunc);
  function->winfnoid = F_ROW_NUMBER;
  function->wintype = INT8OID;
  function->location = -1;
  const auto number = static_cast<AttrNumber>(list_length(input->targetlist) + 1);
  window->plan.targetlist =
      lappend(window->plan.targetlist, makeTargetEntry(as<Expr>(function), number, nullptr, true));
  return &window->plan;
}

template <typename T>
void append_element(T*& array, int element_count, std::type_identity_t<T> element) {
  T* extended = palloc_array(T, element_count + 1);
  *std::copy_n(array, element_count, extended) = element;
  array = extended;
}

// Returns the plan that replaces `sort`. It has the same columns.
Plan* make_stable_sort(Sort* sort) {
  Plan* projection = &makeNode(Result)->plan;
  attach_child(*projection, &sort->plan);
  sort->plan.lefttree = make_row_numbering(sort->plan.lefttree);
  TargetEntry* key = flatCopyTargetEntry(llast_node(TargetEntry, sort->plan.lefttree->targetlist));
  key->expr = as<Expr>(makeVarFromTargetEntry(OUTER_VAR, key));
  sort->plan.targetlist = lappend(list_copy(sort->plan.targetlist), key);
  append_element(sort->sortColIdx, sort->numCols, key->resno);
  append_element(sort->sortOperators, sort->numCols, Int8LessOperator);
  append_element(sort->collations, sort->numCols, InvalidOid);
  append_element(sort->nullsFirst, sort->numCols, false);
  ++sort->numCols;
  return projection;
}

Plan* stabilize_plan(Plan* plan, const PlannedStmt& statement) {
  // The planner leaves null in place of an unused subplan.
  if (plan == nullptr) return nullptr;
  visit_child_plans(plan, [&](Plan*& child) { child = stabilize_plan(child, statement); });
  return is_sort(plan) && has_row_order(plan->lefttree, statement)
             ? make_stable_sort(as<Sort>(plan))
             : plan;
}

}  // namespace

void stabilize_sorts(PlannedStmt* statement) {
  statement->planTree = stabilize_plan(statement->planTree, *statement);
  foreach_ptr(Plan, subplan, statement->subplans) {
    lfirst(list_nth_cell(statement->subplans, foreach_current_index(subplan))) =
        stabilize_plan(subplan, *statement);
  }
}

}  // namespace mpp
