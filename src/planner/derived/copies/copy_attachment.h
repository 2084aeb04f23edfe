#pragma once

#include "planner/derived/copies/copy_read.h"

namespace mpp {

// Turns each scan that choose_copies() has marked into a scan of its copy with a shared plan for
// the difference, or into a lookup. Precondition: all exchanges have their senders, receivers and
// row limits, and no pass prunes columns or reorders the shared plans afterwards.
void attach_copies(QueryPlan& plan, const OptimizerInput& input, std::span<const CopyRead> reads,
                   DerivedTableReport& report);

}  // namespace mpp
