#pragma once

// mpp.pause_commits() lets a backup take the state of all servers while no distributed transaction
// is decided and no vote number is logged. The pause holds a lock in exclusive mode. Commits wait
// for that lock in shared mode, and the dispatcher postpones its logging if it cannot get the lock.

namespace mpp {

// Keeps a pause from starting until the current transaction ends. If `is_conditional`, returns
// false instead of waiting for the end of a pause. Throws PostgresError.
bool exclude_commit_pause(bool is_conditional = false);

}  // namespace mpp
