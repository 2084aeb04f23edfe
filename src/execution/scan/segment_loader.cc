#include "execution/scan/segment_loader.h"

#include <absl/cleanup/cleanup.h>

namespace mpp {
namespace {

constexpr auto kPositionLifetime = std::chrono::seconds(5);
// A smaller table stays in memory from one scan to the next, and is always read in storage order.
constexpr size_t kMinSharedSegmentCount = 8;

}  // namespace

void SegmentLoad::prefetch_ranges() const {
  for (const auto& [column, begin_group, end_group] : ranges) {
    column->prefetch_groups(begin_group, end_group);
  }
}

void SegmentLoader::submit_load(std::weak_ptr<SegmentLoad> load, std::function<void()> wake) {
  ++unfinished_load_count_;
  threads_.submit([this, weak_load = std::move(load), wake = std::move(wake)] {
    const absl::Cleanup count_load = [this] { --unfinished_load_count_; };
    const std::shared_ptr<SegmentLoad> load = weak_load.lock();
    if (!load) return;
    try {
      load->prefetch_ranges();
      for (const auto& [column, begin_group, end_group] : load->ranges) {
        column->load_groups(begin_group, end_group);
      }
    } catch (const std::exception&) {
      // The scan repeats the read, and reports the error, if it needs the chunk.
    }
    load->is_finished = true;
    wake();
  });
}

void SegmentLoader::report_position(StorageId storage_id, size_t segment_index) {
  const auto now = std::chrono::steady_clock::now();
  const std::lock_guard lock(mutex_);
  absl::erase_if(positions_, [now](const auto& entry) { return entry.second.expiry_time < now; });
  positions_[storage_id] = {segment_index, now + kPositionLifetime};
}

size_t SegmentLoader::find_start_position(StorageId storage_id, size_t segment_count) {
  if (segment_count < kMinSharedSegmentCount) return 0;
  const std::lock_guard lock(mutex_);
  const auto entry = positions_.find(storage_id);
  if (entry == positions_.end() || entry->second.expiry_time < std::chrono::steady_clock::now()) {
    return 0;
  }
  return entry->second.segment_index % segment_count;
}

}  // namespace mpp
