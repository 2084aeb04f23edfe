#pragma once

// The session's side of execution/load/export_protocol.h.

#include <span>

#include "coordinator/query/distributed_query.h"
#include "execution/copy_format.h"
#include "execution/load/export_protocol.h"

namespace mpp {

// Waits until the ExportOperator with `export_id` has written all rows, publishes its targets, and
// returns the counts of all nodes. Throws Error or PostgresError.
ExportReport publish_export(DistributedQuery& query, uint32_t export_id,
                            std::span<const CopySource> targets);

}  // namespace mpp
