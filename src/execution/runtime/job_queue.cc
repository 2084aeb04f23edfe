#include "execution/runtime/job_queue.h"

#include <algorithm>

namespace mpp {
namespace {

enum LevelIndex : size_t { kShort, kMedium, kLong };

constexpr TaskClock::duration kMaxShortTime = std::chrono::milliseconds(12);
constexpr TaskClock::duration kMaxMediumTime = std::chrono::milliseconds(500);
constexpr std::array kLevelWeights = {8, 8, 1};

LevelIndex get_level_index(TaskClock::duration used_time) {
  if (used_time < kMaxShortTime) return kShort;
  return used_time < kMaxMediumTime ? kMedium : kLong;
}

}  // namespace

bool JobQueue::push_job(std::shared_ptr<Job> job, bool is_urgent, TaskClock::time_point now) {
  auto& position = job->position_;
  const bool was_queued = position.has_value();
  if (was_queued && !is_urgent) return false;
  if (position) levels_[position->first].jobs.erase(position->second);
  const LevelIndex level_index = is_urgent ? kShort : get_level_index(job->used_time_);
  const std::array keys = {is_urgent ? TaskClock::time_point() : now + job->used_time_,
                           job->start_time_, now};
  Level& level = levels_[level_index];
  // A level earns no credit while it has no job.
  level.virtual_time = std::max(level.virtual_time, virtual_time_);
  position = {level_index, level.jobs.emplace(keys[level_index], std::move(job))};
  return !was_queued;
}

std::shared_ptr<JobQueue::Job> JobQueue::pop_job() {
  Level& level = *std::ranges::min_element(levels_, {}, [](const Level& candidate) {
    return candidate.jobs.empty() ? TaskClock::duration::max() : candidate.virtual_time;
  });
  virtual_time_ = level.virtual_time;
  std::shared_ptr<Job> job = std::move(level.jobs.extract(level.jobs.begin()).mapped());
  job->position_.reset();
  return job;
}

void JobQueue::add_run_time(Job& job, TaskClock::duration run_time) {
  const LevelIndex level_index = get_level_index(job.used_time_);
  levels_[level_index].virtual_time += run_time / kLevelWeights[level_index];
  job.used_time_ += run_time / static_cast<int64_t>(thread_count_);
}

bool JobQueue::is_empty() const { return std::ranges::all_of(levels_, &Jobs::empty, &Level::jobs); }

}  // namespace mpp
