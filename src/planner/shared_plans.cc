#include "planner/shared_plans.h"

#include "planner/column_pruning.h"
#include "planner/plan_tree.h"

namespace mpp {
namespace {

void visit_shared_scans(PlanNode& root, absl::FunctionRef<void(SharedScanOperator&)> visit) {
  visit_plan(root, [&](PlanNode& node) {
    if (auto* scan = get_operator<SharedScanOperator>(node)) visit(*scan);
  });
}

void add_scanning_processes(QueryPlan& plan, PlanNode& node,
                            const std::vector<NodeIndex>& processes) {
  if (const auto* scan = get_operator<SharedScanOperator>(node)) {
    for (const NodeIndex process : processes) {
      append_unique(plan.shared_plans[scan->plan_index].processes, process);
    }
  }
  const auto* exchange = get_operator<ExchangeOperator>(node);
  for (PlanNode& child : node.children) {
    add_scanning_processes(plan, child, exchange != nullptr ? exchange->senders : processes);
  }
}

}  // namespace

Subplan describe_shared_scan(SharedScanOperator scan, const Subplan& shared,
                             CardinalityEstimator& estimator) {
  absl::flat_hash_map<ColumnId, ColumnId> own_columns;
  for (size_t index = 0; index < scan.columns.size(); ++index) {
    own_columns[scan.source_columns[index]] = scan.columns[index];
    const ColumnEstimate estimate = estimator.get_column(scan.source_columns[index]);
    estimator.get_column(scan.columns[index]) = estimate;
  }
  // Drops the columns that the scan does not read, and returns their count.
  const auto rename_columns = [&](auto& columns) {
    const auto unread =
        std::ranges::remove_if(columns, [&](ColumnId id) { return !own_columns.contains(id); });
    const size_t unread_count = unread.size();
    columns.erase(unread.begin(), unread.end());
    for (ColumnId& column_id : columns) column_id = own_columns.at(column_id);
    return unread_count;
  };
  Subplan subplan = shared;
  subplan.node.operation = std::move(scan);
  auto& hash_keys = subplan.distribution.hash_keys;
  for (ColumnList& equal_columns : hash_keys) rename_columns(equal_columns);
  if (std::ranges::any_of(hash_keys, &ColumnList::empty)) hash_keys.clear();
  for (std::vector<ColumnId>& key : std::exchange(subplan.unique_keys, {})) {
    if (rename_columns(key) == 0) subplan.unique_keys.push_back(std::move(key));
  }
  return subplan;
}

void order_shared_plans(QueryPlan& plan) {
  std::vector<SharedPlan> unordered = std::exchange(plan.shared_plans, {});
  std::vector<std::optional<uint32_t>> new_indexes(unordered.size());
  const auto add_dependencies = [&](const auto& self, PlanNode& root) -> void {
    visit_shared_scans(root, [&](SharedScanOperator& scan) {
      std::optional<uint32_t>& new_index = new_indexes.at(scan.plan_index);
      if (!new_index) {
        self(self, unordered[scan.plan_index].root);
        new_index = plan.shared_plans.size();
        plan.shared_plans.push_back(std::move(unordered[scan.plan_index]));
      }
      scan.plan_index = *new_index;
    });
  };
  add_dependencies(add_dependencies, plan.root);
}

void prune_plan(QueryPlan& plan, std::vector<ColumnId> output_columns) {
  prune_columns(plan.root, std::move(output_columns));
  if (plan.shared_plans.empty()) return;
  order_shared_plans(plan);
  std::vector<std::vector<ColumnId>> read_columns(plan.shared_plans.size());
  const auto add_read_columns = [&](SharedScanOperator& scan) {
    for (const ColumnId column_id : scan.source_columns) {
      append_unique(read_columns[scan.plan_index], column_id);
    }
  };
  visit_shared_scans(plan.root, add_read_columns);
  for (size_t index = plan.shared_plans.size(); index-- > 0;) {
    prune_columns(plan.shared_plans[index].root, std::move(read_columns[index]));
    visit_shared_scans(plan.shared_plans[index].root, add_read_columns);
  }
  order_shared_plans(plan);
}

void distribute_shared_plans(QueryPlan& plan) {
  if (plan.shared_plans.empty()) return;
  add_scanning_processes(plan, plan.root, {kCoordinatorIndex});
  for (size_t index = plan.shared_plans.size(); index-- > 0;) {
    SharedPlan& shared = plan.shared_plans[index];
    std::ranges::sort(shared.processes);
    assign_receivers(shared.root, shared.processes);
    add_scanning_processes(plan, shared.root, shared.processes);
  }
}

}  // namespace mpp
