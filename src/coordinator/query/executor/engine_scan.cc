#include "coordinator/query/executor/engine_scan.h"

#include <absl/cleanup/cleanup.h>
#include <absl/container/flat_hash_map.h>

#include <chrono>

#include "coordinator/catalog/row_visibility.h"
#include "coordinator/catalog/table_descriptor.h"
#include "coordinator/cluster/shared/admission.h"
#include "coordinator/query/binder/binder.h"
#include "coordinator/query/binder/constant_folder.h"
#include "coordinator/query/binder/table_statistics.h"
#include "coordinator/query/evaluation_error.h"
#include "coordinator/query/executor/key_read.h"
#include "coordinator/query/executor/rescans.h"
#include "coordinator/query/executor/unique_key_filter.h"
#include "coordinator/query/planning/planner_hook.h"
#include "coordinator/query/planning/scan_paths.h"
#include "coordinator/query/planning/scan_reduction.h"
#include "coordinator/query/query_settings.h"
#include "coordinator/query/scan_plan.h"
#include "coordinator/query/shared_broadcast_history.h"
#include "coordinator/write/transaction_writes.h"
#include "execution/expression/statistics_kernels.h"
#include "planner/cached_broadcasts.h"
#include "planner/exchange_limits.h"
#include "planner/group_pruning.h"
#include "planner/plan_tree.h"
#include "planner/speculation.h"
#include "postgres/postgres_objects.h"
#include "postgres/subtransaction.h"

extern "C" {
#include "access/sysattr.h"
#include "access/xact.h"
#include "catalog/namespace.h"
#include "executor/executor.h"
#include "optimizer/cost.h"
#include "optimizer/optimizer.h"
#include "utils/lsyscache.h"
#include "utils/memutils.h"
}

