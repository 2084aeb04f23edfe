#include "coordinator/write/row_slot.h"

#include <algorithm>

#include "common/value_identity.h"
#include "postgres/error_boundary.h"

extern "C" {
#include "access/htup_details.h"
#include "access/sysattr.h"
#include "access/xact.h"
}

namespace mpp {
namespace {

struct RowSlot {
  VirtualTupleTableSlot base;
  // Invalid if unknown, as in a scan.
  TransactionId xmin;
  TransactionId xmax;
};

RowSlot* as_row_slot(TupleTableSlot* slot) { return reinterpret_cast<RowSlot*>(slot); }

void clear_slot(TupleTableSlot* slot) {
  as_row_slot(slot)->xmin = InvalidTransactionId;
  TTSOpsVirtual.clear(slot);
}

void copy_slot(TupleTableSlot* destination, TupleTableSlot* source) {
  as_row_slot(destination)->xmin = InvalidTransactionId;
  TTSOpsVirtual.copyslot(destination, source);
  // As with heap slots, a subscription locks a row by the ctid of a copy of the scan's slot.
  if (source->tts_ops == destination->tts_ops) destination->tts_tid = source->tts_tid;
}

// A trigger reads the system columns of OLD and NEW from this copy.
HeapTuple copy_heap_tuple(TupleTableSlot* slot) {
  HeapTuple tuple = TTSOpsVirtual.copy_heap_tuple(slot);
  tuple->t_self = slot->tts_tid;
  tuple->t_tableOid = slot->tts_tableOid;
  return tuple;
}

Datum get_system_column(TupleTableSlot* slot, int column_number, bool* is_null) {
  const RowSlot* row = as_row_slot(slot);
  const bool is_xmin = column_number == MinTransactionIdAttributeNumber;
  if (row->xmin == InvalidTransactionId ||
      (!is_xmin && column_number != MaxTransactionIdAttributeNumber)) {
    ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
            errmsg("distributed tables do not support the system columns xmin, xmax, cmin and cmax "
                   "in this context"),
            errhint("Add a version column, or create the table with USING heap."));
  }
  *is_null = false;
  return TransactionIdGetDatum(is_xmin ? row->xmin : row->xmax);
}

// Foreign key triggers skip a check only if this is false, so true is the safe answer.
bool is_created_by_current_transaction(TupleTableSlot* slot) {
  const TransactionId xmin = as_row_slot(slot)->xmin;
  return xmin == InvalidTransactionId || xmin == GetTopTransactionIdIfAny();
}

void deform_slot(TupleTableSlot* slot) {
  if (slot->tts_nvalid < slot->tts_tupleDescriptor->natts) {
    call_postgres([&] { slot_getallattrs(slot); });
  }
}

}  // namespace

const TupleTableSlotOps* get_row_slot_operations() {
  static const TupleTableSlotOps kOperations = [] {
    TupleTableSlotOps operations = TTSOpsVirtual;
    operations.base_slot_size = sizeof(RowSlot);
    operations.clear = clear_slot;
    operations.copyslot = copy_slot;
    operations.copy_heap_tuple = copy_heap_tuple;
    operations.getsysattr = get_system_column;
    operations.is_current_xact_tuple = is_created_by_current_transaction;
    return operations;
  }();
  return &kOperations;
}

void set_slot_transactions(TupleTableSlot* slot, TransactionId xmin, TransactionId xmax) {
  if (slot->tts_ops != get_row_slot_operations()) return;
  as_row_slot(slot)->xmin = xmin;
  as_row_slot(slot)->xmax = xmax;
}

void set_slot_deleter(TupleTableSlot* slot, TransactionId xmax) {
  if (slot->tts_ops == get_row_slot_operations()) as_row_slot(slot)->xmax = xmax;
}

RowConverter::RowConverter(const std::vector<ColumnSchema>& columns) {
  for (const ColumnSchema& column : columns) {
    attribute_indexes_.push_back(column.column_number - 1);
    type_ids_.push_back(column.type.id);
    converters_.emplace_back(column.type);
  }
}

void RowConverter::append_slot(TupleTableSlot* slot, BatchBuilder& builder) const {
  deform_slot(slot);
  for (size_t index = 0; index < converters_.size(); ++index) {
    const int attribute = attribute_indexes_[index];
    converters_[index].append_datum(builder.get_column(index), slot->tts_values[attribute],
                                    slot->tts_isnull[attribute]);
  }
  builder.end_row();
}

void RowConverter::store_row(const Batch& batch, uint32_t row_index, TupleTableSlot* slot) const {
  ExecClearTuple(slot);
  std::fill_n(slot->tts_isnull, slot->tts_tupleDescriptor->natts, true);
  for (size_t index = 0; index < converters_.size(); ++index) {
    const int attribute = attribute_indexes_[index];
    slot->tts_values[attribute] =
        converters_[index].to_datum(batch.columns[index], row_index, slot->tts_isnull[attribute]);
  }
  ExecStoreVirtualTuple(slot);
}

bool RowConverter::is_column_equal(size_t column_index, const Batch& batch, uint32_t row_index,
                                   TupleTableSlot* slot) const {
  deform_slot(slot);
  const int attribute = attribute_indexes_[column_index];
  return are_values_identical(
      batch.columns[column_index].get_value(row_index),
      converters_[column_index].to_value(slot->tts_values[attribute], slot->tts_isnull[attribute]));
}

}  // namespace mpp
