#include "coordinator/modify/modify_scan.h"
#include "coordinator/cluster/shared/admission.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <map>
#include <numeric>

#include "coordinator/access/prefetch/row_prefetch.h"
#include "coordinator/catalog/table_descriptor.h"
#include "coordinator/load/partitions.h"
#include "coordinator/modify/bulk_modification.h"
#include "coordinator/modify/change_plan.h"
#include "coordinator/modify/query_layers.h"
#include "coordinator/query/executor/engine_scan.h"
#include "coordinator/write/moved_rows.h"
#include "coordinator/write/transaction_writes.h"
#include "postgres/postgres_objects.h"

extern "C" {
#include "commands/explain_format.h"
#include "commands/explain_state.h"
#include "executor/executor.h"
}

namespace mpp {
namespace {

// A longer list of locators costs more to send with the plan than the rows that it filters out
// would cost to send to the session.
constexpr size_t kMaxFilterLocatorCount = 100'000;
constexpr int kMaxAttemptCount = 3;

class Modification;
// By the plan node below ModifyTable, while that emits only the deferred rows.
absl::flat_hash_map<PlanState*, Modification*> restricted_sources;

bool has_written_table(Relation table) {
  return std::ranges::any_of(list_locked_leaves(table), [](Oid oid) {
    return get_transaction_writes().written_table_oids.contains(oid);
  });
}

class ModifiedTable final : public RowDestination {
 public:
  bool redirect_plan(QueryPlan& plan) override {
    // PostgreSQL skips the queued foreign key check of a version that has been replaced. An update
    // of the transaction's own row therefore checks even the keys that it keeps.
    input.layout.checks_foreign_keys |= has_written_table(input.target);
    try {
      QueryPlan change_plan = plan;
      set_change_root(change_plan, input.target, input.layout);
      plan = std::move(change_plan);
    } catch (const UnsupportedPartition&) {
      has_unsupported_partition_ = true;
    }
    return true;
  }

  std::vector<OperatorStatistics> run_plan(QueryPlan plan, std::vector<ExternalSource> sources,
                                           bool is_analyzed) override {
    result = has_unsupported_partition_
                 ? AttemptResult{.rollback_reason = kUnsupportedPartitionReason}
                 : attempt_on_nodes(input, std::move(plan), std::move(sources), is_analyzed);
    return std::move(result.statistics);
  }

  // PostgreSQL evaluates RETURNING and DO UPDATE only for the version that it has locked, which is
  // another one for a deferred row.
  [[nodiscard]] bool may_discard_rows() const override {
    return input.returned_rows != nullptr || (input.layout.is_upsert && input.lock_mode);
  }

  bool take_over_after_error() override {
    result.rollback_reason = "an error for a row that the statement may not need";
    return true;
  }

  // Returns false if another attempt would be rolled back for the same reason.
  bool prepare_next_attempt() {
    RelationLocators contended_locators = std::exchange(result.contended_locators, {});
    if (contended_locators.empty()) return false;
    // A row whose holder has rolled back was not deferred again, but may be locked again.
    for (auto& [relation_oid, locators] : contended_locators) {
      std::vector<int64_t>& known_locators = input.contended_locators[relation_oid];
      known_locators.insert(known_locators.end(), locators.begin(), locators.end());
      std::ranges::sort(known_locators);
      known_locators.erase(std::ranges::unique(known_locators).begin(), known_locators.end());
    }
    return true;
  }

  AttemptInput input;
  AttemptResult result;

 private:
  bool has_unsupported_partition_ = false;
};

// The methods other than the constructor are C-style code.
class Modification {
 public:
  Modification(CustomScanState* root, int flags)
      : root_(root),
        postgres_node_(as<ModifyTableState>(innerPlanState(root))),
        postgres_source_(outerPlanState(postgres_node_)) {
    if (const int column_count = list_length(root->ss.ps.plan->targetlist); column_count > 0) {
      std::vector<int> indexes(column_count);
      std::iota(indexes.begin(), indexes.end(), 0);
      returned_rows_.emplace(root->ss.ps.state, root->ss.ps.ps_ResultTupleDesc, indexes);
    }
    start_change_scan(flags);
  }
  Modification(const Modification&) = delete;
  ~Modification() { restricted_sources.erase(postgres_source_); }

