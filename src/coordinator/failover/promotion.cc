#include "coordinator/failover/promotion.h"

#include <functional>
#include <thread>

#include "common/default_timeouts.h"
#include "coordinator/cluster/shared/logged_file.h"
#include "coordinator/cluster/shared/shared_state.h"
#include "coordinator/failover/replay_check.h"
#include "coordinator/failover/succession_state.h"

#include "postgres/error_boundary.h"

extern "C" {
#include "access/xlogrecovery.h"
#include "utils/fmgrprotos.h"
}

namespace mpp {
namespace {

constexpr std::chrono::milliseconds kPollInterval{50};

// Returns whether `is_complete` is true within kVoteTimeout. While it is nullopt, the wait goes on.
bool wait_for_replies(const std::function<std::optional<bool>()>& is_complete) {
  for (auto elapsed = kPollInterval;; elapsed += kPollInterval) {
    std::this_thread::sleep_for(kPollInterval);
    const std::optional<bool> result = is_complete();
    if (result && (*result || elapsed >= kVoteTimeout)) return *result;
  }
}

}  // namespace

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
  const CommitProgress progress = read_replayed_progress();
  const std::optional<ReplayCheck> check = start_replay_check(progress);
  const ElectionRecord& record = records.back();
  if (!check || !wait_for_replies([&] { return check->evaluate_replies(record); })) return;
  const auto client = start_requests(record.voters, {record.id, Candidate::kStandby, progress});
  if (wait_for_replies([&] {
        return count_votes(record, list_replies<VoteReply>(*client), Candidate::kStandby, false) >=
               ElectionResult::kWonAfterRestarts;
      }))
    request_promotion();
}

}  // namespace mpp
