#include "coordinator/access/row_sorter.h"

#include <algorithm>

extern "C" {
#include "catalog/pg_operator_d.h"
#include "catalog/pg_type_d.h"
#include "executor/executor.h"
#include "utils/typcache.h"
}

namespace mpp {
namespace {

// The columns of a sorted tuple. The last one contains the row as a MinimalTuple.
enum SortColumn { kRelationColumn, kValueColumn, kNumberColumn, kRowColumn, kSortColumnCount };

}  // namespace

void RowSorter::start_sort() {
  MemoryContext previous_context = MemoryContextSwitchTo(executor_->es_query_cxt);
  if (input_slot_ == nullptr) {
    TupleDesc descriptor = CreateTemplateTupleDesc(kSortColumnCount);
    for (int column = 0; column < kSortColumnCount; ++column) {
      TupleDescInitEntry(descriptor, static_cast<AttrNumber>(column + 1), nullptr,
                         column == kRowColumn ? BYTEAOID : INT8OID, -1, 0);
    }
    input_slot_ = ExecInitExtraTupleSlot(executor_, descriptor, &TTSOpsVirtual);
    output_slot_ = ExecInitExtraTupleSlot(executor_, descriptor, &TTSOpsMinimalTuple);
    std::fill_n(input_slot_->tts_isnull, kSortColumnCount, false);
  }
  AttrNumber columns[] = {kRelationColumn + 1, kValueColumn + 1, kNumberColumn + 1, kRowColumn + 1};
  Oid operators[] = {Int8LessOperator, Int8LessOperator, Int8LessOperator,
                     lookup_type_cache(BYTEAOID, TYPECACHE_LT_OPR)->lt_opr};
  Oid collations[kSortColumnCount] = {};
  bool are_nulls_first[kSortColumnCount] = {};
  sort_ = tuplesort_begin_heap(input_slot_->tts_tupleDescriptor, kSortColumnCount, columns,
                               operators, collations, are_nulls_first, maintenance_work_mem,
                               nullptr, TUPLESORT_NONE);
  MemoryContextSwitchTo(previous_context);
}

void RowSorter::add_row(RowSortKey key, int64_t number, MinimalTuple row) {
  if (sort_ == nullptr) start_sort();
  void* bytes = palloc(VARHDRSZ + row->t_len);
  SET_VARSIZE(bytes, VARHDRSZ + row->t_len);
  memcpy(VARDATA(bytes), row, row->t_len);
  ExecClearTuple(input_slot_);
  input_slot_->tts_values[kRelationColumn] = Int64GetDatum(key.relation_oid);
  input_slot_->tts_values[kValueColumn] = Int64GetDatum(key.value);
  input_slot_->tts_values[kNumberColumn] = Int64GetDatum(number);
  input_slot_->tts_values[kRowColumn] = PointerGetDatum(bytes);
  tuplesort_puttupleslot(sort_, ExecStoreVirtualTuple(input_slot_));
  pfree(bytes);
}

std::optional<int64_t> RowSorter::fetch_row(TupleTableSlot* slot) {
  ExecClearTuple(slot);
  if (current_row_ != nullptr) pfree(std::exchange(current_row_, nullptr));
  if (sort_ == nullptr || !tuplesort_gettupleslot(sort_, true, false, output_slot_, nullptr)) {
    clear_rows();
    return std::nullopt;
  }
  slot_getallattrs(output_slot_);
  const Pointer bytes = DatumGetPointer(output_slot_->tts_values[kRowColumn]);
  // The copy is aligned.
  current_row_ = static_cast<MinimalTuple>(
      MemoryContextAlloc(executor_->es_query_cxt, VARSIZE_ANY_EXHDR(bytes)));
  memcpy(current_row_, VARDATA_ANY(bytes), VARSIZE_ANY_EXHDR(bytes));
  ExecForceStoreMinimalTuple(current_row_, slot, false);
  return DatumGetInt64(output_slot_->tts_values[kNumberColumn]);
}

void RowSorter::clear_rows() {
  if (sort_ != nullptr) tuplesort_end(std::exchange(sort_, nullptr));
}

}  // namespace mpp
