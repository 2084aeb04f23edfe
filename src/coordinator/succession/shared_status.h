#pragma once

// What the succession worker shares with the sessions of its server and with its partner.

#include "transaction/succession/succession.h"

namespace mpp {

// A read-only setting with the server's serialized PartnerStatus, in Base64. The partner reads it
// on a replication connection, which needs no catalog, no lock and no slot of max_connections.
inline constexpr char kPartnerStatusSetting[] = "mpp.partner_status";

struct SharedStatus {
  PartnerStatus own_status;
  bool has_lost_election = false;
  // The election record that the partner last reported, or 0.
  uint64_t partner_election_id = 0;
  // See Succession::may_be_superseded().
  bool may_be_superseded = false;
};

// Called from _PG_init.
void initialize_shared_status();

void publish_status(const SharedStatus& status);
// Returns nullopt until the worker has published a status.
std::optional<SharedStatus> read_shared_status();

// A command expires unless it is submitted again within a second, so it ends with its session.
void submit_command(OperatorCommand command);
OperatorCommand get_submitted_command();

}  // namespace mpp
