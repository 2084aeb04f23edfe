#pragma once

// Moves rows between PostgreSQL's slots and batches.

#include <vector>

#include "postgres/datum_conversion.h"
#include "storage/schema.h"

extern "C" {
#include "executor/tuptable.h"
}

namespace mpp {

// Returns the operations of a virtual slot that also has the system columns xmin and xmax.
const TupleTableSlotOps* get_row_slot_operations();

// Sets the system columns xmin and xmax until the slot is cleared. Ignores other kinds of slot.
void set_slot_transactions(TupleTableSlot* slot, TransactionId xmin, TransactionId xmax);
void set_slot_deleter(TupleTableSlot* slot, TransactionId xmax);

// All methods throw Error or PostgresError.
class RowConverter {
 public:
  explicit RowConverter(const std::vector<ColumnSchema>& columns);

  [[nodiscard]] BatchBuilder make_builder() const { return BatchBuilder(type_ids_); }
  void append_slot(TupleTableSlot* slot, BatchBuilder& builder) const;
  // The datums are allocated in CurrentMemoryContext. `batch` may have further columns.
  void store_row(const Batch& batch, uint32_t row_index, TupleTableSlot* slot) const;
  // Returns whether the column has the same bytes in both rows.
  [[nodiscard]] bool is_column_equal(size_t column_index, const Batch& batch, uint32_t row_index,
                                     TupleTableSlot* slot) const;

 private:
  std::vector<int> attribute_indexes_;
  std::vector<TypeId> type_ids_;
  std::vector<DatumConverter> converters_;
};

}  // namespace mpp
