#pragma once

#include <memory>
#include <optional>
#include <set>
#include <string>

#include "coordinator/cluster/shared/query_history.h"
#include "coordinator/derived_catalog/derived_table.h"
#include "coordinator/query/binder/bound_query.h"
#include "coordinator/query/executor/postgres_inputs.h"
#include "coordinator/query/executor/row_destination.h"
#include "coordinator/query/executor/slot_converter.h"
#include "planner/optimizer_input.h"

namespace mpp {

// When a plan can fail with an error after which the query is optimized again.
enum class RestartRisk : uint8_t { kNone, kBeforeFirstRow, kAfterAnyRow };

// Binds and optimizes the query of a scan for the engine. Methods throw Error or PostgresError.
class ScanPlanner {
 public:
  ScanPlanner(const ScanDescription& scan, SlotConverter& converter, PostgresInputs& inputs);

  void set_destination(std::unique_ptr<RowDestination> destination) {
    destination_ = std::move(destination);
  }
  void set_receiver(std::unique_ptr<BatchReceiver> receiver) { receiver_ = std::move(receiver); }

  // Returns the error of binding, and makes no plan, if PostgreSQL's executor might not raise it.
  [[nodiscard]] std::optional<Error> prepare_plan();
  void discard_plan() { plan_.reset(); }
  // Makes sure that the next plan cannot fail with the SQLSTATE `code`. Returns false if no other
  // plan avoids that error, or if the failed plan should already have avoided it.
  bool avoid_plan_failure(const std::string& code);
  // Returns whether a plan without derived tables may not raise `error`: the nodes no longer have a
  // base, or an expression failed for a row that the statement's snapshot does not see.
  [[nodiscard]] bool may_be_derived_table_error(const Error& error) const;
  void avoid_derived_tables() { avoids_derived_tables_ = true; }
  // Called once the plan can no longer fail with such an error.
  void record_plan_success() const;
  // Returns whether PostgreSQL's executor may repeat the query after `error`.
  [[nodiscard]] bool can_repeat_after(const Error& error) const;

  // Null until prepare_plan() has succeeded. The methods that follow describe the latest plan.
  [[nodiscard]] const std::shared_ptr<const QueryPlan>& get_plan() const { return plan_; }
  [[nodiscard]] const BoundQuery& get_bound_query() const { return bound_; }
  [[nodiscard]] bool is_speculative() const { return is_speculative_; }
  [[nodiscard]] bool reads_derived_tables() const {
    return !bound_.derived_tables.used_ids.empty();
  }
  [[nodiscard]] RestartRisk get_restart_risk() const { return restart_risk_; }
  // These two return null if the plan's rows must reach PostgreSQL's executor.
  [[nodiscard]] RowDestination* get_destination() const { return destination_.get(); }
  [[nodiscard]] BatchReceiver* get_receiver() const {
    return is_plan_adapted_ ? receiver_.get() : nullptr;
  }
  // The engine reads a PostgreSQL source to its end. Returns whether PostgreSQL's plan may need
  // only its first rows, and can repeat the query.
  [[nodiscard]] bool may_skip_source_rows() const;
  [[nodiscard]] double get_optimization_milliseconds() const { return optimization_milliseconds_; }

 private:
  [[nodiscard]] bool may_stop_early() const { return scan_.may_stop_early && !destination_; }
  [[nodiscard]] bool is_repeatable() const {
    return !destination_ || destination_->is_repeatable();
  }
  [[nodiscard]] bool needs_repeatable_order() const;
  BoundQuery bind_plan();
  void add_locator_filter();
  // Returns the result of optimize_bound_query().
  std::vector<DerivedTable> optimize_plan();
  // Returns whether the query should be optimized again.
  bool try_aggregate_pending_rows(std::span<const DerivedTable> views);

  const ScanDescription& scan_;
  SlotConverter& converter_;
  PostgresInputs& inputs_;
  OptimizerOptions options_;
  bool avoids_derived_tables_ = false;
  std::set<Oid> aggregated_view_oids_;
  // Its plan is moved to `plan_`.
  BoundQuery bound_;
  std::optional<HiddenRowScope> hidden_row_scope_;
  std::shared_ptr<const QueryPlan> plan_;
  // The plan can raise an error that PostgreSQL's own would not.
  bool is_speculative_ = false;
  RestartRisk restart_risk_ = RestartRisk::kNone;
  // It moves to `unused_destination_` if it does not redirect the plan.
  std::unique_ptr<RowDestination> destination_;
  std::unique_ptr<RowDestination> unused_destination_;
  std::unique_ptr<BatchReceiver> receiver_;
  bool is_plan_adapted_ = false;
  double optimization_milliseconds_ = 0;
};

}  // namespace mpp
