#include "engine/store/group_commit.h"

#include <utility>

#include "common/error.h"
#include "common/fault_point.h"

namespace mpp {
namespace {

constexpr size_t kFileSliceBytes = size_t{1} << 20;

}  // namespace

void GroupCommit::run_after_flush(std::function<void()> callback, bool is_vote) {
  {
    const std::lock_guard lock(mutex_);
    if (is_stopped_) return;
    flush_callbacks_.push_back(std::move(callback));
    has_vote_ |= is_vote;
    if (flush_callbacks_.size() > 1) return;
  }
  wake_main_thread_();
}

void GroupCommit::set_mirror_required(bool is_required) {
  mirror_queue_.set_required(is_required);
  wake_main_thread_();
}

void GroupCommit::log_file(const std::string& file_name, std::string_view bytes) {
  std::future<void> completion;
  {
    const std::lock_guard lock(mutex_);
    if (is_stopped_) throw_error(sqlstate::kConnectionFailure, "the engine is shutting down");
    completion = file_writes_.emplace_back(file_name, bytes).completion.get_future();
  }
  wake_main_thread_();
  completion.get();
}

void GroupCommit::release_file(std::string file_name) {
  {
    const std::lock_guard lock(mutex_);
    // At shutdown, the files that records still name are released too.
    if (is_stopped_) return;
    released_files_.push_back(std::move(file_name));
  }
  wake_main_thread_();
}

bool GroupCommit::run_round(NodeStore& store, const SegmentFiles& files) {
  flush_changes(store, files);
  return log_file_slice();
}

void GroupCommit::flush_changes(NodeStore& store, const SegmentFiles& files) {
  // Taken before the changes, so that the flush includes all that they depend on.
  std::unique_lock lock(mutex_);
  auto callbacks = std::exchange(flush_callbacks_, {});
  const auto released_files = std::exchange(released_files_, {});
  const bool has_vote = std::exchange(has_vote_, false);
  lock.unlock();
  if (callbacks.empty() && released_files.empty()) return mirror_queue_.run_callbacks({});

  NodeStore::Lock store_lock = store.acquire_lock();
  const std::vector<RecordChange> changes = store.take_changes();
  store_lock.unlock();
  if (!changes.empty()) {
    durable_store_.apply_changes(changes);
    if (has_vote) hit_fault_point("vote_before_flush");
    if (!released_files.empty()) hit_fault_point("file_removal_before_flush");
    durable_store_.flush();
  }
  if (has_vote) hit_fault_point("vote_after_flush");
  mirror_queue_.run_callbacks(std::move(callbacks));
  if (has_vote) hit_fault_point("vote_after_reply");
  // Asked after the records are erased, so that a backup which starts later does not name them.
  retained_files_.insert(retained_files_.end(), released_files.begin(), released_files.end());
  if (retained_files_.empty() || !durable_store_.can_remove_files()) return;
  for (const std::string& file_name : std::exchange(retained_files_, {})) {
    hit_fault_point("file_removal_before_unlink");
    durable_store_.log_file_removal(file_name);
    files.remove_file(file_name);
  }
}

bool GroupCommit::log_file_slice() {
  std::unique_lock lock(mutex_);
  if (file_writes_.empty()) return false;
  // Only this thread removes elements, and appending keeps references valid.
  FileWrite& write = file_writes_.front();
  lock.unlock();
  const std::string_view slice = write.bytes.substr(write.logged_byte_count, kFileSliceBytes);
  durable_store_.log_file_write(write.file_name, write.logged_byte_count, slice);
  write.logged_byte_count += slice.size();
  lock.lock();
  if (write.logged_byte_count == write.bytes.size()) {
    write.completion.set_value();
    file_writes_.pop_front();
  }
  return !file_writes_.empty();
}

void GroupCommit::stop() {
  const std::lock_guard lock(mutex_);
  is_stopped_ = true;
  file_writes_.clear();
  flush_callbacks_.clear();
}

}  // namespace mpp
