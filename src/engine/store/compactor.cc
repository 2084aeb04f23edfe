#include "engine/store/compactor.h"

#include <absl/cleanup/cleanup.h>

#include <thread>

#include "common/fault_point.h"
#include "common/log.h"
#include "common/thread.h"
#include "engine/store/write_environment.h"

namespace mpp {
namespace {

constexpr uint64_t kChangesPerMergeCheck = 8;
// Between maintenance passes a merge waits for more inputs, so that it costs less per commit.
constexpr size_t kBusyMinInputCount = 6;
constexpr size_t kPeriodicMinInputCount = 4;
// Large merges pause for up to this multiple of their duration, which leaves the core to queries.
constexpr int kLargeMergePauseFactor = 2;
// A node without a new query or change for this long counts as idle.
constexpr auto kIdleDuration = std::chrono::seconds(5);
constexpr auto kMaxCleanupLockDuration = std::chrono::milliseconds(2);
constexpr auto kCleanupPause = std::chrono::microseconds(200);

void log_failure(std::string_view action) {
  write_log(fmt::format("{} failed: {}", action, describe_current_exception().message));
}

}  // namespace

// Measures the work of the calling thread since its creation.
class Compactor::MergeTimer {
 public:
  // A merge that had a core and the disk to itself, or shared them only with other background
  // work, delayed no query and needs no pause.
  [[nodiscard]] Clock::time_point compute_resume_time(Clock::time_point last_request_time) const {
    const Clock::time_point now = Clock::now();
    if (now > last_request_time + kIdleDuration) return now;
    const Clock::duration elapsed = now - start_time_;
    const Clock::duration waiting_time = elapsed - (get_processor_time() - start_processor_time_);
    return now + kLargeMergePauseFactor * std::min(elapsed, 2 * waiting_time);
  }

