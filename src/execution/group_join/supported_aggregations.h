#pragma once

#include "execution/plan.h"

namespace mpp {

// Returns whether `aggregation` may have a GroupJoin on `key`.
bool can_group_join(const QueryPlan& plan, const AggregateOperator& aggregation, ColumnId key);

}  // namespace mpp
