// The parts of bind_relation() that apply only to a change scan; see changes/change_clause.h.

#include "coordinator/query/binder/binder.h"

extern "C" {
#include "executor/executor.h"
#include "executor/tstoreReceiver.h"
#include "miscadmin.h"
#include "optimizer/optimizer.h"
#include "utils/lsyscache.h"
#include "utils/snapmgr.h"
}

namespace mpp {
namespace {

// Returns a Const for each of `expressions`, whose subqueries get the snapshot and parameters of
// `executor`. C-style code.
List* evaluate_in_query(const List* expressions, const EState& executor) {
  RangeTblEntry* single_row = makeNode(RangeTblEntry);
  single_row->rtekind = RTE_RESULT;
  single_row->eref = makeAlias("arguments", NIL);
  Query* query = make_single_entry_query(single_row, nullptr, copy_node(expressions));
  query->hasSubLinks = true;
  Tuplestorestate* rows = tuplestore_begin_heap(false, false, work_mem);
  DestReceiver* receiver = CreateDestReceiver(DestTuplestore);
  SetTuplestoreDestReceiverParams(receiver, rows, CurrentMemoryContext, false, nullptr, nullptr);
  PushActiveSnapshot(executor.es_snapshot);
  QueryDesc* statement =
      CreateQueryDesc(planner(query, "", 0, nullptr), "", executor.es_snapshot, InvalidSnapshot,
                      receiver, executor.es_param_list_info, executor.es_queryEnv, 0);
  ExecutorStart(statement, 0);
  TupleTableSlot* row =
      MakeSingleTupleTableSlot(CreateTupleDescCopy(statement->tupDesc), &TTSOpsMinimalTuple);
  ExecutorRun(statement, ForwardScanDirection, 0);
  ExecutorFinish(statement);
  ExecutorEnd(statement);
  FreeQueryDesc(statement);
  PopActiveSnapshot();
  tuplestore_gettupleslot(rows, true, true, row);
  tuplestore_end(rows);
  List* constants = NIL;
  foreach_ptr(Node, expression, expressions) {
    Const* constant = makeNullConst(exprType(expression), -1, exprCollation(expression));
    constant->constvalue = slot_getattr(row, list_length(constants) + 1, &constant->constisnull);
    constants = lappend(constants, constant);
  }
  return constants;
}

}  // namespace

std::optional<TableHistory> Binder::resolve_history(const RangeTblEntry& entry,
                                                    const List* member_oids) {
  if (!execution_ || !is_change_scan(entry)) return std::nullopt;
  const EState& executor = *execution_->plan_state->state;
  if (!change_requests_.contains(entry.tablesample)) {
    List* arguments = entry.tablesample->args;
    const ChangeRequest request = decode_change_clause(
        has_sublink(arguments)
            ? call_postgres([&] { return evaluate_in_query(arguments, executor); })
            : as<List>(folder_.fold_expression(arguments)));
    change_requests_.emplace(entry.tablesample, request);
  }
  return TableHistory(change_requests_.at(entry.tablesample), member_oids, executor.es_snapshot);
}

ColumnId Binder::add_deletion_flag(PlanNode& node) {
  auto& scan = std::get<ScanOperator>(node.operation);
  const ColumnId sign_column =
      add_column(kInt64Type, bound_.tables[scan.table_index].alias.c_str(), "sign");
  scan.columns.push_back({sign_column, {kChangeSignColumn, kInt64Type}});
  return project_expression(
      plan_, node,
      make_comparison(Comparison::kLess, make_column(plan_, sign_column), make_int64(0)));
}

}  // namespace mpp