namespace mpp {
namespace {

// The part of a result that is held back in memory.
constexpr size_t kMaxHeldBytes = size_t{64} << 20;
// The memory that ReturnedRows needs for each row.
constexpr size_t kFingerprintBytes = 16;

// The scans of the running statements, without EvalPlanQual's copies.
absl::flat_hash_map<std::pair<const EState*, const CustomScan*>, EngineScan*> scans_by_node;

// Runs `function` in a subtransaction. If it fails with an error for which `is_recoverable` holds,
// returns that error.
std::optional<Error> run_speculatively(absl::FunctionRef<void()> function,
                                       absl::FunctionRef<bool(const Error&)> is_recoverable) {
  // The writes of an enclosing statement must not be rolled back, nor their errors be ignored.
  get_write_buffers().flush_all();
  try {
    run_in_subtransaction(function);
    return std::nullopt;
  } catch (const Error& error) {
    if (!is_recoverable(error)) throw;
    return Error(error.get_info());
  }
}

bool reads_cte(Node* tree) {
  return has_descendant(tree, [](Node* node, Index) {
    return IsA(node, RangeTblEntry) && as<RangeTblEntry>(node)->rtekind == RTE_CTE;
  });
}

BatchStore make_rescan_store() { return BatchStore(static_cast<size_t>(work_mem) * 1024); }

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

EngineScan::EngineScan(CustomScanState* state, ExprState* filter)
    : state_(state),
      node_(as<CustomScan>(state->ss.ps.plan)),
      filter_(filter),
      start_command_id_(GetCurrentCommandId(false)),
      query_fields_(is_table_scan() ? get_field<List>(node_->custom_private, kReductionField)
                                    : node_->custom_private) {
  if (are_cached_broadcasts_enabled()) options_.broadcast_history = &get_broadcast_history();
  options_.is_only_explained = (state->ss.ps.state->es_top_eflags & EXEC_FLAG_EXPLAIN_ONLY) != 0;
  memory_ = call_postgres([&] {
    return AllocSetContextCreate(state->ss.ps.state->es_query_cxt, "mpp binder",
                                 ALLOCSET_DEFAULT_SIZES);
  });
  if (is_table_scan()) {
    set_node_filter_count(list_length(node_->custom_exprs));
  } else {
    emit_all_columns();
  }
  const EState* executor = state->ss.ps.state;
  if (executor->es_epq_active == nullptr) {
    // As in PostgreSQL's own plan, they check privileges and open their tables now.
    if (!is_table_scan()) start_postgres_statements();
    scans_by_node[{executor, node_}] = this;
    return;
  }
  while (executor->es_epq_active != nullptr) executor = executor->es_epq_active->parentestate;
  const auto entry = scans_by_node.find({executor, node_});
  if (entry != scans_by_node.end() &&
      !call_postgres([&] { return is_scanned_once(*executor, &node_->scan.plan); })) {
    original_ = entry->second;
  }
}

EngineScan::~EngineScan() { scans_by_node.erase({state_->ss.ps.state, node_}); }

void EngineScan::set_emitted_columns(List* attribute_numbers) {
  attribute_numbers_ = attribute_numbers;
  slot_indexes_.clear();
  converters_.clear();
  TupleDesc descriptor = get_batch_slot()->tts_tupleDescriptor;
  foreach_int(number, attribute_numbers) {
    const int index = number == SelfItemPointerAttributeNumber ? -1 : number - 1;
    slot_indexes_.push_back(index);
    converters_.emplace_back(index < 0
                                 ? Type{TypeId::kInt64}
                                 : get_engine_type(TupleDescAttr(descriptor, index)->atttypid, -1));
  }
}

void EngineScan::emit_all_columns() {
  List* numbers = NIL;
  for (int number = 1; number <= get_batch_slot()->tts_tupleDescriptor->natts; ++number) {
    numbers = call_postgres([&] { return lappend_int(numbers, number); });
  }
  set_emitted_columns(numbers);
}

void EngineScan::defer_columns() {
  const MemoryContextScope scope(state_->ss.ps.state->es_query_cxt);
  List* source_numbers = NIL;
  foreach_ptr(List, source, get_field<List>(query_fields_, kPostgresSourcesField)) {
    const int number = intVal(list_nth(source, kNodeNumberField));
    source_numbers = call_postgres([&] { return lappend_int(source_numbers, number); });
  }
  const std::optional<DeferredColumns> columns =
      defer_stable_columns(get_field<Query>(query_fields_, kQueryField), source_numbers);
  if (!columns) return;
  projection_ = std::make_unique<FetchProjection>(*columns, state_->ss);
  deferred_targets_ = columns->targets;
  query_fields_ = call_postgres([&] { return list_copy(query_fields_); });
  lfirst(list_nth_cell(query_fields_, kQueryField)) = columns->operand_query;
  emit_all_columns();
}

void EngineScan::start_fetch(bool defers_columns) {
  if (defers_columns && !is_table_scan() && !has_started_ && !projection_ &&
      !are_partitions_changed_) {
    context_.run_in_context([&] { defer_columns(); });
  }
  if (projection_) projection_->start_fetch();
}

void EngineScan::set_node_filter_count(int filter_count) {
  if (!slot_indexes_.empty() && filter_count == node_filter_count_) return;
  node_filter_count_ = filter_count;
  const MemoryContextScope scope(state_->ss.ps.state->es_query_cxt);
  List* numbers = get_field<List>(node_->custom_private, kScanAttributesField);
  if (has_session_filters()) {
    numbers = call_postgres([&] { return list_copy(numbers); });
    visit_descendants(node_->custom_exprs, [&](Node* node, Index) {
      if (!IsA(node, Var)) return;
      numbers =
          call_postgres([&] { return list_append_unique_int(numbers, as<Var>(node)->varattno); });
    });
  }
  set_emitted_columns(numbers);
}

int EngineScan::count_ready_filters() const {
  const ParamExecData* parameters = state_->ss.ps.state->es_param_exec_vals;
  foreach_ptr(Node, filter, node_->custom_exprs) {
    if (has_descendant(filter, [&](Node* node, Index) {
          return IsA(node, Param) && as<Param>(node)->paramkind == PARAM_EXEC &&
                 parameters[as<Param>(node)->paramid].execPlan != nullptr;
        })) {
      return foreach_current_index(filter);
    }
  }
  return list_length(node_->custom_exprs);
}

// An initplan may fail or have a side effect, so it runs only if a row reaches it. The session
// applies the filters to the first batch. If that runs the initplans, the nodes get their values.
void EngineScan::run_reached_initplans() {
  set_node_filter_count(count_ready_filters());
  if (!has_session_filters()) return;
  start_attempt();
  Batch batch;
  if (query_->fetch_batch(batch)) {
    for (uint32_t row_index = 0;
         row_index < batch.row_count && count_ready_filters() < list_length(node_->custom_exprs);
         ++row_index) {
      store_row(batch, row_index, state_->ss.ss_ScanTupleSlot);
      passes_filter(state_->ss.ss_ScanTupleSlot);
      ExecClearTuple(state_->ss.ss_ScanTupleSlot);
    }
  }
  query_.reset();
  plan_.reset();
  set_node_filter_count(count_ready_filters());
}

// A correlated subquery or a stable function runs again for equal arguments, and a statement such
// as DELETE ... WHERE id <> (SELECT id ... LIMIT 1) relies on getting the same row each time.
bool EngineScan::needs_repeatable_order() const {
  if (!is_table_scan()) {
    // A sort by random values would make the first ones small.
    return is_in_stable_function() && !call_postgres([&] {
             return contain_volatile_functions(get_field<Node>(query_fields_, kQueryField));
           });
  }
  if (boolVal(list_nth(node_->custom_private, kIsOrderUnusedField))) return false;
  return is_in_stable_function() || have_parameters_changed_ ||
         boolVal(list_nth(node_->custom_private, kIsSortedField));
}

BoundQuery EngineScan::bind_plan() {
  const EState& executor = *state_->ss.ps.state;
  const ExecutionBinding execution{
      &state_->ss.ps,
      executor.es_instrument != 0 || (executor.es_top_eflags & EXEC_FLAG_EXPLAIN_ONLY) != 0,
      needs_repeatable_order(),
      may_stop_early_ && !destination_,
      query_fields_ != NIL ? get_field<List>(query_fields_, kPartitionListsField) : NIL,
      GetCurrentCommandId(false) == start_command_id_};
  if (query_fields_ == NIL) {
    List* filters =
        call_postgres([&] { return list_copy_head(node_->custom_exprs, node_filter_count_); });
    return bind_table_scan(RelationGetRelid(state_->ss.ss_currentRelation), attribute_numbers_,
                           filters, execution);
  }
  if (are_partitions_changed_) throw UnsupportedQuery("a partition whose parent has changed");
  context_.check_function_privileges(get_field<Query>(query_fields_, kQueryField));
  std::vector<PostgresSource> sources;
  std::vector<double> row_counts;
  foreach_ptr(List, source, get_field<List>(query_fields_, kPostgresSourcesField)) {
    sources.push_back({intVal(list_nth(source, kNodeNumberField)),
                       get_field<List>(source, kSourceAttributesField)});
    row_counts.push_back(get_field<PlannedStmt>(source, kStatementField)->planTree->plan_rows);
  }
  return bind_query(get_field<Query>(query_fields_, kQueryField), sources, row_counts, execution);
}

void EngineScan::restrict_reduction(Node* filter) {
  if (!is_table_scan() || query_fields_ == NIL) return;
  call_postgres([&] {
    query_fields_ = list_copy(query_fields_);
    Query* query = copy_node(get_field<Query>(query_fields_, kQueryField));
    query->jointree->quals = make_and_qual(query->jointree->quals, filter);
    lfirst(list_nth_cell(query_fields_, kQueryField)) = query;
  });
}

void EngineScan::add_locator_filter() {
  const size_t index = std::ranges::find(slot_indexes_, -1) - slot_indexes_.begin();
  if (needed_locators_.empty() || index == slot_indexes_.size()) return;
  PlanNode& root = bound_.plan.root;
  const std::vector<ColumnId> columns = root.output_columns;
  Expression filter = make_operation(ExpressionKind::kInList, kBoolType,
                                     {make_column(bound_.plan, columns[index])});
  for (const int64_t locator : needed_locators_) {
    filter.arguments.push_back(make_constant(locator, {TypeId::kInt64}));
  }
  root = add_filter(std::move(root), {std::move(filter)});
  root.output_columns = columns;
}

bool EngineScan::prepare_plan() {
  const auto start_time = std::chrono::steady_clock::now();
  MemoryContextReset(memory_);
  const MemoryContextScope scope(memory_);
  if (unused_destination_) destination_ = std::move(unused_destination_);
  // Binding evaluates parameters and stable expressions that no row may reach.
  if (const std::optional<Error> error = run_speculatively(
          [&] { bound_ = bind_plan(); }, std::bind_front(&EngineScan::can_repeat_after, this))) {
    if (options_.is_only_explained) return false;
    if (query_fields_ != NIL) {
      repeat_in_postgres(*error);
      return false;
    }
    set_node_filter_count(0);
    bound_ = bind_plan();
  }
  add_locator_filter();
  options_.is_result_stored = destination_ != nullptr;
  // A second run would draw other random values in a PostgreSQL source.
  options_.can_restart =
      query_fields_ != NIL &&
      (bound_.postgres_source_indexes.empty() || !call_postgres([&] {
         return contain_volatile_functions(get_field<Node>(query_fields_, kQueryField));
       }));
  if (destination_ && !destination_->is_repeatable()) {
    options_.can_restart = false;
    options_.broadcast_history = nullptr;
  }
  bound_.has_security_barrier_view |=
      call_postgres([&] { return has_row_barrier(*state_->ss.ps.state); });
  optimize_bound_query(bound_, state_->ss.ps.state->es_snapshot, options_);
  may_restart_ = has_row_limits(bound_.plan) || has_pruned_groups(bound_.plan) ||
                 !list_cached_broadcasts(bound_.plan).empty();
  may_restart_late_ = may_restart_ && may_emit_rows_early(bound_.plan);
  // The filters of a plain table scan run in PostgreSQL's order.
  has_speculative_errors_ = query_fields_ != NIL &&
                            (bound_.has_value_order || get_repetition_filters() != NIL ||
                             has_speculative_errors(bound_.plan, may_stop_early_ && !destination_));
  if (destination_ && !destination_->redirect_plan(bound_.plan)) {
    unused_destination_ = std::move(destination_);
  }
  is_plan_adapted_ = receiver_ && receiver_->adapt_plan(bound_.plan);
  plan_ = std::make_shared<const QueryPlan>(std::move(bound_.plan));
  optimization_milliseconds_ +=
      std::chrono::duration<double, std::milli>(std::chrono::steady_clock::now() - start_time)
          .count();
  return true;
}

void EngineScan::start_postgres_statements() {
  if (std::exchange(are_statements_used_, false)) finish_postgres_statements();
  if (query_fields_ == NIL || !postgres_statements_.empty()) return;
  foreach_ptr(List, source, get_field<List>(query_fields_, kPostgresSourcesField)) {
    context_.run_in_context([&] {
      postgres_statements_.push_back(std::make_unique<PostgresStatement>(
          get_field<PlannedStmt>(source, kStatementField), state_->ss.ps.state, resource_owner_));
    });
  }
}

void EngineScan::finish_postgres_statements() {
  for (const std::unique_ptr<PostgresStatement>& statement :
       std::exchange(postgres_statements_, {})) {
    statement->finish();
  }
}

bool EngineScan::avoid_failed_exchange(const std::string& code) {
  if (code == sqlstate::kCachedBroadcastMissing && plan_ && options_.broadcast_history != nullptr) {
    for (const ExchangeOperator* exchange : list_cached_broadcasts(*plan_)) {
      options_.broadcast_history->record_miss(exchange->cache_id);
    }
    options_.broadcast_history = nullptr;
    return true;
  }
  if (code == sqlstate::kGroupPruningFailed) {
    return !std::exchange(options_.avoids_group_pruning, true);
  }
  return (code == sqlstate::kBroadcastLimitExceeded &&
          !std::exchange(options_.avoids_broadcasts, true)) ||
         (code == sqlstate::kGatherLimitExceeded && !std::exchange(options_.avoids_gathers, true));
}

void EngineScan::start_query() {
  if (is_repetition_filtered_) {
    MemoryContextReset(memory_);
    return start_repetition();
  }
  // This empty request does not wait. It keeps the session's grant between attempts, so that a
  // restart does not queue again.
  const AdmissionGrant retained_grant(AdmissionRequest{});
  if (query_fields_ == NIL && !plan_) run_reached_initplans();
  while (true) {
    try {
      start_attempt();
      break;
    } catch (const Error& error) {
      if (dynamic_cast<const PostgresError*>(&error) != nullptr ||
          !avoid_failed_exchange(error.get_info().sqlstate)) {
        throw;
      }
    }
    held_batches_.reset();
    plan_.reset();
  }
  if (!plan_) return;
  for (const ExchangeOperator* exchange : list_cached_broadcasts(*plan_)) {
    get_broadcast_history().record_success(exchange->cache_id, exchange->caching);
  }
}

void EngineScan::start_attempt() {
  if (!plan_ && !prepare_plan()) return;
  start_postgres_statements();
  // When an exchange fails, the nodes that do not need it may have written their rows already.
  if (!has_speculative_errors_ && !(destination_ && may_restart_)) return start_engine_query();
  if (const std::optional<Error> error = run_speculatively(
          [&] { start_engine_query(); },
          [&](const Error& cause) { return has_speculative_errors_ && can_repeat_after(cause); })) {
    repeat_in_postgres(*error);
  }
}

bool EngineScan::hold_back_batches(size_t byte_count) {
  absl::Cleanup cancel_query = [&] { query_.reset(); };
  if (!held_batches_) {
    held_batches_.emplace(kMaxHeldBytes);
    next_held_index_ = 0;
  }
  Batch batch;
  while (held_batches_->get_byte_count() < byte_count && query_->fetch_batch(batch)) {
    held_batches_->add_batch(std::exchange(batch, {}));
  }
  std::move(cancel_query).Cancel();
  return held_batches_->get_byte_count() >= byte_count;
}

// A repetition can skip only the rows that are remembered. Before the scan returns any others, it
// holds back the whole rest of the result.
void EngineScan::hold_back_next_batch() {
  const bool can_remember =
      can_match_rows_ && returned_row_count_ * kFingerprintBytes < get_session_memory_limit_bytes();
  if (can_remember && held_batches_) return;
  const std::optional<Error> error = run_speculatively(
      [&] {
        if (!hold_back_batches(can_remember ? 1 : SIZE_MAX)) returned_rows_.reset();
      },
      // The temporary file may have exceeded a limit, and the repetition needs none.
      [&](const Error& cause) {
        return cause.get_info().sqlstate.starts_with("53") || can_repeat_after(cause);
      });
  if (!error) return;
  const std::unique_ptr<ReturnedRows> rows = std::move(returned_rows_);
  repeat_in_postgres(*error);
  skip_returned_rows(*rows, *error);
}

bool EngineScan::can_repeat_after(const Error& error) const {
  // Such a destination has errors of its own, like a program's, which a repetition would hide.
  return destination_ && !destination_->is_repeatable()
             ? error.get_info().sqlstate.starts_with("22")
             : is_evaluation_error(error);
}

PlannedStmt* EngineScan::plan_in_postgres(const Query* query) const {
  const EState& executor = *state_->ss.ps.state;
  const bool is_custom_plan = boolVal(list_nth(query_fields_, kIsCustomPlanField));
  const absl::Cleanup restore_pruning = [was_enabled = enable_partition_pruning] {
    enable_partition_pruning = was_enabled;
  };
  // PostgreSQL prunes by the current bounds, whereas the rows are of the old ones.
  enable_partition_pruning &=
      !are_partitions_changed_ && GetCurrentCommandId(false) == start_command_id_;
  PlannedStmt* statement = nullptr;
  context_.run_in_context([&] {
    statement = plan_repetition(skip_dropped_view_checks(query),
                                is_custom_plan ? executor.es_param_list_info : nullptr,
                                *executor.es_plannedstmt);
  });
  return statement;
}

List* EngineScan::get_repetition_filters() const {
  // The filters do not match the operand query of a projection, or a plan that was saved.
  if (is_table_scan() || projection_ || are_partitions_changed_) return NIL;
  return get_field<List>(query_fields_, kRepetitionFiltersField);
}

PlannedStmt* EngineScan::plan_filtered_repetition() {
  Node* filters = ConstantFolder(&state_->ss.ps).fold_row_expression(get_repetition_filters());
  Query* query = call_postgres([&] {
    Query* copy = copy_node(get_field<Query>(query_fields_, kQueryField));
    copy->jointree->quals =
        make_and_qual(as_node(make_ands_explicit(as<List>(filters))), copy->jointree->quals);
    return copy;
  });
  is_repetition_filtered_ = have_parameters_changed_ = true;
  const auto plan = [&] { return plan_in_postgres(query); };
  return call_postgres([&] { return has_arbitrary_result(query); }) ? plan_with_sorted_scans(plan)
                                                                    : plan();
}

PlannedStmt* EngineScan::get_saved_plan() {
  if (planning_error_) throw Error(planning_error_->get_info());
  const auto* query = get_field<Query>(query_fields_, kQueryField);
  if (!saved_plans_.contains(query)) {
    const MemoryContextScope scope(state_->ss.ps.state->es_query_cxt);
    saved_plans_.emplace(query, plan_in_postgres(query));
  }
  return saved_plans_.at(query);
}

void EngineScan::start_repetition() {
  const MemoryContextScope scope(memory_);
  PlannedStmt* plan =
      get_repetition_filters() != NIL ? plan_filtered_repetition() : get_saved_plan();
  call_postgres([&] { remove_dropped_permissions(*plan); });
  context_.run_in_context([&] {
    repetition_ = std::make_unique<PostgresStatement>(plan, state_->ss.ps.state, resource_owner_);
  });
  // Reading ahead could raise the error again, for a row that is never fetched.
  read_repetition_ = repetition_->create_reader(may_stop_early_ ? 1 : kBatchRowCount);
}

void EngineScan::save_postgres_plans() {
  if (std::exchange(are_partitions_changed_, true) || is_table_scan()) return;
  absl::Cleanup reset_flag = [&] { are_partitions_changed_ = false; };
  const MemoryContextScope scope(state_->ss.ps.state->es_query_cxt);
  // A failed cursor keeps its scans, whose tables may have been dropped since.
  planning_error_ = run_speculatively(
      [&] {
        const Query* query = get_field<Query>(query_fields_, kQueryField);
        saved_plans_[query] = plan_in_postgres(query);
      },
      [](const Error& error) {
        return is_evaluation_error(error) || error.get_info().sqlstate == "XX000";
      });
  std::move(reset_flag).Cancel();
}

void EngineScan::repeat_in_postgres(const Error& error) {
  call_postgres([&] {
    // The binder can refuse a query in each call of a stable function.
    if (error.get_info().sqlstate == sqlstate::kFeatureNotSupported) return;
    // The message may have a value of a row that the client must not see.
    ereport(LOG_SERVER_ONLY,
            errmsg("repeating a query on the coordinator after error: %s", error.what()));
  });
  held_batches_.reset();
  for (const std::unique_ptr<PostgresStatement>& statement :
       std::exchange(postgres_statements_, {})) {
    statement->abandon();
  }
  if (is_table_scan()) {
    // PostgreSQL's own join does not need the reduction.
    query_fields_ = NIL;
    plan_.reset();
    return start_query();
  }
  // EXPLAIN shows their plans.
  if (plan_) start_postgres_statements();
  if (destination_ && destination_->take_over_after_error()) return;
  destination_.reset();
  start_repetition();
}

// Raises `error` if the repetition does not have all `rows`.
void EngineScan::skip_returned_rows(ReturnedRows& rows, const Error& error) {
  BatchStore new_batches(kMaxHeldBytes);
  rows.start_matching();
  for (Batch batch; rows.has_unmatched_rows();) {
    if (!fetch_new_batch(batch)) throw Error(error.get_info());
    batch = rows.remove_matching_rows(batch);
    if (batch.row_count > 0) new_batches.add_batch(batch);
  }
  held_batches_ = std::move(new_batches);
  next_held_index_ = 0;
}

bool EngineScan::may_skip_source_rows() const {
  if (!has_speculative_errors_ || (destination_ && !destination_->is_repeatable())) return false;
  return (may_stop_early_ && !destination_) ||
         has_descendant(get_field<Query>(query_fields_, kQueryField), [](Node* node, Index) {
           return (IsA(node, SubLink) || (IsA(node, Query) && can_stop_early(*as<Query>(node)))) &&
                  reads_cte(node);
         });
}

void EngineScan::start_engine_query() {
  std::vector<ExternalSource> sources;
  are_statements_used_ = true;
  for (const size_t index : bound_.postgres_source_indexes) {
    if (may_skip_source_rows()) postgres_statements_[index]->limit_recursion();
    sources.push_back(postgres_statements_[index]->create_reader());
  }
  if (destination_) {
    statistics_ =
        destination_->run_plan(*plan_, std::move(sources), state_->ss.ps.instrument != nullptr);
    return;
  }
  query_ = DistributedQuery::start(plan_, state_->ss.ps.state->es_snapshot, std::move(sources),
                                   state_->ss.ps.instrument != nullptr);
  if (!has_speculative_errors_ && !may_restart_) return;
  if (hold_back_batches(may_restart_late_ ? SIZE_MAX : kMaxHeldBytes) && has_speculative_errors_) {
    returned_rows_ = std::make_unique<ReturnedRows>(SIZE_MAX);
    returned_row_count_ = 0;
    can_match_rows_ = !is_plan_adapted_ && get_repetition_filters() == NIL && !call_postgres([&] {
      return has_arbitrary_result(get_field<Query>(query_fields_, kQueryField));
    });
    if (!can_match_rows_ && bound_.has_multiplied_rows) {
      query_.reset();
      returned_rows_.reset();
      throw UnsupportedQuery("the first rows of a series or a cross join that must be held back");
    }
  }
}

void EngineScan::stop_query() {
  if (query_ && state_->ss.ps.instrument != nullptr) {
    std::ranges::move(query_->collect_statistics(), std::back_inserter(statistics_));
  }
  query_.reset();
  held_batches_.reset();
  returned_rows_.reset();
  if (repetition_) std::exchange(repetition_, nullptr)->finish();
}

void EngineScan::discard_rows() {
  stop_query();
  stored_batches_.reset();
  has_started_ = false;
  setting_guard_.discard_values();
  plan_.reset();
}

// The rows become the complete `stored_batches_`, and no query starts.
bool EngineScan::try_key_read() {
  if (is_table_scan() || destination_ || are_partitions_changed_ ||
      state_->ss.ps.instrument != nullptr)
    return false;
  const std::optional<std::vector<Batch>> batches =
      try_read_by_key(*get_field<Query>(query_fields_, kQueryField), &state_->ss.ps);
  if (!batches) return false;
  stored_batches_.emplace(SIZE_MAX);
  for (const Batch& batch : *batches) stored_batches_->add_batch(batch);
  return true;
}

bool EngineScan::fetch_new_batch(Batch& batch) {
  if (!query_ && !repetition_) start_query();
  if (returned_rows_) hold_back_next_batch();
  if (held_batches_) {
    const bool has_batch = held_batches_->read_batch(next_held_index_++, batch);
    if (next_held_index_ >= held_batches_->get_batch_count()) held_batches_.reset();
    if (has_batch && returned_rows_) {
      returned_rows_->add_rows(batch);
      returned_row_count_ += batch.row_count;
    }
    if (has_batch) return true;
  }
  if (repetition_) return read_repetition_(batch);
  return !destination_ && query_->fetch_batch(batch);
}

bool EngineScan::read_batch(size_t index, Batch& batch) {
  if (!std::exchange(has_started_, true)) {
    is_key_read_ = try_key_read();
    if (!stored_batches_ && !destination_ &&
        !call_postgres([&] { return is_scanned_once(*state_->ss.ps.state, &node_->scan.plan); })) {
      stored_batches_ = make_rescan_store();
    }
  }
  if (stored_batches_ && stored_batches_->read_batch(index, batch)) return true;
  if (is_key_read_ || !fetch_new_batch(batch)) return false;
  if (stored_batches_) stored_batches_->add_batch(batch);
  return true;
}

EngineScan& EngineScan::get_row_source() {
  // If the original started now, its repetition filters would not have this scan's parameters.
  const bool has_same_rows = original_ != nullptr && !have_parameters_changed_ &&
                             !original_->have_parameters_changed_ &&
                             (original_->has_started_ || get_repetition_filters() == NIL);
  return has_same_rows ? *original_ : *this;
}

bool EngineScan::fetch_batch() {
  next_row_index_ = 0;
  if (!get_row_source().read_batch(next_batch_index_, batch_)) {
    batch_ = {};
    return false;
  }
  ++next_batch_index_;
  return true;
}

void EngineScan::store_row(const Batch& batch, uint32_t row_index, TupleTableSlot* slot) {
  if (is_table_scan()) {
    std::fill_n(slot->tts_isnull, slot->tts_tupleDescriptor->natts, true);
    slot->tts_tableOid = RelationGetRelid(state_->ss.ss_currentRelation);
  }
  for (size_t column = 0; column < slot_indexes_.size(); ++column) {
    const Vector& values = batch.columns[column];
    if (const int index = slot_indexes_[column]; index >= 0) {
      slot->tts_values[index] =
          converters_[column].to_datum(values, row_index, slot->tts_isnull[index]);
    } else {
      slot->tts_tid = make_item_pointer(std::get<int64_t>(values.get_value(row_index)));
    }
  }
  ExecStoreVirtualTuple(slot);
}

bool EngineScan::passes_filter(TupleTableSlot* slot) {
  ExprContext* context = state_->ss.ps.ps_ExprContext;
  context->ecxt_scantuple = slot;
  return call_postgres([&] { return ExecQual(filter_, context); });
}

void EngineScan::fetch_row(TupleTableSlot* slot) {
  ExprContext* context = state_->ss.ps.ps_ExprContext;
  const MemoryContextScope scope(context->ecxt_per_tuple_memory);
  while (true) {
    ExecClearTuple(slot);
    if (next_row_index_ == batch_.row_count && !fetch_batch()) return;
    if (is_plan_adapted_ && !repetition_) {
      do {
        receiver_->receive_batch(batch_);
      } while (fetch_batch());
      return;
    }
    if (projection_) {
      store_row(batch_, next_row_index_++, ExecClearTuple(get_batch_slot()));
      return projection_->project_row();
    }
    EngineScan& source = get_row_source();
    source.store_row(batch_, next_row_index_++, slot);
    if (!source.has_session_filters() || passes_filter(slot)) return;
    ResetExprContext(context);
    check_for_interrupts();
  }
}

void EngineScan::add_precomputed_expressions(StreamedExpressions& expressions) const {
  if (is_key_read_ || selects_by_unique_key(&state_->ss.ps)) return;
  if (query_fields_ != NIL) {
    add_streamed_expressions(get_field<Query>(query_fields_, kQueryField), deferred_targets_,
                             expressions);
  }
  foreach_ptr(Node, filter, node_->custom_exprs) {
    const Oid relation_oid = RelationGetRelid(state_->ss.ss_currentRelation);
    if (!call_postgres([&] { return is_index_condition(filter, relation_oid); })) {
      expressions.conditions.push_back(filter);
    }
  }
}

void EngineScan::check_settings(bool has_row) {
  if (is_key_read_) return;
  setting_guard_.check_settings(has_row, !may_stop_early_, [&](StreamedExpressions& expressions) {
    add_precomputed_expressions(expressions);
  });
}

bool EngineScan::prefetch_rows(int64_t& remaining_row_count) {
  if (has_started_) return true;
  stored_batches_ = make_rescan_store();
  while (remaining_row_count > 0 && fetch_batch()) remaining_row_count -= batch_.row_count;
  restart(false);
  if (is_key_read_ || remaining_row_count > 0) return true;
  discard_rows();
  return false;
}

void EngineScan::restart(bool have_parameters_changed) {
  batch_ = {};
  next_row_index_ = 0;
  next_batch_index_ = 0;
  have_parameters_changed &= query_fields_ == NIL;
  have_parameters_changed_ |= have_parameters_changed;
  if (have_parameters_changed || is_repetition_filtered_ || !stored_batches_) discard_rows();
}

void EngineScan::finish() {
  query_.reset();
  stop_query();
  finish_postgres_statements();
}

bool EngineScan::prepare_explained_plan() {
  if (!prepare_plan()) return false;
  start_postgres_statements();
  return true;
}

const BoundQuery& EngineScan::get_explained_query() {
  stop_query();
  return bound_;
}

QueryDesc* EngineScan::get_postgres_query(uint32_t source_index) const {
  return postgres_statements_[bound_.postgres_source_indexes[source_index]]->get_query_descriptor();
}

void prepare_scans_for_ddl(Node* statement) {
  if (!IsA(statement, AlterTableStmt) || scans_by_node.empty()) return;
  foreach_node(AlterTableCmd, command, as<AlterTableStmt>(statement)->cmds) {
    if (command->def == nullptr || !IsA(command->def, PartitionCmd)) continue;
    const Oid partition_oid = RangeVarGetRelid(as<PartitionCmd>(command->def)->name, NoLock, true);
    call_cpp([&] {
      // Planning can run functions, which add and remove scans.
      std::vector<EngineScan*> scans;
      for (const auto& [key, scan] : scans_by_node) {
        const List* relation_oids = key.first->es_plannedstmt->relationOids;
        if (list_member_oid(relation_oids, partition_oid)) scans.push_back(scan);
      }
      for (EngineScan* scan : scans) scan->save_postgres_plans();
    });
  }
}

}  // namespace mpp
