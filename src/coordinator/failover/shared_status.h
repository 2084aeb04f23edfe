#pragma once

// What the succession worker shares with the sessions of its server and with its partner.

#include "common/backup_and_standby.h"
#include "transaction/failover/coordinator_failover.h"

namespace mpp {

struct SharedStatus {
  PartnerStatus own_status;
  bool has_lost_election = false;
  // The election record with which the partner last reported that it can be promoted, or 0.
  uint64_t partner_election_id = 0;
  // See CoordinatorFailover::may_be_superseded().
  bool may_be_superseded = false;
};

// Called from _PG_init.
void initialize_shared_status();

void publish_status(const SharedStatus& status);
// Returns nullopt until the worker has published a status.
std::optional<SharedStatus> read_shared_status();
// Returns whether the worker is paused, or blocked by its disk. It could then not tell that the
// server has been replaced. Precondition: a status has been published.
bool is_status_stale();

// A command expires unless it is submitted again within a second, so it ends with its session.
void submit_command(OperatorCommand command);
OperatorCommand get_submitted_command();

}  // namespace mpp
