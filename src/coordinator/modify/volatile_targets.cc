#include "coordinator/modify/volatile_targets.h"

#include "coordinator/analysis/function_properties.h"
#include "coordinator/catalog/table_descriptor.h"
#include "coordinator/modify/query_layers.h"

extern "C" {
#include "nodes/plannodes.h"
#include "optimizer/clauses.h"
#include "parser/parsetree.h"
}

namespace mpp {
namespace {

bool has_effect(void* expression) {
  return call_cpp([&] { return analyze_expression(expression).effect; }) != Effect::kNone;
}

Plan* add_volatile_projection(Plan* join) {
  Plan* result = &makeNode(Result)->plan;
  *result = {.type = T_Result,
             .startup_cost = join->startup_cost,
             .total_cost = join->total_cost,
             .plan_rows = join->plan_rows,
             .plan_width = join->plan_width,
             .plan_node_id = join->plan_node_id,
             .targetlist = copy_node(join->targetlist),
             .lefttree = join,
             .extParam = join->extParam,
             .allParam = join->allParam};
  const auto export_column = [&](Node* column) {
    const auto number = static_cast<AttrNumber>(list_length(join->targetlist) + 1);
    TargetEntry* input = makeTargetEntry(as<Expr>(column), number, nullptr, false);
    join->targetlist = lappend(join->targetlist, input);
    return as_node(makeVarFromTargetEntry(OUTER_VAR, input));
  };
  foreach_node(TargetEntry, target, result->targetlist) {
    auto* input = list_nth_node(TargetEntry, join->targetlist, target->resno - 1);
    // A stable expression, such as current_setting(), may depend on the effect of an earlier one.
    if (!target->resjunk) {
      target->expr = as<Expr>(replace_values(as_node(target->expr), export_column));
      input->expr = as<Expr>(make_int4(0));
    } else {
      target->expr = as<Expr>(makeVarFromTargetEntry(OUTER_VAR, input));
    }
  }
  return result;
}

void separate_targets(Plan* plan, const PlannedStmt& statement) {
  if (plan == nullptr || !IsA(plan, ModifyTable) || as<ModifyTable>(plan)->operation != CMD_UPDATE)
    return;
  Plan* source = outerPlan(plan);
  const Oid table_oid = rt_fetch(as<ModifyTable>(plan)->nominalRelation, statement.rtable)->relid;
  // A SubPlan belongs to its node, and may set the parameters of other targets.
  if ((IsA(source, HashJoin) || IsA(source, MergeJoin) || IsA(source, NestLoop)) &&
      call_cpp([&] { return may_be_distributed(table_oid, true); }) &&
      has_effect(source->targetlist) && !contain_subplans(as_node(source->targetlist))) {
    outerPlan(plan) = add_volatile_projection(source);
  }
}

}  // namespace

void separate_volatile_targets(PlannedStmt* statement) {
  separate_targets(statement->planTree, *statement);
  foreach_ptr(Plan, subplan, statement->subplans) separate_targets(subplan, *statement);
}

}  // namespace mpp
