#pragma once

// Computes the keys of a table's existing rows. Functions throw Error or PostgresError.

#include <absl/functional/function_ref.h>

#include "coordinator/access/index/conflict_index.h"
#include "postgres/postgres_objects.h"

extern "C" {
#include "nodes/execnodes.h"
}

namespace mpp {

// Sees all committed rows, and all of the transaction's own, including the current command's.
class CurrentRowsSnapshot : public LatestSnapshot {
 public:
  CurrentRowsSnapshot() { ++get()->curcid; }
};

// Does not use the planner, which would read an index that is being built.
void visit_current_rows(Relation table, const CurrentRowsSnapshot& snapshot,
                        absl::FunctionRef<void(TupleTableSlot*)> visit);

class KeyEvaluator {
 public:
  explicit KeyEvaluator(Relation index);
  KeyEvaluator(const KeyEvaluator&) = delete;
  ~KeyEvaluator();

  // Its expressions are the stored ones.
  [[nodiscard]] const IndexInfo& get_definition() const { return *definition_; }
  // Each call of evaluate_key() resets it.
  [[nodiscard]] MemoryContext get_row_memory() const;
  // Returns null if the predicate excludes `row`. The key is valid until the next call.
  const IndexRow* evaluate_key(TupleTableSlot* row, int64_t locator);

 private:
  const int exception_count_ = std::uncaught_exceptions();
  EState* executor_ = nullptr;
  IndexInfo* definition_ = nullptr;
  ExprState* predicate_ = nullptr;
  Datum values_[INDEX_MAX_KEYS] = {};
  bool nulls_[INDEX_MAX_KEYS] = {};
  IndexRow key_{0, values_, nulls_};
};

// Reports the failure of an index's code for a hidden row, without the message, which can quote
// that row. Keeps the SQLSTATE only if no expression can have caused it.
[[noreturn]] void report_without_values(const Error& error);

}  // namespace mpp
