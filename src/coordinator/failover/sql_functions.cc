// The view mpp.standby, and the function through which mppctl requests a planned change.

#include <absl/cleanup/cleanup.h>

#include "coordinator/cluster/shared/stale_disk_check.h"
#include "coordinator/failover/shared_status.h"
#include "coordinator/failover/voters.h"
#include "datanode/worker.h"

#include "coordinator/cluster/session/view_rows.h"
#include "postgres/error_boundary.h"

extern "C" {
#include "utils/builtins.h"
}

namespace mpp {
namespace {

constexpr std::chrono::milliseconds kPollInterval{10};

// For a coordinator. Returns whether the standby has a record with the current voters.
bool is_standby_promotable(const SharedStatus& status) {
  const CoordinatorState& state = status.own_status.state;
  return state.role == CoordinatorRole::kPrimary && !state.records.empty() &&
         state.records.back().id == status.partner_election_id &&
         state.records.back().voters == list_voters();
}

// Returns whether the partner continues without this server.
bool has_lost_attachment(const SharedStatus& status) {
  const CoordinatorState& state = status.own_status.state;
  return status.has_lost_election ||
         (state.role == CoordinatorRole::kStandby && state.records.empty());
}

const char* describe_attachment(const SharedStatus& status) {
  const CoordinatorState& state = status.own_status.state;
  switch (state.role) {
    case CoordinatorRole::kAlone:
      return state.is_attachment_enabled ? "lost" : "detached";
    case CoordinatorRole::kStandby:
      if (has_lost_attachment(status)) return "detached";
      return status.own_status.is_replay_blocked ? "attaching" : "attached";
    case CoordinatorRole::kPromoting:
      return "promoting";
    default:
      return is_standby_promotable(status) ? "attached" : "attaching";
  }
}

void write_standby(RowWriter write_row) {
  const std::optional<SharedStatus> status = read_shared_status();
  if (!status) return;
  const std::vector<ElectionRecord>& records = status->own_status.state.records;
  write_row(
      {make_text(describe_attachment(*status)),
       Int32GetDatum(records.empty() ? 0 : static_cast<int32>(records.back().voters.size()))});
}

OperatorCommand parse_command(std::string_view name) {
  if (name == "attach") return OperatorCommand::kAttach;
  if (name == "continue_alone") return OperatorCommand::kContinueAlone;
  if (name == "force_alone") return OperatorCommand::kForceAlone;
  throw_error(sqlstate::kInvalidParameterValue,
              "command \"{}\" is not attach, confirm_disk, continue_alone or force_alone", name);
}

bool is_command_complete(OperatorCommand command, const SharedStatus& status) {
  if (command == OperatorCommand::kAttach) return is_standby_promotable(status);
  const CoordinatorState& state = status.own_status.state;
  return state.role == CoordinatorRole::kPromoting ||
         (state.role == CoordinatorRole::kAlone && !state.is_attachment_enabled);
}

const char* run_command(OperatorCommand command, std::chrono::seconds timeout) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  const absl::Cleanup withdraw_command = [] { submit_command(OperatorCommand::kNone); };
  for (; std::chrono::steady_clock::now() < deadline; wait_for_event(kPollInterval)) {
    submit_command(command);
    const std::optional<SharedStatus> status = read_shared_status();
    if (status && is_command_complete(command, *status)) return "complete";
    if (status && has_lost_attachment(*status) && command != OperatorCommand::kForceAlone) {
      return "lost";
    }
  }
  return "timeout";
}

}  // namespace
}  // namespace mpp

extern "C" {

PG_FUNCTION_INFO_V1(mpp_get_standby);
Datum mpp_get_standby(PG_FUNCTION_ARGS) { return mpp::return_rows(fcinfo, mpp::write_standby); }

PG_FUNCTION_INFO_V1(mpp_run_succession_command);
Datum mpp_run_succession_command(PG_FUNCTION_ARGS) {
  const char* name = text_to_cstring(PG_GETARG_TEXT_PP(0));
  const std::chrono::seconds timeout(PG_GETARG_INT32(1));
  if (strcmp(name, "confirm_disk") == 0) {
    mpp::call_cpp(mpp::force_history_confirmation);
    PG_RETURN_TEXT_P(cstring_to_text("complete"));
  }
  PG_RETURN_TEXT_P(cstring_to_text(
      mpp::call_cpp([&] { return mpp::run_command(mpp::parse_command(name), timeout); })));
}
}
