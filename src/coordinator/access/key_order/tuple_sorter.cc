#include "coordinator/access/key_order/tuple_sorter.h"

#include <algorithm>
#include <numeric>

extern "C" {
#include "catalog/pg_type_d.h"
#include "executor/executor.h"
#include "utils/typcache.h"
}

namespace mpp {
namespace {

// The columns of a sorted tuple, which the key columns follow. kRowColumn contains the row as a
// MinimalTuple.
enum SortColumn { kRelationColumn, kValueColumn, kNumberColumn, kRowColumn, kFirstKeyColumn };

}  // namespace

void TupleSorter::start_sort() {
  MemoryContext previous_context = MemoryContextSwitchTo(executor_->es_query_cxt);
  const int column_count = kFirstKeyColumn + (key_columns_ != nullptr ? key_columns_->natts : 0);
  if (input_slot_ == nullptr) {
    TupleDesc descriptor = CreateTemplateTupleDesc(column_count);
    for (int column = 0; column < column_count; ++column) {
      const auto number = static_cast<AttrNumber>(column + 1);
      if (column < kFirstKeyColumn) {
        TupleDescInitEntry(descriptor, number, nullptr, column == kRowColumn ? BYTEAOID : INT8OID,
                           -1, 0);
      } else {
        TupleDescCopyEntry(descriptor, number, key_columns_,
                           static_cast<AttrNumber>(number - kFirstKeyColumn));
      }
    }
    input_slot_ = ExecInitExtraTupleSlot(executor_, descriptor, &TTSOpsVirtual);
    output_slot_ = ExecInitExtraTupleSlot(executor_, descriptor, &TTSOpsMinimalTuple);
    std::fill_n(input_slot_->tts_isnull, column_count, false);
  }
  TupleDesc descriptor = input_slot_->tts_tupleDescriptor;
  constexpr int kMaxColumnCount = kFirstKeyColumn + INDEX_MAX_KEYS;
  AttrNumber columns[kMaxColumnCount] = {};
  std::iota(columns, columns + column_count, 1);
  // The key columns take precedence over the number.
  std::rotate(columns + kNumberColumn, columns + kFirstKeyColumn, columns + column_count);
  Oid operators[kMaxColumnCount] = {};
  Oid collations[kMaxColumnCount] = {};
  bool are_nulls_first[kMaxColumnCount] = {};
  for (int index = 0; index < column_count; ++index) {
    const FormData_pg_attribute& attribute = *TupleDescAttr(descriptor, columns[index] - 1);
    operators[index] = lookup_type_cache(attribute.atttypid, TYPECACHE_LT_OPR)->lt_opr;
    collations[index] = attribute.attcollation;
  }
  sort_ = tuplesort_begin_heap(descriptor, column_count, columns, operators, collations,
                               are_nulls_first, maintenance_work_mem, nullptr, TUPLESORT_NONE);
  MemoryContextSwitchTo(previous_context);
}

void TupleSorter::add_row(TupleSortKey key, int64_t number, MinimalTuple row) {
  if (sort_ == nullptr) start_sort();
  void* bytes = palloc(VARHDRSZ + row->t_len);
  SET_VARSIZE(bytes, VARHDRSZ + row->t_len);
  memcpy(VARDATA(bytes), row, row->t_len);
  ExecClearTuple(input_slot_);
  input_slot_->tts_values[kRelationColumn] = Int64GetDatum(key.relation_oid);
  input_slot_->tts_values[kValueColumn] = Int64GetDatum(key.value);
  input_slot_->tts_values[kNumberColumn] = Int64GetDatum(number);
  input_slot_->tts_values[kRowColumn] = PointerGetDatum(bytes);
  for (size_t index = 0; index < key.column_values.size(); ++index) {
    input_slot_->tts_values[kFirstKeyColumn + index] = key.column_values[index].value;
    input_slot_->tts_isnull[kFirstKeyColumn + index] = key.column_values[index].isnull;
  }
  tuplesort_puttupleslot(sort_, ExecStoreVirtualTuple(input_slot_));
  pfree(bytes);
}

std::optional<int64_t> TupleSorter::fetch_row(TupleTableSlot* slot) {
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

void TupleSorter::clear_rows() {
  if (sort_ != nullptr) tuplesort_end(std::exchange(sort_, nullptr));
}

}  // namespace mpp
