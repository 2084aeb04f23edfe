#include "coordinator/modify/modify_scan.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <numeric>

#include "coordinator/modify/change_plan.h"
#include "coordinator/modify/node_attempt.h"
#include "coordinator/query/executor/engine_scan.h"
#include "coordinator/table/row_prefetch.h"
#include "coordinator/table/table_descriptor.h"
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

class ChangeDestination final : public RowDestination {
 public:
  ChangeDestination(const AttemptInput& input, AttemptResult& result)
      : input_(input), result_(result) {}

  bool redirect_plan(QueryPlan& plan) override {
    set_change_root(plan, input_.target, input_.layout);
    return true;
  }

  std::vector<OperatorStatistics> run_plan(QueryPlan plan, std::vector<ExternalSource> sources,
                                           bool is_analyzed) override {
    result_ = attempt_on_nodes(input_, std::move(plan), std::move(sources), is_analyzed);
    return std::move(result_.statistics);
  }

 private:
  const AttemptInput& input_;
  AttemptResult& result_;
};

// The methods other than the constructor are host code.
class Modification {
 public:
  explicit Modification(PlanState* root)
      : change_scan_(outerPlanState(root)),
        host_node_(as<ModifyTableState>(innerPlanState(root))),
        host_source_(outerPlanState(host_node_)),
        input_{root->state, host_node_->operation, host_node_->resultRelInfo->ri_RelationDesc,
               ChangeLayout::decode_fields(as<CustomScan>(root->plan)->custom_private)} {
    if (root->plan->targetlist != NIL) {
      std::vector<int> indexes(list_length(root->plan->targetlist));
      std::iota(indexes.begin(), indexes.end(), 0);
      input_.returned_rows =
          &returned_rows_.emplace(root->state, root->ps_ResultTupleDesc, indexes);
    }
    if (input_.layout.is_upsert) {
      std::vector<int> indexes;
      for (const ColumnSchema& column : describe_table(input_.target)->schema.columns) {
        indexes.push_back(column.column_number - 1);
      }
      input_.proposed_rows =
          &proposed_rows_.emplace(root->state, host_source_->ps_ResultTupleDesc, indexes);
    }
    find_engine_scan(change_scan_)
        ->set_destination(std::make_unique<ChangeDestination>(input_, result_));
  }
  Modification(const Modification&) = delete;
  ~Modification() { restricted_sources.erase(host_source_); }

  TupleTableSlot* fetch_row() {
    if (!std::exchange(has_started_, true)) apply_on_nodes();
    if (returned_rows_ && result_.rollback_reason == nullptr) {
      if (TupleTableSlot* row = returned_rows_->fetch_row(); !TupIsNull(row)) return row;
    }
    return needs_host() ? ExecProcNode(&host_node_->ps) : nullptr;
  }

  void release() {
    ExecEndNode(change_scan_);
    ExecEndNode(&host_node_->ps);
    if (returned_rows_) returned_rows_->release();
    if (proposed_rows_) proposed_rows_->release();
  }

  void explain_result(PlanState* root, ExplainState* explain) const {
    const CmdType command = input_.command;
    ExplainPropertyText("Operation",
                        command == CMD_INSERT   ? "Insert"
                        : command == CMD_UPDATE ? "Update"
                        : command == CMD_DELETE ? "Delete"
                                                : "Merge",
                        explain);
    ExplainPropertyText("Relation Name", RelationGetRelationName(input_.target), explain);
    // The host prints the children next, and its own plan matters only after a conflict.
    innerPlanState(root) = explain->verbose || needs_host() ? &host_node_->ps : nullptr;
    if (!explain->analyze) return;
    ExplainPropertyUInteger("Rows Changed on Data Nodes", nullptr, result_.row_count, explain);
    ExplainPropertyUInteger("Rows Deferred to Coordinator", nullptr,
                            result_.deferred_locators.size(), explain);
    if (result_.rollback_reason != nullptr) {
      ExplainPropertyText("Repeated on Coordinator", result_.rollback_reason, explain);
    }
  }

