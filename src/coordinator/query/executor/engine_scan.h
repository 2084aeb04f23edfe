#pragma once

#include <memory>
#include <vector>

#include "coordinator/query/executor/fetch_projection.h"
#include "coordinator/query/executor/materialized_source.h"
#include "coordinator/query/executor/retrying_source.h"
#include "coordinator/query/executor/setting_guard.h"

namespace mpp {

// The C++ state of either CustomScan. It chooses a BatchSource when the first row is requested, and
// again after a parameter has changed, and returns its batches row by row. Methods throw Error or
// PostgresError; the destructor does not.
//
// Two runs of a plan can differ in their rows and order. A scan that PostgreSQL may read again
// therefore stores its rows, and its copy for EvalPlanQual reads the same ones.
class EngineScan {
 public:
  // `filter` evaluates the custom_exprs of a table scan in the session.
  EngineScan(CustomScanState* state, ExprState* filter);
  EngineScan(const EngineScan&) = delete;
  EngineScan& operator=(const EngineScan&) = delete;
  ~EngineScan();

  // Fills the scan slot, with datums in the per-tuple memory context. Leaves it empty at the end.
  void fetch_row(TupleTableSlot* slot);
  // Precondition: no row was fetched. If the plan is redirected, each fetch runs it and returns no
  // row.
  void set_destination(std::unique_ptr<RowDestination> destination) {
    planner_.set_destination(std::move(destination));
  }
  // Precondition: no row was fetched. The scan returns only the rows that `receiver` does not get.
  void set_receiver(std::unique_ptr<BatchReceiver> receiver) {
    planner_.set_receiver(std::move(receiver));
  }
  // Declares that all rows will be fetched, so that the error of a late row is not speculative.
  void expect_all_rows() { scan_.may_stop_early = false; }
  // Called before each fetch from a cursor whose rows stream from this scan. With `defers_columns`,
  // its stable columns are evaluated at the fetch of their row from now on.
  void start_fetch(bool defers_columns);
  // For a table scan that emits ctid: the rows with other locators need not be returned.
  // Precondition: no row was fetched.
  void restrict_to_rows(std::vector<int64_t> locators) {
    scan_.needed_locators = std::move(locators);
  }
  // If this is a reduced table scan, adds `filter` to the join that selects its rows.
  // Precondition: no row was fetched.
  void restrict_reduction(Node* filter);
  // Stores all rows, and subtracts their number from `remaining_row_count`. Returns
  // false, and keeps none, if that count would not stay positive. Precondition: no row was fetched.
  bool prefetch_rows(int64_t& remaining_row_count);
  void restart(bool have_parameters_changed);
  // Called before a table that the statement reads is attached or detached. The binder could not
  // map its columns afterwards, so any later run uses PostgreSQL's plan of this moment.
  void save_postgres_plans() { repetition_planner_.save_plan(); }
  // Adds the expressions that the engine evaluates ahead of the fetch of their row.
  void add_precomputed_expressions(StreamedExpressions& expressions) const;
  // Follows each fetch_row(). See SettingGuard::check_settings().
  void check_settings(bool has_row);
  // Stops the query and releases PostgreSQL's resources.
  void finish();

  // For EXPLAIN without ANALYZE. Returns false if binding fails, so that an execution would have no
  // plan of the engine.
  bool prepare_explained_plan();
  // For EXPLAIN. Stops the query if it is running. Precondition: has_plan().
  const BoundQuery& get_explained_query();
  [[nodiscard]] const QueryPlan& get_plan() const { return *planner_.get_plan(); }
  [[nodiscard]] bool has_plan() const { return planner_.get_plan() != nullptr; }
  // Of all executions so far.
  [[nodiscard]] const std::vector<OperatorStatistics>& get_statistics() const {
    return retrying_source_.get_statistics();
  }
  [[nodiscard]] QueryDesc* get_postgres_query(uint32_t source_index) const;
  [[nodiscard]] std::vector<QueryDesc*> list_subquery_statements() const {
    return inputs_.list_subquery_statements();
  }
  [[nodiscard]] double get_optimization_milliseconds() const {
    return planner_.get_optimization_milliseconds();
  }

 private:
  void defer_columns();
  // Returns null unless one request for a unique key answers the query.
  std::unique_ptr<BatchSource> try_key_read();
  void choose_source();
  EngineScan& choose_row_source();
  bool fetch_batch();
  void discard_rows();

  ScanDescription scan_;
  // Set in EvalPlanQual's copy of a scan.
  EngineScan* original_ = nullptr;
  // The scan whose batches this one returns.
  EngineScan* row_source_ = this;
  SlotConverter converter_;
  std::unique_ptr<FetchProjection> projection_;
  DeferredTargets deferred_targets_;
  SettingGuard setting_guard_{scan_.state->ss.ps};

  PostgresInputs inputs_{scan_};
  ScanPlanner planner_{scan_, converter_, inputs_};
  RepetitionPlanner repetition_planner_{scan_};
  RetryingSource retrying_source_{scan_, converter_, planner_, repetition_planner_, inputs_};
  std::unique_ptr<BatchSource> key_read_source_;
  // Reads one of those two sources.
  MaterializedSource batches_;

  Batch batch_;
  uint32_t next_row_index_ = 0;
  size_t next_batch_index_ = 0;
};

// Returns the state of `node` if it is one of the two CustomScans, else null.
EngineScan* find_engine_scan(PlanState* node);
// Calls start_fetch() for the scans below `node` whose rows reach it one by one. C-style code.
void start_cursor_fetch(PlanState* node, bool defers_columns);
// Calls save_postgres_plans() for the scans that the utility `statement` affects. C-style code.
void prepare_scans_for_ddl(Node* statement);

}  // namespace mpp
