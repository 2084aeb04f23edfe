#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <exception>
#include <thread>

#include "common/mutex.h"
#include "execution/copy_format.h"
#include "execution/load/export_protocol.h"
#include "network/stream.h"

namespace mpp {

// Writes a file or a program's input on a thread of its own, because an executor thread must not
// wait for a pipe. Thread-safe. The destructor discards an output that was not published.
class NodeOutput {
 public:
  // `wake` is called when has_room() or try_step() may have a new result.
  NodeOutput(const CopySource& target, WakeCallback wake);
  ~NodeOutput();

  // Precondition: kOpen is complete, and `bytes` is a part for FileAssembler.
  void queue_bytes(std::string bytes);
  // These two throw the Error of a step that has failed.
  [[nodiscard]] bool has_room() const;
  // Lets the thread do `step`, and returns whether it has completed that one. If so, it sets
  // has_regular_file and error in `report`, where they apply.
  // Precondition: the step requested before is complete. From kFlush on, all bytes are queued.
  bool try_step(ExportStep step, ExportReport& report);

 private:
  void write_output();
  // Returns the next queued bytes, or nullopt once there are none and a step is requested.
  std::optional<std::string> wait_for_work();
  [[nodiscard]] ExportStep get_requested_step() const;

  const CopySource& target_;
  const WakeCallback wake_;
  mutable Mutex mutex_;
  std::condition_variable has_work_;
  std::deque<std::string> chunks_ ABSL_GUARDED_BY(mutex_);
  size_t queued_byte_count_ ABSL_GUARDED_BY(mutex_) = 0;
  ExportStep requested_step_ ABSL_GUARDED_BY(mutex_) = ExportStep::kInitial;
  ExportStep completed_step_ ABSL_GUARDED_BY(mutex_) = ExportStep::kInitial;
  // The outcome of `completed_step_`, without counts.
  ExportReport report_ ABSL_GUARDED_BY(mutex_);
  std::exception_ptr error_ ABSL_GUARDED_BY(mutex_);
  std::atomic<bool> is_stopped_ = false;
  std::thread thread_;
};

}  // namespace mpp
