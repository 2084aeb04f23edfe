#include "coordinator/query/executor/repetition_planner.h"

#include <absl/cleanup/cleanup.h>

#include "coordinator/query/binder/arbitrary_results.h"
#include "coordinator/query/binder/constant_folder.h"
#include "coordinator/query/evaluation_error.h"
#include "coordinator/query/executor/postgres_statement.h"
#include "coordinator/query/executor/speculative_run.h"
#include "coordinator/query/planning/planner_hook.h"
#include "coordinator/query/planning/scan_paths.h"
#include "postgres/postgres_objects.h"

extern "C" {
#include "optimizer/cost.h"
#include "utils/lsyscache.h"
}

namespace mpp {
namespace {

class RepetitionSource final : public BatchSource {
 public:
  RepetitionSource(PlannedStmt* plan, const ScanDescription& scan, ParamListInfo parameters)
      : statement_(plan, &scan.get_executor(), parameters, scan.resource_owner),
        // Reading ahead could raise the error again, for a row that is never fetched.
        reader_(statement_.create_reader(scan.may_stop_early ? 1 : kBatchRowCount)) {}

  bool read_batch(Batch& batch) override { return reader_(batch); }
  void finish() override { statement_.finish(); }

 private:
  PostgresStatement statement_;
  ExternalSource reader_;
};

// A view can be dropped while a cursor reads it, and so can a table once the scanned partitions are
// detached from it. Their privileges were checked when the statement started. C-style code.
void remove_dropped_permissions(PlannedStmt& statement) {
  foreach_node(RTEPermissionInfo, permission, statement.permInfos) {
    if (get_rel_relkind(permission->relid) != '\0') continue;
    statement.permInfos = foreach_delete_current(statement.permInfos, permission);
  }
}

// Returns a copy of `query` whose dropped views PostgreSQL's planner does not check.
Query* skip_dropped_view_checks(const Query* query) {
  Query* copy = call_postgres([&] { return copy_node(query); });
  visit_descendants(copy, [](Node* node, Index) {
    auto* entry = as<RangeTblEntry>(node);
    if (IsA(node, RangeTblEntry) && entry->relkind == RELKIND_VIEW &&
        call_postgres([&] { return get_rel_relkind(entry->relid); }) == '\0') {
      entry->perminfoindex = 0;
    }
  });
  return copy;
}

}  // namespace

PlannedStmt* RepetitionPlanner::plan_in_postgres(const Query* query) const {
  const EState& executor = scan_.get_executor();
  const bool is_custom_plan = boolVal(list_nth(scan_.query_fields, kIsCustomPlanField));
  const absl::Cleanup restore_pruning = [was_enabled = enable_partition_pruning] {
    enable_partition_pruning = was_enabled;
  };
  // PostgreSQL prunes by the current bounds, whereas the rows are of the old ones.
  enable_partition_pruning &= !scan_.are_partitions_changed && scan_.is_in_start_command();
  PlannedStmt* statement = nullptr;
  scan_.context.run_in_context([&] {
    statement = plan_repetition(skip_dropped_view_checks(query),
                                is_custom_plan ? executor.es_param_list_info : nullptr,
                                *executor.es_plannedstmt, scan_.query_fields);
  });
  return statement;
}

PlannedStmt* RepetitionPlanner::plan_filtered_repetition() {
  Node* filters = ConstantFolder(&scan_.state->ss.ps)
                      .fold_row_expression(parameters_.replace_pending_parameters(
                          as_node(scan_.get_repetition_filters())));
  const bool has_subquery = has_sublink(filters);
  Query* query = call_postgres([&] {
    Query* copy = copy_node(scan_.get_query());
    copy->hasSubLinks |= has_subquery;
    copy->jointree->quals =
        make_and_qual(as_node(make_ands_explicit(as<List>(filters))), copy->jointree->quals);
    return copy;
  });
  has_used_filters_ = scan_.have_parameters_changed = true;
  const auto plan = [&] { return plan_in_postgres(query); };
  return call_postgres([&] { return has_arbitrary_result(query); }) ? plan_with_sorted_scans(plan)
                                                                    : plan();
}

PlannedStmt* RepetitionPlanner::get_saved_plan() {
  if (planning_error_) throw Error(planning_error_->get_info());
  const auto* query = scan_.get_query();
  if (!saved_plans_.contains(query)) {
    const MemoryContextScope scope(scan_.get_executor().es_query_cxt);
    saved_plans_.emplace(query, plan_in_postgres(query));
  }
  return saved_plans_.at(query);
}

std::unique_ptr<BatchSource> RepetitionPlanner::start_repetition() {
  const MemoryContextScope scope(scan_.planning_memory);
  PlannedStmt* plan =
      scan_.get_repetition_filters() != NIL ? plan_filtered_repetition() : get_saved_plan();
  call_postgres([&] { remove_dropped_permissions(*plan); });
  std::unique_ptr<BatchSource> source;
  scan_.context.run_in_context([&] {
    source = std::make_unique<RepetitionSource>(plan, scan_, parameters_.get_parameter_list());
  });
  return source;
}

void RepetitionPlanner::save_plan() {
  if (std::exchange(scan_.are_partitions_changed, true) || scan_.is_table_scan()) return;
  absl::Cleanup reset_flag = [&] { scan_.are_partitions_changed = false; };
  const MemoryContextScope scope(scan_.get_executor().es_query_cxt);
  // A failed cursor keeps its scans, whose tables may have been dropped since.
  planning_error_ = run_speculatively(
      [&] {
        const Query* query = scan_.get_query();
        saved_plans_[query] = plan_in_postgres(query);
      },
      [](const Error& error) {
        return is_evaluation_error(error) || error.get_info().sqlstate == "XX000";
      });
  std::move(reset_flag).Cancel();
}

}  // namespace mpp
