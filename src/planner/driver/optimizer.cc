#include "planner/driver/optimizer.h"

#include "planner/aggregate_lowering.h"
#include "planner/column_pruning.h"
#include "planner/common_subplans.h"
#include "planner/coordinator_reduction.h"
#include "planner/derived/copies/copy_attachment.h"
#include "planner/derived/copies/copy_choice.h"
#include "planner/derived/matching/view_matching.h"
#include "planner/distinct_branches.h"
#include "planner/eager_aggregation.h"
#include "planner/exchange_limits.h"
#include "planner/filter_pushdown.h"
#include "planner/group_joins.h"
#include "planner/group_pruning.h"
#include "planner/join_removal.h"
#include "planner/physical_planner.h"
#include "planner/plan_tree.h"
#include "planner/scan_distribution.h"
#include "planner/shared_plans.h"
#include "planner/slice_consolidation.h"

namespace mpp {
namespace {

std::vector<ColumnId> remove_duplicates(const std::vector<ColumnId>& columns) {
  std::vector<ColumnId> unique_columns;
  for (const ColumnId column_id : columns) append_unique(unique_columns, column_id);
  return unique_columns;
}

void assign_node_ids(PlanNode& node, uint32_t& next_id) {
  node.id = next_id++;
  for (PlanNode& child : node.children) assign_node_ids(child, next_id);
}

// Lets a repartition send its rows in key order if it has few columns. That shortens the encoding
// of only the key column, while permuting the rows takes time for every column.
void order_narrow_rows(PlanNode& node) {
  constexpr size_t kMaxColumnCount = 6;
  auto* exchange = get_operator<ExchangeOperator>(node);
  if (exchange == nullptr || exchange->kind != ExchangeKind::kRepartition) return;
  exchange->orders_sent_rows = node.output_columns.size() <= kMaxColumnCount;
}

// Makes the root emit `expected`, given that it emits their equivalents `actual`.
PlanNode restore_output_columns(const QueryPlan& plan, PlanNode root,
                                const std::vector<ColumnId>& expected,
                                const std::vector<ColumnId>& actual) {
  if (root.output_columns == expected) return root;
  ProjectOperator project;
  for (size_t index = 0; index < expected.size(); ++index) {
    if (expected[index] != actual[index] && std::ranges::count(project.expressions, expected[index],
                                                               &NamedExpression::column_id) == 0) {
      project.expressions.push_back({expected[index], make_column(plan, actual[index])});
    }
  }
  root = make_node(std::move(project), std::move(root));
  root.output_columns = expected;
  return root;
}

// Applies the logical rewrites. Returns the columns that are now equivalent to the root's output.
std::vector<ColumnId> rewrite_tree(QueryPlan& plan, PlanNode& root, OptimizerInput& input,
                                   const DerivedCandidates& candidates,
                                   DerivedTableReport& report) {
  std::vector<ColumnId> columns = root.output_columns;
  // A view may store all distinct arguments together.
  if (input.allows_distinct_branches && candidates.views.empty())
    branch_distinct_aggregates(plan, root, input);
  lower_aggregates(plan, root);
  columns = remove_column_aliases(root, std::move(columns));
  root = push_down_filters(plan, std::move(root));
  if (match_views(plan, root, input, candidates, report)) {
    columns = remove_column_aliases(root, std::move(columns));
  }
  aggregate_below_coordinator(plan, root);
  aggregate_before_joins(plan, root, input);
  return columns;
}

}  // namespace

void TableInfo::apply_version_range(const VersionRange& versions) {
  // A guess. If it is too low, the row limits of the exchanges restart the query.
  constexpr double kChangedFraction = 0.01;
  constexpr double kMinChangedRowCount = 1000;
  // A key may be newer than the rows, and an update changes two rows with the same key.
  if (versions.to_snapshot) past_keys = std::exchange(unique_keys, {});
  if (!versions.from_snapshot) return;
  unique_keys.clear();
  past_keys.clear();
  column_statistics.clear();
  row_count *= kChangedFraction;
  if (versions.log_selection) row_count = static_cast<double>(versions.log_selection->row_count);
  row_count = std::max(row_count, kMinChangedRowCount);
}

QueryPlan optimize_plan(QueryPlan plan, OptimizerInput input, const DerivedCandidates& candidates,
                        DerivedTableReport& report) {
  plan.node_count = input.node_count;
  const std::vector<ColumnId> expected_columns = plan.root.output_columns;
  const std::vector<ColumnId> columns = rewrite_tree(plan, plan.root, input, candidates, report);
  // The binder's shared plans scan only earlier ones.
  for (auto index = static_cast<uint32_t>(plan.shared_plans.size()); index-- > 0;) {
    restrict_shared_plan(plan, index);
    SharedPlan& shared = plan.shared_plans[index];
    const std::vector<ColumnId> shared_columns = shared.root.output_columns;
    const std::vector<ColumnId> equivalents =
        rewrite_tree(plan, shared.root, input, candidates, report);
    shared.root.output_columns = equivalents;
    shared.root = restore_output_columns(plan, std::move(shared.root), shared_columns, equivalents);
  }
  share_common_subplans(plan, input);
  prune_plan(plan, remove_duplicates(columns));
  remove_unused_joins(plan, input);
  if (prune_limited_groups(plan, input)) prune_plan(plan, remove_duplicates(columns));
  // A cache miss restarts the query, so cached broadcasts are used only if a restart is possible
  // before the first row of the result.
  if (!input.options.can_restart || input.options.avoids_broadcasts ||
      has_streaming_append(plan.root)) {
    input.options.broadcast_history = nullptr;
  }
  const std::vector<CopyRead> copy_reads = choose_copies(plan, input, candidates, report);
  plan.root = distribute_plan(plan, std::move(plan.root), input);
  prune_plan(plan, remove_duplicates(columns));
  distribute_shared_plans(plan);
  plan.root = restore_output_columns(plan, std::move(plan.root), expected_columns, columns);
  visit_roots(plan, [&](PlanNode& root) {
    consolidate_slices(plan, root, input);
    if (input.are_sent_bytes_costly) visit_plan(root, order_narrow_rows);
  });
  finish_row_limits(plan, input);
  plan_group_joins(plan, input);
  attach_copies(plan, input, copy_reads, report);
  restrict_plan_to_key_shards(plan, input);
  uint32_t next_id = 0;
  visit_roots(plan, [&](PlanNode& root) { assign_node_ids(root, next_id); });
  return plan;
}

}  // namespace mpp
