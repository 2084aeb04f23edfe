#pragma once

#include <memory>

#include "storage/durable_store.h"

namespace mpp {

// Returns the store on the tables mpp_internal.records and mpp_internal.record_copies, which it
// creates if they are absent. For the engine worker only: the store assumes that no other process
// inserts or deletes their rows.
std::unique_ptr<DurableStore> open_heap_store();

}  // namespace mpp
