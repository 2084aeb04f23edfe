#pragma once

#include <memory>

#include "execution/pipeline/pipeline.h"

namespace mpp {

std::unique_ptr<PhysicalOperator> make_copy_scan(const SliceContext& slice, const PlanNode& node,
                                                 InputRequirements requirements);
std::unique_ptr<PhysicalOperator> make_claim_operator(const SliceContext& slice,
                                                      const PlanNode& node,
                                                      InputRequirements requirements);
std::unique_ptr<PhysicalOperator> make_write_operator(const SliceContext& slice,
                                                      const PlanNode& node,
                                                      InputRequirements requirements);
std::unique_ptr<PhysicalOperator> make_export_operator(const SliceContext& slice,
                                                       const PlanNode& node,
                                                       InputRequirements requirements);
std::unique_ptr<PhysicalOperator> make_encode_operator(const SliceContext& slice,
                                                       const PlanNode& node,
                                                       InputRequirements requirements);

inline Address get_session_address(const SliceContext& slice) {
  return {kCoordinatorIndex, slice.query.environment.query_id.session_id};
}

// Opens the stream on which the operator of `node` reports to the session.
inline std::unique_ptr<StreamSender> open_report_stream(const SliceContext& slice,
                                                        const PlanNode& node) {
  const auto& environment = slice.query.environment;
  return environment.streams->open_sender({environment.query_id, node.id},
                                          {get_session_address(slice)}, slice.wake);
}

}  // namespace mpp
