#pragma once

// Recovery and sessions advance the positions of an old disk too, so a disk must be judged by the
// positions that it had at an earlier start. Files in the data directory keep them.

#include <optional>

#include "transaction/failover/election.h"

namespace mpp {

enum class StartKind : uint8_t {
  // The first start since the last epoch began. It may have run without a dispatcher, as with
  // mpp.role=none.
  kFirstWithoutEpoch,
  // The first start whose epoch has not reached the standby.
  kFirstUnreplicated,
};

// These throw Error. The first keeps positions that are already stored.
void store_start_positions(StartKind kind, CommitProgress progress);
std::optional<CommitProgress> read_start_positions(StartKind kind);
void remove_start_positions(StartKind kind);

// These store kFirstWithoutEpoch, and only log a failure. The first is called from _PG_init, and
// covers a start after a clean shutdown. The second is called after the last record of a recovery.
void note_start_without_recovery();
void note_end_of_recovery();

}  // namespace mpp
