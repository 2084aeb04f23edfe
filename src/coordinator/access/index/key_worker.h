#pragma once

// PostgreSQL evaluates an index only for the new row, but a check here also evaluates it for
// existing ones. A role that may not read those must not influence the code that receives them, so
// a parallel worker runs that code as the table's owner (owner_evaluation.h). It shares the
// session's locks and uncommitted changes, and cannot write. Functions throw Error or
// PostgresError.

#include <absl/functional/function_ref.h>

#include "coordinator/access/index/conflict_index.h"

extern "C" {
#include "executor/tuptable.h"
}

namespace mpp {

struct EncodedRow {
  int64_t locator = 0;
  std::string columns;
  // Empty if the index's predicate excludes the row.
  std::string key;
};

// Converts the rows and keys of an index for another process. It allocates in the memory context
// of its construction.
class RowEncoder {
 public:
  RowEncoder(Relation table, Relation index);

  // The columns that the index does not use become NULL.
  std::string encode_columns(TupleTableSlot* row) const;
  [[nodiscard]] std::string encode_key(const IndexRow& key) const;
  // Each result is valid until the next call of the same method.
  TupleTableSlot* decode_columns(std::string_view bytes);
  IndexRow decode_key(int64_t locator, std::string_view bytes);

 private:
  TupleTableSlot* row_slot_;
  TupleTableSlot* key_slot_;
  std::vector<bool> is_column_used_;
};

struct KeyRequest {
  Relation table = nullptr;
  Relation index = nullptr;
  // Whether to omit the row with a locator.
  absl::FunctionRef<bool(int64_t)> is_skipped;
  // If not null, the worker returns only the first key that conflicts with this one.
  const IndexRow* searched_key = nullptr;
};

// Visits the keys of the table's current rows, and returns the number of rows. A key is valid
// during its visit, or, if it was searched, as long as the current memory context.
int64_t visit_keys_in_worker(const KeyRequest& request,
                             absl::FunctionRef<void(const IndexRow&)> visit);

// Throws 42501 unless the worker computes an equal key for each of `rows`.
void verify_keys_in_worker(Relation table, Relation index, const std::vector<EncodedRow>& rows);

}  // namespace mpp
