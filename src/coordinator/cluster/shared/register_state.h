#pragma once

// What the succession worker, which runs the commit register, shares with the other processes.

#include <atomic>
#include <chrono>
#include <optional>
#include <string>

#include "coordinator/cluster/shared/shared_message.h"
#include "transaction/failover/coordinator_state.h"
#include "transaction/register/register_protocol.h"

namespace mpp {

// The first cluster version whose data nodes are voters.
inline constexpr uint32_t kRegisterVersion = 8;

struct VoterStatus {
  VoterSet voters;
  VoterSet admitted_voters;
  // The names of the first few nodes whose answers an election lacks.
  std::string missing_names;

  bool operator==(const VoterStatus&) const = default;
};

// It is lost when a process crashes.
struct RegisterState {
  // Written by the dispatcher: the end of the records that begin this server's epoch, or 0.
  std::atomic<uint64_t> epoch_position = 0;
  // Set by the dispatcher of a new coordinator, which needs no data node to create the extension.
  std::atomic<bool> is_new_cluster = false;
  // Increased by the dispatcher after it has flushed a layout.
  std::atomic<uint64_t> layout_count = 0;
  // Written by a WAL sender, before it sends a standby any WAL of this epoch.
  std::atomic<bool> has_streamed = false;
  // Written by a session: until when the operator lets an election do without a quorum.
  std::atomic<std::chrono::steady_clock::time_point> force_deadline;

  // The rest is written by the worker. This is its ProcNumber, or -1.
  std::atomic<int> worker_process_number = -1;
  // Whether the server has the role of a standby, even if pg_promote() has ended its recovery.
  std::atomic<bool> is_unelected = false;
  // Whether it has won an election.
  std::atomic<bool> has_won = false;
  // Whether enough voters answer for a commit.
  std::atomic<bool> can_publish = false;
  // Whether commits wait for a standby that has no stream, or has flushed nothing for a while.
  std::atomic<bool> is_standby_missing = false;
  std::atomic<bool> is_epoch_published = false;
  SharedMessage<VoterStatus> voter_status;
};

// Called from _PG_init.
void initialize_register_state();

// These call no PostgreSQL function that needs the main thread.
RegisterState& get_register_state();
// Returns whether mppctl has configured a standby for the cluster.
bool has_partner();
// Returns whether another server may have every published position, and could thus be elected.
bool may_have_rival();
void wake_succession_worker();

// The last record that this postmaster's worker has issued. It survives a crashed process.
void save_issued_record(const RegisterRecord& record);
std::optional<RegisterRecord> load_issued_record();

// Whether this server's disk is known to have every acknowledged commit.
HistoryState get_history_state();
// Makes the state kOutdated until the postmaster ends.
void reject_history(std::string_view reason);
std::string_view get_history_rejection();

// The rest is for sessions, and throws Error or PostgresError.

// Lets the server continue with the voters that answer within two seconds.
void force_election();
// Throws unless the disk is confirmed within mpp.peer_timeout.
void require_current_history();
// Throws unless enough voters for a commit answer within mpp.peer_timeout.
void require_commit_quorum();
// The same for the standby, before a transaction takes row locks for a commit that would wait.
void require_responsive_standby();
Error make_publication_error();

}  // namespace mpp
