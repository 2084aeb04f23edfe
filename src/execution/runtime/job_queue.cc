#include "execution/runtime/job_queue.h"

#include <algorithm>

namespace mpp {
namespace {

enum JobLength : size_t { kShort, kMedium, kLong, kLengthCount };

constexpr TaskClock::duration kMaxShortTime = std::chrono::milliseconds(12);
constexpr TaskClock::duration kMaxMediumTime = std::chrono::milliseconds(500);
// Beyond this run time, a medium job counts as younger by kSeniorityLossFactor times the excess.
constexpr TaskClock::duration kMaxSeniorTime = std::chrono::milliseconds(200);
constexpr int kSeniorityLossFactor = 8;
// By JobLength.
constexpr std::array kWeights = {8, 8, 1};
// A job that cannot yield, or whose evaluator is paused, delays its level by at most this time.
constexpr TaskClock::duration kMaxLevelCharge = std::chrono::milliseconds(100);

}  // namespace

size_t JobQueue::get_level_index(const Job& job) {
  JobLength length = job.used_time_ < kMaxMediumTime ? kMedium : kLong;
  if (job.used_time_ < kMaxShortTime) length = kShort;
  return (kMaxPriority - job.priority_) * kLengthCount + length;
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
  const std::array keys = {is_urgent ? TaskClock::time_point() : now + job->used_time_,
                           job->start_time_ + kSeniorityLossFactor * excess_time, now};
  Level& level = levels_[level_index];
  // A level's virtual time does not lag while it has no job. Otherwise its next job would run ahead
  // of all other levels until it had caught up.
  level.virtual_time = std::max(level.virtual_time, virtual_time_);
  position = {level_index, level.jobs.emplace(keys[level_index % kLengthCount], std::move(job))};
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
  const int weight = kWeights[level_index % kLengthCount] << (kMaxPriority + job.priority_);
  levels_[level_index].virtual_time += std::min(run_time, kMaxLevelCharge) / weight;
  job.used_time_ += run_time / static_cast<int64_t>(thread_count_);
}

}  // namespace mpp
