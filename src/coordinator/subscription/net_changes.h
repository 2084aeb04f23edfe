#pragma once

#include <span>
#include <vector>

#include "coordinator/subscription/stream_message.h"

namespace mpp {

// Writes the net effect of consecutive row changes of one published table, in a number of round
// trips that does not depend on their count. Returns the changes that it has left out, such as an
// update of a missing row, which PostgreSQL's handler must apply next, in order.
//
// Precondition: a snapshot is active. Throws Error or PostgresError.
std::vector<const StreamMessage*> write_net_changes(std::span<const StreamMessage* const> messages);

}  // namespace mpp
