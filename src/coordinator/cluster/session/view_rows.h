#pragma once

// Support for the set-returning functions behind the views in schema mpp.

#include <absl/functional/function_ref.h>

#include <optional>
#include <string>
#include <vector>

#include "engine/protocol.h"
#include "postgres/server.h"
#include "postgres/settings.h"

namespace mpp {

// Nullopt is NULL.
using Field = std::optional<Datum>;
using RowWriter = absl::FunctionRef<void(std::initializer_list<Field>)>;

// An empty `text` and a zero `timestamp` give NULL.
Field make_text(const std::string& text);
Field make_timestamp(int64_t timestamp);
Field make_node_name(NodeIndex node_index);
// Returns the text form of a pg_snapshot.
Field make_snapshot_text(const DistributedSnapshot& snapshot);

// Called from C-style code. Returns no rows unless this server has `role`.
Datum return_rows(FunctionCallInfo call, absl::FunctionRef<void(RowWriter)> write_rows,
                  NodeRole role = NodeRole::kCoordinator);

// The views are most useful while a node is down, so such a node causes only a warning.
std::vector<std::pair<NodeIndex, ControlBody>> request_from_available_nodes(
    const ControlBody& request);

// Returns the size of the row versions that `snapshot` retains on the available nodes.
uint64_t measure_retained_bytes(const DistributedSnapshot& snapshot);

}  // namespace mpp
