#include "execution/runtime/executor_pool.h"

#include <utility>

#include "common/parallel_runner.h"
#include "common/thread.h"
#include "network/connection.h"

namespace mpp {
namespace {

// The delay of small messages for each queued job per thread. If jobs queue here, the receivers are
// probably busy too, and would not process an earlier message any sooner.
constexpr std::chrono::milliseconds kSendDelayPerJob{25};
constexpr std::chrono::milliseconds kMaxSendDelay{150};

}  // namespace

constinit thread_local ExecutorPool::Worker* ExecutorPool::current_worker_ = nullptr;

ExecutorPool::ExecutorPool(size_t thread_count)
    : queue_(thread_count), thread_count_(thread_count) {
  const MutexLock lock(mutex_);
  while (workers_.size() < thread_count) start_worker();
}

void ExecutorPool::start_worker() {
  std::list<Worker> added;
  const auto worker = added.emplace(added.end(), *this);
  worker->thread = start_thread("mpp executor", [this, worker] {
    yield_priority_to_requests();
    run_jobs(worker);
  });
  workers_.splice(workers_.end(), added);
}

void ExecutorPool::stop() {
  JobQueue dropped_jobs(thread_count_);
  MutexLock lock(mutex_);
  is_stopped_ = true;
  std::swap(dropped_jobs, queue_);
  // No worker starts or is removed once is_stopped_ is set.
  std::list<Worker> workers = std::exchange(workers_, {});
  for (Worker& worker : workers) worker.resumed.notify_one();
  lock.unlock();
  queue_changed_.notify_all();
  for (Worker& worker : workers) worker.thread.join();
  if (exited_thread_.joinable()) exited_thread_.join();
}

void ExecutorPool::schedule(const std::shared_ptr<Job>& job, bool is_urgent) {
  {
    const MutexLock lock(mutex_);
    update_work_times(TaskClock::now());
    if (is_stopped_ || !queue_.push_job(job, is_urgent, update_time_)) return;
    if (busy_thread_count_ == thread_count_) return update_time_slice();
  }
  queue_changed_.notify_one();
}

ExecutorPool::WorkTimes ExecutorPool::get_work_times() {
  const MutexLock lock(mutex_);
  update_work_times(TaskClock::now());
  return work_times_;
}

void ExecutorPool::update_work_times(TaskClock::time_point now) {
  const TaskClock::duration elapsed = now - std::exchange(update_time_, now);
  work_times_.busy_time += elapsed * static_cast<int64_t>(busy_thread_count_);
  work_times_.queued_time += elapsed * static_cast<int64_t>(queue_.get_job_count());
}

void ExecutorPool::update_time_slice() {
  time_slice_.store(
      busy_thread_count_ < thread_count_ ? JobQueue::kMaxTimeSlice : queue_.get_time_slice(),
      std::memory_order_relaxed);
}

void ExecutorPool::run_jobs(std::list<Worker>::iterator worker) {
  Lock lock(mutex_);
  // Spare threads are kept up to this number, so that most suspensions start no thread.
  const size_t max_active_count = 2 * thread_count_ + 2;
  bool is_confined = false;
  while (!is_stopped_ && workers_.size() - suspended_worker_count_ <= max_active_count) {
    const bool is_idle = queue_.is_empty() || busy_thread_count_ == thread_count_;
    if (is_idle != is_confined) {
      // This may wait for another core.
      lock.unlock();
      confine_to_home_cores(is_confined = is_idle);
      lock.lock();
    } else if (is_idle) {
      queue_changed_.wait(lock);
    } else {
      const QueryThreadScope query_thread;
      run_next_job(*worker, lock);
    }
  }
  if (is_stopped_) return;
  std::thread predecessor = std::exchange(exited_thread_, std::move(worker->thread));
  workers_.erase(worker);
  queue_changed_.notify_one();
  lock.unlock();
  if (predecessor.joinable()) predecessor.join();
}

void ExecutorPool::run_next_job(Worker& worker, Lock& lock) {
  update_work_times(TaskClock::now());
  std::shared_ptr<Job> job = queue_.pop_job();
  ++busy_thread_count_;
  if (const auto entry = waiting_workers_.lower_bound(job.get());
      entry != waiting_workers_.end() && entry->first == job.get()) {
    entry->second->is_resumed = true;
    entry->second->resumed.notify_one();
    waiting_workers_.erase(entry);
    // The job may have other work, or other waiting workers.
    queue_.push_job(std::move(job), false, update_time_);
    update_time_slice();
    return update_send_delay(lock);
  }
  if (job->thread_count_++ == 0) ++running_job_count_;
  worker.job = std::move(job);
  worker.slice_start = update_time_;
  update_time_slice();
  update_send_delay(lock);
  lock.unlock();
  current_worker_ = &worker;
  const bool is_ready = worker.job->run(worker.slice_start + JobQueue::kMaxTimeSlice);
  current_worker_ = nullptr;
  lock.lock();
  if (--worker.job->thread_count_ == 0) --running_job_count_;
  end_time_slice(worker);
  if (is_ready && !is_stopped_) {
    queue_.push_job(std::move(worker.job), false, update_time_);
    return;
  }
  // This may be the last reference, and the job's destructor may schedule other jobs.
  lock.unlock();
  worker.job.reset();
  lock.lock();
}

// Every removal from the queue is followed by this call, so no frame waits while the queue is
// empty.
void ExecutorPool::update_send_delay(Lock& lock) {
  SendDelay::Connections connections = send_delay_.set_max_delay(std::min<TaskClock::duration>(
      kMaxSendDelay, kSendDelayPerJob * queue_.get_job_count() / thread_count_));
  if (connections.empty()) return;
  lock.unlock();
  flush_connections(connections);
  lock.lock();
}

void ExecutorPool::end_time_slice(Worker& worker) {
  update_work_times(TaskClock::now());
  --busy_thread_count_;
  update_time_slice();
  queue_.add_run_time(*worker.job, update_time_ - std::exchange(worker.slice_start, update_time_));
}

void ExecutorPool::suspend_worker(Worker& worker) {
  if (!is_stopped_ && workers_.size() - suspended_worker_count_ <= thread_count_) start_worker();
  ++suspended_worker_count_;
  end_time_slice(worker);
  queue_changed_.notify_one();
}

void ExecutorPool::wait_for_turn(Worker& worker, Lock& lock) {
  if (!is_stopped_ && (!queue_.is_empty() || busy_thread_count_ == thread_count_)) {
    waiting_workers_.emplace(worker.job.get(), &worker);
    queue_.push_job(worker.job, false, TaskClock::now());
    update_time_slice();
    queue_changed_.notify_one();
    worker.resumed.wait(lock,
                        [&]() MPP_REQUIRES(mutex_) { return worker.is_resumed || is_stopped_; });
  }
  update_work_times(worker.slice_start = TaskClock::now());
  if (!std::exchange(worker.is_resumed, false)) ++busy_thread_count_;
  --suspended_worker_count_;
}

size_t get_pool_thread_count() {
  const ExecutorPool::Worker* worker = ExecutorPool::current_worker_;
  return worker == nullptr ? 0 : worker->pool.thread_count_;
}

size_t count_available_threads(size_t task_count) {
  const ExecutorPool::Worker* worker = ExecutorPool::current_worker_;
  if (worker == nullptr) return SIZE_MAX;
  ExecutorPool& pool = worker->pool;
  const MutexLock lock(pool.mutex_);
  const size_t other_queued_count = pool.queue_.get_job_count() - worker->job->is_queued();
  const size_t idle_count =
      pool.thread_count_ -
      std::min(pool.thread_count_, pool.busy_thread_count_ + other_queued_count);
  return std::max(pool.thread_count_ / (pool.running_job_count_ + other_queued_count),
                  task_count + idle_count);
}

bool has_time_slice_ended(TaskClock::time_point deadline) {
  if (const ExecutorPool::Worker* worker = ExecutorPool::current_worker_) {
    deadline = std::min(
        deadline, worker->slice_start + worker->pool.time_slice_.load(std::memory_order_relaxed));
  }
  return TaskClock::now() >= deadline;
}

void yield_time_slice() {
  ExecutorPool::Worker* worker = ExecutorPool::current_worker_;
  if (worker == nullptr || !has_time_slice_ended(TaskClock::time_point::max())) return;
  ExecutorPool& pool = worker->pool;
  ExecutorPool::Lock lock(pool.mutex_);
  if (pool.queue_.is_empty()) {
    pool.end_time_slice(*worker);
    ++pool.busy_thread_count_;
    return;
  }
  pool.suspend_worker(*worker);
  pool.wait_for_turn(*worker, lock);
}

BlockingScope::BlockingScope(Accounting accounting) : accounting_(accounting) {
  if (ExecutorPool::Worker* worker = ExecutorPool::current_worker_) {
    const MutexLock lock(worker->pool.mutex_);
    worker->pool.suspend_worker(*worker);
  }
}

BlockingScope::~BlockingScope() {
  ExecutorPool::Worker* worker = ExecutorPool::current_worker_;
  if (worker == nullptr) return;
  ExecutorPool::Lock lock(worker->pool.mutex_);
  if (accounting_ == Accounting::kCharged) {
    worker->pool.queue_.add_run_time(*worker->job, TaskClock::now() - worker->slice_start);
  }
  worker->pool.wait_for_turn(*worker, lock);
}

}  // namespace mpp
