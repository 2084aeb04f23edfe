#include "planner/slice_consolidation.h"

#include <cmath>

#include "planner/distribution.h"
#include "planner/exchange_limits.h"
#include "planner/node_placeholders.h"
#include "planner/plan_tree.h"

namespace mpp {
namespace {

// These two bound a node's excess load if the rows are underestimated.
constexpr uint32_t kMaxNodesPerProcess = 8;
constexpr uint32_t kMinProcessCount = 4;
// The fewest processes handle this many rows in about 100 ms, so a restart could save little.
constexpr double kMinRowLimit = 1e7;
// Allows for the queries that start while this one runs.
constexpr double kMinRunningQueryCount = 4;
// Nanoseconds.
constexpr double kOperatorRowCost = 10;
constexpr double kEncodedColumnBytes = 2;
// A scan's rows are moved only if the saved messages cost this many times as much.
constexpr double kMinSavingFactor = 2;

double estimate_transfer_cost(const PlanNode& node) {
  return CostModel::get_transfer_cost(
      {node.estimated_row_count,
       kEncodedColumnBytes * static_cast<double>(node.output_columns.size())});
}

// What a slice that runs on all data nodes reads, and its cost on all of them together.
class SliceProfile {
 public:
  SliceProfile(PlanNode& root, const OptimizerInput& input) : input_(input) { add_node(root, 1); }

  // Returns 0 if the slice should stay on all nodes.
  [[nodiscard]] uint32_t choose_process_count() const {
    if (!is_movable_ || repartition_count_ == 0) return 0;
    if (const uint32_t count = input_.consolidated_node_count)
      return count < input_.node_count ? count : 0;
    if (input_.options.avoids_gathers) return 0;
    const double node_count = input_.node_count;
    const double stream_cost = CostModel::kStreamCost * repartition_count_;
    // Minimizes the total wait: this query's for work / k, and each running query's for k streams.
    const double best_count =
        std::sqrt(work_ / (stream_cost * (kMinRunningQueryCount + input_.running_query_count)));
    const double count = std::ceil(
        std::max({best_count, node_count / kMaxNodesPerProcess, double{kMinProcessCount}}));
    const bool is_cheaper =
        2 * count < node_count &&
        kMinSavingFactor * scan_transfer_cost_ / node_count < (node_count - count) * stream_cost;
    return is_cheaper ? static_cast<uint32_t>(count) : 0;
  }

  void move_inputs(NodeIndex group) const {
    for (PlanNode* node : exchanges_) {
      auto* exchange = get_operator<ExchangeOperator>(*node);
      exchange->receivers = {group};
      if (exchange->kind == ExchangeKind::kRepartition) propose_row_limit(*node, kMinRowLimit);
    }
    for (PlanNode* scan : partitioned_scans_) {
      std::vector<ColumnId> columns = scan->output_columns;
      *scan = make_node(ExchangeOperator{ExchangeKind::kConsolidate, {}, {kShardNodes}, {group}},
                        std::move(*scan));
      scan->output_columns = std::move(columns);
    }
  }

 private:
  // Remote filters leave `fraction` of the node's estimated rows.
  void add_node(PlanNode& node, double fraction) {
    if (auto* exchange = get_operator<ExchangeOperator>(node)) {
      exchanges_.push_back(&node);
      // Every node must get, or already has, the rows of a cached broadcast.
      if (exchange->caching != BroadcastCaching::kNone) is_movable_ = false;
      if (exchange->kind != ExchangeKind::kRepartition) return;
      if (exchange->senders.front() == kShardNodes) ++repartition_count_;
      work_ += fraction *
               (estimate_transfer_cost(node) / 2 + kOperatorRowCost * node.estimated_row_count);
      return;
    }
    if (const auto* scan = get_operator<ScanOperator>(node)) {
      // The copy of a replicated table is not replicated.
      if (scan->is_replicated) return;
      partitioned_scans_.push_back(&node);
      scan_transfer_cost_ += estimate_transfer_cost(node);
    } else if (node.children.empty() && get_operator<ValuesOperator>(node) == nullptr) {
      is_movable_ = false;
    }
    work_ += fraction * kOperatorRowCost * node.estimated_row_count;
    for (PlanNode& child : node.children) {
      const bool is_probe = get_operator<JoinOperator>(node) && &child == &node.children.front();
      add_node(child, is_probe ? fraction * std::min(1.0, node.estimated_row_count /
                                                              child.estimated_row_count)
                               : fraction);
    }
  }

  const OptimizerInput& input_;
  std::vector<PlanNode*> exchanges_;
  std::vector<PlanNode*> partitioned_scans_;
  uint32_t repartition_count_ = 0;
  double work_ = 0;
  double scan_transfer_cost_ = 0;
  bool is_movable_ = true;
};

}  // namespace

void consolidate_slices(QueryPlan& plan, PlanNode& node, const OptimizerInput& input) {
  auto* exchange = get_operator<ExchangeOperator>(node);
  if (exchange != nullptr && exchange->senders.front() == kShardNodes) {
    const SliceProfile slice(node.children[0], input);
    if (const uint32_t process_count = slice.choose_process_count()) {
      const NodeIndex group = add_node_group(plan, {.node_count = process_count});
      slice.move_inputs(group);
      exchange->senders = {group};
    }
  }
  for (PlanNode& child : node.children) consolidate_slices(plan, child, input);
}

}  // namespace mpp
