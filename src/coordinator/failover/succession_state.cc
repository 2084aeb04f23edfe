#include "coordinator/failover/succession_state.h"

#include <absl/strings/str_replace.h>
#include <unistd.h>

#include "common/backup_and_standby.h"
#include "coordinator/cluster/shared/shared_state.h"
#include "coordinator/cluster/shared/standby.h"
#include "coordinator/failover/shared_status.h"
#include "coordinator/failover/wal_replication.h"
#include "postgres/settings.h"

#include "postgres/error_boundary.h"

extern "C" {
#include "access/xlog.h"
#include "replication/syncrep.h"
#include "utils/guc.h"
}

namespace mpp {
namespace {

// The constant value of synchronous_standby_names. It is longer than any application_name, so only
// the stream that the worker selects confirms commits.
constexpr char kStandbyNames[] =
    "\"the standby coordinator, whose stream the succession worker of pg_mpp selects\"";

// The value of synchronous_standby_names in the configuration files.
std::string configured_standby_names;

}  // namespace

void initialize_succession_state() {
  configured_standby_names = SyncRepStandbyNames;
  SetConfigOption("synchronous_standby_names", kStandbyNames, PGC_POSTMASTER, PGC_S_OVERRIDE);
  add_shared_memory(
      "mpp standby requirement", [] { return size_t{1}; },
      [](void* /*memory*/) {
        initialize_standby_requirement(
            must_commits_wait(read_succession_state(has_standby_signal()).role));
      });
}

void check_no_standby_is_required() {
  const std::optional<CoordinatorState> state = read_coordinator_state(".");
  if (!state || state->role != CoordinatorRole::kPrimary) return;
  throw_error(sqlstate::kInvalidParameterValue,
              "primary_conninfo is empty, but standby \"{}\" is attached and could be promoted",
              state->standby_name);
}

// A new replica has the file of the coordinator that it was copied from. A coordinator of format
// version 1 has no file, and cannot detach its standby before that has an election record.
CoordinatorState read_succession_state(bool is_in_recovery) {
  CoordinatorState state{.own_name = get_own_replica_name()};
  const std::optional<CoordinatorState> stored = read_coordinator_state(".");
  if (stored && stored->own_name == state.own_name &&
      (!is_in_recovery || stored->role >= CoordinatorRole::kStandby)) {
    state = *stored;
  } else if (is_in_recovery) {
    state.role = CoordinatorRole::kStandby;
  } else if (stored) {
    throw_error(
        sqlstate::kDataCorrupted,
        R"(file "{}" belongs to server "{}", but this one is "{}"; file "{}" is damaged, or )"
        R"(file "{}" is missing)",
        kCoordinatorStateFileName, stored->own_name, state.own_name, kReplicaNameSuffixFileName,
        STANDBY_SIGNAL_FILE);
  } else if (!configured_standby_names.empty()) {
    state.standby_name = absl::StrReplaceAll(configured_standby_names, {{"\"", ""}});
    state.role = CoordinatorRole::kPrimary;
  }
  return state;
}

CoordinatorState load_succession_state() {
  CoordinatorState state = read_succession_state(RecoveryInProgress());
  // A previous worker may have stopped between renaming the file and flushing the directory.
  write_coordinator_state(".", state);
  return state;
}

// A standby that is promoted without an election has no stream, and therefore cannot commit.
bool must_commits_wait(CoordinatorRole role) {
  return role != CoordinatorRole::kAlone && role != CoordinatorRole::kPromoting;
}

bool has_standby_signal() { return access(STANDBY_SIGNAL_FILE, F_OK) == 0; }

}  // namespace mpp
