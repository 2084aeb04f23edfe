#include "planner/exchange_forwarding.h"

#include "planner/cached_broadcasts.h"
#include "planner/exchange_limits.h"
#include "planner/plan_tree.h"

namespace mpp {
namespace {

bool is_between_nodes(const ExchangeOperator& exchange) {
  return exchange.senders.front() != kCoordinatorIndex &&
         exchange.receivers.front() != kCoordinatorIndex;
}

void visit_exchanges(QueryPlan& plan, absl::FunctionRef<void(PlanNode&, ExchangeOperator&)> visit) {
  visit_roots(plan, [&](PlanNode& root) {
    visit_plan(root, [&](PlanNode& node) {
      if (auto* exchange = get_operator<ExchangeOperator>(node)) visit(node, *exchange);
    });
  });
}

// A consolidation routes each row by its sender, so its slice returns to all nodes.
void remove_consolidations(QueryPlan& plan) {
  std::vector<NodeIndex> groups;
  visit_exchanges(plan, [&](PlanNode& node, const ExchangeOperator& exchange) {
    if (exchange.kind != ExchangeKind::kConsolidate) return;
    groups.push_back(exchange.receivers.front());
    node = PlanNode(std::move(node.children[0]));
  });
  visit_exchanges(plan, [&](PlanNode& /*node*/, ExchangeOperator& exchange) {
    if (contains(groups, exchange.senders.front())) exchange.senders = {kShardNodes};
    if (contains(groups, exchange.receivers.front())) exchange.receivers = {kShardNodes};
  });
}

}  // namespace

bool has_node_exchange(const QueryPlan& plan) {
  bool result = false;
  visit_roots(plan, [&](const PlanNode& root) {
    visit_plan(root, [&](const PlanNode& node) {
      const auto* exchange = std::get_if<ExchangeOperator>(&node.operation);
      result |= exchange != nullptr && is_between_nodes(*exchange);
    });
  });
  return result;
}

void forward_exchanges_through_session(QueryPlan& plan) {
  remove_consolidations(plan);
  remove_broadcast_caching(plan);
  remove_row_limits(plan);
  visit_exchanges(plan, [](PlanNode& node, ExchangeOperator& exchange) {
    // The rows of these keys would stay on their sender. Both inputs of the join hash them instead.
    exchange.frequent_key_hashes.clear();
    exchange.are_frequent_rows_copied = false;
    if (!is_between_nodes(exchange)) return;
    PlanNode& input = node.children[0];
    std::vector<ColumnId> columns = input.output_columns;
    ExchangeOperator gather{.senders = std::exchange(exchange.senders, {kCoordinatorIndex}),
                            .receivers = {kCoordinatorIndex}};
    input = make_node(std::move(gather), std::move(input));
    input.output_columns = std::move(columns);
  });
  uint32_t next_id = 0;
  visit_roots(plan, [&](PlanNode& root) {
    visit_plan(root, [&](PlanNode& node) { node.id = next_id++; });
  });
}

}  // namespace mpp
