#include "engine/control/job_runner.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "engine/control/split_comparison.h"
#include "engine/control/split_history.h"

namespace mpp {
namespace {

// The last round starts after a round of at most this size, or after kMaxRoundCount rounds.
constexpr uint64_t kMaxFinalByteCount = uint64_t{1} << 20;
constexpr int kMaxRoundCount = 10;
// New transactions wait while the controller waits for a lock, so the first attempts are brief. The
// timeout doubles with each failure, and the delay before the next attempt is a multiple of it.
constexpr ControlTime kMinLockTimeout{125};
constexpr int kMaxDoublingCount = 5;
constexpr int kUrgentDoublingCount = 4;
constexpr int kRetryDelayFactor = 3;
constexpr ControlTime kMinHandoverTimeout{1800};
// The time for the last round is this plus twice the lock timeout.
constexpr ControlTime kLastRoundTimeout{2000};

ShardLockKind get_lock_kind(const ShardJob& job) {
  return job.kind == JobKind::kCopy || job.kind == JobKind::kRecovery ? ShardLockKind::kCommit
                                                                      : ShardLockKind::kWrite;
}

bool involves_node(const ShardJob& job, NodeIndex node_index) {
  return job.node_index == node_index ||
         std::ranges::count(job.sources, node_index, &ReplicaLocation::node_index) > 0;
}

}  // namespace

std::string describe_shard(ShardId shard_id) {
  return shard_id == kReplicatedShardId ? "the replicated shard"
                                        : fmt::format("shard {}", shard_id);
}

std::string JobRunner::describe_job(const ShardJob& job) const {
  const std::string shard = describe_shard(job.shard_id);
  if (job.kind == JobKind::kSplit) return "the split of " + shard;
  if (job.kind == JobKind::kRecovery) {
    return fmt::format("the recovery of {} on data node \"{}\"", shard,
                       options_.nodes.at(job.node_index).name);
  }
  return fmt::format("the {} of {} to data node \"{}\"",
                     job.kind == JobKind::kCopy ? "copy" : "leadership transfer", shard,
                     options_.nodes.at(job.node_index).name);
}

bool JobRunner::may_start(JobKind kind, ShardId shard_id, NodeIndex node_index) const {
  const auto failure = failures_.find({kind, shard_id, node_index});
  return failure == failures_.end() || now_ >= failure->second.retry_time ||
         is_handover({kind, shard_id, node_index});
}

void JobRunner::start_job(ShardJob job) {
  RunningJob& running = jobs_.emplace_back(RunningJob{std::move(job)});
  if (running.kind != JobKind::kLeaderChange)
    running.replica_id = editor_.edit_layout().map.version;
}

ControlTime JobRunner::get_lock_timeout(const ShardJob& job) const {
  const auto failure = failures_.find({job.kind, job.shard_id, job.node_index});
  const int doubling_count = (failure == failures_.end() ? 0 : failure->second.count) +
                             (job.is_urgent ? kUrgentDoublingCount : 0);
  return kMinLockTimeout * (1 << std::min(doubling_count, kMaxDoublingCount));
}

bool JobRunner::is_handover(const ShardJob& job) const {
  const Shard* shard = editor_.get_next().map.find_shard(job.shard_id);
  return job.kind == JobKind::kLeaderChange && shard != nullptr &&
         monitor_.get_node(shard->get_leader_node()).connection.is_stopping;
}

// A transaction that has outlasted the previous attempt and the delay after it will probably
// outlast this attempt too. Holding back new writers would then only stall them.
bool JobRunner::is_deferrable(const ShardJob& job) const {
  return job.kind == JobKind::kLeaderChange && !job.is_urgent &&
         failures_.contains({job.kind, job.shard_id, job.node_index});
}

// Transactions that overlap never leave the lock free, unless one attempt outlasts them all.
ControlTime JobRunner::get_drain_timeout(const ShardJob& job) const {
  const ControlTime timeout = get_lock_timeout(job);
  // A deferrable attempt waits for the overdue transactions, and then for those that began
  // meanwhile.
  if (is_handover(job) && failures_.contains({job.kind, job.shard_id, job.node_index}))
    return std::max(kMinHandoverTimeout, environment_.get_transaction_duration() * 5 / 2);
  if (!is_operator_waiting_ || get_lock_kind(job) != ShardLockKind::kWrite) return timeout;
  return std::max(timeout, environment_.get_transaction_duration() * 3 / 2);
}

void JobRunner::record_failure(const ShardJob& job, const std::string& reason) {
  const ControlTime delay = kRetryDelayFactor * get_lock_timeout(job);
  Failure& failure = failures_[{job.kind, job.shard_id, job.node_index}];
  if (failure.count++ == 0) failure.first_time = now_;
  failure.retry_time = now_ + delay;
  const std::string message = fmt::format("{} will be retried: {}", describe_job(job), reason);
  if (std::exchange(failure.message, message) != message) environment_.log_event(message);
}

void JobRunner::clear_failures() {
  failures_.clear();
  next_write_lock_time_ = {};
}

void JobRunner::advance_jobs(ControlTime now, std::span<const NodeIndex> disconnected_nodes) {
  now_ = now;
  std::erase_if(failures_, [&](const auto& entry) {
    return now > entry.second.retry_time + options_.repair_delay;
  });
  for (auto job = jobs_.begin(); job != jobs_.end();) {
    // Once the result is in the layout, only a later change of the map can undo it.
    if (job->error.empty() && job->phase != Phase::kPublishing)
      job->error = find_abort_reason(*job, disconnected_nodes);
    while (job->error.empty() && advance_phase(*job)) {
    }
    if (job->error.empty() && job->phase != Phase::kDone) {
      ++job;
      continue;
    }
    if (!job->error.empty()) abandon_job(*job);
    if (job->phase >= Phase::kLocking) release_lock(*job);
    job = jobs_.erase(job);
  }
}

std::string JobRunner::find_abort_reason(const RunningJob& job,
                                         std::span<const NodeIndex> disconnected_nodes) const {
  for (const NodeIndex node_index : disconnected_nodes) {
    if (involves_node(job, node_index)) {
      return fmt::format("data node \"{}\" was disconnected", options_.nodes.at(node_index).name);
    }
  }
  const Shard* shard = editor_.get_next().map.find_shard(job.shard_id);
  const auto is_listed = [&](ReplicaLocation source) {
    return std::ranges::count(shard->replicas, source) > 0;
  };
  if (shard == nullptr || !std::ranges::all_of(job.sources, is_listed) ||
      (job.lost_shard && *job.lost_shard != *shard))
    return "its replicas have changed";
  return {};
}

bool JobRunner::advance_phase(RunningJob& job) {
  const ReplicaId published_version = editor_.get_published().map.version;
  switch (job.phase) {
    case Phase::kStarting:
      if (published_version < job.replica_id) return false;
      start_round(job, false);
      job.phase = Phase::kBuilding;
      return true;
    case Phase::kBuilding:
      if (!job.unanswered_request_ids.empty()) return false;
      if (job.round_byte_count > kMaxFinalByteCount && job.round_count < kMaxRoundCount) {
        start_round(job, false);
        return false;
      }
      if (get_lock_kind(job) == ShardLockKind::kWrite && !job.is_urgent && !is_handover(job) &&
          now_ < next_write_lock_time_)
        return false;
      job.phase_start_time = now_;
      job.phase = Phase::kLocking;
      return true;
    case Phase::kLocking:
      if (!environment_.try_acquire_lock(get_lock_kind(job), job.shard_id, is_deferrable(job)) &&
          !job.is_takeover) {
        if (now_ <= job.phase_start_time + get_drain_timeout(job)) return false;
        job.error = "a transaction that has written the shard is still open";
        next_write_lock_time_ =
            std::max(next_write_lock_time_, now_ + kRetryDelayFactor * get_drain_timeout(job));
        return false;
      }
      start_round(job, true);
      job.phase_start_time = now_;
      job.phase = Phase::kLastRound;
      return true;
    case Phase::kLastRound:
      if (!job.unanswered_request_ids.empty()) {
        if (now_ > job.phase_start_time + kLastRoundTimeout + 2 * get_lock_timeout(job))
          job.error = "its last round has timed out";
        return false;
      }
      job.error = check_parts(job);
      if (!job.error.empty()) return false;
      apply_result(job);
      job.final_version = editor_.get_next().map.version;
      job.phase = Phase::kPublishing;
      return true;
    case Phase::kPublishing:
      if (published_version < job.final_version) return false;
      environment_.log_event(
          fmt::format("{} is complete, after {} bytes", describe_job(job), job.total_byte_count));
      failures_.erase({job.kind, job.shard_id, job.node_index});
      // A copy ends the attempts to recover the shard from the node's damaged replica.
      failures_.erase({JobKind::kRecovery, job.shard_id, job.node_index});
      monitor_.expire_report(job.node_index);
      job.phase = Phase::kDone;
      return true;
    case Phase::kDone:
      break;
  }
  return false;
}

void JobRunner::start_round(RunningJob& job, bool is_last_round) {
  ++job.round_count;
  job.round_byte_count = 0;
  job.divisions.clear();
  job.distributions.clear();
  const auto send_request = [&](NodeIndex node_index, ReplicaRequest request) {
    job.unanswered_request_ids.insert(environment_.send_request(
        node_index, monitor_.get_node(node_index).connection.generation, std::move(request)));
  };
  if (job.kind == JobKind::kRecovery &&
      (is_last_round || job.recovery.verifies_files || !job.recovery.splits.empty())) {
    job.recovery.replica = {job.shard_id, job.replica_id};
    job.recovery.is_preparation = !is_last_round;
    send_request(job.node_index, job.recovery);
  }
  for (const ReplicaLocation source : job.sources) {
    if (job.kind == JobKind::kCopy) {
      send_request(
          job.node_index,
          CopyReplica{.replica = {job.shard_id, job.replica_id},
                      .source = source,
                      .verifies_local_files = job.verifies_local_files,
                      .is_last_round = is_last_round,
                      .repair_sources = job.repair_sources,
                      .keeps_damaged_files = job.keeps_damaged_files,
                      .removes_obsolete_files = job.removes_obsolete_files && job.round_count == 1,
                      .copy_count = options_.copy_count});
    } else if (job.kind == JobKind::kSplit) {
      send_request(source.node_index, SplitReplica{{job.shard_id, source.replica_id},
                                                   job.parts,
                                                   is_last_round,
                                                   {round_robin_storage_ids_.begin(),
                                                    round_robin_storage_ids_.end()}});
    }
  }
}

bool JobRunner::handle_reply(uint64_t request_id, const ReplicaReply& reply) {
  for (RunningJob& job : jobs_) {
    if (job.unanswered_request_ids.erase(request_id) == 0) continue;
    if (const auto* result = std::get_if<ReplicaBuildReply>(&reply)) {
      job.round_byte_count += result->byte_count;
      job.total_byte_count += result->byte_count;
      job.divisions.push_back(result->divisions);
      std::ranges::copy(result->distributions, std::back_inserter(job.distributions));
    } else {
      job.error = std::get<ErrorInfo>(reply).message;
    }
    return true;
  }
  return false;
}

std::string JobRunner::check_parts(const RunningJob& job) {
  const auto [round_robin_ids, diverged_ids] = compare_divisions(job.divisions);
  round_robin_storage_ids_.insert(round_robin_ids.begin(), round_robin_ids.end());
  if (!diverged_ids.empty()) {
    return fmt::format(
        "its replicas have different rows in the tables with the storage ids {}; reload or drop "
        "those tables",
        fmt::join(diverged_ids, ", "));
  }
  return round_robin_ids.empty() ? "" : "its replicas have divided a table differently";
}

void JobRunner::apply_result(const RunningJob& job) {
  switch (job.kind) {
    case JobKind::kCopy:
      return editor_.add_replica(job.shard_id, {job.node_index, job.replica_id});
    case JobKind::kSplit:
      if (editor_.get_next().cluster_version >= kVerifiedRecoveryVersion)
        record_split(editor_.edit_layout(), job.shard_id, job.parts, job.divisions,
                     job.distributions);
      return editor_.split_shard(job.shard_id, job.parts);
    case JobKind::kLeaderChange:
      return editor_.change_leader(job.shard_id, job.node_index);
    case JobKind::kRecovery:
      if (job.is_takeover && job.lost_shard) {
        for (const ReplicaLocation replica : job.lost_shard->replicas) {
          environment_.log_event(
              fmt::format("removing the replica of {} on data node \"{}\", because it is damaged",
                          describe_shard(job.shard_id), options_.nodes[replica.node_index].name));
        }
      }
      return editor_.replace_replicas(job.shard_id, {job.node_index, job.replica_id});
  }
}

// Several copies of one shard can be in their last round at once.
void JobRunner::release_lock(const RunningJob& job) {
  const bool is_needed = std::ranges::any_of(jobs_, [&](const RunningJob& other) {
    return &other != &job && other.phase >= Phase::kLocking && other.shard_id == job.shard_id &&
           get_lock_kind(other) == get_lock_kind(job);
  });
  if (!is_needed) environment_.release_lock(get_lock_kind(job), job.shard_id);
}

void JobRunner::abandon_job(const RunningJob& job) {
  record_failure(job, job.error);
  // The node may have found damage.
  if (job.kind == JobKind::kRecovery) monitor_.expire_report(job.node_index);
  if (job.kind == JobKind::kCopy)
    abandoned_replicas_.push_back({job.node_index, {job.shard_id, job.replica_id}});
  for (const SplitPart& part : job.parts) {
    for (const ReplicaLocation source : job.sources)
      abandoned_replicas_.emplace_back(source.node_index, part.replica);
  }
}

bool JobRunner::has_job(JobKind kind, ShardId shard_id, std::optional<NodeIndex> node_index) const {
  return std::ranges::any_of(jobs_, [&](const ShardJob& job) {
    const bool concerns_shard =
        job.shard_id == shard_id || std::ranges::any_of(job.parts, [&](const SplitPart& part) {
          return part.replica.shard_id == shard_id;
        });
    return job.kind == kind && concerns_shard &&
           node_index.value_or(job.node_index) == job.node_index;
  });
}

size_t JobRunner::count_transfers(NodeIndex node_index) const {
  return std::ranges::count_if(jobs_, [&](const ShardJob& job) {
    return job.kind != JobKind::kLeaderChange && involves_node(job, node_index);
  });
}

bool JobRunner::must_wait_for_space(const ShardJob& job, NodeIndex node_index) const {
  uint64_t claimed_bytes = 0;
  for (const ShardJob& other : jobs_) {
    if (other.kind == JobKind::kSplit ? involves_node(other, node_index)
                                      : other.node_index == node_index)
      claimed_bytes += other.byte_count;
  }
  return claimed_bytes > 0 && job.byte_count > 0 &&
         claimed_bytes + job.byte_count > monitor_.get_node(node_index).report.free_disk_bytes;
}

std::set<NodeIndex> JobRunner::list_failing_nodes() const {
  std::set<NodeIndex> node_indexes;
  for (const auto& [key, failure] : failures_) {
    const auto& [kind, shard_id, node_index] = key;
    if (kind == JobKind::kCopy && failure.count > kMaxDoublingCount &&
        failure.retry_time - failure.first_time > options_.repair_delay) {
      node_indexes.insert(node_index);
    }
  }
  return node_indexes;
}

std::string JobRunner::get_last_error() const {
  const auto last = std::ranges::max_element(
      failures_, {}, [](const auto& entry) { return entry.second.retry_time; });
  return last == failures_.end() ? "" : last->second.message;
}

}  // namespace mpp
