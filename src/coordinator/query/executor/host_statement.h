#pragma once

#include "coordinator/query/host_tree.h"
#include "execution/query_execution.h"

extern "C" {
#include "executor/execdesc.h"
#include "utils/tuplestore.h"
}

namespace mpp {

// A host plan whose rows the engine reads, running with the snapshot and parameters of `parent`.
// Methods throw Error or HostError. Its host resources belong to the parent's memory context and
// resource owner, so finish() need not be called after an error.
class HostStatement {
 public:
  HostStatement(PlannedStmt* statement, EState* parent);

  // The plan runs once, however many readers it has. All are created before the first one reads.
  ExternalSource create_reader();
  [[nodiscard]] QueryDesc* get_query_descriptor() const { return query_; }
  void finish();

 private:
  // Host code. Returns null after the last row.
  TupleTableSlot* fetch_row(int reader_index);
  void materialize_rows();

  QueryDesc* query_ = nullptr;
  int reader_count_ = 0;
  // Set if there are several readers; reader N uses read pointer N.
  Tuplestorestate* rows_ = nullptr;
  TupleTableSlot* stored_row_ = nullptr;
};

}  // namespace mpp
