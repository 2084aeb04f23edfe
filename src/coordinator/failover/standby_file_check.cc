#include "coordinator/failover/standby_file_check.h"

#include "common/log.h"
#include "coordinator/cluster/shared/logged_file.h"
#include "coordinator/cluster/shared/optional_nodes.h"
#include "coordinator/failover/replayed_cluster.h"
#include "postgres/error_boundary.h"

extern "C" {
#include "access/xact.h"
#include "access/xlogrecovery.h"
}

namespace mpp {

void StandbyFileCheck::run_tick(bool is_disk_current) {
  constexpr int kCheckIntervalTickCount = 20;
  const bool is_discard_due = is_disk_current && !has_discarded_nodes_ && !has_damage_;
  if (remaining_tick_count_-- > 0 && !is_discard_due) return;
  has_discarded_nodes_ = is_disk_current;
  const XLogRecPtr replay_position = GetXLogReplayRecPtr(nullptr);
  try {
    const std::optional<ReplayedCluster> cluster = ReplayedCluster::read_state();
    if (cluster && is_disk_current) discard_required_nodes(cluster->get_layout_nodes());
    call_postgres(StartTransactionCommand);
    verify_snapshot_file();
    call_postgres(CommitTransactionCommand);
    has_damage_ = false;
  } catch (const Error& error) {
    call_postgres(AbortCurrentTransaction);
    // The blocks may belong to different versions, so the next tick reads them again.
    if (GetCurrentReplayRecPtr(nullptr) != replay_position) return;
    if (!std::exchange(has_damage_, true)) {
      write_log(
          fmt::format("this standby cannot be promoted, and needs \"mppctl attach-standby\": {}",
                      error.what()));
    }
  }
  remaining_tick_count_ = kCheckIntervalTickCount;
}

}  // namespace mpp
