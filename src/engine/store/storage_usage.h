#pragma once

#include "engine/monitoring_protocol.h"
#include "engine/write_protocol.h"
#include "storage/table/node_store.h"

namespace mpp {

// These functions require the store's lock.
GetStorageSizesReply measure_storage_sizes(NodeStore& store, const GetStorageSizes& request)
    MPP_REQUIRES(store);
GetStorageUsageReply measure_storage_usage(NodeStore& store, const GetStorageUsage& request,
                                           uint64_t max_merge_bytes) MPP_REQUIRES(store);
uint64_t measure_retained_bytes(NodeStore& store, const DistributedSnapshot& snapshot)
    MPP_REQUIRES(store);

}  // namespace mpp
