#pragma once

#include <span>

#include "postgres/datum_conversion.h"

extern "C" {
#include "executor/tuptable.h"
#include "nodes/execnodes.h"
}

namespace mpp {

// Rows from the data nodes that the PostgreSQL executor reads later. They spill beyond work_mem.
class RowStore {
 public:
  // Column i of a batch becomes attribute attribute_indexes[i] of `descriptor`; the other
  // attributes are NULL. Throws Error or PostgresError, as does append_rows().
  RowStore(EState* executor, TupleDesc descriptor, std::vector<int> attribute_indexes);

  // `columns` has at least one element.
  void append_rows(std::span<const Vector> columns);
  [[nodiscard]] uint64_t get_row_count() const { return row_count_; }
  // Drops the later rows. No row may be appended afterwards.
  void truncate_rows(uint64_t row_count) { row_count_ = row_count; }
  void clear_rows();
  // C-style code, as is release(). Returns an empty slot after the last row.
  TupleTableSlot* fetch_row();
  // An abort needs no call: it closes the file and frees the memory.
  void release() { tuplestore_end(rows_); }

 private:
  std::vector<int> attribute_indexes_;
  std::vector<DatumConverter> converters_;
  MemoryContext datum_context_;
  Tuplestorestate* rows_ = nullptr;
  // Of the rows that have not been fetched.
  uint64_t row_count_ = 0;
  TupleTableSlot* input_slot_ = nullptr;
  TupleTableSlot* output_slot_ = nullptr;
};

}  // namespace mpp
