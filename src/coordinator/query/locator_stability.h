#pragma once

#include "execution/plan.h"

namespace mpp {

// A row's locator, and so its ctid, contains its shard id, which a split changes. Throws
// kSerializationFailure if `plan` reads the locators of a table in a shard that did not exist when
// the transaction first read that table's locators. Precondition: plan.shards is taken from `map`.
void check_locator_stability(const QueryPlan& plan, const ShardMap& map);

}  // namespace mpp
