#pragma once

#include "storage/schema.h"
#include "transaction/snapshot.h"

namespace mpp {

// A storage id is the creator's gxid followed by a counter of this many bits.
inline constexpr int kStorageCounterBits = 20;

constexpr Gxid get_creator_gxid(StorageId storage_id) { return storage_id >> kStorageCounterBits; }

}  // namespace mpp