 private:
  Clock::time_point start_time_ = Clock::now();
  Clock::duration start_processor_time_ = get_processor_time();
};

Compactor::Compactor(NodeStore& store, const SegmentBuilder& builder, uint64_t write_buffer_bytes,
                     size_t core_count, std::function<bool(ShardId)> may_run_large_merges)
    : store_(store),
      builder_(builder),
      max_merge_bytes_(get_max_segment_bytes(write_buffer_bytes)),
      may_run_large_merges_(std::move(may_run_large_merges)),
      large_merge_runner_("mpp-compact", core_count, write_buffer_bytes / max_merge_bytes_) {}

void Compactor::note_change() {
  last_request_time_ = Clock::now();
  if (++change_count_ % kChangesPerMergeCheck != 0 || is_small_merge_queued_.exchange(true)) return;
  small_merge_thread_.submit([this] {
    is_small_merge_queued_ = false;
    NodeStore::Lock lock = store_.acquire_lock();
    std::vector<TableId> table_ids = store_.take_written_table_ids();
    lock.unlock();
    merge_tables(std::move(table_ids), {MergeSize::kSmall, kBusyMinInputCount, max_merge_bytes_});
  });
}

void Compactor::start_maintenance() {
  if (is_cleanup_queued_.exchange(true)) return;
  small_merge_thread_.submit([this] {
    is_cleanup_queued_ = false;
    try {
      clean_up();
    } catch (...) {
      log_failure("cleanup");
    }
    merge_tables(list_tables(), {MergeSize::kSmall, kPeriodicMinInputCount, max_merge_bytes_});
    if (is_large_merge_queued_.exchange(true)) return;
    large_merge_thread_.submit([this] {
      merge_tables(list_tables(), {MergeSize::kLarge, kPeriodicMinInputCount, max_merge_bytes_});
      is_large_merge_queued_ = false;
    });
  });
}

void Compactor::adopt_design(const TableSchema& schema) {
  const SegmentDesign design = get_segment_design(schema);
  {
    const NodeStore::Lock lock = store_.acquire_lock();
    for (const TableId table_id : store_.list_table_ids({&schema.storage_id, 1}))
      store_.find_table(table_id)->adopt_design(design);
  }
  start_maintenance();
}

void Compactor::vacuum_storage(const TableSchema& schema, std::function<bool(ShardId)> is_follower,
                               std::function<void(std::optional<ErrorInfo>)> done) {
  const MergePolicy policy{MergeSize::kLarge, 2, max_merge_bytes_, get_segment_design(schema)};
  ++vacuum_count_;
  large_merge_thread_.submit([this, storage_id = schema.storage_id, policy,
                              is_follower = std::move(is_follower), done = std::move(done)] {
    const absl::Cleanup finish_vacuum = [this] { --vacuum_count_; };
    try {
      clean_up();
      const std::vector<TableId> table_ids = list_tables({&storage_id, 1});
      large_merge_runner_.run_loop(table_ids.size(), [&](size_t index) {
        MergePolicy table_policy = policy;
        if (is_follower(table_ids[index].replica.shard_id)) table_policy.size = MergeSize::kSmall;
        vacuum_table(table_ids[index], table_policy);
      });
    } catch (...) {
      return done(describe_current_exception());
    }
    done(std::nullopt);
  });
}

void Compactor::stop() {
  is_stopped_ = true;
  small_merge_thread_.stop();
  large_merge_thread_.stop();
}

void Compactor::vacuum_table(TableId table_id, const MergePolicy& policy) {
  // Concurrent writes must not keep this going for ever.
  size_t max_merge_count = 0;
  if (const NodeStore::Lock lock = store_.acquire_lock(); store_.find_table(table_id)) {
    if (policy.forced_design) store_.find_table(table_id)->adopt_design(*policy.forced_design);
    max_merge_count = 2 * store_.find_table(table_id)->get_segments().size();
  }
  while (max_merge_count > 0 && merge_once(table_id, policy)) --max_merge_count;
}

std::vector<TableId> Compactor::list_tables(std::span<const StorageId> storage_ids) {
  const NodeStore::Lock lock = store_.acquire_lock();
  return store_.list_table_ids(storage_ids);
}

void Compactor::clean_up() {
  hit_fault_point("cleanup_before_removal");
  {
    const MutexLock cleanup_lock(cleanup_mutex_);
    NodeStore::Lock lock = store_.acquire_lock();
    Clock::time_point lock_time = Clock::now();
    const auto allow_other_work = [&]() ABSL_NO_THREAD_SAFETY_ANALYSIS {
      if (Clock::now() < lock_time + kMaxCleanupLockDuration) return;
      lock.unlock();
      // The mutex is not fair, so a waiter would not get it without the pause.
      std::this_thread::sleep_for(kCleanupPause);
      lock.lock();
      lock_time = Clock::now();
    };
    store_.clean_up(allow_other_work,
                    [&](absl::FunctionRef<void()> task) ABSL_NO_THREAD_SAFETY_ANALYSIS {
                      lock.unlock();
                      task();
                      lock.lock();
                      lock_time = Clock::now();
                    });
  }
  hit_fault_point("cleanup_after_removal");
}

void Compactor::await_large_merge_time() const {
  while (!is_stopped_ && vacuum_count_ == 0 && Clock::now() < next_large_merge_time_.load()) {
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
  }
}

void Compactor::pace_large_merge(absl::FunctionRef<void()> build_part) {
  await_large_merge_time();
  if (is_stopped_) throw Error(sqlstate::kQueryCanceled, "the engine is shutting down");
  const MergeTimer timer;
  build_part();
  if (vacuum_count_ == 0) next_large_merge_time_ = timer.compute_resume_time(last_request_time_);
}

bool Compactor::merge_once(TableId table_id, const MergePolicy& policy) {
  if (policy.size == MergeSize::kLarge && !policy.forced_design) {
    // The inputs should not be reserved during the pause.
    await_large_merge_time();
    if (!may_run_large_merges_(table_id.replica.shard_id)) return false;
  }
  NodeStore::Lock lock = store_.acquire_lock();
  Table* table = store_.find_table(table_id);
  if (table == nullptr || is_stopped_) return false;
  const std::optional<MergePlan> plan = plan_merge(*table, policy);
  lock.unlock();
  if (!plan) return false;
  std::vector<MergedSegment> merged;
  try {
    hit_fault_point("compaction_before_merge");
    merged = policy.size == MergeSize::kSmall
                 ? execute_merge(*plan, builder_)
                 : execute_merge(*plan, builder_, large_merge_runner_,
                                 std::bind_front(&Compactor::pace_large_merge, this));
    hit_fault_point("compaction_before_install");
  } catch (...) {
    lock.lock();
    finish_merge(store_, *plan, {});
    lock.unlock();
    throw;
  }
  lock.lock();
  finish_merge(store_, *plan, merged);
  lock.unlock();
  hit_fault_point("compaction_after_install");
  return true;
}

void Compactor::merge_tables(std::vector<TableId> table_ids, const MergePolicy& policy) {
  // Bounds the time until the thread runs a queued cleanup or VACUUM.
  constexpr auto kMaxDuration = std::chrono::milliseconds(500);
  const auto deadline = Clock::now() + kMaxDuration;
  ParallelRunner& runner =
      policy.size == MergeSize::kLarge ? large_merge_runner_ : ParallelRunner::get_serial_runner();
  do {
    const std::vector<TableId> candidate_ids = std::exchange(table_ids, {});
    Mutex mutex;
    runner.run_loop(candidate_ids.size(), [&](size_t index) {
      const TableId table_id = candidate_ids[index];
      try {
        if (!merge_once(table_id, policy)) return;
        const MutexLock lock(mutex);
        table_ids.push_back(table_id);
      } catch (...) {
        if (!is_stopped_) log_failure(fmt::format("compaction of storage {}", table_id.storage_id));
      }
    });
  } while (!table_ids.empty() && Clock::now() < deadline);
}

}  // namespace mpp
