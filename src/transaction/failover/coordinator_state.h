#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

namespace mpp {

// The address of a data node's engine.
struct Voter {
  std::string host;
  uint16_t port = 0;
  // Set only by release 0.3.
  uint64_t incarnation = 0;

  bool operator==(const Voter&) const = default;
};

// The coordinator's notice that its standby is attached, and may begin an election.
struct ElectionRecord {
  // Random and non-zero.
  uint64_t id = 0;
  std::vector<Voter> voters;

  bool operator==(const ElectionRecord&) const = default;
};

// A point in the coordinator's history.
struct CommitProgress {
  static constexpr size_t kFixedFieldCount = 2;
  uint64_t next_gxid = 0;
  uint64_t wal_position = 0;

  bool operator==(const CommitProgress&) const = default;
};

// Whether a server's disk is known not to be an old copy.
enum class HistoryState : uint8_t { kUnconfirmed, kConfirmed, kOutdated };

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
  // One while the standby is attached. Release 0.3 may have stored an earlier one before it.
  std::vector<ElectionRecord> records;

  bool operator==(const CoordinatorState&) const = default;
};

// These throw Error. The state is absent until the server has run with a partner.
std::optional<CoordinatorState> read_coordinator_state(const std::filesystem::path& data_directory);
void write_coordinator_state(const std::filesystem::path& data_directory,
                             const CoordinatorState& state);

}  // namespace mpp
