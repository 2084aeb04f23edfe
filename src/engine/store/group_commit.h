#pragma once

#include <functional>
#include <string>
#include <vector>

#include "common/mutex.h"
#include "storage/durable_store.h"
#include "storage/files/segment_files.h"
#include "storage/table/node_store.h"

namespace mpp {

// The work that other threads leave to the main thread, which alone may call the DurableStore.
// Thread-safe.
class GroupCommit {
 public:
  GroupCommit(DurableStore& durable_store, std::function<void()> wake_main_thread)
      : durable_store_(durable_store), wake_main_thread_(std::move(wake_main_thread)) {}

  // Calls `callback` on the main thread once the changes that the NodeStore has now are flushed.
  void run_after_flush(std::function<void()> callback, bool is_vote = false);
  // Implements SegmentFileOptions::release_file.
  void release_file(std::string file_name);
  // Moves the files to SalvagedFiles before the NodeStore's current changes are applied.
  // Precondition: the caller holds the NodeStore's lock.
  void salvage_files(std::vector<std::string> file_names);

  // For the main thread. Makes at most one flush, and then runs the callbacks and removes the
  // files.
  void flush_changes(NodeStore& store, SegmentFiles& files);
  // For the main thread. Drops all current and later callbacks.
  void stop();

 private:
  DurableStore& durable_store_;
  std::function<void()> wake_main_thread_;
  Mutex mutex_;
  std::vector<std::function<void()>> flush_callbacks_ ABSL_GUARDED_BY(mutex_);
  bool has_vote_ ABSL_GUARDED_BY(mutex_) = false;
  std::vector<std::string> released_files_ ABSL_GUARDED_BY(mutex_);
  std::vector<std::string> files_to_salvage_ ABSL_GUARDED_BY(mutex_);
  // Released files that a backup keeps. Only the main thread uses this.
  std::vector<std::string> retained_files_;
  bool is_stopped_ ABSL_GUARDED_BY(mutex_) = false;
};

}  // namespace mpp
