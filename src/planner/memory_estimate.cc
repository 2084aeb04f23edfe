#include "planner/memory_estimate.h"

#include <algorithm>

#include "planner/node_placeholders.h"

namespace mpp {
namespace {

constexpr double kColumnBytes = 12;

// Returns the fraction of a slice's rows that one data node holds.
double get_share(const QueryPlan& plan, const std::vector<NodeIndex>& processes) {
  return processes[0] == kCoordinatorIndex ? 0 : 1.0 / count_processes(plan, processes);
}

// `share` is the fraction of the node's estimated rows that one data node holds.
double estimate_held_bytes(const QueryPlan& plan, const PlanNode& node, double share) {
  constexpr double kHashEntryBytes = 16;
  constexpr double kStreamBytes = 32 << 10;
  const auto estimate_table_bytes = [&](const PlanNode& rows) {
    const auto* exchange = std::get_if<ExchangeOperator>(&rows.operation);
    if (exchange != nullptr && exchange->caching == BroadcastCaching::kRead) return 0.0;
    const bool is_copied = exchange != nullptr && exchange->kind == ExchangeKind::kBroadcast;
    return rows.estimated_row_count * (is_copied && share > 0 ? 1 : share) *
           (kHashEntryBytes + kColumnBytes * static_cast<double>(rows.output_columns.size()));
  };
  double byte_count = 0;
  if (const auto* exchange = std::get_if<ExchangeOperator>(&node.operation)) {
    const double sender_count = count_processes(plan, exchange->senders);
    byte_count = share > 0 ? kStreamBytes * sender_count : 0;
    share = get_share(plan, exchange->senders);
  } else if (std::holds_alternative<JoinOperator>(node.operation)) {
    byte_count = estimate_table_bytes(node.children[1]);
  } else if (std::holds_alternative<AggregateOperator>(node.operation) ||
             std::holds_alternative<SortOperator>(node.operation) ||
             std::holds_alternative<WindowOperator>(node.operation)) {
    byte_count = estimate_table_bytes(node);
  }
  for (const PlanNode& child : node.children) byte_count += estimate_held_bytes(plan, child, share);
  return byte_count;
}

}  // namespace

size_t estimate_node_memory(const QueryPlan& plan) {
  double byte_count = estimate_held_bytes(plan, plan.root, 0);
  for (const auto& [root, processes] : plan.shared_plans) {
    const double share = get_share(plan, processes);
    byte_count += estimate_held_bytes(plan, root, share) +
                  root.estimated_row_count * share * kColumnBytes *
                      static_cast<double>(root.output_columns.size());
  }
  return static_cast<size_t>(std::min(byte_count, 1e15));
}

}  // namespace mpp
