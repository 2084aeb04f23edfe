#include "common/worker_pool.h"

#include "common/thread.h"

namespace mpp {

WorkerPool::WorkerPool(const std::string& name, size_t thread_count, bool has_short_tasks) {
  for (size_t index = 0; index < thread_count; ++index) {
    threads_.push_back(start_thread(name, [this, has_short_tasks] {
      has_short_tasks ? request_short_time_slice() : yield_priority_to_requests();
      run_tasks();
    }));
  }
}

void WorkerPool::submit(Task task) {
  {
    const MutexLock lock(mutex_);
    if (is_stopped_) return;
    tasks_.push_back(std::move(task));
  }
  has_work_.notify_one();
}

void WorkerPool::stop() {
  MutexLock lock(mutex_);
  is_stopped_ = true;
  std::deque<Task> dropped_tasks = std::move(tasks_);
  lock.unlock();
  dropped_tasks.clear();
  has_work_.notify_all();
  for (std::thread& thread : threads_) thread.join();
  threads_.clear();
}

void WorkerPool::run_tasks() {
  while (true) {
    MutexLock lock(mutex_);
    has_work_.wait(lock, [this]() MPP_REQUIRES(mutex_) { return is_stopped_ || !tasks_.empty(); });
    if (is_stopped_) return;
    Task task = std::move(tasks_.front());
    tasks_.pop_front();
    lock.unlock();
    task();
  }
}

}  // namespace mpp
