#pragma once

#include <filesystem>

#include "transaction/failover/election.h"

namespace mpp {

enum class CoordinatorRole : uint8_t {
  kAlone,      // A coordinator that commits without a standby.
  kAttaching,  // A coordinator whose commits wait for a standby that has no election record yet.
  kPrimary,    // A coordinator whose standby may be promoted.
  kStandby,    // A replica. It is attached if it has an election record.
  kPromoting,  // A standby that has won the election, and is ending its recovery.
};

// What a coordinator or a standby stores in its data directory.
struct CoordinatorState {
  // The application_name with which this data directory streams WAL. Each copy has its own.
  std::string own_name;
  CoordinatorRole role = CoordinatorRole::kAlone;
  // On a coordinator: the `own_name` of the standby that is attached, or was last.
  std::string standby_name;
  // On a coordinator: whether that standby is attached again when it has caught up.
  bool is_attachment_enabled = false;
  // A standby has at most one. A coordinator has the last that the standby is known to have
  // stored, if any, followed by at most one unconfirmed record.
  std::vector<ElectionRecord> records;

  bool operator==(const CoordinatorState&) const = default;
};

// These throw Error. The state is absent until the server has run with a partner.
std::optional<CoordinatorState> read_coordinator_state(const std::filesystem::path& data_directory);
void write_coordinator_state(const std::filesystem::path& data_directory,
                             const CoordinatorState& state);

}  // namespace mpp
