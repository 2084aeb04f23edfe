#include "coordinator/modify/modify_planner.h"

#include <algorithm>

#include "coordinator/analysis/function_properties.h"
#include "coordinator/analysis/unordered_sequences.h"
#include "coordinator/load/partitions.h"
#include "coordinator/load/write_plan.h"
#include "coordinator/modify/change_query.h"
#include "coordinator/modify/modify_scan.h"
#include "coordinator/modify/supported_statements.h"
#include "coordinator/modify/volatile_targets.h"
#include "coordinator/query/binder/partition_pruning.h"
#include "coordinator/query/binder/table_statistics.h"
#include "coordinator/query/planning/distributed_subplan.h"
#include "coordinator/query/query_settings.h"
#include "coordinator/query/source_order.h"
#include "postgres/postgres_objects.h"

extern "C" {
#include "access/sysattr.h"
#include "access/table.h"
#include "commands/explain.h"
#include "commands/explain_format.h"
#include "optimizer/optimizer.h"
#include "parser/parse_relation.h"
#include "parser/parsetree.h"
#include "pgstat.h"
#include "utils/fmgroids.h"
#include "utils/guc.h"
#include "utils/lsyscache.h"
#include "utils/plancache.h"
}

namespace mpp {
namespace {

// PostgreSQL looks up one key of an upsert in the time in which the nodes scan this many.
constexpr double kScannedRowsPerLookup = 2000;
constexpr double kToleratedEstimateError = 10;

int min_row_count;

// Returns false for an INSERT that coordinator/load redirects, or whose rows start in the session.
bool is_candidate(const Query& statement, Relation target) {
  if (min_row_count < 0 || !is_query_pushdown_enabled() || !statement.canSetTag) return false;
  if (!is_distributed_table(target)) {
    if (!is_partitioned_table(target)) return false;
    if (statement.commandType != CMD_INSERT)
      return reads_distributed_table(rt_fetch(statement.resultRelation, statement.rtable));
  }
  return statement.commandType != CMD_INSERT || statement.onConflict != nullptr ||
         (has_distributed_source(statement) && (statement.returningList != NIL || !call_cpp([&] {
                                                  return can_write_on_nodes(target);
                                                })));
}

TriggerEvents list_trigger_events(const Query& statement, const ChangeTarget& target) {
  // A row that moves to another partition is deleted and inserted.
  TriggerEvents events{
      .has_insert = statement.commandType == CMD_INSERT || target.is_partition_key_assigned,
      .has_delete = statement.commandType == CMD_DELETE || target.is_partition_key_assigned,
      .enforces_referencing_keys = statement.commandType == CMD_DELETE};
  foreach_node(MergeAction, action, statement.mergeActionList) {
    events.has_insert |= action->commandType == CMD_INSERT;
    events.has_delete |= action->commandType == CMD_DELETE;
  }
  const Bitmapset* assigned_columns =
      getRTEPermissionInfo(statement.rteperminfos,
                           rt_fetch(statement.resultRelation, statement.rtable))
          ->updatedCols;
  Bitmapset* updated_columns = nullptr;
  for (int number = 1;
       assigned_columns != nullptr && number <= RelationGetNumberOfAttributes(target.relation);
       ++number) {
    if (bms_is_member(number - FirstLowInvalidHeapAttributeNumber, assigned_columns) ||
        TupleDescAttr(target.relation->rd_att, number - 1)->attgenerated != '\0') {
      updated_columns = bms_add_member(updated_columns, number);
    }
  }
  events.updated_columns = updated_columns;
  return events;
}

// Any other key that ON CONFLICT checks makes the attempt fail if it has a conflict.
List* find_arbiter_columns(Relation target, const ModifyTable& plan) {
  return call_cpp([&] {
    List* columns = NIL;
    const std::shared_ptr<const TableDescriptor> table = describe_table(target);
    for (const UniqueKey& key : table->schema.unique_keys) {
      if (plan.arbiterIndexes != NIL && !list_member_oid(plan.arbiterIndexes, key.key_id)) continue;
      for (const ColumnNumber number : key.columns) {
        columns = call_postgres([&] { return lappend_int(columns, number); });
      }
      break;
    }
    return columns;
  });
}

Plan* make_modify_scan(Plan* change_scan, const ChangeLayout& layout, int max_session_row_count,
                       Plan* postgres_plan) {
  CustomScan* scan = makeNode(CustomScan);
  scan->methods = &kModifyScanMethods;
  scan->custom_plans = make_list({change_scan});
  scan->custom_private = make_list({layout.encode_fields(), makeInteger(max_session_row_count)});
  Plan* plan = &scan->scan.plan;
  innerPlan(plan) = postgres_plan;
  plan->plan_rows = postgres_plan->plan_rows;
  plan->total_cost = change_scan->total_cost;
  foreach_node(TargetEntry, returned, postgres_plan->targetlist) {
    TargetEntry* target = flatCopyTargetEntry(returned);
    target->expr = as<Expr>(makeVarFromTargetEntry(INNER_VAR, returned));
    plan->targetlist = lappend(plan->targetlist, target);
  }
  return plan;
}

// A partition enforces all constraints that its table enforces, so equal counts mean equal sets.
int count_enforced_constraints(Relation relation) {
  const TupleConstr* constraints = relation->rd_att->constr;
  if (constraints == nullptr) return 0;
  auto count = static_cast<int>(std::ranges::count(
      std::span(constraints->check, constraints->num_check), true, &ConstrCheck::ccenforced));
  for (int index = 0; index < RelationGetNumberOfAttributes(relation); ++index) {
    count += TupleDescAttr(relation->rd_att, index)->attnotnull ? 1 : 0;
  }
  return count;
}

// Returns the attribute numbers that it adds to the target's. Throws Error or PostgresError.
Bitmapset* add_key_columns(Relation member, ChangeTarget& target) {
  Bitmapset* numbers = nullptr;
  const std::shared_ptr<const TableDescriptor> table = describe_table(member);
  for (const UniqueKey& key : table->schema.unique_keys) {
    for (const ColumnNumber column : key.columns) {
      const ColumnNumber number = map_column(member->rd_id, column, target.relation->rd_id);
      numbers = call_postgres([&] { return bms_add_member(numbers, number); });
    }
  }
  target.key_columns = call_postgres([&] { return bms_add_members(target.key_columns, numbers); });
  return numbers;
}

// Inspects the partitions that can hold old versions, and throws Error or PostgresError. This
// function and plan_on_nodes() return null, or else why the PostgreSQL executor runs the statement.
const char* inspect_partitions(const Query& statement, const PlannedStmt& planned,
                               const TriggerEvents& events, ChangeTarget& target) {
  if (!has_plain_partitions(target.relation))
    return "a partition that is local, or has its own triggers";
  const bool is_upsert = statement.onConflict != nullptr;
  std::vector<Oid> leaf_oids;
  foreach_oid(oid, is_upsert ? lock_matching_members(target.relation, NIL) : NIL) {
    if (!is_partitioned_table(OpenRelation(oid).get())) leaf_oids.push_back(oid);
  }
  foreach_int(index, statement.commandType != CMD_INSERT
                         ? as<ModifyTable>(planned.planTree)->resultRelations
                         : NIL) {
    leaf_oids.push_back(rt_fetch(index, planned.rtable)->relid);
  }
  const std::shared_ptr<const TableDescriptor> table = describe_written_table(target.relation);
  std::optional<Bitmapset*> assigned_key_columns;
  for (const Oid leaf_oid : leaf_oids) {
    const OpenRelation leaf(leaf_oid);
    if (leaf.get() == target.relation) return "no partition";
    if (!is_distributed_table(leaf.get()) ||
        !has_same_placement(*table, *describe_table(leaf.get()))) {
      return "partitions with different placements";
    }
    if (statement.commandType != CMD_DELETE && !can_check_constraints_on_nodes(leaf.get())) {
      return "a partition constraint that only the coordinator can evaluate";
    }
    // An upsert checks the table's constraints for a proposed row that it does not insert.
    if ((is_upsert &&
         count_enforced_constraints(leaf.get()) != count_enforced_constraints(target.relation)) ||
        !has_same_generated_columns(target.relation, leaf.get())) {
      return "a partition with its own constraint or generation expression";
    }
    // The nodes choose the mode of a row's lock by the same columns in all partitions.
    Bitmapset* columns = add_key_columns(leaf.get(), target);
    columns = call_postgres([&] { return bms_int_members(columns, events.updated_columns); });
    if (!bms_equal(std::exchange(assigned_key_columns, columns).value_or(columns), columns))
      return "a change of a unique key that only some partitions have";
  }
  return events.has_insert && !can_route_on_nodes(target.relation)
             ? "new rows that only the coordinator can route to partitions"
             : nullptr;
}

// Returns whether `source` scans the target for one value of each column of a unique key.
bool is_key_lookup(const Plan& source, const ModifyTable& plan, Relation target) {
  const auto& scan = reinterpret_cast<const CustomScan&>(source);
  if (!IsA(&source, CustomScan) ||
      !std::cmp_equal(scan.scan.scanrelid, linitial_int(plan.resultRelations)))
    return false;
  Bitmapset* columns = nullptr;
  foreach_ptr(OpExpr, filter, scan.custom_exprs) {
    if (!IsA(filter, OpExpr) || get_oprrest(filter->opno) != F_EQSEL) continue;
    foreach_ptr(Node, operand, filter->args) {
      Node* value = strip_implicit_coercions(operand);
      if (IsA(value, Var) && list_length(pull_var_clause(as_node(filter), 0)) == 1) {
        columns = bms_add_member(columns, as<Var>(value)->varattno);
      }
    }
  }
  return call_cpp([&] {
    return std::ranges::any_of(
        describe_table(target)->schema.unique_keys, [&](const UniqueKey& key) {
          return std::ranges::all_of(key.columns,
                                     [&](int number) { return bms_is_member(number, columns); });
        });
  });
}

// Throws Error or PostgresError. Reads the statistics of partitions without locking them.
double estimate_target_rows(Relation table) {
  if (!is_partitioned_table(table)) return estimate_table_rows(table);
  double row_count = 0;
  for (const Oid leaf_oid : list_leaf_partitions(table)) {
    const PgStat_StatTabEntry* entry =
        call_postgres([&] { return pgstat_fetch_stat_tabentry(leaf_oid); });
    if (entry != nullptr) row_count += static_cast<double>(entry->live_tuples);
  }
  return row_count;
}

// Returns 0 if the statement is estimated to be large. Otherwise returns the number of rows that
// its scans may send to the session before the statement is given to the data nodes anyway.
int choose_max_session_row_count(const Query& statement, Relation table, const ModifyTable& plan) {
  double row_count = min_row_count;
  if (statement.onConflict != nullptr && min_row_count > 0 &&
      (outerPlan(&plan)->plan_rows >= min_row_count || has_distributed_source(statement))) {
    row_count = std::max(
        row_count, call_cpp([&] { return estimate_target_rows(table); }) / kScannedRowsPerLookup);
  }
  // PostgreSQL scans the referencing tables once for each row.
  if (statement.commandType == CMD_DELETE &&
      call_cpp([&] { return !list_referencing_keys(table).empty(); }))
    row_count = std::min(row_count, 2.0);
  if (outerPlan(&plan)->plan_rows >= row_count) return 0;
  return static_cast<int>(std::min<double>(kToleratedEstimateError * row_count, INT_MAX));
}

// Rows that come from distributed tables get their sequence values in no order anyway. Throws Error
// or PostgresError.
void mark_inserted_sequences(Query& statement) {
  const bool has_insert = statement.commandType == CMD_INSERT || statement.commandType == CMD_MERGE;
  if (!has_insert || find_source_order(&statement) != SourceOrder::kArbitrary) return;
  const auto mark_targets = [](List*& targets) {
    if (targets != NIL) targets = as<List>(mark_unordered_sequences(as_node(targets)));
  };
  mark_targets(statement.targetList);
  foreach_node(MergeAction, action, statement.mergeActionList) {
    if (action->commandType == CMD_INSERT) mark_targets(action->targetList);
  }
}

// The plan relies on the triggers and placements of partitions that it neither scans nor locks.
// Throws PostgresError.
void add_partition_dependencies(Relation table, PlannedStmt& planned) {
  for (const Oid partition_oid : list_partitions(table)) {
    planned.relationOids =
        call_postgres([&] { return lappend_oid(planned.relationOids, partition_oid); });
  }
}

const char* plan_on_nodes(Query* statement, Relation table, PlannedStmt* planned) {
  const ModifyTable& plan = *as<ModifyTable>(planned->planTree);
  const int max_session_row_count = choose_max_session_row_count(*statement, table, plan);
  if (max_session_row_count > 0 &&
      (statement->commandType == CMD_INSERT ? !has_distributed_source(*statement)
                                            : is_key_lookup(*outerPlan(&plan), plan, table))) {
    return outerPlan(&plan)->plan_rows < min_row_count ? "few rows"
                                                       : "few rows for the size of the table";
  }
  if (is_distributed_table(table) && table->rd_rel->relhassubclass &&
      rt_fetch(statement->resultRelation, statement->rtable)->inh) {
    return "a table with children";
  }
  ChangeTarget target{.relation = table,
                      .arbiter_columns = find_arbiter_columns(table, plan),
                      .is_partition_key_assigned = plan.partColsUpdated};
  call_cpp([&] { add_key_columns(table, target); });
  const TriggerEvents events = list_trigger_events(*statement, target);
  const char* reason = call_cpp([&] { return find_unsupported_table_property(table, events); });
  if (reason == nullptr && is_partitioned_table(table)) {
    reason = call_cpp([&] { return inspect_partitions(*statement, *planned, events, target); });
  }
  call_cpp([&] { mark_inserted_sequences(*statement); });
  if (reason == nullptr) reason = find_unsupported_clause(statement, target);
  if (reason != nullptr) return reason;
  if (statement->onConflict != nullptr && target.arbiter_columns == NIL) return "no unique key";
  const ChangeQuery changes = make_change_query(*statement, target);
  if (call_cpp([&] { return analyze_expression(changes.query).effect; }) != Effect::kNone)
    return "a domain with a volatile constraint";
  const DistributedSubplan* subplan = try_distribute(changes.query, &reason);
  if (subplan == nullptr) return reason != nullptr ? reason : "a source on the coordinator";
  planned->planTree = make_modify_scan(add_query_scan(planned, *subplan), changes.layout,
                                       max_session_row_count, planned->planTree);
  if (is_partitioned_table(table)) call_cpp([&] { add_partition_dependencies(table, *planned); });
  return nullptr;
}

void invalidate_cached_plans(int new_value, void* /*extra*/) {
  if (new_value != min_row_count) ResetPlanCache();
}

}  // namespace

PlannedStmt* plan_modification(PlannerCall call, PlannerStage next_stage) {
  Query* query = call.query;
  if (query->resultRelation == 0) {
    PlannedStmt* planned = next_stage(call);
    if (planned->hasModifyingCTE) separate_volatile_targets(planned);
    return planned;
  }
  Relation target = table_open(rt_fetch(query->resultRelation, query->rtable)->relid, NoLock);
  // PostgreSQL's planner changes its input.
  Query* statement = is_candidate(*query, target) ? copy_node(query) : nullptr;
  PlannedStmt* planned = next_stage(call);
  if (statement != nullptr && IsA(planned->planTree, ModifyTable)) {
    auto* plan = as<ModifyTable>(planned->planTree);
    // The reason is stored for EXPLAIN at the end of this list. PostgreSQL reads only one element
    // per target relation, so it ignores the extra one.
    if (const char* reason = plan_on_nodes(statement, target, planned)) {
      plan->fdwPrivLists = lappend(plan->fdwPrivLists, makeString(pstrdup(reason)));
    }
  }
  table_close(target, NoLock);
  separate_volatile_targets(planned);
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
