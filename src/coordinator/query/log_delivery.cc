#include "coordinator/query/log_delivery.h"

#include "coordinator/cluster/shared/shared_change_log.h"
#include "coordinator/cluster/shared/shared_state.h"

namespace mpp {

LogDelivery::~LogDelivery() {
  for (const auto& [selection, receiver] : deliveries_)
    log_->forget_deliveries(selection.stream_id, receiver);
}

void LogDelivery::send_entries(const QueryPlan& plan, Urgency urgency) {
  for (const SharedPlan& shared : plan.shared_plans)
    send_subtree_entries(shared.root, shared.processes, urgency);
  send_subtree_entries(plan.root, {}, urgency);
}

void LogDelivery::send_subtree_entries(const PlanNode& node, std::span<const NodeIndex> processes,
                                       Urgency urgency) {
  const auto* exchange = std::get_if<ExchangeOperator>(&node.operation);
  for (const PlanNode& child : node.children)
    send_subtree_entries(child, exchange != nullptr ? exchange->senders : processes, urgency);
  const auto* scan = std::get_if<ScanOperator>(&node.operation);
  if (scan == nullptr || !scan->versions.log_selection ||
      scan->versions.log_selection->ranges.empty())
    return;
  log_ = find_change_log();
  const LogSelection& selection = *scan->versions.log_selection;
  for (const NodeIndex node_index : processes) {
    if (std::ranges::any_of(deliveries_, [&](const auto& delivery) {
          return delivery.first == selection && delivery.second.node_index == node_index;
        }))
      continue;
    const LogReceiver receiver{node_index, get_node_status(node_index).incarnation};
    DeliverLogEntries message =
        log_->list_undelivered_entries(scan->storage_id, selection, receiver);
    deliveries_.emplace_back(selection, receiver);
    if (!message.entries.empty()) notify_nodes({&node_index, 1}, std::move(message), urgency);
  }
}

void LogDelivery::confirm_delivery() {
  for (const auto& [selection, receiver] : std::exchange(deliveries_, {}))
    log_->record_delivery(selection, receiver);
}

}  // namespace mpp
