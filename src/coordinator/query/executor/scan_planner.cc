#include "coordinator/query/executor/scan_planner.h"

#include <chrono>

#include "coordinator/catalog/row_visibility.h"
#include "coordinator/derived_catalog/derived_activity.h"
#include "coordinator/query/binder/binder.h"
#include "coordinator/query/evaluation_error.h"
#include "coordinator/query/executor/pending_groups.h"
#include "coordinator/query/executor/rescans.h"
#include "coordinator/query/executor/speculative_run.h"
#include "coordinator/query/node_assignment.h"
#include "coordinator/query/optimization/query_optimization.h"
#include "coordinator/query/query_settings.h"
#include "coordinator/query/shared_broadcast_history.h"
#include "engine/change_log/log_protocol.h"
#include "execution/expression/statistics_kernels.h"
#include "planner/cached_broadcasts.h"
#include "planner/derived/definition/change_terms.h"
#include "planner/exchange_limits.h"
#include "planner/group_pruning.h"
#include "planner/plan_tree.h"
#include "planner/speculation.h"
#include "postgres/postgres_objects.h"

extern "C" {
#include "executor/executor.h"
#include "utils/memutils.h"
}

namespace mpp {
namespace {

bool reads_cte(Node* tree) {
  return has_descendant(tree, [](Node* node, Index) {
    return IsA(node, RangeTblEntry) && as<RangeTblEntry>(node)->rtekind == RTE_CTE;
  });
}

RestartRisk find_restart_risk(QueryPlan& plan, const DerivedTableReport& report) {
  // One node may finish its groups before the change term of another fails.
  if (report.has_matched_view) return RestartRisk::kAfterAnyRow;
  const bool reads_derived_tables = !report.used_ids.empty();
  if (reads_derived_tables && has_streaming_append(plan.root)) return RestartRisk::kAfterAnyRow;
  if (!reads_derived_tables && !has_row_limits(plan) && !has_pruned_groups(plan) &&
      list_cached_broadcasts(plan).empty())
    return RestartRisk::kNone;
  return may_emit_rows_early(plan) ? RestartRisk::kAfterAnyRow : RestartRisk::kBeforeFirstRow;
}

}  // namespace

ScanPlanner::ScanPlanner(const ScanDescription& scan, SlotConverter& converter,
                         PostgresInputs& inputs)
    : scan_(scan), converter_(converter), inputs_(inputs) {
  if (are_cached_broadcasts_enabled()) options_.broadcast_history = &get_broadcast_history();
  options_.is_only_explained = (scan.get_executor().es_top_eflags & EXEC_FLAG_EXPLAIN_ONLY) != 0;
}

// A correlated subquery or a stable function runs again for equal arguments, and a statement such
// as DELETE ... WHERE id <> (SELECT id ... LIMIT 1) relies on getting the same row each time.
bool ScanPlanner::needs_repeatable_order() const {
  if (!scan_.is_table_scan()) {
    // A sort by random values would make the first ones small.
    return is_in_stable_function() && !scan_.is_query_volatile();
  }
  if (boolVal(list_nth(scan_.node->custom_private, kIsOrderUnusedField))) return false;
  return is_in_stable_function() || scan_.have_parameters_changed ||
         boolVal(list_nth(scan_.node->custom_private, kIsSortedField));
}

BoundQuery ScanPlanner::bind_plan() {
  const EState& executor = scan_.get_executor();
  const ExecutionBinding execution{
      &scan_.state->ss.ps,
      executor.es_instrument != 0 || (executor.es_top_eflags & EXEC_FLAG_EXPLAIN_ONLY) != 0,
      needs_repeatable_order(),
      may_stop_early(),
      scan_.has_query() ? get_field<List>(scan_.query_fields, kPartitionListsField) : NIL,
      scan_.is_in_start_command(),
      inputs_.make_subquery_values()};
  if (!scan_.has_query()) {
    List* filters = call_postgres([&] {
      return list_copy_head(scan_.node->custom_exprs, converter_.get_node_filter_count());
    });
    return bind_table_scan(RelationGetRelid(scan_.state->ss.ss_currentRelation),
                           converter_.get_attribute_numbers(), filters, execution);
  }
  if (scan_.are_partitions_changed) throw UnsupportedQuery("a partition whose parent has changed");
  scan_.context.check_function_privileges(scan_.get_query());
  std::vector<PostgresSource> sources;
  std::vector<double> row_counts;
  foreach_ptr(List, source, scan_.get_postgres_sources()) {
    sources.push_back({intVal(list_nth(source, kNodeNumberField)),
                       get_field<List>(source, kSourceAttributesField)});
    row_counts.push_back(inputs_.estimate_row_count(row_counts.size()));
  }
  return bind_query(scan_.get_query(), sources, row_counts, execution);
}

void ScanPlanner::add_locator_filter() {
  const std::optional<size_t> index = converter_.find_locator_column();
  if (scan_.needed_locators.empty() || !index) return;
  PlanNode& root = bound_.plan.root;
  const std::vector<ColumnId> columns = root.output_columns;
  Expression filter = make_operation(ExpressionKind::kInList, kBoolType,
                                     {make_column(bound_.plan, columns[*index])});
  for (const int64_t locator : scan_.needed_locators) {
    filter.arguments.push_back(make_constant(locator, {TypeId::kInt64}));
  }
  root = add_filter(std::move(root), {std::move(filter)});
  root.output_columns = columns;
}

std::vector<DerivedTable> ScanPlanner::optimize_plan() {
  options_.is_result_stored = destination_ != nullptr;
  // A second run would draw other random values in a PostgreSQL source.
  const bool can_run_again =
      is_repeatable() && (bound_.postgres_source_indexes.empty() || !scan_.is_query_volatile());
  options_.can_restart = scan_.has_query() && can_run_again;
  // A plain table scan is the fallback beside cut links, and a copy's difference would use them.
  options_.may_read_derived_tables = can_run_again && !avoids_derived_tables_ &&
                                     is_view_rewrite_enabled() &&
                                     (scan_.has_query() || !are_shards_disconnected());
  if (!is_repeatable()) options_.broadcast_history = nullptr;
  bound_.has_security_barrier_view |=
      call_postgres([&] { return has_row_barrier(scan_.get_executor()); });
  std::vector<DerivedTable> ungrouped_views =
      optimize_bound_query(bound_, scan_.get_executor().es_snapshot, options_);
  if (std::ranges::any_of(bound_.tables, &BoundTable::has_hidden_rows)) hidden_row_scope_.emplace();
  restart_risk_ = find_restart_risk(bound_.plan, bound_.derived_tables);
  // The filters of a plain table scan run in PostgreSQL's order.
  is_speculative_ = scan_.has_query() &&
                    (bound_.has_value_order || scan_.get_repetition_filters() != NIL ||
                     has_speculative_errors(bound_.plan, may_stop_early(),
                                            destination_ && destination_->may_discard_rows()));
  return ungrouped_views;
}

bool ScanPlanner::try_aggregate_pending_rows(std::span<const DerivedTable> views) {
  bool has_groups = false;
  for (const DerivedTable& view : views) {
    if (!options_.is_only_explained && aggregated_view_oids_.insert(view.object_oid).second)
      has_groups |= aggregate_pending_rows(view, scan_.get_executor().es_snapshot);
  }
  return has_groups;
}

std::optional<Error> ScanPlanner::prepare_plan() {
  if (scan_.has_query() && !scan_.are_partitions_changed && !options_.is_only_explained) {
    if (std::optional<Error> error =
            inputs_.read_early_sources(std::bind_front(&ScanPlanner::can_repeat_after, this)))
      return error;
  }
  const auto start_time = std::chrono::steady_clock::now();
  MemoryContextReset(scan_.planning_memory);
  const MemoryContextScope scope(scan_.planning_memory);
  if (unused_destination_) destination_ = std::move(unused_destination_);
  // Binding evaluates parameters and stable expressions that no row may reach.
  if (std::optional<Error> error = run_speculatively(
          [&] { bound_ = bind_plan(); }, std::bind_front(&ScanPlanner::can_repeat_after, this))) {
    if (options_.is_only_explained || scan_.has_query()) return error;
    converter_.set_node_filter_count(0);
    bound_ = bind_plan();
  }
  add_locator_filter();
  if (try_aggregate_pending_rows(optimize_plan())) return prepare_plan();
  if (destination_ && !destination_->redirect_plan(bound_.plan)) {
    unused_destination_ = std::move(destination_);
  }
  is_plan_adapted_ = receiver_ && (!is_speculative() || receiver_->accepts_speculation()) &&
                     receiver_->adapt_plan(bound_.plan);
  plan_ = std::make_shared<const QueryPlan>(std::move(bound_.plan));
  optimization_milliseconds_ +=
      std::chrono::duration<double, std::milli>(std::chrono::steady_clock::now() - start_time)
          .count();
  return std::nullopt;
}

bool ScanPlanner::avoid_plan_failure(const std::string& code) {
  if (code == sqlstate::kCachedBroadcastMissing && plan_ && options_.broadcast_history != nullptr) {
    for (const ExchangeOperator* exchange : list_cached_broadcasts(*plan_)) {
      options_.broadcast_history->record_miss(exchange->cache_id);
    }
    options_.broadcast_history = nullptr;
    return true;
  }
  if (code == sqlstate::kCopyLimitExceeded) {
    return !std::exchange(options_.avoids_relayed_differences, true) ||
           !std::exchange(avoids_derived_tables_, true);
  }
  if (code == sqlstate::kViewSourceChanged || code == sqlstate::kStoredExtremeDeleted)
    std::ranges::for_each(bound_.derived_tables.used_ids, request_advance);
  if (code == sqlstate::kViewSourceChanged)
    return !std::exchange(options_.joins_dimension_changes, true);
  if (code == sqlstate::kStoredExtremeDeleted) return !std::exchange(options_.avoids_views, true);
  if (code == sqlstate::kLogEntriesMissing) return !std::exchange(options_.avoids_change_log, true);
  if (code == sqlstate::kGroupPruningFailed) {
    return !std::exchange(options_.avoids_group_pruning, true);
  }
  return (code == sqlstate::kBroadcastLimitExceeded &&
          !std::exchange(options_.avoids_broadcasts, true)) ||
         (code == sqlstate::kGatherLimitExceeded && !std::exchange(options_.avoids_gathers, true));
}

bool ScanPlanner::may_be_derived_table_error(const Error& error) const {
  return reads_derived_tables() &&
         (error.get_info().sqlstate == sqlstate::kSnapshotTooOld || is_evaluation_error(error));
}

void ScanPlanner::record_plan_success() const {
  if (!plan_) return;
  for (const Oid object_oid : bound_.derived_tables.used_ids) {
    record_derived_table_use(object_oid);
    record_statement_derived_table(object_oid);
  }
  for (const ExchangeOperator* exchange : list_cached_broadcasts(*plan_)) {
    get_broadcast_history().record_success(exchange->cache_id, exchange->caching);
  }
}

bool ScanPlanner::can_repeat_after(const Error& error) const {
  // An unrepeatable destination has errors of its own, like a program's, which a repetition would
  // hide.
  return is_repeatable() ? is_evaluation_error(error) : error.get_info().sqlstate.starts_with("22");
}

bool ScanPlanner::may_skip_source_rows() const {
  if (bound_.postgres_source_indexes.empty() || !is_speculative_ || !is_repeatable()) return false;
  return may_stop_early() || has_descendant(scan_.get_query(), [](Node* node, Index) {
           return (IsA(node, SubLink) || (IsA(node, Query) && can_stop_early(*as<Query>(node)))) &&
                  reads_cte(node);
         });
}

}  // namespace mpp
