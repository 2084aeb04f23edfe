#include "coordinator/failover/promotion.h"

#include <thread>

#include "coordinator/cluster/shared/logged_file.h"
#include "coordinator/cluster/shared/shared_state.h"
#include "coordinator/failover/register_driver.h"
#include "coordinator/failover/succession_state.h"
#include "postgres/settings.h"

#include "postgres/error_boundary.h"

extern "C" {
#include "access/xlogrecovery.h"
#include "utils/fmgrprotos.h"
}

namespace mpp {

void request_promotion() {
  call_postgres([] { DirectFunctionCall2(pg_promote, BoolGetDatum(false), Int32GetDatum(1)); });
}

void end_recovery_without_sessions(std::chrono::milliseconds promotion_delay) {
  // A standby has no dispatcher, so this is the time since its shared memory was created.
  const auto uptime = get_node_status(0).get_downtime();
  if (HotStandbyActive() || promotion_delay.count() == 0 ||
      uptime < promotion_delay * kStartupDelayFactor)
    return;
  const std::vector<ElectionRecord> records = read_succession_state(true).records;
  if (records.empty() || records.back().voters.size() < kMinAutomaticVoterCount) return;
  verify_snapshot_file();
  RegisterLink link;
  RegisterDriver driver(link);
  // A cold start takes up to one timeout.
  for (auto tick_count = 2 * get_peer_timeout() / kTickInterval;
       tick_count > 0 && !driver.get_missing_position(); --tick_count) {
    driver.run_tick(ElectionRequest::kObserve);
    if (driver.can_win()) return request_promotion();
    std::this_thread::sleep_for(kTickInterval);
    check_for_interrupts();
  }
}

}  // namespace mpp
