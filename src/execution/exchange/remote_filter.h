#pragma once

// Join filters that cross an exchange. When a receiver starts, it sends the keys of a join build
// above it back to all senders, which wait for them and filter their scans by the union.

#include <memory>
#include <optional>
#include <vector>

#include "execution/runtime/pipeline.h"

namespace mpp {

// Fills query.remote_filters from the plan's estimates, alike in every process.
void plan_remote_filters(QueryContext& query);

// Does nothing if the exchange has no remote filter. Never blocks. A receiver that is closed
// without being read needs no rows.
void send_remote_filter(const SliceContext& slice, const PlanNode& exchange_node, bool needs_rows);

// Collects the keys of all receivers, and emits no rows.
class RemoteFilterReceiver {
 public:
  RemoteFilterReceiver(const SliceContext& slice, const PlanNode& exchange_node);

  ReadResult read();
  // Precondition: read() has returned kFinished.
  [[nodiscard]] std::vector<JoinFilter> create_filters() const;

 private:
  ColumnId column_id_;
  TypeId type_id_;
  std::unique_ptr<StreamReceiver> stream_;
  std::vector<Vector> keys_;
  bool are_all_rows_needed_ = false;
};

}  // namespace mpp
