#pragma once

#include "execution/expression/kernel.h"

namespace mpp {

// The kernels of statistical aggregates, of table samples and of range partitioning.
void register_statistics_kernels(KernelRegistry& registry);

}  // namespace mpp
