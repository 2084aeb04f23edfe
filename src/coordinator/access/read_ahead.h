#pragma once

#include <memory>
#include <vector>

#include "postgres/server.h"

extern "C" {
#include "nodes/execnodes.h"
#include "utils/tuplesort.h"
}

namespace mpp {

// Uses the knowledge of coming rows to make the requests that PostgreSQL would make one by one.
// All methods throw Error or PostgresError.
class Prefetcher {
 public:
  virtual ~Prefetcher() = default;

  // Called first. Returns true after storing the only row that the source, a scan, would find in
  // its scan slot, which stays empty if there is none. The source is then not run.
  virtual bool find_only_row() { return false; }
  // Limits the next batch to the rows that PostgreSQL is certain to read.
  [[nodiscard]] virtual size_t get_max_batch_size() const { return SIZE_MAX; }
  // Forgets the rows of the previous batch.
  virtual void start_batch() = 0;
  virtual void add_row(TupleTableSlot* slot) = 0;
  // Called for each row of the batch in order, just before PostgreSQL receives it.
  virtual void prepare_row(size_t row_index) = 0;
};

struct SortColumn {
  AttrNumber column = InvalidAttrNumber;
  Oid less_operator = InvalidOid;
};

bool has_read_ahead(PlanState* source);

// Replaces the ExecProcNode function of `source`, which feeds ModifyTable or LockRows, with one
// that reads batches of rows, after sorting all rows by up to two `sort_columns`. The plan itself
// is unchanged, so EvalPlanQual rechecks never read ahead. Throws Error or PostgresError.
void install_read_ahead(PlanState* source, std::unique_ptr<Prefetcher> prefetcher,
                        std::vector<SortColumn> sort_columns = {});

}  // namespace mpp
