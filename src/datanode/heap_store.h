#pragma once

#include <memory>

#include "storage/durable_store.h"

namespace mpp {

// Returns the store on the table mpp_internal.records, which it creates if it is absent. For the
// engine worker only: the store assumes that no other process inserts or deletes its rows.
std::unique_ptr<DurableStore> open_heap_store();

}  // namespace mpp
