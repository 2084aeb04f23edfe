#include "datanode/mirror.h"

#include <atomic>

#include "common/log.h"
#include "datanode/worker.h"
#include "engine/protocol.h"
#include "host/error_boundary.h"
#include "host/replication_queue.h"
#include "host/settings.h"

extern "C" {
#include "access/xlog.h"
#include "access/xlogrecovery.h"
#include "postmaster/interrupt.h"
#include "replication/walsender_private.h"
#include "storage/latch.h"
#include "storage/proc.h"
#include "utils/fmgrprotos.h"
}

namespace mpp {
namespace {

constexpr std::chrono::milliseconds kIdlePollInterval{1000};
constexpr std::chrono::milliseconds kPromotionPollInterval{5};

bool is_in_recovery() {
  return call_host([] { return RecoveryInProgress(); });
}

}  // namespace

ReplicationPositions read_mirror_positions() {
  return call_host([] {
    LWLockAcquire(SyncRepLock, LW_SHARED);
    const ReplicationPositions positions{.mirror_flushed = WalSndCtl->lsn[SYNC_REP_WAIT_FLUSH],
                                         .mirror_replayed = WalSndCtl->lsn[SYNC_REP_WAIT_APPLY]};
    LWLockRelease(SyncRepLock);
    return positions;
  });
}

// The first half of the host's SyncRepWaitForLSN, which would block, and which returns without the
// mirror's flush if it is cancelled. The WAL sender removes the entry and sets the latch.
void set_latch_at_mirror_flush(uint64_t position) {
  call_host([&] {
    LWLockAcquire(SyncRepLock, LW_EXCLUSIVE);
    if (WalSndCtl->lsn[SYNC_REP_WAIT_FLUSH] >= position) {
      SetLatch(MyLatch);
    } else if (dlist_node_is_detached(&MyProc->syncRepLinks)) {
      join_flush_queue(position);
    }
    LWLockRelease(SyncRepLock);
  });
}

void wait_for_promotion() {
  if (!is_in_recovery()) return;
  std::atomic<bool> is_promotion_requested = false;
  std::unique_ptr<Mesh> mesh;
  const auto handle_message = [&, latch = MyLatch](const Message& message) {
    const ControlMessage control = decode_control_message(message);
    const auto* request = std::get_if<GetNodeState>(&control.body);
    if (request != nullptr && request->may_promote) {
      is_promotion_requested = true;
      SetLatch(latch);
    } else {
      const ErrorInfo error{std::string(sqlstate::kObjectNotInPrerequisiteState),
                            "its disk is that of a mirror"};
      mesh->send(encode_control_message(message.source, {control.request_id, error}));
    }
  };
  mesh = Mesh::create(load_mesh_options(), {.on_message = handle_message});
  mesh->start();
  bool is_promoting = false;
  while (!ShutdownRequestPending && is_in_recovery()) {
    if (is_promotion_requested && !std::exchange(is_promoting, true)) {
      write_log("the coordinator promotes this mirror");
      // The host first replays all the WAL that it has received.
      call_host([] { DirectFunctionCall2(pg_promote, BoolGetDatum(false), Int32GetDatum(1)); });
    }
    // Otherwise the startup process sleeps for wal_retrieve_retry_interval before it notices.
    if (is_promoting) call_host(WakeupRecovery);
    wait_for_event(is_promoting ? kPromotionPollInterval : kIdlePollInterval);
  }
}

}  // namespace mpp
