#pragma once

struct PlannedStmt;

namespace mpp {

// If an UPDATE of a distributed table has a join and volatile SET expressions, moves all of them
// into a Result above the join. The join's rows can then be sorted into the lock order before any
// of them is evaluated. The junk columns keep their positions. C-style code.
void separate_volatile_targets(PlannedStmt* statement);

}  // namespace mpp
