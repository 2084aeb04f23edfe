#include "planner/node_placeholders.h"

#include <algorithm>
#include <map>

#include "common/error.h"

namespace mpp {
namespace {

bool is_placeholder(NodeIndex process) {
  return process >= kShardNodes && process != kCoordinatorIndex;
}

void sort_and_deduplicate(std::vector<NodeIndex>& processes) {
  std::ranges::sort(processes);
  processes.erase(std::ranges::unique(processes).begin(), processes.end());
}

// Calls `visit` for each operator of type `Operation`.
template <typename Operation, typename Plan, typename Visitor>
void visit_operators(Plan& plan, const Visitor& visit) {
  const auto visit_subtree = [&](const auto& self, auto& node) -> void {
    if (auto* operation = std::get_if<Operation>(&node.operation)) visit(*operation);
    for (auto& child : node.children) self(self, child);
  };
  visit_roots(plan, [&](auto& root) { visit_subtree(visit_subtree, root); });
}

// `processes` run `node`.
void add_replicated_table_readers(const PlanNode& node, std::span<const NodeIndex> processes,
                                  std::vector<NodeIndex>& readers) {
  const auto* scan = std::get_if<ScanOperator>(&node.operation);
  if (scan != nullptr && scan->is_replicated)
    readers.insert(readers.end(), processes.begin(), processes.end());
  if (const auto* exchange = std::get_if<ExchangeOperator>(&node.operation))
    processes = exchange->senders;
  for (const PlanNode& child : node.children)
    add_replicated_table_readers(child, processes, readers);
}

}  // namespace

NodeIndex add_node_group(QueryPlan& plan, const NodeGroup& group) {
  std::vector<NodeGroup>& groups = plan.node_groups;
  size_t index = groups.size();
  if (group.key_hash) {
    index = std::ranges::find(groups, group.key_hash, &NodeGroup::key_hash) - groups.begin();
  }
  if (kFirstNodeGroup + index == kCoordinatorIndex) {
    throw_error(sqlstate::kProgramLimitExceeded, "the query has more than {} slices", index);
  }
  if (index == groups.size()) groups.push_back(group);
  return static_cast<NodeIndex>(kFirstNodeGroup + index);
}

const NodeGroup* find_node_group(const QueryPlan& plan, NodeIndex process) {
  return is_placeholder(process) && process >= kFirstNodeGroup
             ? &plan.node_groups.at(process - kFirstNodeGroup)
             : nullptr;
}

uint32_t count_processes(const QueryPlan& plan, std::span<const NodeIndex> processes) {
  uint32_t count = 0;
  for (const NodeIndex process : processes) {
    if (process == kShardNodes) return std::max(plan.node_count, 1U);
    const NodeGroup* group = find_node_group(plan, process);
    count += group == nullptr ? 1 : group->node_count;
  }
  return count;
}

std::vector<NodeIndex> list_participants(const QueryPlan& plan) {
  std::vector<NodeIndex> participants;
  visit_operators<ExchangeOperator>(plan, [&](const ExchangeOperator& exchange) {
    std::ranges::remove_copy(exchange.senders, std::back_inserter(participants), kCoordinatorIndex);
  });
  sort_and_deduplicate(participants);
  return participants;
}

std::vector<NodeIndex> list_replicated_table_readers(const QueryPlan& plan) {
  std::vector<NodeIndex> readers;
  for (const SharedPlan& shared : plan.shared_plans)
    add_replicated_table_readers(shared.root, shared.processes, readers);
  add_replicated_table_readers(plan.root, {}, readers);
  sort_and_deduplicate(readers);
  return readers;
}

void replace_placeholders(QueryPlan& plan,
                          absl::FunctionRef<std::vector<NodeIndex>(NodeIndex)> choose_nodes) {
  std::map<NodeIndex, std::vector<NodeIndex>> nodes_by_placeholder;
  const auto replace_in_list = [&](std::vector<NodeIndex>& processes) {
    for (const NodeIndex process : std::exchange(processes, {})) {
      if (!is_placeholder(process)) {
        processes.push_back(process);
        continue;
      }
      std::vector<NodeIndex>& nodes = nodes_by_placeholder[process];
      if (nodes.empty()) nodes = choose_nodes(process);
      processes.insert(processes.end(), nodes.begin(), nodes.end());
    }
    sort_and_deduplicate(processes);
  };
  visit_operators<ExchangeOperator>(plan, [&](ExchangeOperator& exchange) {
    replace_in_list(exchange.senders);
    replace_in_list(exchange.receivers);
  });
  for (SharedPlan& shared : plan.shared_plans) replace_in_list(shared.processes);
}

}  // namespace mpp
