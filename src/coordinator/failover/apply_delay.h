#pragma once

// A restarted standby is judged by the WAL that it has replayed, so recovery_min_apply_delay must
// not hold back that WAL while the standby stands for election.

namespace mpp {

// Called from _PG_init.
void initialize_apply_delay_suspension();
// For each tick of the succession worker.
void set_apply_delay_suspension(bool is_suspended);

}  // namespace mpp
