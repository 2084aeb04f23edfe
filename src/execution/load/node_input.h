#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <exception>
#include <thread>

#include "common/mutex.h"
#include "common/spill_directory.h"
#include "execution/load/copy_lines.h"
#include "execution/memory_budget.h"
#include "execution/plan.h"
#include "network/stream.h"

namespace mpp {

// Reads a file or a program's output on a thread of its own, because an executor thread must not
// wait for a pipe. Thread-safe. The destructor kills the program.
class NodeInput {
 public:
  // `wake` is called when receive_chunk() may have a new result.
  NodeInput(const CopyScanOperator& scan, CopySource source, MemoryBudget& budget,
            SpillDirectory spill_directory, size_t max_field_bytes, WakeCallback wake);
  ~NodeInput();

  // Throws Error if the input cannot be read or the program fails.
  // With kFinished, `chunk` is empty and has the sequence after the last.
  ReceiveResult receive_chunk(CopyChunk& chunk);

 private:
  void read_input();
  void queue_chunks(uint64_t export_id, absl::FunctionRef<std::optional<CopyChunk>()> read_chunk);

  const CopyScanOperator& scan_;
  const CopySource source_;
  MemoryBudget& budget_;
  const SpillDirectory spill_directory_;
  const size_t max_field_bytes_;
  const WakeCallback wake_;
  Mutex mutex_;
  std::condition_variable has_room_;
  std::deque<CopyChunk> chunks_ ABSL_GUARDED_BY(mutex_);
  std::exception_ptr error_ ABSL_GUARDED_BY(mutex_);
  uint64_t received_count_ ABSL_GUARDED_BY(mutex_) = 0;
  bool is_finished_ ABSL_GUARDED_BY(mutex_) = false;
  std::atomic<bool> is_stopped_ = false;
  std::thread thread_;
};

}  // namespace mpp
