#pragma once

// Lets a plan run while some data nodes cannot reach each other. The plan's nodes are not assigned
// yet.

#include "execution/plan.h"

namespace mpp {

// Returns whether data nodes send rows to data nodes.
bool has_node_exchange(const QueryPlan& plan);

// Makes the session the sender of each such exchange, above a gather of its rows. Every receiver
// gets rows that it could have got without this. Removes the row limits, and changes the node ids.
void forward_exchanges_through_session(QueryPlan& plan);

}  // namespace mpp
