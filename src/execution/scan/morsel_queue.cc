#include "execution/scan/morsel_queue.h"

#include <algorithm>
#include <utility>

namespace mpp {
namespace {

// The more segments a scan has queued at the loader, the more reads it can share with other scans.
// It starts with few, because it may stop early or prove to be selective, and the limit grows by a
// factor after each finished load.
constexpr size_t kInitialDeferredCount = 2;
constexpr size_t kDeferredCountFactor = 24;
constexpr size_t kMaxDeferredCount = 1024;

}  // namespace

MorselQueue::MorselQueue(std::vector<ScanSegment> segments, BackgroundReads background_reads,
                         bool is_reversed)
    : segments_(std::move(segments)),
      background_reads_(std::move(background_reads)),
      is_reversed_(is_reversed),
      max_deferred_count_(kInitialDeferredCount) {}

MorselQueue::~MorselQueue() {
  if (client_) background_reads_.loader->remove_client(client_);
}

void MorselQueue::join_running_scans() {
  const SegmentLoader* loader = background_reads_.loader;
  if (loader == nullptr || segments_.size() <= kInitialDeferredCount || !loader->has_requests()) {
    return;
  }
  const auto is_requested = [loader](const ScanSegment& segment) {
    return loader->is_segment_requested(*segment.visible->segment);
  };
  std::ranges::rotate(segments_, std::ranges::find_if(segments_, is_requested));
}

ReadResult MorselQueue::pop_morsel(Morsel& morsel, std::shared_ptr<const SegmentLoad>& load,
                                   uint32_t max_group_count) {
  const MutexLock lock(mutex_);
  if (range_.begin_group == range_.end_group) {
    load = range_load_ = nullptr;
    if (const ReadResult result = start_next_range(); result != ReadResult::kBatch) return result;
  }
  morsel = range_;
  load = range_load_;
  const uint32_t group_count = std::min(max_group_count, range_.end_group - range_.begin_group);
  if (is_reversed_) {
    morsel.begin_group = range_.end_group -= group_count;
  } else {
    morsel.end_group = range_.begin_group += group_count;
  }
  return ReadResult::kBatch;
}

ReadResult MorselQueue::start_next_range() {
  const bool may_examine_segment =
      next_segment_index_ < segments_.size() && deferred_count_ < max_deferred_count_;
  if (auto load = deferred_count_ > 0 ? background_reads_.loader->take_finished_load(*client_)
                                      : std::nullopt) {
    --deferred_count_;
    max_deferred_count_ = std::min(kMaxDeferredCount, kDeferredCountFactor * max_deferred_count_);
    range_ = load->morsel;
    range_load_ = std::make_shared<SegmentLoad>(std::move(*load));
    return ReadResult::kBatch;
  }
  if (!may_examine_segment)
    return deferred_count_ > 0 ? ReadResult::kBlocked : ReadResult::kFinished;
  range_ = {next_segment_index_, 0,
            get_row_group_count(segments_[next_segment_index_].visible->row_count)};
  ++next_segment_index_;
  return ReadResult::kBatch;
}

void MorselQueue::take_remaining_groups(Morsel& morsel) {
  const MutexLock lock(mutex_);
  if (morsel.segment_index != range_.segment_index ||
      (morsel.end_group != range_.begin_group && morsel.begin_group != range_.end_group)) {
    return;
  }
  morsel.begin_group = std::min(morsel.begin_group, range_.begin_group);
  morsel.end_group = std::max(morsel.end_group, range_.end_group);
  range_.begin_group = range_.end_group;
}

void MorselQueue::unpin_load() {
  const MutexLock lock(mutex_);
  range_load_ = make_unpinned_load(range_load_.get());
}

void MorselQueue::defer_morsel(SegmentLoad load) {
  const MutexLock lock(mutex_);
  if (!client_) client_ = background_reads_.loader->add_client(background_reads_.wake);
  // Until a scan offers all that it can, it misses shared reads. It counts as short for that time.
  const size_t unexamined_count =
      max_deferred_count_ < kMaxDeferredCount ? 0 : segments_.size() - next_segment_index_;
  background_reads_.loader->submit_load(client_, std::move(load), unexamined_count, reader_count_);
  ++deferred_count_;
}

}  // namespace mpp
