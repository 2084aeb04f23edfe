#pragma once

#include "engine/write_protocol.h"
#include "storage/table/node_store.h"

namespace mpp {

// Reads segments, so it may wait for the disk.
ReadByKeyReply read_rows_by_key(const TableSnapshot& table, const ReadByKey& request,
                                NodeStore& store);

}  // namespace mpp
