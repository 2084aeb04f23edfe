#include "engine/store/group_commit.h"

#include <algorithm>
#include <utility>

#include "common/fault_point.h"

namespace mpp {

void GroupCommit::run_after_flush(std::function<void()> callback, bool is_vote) {
  {
    const MutexLock lock(mutex_);
    if (is_stopped_) return;
    flush_callbacks_.push_back(std::move(callback));
    has_vote_ |= is_vote;
    if (flush_callbacks_.size() > 1) return;
  }
  wake_main_thread_();
}

void GroupCommit::release_file(std::string file_name) {
  {
    const MutexLock lock(mutex_);
    // At shutdown, the files that records still name are released too.
    if (is_stopped_) return;
    released_files_.push_back(std::move(file_name));
  }
  wake_main_thread_();
}

void GroupCommit::salvage_files(std::vector<std::string> file_names) {
  const MutexLock lock(mutex_);
  std::ranges::move(file_names, std::back_inserter(files_to_salvage_));
}

void GroupCommit::flush_changes(NodeStore& store, SegmentFiles& files) {
  // The callbacks are taken before the store's changes, so that the flush includes every change
  // that precedes a callback.
  MutexLock lock(mutex_);
  const auto callbacks = std::exchange(flush_callbacks_, {});
  const auto released_files = std::exchange(released_files_, {});
  const bool has_vote = std::exchange(has_vote_, false);
  lock.unlock();
  if (callbacks.empty() && released_files.empty()) return;
  hit_fault_point("group_commit_start");

  NodeStore::Lock store_lock = store.acquire_lock();
  const std::vector<RecordChange> changes = store.take_changes();
  store_lock.unlock();
  // Once the changes have made the records current, a restart would remove these files.
  lock.lock();
  const auto files_to_salvage = std::exchange(files_to_salvage_, {});
  lock.unlock();
  if (!files_to_salvage.empty()) files.salvage_files(files_to_salvage);
  if (!changes.empty()) {
    durable_store_.apply_changes(changes);
    if (has_vote) hit_fault_point("vote_before_flush");
    if (!released_files.empty()) hit_fault_point("file_removal_before_flush");
    durable_store_.flush();
  }
  if (has_vote) hit_fault_point("vote_after_flush");
  for (const auto& callback : callbacks) callback();
  if (has_vote) hit_fault_point("vote_after_reply");
  // The check for a running backup follows the removal of the records, so a backup that starts
  // after the check does not list these files.
  retained_files_.insert(retained_files_.end(), released_files.begin(), released_files.end());
  if (retained_files_.empty() || !durable_store_.can_remove_files()) return;
  for (const std::string& file_name : std::exchange(retained_files_, {})) {
    hit_fault_point("file_removal_before_unlink");
    files.remove_file(file_name);
  }
}

void GroupCommit::stop() {
  const MutexLock lock(mutex_);
  is_stopped_ = true;
  flush_callbacks_.clear();
}

}  // namespace mpp
