#pragma once

// Recovery and sessions advance the positions of an old disk too, so a disk must be judged by the
// positions that it had at an earlier start. A file in the data directory keeps them.

#include <optional>

#include "transaction/failover/coordinator_state.h"

namespace mpp {

// The positions at the first start since the last epoch began. It may have run without a
// dispatcher, as with mpp.role=none. These throw Error.
std::optional<CommitProgress> read_start_positions();
void remove_start_positions();

// These store them unless they exist, and only log a failure. The first is called from _PG_init,
// and covers a start after a clean shutdown. The second is called after the last record of a
// recovery.
void note_start_without_recovery();
void note_end_of_recovery();

}  // namespace mpp
