#include "coordinator/query/executor/host_statement.h"

#include "host/datum_conversion.h"

extern "C" {
#include "executor/executor.h"
#include "utils/snapmgr.h"
}

namespace mpp {
namespace {

constexpr size_t kMaxBatchBytes = size_t{1} << 20;

}  // namespace

HostStatement::HostStatement(PlannedStmt* statement, EState* parent) {
  call_host([&] {
    MemoryContext caller_context = MemoryContextSwitchTo(parent->es_query_cxt);
    query_ = CreateQueryDesc(
        statement, parent->es_sourceText, parent->es_snapshot, parent->es_crosscheck_snapshot,
        None_Receiver, parent->es_param_list_info, parent->es_queryEnv, parent->es_instrument);
    ExecutorStart(query_, parent->es_top_eflags & (EXEC_FLAG_EXPLAIN_ONLY | EXEC_FLAG_WITH_NO_DATA |
                                                   EXEC_FLAG_EXPLAIN_GENERIC));
    MemoryContextSwitchTo(caller_context);
  });
}

ExternalSource HostStatement::create_reader() {
  std::vector<TypeId> type_ids;
  std::vector<DatumConverter> converters;
  for (int index = 0; index < query_->tupDesc->natts; ++index) {
    const Type type = get_engine_type(TupleDescAttr(query_->tupDesc, index)->atttypid, -1);
    type_ids.push_back(type.id);
    converters.emplace_back(type);
  }
  return [this, type_ids, converters, reader_index = reader_count_++,
          is_finished = false](Batch& batch) mutable {
    BatchBuilder builder(type_ids);
    call_host([&] {
      MemoryContext caller_context = CurrentMemoryContext;
      while (!is_finished && builder.get_row_count() < kBatchRowCount &&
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

TupleTableSlot* HostStatement::fetch_row(int reader_index) {
  if (reader_count_ == 1) {
    TupleTableSlot* row = ExecProcNode(query_->planstate);
    return TupIsNull(row) ? nullptr : row;
  }
  if (rows_ == nullptr) materialize_rows();
  tuplestore_select_read_pointer(rows_, reader_index);
  return tuplestore_gettupleslot(rows_, true, false, stored_row_) ? stored_row_ : nullptr;
}

void HostStatement::materialize_rows() {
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

void HostStatement::finish() {
  call_host([&] {
    if (rows_ != nullptr) tuplestore_end(rows_);
    if ((query_->estate->es_top_eflags & EXEC_FLAG_EXPLAIN_ONLY) == 0) ExecutorFinish(query_);
    ExecutorEnd(query_);
    FreeQueryDesc(query_);
  });
}

}  // namespace mpp
