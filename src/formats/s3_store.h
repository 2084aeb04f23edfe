#pragma once

#include "formats/object_store.h"

namespace mpp {

// See ArrowModule.
std::unique_ptr<ObjectStore> open_object_store(const StoreAccess& access, CancelCheck check_cancel);

}  // namespace mpp
