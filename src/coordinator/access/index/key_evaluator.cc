#include "coordinator/access/index/key_evaluator.h"

#include "coordinator/access/index/index_code.h"
#include "coordinator/analysis/postgres_tree.h"
#include "coordinator/query/evaluation_error.h"

extern "C" {
#include "access/tableam.h"
#include "catalog/index.h"
#include "executor/executor.h"
}

namespace mpp {

void visit_current_rows(Relation table, const CurrentRowsSnapshot& snapshot,
                        absl::FunctionRef<void(TupleTableSlot*)> visit) {
  TupleTableSlot* row = call_postgres([&] { return table_slot_create(table, nullptr); });
  TableScanDesc scan =
      call_postgres([&] { return table_beginscan(table, snapshot.get(), 0, nullptr); });
  while (call_postgres([&] { return table_scan_getnextslot(scan, ForwardScanDirection, row); })) {
    check_for_interrupts();
    visit(row);
  }
  call_postgres([&] {
    table_endscan(scan);
    ExecDropSingleTupleTableSlot(row);
  });
}

KeyEvaluator::KeyEvaluator(Relation index) {
  call_postgres([&] {
    executor_ = CreateExecutorState();
    MemoryContext previous = MemoryContextSwitchTo(executor_->es_query_cxt);
    definition_ = BuildIndexInfo(index);
    definition_->ii_Expressions = as<List>(read_index_definition(index, Anum_pg_index_indexprs));
    definition_->ii_Predicate =
        make_ands_implicit(as<Expr>(read_index_definition(index, Anum_pg_index_indpred)));
    predicate_ = ExecPrepareQual(definition_->ii_Predicate, executor_);
    MakePerTupleExprContext(executor_);
    MemoryContextSwitchTo(previous);
  });
}

KeyEvaluator::~KeyEvaluator() {
  // After an error, the abort releases the executor.
  if (std::uncaught_exceptions() == exception_count_) FreeExecutorState(executor_);
}

MemoryContext KeyEvaluator::get_row_memory() const {
  return executor_->es_per_tuple_exprcontext->ecxt_per_tuple_memory;
}

const IndexRow* KeyEvaluator::evaluate_key(TupleTableSlot* row, int64_t locator) {
  ExprContext* context = executor_->es_per_tuple_exprcontext;
  ResetExprContext(context);
  context->ecxt_scantuple = row;
  const MemoryContextScope scope(get_row_memory());
  key_.locator = locator;
  return call_postgres([&]() -> const IndexRow* {
    if (!ExecQual(predicate_, context)) return nullptr;
    FormIndexDatum(definition_, row, executor_, values_, nulls_);
    return &key_;
  });
}

void report_without_values(const Error& error) {
  const std::string& code = error.get_info().sqlstate;
  const int reported_code = is_evaluation_error(error)
                                ? ERRCODE_DATA_EXCEPTION
                                : MAKE_SQLSTATE(code[0], code[1], code[2], code[3], code[4]);
  call_postgres([&] {
    ereport(ERROR, errcode(reported_code),
            errmsg("the expression of an index failed with SQLSTATE %s for an existing row",
                   code.c_str()),
            errdetail("The message is omitted, because the role may not read all rows."),
            errdetail_log("%s", error.what()));
  });
  pg_unreachable();
}

}  // namespace mpp
