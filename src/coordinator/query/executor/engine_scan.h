#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <optional>
#include <vector>

#include "coordinator/query/binder/bound_query.h"
#include "coordinator/query/distributed_query.h"
#include "coordinator/query/executor/batch_store.h"
#include "coordinator/query/executor/fetch_projection.h"
#include "coordinator/query/executor/postgres_statement.h"
#include "coordinator/query/executor/setting_guard.h"
#include "coordinator/query/executor/statement_context.h"
#include "execution/operators/returned_rows.h"
#include "planner/optimizer_input.h"
#include "postgres/datum_conversion.h"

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
};

// The C++ state of either CustomScan. It binds and optimizes when the first row is requested, and
// again after a parameter has changed. Methods throw Error or PostgresError; the destructor does
// not.
//
// The engine's errors are not final if has_speculative_errors() holds for the plan. The scan then
// holds back its rows, and after an evaluation error it repeats the query with PostgreSQL's
// executor, which either returns the rows or raises the error itself. If an exchange exceeds its
// row limit, the scan optimizes the query again.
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
  // Precondition: no row was fetched. If the plan is redirected, the scan returns no rows.
  void set_destination(std::unique_ptr<RowDestination> destination) {
    destination_ = std::move(destination);
  }
  // Precondition: no row was fetched. The scan returns only the rows that `receiver` does not get.
  void set_receiver(std::unique_ptr<BatchReceiver> receiver) { receiver_ = std::move(receiver); }
  // Declares that all rows will be fetched, so that the error of a late row is not speculative.
  void expect_all_rows() { may_stop_early_ = false; }
  // Called before each fetch from a cursor whose rows stream from this scan. With `defers_columns`,
  // its stable columns are evaluated at the fetch of their row from now on.
  void start_fetch(bool defers_columns);
  // For a table scan that emits ctid: the rows with other locators need not be returned.
  // Precondition: no row was fetched.
  void restrict_to_rows(std::vector<int64_t> locators) { needed_locators_ = std::move(locators); }
  // If this is a reduced table scan, adds `filter` to the join that selects its rows.
  // Precondition: no row was fetched.
  void restrict_reduction(Node* filter);
  // Stores all rows, and subtracts their number from `remaining_row_count`. Returns
  // false, and keeps none, if that count would not stay positive. Precondition: no row was fetched.
  bool prefetch_rows(int64_t& remaining_row_count);
  void restart(bool have_parameters_changed);
  // Called before a table that the statement reads is attached or detached. The binder could not
  // map its columns afterwards, so any later run uses PostgreSQL's plan of this moment.
  void save_postgres_plans();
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
  [[nodiscard]] const QueryPlan& get_plan() const { return *plan_; }
  [[nodiscard]] bool has_plan() const { return plan_ != nullptr; }
  // Of all executions so far.
  [[nodiscard]] const std::vector<OperatorStatistics>& get_statistics() const {
    return statistics_;
  }
  [[nodiscard]] QueryDesc* get_postgres_query(uint32_t source_index) const;
  [[nodiscard]] double get_optimization_milliseconds() const { return optimization_milliseconds_; }

 private:
  [[nodiscard]] bool is_table_scan() const { return state_->ss.ss_currentRelation != nullptr; }
  void set_emitted_columns(List* attribute_numbers);
  void emit_all_columns();
  // Returns the slot that has the columns of a batch.
  [[nodiscard]] TupleTableSlot* get_batch_slot() const {
    return projection_ ? projection_->get_operand_slot() : state_->ss.ss_ScanTupleSlot;
  }
  void defer_columns();
  // Leaves all but the first `filter_count` filters of a plain table scan to the session.
  void set_node_filter_count(int filter_count);
  [[nodiscard]] bool has_session_filters() const {
    return node_filter_count_ < list_length(node_->custom_exprs);
  }
  // Returns the number of filters before the first one that needs an initplan which has not run.
  [[nodiscard]] int count_ready_filters() const;
  void run_reached_initplans();
  [[nodiscard]] bool needs_repeatable_order() const;
  BoundQuery bind_plan();
  void add_locator_filter();
  // Returns false if binding has failed, and repeat_in_postgres() has taken over.
  bool prepare_plan();
  void start_postgres_statements();
  void finish_postgres_statements();
  void start_query();
  void start_attempt();
  // Changes the options so that the next plan cannot fail with the SQLSTATE `code`. Returns false
  // if `code` is not the error of an exchange, or if the options already ruled that exchange out.
  bool avoid_failed_exchange(const std::string& code);
  // The engine reads a source to its end. Returns whether PostgreSQL's plan may need only its first
  // rows, and can repeat the query.
  [[nodiscard]] bool may_skip_source_rows() const;
  void start_engine_query();
  // Fetches batches until the held ones have `byte_count` bytes. Returns false at the query's end.
  bool hold_back_batches(size_t byte_count);
  void hold_back_next_batch();
  [[nodiscard]] bool can_repeat_after(const Error& error) const;
  PlannedStmt* plan_in_postgres(const Query* query) const;
  [[nodiscard]] List* get_repetition_filters() const;
  // Plans the query with those filters, for the current values of their parameters.
  PlannedStmt* plan_filtered_repetition();
  PlannedStmt* get_saved_plan();
  void start_repetition();
  void repeat_in_postgres(const Error& error);
  void skip_returned_rows(ReturnedRows& rows, const Error& error);
  bool fetch_new_batch(Batch& batch);
  void stop_query();
  void discard_rows();
  bool try_key_read();
  // Precondition: `index` is that of the next batch, or the scan stores its rows.
  bool read_batch(size_t index, Batch& batch);
  // Returns the scan whose batches this one returns.
  EngineScan& get_row_source();
  bool fetch_batch();
  void store_row(const Batch& batch, uint32_t row_index, TupleTableSlot* slot);
  bool passes_filter(TupleTableSlot* slot);

  CustomScanState* state_;
  CustomScan* node_;
  ExprState* filter_;
  // Set in EvalPlanQual's copy of a scan.
  EngineScan* original_ = nullptr;
  const StatementContext context_;
  const CommandId start_command_id_;
  ResourceOwner resource_owner_ = CurrentResourceOwner;
  // The fields of the Query that is run, or NIL for a plain table scan.
  List* query_fields_;
  // For binding; a child of the executor's context.
  MemoryContext memory_ = nullptr;
  // For a table scan: the columns of a batch, and the number of filters that the nodes apply.
  List* attribute_numbers_ = NIL;
  int node_filter_count_ = 0;
  // Per column of a batch: its index in the scan slot, or -1 for the row locator.
  std::vector<int> slot_indexes_;
  std::vector<DatumConverter> converters_;
  // Set if the query in `query_fields_` returns the operands of the scan's columns.
  std::unique_ptr<FetchProjection> projection_;
  DeferredTargets deferred_targets_;
  SettingGuard setting_guard_{state_->ss.ps};
  // Empty if all rows are needed.
  std::vector<int64_t> needed_locators_;

  // Its plan is moved to `plan_`.
  BoundQuery bound_;
  std::shared_ptr<const QueryPlan> plan_;
  OptimizerOptions options_;
  bool may_stop_early_ = true;
  bool has_speculative_errors_ = false;
  // An exchange of the plan can fail, after which the query is optimized again.
  bool may_restart_ = false;
  // That can happen after any number of rows, so all are held back.
  bool may_restart_late_ = false;
  // It moves to `unused_destination_` if it does not redirect the plan.
  std::unique_ptr<RowDestination> destination_;
  std::unique_ptr<RowDestination> unused_destination_;
  std::unique_ptr<BatchReceiver> receiver_;
  bool is_plan_adapted_ = false;
  double optimization_milliseconds_ = 0;
  std::vector<std::unique_ptr<PostgresStatement>> postgres_statements_;
  // Whether a query has been given the rows of `postgres_statements_`.
  bool are_statements_used_ = false;
  std::unique_ptr<DistributedQuery> query_;
  std::optional<BatchStore> held_batches_;
  size_t next_held_index_ = 0;
  // Set while the scan returns rows of a query that can still raise a speculative error.
  std::unique_ptr<ReturnedRows> returned_rows_;
  size_t returned_row_count_ = 0;
  // A repetition would have the same rows, in the same form.
  bool can_match_rows_ = false;
  // Set instead of `query_` while PostgreSQL repeats the query.
  std::unique_ptr<PostgresStatement> repetition_;
  ExternalSource read_repetition_;
  // The query has failed without its repetition filters, so each rescan repeats it with them.
  bool is_repetition_filtered_ = false;
  absl::flat_hash_map<const Query*, PlannedStmt*> saved_plans_;
  // These two are set by save_postgres_plans().
  bool are_partitions_changed_ = false;
  std::optional<Error> planning_error_;
  std::vector<OperatorStatistics> statistics_;
  Batch batch_;
  uint32_t next_row_index_ = 0;
  size_t next_batch_index_ = 0;

  bool has_started_ = false;
  bool have_parameters_changed_ = false;
  // All batches so far, if they may be read again.
  std::optional<BatchStore> stored_batches_;
  bool is_key_read_ = false;
};

// Returns the state of `node` if it is one of the two CustomScans, else null.
EngineScan* find_engine_scan(PlanState* node);
// Calls start_fetch() for the scans below `node` whose rows reach it one by one. C-style code.
void start_cursor_fetch(PlanState* node, bool defers_columns);
// Calls save_postgres_plans() for the scans that the utility `statement` affects. C-style code.
void prepare_scans_for_ddl(Node* statement);

}  // namespace mpp