  TupleTableSlot* fetch_row() {
    if (!std::exchange(has_started_, true)) apply_on_nodes();
    if (returned_rows_ && returned_rows_->get_row_count() > 0) return returned_rows_->fetch_row();
    return needs_postgres() ? ExecProcNode(&postgres_node_->ps) : nullptr;
  }

  void leave_to_postgres() {
    if (!std::exchange(has_started_, true))
      table_->result.rollback_reason = "the caller limits the row count";
  }

  void release() {
    foreach_ptr(PlanState, scan, root_->custom_ps) ExecEndNode(scan);
    ExecEndNode(&postgres_node_->ps);
    if (returned_rows_) returned_rows_->release();
    if (proposed_rows_) proposed_rows_->release();
  }

  void explain_result(ExplainState* explain) const {
    static_assert(CMD_UPDATE == 2 && CMD_INSERT == 3 && CMD_DELETE == 4 && CMD_MERGE == 5);
    constexpr const char* kNames[] = {"Update", "Insert", "Delete", "Merge"};
    ExplainPropertyText("Operation", kNames[postgres_node_->operation - CMD_UPDATE], explain);
    ExplainPropertyText("Relation Name",
                        RelationGetRelationName(postgres_node_->rootResultRelInfo->ri_RelationDesc),
                        explain);
    // PostgreSQL prints the children next, and its own plan matters only after a conflict.
    innerPlanState(root_) = explain->verbose || needs_postgres() ||
                                    (!explain->analyze && get_max_session_row_count() > 0)
                                ? &postgres_node_->ps
                                : nullptr;
    if (const int row_count = get_max_session_row_count()) {
      ExplainPropertyInteger("Minimum Rows for Data Nodes", nullptr, row_count, explain);
    }
    if (!explain->analyze) return;
    const AttemptResult& result = table_->result;
    ExplainPropertyUInteger("Rows Changed on Data Nodes", nullptr, result.row_count, explain);
    ExplainPropertyUInteger("Rows Deferred to Coordinator", nullptr, result.deferred_row_count,
                            explain);
    if (has_few_rows_) ExplainPropertyText("Runs on Coordinator", "few rows", explain);
    if (result.rollback_reason != nullptr) {
      ExplainPropertyText("Repeated on Coordinator", result.rollback_reason, explain);
    }
  }

 private:
  [[nodiscard]] const CustomScan& get_plan() const { return *as<CustomScan>(root_->ss.ps.plan); }
  [[nodiscard]] int get_max_session_row_count() const {
    return intVal(lsecond(get_plan().custom_private));
  }

  void start_change_scan(int flags) {
    EState* executor = root_->ss.ps.state;
    Relation target = postgres_node_->rootResultRelInfo->ri_RelationDesc;
    auto table = std::make_unique<ModifiedTable>();
    table->input = {executor, postgres_node_->operation, target,
                    ChangeLayout::decode_fields(get_field<List>(get_plan().custom_private, 0)),
                    returned_rows_ ? &*returned_rows_ : nullptr};
    if (as<ModifyTable>(postgres_node_->ps.plan)->onConflictAction != ONCONFLICT_NOTHING) {
      table->input.lock_mode = choose_lock_mode(postgres_node_, postgres_node_->resultRelInfo);
    }
    table->input.is_partition_key_assigned =
        as<ModifyTable>(postgres_node_->ps.plan)->partColsUpdated;
    if (table->input.layout.is_upsert) {
      std::vector<int> indexes;
      const std::shared_ptr<const TableDescriptor> descriptor = describe_table(target);
      for (const ColumnSchema& column : descriptor->schema.columns)
        indexes.push_back(column.column_number - 1);
      table->input.proposed_rows =
          &proposed_rows_.emplace(executor, postgres_source_->ps_ResultTupleDesc, indexes);
    }
    call_postgres([&] {
      change_scan_ = ExecInitNode(get_field<Plan>(get_plan().custom_plans, 0), executor, flags);
      root_->custom_ps = lappend(NIL, change_scan_);
    });
    table_ = table.get();
    find_engine_scan(change_scan_)->set_destination(std::move(table));
  }

  [[nodiscard]] bool needs_postgres() const {
    return has_few_rows_ || table_->result.rollback_reason != nullptr ||
           table_->result.deferred_row_count > 0;
  }

