#include "execution/runtime/job_queue.h"

#include <algorithm>

namespace mpp {
namespace {

using std::chrono::milliseconds;

// The exclusive upper bounds of the run time per thread in the short and medium levels.
constexpr std::array<TaskClock::duration, 4> kMaxRunTimes = {milliseconds(1), milliseconds(4),
                                                             milliseconds(12), milliseconds(500)};
constexpr size_t kMedium = 3;
constexpr size_t kLong = 4;
// Beyond this run time, a medium job counts as younger by kSeniorityLossFactor times the excess.
constexpr TaskClock::duration kMaxSeniorTime = milliseconds(200);
constexpr int kSeniorityLossFactor = 8;
// A cold cache or a descheduled thread can demote a short job, which would then wait for the whole
// queue of its new level. Up to this run time, it counts as older by kDemotedSeniority.
constexpr TaskClock::duration kMaxDemotedTime = milliseconds(32);
constexpr TaskClock::duration kDemotedSeniority = std::chrono::seconds(5);
// From the shortest level to the long one.
constexpr std::array kWeights = {32, 32, 8, 8, 1};
// A job that cannot yield, or whose evaluator is paused, delays its level by at most this time.
constexpr TaskClock::duration kMaxLevelCharge = milliseconds(100);

size_t find_length(TaskClock::duration total_time, size_t thread_count = 1) {
  const TaskClock::duration run_time = total_time / static_cast<int64_t>(thread_count);
  return std::ranges::upper_bound(kMaxRunTimes, run_time) - kMaxRunTimes.begin();
}

}  // namespace

size_t JobQueue::get_level_index(const Job& job) const {
  // A wrong expectation must not confine a job to the small share of the long level.
  const size_t expected_length = std::min(find_length(job.expected_time_, thread_count_), kMedium);
  return (kMaxPriority - job.priority_) * kLevelsPerPriority +
         std::max(expected_length, find_length(job.used_time_));
}

TaskClock::duration JobQueue::get_time_slice() const {
  for (size_t length = 0; job_count_ > 0 && length + 1 < kMedium; ++length) {
    for (size_t index = length; index < levels_.size(); index += kLevelsPerPriority) {
      if (!levels_[index].jobs.empty()) return kMaxRunTimes[length];
    }
  }
  return kMaxTimeSlice;
}

bool JobQueue::push_job(std::shared_ptr<Job> job, bool is_urgent, TaskClock::time_point now) {
  auto& position = job->position_;
  const bool was_queued = position.has_value();
  if (was_queued && !is_urgent) return false;
  if (position) levels_[position->first].jobs.erase(position->second);
  if (!was_queued) ++job_count_;
  const size_t level_index = is_urgent ? 0 : get_level_index(*job);
  const TaskClock::duration excess_time =
      std::max(job->used_time_, kMaxSeniorTime) - kMaxSeniorTime;
  TaskClock::time_point key = job->start_time_ + kSeniorityLossFactor * excess_time;
  if (job->expected_time_ > TaskClock::duration::zero() && job->used_time_ < kMaxDemotedTime &&
      find_length(job->used_time_) > find_length(job->expected_time_, thread_count_))
    key -= kDemotedSeniority;
  if (level_index % kLevelsPerPriority == kLong) key = now;
  if (is_urgent) key = TaskClock::time_point::min();
  Level& level = levels_[level_index];
  // A level's virtual time does not lag while it has no job. Otherwise its next job would run ahead
  // of all other levels until it had caught up.
  level.virtual_time = std::max(level.virtual_time, virtual_time_);
  position = {level_index, level.jobs.emplace(key, std::move(job))};
  return !was_queued;
}

std::shared_ptr<JobQueue::Job> JobQueue::pop_job() {
  Level& level = *std::ranges::min_element(levels_, {}, [](const Level& candidate) {
    return candidate.jobs.empty() ? TaskClock::duration::max() : candidate.virtual_time;
  });
  virtual_time_ = level.virtual_time;
  std::shared_ptr<Job> job = std::move(level.jobs.extract(level.jobs.begin()).mapped());
  job->position_.reset();
  --job_count_;
  return job;
}

void JobQueue::add_run_time(Job& job, TaskClock::duration run_time) {
  const size_t level_index = get_level_index(job);
  const int weight = kWeights[level_index % kLevelsPerPriority] << (kMaxPriority + job.priority_);
  levels_[level_index].virtual_time += std::min(run_time, kMaxLevelCharge) / weight;
  job.used_time_ += run_time / static_cast<int64_t>(thread_count_);
}

}  // namespace mpp
