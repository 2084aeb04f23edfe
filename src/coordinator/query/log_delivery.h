#pragma once

#include <vector>

#include "coordinator/cluster/session/node_client.h"
#include "engine/change_log/change_log.h"
#include "execution/plan.h"

namespace mpp {

// Sends the entries of the change log that one attempt of a query scans, unless its node has them.
class LogDelivery {
 public:
  LogDelivery() = default;
  LogDelivery(const LogDelivery&) = delete;
  // Without a confirmation, the next query sends the node all its entries, because the node may
  // have refused this one.
  ~LogDelivery();

  // Must precede a StartQuery that is not more urgent. Precondition: `plan` has no placeholder.
  // Throws Error or PostgresError.
  void send_entries(const QueryPlan& plan, Urgency urgency);
  // Called when the query has ended without an error. Any earlier, another session's query could
  // overtake the entries.
  void confirm_delivery();

 private:
  void send_subtree_entries(const PlanNode& node, std::span<const NodeIndex> processes,
                            Urgency urgency);

  ChangeLog* log_ = nullptr;
  std::vector<std::pair<LogSelection, LogReceiver>> deliveries_;
};

}  // namespace mpp
