#include "coordinator/query/executor/engine_scan.h"

#include <absl/container/flat_hash_map.h>

#include "coordinator/query/executor/key_read.h"
#include "coordinator/query/executor/rescans.h"
#include "coordinator/query/executor/unique_key_filter.h"
#include "postgres/postgres_objects.h"

extern "C" {
#include "catalog/namespace.h"
#include "executor/executor.h"
}

namespace mpp {
namespace {

// The scans of the running statements, without EvalPlanQual's copies.
absl::flat_hash_map<std::pair<const EState*, const CustomScan*>, EngineScan*> scans_by_node;

size_t get_rescan_memory_bytes() { return static_cast<size_t>(work_mem) * 1024; }

class KeyReadSource final : public BatchSource {
 public:
  explicit KeyReadSource(std::vector<Batch> batches) : batches_(std::move(batches)) {}

  bool read_batch(Batch& batch) override {
    if (next_index_ == batches_.size()) return false;
    batch = std::move(batches_[next_index_++]);
    return true;
  }

 private:
  std::vector<Batch> batches_;
  size_t next_index_ = 0;
};

}  // namespace

EngineScan::EngineScan(CustomScanState* state, ExprState* filter)
    : scan_(state), converter_(scan_, filter) {
  const EState* executor = state->ss.ps.state;
  if (executor->es_epq_active == nullptr) {
    // As in PostgreSQL's own plan, they check privileges and open their tables now.
    if (!scan_.is_table_scan()) inputs_.start_statements();
    scans_by_node[{executor, scan_.node}] = this;
    return;
  }
  while (executor->es_epq_active != nullptr) executor = executor->es_epq_active->parentestate;
  const auto entry = scans_by_node.find({executor, scan_.node});
  if (entry == scans_by_node.end()) return;
  scan_.context = entry->second->scan_.context;
  scan_.start_command_id = entry->second->scan_.start_command_id;
  if (!call_postgres([&] { return is_scanned_once(*executor, &scan_.node->scan.plan); }))
    original_ = entry->second;
}

EngineScan::~EngineScan() { scans_by_node.erase({&scan_.get_executor(), scan_.node}); }

void EngineScan::defer_columns() {
  const MemoryContextScope scope(scan_.get_executor().es_query_cxt);
  List* source_numbers = NIL;
  foreach_ptr(List, source, scan_.get_postgres_sources()) {
    const int number = intVal(list_nth(source, kNodeNumberField));
    source_numbers = call_postgres([&] { return lappend_int(source_numbers, number); });
  }
  const std::optional<DeferredColumns> columns =
      defer_stable_columns(scan_.get_query(), source_numbers);
  if (!columns) return;
  projection_ = std::make_unique<FetchProjection>(*columns, scan_.state->ss);
  deferred_targets_ = columns->targets;
  scan_.replace_query(columns->operand_query);
  scan_.returns_operands = true;
  converter_.emit_all_columns(projection_->get_operand_slot()->tts_tupleDescriptor);
}

void EngineScan::start_fetch(bool defers_columns) {
  if (defers_columns && !scan_.is_table_scan() && !batches_.has_input() && !projection_ &&
      !scan_.are_partitions_changed) {
    scan_.context.run_in_context([&] { defer_columns(); });
  }
  if (projection_) projection_->start_fetch();
}

void EngineScan::restrict_reduction(Node* filter) {
  if (!scan_.is_table_scan() || !scan_.has_query()) return;
  scan_.replace_query(call_postgres([&] {
    Query* query = copy_node(scan_.get_query());
    query->jointree->quals = make_and_qual(query->jointree->quals, filter);
    return query;
  }));
}

void EngineScan::discard_rows() {
  retrying_source_.finish();
  batches_.reset_input();
  setting_guard_.discard_values();
  planner_.discard_plan();
}

std::unique_ptr<BatchSource> EngineScan::try_key_read() {
  if (scan_.is_table_scan() || planner_.get_destination() != nullptr ||
      scan_.are_partitions_changed || scan_.is_analyzed()) {
    return nullptr;
  }
  std::optional<std::vector<Batch>> batches =
      try_read_by_key(*scan_.get_query(), &scan_.state->ss.ps);
  return batches ? std::make_unique<KeyReadSource>(std::move(*batches)) : nullptr;
}

void EngineScan::choose_source() {
  key_read_source_ = try_key_read();
  batches_.set_input(key_read_source_ ? *key_read_source_ : retrying_source_);
  if (key_read_source_) {
    batches_.create_store(SIZE_MAX);
  } else if (!batches_.has_store() && planner_.get_destination() == nullptr && !call_postgres([&] {
               return is_scanned_once(scan_.get_executor(), &scan_.node->scan.plan);
             })) {
    batches_.create_store(get_rescan_memory_bytes());
  }
}

EngineScan& EngineScan::choose_row_source() {
  // If the original started now, its repetition filters would not have this scan's parameters.
  const bool has_same_rows =
      original_ != nullptr && !scan_.have_parameters_changed &&
      !original_->scan_.have_parameters_changed &&
      (original_->batches_.has_input() || original_->scan_.get_repetition_filters() == NIL);
  return has_same_rows ? *original_ : *this;
}

bool EngineScan::fetch_batch() {
  next_row_index_ = 0;
  // Two runs can differ in their batches, so the source stays the same until a restart.
  if (next_batch_index_ == 0) row_source_ = &choose_row_source();
  EngineScan& source = *row_source_;
  if (!source.batches_.has_input()) source.choose_source();
  if (!source.batches_.read_batch(next_batch_index_, batch_)) {
    batch_ = {};
    return false;
  }
  ++next_batch_index_;
  return true;
}

void EngineScan::fetch_row(TupleTableSlot* slot) {
  ExprContext* context = scan_.state->ss.ps.ps_ExprContext;
  const MemoryContextScope scope(context->ecxt_per_tuple_memory);
  while (true) {
    ExecClearTuple(slot);
    if (next_row_index_ == batch_.row_count && !fetch_batch()) return;
    if (BatchReceiver* receiver = planner_.get_receiver();
        receiver != nullptr && !retrying_source_.is_repeating()) {
      do {
        receiver->receive_batch(batch_);
      } while (fetch_batch());
      return;
    }
    if (projection_) {
      converter_.store_row(batch_, next_row_index_++,
                           ExecClearTuple(projection_->get_operand_slot()));
      return projection_->project_row();
    }
    SlotConverter& source_converter = row_source_->converter_;
    source_converter.store_row(batch_, next_row_index_++, slot);
    if (!source_converter.has_session_filters() || converter_.passes_filter(slot)) return;
    ResetExprContext(context);
    check_for_interrupts();
  }
}

void EngineScan::add_precomputed_expressions(StreamedExpressions& expressions) const {
  if (key_read_source_ || selects_by_unique_key(&scan_.state->ss.ps)) return;
  if (scan_.has_query()) {
    add_streamed_expressions(scan_.get_query(), deferred_targets_, expressions);
  }
  foreach_ptr(Node, filter, scan_.node->custom_exprs) {
    const Oid relation_oid = RelationGetRelid(scan_.state->ss.ss_currentRelation);
    if (!call_postgres([&] { return is_index_condition(filter, relation_oid); })) {
      expressions.conditions.push_back(filter);
    }
  }
}

void EngineScan::check_settings(bool has_row) {
  if (key_read_source_) return;
  setting_guard_.check_settings(
      has_row, !scan_.may_stop_early,
      [&](StreamedExpressions& expressions) { add_precomputed_expressions(expressions); });
}

bool EngineScan::prefetch_rows(int64_t& remaining_row_count) {
  if (batches_.has_input()) return true;
  batches_.create_store(get_rescan_memory_bytes());
  while (remaining_row_count > 0 && fetch_batch()) remaining_row_count -= batch_.row_count;
  restart(false);
  if (key_read_source_ || remaining_row_count > 0) return true;
  discard_rows();
  return false;
}

void EngineScan::restart(bool have_parameters_changed) {
  batch_ = {};
  next_row_index_ = 0;
  next_batch_index_ = 0;
  have_parameters_changed &= !scan_.has_query();
  scan_.have_parameters_changed |= have_parameters_changed;
  if (have_parameters_changed || repetition_planner_.has_used_filters() || !batches_.has_store())
    discard_rows();
}

void EngineScan::finish() {
  retrying_source_.cancel_query();
  inputs_.finish_statements();
}

bool EngineScan::prepare_explained_plan() {
  if (planner_.prepare_plan().has_value()) return false;
  inputs_.start_statements();
  return true;
}

const BoundQuery& EngineScan::get_explained_query() {
  retrying_source_.finish();
  return planner_.get_bound_query();
}

QueryDesc* EngineScan::get_postgres_query(uint32_t source_index) const {
  return inputs_.get_query_descriptor(
      planner_.get_bound_query().postgres_source_indexes[source_index]);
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
