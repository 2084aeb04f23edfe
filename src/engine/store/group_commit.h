#pragma once

#include <deque>
#include <functional>
#include <future>
#include <mutex>
#include <string>
#include <string_view>
#include <vector>

#include "engine/store/mirror_queue.h"
#include "storage/durable_store.h"
#include "storage/table/node_store.h"
#include "storage/table/segment_files.h"

namespace mpp {

// The work that other threads leave to the main thread, which alone may call the DurableStore.
// Thread-safe.
class GroupCommit {
 public:
  GroupCommit(DurableStore& durable_store, std::function<void()> wake_main_thread)
      : durable_store_(durable_store), wake_main_thread_(std::move(wake_main_thread)) {}

  // Calls `callback` on the main thread once the changes that the NodeStore has now are flushed,
  // also by the mirror if that is required.
  void run_after_flush(std::function<void()> callback, bool is_vote = false);
  void set_mirror_required(bool is_required);
  // These two implement SegmentFileOptions. log_file() blocks, and throws after stop().
  void log_file(const std::string& file_name, std::string_view bytes);
  void release_file(std::string file_name);

  // For the main thread. Makes at most one flush, and then logs one slice of a file, so that a vote
  // never waits for more than that. Returns whether work remains.
  bool run_round(NodeStore& store, const SegmentFiles& files);
  // For the main thread.
  MirrorQueue& get_mirror_queue() { return mirror_queue_; }
  // For the main thread. Fails all current and later log_file() calls.
  void stop();

 private:
  struct FileWrite {
    std::string file_name;
    std::string_view bytes;
    size_t logged_byte_count = 0;
    std::promise<void> completion;
  };

  void flush_changes(NodeStore& store, const SegmentFiles& files);
  bool log_file_slice();

  DurableStore& durable_store_;
  std::function<void()> wake_main_thread_;
  MirrorQueue mirror_queue_{durable_store_};
  std::mutex mutex_;
  std::vector<std::function<void()>> flush_callbacks_;
  bool has_vote_ = false;
  std::vector<std::string> released_files_;
  // Released files that a backup keeps. Only the main thread uses this.
  std::vector<std::string> retained_files_;
  std::deque<FileWrite> file_writes_;
  bool is_stopped_ = false;
};

}  // namespace mpp