  // Lets the scans below `node` fetch their rows ahead, and returns false as soon as they have
  // `remaining_row_count` in total. Skips the scans that depend on a row or on a condition.
  static bool prefetch_scans(PlanState* node, int64_t& remaining_row_count) {
    if (node == nullptr) return true;
    if (EngineScan* scan = find_engine_scan(node)) {
      return call_cpp([&] { return scan->prefetch_rows(remaining_row_count); });
    }
    const auto prefetch_child = [&](PlanState* child) {
      return prefetch_scans(child, remaining_row_count);
    };
    if (IsA(node, AppendState)) {
      return std::ranges::all_of(
          std::span(as<AppendState>(node)->appendplans, as<AppendState>(node)->as_nplans),
          prefetch_child);
    }
    if (IsA(node, SubqueryScanState)) return prefetch_child(as<SubqueryScanState>(node)->subplan);
    if (IsA(node, CteScanState)) return prefetch_child(as<CteScanState>(node)->cteplanstate);
    if (IsA(node, ResultState) && as<ResultState>(node)->resconstantqual != nullptr) return true;
    const bool has_inner_parameters =
        IsA(node, NestLoopState) && as<NestLoop>(node->plan)->nestParams != NIL;
    return prefetch_child(outerPlanState(node)) &&
           (has_inner_parameters || prefetch_child(innerPlanState(node)));
  }

  void apply_on_nodes() {
    int64_t remaining_row_count = get_max_session_row_count();
    has_few_rows_ =
        remaining_row_count > 0 && prefetch_scans(postgres_source_, remaining_row_count);
    // The nodes would also change the rows that this snapshot does not see.
    if (!has_few_rows_ && root_->ss.ps.state->es_crosscheck_snapshot != InvalidSnapshot)
      table_->result.rollback_reason = "the action of a foreign key at REPEATABLE READ";
    if (!has_few_rows_ && table_->input.layout.is_distribution_key_assigned && are_moves_recorded())
      table_->result.rollback_reason = "an enclosing statement that may recheck the moved rows";
    const bool runs_on_nodes = !needs_postgres();
    if (runs_on_nodes) call_cpp(await_bulk_change_turn);
    for (int attempt_count = 1; runs_on_nodes; ++attempt_count) {
      ExecProcNode(change_scan_);
      if (attempt_count == kMaxAttemptCount ||
          !call_cpp([this] { return table_->prepare_next_attempt(); }))
        break;
    }
    const AttemptResult& result = table_->result;
    if (result.rollback_reason != nullptr && returned_rows_) returned_rows_->truncate_rows(0);
    root_->ss.ps.state->es_processed += result.row_count;
    if (runs_on_nodes) note_changed_rows(result.row_count);
    if (result.deferred_row_count > 0) restrict_postgres_source();
    if (needs_postgres()) install_modification_prefetch(&postgres_node_->ps);
  }

  // PostgreSQL's plan has the statement's snapshot and command id, so it sees none of the changes.
  void restrict_postgres_source() {
    call_cpp([this] { restricted_sources[postgres_source_] = this; });
    read_postgres_source_ = postgres_source_->ExecProcNodeReal;
    ExecSetExecProcNode(postgres_source_, [](PlanState* node) {
      return restricted_sources[node]->fetch_remaining_row();
    });
    if (proposed_rows_) return;
    source_filter_ = make_source_filter();
    restrict_scans(postgres_source_, this);
  }

  // Returns the condition on the target's row locator that the deferred rows meet, if there is one.
  [[nodiscard]] Node* make_source_filter() const {
    const std::vector<int64_t>& locators = table_->result.deferred_locators.begin()->second;
    if (postgres_node_->rootResultRelInfo != postgres_node_->resultRelInfo ||
        locators.size() > kMaxFilterLocatorCount)
      return nullptr;
    return make_locator_filter(static_cast<int>(postgres_node_->resultRelInfo->ri_RangeTableIndex),
                               locators);
  }

