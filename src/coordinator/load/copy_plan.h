#pragma once

// Translates an opened COPY FROM for the data nodes. Functions throw Error or PostgresError.

#include <optional>

#include "coordinator/load/copy_input.h"
#include "coordinator/load/source_nodes.h"
#include "execution/plan.h"

namespace mpp {

// Returns whether the input is UTF-8 text, which may start with a byte order mark.
bool may_have_byte_order_mark(CopyFromState state);

TargetColumn describe_target(Form_pg_attribute attribute);
CopyFormat describe_copy_format(CopyFromState state, FileFormat file_format);

// Returns a plan whose leaf is a CopyScanOperator, or nullopt if PostgreSQL must parse every line.
// A statement with `node_inputs` always has a plan, since only the nodes can read them.
// `parser_count` limits the number of nodes that parse the session's input.
std::optional<QueryPlan> plan_copy(CopyFromState state, const CopyFormat& format,
                                   const NodeInputs& node_inputs, uint32_t chunk_bytes,
                                   std::optional<uint32_t> parser_count);

}  // namespace mpp
