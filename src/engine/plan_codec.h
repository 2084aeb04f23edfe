#pragma once

// The encoding of StartQuery::plan. The coordinator sends it to every node, so the part that grows
// with the cluster is bit-packed: a shard takes about one byte instead of ten.

#include <string>
#include <string_view>

#include "execution/plan.h"

namespace mpp {

std::string encode_plan(QueryPlan plan);
// Throws Error on malformed input. The caller validates the result.
QueryPlan decode_plan(std::string_view bytes);

}  // namespace mpp
