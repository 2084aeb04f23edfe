#include "coordinator/modify/row_store.h"

#include "postgres/postgres_objects.h"

extern "C" {
#include "executor/executor.h"
}

namespace mpp {

RowStore::RowStore(EState* executor, TupleDesc descriptor, std::vector<int> attribute_indexes)
    : attribute_indexes_(std::move(attribute_indexes)),
      datum_context_(make_memory_context(executor->es_query_cxt)) {
  for (const int index : attribute_indexes_) {
    converters_.emplace_back(get_engine_type(TupleDescAttr(descriptor, index)->atttypid, -1));
  }
  const MemoryContextScope scope(executor->es_query_cxt);
  call_postgres([&] {
    rows_ = tuplestore_begin_heap(false, false, work_mem);
    input_slot_ = ExecInitExtraTupleSlot(executor, descriptor, &TTSOpsVirtual);
    output_slot_ = ExecInitExtraTupleSlot(executor, descriptor, &TTSOpsMinimalTuple);
    ExecStoreAllNullTuple(input_slot_);
  });
}

void RowStore::append_rows(std::span<const Vector> columns) {
  row_count_ += columns.front().row_count;
  const MemoryContextScope scope(datum_context_);
  call_postgres([&] {
    for (uint32_t row = 0; row < columns.front().row_count; ++row) {
      for (size_t column = 0; column < converters_.size(); ++column) {
        const int index = attribute_indexes_[column];
        input_slot_->tts_values[index] =
            converters_[column].to_datum(columns[column], row, input_slot_->tts_isnull[index]);
      }
      tuplestore_putvalues(rows_, input_slot_->tts_tupleDescriptor, input_slot_->tts_values,
                           input_slot_->tts_isnull);
      MemoryContextReset(datum_context_);
    }
  });
}

void RowStore::clear_rows() {
  call_postgres([&] { tuplestore_clear(rows_); });
  row_count_ = 0;
}

TupleTableSlot* RowStore::fetch_row() {
  if (row_count_ == 0) return ExecClearTuple(output_slot_);
  --row_count_;
  tuplestore_gettupleslot(rows_, true, false, output_slot_);
  return output_slot_;
}

}  // namespace mpp
