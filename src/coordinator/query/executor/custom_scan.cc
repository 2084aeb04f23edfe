// The executor callbacks of both CustomScans. C-style code.

#include "coordinator/query/executor/engine_scan.h"
#include "coordinator/query/executor/explain.h"
#include "coordinator/query/scan_plan.h"

extern "C" {
#include "access/table.h"
#include "executor/executor.h"
#include "pgstat.h"
}

namespace mpp {
namespace {

struct ScanNodeState {
  CustomScanState base;
  EngineScan* engine_scan;
  // Deletes `engine_scan` if an error prevents end_scan().
  MemoryContextCallback cleanup;
  // The filters that the data nodes apply, for the rows of an EvalPlanQual recheck.
  ExprState* recheck_filter;
  // The relcache references make PostgreSQL refuse to drop or rewrite a table that a cursor reads.
  List* open_relations;
};

ScanNodeState& get_state(void* node) { return *as<ScanNodeState>(node); }

void delete_engine_scan(void* node) { delete std::exchange(get_state(node).engine_scan, nullptr); }

void open_relations(ScanNodeState& state, List* relation_oids, int flags) {
  foreach_oid(relation_oid, relation_oids) {
    Relation relation = table_open(relation_oid, AccessShareLock);
    // A reference would make PostgreSQL refuse to attach or detach any partition.
    if (relation->rd_rel->relkind == RELKIND_PARTITIONED_TABLE) {
      table_close(relation, NoLock);
      continue;
    }
    state.open_relations = lappend(state.open_relations, relation);
    if ((flags & (EXEC_FLAG_EXPLAIN_ONLY | EXEC_FLAG_WITH_NO_DATA)) != 0) continue;
    if (RELATION_IS_OTHER_TEMP(relation)) {
      ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
              errmsg("cannot access temporary tables of other sessions"));
    }
    if (!RelationIsScannable(relation)) {
      ereport(ERROR, errcode(ERRCODE_OBJECT_NOT_IN_PREREQUISITE_STATE),
              errmsg("materialized view \"%s\" has not been populated",
                     RelationGetRelationName(relation)),
              errhint("Use the REFRESH MATERIALIZED VIEW command."));
    }
    pgstat_count_heap_scan(relation);
  }
}

void begin_scan(CustomScanState* node, EState* executor, int flags) {
  ScanNodeState& state = get_state(node);
  const auto* plan = as<CustomScan>(node->ss.ps.plan);
  if (plan->methods == &kQueryScanMethods) {
    open_relations(state, get_field<List>(plan->custom_private, kRelationOidsField), flags);
  } else {
    state.recheck_filter = ExecInitQual(plan->custom_exprs, &node->ss.ps);
  }
  state.cleanup = {.func = delete_engine_scan, .arg = node};
  MemoryContextRegisterResetCallback(executor->es_query_cxt, &state.cleanup);
  state.engine_scan = call_cpp([&] { return new EngineScan(node, state.recheck_filter); });
}

TupleTableSlot* fetch_row(ScanState* node) {
  call_cpp([&] {
    EngineScan& scan = *get_state(node).engine_scan;
    scan.fetch_row(node->ss_ScanTupleSlot);
    scan.check_settings(!TTS_EMPTY(node->ss_ScanTupleSlot));
  });
  return node->ss_ScanTupleSlot;
}

bool recheck_row(ScanState* node, TupleTableSlot* slot) {
  node->ps.ps_ExprContext->ecxt_scantuple = slot;
  return ExecQualAndReset(get_state(node).recheck_filter, node->ps.ps_ExprContext);
}

TupleTableSlot* execute_scan(CustomScanState* node) {
  return ExecScan(&node->ss, fetch_row, recheck_row);
}

void rescan(CustomScanState* node) {
  // A parameter that only the local filter or the target list reads does not change the rows.
  const bool have_parameters_changed = call_cpp([&] {
    return has_descendant(as<CustomScan>(node->ss.ps.plan)->custom_exprs, [&](Node* part, Index) {
      return IsA(part, Param) && as<Param>(part)->paramkind == PARAM_EXEC &&
             bms_is_member(as<Param>(part)->paramid, node->ss.ps.chgParam);
    });
  });
  call_cpp([&] { get_state(node).engine_scan->restart(have_parameters_changed); });
  ExecScanReScan(&node->ss);
}

void end_scan(CustomScanState* node) {
  call_cpp([&] { get_state(node).engine_scan->finish(); });
  delete_engine_scan(node);
  foreach_ptr(RelationData, relation, get_state(node).open_relations) {
    table_close(relation, NoLock);
  }
}

void explain_scan(CustomScanState* node, List* ancestors, ExplainState* explain) {
  call_cpp([&] { explain_engine_scan(node, *get_state(node).engine_scan, ancestors, explain); });
}

constexpr CustomExecMethods kExecutorMethods{.CustomName = "MppScan",
                                             .BeginCustomScan = begin_scan,
                                             .ExecCustomScan = execute_scan,
                                             .EndCustomScan = end_scan,
                                             .ReScanCustomScan = rescan,
                                             .ExplainCustomScan = explain_scan};

Node* create_scan_state(CustomScan* /*plan*/) {
  auto* state = palloc0_object(ScanNodeState);
  NodeSetTag(state, T_CustomScanState);
  state->base.methods = &kExecutorMethods;
  return as_node(state);
}

}  // namespace

EngineScan* find_engine_scan(PlanState* node) {
  const bool is_engine_scan =
      IsA(node, CustomScanState) && as<CustomScanState>(node)->methods == &kExecutorMethods;
  return is_engine_scan ? get_state(node).engine_scan : nullptr;
}

void start_cursor_fetch(PlanState* node, bool defers_columns) {
  if (node == nullptr) return;
  check_stack_depth();
  if (EngineScan* scan = find_engine_scan(node)) {
    return call_cpp([&] { scan->start_fetch(defers_columns); });
  }
  switch (nodeTag(node)) {
    case T_AppendState:
      for (int index = 0; index < as<AppendState>(node)->as_nplans; ++index) {
        start_cursor_fetch(as<AppendState>(node)->appendplans[index], defers_columns);
      }
      return;
    case T_SubqueryScanState:
      return start_cursor_fetch(as<SubqueryScanState>(node)->subplan, defers_columns);
    case T_HashJoinState:
    case T_LimitState:
    case T_MaterialState:
    case T_NestLoopState:
    case T_ProjectSetState:
    case T_ResultState:
      return start_cursor_fetch(outerPlanState(node), defers_columns);
    default:
      return;
  }
}

const CustomScanMethods kQueryScanMethods{"MppQuery", create_scan_state};
const CustomScanMethods kTableScanMethods{"MppTableScan", create_scan_state};

}  // namespace mpp
