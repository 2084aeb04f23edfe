#include "coordinator/query/executor/postgres_statement.h"

#include <absl/cleanup/cleanup.h>

#include "postgres/datum_conversion.h"

extern "C" {
#include "executor/executor.h"
#include "utils/snapmgr.h"
}

namespace mpp {
namespace {

constexpr size_t kMaxBatchBytes = size_t{1} << 20;
// A hierarchy or a daily balance has fewer iterations, and those of a longer series are quick.
constexpr double kMaxSlowIterationCount = 10000;
constexpr double kMaxSeriesSeconds = 1;
constexpr double kMaxRecursionRowCount = 5e6;

// PostgreSQL does not export this function.
ExecProcNodeMtd run_recursive_union = nullptr;

// C-style code.
TupleTableSlot* run_limited_recursion(PlanState* node) {
  const Instrumentation& counters = *innerPlanState(node)->instrument;
  const double row_count = counters.ntuples + counters.tuplecount;
  if ((counters.nloops > kMaxSlowIterationCount && counters.total > kMaxSeriesSeconds) ||
      row_count > kMaxRecursionRowCount) {
    ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
            errmsg("a recursive CTE has not ended after %.0f iterations and %.0f rows",
                   counters.nloops, row_count));
  }
  return run_recursive_union(node);
}

}  // namespace

PostgresStatement::PostgresStatement(PlannedStmt* statement, EState* parent,
                                     ParamListInfo parameters, ResourceOwner parent_owner)
    : owner_(call_postgres(
          [&] { return ResourceOwnerCreate(parent_owner, "mpp PostgreSQL statement"); })) {
  call_with_own_resources([&] {
    MemoryContext caller_context = MemoryContextSwitchTo(parent->es_query_cxt);
    query_ = CreateQueryDesc(statement, parent->es_sourceText, parent->es_snapshot,
                             parent->es_crosscheck_snapshot, None_Receiver, parameters,
                             parent->es_queryEnv, parent->es_instrument);
    ExecutorStart(query_, parent->es_top_eflags & (EXEC_FLAG_EXPLAIN_ONLY | EXEC_FLAG_WITH_NO_DATA |
                                                   EXEC_FLAG_EXPLAIN_GENERIC));
    MemoryContextSwitchTo(caller_context);
  });
}

ExternalSource PostgresStatement::create_reader(uint32_t max_row_count) {
  std::vector<TypeId> type_ids;
  std::vector<DatumConverter> converters;
  for (int index = 0; index < query_->tupDesc->natts; ++index) {
    const Type type = get_engine_type(TupleDescAttr(query_->tupDesc, index)->atttypid, -1);
    type_ids.push_back(type.id);
    converters.emplace_back(type);
  }
  return [this, max_row_count, type_ids, converters, reader_index = reader_count_++,
          is_finished = false](Batch& batch) mutable {
    BatchBuilder builder(type_ids);
    call_with_own_resources([&] {
      MemoryContext caller_context = CurrentMemoryContext;
      while (!is_finished && builder.get_row_count() < max_row_count &&
             builder.get_byte_count() < kMaxBatchBytes) {
        MemoryContextSwitchTo(query_->estate->es_query_cxt);
        ResetPerTupleExprContext(query_->estate);
        TupleTableSlot* row = fetch_row(reader_index);
        is_finished = row == nullptr;
        if (is_finished) break;
        slot_getallattrs(row);
        MemoryContextSwitchTo(GetPerTupleMemoryContext(query_->estate));
        for (size_t index = 0; index < converters.size(); ++index) {
          converters[index].append_datum(builder.get_column(index), row->tts_values[index],
                                         row->tts_isnull[index]);
        }
        builder.end_row();
      }
      MemoryContextSwitchTo(caller_context);
    });
    batch = builder.finish();
    return batch.row_count > 0;
  };
}

void PostgresStatement::limit_recursion() {
  call_postgres([&] {
    MemoryContext caller_context = MemoryContextSwitchTo(query_->estate->es_query_cxt);
    foreach_ptr(PlanState, node, query_->estate->es_subplanstates) {
      if (node == nullptr || !IsA(node, RecursiveUnionState) ||
          node->ExecProcNodeReal == run_limited_recursion) {
        continue;
      }
      Instrumentation*& counters = innerPlanState(node)->instrument;
      if (counters == nullptr) counters = InstrAlloc(1, INSTRUMENT_ROWS, false);
      counters->need_timer = true;
      run_recursive_union = std::exchange(node->ExecProcNodeReal, run_limited_recursion);
    }
    MemoryContextSwitchTo(caller_context);
  });
}

TupleTableSlot* PostgresStatement::fetch_row(int reader_index) {
  if (reader_count_ == 1) {
    TupleTableSlot* row = ExecProcNode(query_->planstate);
    return TupIsNull(row) ? nullptr : row;
  }
  if (rows_ == nullptr) materialize_rows();
  tuplestore_select_read_pointer(rows_, reader_index);
  return tuplestore_gettupleslot(rows_, true, false, stored_row_) ? stored_row_ : nullptr;
}

void PostgresStatement::materialize_rows() {
  rows_ = tuplestore_begin_heap(false, false, work_mem);
  stored_row_ = ExecInitExtraTupleSlot(query_->estate, query_->tupDesc, &TTSOpsMinimalTuple);
  for (int index = 1; index < reader_count_; ++index) {
    tuplestore_alloc_read_pointer(rows_, EXEC_FLAG_REWIND);
  }
  while (true) {
    TupleTableSlot* row = ExecProcNode(query_->planstate);
    if (TupIsNull(row)) return;
    tuplestore_puttupleslot(rows_, row);
  }
}

void PostgresStatement::finish() {
  call_with_own_resources([&] {
    if (rows_ != nullptr) tuplestore_end(rows_);
    if ((query_->estate->es_top_eflags & EXEC_FLAG_EXPLAIN_ONLY) == 0) ExecutorFinish(query_);
    ExecutorEnd(query_);
    FreeQueryDesc(query_);
  });
  release_resources(true);
}

void PostgresStatement::abandon() {
  release_resources(false);
  // This also stops the engine queries of the plan's own scans.
  MemoryContextDelete(query_->estate->es_query_cxt);
}

void PostgresStatement::call_with_own_resources(absl::FunctionRef<void()> postgres_code) {
  const absl::Cleanup restore_owner = [owner = std::exchange(CurrentResourceOwner, owner_)] {
    CurrentResourceOwner = owner;
  };
  call_postgres(postgres_code);
}

void PostgresStatement::release_resources(bool is_commit) {
  call_postgres([&] {
    for (const ResourceReleasePhase phase :
         {RESOURCE_RELEASE_BEFORE_LOCKS, RESOURCE_RELEASE_LOCKS, RESOURCE_RELEASE_AFTER_LOCKS}) {
      ResourceOwnerRelease(owner_, phase, is_commit, false);
    }
    ResourceOwnerDelete(owner_);
  });
}

}  // namespace mpp
