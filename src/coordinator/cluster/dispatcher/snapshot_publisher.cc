#include "coordinator/cluster/dispatcher/snapshot_publisher.h"

#include <algorithm>
#include <fstream>

#include "coordinator/cluster/shared/gxid.h"
#include "coordinator/cluster/shared/retained_snapshot_list.h"
#include "coordinator/cluster/shared/shared_state.h"
#include "coordinator/cluster/shared/snapshot_registry.h"
#include "postgres/error_boundary.h"
#include "transaction/coverage.h"

extern "C" {
#include "access/xact.h"
#include "storage/proc.h"
#include "utils/snapmgr.h"
}

namespace mpp {
namespace {

// The floor is at least this many rounds old. A snapshot also stays listed for this many rounds,
// which covers its passing from an exporting session to an importing one.
constexpr size_t kDelayRoundCount = 2;

// A process that is stopped for this many rounds keeps only the snapshots that it has listed. If it
// was stopped between taking a snapshot and listing it, the nodes refuse that one as too old.
constexpr int kMaxStoppedRoundCount = 10;

bool is_process_stopped(int process_number) {
  std::ifstream status(fmt::format("/proc/{}/status", GetPGProcByNumber(process_number)->pid));
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with("State:")) return line.ends_with("stopped)") || line.ends_with("stop)");
  }
  return false;
}

DistributedSnapshot take_snapshot() {
  return widen_snapshot_ids(
      list_snapshot_ids(call_postgres([] { return GetTransactionSnapshot(); })));
}

// Returns whether the process holds any snapshot with which it may read a distributed table.
bool holds_snapshots(int process_number, const SessionSnapshots& session) {
  const volatile PGPROC* process = GetPGProcByNumber(process_number);
  if (!TransactionIdIsValid(process->xmin)) return false;
  if (session.has_used_nodes) return true;
  // A WAL sender has a transaction while it exports the snapshot of a new slot.
  if (process->procgloballist == &ProcGlobal->walsenderFreeProcs)
    return process->vxid.lxid != InvalidLocalTransactionId;
  // A parallel worker reads with its leader's snapshots. The others do not run users' queries.
  const PGPROC* leader = process->lockGroupLeader;
  return (leader == nullptr || leader == process) &&
         (process->statusFlags & (PROC_IS_AUTOVACUUM | PROC_IN_VACUUM)) == 0;
}

}  // namespace

// The first floor is the empty snapshot, which every other one is after.
SnapshotPublisher::SnapshotPublisher()
    : floors_{std::make_shared<Floor>()},
      sessions_(MaxBackends, {.floor = floors_.front(), .next_floor = floors_.front()}) {}

// Takes a snapshot that can serve as a floor. Nodes treat the ids below a floor as finished, so
// recovery must never assign them again; the function ensures that by making a newer id durable.
// That id also advances EpochPosition::position after any commit, so that the nodes can expose an
// old copy of this disk. If no other transaction has run since the last call, no id is consumed.
std::optional<DistributedSnapshot> SnapshotPublisher::take_durable_snapshot() {
  call_postgres([] { StartTransactionCommand(); });
  DistributedSnapshot snapshot = take_snapshot();
  if (snapshot != snapshot_after_own_commit_) {
    const Gxid gxid = try_assign_durable_gxid();
    if (gxid == kInvalidGxid) {
      call_postgres([] { CommitTransactionCommand(); });
      return std::nullopt;
    }
    snapshot_after_own_commit_ = snapshot;
    for (Gxid running = snapshot.xmax; running < gxid; ++running) {
      if (TransactionIdIsNormal(static_cast<TransactionId>(running))) {
        snapshot_after_own_commit_.running_gxids.push_back(running);
      }
    }
    snapshot_after_own_commit_.xmax = gxid + 1;
  }
  call_postgres([] { CommitTransactionCommand(); });
  return snapshot;
}

void SnapshotPublisher::update_session(int process_number) {
  Session& session = sessions_[process_number];
  const std::optional<SessionSnapshots> current = read_session_snapshots(process_number);
  if (!current) return;
  // A truncated list may omit a snapshot that the floor has already passed.
  std::erase_if(session.snapshots, [&](const DistributedSnapshot& snapshot) {
    return !current->is_truncated || snapshot.is_at_or_after(session.floor->snapshot);
  });
  for (const auto& ids : current->snapshots) {
    DistributedSnapshot snapshot = widen_snapshot_ids(ids);
    if (std::ranges::count(session.snapshots, snapshot) == 0)
      session.snapshots.push_back(std::move(snapshot));
  }
  const bool is_renewed = std::exchange(session.version, current->version) != current->version;
  const bool has_snapshots = holds_snapshots(process_number, *current);
  const bool is_stopped = has_snapshots && !is_renewed && is_process_stopped(process_number);
  session.stopped_round_count = is_stopped ? session.stopped_round_count + 1 : 0;
  if (!has_snapshots) {
    session.floor = floors_.front();
    session.next_floor = floors_.back();
    if (!is_renewed && !session.snapshots.empty()) request_snapshot_registration(process_number);
  } else if ((is_renewed || session.stopped_round_count > kMaxStoppedRoundCount) &&
             !current->is_truncated) {
    if (!is_renewed) abandon_unlisted_snapshots(process_number);
    // The list was complete at some moment after the previous round, except for a snapshot that the
    // session had taken but not yet pushed on the active stack. The session may have been paused in
    // that state for any time, but it took the snapshot after its previous renewal, so the snapshot
    // is at or after `next_floor`.
    session.floor = std::ranges::min(floors_.front(), session.next_floor, {}, &Floor::round);
    session.next_floor = floors_.back();
  } else {
    // The session holds the floor back until it renews its list.
    request_snapshot_registration(process_number);
  }
}

std::optional<LiveSnapshots> SnapshotPublisher::collect_live_snapshots() {
  std::optional<DistributedSnapshot> newest = take_durable_snapshot();
  if (!newest) return std::nullopt;
  floors_.push_back(std::make_shared<Floor>(++round_, std::move(*newest)));
  registered_snapshots_.emplace_back();
  if (floors_.size() > kDelayRoundCount + 1) {
    floors_.pop_front();
    registered_snapshots_.pop_front();
  }
  const Floor* floor = floors_.front().get();
  for (int process_number = 0; process_number < MaxBackends; ++process_number) {
    update_session(process_number);
    const Session& session = sessions_[process_number];
    if (session.floor->round < floor->round) floor = session.floor.get();
    std::ranges::copy(session.snapshots, std::back_inserter(registered_snapshots_.back()));
  }

  LiveSnapshots live{.floor = floor->snapshot};
  const auto add_snapshots = [&](const std::vector<DistributedSnapshot>& snapshots) {
    std::ranges::copy_if(snapshots, std::back_inserter(live.snapshots), [&](const auto& snapshot) {
      return !snapshot.is_at_or_after(live.floor);
    });
  };
  std::ranges::for_each(registered_snapshots_, add_snapshots);
  // A session adds a retained snapshot to that list before it releases its own copy, so the list
  // must be read after the sessions.
  call_postgres([] { StartTransactionCommand(); });
  add_snapshots(collect_retained_snapshots(live));
  call_postgres([] { CommitTransactionCommand(); });
  sort_distinct_snapshots(live.snapshots);
  return live;
}

}  // namespace mpp