 private:
  [[nodiscard]] bool needs_host() const {
    return result_.rollback_reason != nullptr || !result_.deferred_locators.empty();
  }

  void apply_on_nodes() {
    ExecProcNode(change_scan_);
    input_.executor->es_processed += result_.row_count;
    if (!needs_host()) return;
    if (result_.rollback_reason == nullptr) restrict_host_source();
    install_modification_prefetch(&host_node_->ps);
  }

  // The host's plan has the statement's snapshot and command id, so it sees none of the changes.
  void restrict_host_source() {
    call_cpp([this] { restricted_sources[host_source_] = this; });
    read_host_source_ = host_source_->ExecProcNodeReal;
    ExecSetExecProcNode(host_source_, [](PlanState* node) {
      return restricted_sources[node]->fetch_deferred_row();
    });
    if (!proposed_rows_ && result_.deferred_locators.size() <= kMaxFilterLocatorCount) {
      restrict_target_scan(host_source_, this);
    }
  }

  static bool restrict_target_scan(PlanState* node, void* context) {
    const auto& self = *as<Modification>(context);
    EngineScan* scan = find_engine_scan(node);
    if (scan == nullptr ||
        as<Scan>(node->plan)->scanrelid != self.host_node_->resultRelInfo->ri_RangeTableIndex) {
      return planstate_tree_walker_impl(node, restrict_target_scan, context);
    }
    call_cpp([&] { scan->restrict_to_rows(self.result_.deferred_locators); });
    return true;
  }

  TupleTableSlot* fetch_deferred_row() {
    if (proposed_rows_) return proposed_rows_->fetch_row();
    while (true) {
      TupleTableSlot* row = read_host_source_(host_source_);
      if (TupIsNull(row)) return row;
      bool is_null = false;
      const Datum ctid = slot_getattr(row, host_node_->resultRelInfo->ri_RowIdAttNo, &is_null);
      if (!is_null && std::ranges::binary_search(result_.deferred_locators,
                                                 get_row_locator(*DatumGetItemPointer(ctid)))) {
        return row;
      }
    }
  }

  PlanState* change_scan_;
  ModifyTableState* host_node_;
  PlanState* host_source_;
  ExecProcNodeMtd read_host_source_ = nullptr;
  std::optional<RowStore> returned_rows_;
  std::optional<RowStore> proposed_rows_;
  AttemptInput input_;
  AttemptResult result_;
  bool has_started_ = false;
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
  outerPlanState(root) = ExecInitNode(outerPlan(root->plan), executor, flags);
  innerPlanState(root) = ExecInitNode(innerPlan(root->plan), executor, flags);
  // The rows come in the slots of either child.
  root->resultopsfixed = false;
  as<ModifyScanState>(node)->modification =
      call_cpp([&] { return make_in_context<Modification>(executor->es_query_cxt, root); });
}

constexpr CustomExecMethods kExecutorMethods{
    .CustomName = "MppModify",
    .BeginCustomScan = begin_modification,
    .ExecCustomScan = [](CustomScanState* node) { return get_modification(node).fetch_row(); },
    .EndCustomScan = [](CustomScanState* node) { get_modification(node).release(); },
    .ReScanCustomScan = [](CustomScanState*) { elog(ERROR, "MppModify cannot be rescanned"); },
    .ExplainCustomScan =
        [](CustomScanState* node, List* /*ancestors*/, ExplainState* explain) {
          get_modification(node).explain_result(&node->ss.ps, explain);
        }};

Node* create_scan_state(CustomScan* /*plan*/) {
  auto* state = palloc0_object(ModifyScanState);
  NodeSetTag(state, T_CustomScanState);
  state->base.methods = &kExecutorMethods;
  return as_node(state);
}

}  // namespace

const CustomScanMethods kModifyScanMethods{"MppModify", create_scan_state};

}  // namespace mpp
