#pragma once

#include <vector>

#include "coordinator/query/distributed_query.h"

namespace mpp {

// Lets the data nodes write the rows of a query to a table, instead of sending them to the session.
class RowDestination {
 public:
  virtual ~RowDestination() = default;
  // Returns false, and leaves the optimized plan as it is, if its rows must reach the session.
  virtual bool redirect_plan(QueryPlan& plan) = 0;
  // Runs a redirected plan to its end. Returns the statistics if `is_analyzed`.
  virtual std::vector<OperatorStatistics> run_plan(QueryPlan plan,
                                                   std::vector<ExternalSource> external_sources,
                                                   bool is_analyzed) = 0;
  // Called after run_plan() was rolled back because of an error that may be speculative. Returns
  // whether the destination repeats the work with a PostgreSQL plan of its own. If not, the scan
  // returns the rows of its query to the session.
  virtual bool take_over_after_error() { return false; }
  // Returns whether any row may be discarded, so that its values need not have been computed.
  [[nodiscard]] virtual bool may_discard_rows() const { return false; }
  // Returns whether run_plan() may be called again, with a better plan, after it has failed.
  [[nodiscard]] virtual bool is_repeatable() const { return true; }
};

// Takes the rows of a query in batches and in another form, instead of PostgreSQL's executor.
class BatchReceiver {
 public:
  virtual ~BatchReceiver() = default;
  // Changes the output columns of the optimized plan. Returns false, and leaves the plan as it is,
  // if its rows must reach PostgreSQL's executor.
  virtual bool adapt_plan(QueryPlan& plan) = 0;
  virtual void receive_batch(const Batch& batch) = 0;
  // Returns whether it takes a speculative plan, whose whole result must then be held back.
  [[nodiscard]] virtual bool accepts_speculation() const { return true; }
};

}  // namespace mpp
