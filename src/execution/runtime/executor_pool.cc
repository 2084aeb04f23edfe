#include "execution/runtime/executor_pool.h"

#include <pthread.h>

#include <cmath>
#include <utility>

#include "common/thread.h"

namespace mpp {
namespace {

// Long enough to amortize reloading the caches after a switch between queries.
constexpr TaskClock::duration kTimeSlice = std::chrono::milliseconds(4);
constexpr std::chrono::duration<double> kIdleAveragingTime{4};

}  // namespace

ExecutorPool::ExecutorPool(size_t thread_count)
    : queue_(thread_count), thread_count_(thread_count) {
  while (threads_.size() < thread_count) {
    threads_.push_back(start_thread("mpp executor", [this] { run_jobs(); }));
  }
}

void ExecutorPool::stop() {
  JobQueue dropped_jobs(thread_count_);
  {
    const std::lock_guard lock(mutex_);
    is_stopped_ = true;
    std::swap(dropped_jobs, queue_);
  }
  queue_changed_.notify_all();
  for (std::thread& thread : threads_) thread.join();
  threads_.clear();
}

void ExecutorPool::schedule(const std::shared_ptr<Job>& job, bool is_urgent) {
  {
    const std::lock_guard lock(mutex_);
    if (is_stopped_ || !queue_.push_job(job, is_urgent, TaskClock::now())) return;
  }
  queue_changed_.notify_one();
}

ExecutorPool::WorkTimes ExecutorPool::get_work_times() {
  const std::lock_guard lock(mutex_);
  update_idle_fraction(TaskClock::now());
  WorkTimes times{.busy_time = busy_time_};
  if (is_stopped_) return times;
  for (std::thread& thread : threads_) {
    clockid_t clock{};
    timespec time{};
    if (pthread_getcpuclockid(thread.native_handle(), &clock) == 0) clock_gettime(clock, &time);
    times.processor_time +=
        std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
  }
  return times;
}

double ExecutorPool::get_idle_fraction() {
  const std::lock_guard lock(mutex_);
  update_idle_fraction(TaskClock::now());
  return idle_fraction_;
}

void ExecutorPool::update_idle_fraction(TaskClock::time_point now) {
  busy_time_ += (now - update_time_) * static_cast<int64_t>(busy_thread_count_);
  const double current =
      1 - static_cast<double>(busy_thread_count_) / static_cast<double>(thread_count_);
  const double weight = std::exp((std::exchange(update_time_, now) - now) / kIdleAveragingTime);
  idle_fraction_ = std::lerp(current, idle_fraction_, weight);
}

void ExecutorPool::run_jobs() {
  std::unique_lock lock(mutex_);
  while (true) {
    queue_changed_.wait(lock, [this] { return is_stopped_ || !queue_.is_empty(); });
    if (is_stopped_) return;
    std::shared_ptr<Job> job = queue_.pop_job();
    const TaskClock::time_point start = TaskClock::now();
    update_idle_fraction(start);
    ++busy_thread_count_;
    lock.unlock();
    const bool is_ready = job->run(start + kTimeSlice);
    lock.lock();
    update_idle_fraction(TaskClock::now());
    --busy_thread_count_;
    queue_.add_run_time(*job, update_time_ - start);
    if (is_ready && !is_stopped_) {
      queue_.push_job(std::move(job), false, update_time_);
      continue;
    }
    // This may be the last reference, and the job's destructor may schedule other jobs.
    lock.unlock();
    job.reset();
    lock.lock();
  }
}

}  // namespace mpp
