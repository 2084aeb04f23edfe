#pragma once

#include <span>

#include "postgres/postgres_objects.h"

extern "C" {
#include "nodes/execnodes.h"
}

namespace mpp {

struct TupleSortKey {
  Oid relation_oid = InvalidOid;
  int64_t value = 0;
  // One for each of the sorter's `key_columns`.
  std::span<const NullableDatum> column_values;
};

// Sorts rows by a key, then by a number, and then by their bytes. Spills beyond
// maintenance_work_mem. C-style code, whose memory belongs to the executor.
class TupleSorter {
 public:
  // The types of `key_columns` have a default order.
  explicit TupleSorter(EState* executor, TupleDesc key_columns = nullptr)
      : executor_(executor), key_columns_(key_columns) {}

  void add_row(TupleSortKey key, int64_t number, MinimalTuple row);
  // Precondition: there is at least one row.
  void sort_rows() { tuplesort_performsort(sort_); }
  // Stores the next row in `slot`, where it is valid until the next call, and returns its number.
  // After the last row, returns nullopt and is empty again.
  std::optional<int64_t> fetch_row(TupleTableSlot* slot);
  void clear_rows();

 private:
  void start_sort();

  EState* executor_;
  TupleDesc key_columns_;
  Tuplesortstate* sort_ = nullptr;
  TupleTableSlot* input_slot_ = nullptr;
  TupleTableSlot* output_slot_ = nullptr;
  MinimalTuple current_row_ = nullptr;
};

}  // namespace mpp
