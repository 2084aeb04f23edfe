#pragma once

// Adds operators above an optimized plan, so that its rows are written instead of gathered.

#include <optional>
#include <vector>

#include "execution/plan.h"

namespace mpp {

// Removes the gather below the row-wise operators of the top slice, and returns its senders. A sort
// without a limit is removed too, because a table has no order. Returns nullopt for any other top
// slice.
std::optional<std::vector<NodeIndex>> remove_gather(PlanNode& node);

class PlanStack {
 public:
  // `input` runs on `nodes`, which may be the coordinator.
  PlanStack(QueryPlan& plan, PlanNode input, std::vector<NodeIndex> nodes);

  PlanNode& get_top() { return top_; }
  [[nodiscard]] const std::vector<NodeIndex>& get_nodes() const { return nodes_; }

  void add_operator(Operator operation, std::vector<ColumnId> output_columns);
  // Sets the senders of `exchange`.
  void add_exchange(ExchangeOperator exchange, std::vector<ColumnId> output_columns);
  // Adds an exchange, unless the rows are already on the leader of the replicated shard.
  void send_to_replicated_leader(std::vector<ColumnId> output_columns);
  // Sets the root of the plan to a gather above `write`.
  void finish_with_write(WriteOperator write);

 private:
  QueryPlan& plan_;
  PlanNode top_;
  std::vector<NodeIndex> nodes_;
  uint32_t last_id_;
};

}  // namespace mpp
