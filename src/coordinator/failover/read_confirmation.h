#pragma once

// Lets a session confirm that the standby had not been promoted when a statement began. A round is
// one request of the partner link. All statements that wait when it begins share it. On the
// standby, a round tells up to which position its coordinator had acknowledged commits.

#include <atomic>
#include <chrono>
#include <cstdint>
#include <optional>

namespace mpp {

// Called from _PG_init.
void initialize_read_confirmation();

// The first stage of every transaction callback; `is_commit_starting` is true for the pre-commit
// event. It detects a commit that SIGTERM made visible before the standby had it, so that readers
// wait for that commit's record. Does nothing on a server that is not configured for a standby.
void track_commit_phase(bool is_commit_starting);

// For sessions. Returns the number of a round that has not begun yet, without waiting for it.
uint64_t request_confirmation();
// Returns when the standby has answered `round_number` and has every visible commit, or has been
// detached. Throws Error after mpp.peer_timeout, and PostgresError for an interrupt.
void wait_for_confirmation(uint64_t round_number);

// For the succession worker, before its first round. Crash recovery may have made commits visible
// that the standby lacks; they end at or before `position`.
void set_recovered_position(uint64_t position);
// For the thread of the partner link. Waits until a round is requested, or for `timeout`, and
// returns the number of the round that begins.
uint64_t begin_confirmation_round(std::chrono::milliseconds timeout);
void confirm_round(uint64_t round_number);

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
