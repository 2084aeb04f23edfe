#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <exception>
#include <thread>

#include "common/mutex.h"
#include "execution/copy_format.h"
#include "network/stream.h"

namespace mpp {

// Writes a file or a program's input on a thread of its own, because an executor thread must not
// wait for a pipe. Thread-safe. The destructor discards an output that was not published.
class NodeOutput {
 public:
  // The thread does the steps in this order.
  enum class Step : uint8_t { kWrite, kFlush, kPublish };

  // `wake` is called when has_room() or try_step() may have a new result.
  NodeOutput(const CopySource& target, WakeCallback wake);
  ~NodeOutput();

  void queue_bytes(std::string bytes);
  // These two throw the Error of a step that has failed.
  [[nodiscard]] bool has_room() const;
  // Lets the thread continue up to `step`, and returns whether it has completed that one.
  // Precondition: all bytes are queued.
  bool try_step(Step step);

 private:
  void write_output();
  // Returns the next queued bytes, or nullopt once there are none and `step` is requested.
  std::optional<std::string> wait_for_work(Step step);
  void complete_step(Step step);

  const CopySource& target_;
  const WakeCallback wake_;
  mutable Mutex mutex_;
  std::condition_variable has_work_;
  std::deque<std::string> chunks_ ABSL_GUARDED_BY(mutex_);
  size_t queued_byte_count_ ABSL_GUARDED_BY(mutex_) = 0;
  Step requested_step_ ABSL_GUARDED_BY(mutex_) = Step::kWrite;
  Step completed_step_ ABSL_GUARDED_BY(mutex_) = Step::kWrite;
  std::exception_ptr error_ ABSL_GUARDED_BY(mutex_);
  std::atomic<bool> is_stopped_ = false;
  std::thread thread_;
};

}  // namespace mpp
