#pragma once

// Ends the recovery of a standby that has won its election.

#include <chrono>

namespace mpp {

// Makes PostgreSQL end its recovery, and does not wait for that.
void request_promotion();

// After a checkpoint during a transaction with many savepoints, PostgreSQL starts neither sessions
// nor the worker until the coordinator has sent more WAL. If the coordinator is lost, the recovery
// must therefore end first. That cannot be undone, so the WAL receiver checks the disk and collects
// the votes before, and the worker later gets the same ones.
void end_recovery_without_sessions(std::chrono::milliseconds promotion_delay);

}  // namespace mpp
