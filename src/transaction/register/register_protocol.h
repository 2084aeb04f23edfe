#pragma once

// The values and messages of the commit register. README.md has the rules.

#include <cstdint>
#include <vector>

#include "common/types.h"

namespace mpp {

// The end of a record in the coordinator's WAL. Two disks can have different records at one `lsn`,
// but not within one epoch. Epoch 0 is the start of every history.
struct WalPosition {
  uint64_t epoch_id = 0;
  uint64_t lsn = 0;
  // Rises with every promotion. It tells a replaced coordinator from one with an old disk.
  uint32_t timeline = 0;

  bool operator==(const WalPosition&) const = default;
};

// The WAL that a server has.
struct WalHistory {
  // The last position of each epoch.
  std::vector<WalPosition> epoch_ends;

  [[nodiscard]] bool contains(WalPosition position) const;
};

// In ascending order.
using VoterSet = std::vector<NodeIndex>;

struct RegisterRecord {
  // 0 on an empty disk.
  uint64_t term = 0;
  uint64_t sequence_number = 0;
  WalPosition position;
  VoterSet voters;
  // Not empty during a change of the voters.
  VoterSet next_voters;
  uint64_t cluster_id = 0;

  // Returns the members of both sets.
  [[nodiscard]] VoterSet list_all_voters() const;
  [[nodiscard]] bool is_later_than(const RegisterRecord& other) const;
  bool operator==(const RegisterRecord&) const = default;
};

enum class RegisterRequestKind : uint8_t { kRead, kPromise, kStore };

// A connection has at most one unanswered request.
struct RegisterRequest {
  RegisterRequestKind kind = RegisterRequestKind::kRead;
  // For kPromise.
  uint64_t term = 0;
  // For kPromise: whether the sender has won `term`.
  bool is_acting = false;
  // For kStore.
  RegisterRecord record;
};

// The voter's state after the request.
struct RegisterReply {
  uint64_t promised_term = 0;
  RegisterRecord record;
  // Whether the promise is bound to the connection of the request.
  bool holds_promise = false;
  // Whether the voter has accepted a kStore since its start, so that its disk is not an old copy.
  bool is_current = false;
  // The data node sets the remaining fields. This one is the latest position that it has learned
  // from commit outcomes.
  WalPosition known_position;
  // Whether a coordinator has checked the node's disk since the node's start.
  bool is_activated = false;
};

// The simulation omits each rule in turn, to show that it would detect the resulting failure.
enum class RegisterRule : uint8_t {
  kNone,
  kDistrustRestartedVoter,
  kDistrustReconnectedStandby,
  kReadAfterPromise,
  kAdmitAfterRound,
  kColdStartNeedsAll,
  kCheckWal,
  kCompareHistory,
  kPublishBeforeRelease,
  kCommitNeedsHalf,
  kConfirmReads,
  kConfirmWithAllStandbys,
  kJointChange,
  kStrictPromise,
  kStandbyReadNeedsMajority,
};

}  // namespace mpp
