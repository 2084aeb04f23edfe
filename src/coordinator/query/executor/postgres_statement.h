#pragma once

#include "coordinator/analysis/postgres_tree.h"
#include "execution/query_execution.h"

extern "C" {
#include "executor/execdesc.h"
#include "utils/resowner.h"
#include "utils/tuplestore.h"
}

namespace mpp {

// A PostgreSQL plan whose rows the engine reads, running with the snapshot of
// `parent`. Methods throw Error or PostgresError. It has its own resource owner below
// `parent_owner`, so it can outlive a subtransaction in which it runs. After an error that aborts
// the parent, neither finish() nor abandon() need be called.
class PostgresStatement {
 public:
  PostgresStatement(PlannedStmt* statement, EState* parent, ParamListInfo parameters,
                    ResourceOwner parent_owner);

  // The plan runs once, however many readers it has. All are created before the first one reads.
  // A reader evaluates up to `max_row_count` rows at once.
  ExternalSource create_reader(uint32_t max_row_count = kBatchRowCount);
  // Makes a recursive CTE raise 0A000 after so much work that it may be unbounded.
  // Precondition: no row was read.
  void limit_recursion();
  [[nodiscard]] QueryDesc* get_query_descriptor() const { return query_; }
  void finish();
  // Releases the resources of a plan that may have failed, without running it further.
  void abandon();

 private:
  // C-style code. Returns null after the last row.
  TupleTableSlot* fetch_row(int reader_index);
  void materialize_rows();
  void call_with_own_resources(absl::FunctionRef<void()> postgres_code);
  void release_resources(bool is_commit);

  ResourceOwner owner_ = nullptr;
  QueryDesc* query_ = nullptr;
  int reader_count_ = 0;
  // Set if there are several readers; reader N uses read pointer N.
  Tuplestorestate* rows_ = nullptr;
  TupleTableSlot* stored_row_ = nullptr;
};

}  // namespace mpp
