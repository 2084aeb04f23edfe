#include "coordinator/cluster/snapshot_publisher.h"

#include <algorithm>
#include <tuple>

#include "coordinator/cluster/gxid.h"
#include "coordinator/cluster/shared_state.h"
#include "coordinator/cluster/snapshot_registry.h"
#include "host/error_boundary.h"

extern "C" {
#include "access/xact.h"
#include "storage/proc.h"
#include "utils/snapmgr.h"
#include "utils/wait_event.h"
}

namespace mpp {
namespace {

// The floor is this many rounds old, which covers a nested statement's snapshot until a hook
// registers it. A snapshot also stays listed for this many rounds, which covers its passing from
// one holder to the next.
constexpr size_t kDelayRoundCount = 2;
// A session that has registered snapshots, and runs or waits briefly, may be about to register
// another one. It holds the floor for at most this many rounds.
constexpr uint64_t kMaxRunningHoldRoundCount = 20;

DistributedSnapshot take_snapshot() {
  return widen_snapshot_ids(list_snapshot_ids(call_host([] { return GetTransactionSnapshot(); })));
}

// Returns whether the session may be between taking a snapshot and registering it.
bool may_have_unregistered_snapshot(int process_number, const SessionSnapshots& session,
                                    uint64_t held_round_count) {
  const volatile PGPROC* process = GetPGProcByNumber(process_number);
  // Maintenance processes hold snapshots too, but read no distributed table with them.
  if (!process->isRegularBackend || !TransactionIdIsValid(process->xmin)) return false;
  if (!session.snapshots.empty()) {
    // No hook sees the snapshot of a PL/pgSQL expression, or of a statement that is being planned.
    const uint32 wait_event = process->wait_event_info;
    const uint32 wait_class = get_wait_class(wait_event);
    if (wait_class == PG_WAIT_LOCK || wait_event == WAIT_EVENT_PG_SLEEP) return true;
    return (wait_event == 0 || wait_class == PG_WAIT_LWLOCK || wait_class == PG_WAIT_IO) &&
           held_round_count < kMaxRunningHoldRoundCount;
  }
  // The portal of a finished statement may keep xmin set while the transaction is idle.
  return !session.has_registered || process->wait_event_info != WAIT_EVENT_CLIENT_READ;
}

}  // namespace

// The first floor is the empty snapshot, which every other one is after.
SnapshotPublisher::SnapshotPublisher()
    : floors_{std::make_shared<Floor>()}, sessions_(MaxBackends, {.floor = floors_.front()}) {}

// Nodes treat the ids below a floor as finished, so those must never be assigned again. The new id
// also advances the epoch's position after any commit, which exposes an old copy of this disk. An
// idle coordinator uses no ids.
std::optional<DistributedSnapshot> SnapshotPublisher::take_durable_snapshot() {
  call_host([] { StartTransactionCommand(); });
  DistributedSnapshot snapshot = take_snapshot();
  if (snapshot != snapshot_after_own_commit_) {
    const Gxid gxid = try_assign_durable_gxid();
    if (gxid == kInvalidGxid) {
      call_host([] { CommitTransactionCommand(); });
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
  call_host([] { CommitTransactionCommand(); });
  return snapshot;
}

void SnapshotPublisher::update_session(int process_number) {
  Session& session = sessions_[process_number];
  const std::optional<SessionSnapshots> current = read_session_snapshots(process_number);
  if (!current) return;
  session.snapshots.clear();
  for (const auto& ids : current->snapshots) session.snapshots.push_back(widen_snapshot_ids(ids));
  // A session with an unregistered snapshot holds the floor. If its version has changed, it took
  // that snapshot after the previous round.
  const bool has_changed = std::exchange(session.version, current->version) != current->version;
  const bool is_holding =
      may_have_unregistered_snapshot(process_number, *current, round_ - session.floor->round);
  if (!current->is_truncated && (has_changed || !is_holding)) session.floor = floors_.front();
  // This changes the version of a blocked session, however long its wait lasts.
  if (is_holding) request_snapshot_registration(process_number);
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
  for (const auto& snapshots : registered_snapshots_) {
    std::ranges::copy_if(snapshots, std::back_inserter(live.snapshots), [&](const auto& snapshot) {
      return !snapshot.is_at_or_after(live.floor);
    });
  }
  std::ranges::sort(live.snapshots, {}, [](const DistributedSnapshot& snapshot) {
    return std::tie(snapshot.xmax, snapshot.running_gxids);
  });
  live.snapshots.erase(std::ranges::unique(live.snapshots).begin(), live.snapshots.end());
  return live;
}

}  // namespace mpp