  static bool restrict_scans(PlanState* node, void* context) {
    EngineScan* scan = find_engine_scan(node);
    if (scan == nullptr) return planstate_tree_walker_impl(node, restrict_scans, context);
    const auto& self = *as<Modification>(context);
    if (self.source_filter_ != nullptr) {
      call_cpp([&] { scan->restrict_reduction(self.source_filter_); });
    }
    if (!list_member_int(as<ModifyTable>(self.postgres_node_->ps.plan)->resultRelations,
                         static_cast<int>(as<Scan>(node->plan)->scanrelid)))
      return false;
    call_cpp([&] {
      const std::vector<int64_t>& locators =
          self.table_->result.deferred_locators[as<ScanState>(node)->ss_currentRelation->rd_id];
      if (locators.size() > kMaxFilterLocatorCount) return;
      scan->restrict_to_rows(locators.empty() ? std::vector{kInvalidRowId} : locators);
    });
    return false;
  }

  bool is_remaining(TupleTableSlot* row) const {
    bool is_null = false;
    const Datum ctid = slot_getattr(row, postgres_node_->resultRelInfo->ri_RowIdAttNo, &is_null);
    // The nodes have inserted the rows without a match.
    if (is_null) return false;
    const int column = postgres_node_->mt_resultOidAttno;
    const auto& locators = table_->result.deferred_locators;
    const auto entry = locators.find(column != InvalidAttrNumber
                                         ? DatumGetObjectId(slot_getattr(row, column, &is_null))
                                         : postgres_node_->resultRelInfo->ri_RelationDesc->rd_id);
    return entry != locators.end() &&
           std::ranges::binary_search(entry->second, get_row_locator(*DatumGetItemPointer(ctid)));
  }

  TupleTableSlot* fetch_remaining_row() {
    if (proposed_rows_) return proposed_rows_->fetch_row();
    TupleTableSlot* row = read_postgres_source_(postgres_source_);
    while (!TupIsNull(row) && !is_remaining(row)) row = read_postgres_source_(postgres_source_);
    return row;
  }

  CustomScanState* root_;
  ModifyTableState* postgres_node_;
  PlanState* postgres_source_;
  ExecProcNodeMtd read_postgres_source_ = nullptr;
  PlanState* change_scan_ = nullptr;
  // Owned by the change scan.
  ModifiedTable* table_ = nullptr;
  std::optional<RowStore> returned_rows_;
  std::optional<RowStore> proposed_rows_;
  Node* source_filter_ = nullptr;
  bool has_started_ = false;
  bool has_few_rows_ = false;
};

struct ModifyScanState {
  CustomScanState base;
  Modification* modification;
};

Modification& get_modification(CustomScanState* node) {
  return *as<ModifyScanState>(node)->modification;
}

void begin_modification(CustomScanState* node, EState* executor, int flags) {
  PlanState* root = &node->ss.ps;
  innerPlanState(root) = ExecInitNode(innerPlan(root->plan), executor, flags);
  // The rows come in the slots of either child.
  root->resultopsfixed = false;
  as<ModifyScanState>(node)->modification =
      call_cpp([&] { return make_in_context<Modification>(executor->es_query_cxt, node, flags); });
}

constexpr CustomExecMethods kExecutorMethods{
    .CustomName = "MppModify",
    .BeginCustomScan = begin_modification,
    .ExecCustomScan = [](CustomScanState* node) { return get_modification(node).fetch_row(); },
    .EndCustomScan = [](CustomScanState* node) { get_modification(node).release(); },
    .ReScanCustomScan = [](CustomScanState*) { elog(ERROR, "MppModify cannot be rescanned"); },
    .ExplainCustomScan =
        [](CustomScanState* node, List* /*ancestors*/, ExplainState* explain) {
          get_modification(node).explain_result(explain);
        }};

Node* create_scan_state(CustomScan* /*plan*/) {
  auto* state = palloc0_object(ModifyScanState);
  NodeSetTag(state, T_CustomScanState);
  state->base.methods = &kExecutorMethods;
  return as_node(state);
}

}  // namespace

const CustomScanMethods kModifyScanMethods{"MppModify", create_scan_state};

void apply_row_limit(ExecutorRunCall call) {
  PlanState* root = call.query->planstate;
  if (call.row_limit != 0 && IsA(root, CustomScanState) &&
      as<CustomScanState>(root)->methods == &kExecutorMethods) {
    get_modification(as<CustomScanState>(root)).leave_to_postgres();
  }
}

}  // namespace mpp
