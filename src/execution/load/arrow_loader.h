#pragma once

#include <filesystem>

#include "execution/memory_budget.h"
#include "formats/arrow_module.h"

namespace mpp {

// Loads pg_mpp_arrow.so at the first call, from `directory` or else from that of the extension.
// Thread-safe. Throws Error.
const ArrowModule& load_arrow_module(const std::filesystem::path& directory = {});

// Charges a reader's memory to `budget`, together with `input_bytes` that the caller holds for it.
MemoryLimit make_memory_limit(MemoryBudget& budget, size_t max_bytes, size_t input_bytes = 0);

}  // namespace mpp
