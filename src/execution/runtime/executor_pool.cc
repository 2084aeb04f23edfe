#include "execution/runtime/executor_pool.h"

#include <cmath>
#include <utility>

#include "common/thread.h"

namespace mpp {
namespace {

// Long enough to amortize reloading the caches after a switch between queries.
constexpr TaskClock::duration kTimeSlice = std::chrono::milliseconds(4);
// A job waits for newer jobs at most this long.
constexpr TaskClock::duration kMaxDelay = std::chrono::milliseconds(50);
constexpr std::chrono::duration<double> kIdleAveragingTime{4};

}  // namespace

ExecutorPool::ExecutorPool(size_t thread_count) : thread_count_(thread_count) {
  while (threads_.size() < thread_count) {
    threads_.push_back(start_thread("mpp executor", [this] { run_jobs(); }));
  }
}

void ExecutorPool::stop() {
  decltype(queue_) dropped_jobs;
  {
    const std::lock_guard lock(mutex_);
    is_stopped_ = true;
    dropped_jobs.swap(queue_);
  }
  queue_changed_.notify_all();
  for (std::thread& thread : threads_) thread.join();
  threads_.clear();
}

void ExecutorPool::schedule(std::shared_ptr<Job> job, bool is_urgent) {
  {
    const std::lock_guard lock(mutex_);
    if (is_stopped_ || (job->position_ && !is_urgent)) return;
    enqueue(std::move(job), is_urgent);
  }
  queue_changed_.notify_one();
}

void ExecutorPool::enqueue(std::shared_ptr<Job> job, bool is_urgent) {
  Job& queued_job = *job;
  if (queued_job.position_) queue_.erase(*queued_job.position_);
  const TaskClock::time_point deadline =
      is_urgent ? TaskClock::time_point()
                : TaskClock::now() + std::min(queued_job.used_time_, kMaxDelay);
  queued_job.position_ = queue_.emplace(deadline, std::move(job));
}

double ExecutorPool::get_idle_fraction() {
  const std::lock_guard lock(mutex_);
  update_idle_fraction(TaskClock::now());
  return idle_fraction_;
}

void ExecutorPool::update_idle_fraction(TaskClock::time_point now) {
  const double current =
      1 - static_cast<double>(busy_thread_count_) / static_cast<double>(thread_count_);
  const double weight = std::exp((std::exchange(update_time_, now) - now) / kIdleAveragingTime);
  idle_fraction_ = std::lerp(current, idle_fraction_, weight);
}

void ExecutorPool::run_jobs() {
  std::unique_lock lock(mutex_);
  while (true) {
    queue_changed_.wait(lock, [this] { return is_stopped_ || !queue_.empty(); });
    if (is_stopped_) return;
    std::shared_ptr<Job> job = std::move(queue_.extract(queue_.begin()).mapped());
    job->position_.reset();
    const TaskClock::time_point start = TaskClock::now();
    update_idle_fraction(start);
    ++busy_thread_count_;
    lock.unlock();
    const bool is_ready = job->run(start + kTimeSlice);
    lock.lock();
    update_idle_fraction(TaskClock::now());
    --busy_thread_count_;
    job->used_time_ += update_time_ - start;
    if (is_ready && !is_stopped_ && !job->position_) {
      enqueue(std::move(job), false);
      continue;
    }
    // This may be the last reference, and the job's destructor may schedule other jobs.
    lock.unlock();
    job.reset();
    lock.lock();
  }
}

}  // namespace mpp
