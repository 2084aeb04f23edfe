#include "coordinator/modify/modify_scan.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <map>
#include <numeric>

#include "coordinator/access/row_prefetch.h"
#include "coordinator/catalog/table_descriptor.h"
#include "coordinator/modify/bulk_modification.h"
#include "coordinator/modify/change_plan.h"
#include "coordinator/modify/query_layers.h"
#include "coordinator/query/executor/engine_scan.h"
#include "host/host_objects.h"

extern "C" {
#include "commands/explain_format.h"
#include "commands/explain_state.h"
#include "executor/executor.h"
}

namespace mpp {
namespace {

// A longer list costs more in the plan than the rows that it keeps from the session.
constexpr size_t kMaxFilterLocatorCount = 100'000;

class Modification;
// By the plan node below ModifyTable, while that emits only the deferred rows.
absl::flat_hash_map<PlanState*, Modification*> restricted_sources;

// The table, or one of its partitions.
class ModifiedTable final : public RowDestination {
 public:
  bool redirect_plan(QueryPlan& plan) override {
    set_change_root(plan, input.target, input.layout);
    return true;
  }

  std::vector<OperatorStatistics> run_plan(QueryPlan plan, std::vector<ExternalSource> sources,
                                           bool is_analyzed) override {
    result = attempt_on_nodes(input, std::move(plan), std::move(sources), is_analyzed);
    is_applied = result.rollback_reason == nullptr;
    return std::move(result.statistics);
  }

  bool take_over_after_error() override {
    result.rollback_reason = "an error for a row that the statement may not need";
    return true;
  }

  PlanState* change_scan = nullptr;
  Index range_table_index = 0;
  AttemptInput input;
  AttemptResult result;
  // If not, the host executor processes all its rows.
  bool is_applied = false;
};

// The methods other than the constructor are host code.
class Modification {
 public:
  Modification(CustomScanState* root, int flags)
      : root_(root),
        host_node_(as<ModifyTableState>(innerPlanState(root))),
        host_source_(outerPlanState(host_node_)) {
    if (const int column_count = list_length(root->ss.ps.plan->targetlist); column_count > 0) {
      std::vector<int> indexes(column_count);
      std::iota(indexes.begin(), indexes.end(), 0);
      returned_rows_.emplace(root->ss.ps.state, root->ss.ps.ps_ResultTupleDesc, indexes);
    }
    // The host has left out the partitions that the parameters exclude.
    for (const ResultRelInfo& table : std::span(host_node_->resultRelInfo, host_node_->mt_nrels)) {
      add_table(table, flags);
    }
  }
  Modification(const Modification&) = delete;
  ~Modification() { restricted_sources.erase(host_source_); }

  TupleTableSlot* fetch_row() {
    if (!std::exchange(has_started_, true)) apply_on_nodes();
    if (returned_rows_ && returned_rows_->get_row_count() > 0) return returned_rows_->fetch_row();
    return needs_host() ? ExecProcNode(&host_node_->ps) : nullptr;
  }

  void leave_to_host() {
    if (!std::exchange(has_started_, true)) rollback_reason_ = "the caller limits the row count";
  }

  void release() {
    foreach_ptr(PlanState, scan, root_->custom_ps) ExecEndNode(scan);
    ExecEndNode(&host_node_->ps);
    if (returned_rows_) returned_rows_->release();
    if (proposed_rows_) proposed_rows_->release();
  }

  void explain_result(ExplainState* explain) const {
    static_assert(CMD_UPDATE == 2 && CMD_INSERT == 3 && CMD_DELETE == 4 && CMD_MERGE == 5);
    constexpr const char* kNames[] = {"Update", "Insert", "Delete", "Merge"};
    ExplainPropertyText("Operation", kNames[host_node_->operation - CMD_UPDATE], explain);
    ExplainPropertyText("Relation Name",
                        RelationGetRelationName(host_node_->rootResultRelInfo->ri_RelationDesc),
                        explain);
    // The host prints the children next, and its own plan matters only after a conflict.
    innerPlanState(root_) = explain->verbose || needs_host() ? &host_node_->ps : nullptr;
    if (!explain->analyze) return;
    ExplainPropertyUInteger("Rows Changed on Data Nodes", nullptr, changed_row_count_, explain);
    ExplainPropertyUInteger("Rows Deferred to Coordinator", nullptr, deferred_row_count_, explain);
    if (rollback_reason_ != nullptr) {
      ExplainPropertyText("Repeated on Coordinator", rollback_reason_, explain);
    }
  }

 private:
  void add_table(const ResultRelInfo& relation, int flags) {
    EState* executor = root_->ss.ps.state;
    const auto* plan = as<CustomScan>(root_->ss.ps.plan);
    int position = 0;
    foreach_int(index, as<ModifyTable>(host_node_->ps.plan)->resultRelations) {
      if (std::cmp_equal(index, relation.ri_RangeTableIndex))
        position = foreach_current_index(index);
    }
    auto table = std::make_unique<ModifiedTable>();
    table->range_table_index = relation.ri_RangeTableIndex;
    table->input = {executor, host_node_->operation, relation.ri_RelationDesc,
                    ChangeLayout::decode_fields(get_field<List>(plan->custom_private, position)),
                    returned_rows_ ? &*returned_rows_ : nullptr};
    if (table->input.layout.is_upsert) {
      std::vector<int> indexes;
      for (const ColumnSchema& column : describe_table(relation.ri_RelationDesc)->schema.columns) {
        indexes.push_back(column.column_number - 1);
      }
      table->input.proposed_rows =
          &proposed_rows_.emplace(executor, host_source_->ps_ResultTupleDesc, indexes);
    }
    call_host([&] {
      table->change_scan =
          ExecInitNode(get_field<Plan>(plan->custom_plans, position), executor, flags);
      root_->custom_ps = lappend(root_->custom_ps, table->change_scan);
    });
    tables_[RelationGetRelid(relation.ri_RelationDesc)] = table.get();
    EngineScan* scan = find_engine_scan(table->change_scan);
    scan->set_destination(std::move(table));
  }

