#include "coordinator/modify/modify_planner.h"

#include "coordinator/load/partitions.h"
#include "coordinator/load/write_plan.h"
#include "coordinator/modify/change_query.h"
#include "coordinator/modify/modify_scan.h"
#include "coordinator/query/binder/function_placement.h"
#include "coordinator/query/planning/distributed_subplan.h"
#include "coordinator/query/query_settings.h"
#include "coordinator/query/table_statistics.h"

extern "C" {
#include "access/table.h"
#include "commands/explain.h"
#include "commands/explain_format.h"
#include "parser/parsetree.h"
#include "utils/guc.h"
#include "utils/plancache.h"
}

namespace mpp {
namespace {

// The host looks up one key of an upsert in the time in which the nodes scan this many.
constexpr double kScannedRowsPerLookup = 2000;

int min_row_count;

// Returns false for an INSERT that coordinator/load redirects, or whose rows start in the session.
bool is_candidate(const Query& statement, Relation target) {
  if (min_row_count < 0 || !is_query_pushdown_enabled() || !statement.canSetTag) return false;
  if (!is_distributed_table(target)) {
    return target->rd_rel->relkind == RELKIND_PARTITIONED_TABLE &&
           statement.commandType != CMD_INSERT &&
           reads_distributed_table(rt_fetch(statement.resultRelation, statement.rtable));
  }
  return statement.commandType != CMD_INSERT || statement.onConflict != nullptr ||
         (has_distributed_source(statement) && (statement.returningList != NIL || !call_cpp([&] {
                                                  return can_write_on_nodes(target);
                                                })));
}

const char* find_fallback_reason(Query* statement, Relation target, const ModifyTable& plan) {
  if (statement->commandType != CMD_DELETE || target->trigdesc != nullptr) {
    if (const char* property = call_cpp([&] { return find_unsupported_table_property(target); }))
      return property;
  }
  if (statement->withCheckOptions != NIL) return "a row security policy or a view's CHECK OPTION";
  if (statement->hasModifyingCTE) return "a data-modifying CTE";
  if (const char* name = call_cpp([&] { return find_side_effect(as_node(statement)); })) {
    return psprintf("volatile function %s", name);
  }
  if (statement->commandType != CMD_INSERT) return nullptr;
  // Clients match such rows with their input by position.
  if (statement->returningList != NIL && has_ordered_source(*statement)) {
    return "RETURNING for a source that has an order";
  }
  if (statement->onConflict != nullptr && min_row_count > 0 &&
      outerPlan(&plan)->plan_rows * kScannedRowsPerLookup <
          call_cpp([&] { return estimate_table_rows(target); })) {
    return "few rows for the size of the table";
  }
  return nullptr;
}

// Any other key that ON CONFLICT checks makes the attempt fail if it has a conflict.
List* find_arbiter_columns(Relation target, const ModifyTable& plan) {
  return call_cpp([&] {
    List* columns = NIL;
    const std::shared_ptr<const TableDescriptor> table = describe_table(target);
    for (const UniqueKey& key : table->schema.unique_keys) {
      if (plan.arbiterIndexes != NIL && !list_member_oid(plan.arbiterIndexes, key.key_id)) continue;
      for (const ColumnNumber number : key.columns) {
        columns = call_host([&] { return lappend_int(columns, number); });
      }
      break;
    }
    return columns;
  });
}

Plan* make_modify_scan(List* change_scans, List* layouts, Plan* host_plan) {
  CustomScan* scan = makeNode(CustomScan);
  scan->methods = &kModifyScanMethods;
  scan->custom_plans = change_scans;
  scan->custom_private = layouts;
  Plan* plan = &scan->scan.plan;
  innerPlan(plan) = host_plan;
  plan->plan_rows = host_plan->plan_rows;
  foreach_node(TargetEntry, returned, host_plan->targetlist) {
    TargetEntry* target = flatCopyTargetEntry(returned);
    target->expr = as<Expr>(makeVarFromTargetEntry(INNER_VAR, returned));
    plan->targetlist = lappend(plan->targetlist, target);
  }
  return plan;
}

// Returns the same statement for one partition of its target. The host's plan checks the
// privileges.
Query* retarget_statement(const Query* statement, Relation partition) {
  Query* copy = copy_node(statement);
  RangeTblEntry* entry = rt_fetch(copy->resultRelation, copy->rtable);
  entry->relid = RelationGetRelid(partition);
  entry->relkind = partition->rd_rel->relkind;
  entry->perminfoindex = 0;
  return copy;
}

struct TargetPlans {
  // Of DistributedSubplan, and of encoded ChangeLayouts.
  List* subplans = NIL;
  List* layouts = NIL;
};

// This and the next function return null, or else why the host executor runs the statement.
const char* add_target_plan(Query* statement, Relation table, Relation target,
                            const ModifyTable& plan, TargetPlans& plans) {
  if (target != table) {
    if (!call_cpp([&] { return is_interchangeable_partition(table, target); })) {
      return "a partition that is local, or has other column numbers";
    }
    statement = retarget_statement(statement, target);
  }
  const char* reason = find_fallback_reason(statement, target, plan);
  if (reason != nullptr) return reason;
  List* arbiter_columns = find_arbiter_columns(target, plan);
  if (statement->onConflict != nullptr && arbiter_columns == NIL) return "no unique key";
  const ChangeQuery changes = make_change_query(*statement, target, arbiter_columns);
  if (target != table && (changes.layout.has_inserts || plan.partColsUpdated)) {
    return "new rows that must be routed to partitions";
  }
  if (list_length(plan.resultRelations) > 1 && !changes.layout.is_repeatable) {
    return "a source that cannot be evaluated once for each partition";
  }
  DistributedSubplan* subplan = try_distribute(changes.query, &reason);
  if (subplan == nullptr) return reason != nullptr ? reason : "a source on the coordinator";
  plans.subplans = lappend(plans.subplans, subplan);
  plans.layouts = lappend(plans.layouts, changes.layout.encode_fields());
  return nullptr;
}

const char* plan_on_nodes(Query* statement, Relation table, PlannedStmt* planned) {
  const ModifyTable& plan = *as<ModifyTable>(planned->planTree);
  if (outerPlan(&plan)->plan_rows < min_row_count) return "few rows";
  if (table->trigdesc != nullptr) return "a table with triggers or foreign keys";
  if (list_length(plan.resultRelations) > kMaxWrittenPartitionCount) return "too many partitions";
  if (is_distributed_table(table) && table->rd_rel->relhassubclass &&
      rt_fetch(statement->resultRelation, statement->rtable)->inh) {
    return "a table with children";
  }
  TargetPlans plans;
  foreach_int(index, plan.resultRelations) {
    Relation target = table_open(rt_fetch(index, planned->rtable)->relid, NoLock);
    const char* reason = is_distributed_table(target) || target != table
                             ? add_target_plan(statement, table, target, plan, plans)
                             : "no partition";
    table_close(target, NoLock);
    if (reason != nullptr) return reason;
  }
  List* change_scans = NIL;
  foreach_ptr(DistributedSubplan, subplan, plans.subplans) {
    change_scans = lappend(change_scans, add_query_scan(planned, *subplan));
  }
  planned->planTree = make_modify_scan(change_scans, plans.layouts, planned->planTree);
  return nullptr;
}

void invalidate_cached_plans(int new_value, void* /*extra*/) {
  if (new_value != min_row_count) ResetPlanCache();
}

}  // namespace

PlannedStmt* plan_modification(PlannerCall call, PlannerStage next_stage) {
  Query* query = call.query;
  if (query->resultRelation == 0) {
    return next_stage(call);
  }
  Relation target = table_open(rt_fetch(query->resultRelation, query->rtable)->relid, NoLock);
  // The host's planner changes its input.
  Query* statement = is_candidate(*query, target) ? copy_node(query) : nullptr;
  PlannedStmt* planned = next_stage(call);
  if (statement != nullptr && IsA(planned->planTree, ModifyTable)) {
    auto* plan = as<ModifyTable>(planned->planTree);
    // The host reads only the element of each target from this list.
    if (const char* reason = plan_on_nodes(statement, target, planned)) {
      plan->fdwPrivLists = lappend(plan->fdwPrivLists, makeString(pstrdup(reason)));
    }
  }
  table_close(target, NoLock);
  return planned;
}

void explain_modification(PlanState* node, ExplainState* explain) {
  if (!IsA(node, ModifyTableState)) return;
  const auto* plan = as<ModifyTable>(node->plan);
  if (list_length(plan->fdwPrivLists) > list_length(plan->resultRelations)) {
    ExplainPropertyText("Runs on Coordinator", strVal(llast(plan->fdwPrivLists)), explain);
  }
}

void initialize_modifications() {
  DefineCustomIntVariable(
      "mpp.bulk_modification_rows",
      "Estimated rows from which the data nodes apply an UPDATE, DELETE, MERGE or upsert.",
      "With -1, the coordinator always does.", &min_row_count, 100, -1, INT_MAX, PGC_USERSET,
      GUC_EXPLAIN, nullptr, invalidate_cached_plans, nullptr);
  RegisterCustomScanMethods(&kModifyScanMethods);
}

}  // namespace mpp
