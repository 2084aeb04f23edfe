#pragma once

// Whether this coordinator's disk is known to have every acknowledged commit. A server that has
// started cannot tell that by itself, because its disk may be an old copy. README.md has the rules.

#include <chrono>
#include <set>
#include <string>
#include <string_view>

#include "common/types.h"
#include "transaction/failover/coordinator_failover.h"

namespace mpp {

// Called from _PG_init. The state lasts as long as the postmaster, because a restart after a
// crashed process keeps the disk. kOutdated is final.
void initialize_history_check();

// These call no PostgreSQL function.
HistoryState get_history_state();
void confirm_history();
// Undoes the confirmation of a new coordinator, which needed no data node.
void revoke_history_confirmation();
// Lets half of the data nodes confirm the disk, although only the other half may know a commit.
void allow_half_of_nodes();
bool is_half_of_nodes_allowed();
// For the dispatcher's network thread.
void reject_history(std::string_view reason);
std::string_view get_history_rejection();
// For a standby's elections: whether a node has objected to its disk at that replayed position.
void record_objection(uint64_t wal_position);
bool has_recorded_objection(uint64_t wal_position);
// A confirmation lapses if the standby replaces this coordinator. These tell whether it may have.
// The succession worker sets whether commits wait for the standby, and whether the last connection
// to the standby has ended with its orderly shutdown.
void set_standby_state(bool is_attached, bool is_shut_down);
bool is_standby_shut_down();
// Records an answer of the standby's run `stream_token` to a request from `request_time`. Returns
// false if the standby has restarted, perhaps with an old disk, and is not accepted yet.
bool record_standby_answer(uint64_t stream_token,
                           std::chrono::steady_clock::time_point request_time);
uint64_t get_last_standby_token();
// Call it when most data nodes have followed this coordinator after an answer of that run.
void accept_restarted_standby(uint64_t stream_token);
// Returns the token of the attached standby's accepted run, or 0.
uint64_t get_accepted_standby_token();
// Returns false if the attached standby has restarted, and is not accepted yet.
bool is_standby_accepted();
// For sessions. Throws Error in that case.
void require_accepted_standby();
// Returns whether no standby can have replaced this coordinator before `time`.
bool is_history_current_at(std::chrono::steady_clock::time_point time);
// Publishes the nodes whose answers the confirmation lacks.
void set_awaited_nodes(const std::set<NodeIndex>& nodes);
// Returns the names of the first few of them.
std::string format_awaited_nodes();

// For sessions. Confirms the disk without the nodes that do not answer within two seconds.
void force_history_confirmation();

// For sessions. Throws Error unless the disk is confirmed within mpp.peer_timeout.
void require_current_history();

}  // namespace mpp
