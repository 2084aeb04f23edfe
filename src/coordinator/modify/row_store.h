#pragma once

#include <span>

#include "host/datum_conversion.h"

extern "C" {
#include "executor/tuptable.h"
#include "nodes/execnodes.h"
}

namespace mpp {

// Rows from the data nodes that the host executor reads later. They spill beyond work_mem.
class RowStore {
 public:
  // Column i of a batch becomes attribute attribute_indexes[i] of `descriptor`; the other
  // attributes are NULL. Throws Error or HostError, as does append_rows().
  RowStore(EState* executor, TupleDesc descriptor, std::vector<int> attribute_indexes);

  // `columns` has at least one element.
  void append_rows(std::span<const Vector> columns);
  // Host code, as is release(). Returns an empty slot after the last row.
  TupleTableSlot* fetch_row();
  // An abort needs no call: it closes the file and frees the memory.
  void release() { tuplestore_end(rows_); }

 private:
  std::vector<int> attribute_indexes_;
  std::vector<DatumConverter> converters_;
  MemoryContext datum_context_;
  Tuplestorestate* rows_ = nullptr;
  TupleTableSlot* input_slot_ = nullptr;
  TupleTableSlot* output_slot_ = nullptr;
};

}  // namespace mpp
