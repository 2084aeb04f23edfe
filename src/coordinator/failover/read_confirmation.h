#pragma once

// Lets a session confirm that no other server had been elected when a statement began. A round is
// a request to the standby or to the voters. All statements that wait when it begins share it. On
// the standby, a round tells up to which position its coordinator had acknowledged commits.

#include <atomic>
#include <chrono>
#include <cstdint>
#include <optional>

namespace mpp {

// Called from _PG_init.
void initialize_read_confirmation();

// The first stage of every transaction callback; `is_commit_starting` is true for the pre-commit
// event. It detects a commit that SIGTERM made visible before it was published, so that readers
// wait for that commit's record.
void track_commit_phase(bool is_commit_starting);

// For sessions. Returns false if a statement that has its snapshot may send its result at once.
bool is_confirmation_needed();
// Returns the number of a round that has not begun yet, without waiting for it.
uint64_t request_confirmation();
bool is_round_confirmed(uint64_t round_number);
// Returns when `round_number` is confirmed, and every visible commit is published. Throws Error
// after mpp.peer_timeout, and PostgresError for an interrupt.
void wait_for_confirmation(uint64_t round_number);

// For any thread of the succession worker. The first returns the number of the round that begins.
uint64_t begin_confirmation_round();
void confirm_round(uint64_t round_number);
// Waits until a round after `round_number` is requested, or for `timeout`.
void wait_for_round_request(uint64_t round_number, std::chrono::milliseconds timeout);
// Returns whether a round after `round_number` is requested, and is not confirmed yet.
bool is_round_requested(uint64_t round_number);
// Unless the standby confirms rounds, each request wakes the worker, which asks the voters.
void set_standby_confirmation(bool is_confirming);
bool is_standby_confirming();

// On a coordinator: a position at or after the record of each acknowledged commit.
uint64_t get_commit_position();
// The remaining functions are for a standby. The first completes a round with such a position.
void report_commit_position(uint64_t round_number, uint64_t position);
// Completes a round in which the standby was found to have replayed each acknowledged commit.
void report_no_later_commit(uint64_t round_number);
// Returns whether a position has been reported within the last few of the link's polling intervals.
bool is_commit_position_recent();
// Waits briefly, and returns the position if the round is complete.
std::optional<uint64_t> wait_for_commit_position(uint64_t round_number);
// The replay position at which a session last waited in vain.
std::atomic<uint64_t>& get_stalled_replay_position();
// Returns whether a session has requested a round that is not complete.
bool is_commit_position_requested();

}  // namespace mpp
