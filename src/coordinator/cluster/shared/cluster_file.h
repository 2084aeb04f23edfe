#pragma once

// What the coordinator stores to detect old, empty and swapped disks: the cluster's id, each node's
// vote number and the coordinator's epochs. Functions need a transaction and throw PostgresError.

#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "coordinator/cluster/shared/shared_state.h"
#include "engine/commit_protocol.h"

namespace mpp {

// One run of the dispatcher.
struct Epoch {
  uint64_t id = 0;
  // The next transaction id at the start of this epoch. A node that presents the previous epoch
  // with a higher id has seen transactions that this disk lacks.
  Gxid start_position = kInvalidGxid;
  // The end of WAL at the start of this epoch. It bounds EpochPosition::commit_position likewise.
  uint64_t start_wal_position = 0;
};

struct ClusterHistory {
  uint64_t cluster_id = 0;
  uint32_t timeline = 0;
  // Oldest first; the last is the current one.
  std::vector<Epoch> epochs;
};

// Gives a restored cluster an id that differs from the original's in its lower half. A node that is
// left over from the original is then not taken for one that a later disk of this cluster has used.
void renew_cluster_id();
// Returns whether the ids are those of one cluster, or of clusters that were restored from it.
constexpr bool have_common_origin(uint64_t first_cluster_id, uint64_t second_cluster_id) {
  return first_cluster_id >> 32 == second_cluster_id >> 32;
}

// Durably adds an epoch, and loads the vote numbers into shared memory.
ClusterHistory begin_epoch();

// A node may have raised its vote number for votes that the coordinator never received. Each
// activation therefore skips this many numbers, so that a disk from an earlier activation always
// has a lower number than the recorded one.
inline constexpr uint64_t kActivationVoteGap = uint64_t{1} << 20;
// Returns a number above all that any earlier dispatcher has given to or received from a node.
// `previous_first_number` is the result for the last dispatcher. Precondition: begin_epoch() has
// run.
uint64_t choose_first_vote_number(uint64_t previous_first_number);

// Ensures that the highest vote numbers received from these nodes precede every later WAL record.
void log_vote_numbers(std::span<const NodeIndex> node_indexes);

void log_all_vote_numbers();

struct ReplayedHistory {
  uint64_t cluster_id = 0;
  // By node index.
  std::vector<uint64_t> vote_numbers;
  // Includes 0, which an empty disk presents.
  std::set<uint64_t> epoch_ids = {0};
};

// Changes nothing, and throws kDataCorrupted unless the file is intact and has an epoch.
ReplayedHistory read_replayed_history();

// Returns whether the node follows a standby that was promoted in this coordinator's place.
bool is_superseded(const ClusterHistory& history, const GetNodeStateReply& node_state);

struct DiskMismatch {
  std::string reason;
  // The node's disk is empty, or an old copy of its own. It may rejoin without its replicas.
  bool is_node_outdated = false;
  bool is_coordinator_outdated = false;
};

// Returns why the node must not be served, if its disk or the coordinator's lacks something that
// the other has seen. Calls no PostgreSQL function.
std::optional<DiskMismatch> find_disk_mismatch(const ClusterHistory& history, NodeIndex node_index,
                                               const GetNodeStateReply& node_state);

}  // namespace mpp
