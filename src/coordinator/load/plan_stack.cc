#include "coordinator/load/plan_stack.h"

#include <algorithm>
#include <utility>

#include "planner/plan_tree.h"

namespace mpp {
namespace {

uint32_t find_max_id(const PlanNode& node) {
  uint32_t id = node.id;
  for (const PlanNode& child : node.children) id = std::max(id, find_max_id(child));
  return id;
}

bool can_run_on_nodes(const Operator& operation) {
  if (const auto* project = std::get_if<ProjectOperator>(&operation)) {
    return std::ranges::none_of(project->expressions, has_coordinator_call,
                                &NamedExpression::expression);
  }
  const auto* filter = std::get_if<FilterOperator>(&operation);
  return filter != nullptr && std::ranges::none_of(filter->filters, has_coordinator_call);
}

}  // namespace

std::optional<std::vector<NodeIndex>> remove_gather(PlanNode& node) {
  const auto* sort = std::get_if<SortOperator>(&node.operation);
  std::optional<std::vector<NodeIndex>> senders;
  if (const auto* exchange = std::get_if<ExchangeOperator>(&node.operation)) {
    senders = exchange->senders;
    PlanNode& input = node.children[0];
    if (!exchange->merge_keys.empty() && !std::get<SortOperator>(input.operation).row_limit) {
      input = PlanNode(std::move(input.children[0]));
    }
  } else if (can_run_on_nodes(node.operation) || (sort != nullptr && !sort->row_limit)) {
    senders = remove_gather(node.children[0]);
  }
  if (senders && !can_run_on_nodes(node.operation)) node = PlanNode(std::move(node.children[0]));
  return senders;
}

PlanStack::PlanStack(QueryPlan& plan, PlanNode input, std::vector<NodeIndex> nodes)
    : plan_(plan), top_(std::move(input)), nodes_(std::move(nodes)), last_id_(find_max_id(top_)) {}

void PlanStack::add_operator(Operator operation, std::vector<ColumnId> output_columns) {
  PlanNode parent{std::move(operation), {}, std::move(output_columns), ++last_id_};
  parent.estimated_row_count = parent.output_columns.empty() ? 0 : top_.estimated_row_count;
  parent.children.push_back(std::move(top_));
  top_ = std::move(parent);
}

void PlanStack::add_exchange(ExchangeOperator exchange, std::vector<ColumnId> output_columns) {
  exchange.senders = std::exchange(nodes_, exchange.receivers);
  add_operator(std::move(exchange), std::move(output_columns));
}

// In a plan that writes, kAnyNode stands for that leader.
void PlanStack::send_to_replicated_leader(std::vector<ColumnId> output_columns) {
  if (nodes_ != std::vector{kAnyNode})
    add_exchange({.receivers = {kAnyNode}}, std::move(output_columns));
}

void PlanStack::finish_with_write(WriteOperator write) {
  add_operator(std::move(write), {});
  add_exchange({.receivers = {kCoordinatorIndex}}, {});
  plan_.root = std::move(top_);
}

}  // namespace mpp
