#pragma once

// The security label from which a restore recreates an incremental view:
//
//   incremental [distributed_by=NUMBER,...] [order_by=NUMBER,...]
//
// The numbers are those of the view's columns. Functions throw Error or PostgresError.

#include "coordinator/ddl/placement_options.h"
#include "coordinator/derived_catalog/state_rows.h"

namespace mpp {

void write_view_label(Relation view, const PlacementOptions& options);
PlacementOptions parse_view_label(Relation view, std::string_view label);

}  // namespace mpp
