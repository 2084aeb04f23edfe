#pragma once

#include "engine/write_protocol.h"
#include "storage/table/node_store.h"

namespace mpp {

// Inserts, as segments that share the source's files, the rows that the request selects. Reads no
// segment file. Takes the store's lock, and throws Error.
// Precondition: a capture of the source has succeeded, so the node knows all needed outcomes.
CloneStorageReply clone_storage(NodeStore& store, const SegmentBuilder& builder,
                                const CloneStorage& request);

}  // namespace mpp
