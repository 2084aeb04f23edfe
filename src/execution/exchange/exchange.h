#pragma once

// The two ends of an ExchangeOperator.

#include <memory>

#include "execution/runtime/pipeline.h"

namespace mpp {

// The root of a sending slice. All its pipelines have a sink. The end markers are sent only after
// the last one has succeeded.
class ExchangeSender : public PhysicalOperator {
 public:
  // Returns whether all receivers are closed. Thread-safe.
  [[nodiscard]] virtual bool is_closed() const = 0;
  // Returns whether only the last messages remain to be sent.
  [[nodiscard]] virtual bool is_input_finished() const = 0;
};

std::unique_ptr<ExchangeSender> make_exchange_sender(const SliceContext& slice,
                                                     const PlanNode& node);
std::unique_ptr<PhysicalOperator> make_exchange_receiver(const SliceContext& slice,
                                                         const PlanNode& node, Demand demand);
// Tells the senders that this process will read nothing. Replaces make_exchange_receiver().
void close_exchange_receiver(const SliceContext& slice, const PlanNode& node);

inline Address get_address(const QueryEnvironment& environment, NodeIndex node_index) {
  return {node_index, node_index == kCoordinatorIndex ? environment.query_id.session_id : 0};
}

// Returns the addresses of `node_indexes` without this process, which uses a LocalQueue.
std::vector<Address> get_remote_addresses(const QueryEnvironment& environment,
                                          std::span<const NodeIndex> node_indexes);

}  // namespace mpp