  [[nodiscard]] bool needs_host() const {
    return rollback_reason_ != nullptr || deferred_row_count_ > 0;
  }

  // The host locks tables in the order of their OIDs. After a rollback, the later tables are left
  // to it too, so that it never waits while the statement holds their rows.
  void apply_on_nodes() {
    for (const auto& [relation_oid, table] : tables_) {
      const uint64_t returned_count = returned_rows_ ? returned_rows_->get_row_count() : 0;
      ExecProcNode(table->change_scan);
      changed_row_count_ += table->result.row_count;
      deferred_row_count_ += table->result.deferred_locators.size();
      if (table->is_applied) continue;
      rollback_reason_ = table->result.rollback_reason;
      if (returned_rows_) returned_rows_->truncate_rows(returned_count);
      break;
    }
    root_->ss.ps.state->es_processed += changed_row_count_;
    if (!needs_host()) return;
    if (tables_.begin()->second->is_applied) restrict_host_source();
    install_modification_prefetch(&host_node_->ps);
  }

  // The host's plan has the statement's snapshot and command id, so it sees none of the changes.
  void restrict_host_source() {
    call_cpp([this] { restricted_sources[host_source_] = this; });
    read_host_source_ = host_source_->ExecProcNodeReal;
    ExecSetExecProcNode(host_source_, [](PlanState* node) {
      return restricted_sources[node]->fetch_remaining_row();
    });
    if (proposed_rows_) return;
    source_filter_ = make_source_filter();
    restrict_scans(host_source_, this);
  }

  // Returns the condition on the target's row locator that the deferred rows meet, if there is one.
  [[nodiscard]] Node* make_source_filter() const {
    const ModifiedTable& table = *tables_.begin()->second;
    const std::vector<int64_t>& locators = table.result.deferred_locators;
    if (host_node_->rootResultRelInfo != host_node_->resultRelInfo ||
        locators.size() > kMaxFilterLocatorCount) {
      return nullptr;
    }
    return make_locator_filter(static_cast<int>(table.range_table_index), locators);
  }

  static bool restrict_scans(PlanState* node, void* context) {
    EngineScan* scan = find_engine_scan(node);
    if (scan == nullptr) return planstate_tree_walker_impl(node, restrict_scans, context);
    const auto& self = *as<Modification>(context);
    if (self.source_filter_ != nullptr) {
      call_cpp([&] { scan->restrict_reduction(self.source_filter_); });
    }
    for (const auto& [relation_oid, table] : self.tables_) {
      const std::vector<int64_t>& locators = table->result.deferred_locators;
      if (table->range_table_index != as<Scan>(node->plan)->scanrelid || !table->is_applied ||
          locators.size() > kMaxFilterLocatorCount) {
        continue;
      }
      call_cpp([&] {
        scan->restrict_to_rows(locators.empty() ? std::vector{kInvalidRowId} : locators);
      });
    }
    return false;
  }

  bool is_remaining(TupleTableSlot* row) const {
    bool is_null = false;
    const Datum ctid = slot_getattr(row, host_node_->resultRelInfo->ri_RowIdAttNo, &is_null);
    // The nodes have inserted the rows without a match.
    if (is_null) return false;
    auto entry = tables_.begin();
    if (const int column = host_node_->mt_resultOidAttno; column != InvalidAttrNumber) {
      entry = tables_.find(DatumGetObjectId(slot_getattr(row, column, &is_null)));
    }
    return entry == tables_.end() || !entry->second->is_applied ||
           std::ranges::binary_search(entry->second->result.deferred_locators,
                                      get_row_locator(*DatumGetItemPointer(ctid)));
  }

  TupleTableSlot* fetch_remaining_row() {
    if (proposed_rows_) return proposed_rows_->fetch_row();
    TupleTableSlot* row = read_host_source_(host_source_);
    while (!TupIsNull(row) && !is_remaining(row)) row = read_host_source_(host_source_);
    return row;
  }

  CustomScanState* root_;
  ModifyTableState* host_node_;
  PlanState* host_source_;
  ExecProcNodeMtd read_host_source_ = nullptr;
  // Each is owned by its change scan.
  std::map<Oid, ModifiedTable*> tables_;
  std::optional<RowStore> returned_rows_;
  std::optional<RowStore> proposed_rows_;
  Node* source_filter_ = nullptr;
  bool has_started_ = false;
  uint64_t changed_row_count_ = 0;
  uint64_t deferred_row_count_ = 0;
  const char* rollback_reason_ = nullptr;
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

void apply_row_limit(PlanState* root) {
  if (IsA(root, CustomScanState) && as<CustomScanState>(root)->methods == &kExecutorMethods) {
    get_modification(as<CustomScanState>(root)).leave_to_host();
  }
}

}  // namespace mpp
