#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <vector>

#include "coordinator/access/key_order/dependency_graph.h"
#include "coordinator/access/key_order/key_sorter.h"
#include "postgres/server.h"

extern "C" {
#include "nodes/execnodes.h"
}

namespace mpp {

// How the sorted rows of a modification are rearranged, so that they free keys before they take
// them.
struct Reordering {
  // If set, all rows are first locked, and then sorted by it.
  std::optional<KeySorter> key_sorter;
  // Applied last. The row numbers are indexes in the source.
  std::optional<DependencyGraph> dependencies;
  // Excludes the other two.
  bool restores_source_order = false;
};

// Receives a batch of rows before PostgreSQL processes them, and sends in one round trip the
// requests that PostgreSQL would cause one by one. All methods throw Error or PostgresError.
class Prefetcher {
 public:
  virtual ~Prefetcher() = default;

  // Called first. If the source is a scan that can find at most one row, may look that row up,
  // store it in the scan slot (which stays empty if there is none) and return true. The source is
  // then not run.
  virtual bool find_only_row() { return false; }
  // Limits the next batch to the rows that PostgreSQL is certain to read.
  [[nodiscard]] virtual size_t get_max_batch_size() const { return SIZE_MAX; }
  // Forgets the rows of the previous batch.
  virtual void start_batch() = 0;
  virtual void add_row(TupleTableSlot* slot) = 0;
  // Ends a batch while the source is being sorted. Returns one key per row.
  virtual std::vector<TupleSortKey> compute_sort_keys() = 0;
  // Precedes compute_sort_keys(). `get_row` is as for finish_batch().
  virtual void inspect_unsorted_rows(absl::FunctionRef<TupleTableSlot*(size_t)> /*get_row*/) {}
  // Called after the last of those batches.
  virtual Reordering choose_reordering() { return {}; }
  // Follows finish_batch() for the rows that go to the key sorter. Waits for their locks.
  virtual void lock_batch() {}
  // Ends a batch whose rows PostgreSQL receives next. `get_row` returns a row of the batch, which
  // is valid until its next call.
  virtual void finish_batch(absl::FunctionRef<TupleTableSlot*(size_t)> get_row) = 0;
  // Called for each row of the batch in order, just before PostgreSQL receives it.
  virtual void prepare_row(size_t row_index) = 0;
};

enum class RowOrder : uint8_t { kSource, kSorted };

// Returns kSorted if the rows of `source` come in the order of their arrival from the data nodes.
// That order differs between two executions, which would deadlock if they locked the rows in it.
// `needs_partial_order` also keeps the order of UNION ALL branches and of window partitions.
RowOrder choose_row_order(PlanState* source, bool needs_partial_order = false);

bool has_read_ahead(PlanState* source);

// Replaces the ExecProcNode function of `source`, which feeds ModifyTable or LockRows, with one
// that reads batches of rows. The sort is stable. The plan itself is unchanged, so EvalPlanQual
// rechecks never read ahead. Throws Error or PostgresError.
void install_read_ahead(PlanState* source, std::unique_ptr<Prefetcher> prefetcher, RowOrder order);

}  // namespace mpp
