#include "coordinator/query/executor/engine_scan.h"

#include <absl/cleanup/cleanup.h>

#include <chrono>

#include "coordinator/catalog/table_descriptor.h"
#include "coordinator/cluster/shared/admission.h"
#include "coordinator/query/binder/table_statistics.h"
#include "coordinator/query/evaluation_error.h"
#include "coordinator/query/executor/key_read.h"
#include "coordinator/query/planning/scan_paths.h"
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
#include "executor/executor.h"
#include "optimizer/optimizer.h"
#include "utils/memutils.h"
}

namespace mpp {
namespace {

// An error that arrives after this much of the result is reported without a repetition.
constexpr size_t kMaxHeldBytes = size_t{64} << 20;

}  // namespace

EngineScan::EngineScan(CustomScanState* state)
    : state_(state),
      node_(as<CustomScan>(state->ss.ps.plan)),
      query_fields_(is_table_scan() ? get_field<List>(node_->custom_private, kReductionField)
                                    : node_->custom_private) {
  if (are_cached_broadcasts_enabled()) options_.broadcast_history = &get_broadcast_history();
  options_.is_only_explained = (state->ss.ps.state->es_top_eflags & EXEC_FLAG_EXPLAIN_ONLY) != 0;
  memory_ = call_postgres([&] {
    return AllocSetContextCreate(state->ss.ps.state->es_query_cxt, "mpp binder",
                                 ALLOCSET_DEFAULT_SIZES);
  });
  TupleDesc descriptor = state->ss.ss_ScanTupleSlot->tts_tupleDescriptor;
  if (is_table_scan()) {
    foreach_int(number, get_field<List>(node_->custom_private, kScanAttributesField)) {
      slot_indexes_.push_back(number == SelfItemPointerAttributeNumber ? -1 : number - 1);
    }
  } else {
    for (int index = 0; index < descriptor->natts; ++index) slot_indexes_.push_back(index);
  }
  for (const int index : slot_indexes_) {
    converters_.emplace_back(index < 0
                                 ? Type{TypeId::kInt64}
                                 : get_engine_type(TupleDescAttr(descriptor, index)->atttypid, -1));
  }
}

BoundQuery EngineScan::bind_plan() {
  const EState& executor = *state_->ss.ps.state;
  const ExecutionBinding execution{
      &state_->ss.ps,
      executor.es_instrument != 0 || (executor.es_top_eflags & EXEC_FLAG_EXPLAIN_ONLY) != 0};
  if (query_fields_ == NIL) {
    return bind_table_scan(RelationGetRelid(state_->ss.ss_currentRelation),
                           get_field<List>(node_->custom_private, kScanAttributesField),
                           node_->custom_exprs, execution);
  }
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

void EngineScan::prepare_plan() {
  if (plan_) return;
  const auto start_time = std::chrono::steady_clock::now();
  MemoryContextReset(memory_);
  const MemoryContextScope scope(memory_);
  bound_ = bind_plan();
  add_locator_filter();
  if (unused_destination_) destination_ = std::move(unused_destination_);
  options_.is_result_stored = destination_ != nullptr;
  // A second run would repeat the side effects of a PostgreSQL source.
  options_.can_restart =
      query_fields_ != NIL &&
      (bound_.postgres_source_indexes.empty() || !call_postgres([&] {
         return contain_volatile_functions(get_field<Node>(query_fields_, kQueryField));
       }));
  if (destination_ && !destination_->is_repeatable()) {
    options_.can_restart = false;
    options_.broadcast_history = nullptr;
  }
  optimize_bound_query(bound_, state_->ss.ps.state->es_snapshot, options_);
  may_restart_ = has_row_limits(bound_.plan) || has_pruned_groups(bound_.plan) ||
                 !list_cached_broadcasts(bound_.plan).empty();
  // The filters of a plain table scan run in PostgreSQL's order.
  has_speculative_errors_ =
      query_fields_ != NIL && has_speculative_errors(bound_.plan, may_stop_early_ && !destination_);
  if (destination_ && !destination_->redirect_plan(bound_.plan)) {
    unused_destination_ = std::move(destination_);
  }
  is_plan_adapted_ = receiver_ && receiver_->adapt_plan(bound_.plan);
  plan_ = std::make_shared<const QueryPlan>(std::move(bound_.plan));
  optimization_milliseconds_ +=
      std::chrono::duration<double, std::milli>(std::chrono::steady_clock::now() - start_time)
          .count();
}

void EngineScan::start_postgres_statements() {
  finish_postgres_statements();
  if (query_fields_ == NIL) return;
  foreach_ptr(List, source, get_field<List>(query_fields_, kPostgresSourcesField)) {
    postgres_statements_.push_back(std::make_unique<PostgresStatement>(
        get_field<PlannedStmt>(source, kStatementField), state_->ss.ps.state, resource_owner_));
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
  // This empty request does not wait. It keeps the session's grant between attempts, so that a
  // restart does not queue again.
  const AdmissionGrant retained_grant(AdmissionRequest{});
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
    held_batches_.clear();
    plan_.reset();
  }
  for (const ExchangeOperator* exchange : list_cached_broadcasts(*plan_)) {
    get_broadcast_history().record_success(exchange->cache_id, exchange->caching);
  }
}

void EngineScan::start_attempt() {
  prepare_plan();
  start_postgres_statements();
  if (!has_speculative_errors_) return start_engine_query();
  // The writes of an enclosing statement must not be rolled back.
  get_write_buffers().flush_all();
  try {
    run_in_subtransaction([&] { start_engine_query(); });
  } catch (const Error& error) {
    if (!is_evaluation_error(error)) throw;
    // Such a destination has errors of its own, like a program's, which a repetition would hide.
    const bool is_data_exception = error.get_info().sqlstate.starts_with("22");
    if (destination_ && !destination_->is_repeatable() && !is_data_exception) throw;
    repeat_in_postgres(error);
  }
}

void EngineScan::hold_back_batches() {
  absl::Cleanup cancel_query = [&] { query_.reset(); };
  Batch batch;
  for (size_t byte_count = 0; byte_count < kMaxHeldBytes && query_->fetch_batch(batch);) {
    byte_count += batch.get_byte_count() + batch.row_count;
    held_batches_.push_back(std::exchange(batch, {}));
  }
  std::move(cancel_query).Cancel();
}

void EngineScan::repeat_in_postgres(const Error& error) {
  call_postgres([&] {
    ereport(LOG, errmsg("repeating a query on the coordinator after error: %s", error.what()));
  });
  held_batches_.clear();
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
  start_postgres_statements();
  if (destination_ && destination_->take_over_after_error()) return;
  destination_.reset();
  const MemoryContextScope scope(memory_);
  PlannedStmt* statement = plan_without_speculation(get_field<Query>(query_fields_, kQueryField));
  repetition_ =
      std::make_unique<PostgresStatement>(statement, state_->ss.ps.state, resource_owner_);
  // Reading ahead could raise the error again, for a row that is never fetched.
  read_repetition_ = repetition_->create_reader(may_stop_early_ ? 1 : kBatchRowCount);
}

void EngineScan::start_engine_query() {
  std::vector<ExternalSource> sources;
  for (const size_t index : bound_.postgres_source_indexes) {
    sources.push_back(postgres_statements_[index]->create_reader());
  }
  if (destination_) {
    statistics_ =
        destination_->run_plan(*plan_, std::move(sources), state_->ss.ps.instrument != nullptr);
    return;
  }
  query_ = DistributedQuery::start(plan_, state_->ss.ps.state->es_snapshot, std::move(sources),
                                   state_->ss.ps.instrument != nullptr);
  if (has_speculative_errors_ || may_restart_) hold_back_batches();
}

void EngineScan::stop_query() {
  if (query_ && state_->ss.ps.instrument != nullptr) {
    std::ranges::move(query_->collect_statistics(), std::back_inserter(statistics_));
  }
  query_.reset();
  held_batches_.clear();
  if (repetition_) std::exchange(repetition_, nullptr)->finish();
}

// The rows become the complete `cached_batches_`, and no query starts.
bool EngineScan::try_key_read() {
  if (is_table_scan() || destination_ || state_->ss.ps.instrument != nullptr) return false;
  std::optional<std::vector<Batch>> batches =
      try_read_by_key(*get_field<Query>(query_fields_, kQueryField), &state_->ss.ps);
  if (!batches) return false;
  cached_batches_ = std::move(batches);
  return true;
}

bool EngineScan::fetch_new_batch() {
  if (!query_ && !repetition_) start_query();
  if (repetition_) return read_repetition_(batch_);
  if (held_batches_.empty()) return !destination_ && query_->fetch_batch(batch_);
  batch_ = std::move(held_batches_.front());
  held_batches_.pop_front();
  return true;
}

bool EngineScan::fetch_batch() {
  next_row_index_ = 0;
  if (!plan_ && !is_key_read_) is_key_read_ = try_key_read();
  if (cached_batches_ && next_cached_index_ < cached_batches_->size()) {
    batch_ = (*cached_batches_)[next_cached_index_++];
    return true;
  }
  if (is_key_read_ || !fetch_new_batch()) {
    batch_ = {};
    return false;
  }
  if (cached_batches_) {
    cached_batches_->push_back(batch_);
    ++next_cached_index_;
    cached_byte_count_ += batch_.get_byte_count();
    if (cached_byte_count_ > static_cast<size_t>(work_mem) * 1024) cached_batches_.reset();
  }
  return true;
}

void EngineScan::fetch_row(TupleTableSlot* slot) {
  ExecClearTuple(slot);
  const MemoryContextScope scope(state_->ss.ps.ps_ExprContext->ecxt_per_tuple_memory);
  if (next_row_index_ == batch_.row_count && !fetch_batch()) return;
  if (is_plan_adapted_ && !repetition_) {
    do {
      receiver_->receive_batch(batch_);
    } while (fetch_batch());
    return;
  }
  const uint32_t row_index = next_row_index_++;
  if (is_table_scan()) {
    std::fill_n(slot->tts_isnull, slot->tts_tupleDescriptor->natts, true);
    slot->tts_tableOid = RelationGetRelid(state_->ss.ss_currentRelation);
  }
  for (size_t column = 0; column < slot_indexes_.size(); ++column) {
    const Vector& values = batch_.columns[column];
    if (const int index = slot_indexes_[column]; index >= 0) {
      slot->tts_values[index] =
          converters_[column].to_datum(values, row_index, slot->tts_isnull[index]);
    } else {
      slot->tts_tid = make_item_pointer(std::get<int64_t>(values.get_value(row_index)));
    }
  }
  ExecStoreVirtualTuple(slot);
}

bool EngineScan::prefetch_rows(int64_t& remaining_row_count) {
  if (cached_batches_) return true;
  cached_batches_.emplace();
  while (cached_batches_ && remaining_row_count > 0 && fetch_batch())
    remaining_row_count -= batch_.row_count;
  batch_ = {};
  next_row_index_ = 0;
  next_cached_index_ = 0;
  if (is_key_read_ || (cached_batches_ && remaining_row_count > 0)) return true;
  stop_query();
  cached_batches_.reset();
  cached_byte_count_ = 0;
  plan_.reset();
  return false;
}

void EngineScan::restart(bool have_parameters_changed) {
  batch_ = {};
  next_row_index_ = 0;
  next_cached_index_ = 0;
  have_parameters_changed &= query_fields_ == NIL;
  if (cached_batches_ && !have_parameters_changed) return;
  const bool has_run = query_ || repetition_;
  stop_query();
  cached_batches_.reset();
  cached_byte_count_ = 0;
  if (have_parameters_changed) {
    plan_.reset();
  } else if (has_run) {
    cached_batches_.emplace();
  }
}

void EngineScan::finish() {
  query_.reset();
  stop_query();
  finish_postgres_statements();
}

const BoundQuery& EngineScan::get_explained_query() {
  stop_query();
  if (!plan_) {
    prepare_plan();
    start_postgres_statements();
  }
  return bound_;
}

QueryDesc* EngineScan::get_postgres_query(uint32_t source_index) const {
  return postgres_statements_[bound_.postgres_source_indexes[source_index]]->get_query_descriptor();
}

}  // namespace mpp
