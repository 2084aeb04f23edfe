#pragma once

#include <memory>

#include "execution/expression_evaluator.h"

namespace mpp {

// Returns an evaluator that runs kHostCall expressions in this process, on the calling thread,
// which must be the main thread and inside a transaction. It ignores context.settings, and caches
// compiled expressions until it is destroyed.
std::unique_ptr<HostEvaluator> make_local_host_evaluator();

}  // namespace mpp
