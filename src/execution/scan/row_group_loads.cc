// The methods of RowGroupSelector that decide which chunks to read from disk, and when.

#include <algorithm>
#include <utility>

#include "execution/scan/row_group_selector.h"

namespace mpp {
namespace {

// Reading fewer row groups on demand is cheaper than finding out whether they are in memory.
constexpr uint32_t kMinLoadedGroupCount = 4;
// Keeps the disk busy while a single scan computes.
constexpr size_t kReadAheadSegmentCount = 2;
// A scan that has this many row groups without frequent matches counts as selective.
constexpr uint64_t kMinObservedGroupCount = 8;

}  // namespace

bool RowGroupSelector::do_many_groups_match() const {
  return matched_group_count_ >= 2 && matched_group_count_ * 4 >= scanned_group_count_;
}

// Other scans may have evicted the chunks since they were loaded.
void RowGroupSelector::request_morsel() {
  const bool lacks_only_rare_outputs = load_ && load_->ranges.empty() && !do_many_groups_match();
  if (candidate_positions_ || lacks_only_rare_outputs) return;
  const bool needs_later_outputs = load_ && load_->omits_output_columns && do_many_groups_match();
  load_ = plan_load(morsel_.begin_group,
                    needs_later_outputs ? cursor_.get_group_count() : morsel_.end_group,
                    do_many_groups_match());
  if (load_) start_load(load_);
}

bool RowGroupSelector::is_waiting_for_disk() {
  if ((!load_ || load_->is_finished) && !std::exchange(is_morsel_requested_, true)) {
    request_morsel();
  }
  // The first row groups show whether the later segments need their output columns.
  if ((do_many_groups_match() || scanned_group_count_ >= kMinObservedGroupCount) &&
      !std::exchange(are_next_segments_requested_, true)) {
    request_next_segments();
  }
  return load_ && !load_->is_finished;
}

std::shared_ptr<SegmentLoad> RowGroupSelector::request_segment(bool includes_output_columns) {
  if (candidate_positions_ || cursor_.get_group_count() < kMinLoadedGroupCount) {
    return nullptr;
  }
  std::unique_lock lock(state_.loads_mutex);
  // A load keeps its columns in the cache, so those of earlier segments are released.
  if (state_.loads.size() > 2 * kReadAheadSegmentCount) {
    absl::erase_if(state_.loads, [&](const auto& each) {
      return each.first - morsel_.segment_index + kReadAheadSegmentCount >
             2 * kReadAheadSegmentCount;
    });
  }
  const auto [entry, is_new] = state_.loads.try_emplace(morsel_.segment_index);
  if (!is_new) return entry->second;
  // Other readers do not wait for the test; at worst they read this segment through page faults.
  lock.unlock();
  std::shared_ptr<SegmentLoad> load =
      plan_load(0, cursor_.get_group_count(), includes_output_columns);
  if (!load) return nullptr;
  lock.lock();
  start_load(load);
  return state_.loads[morsel_.segment_index] = load;
}

void RowGroupSelector::request_next_segments() {
  if (SegmentLoader* loader = state_.background_reads.loader) {
    loader->report_position(state_.scan.storage_id, morsel_.segment_index);
    // Chunks that wait in memory for their turn would only displace those of other scans.
    if (loader->has_backlog()) return;
  }
  const auto next = std::make_unique<RowGroupSelector>(state_);
  std::optional<size_t> index = morsel_.segment_index;
  for (size_t count = 0; count < kReadAheadSegmentCount; ++count) {
    index = state_.morsels.get_next_segment_index(*index);
    if (!index) return;
    if (const std::lock_guard lock(state_.loads_mutex); state_.loads.contains(*index)) continue;
    next->morsel_.segment_index = *index;
    if (next->begin_segment()) next->request_segment(do_many_groups_match());
  }
}

std::shared_ptr<SegmentLoad> RowGroupSelector::plan_load(uint32_t first_group, uint32_t end_group,
                                                         bool includes_output_columns) {
  const auto is_pruned = [this](uint32_t group) {
    return std::ranges::any_of(filters_, [group](const auto& filter) {
      return filter->match_group(group) == Match::kNone;
    });
  };
  // Testing one range per column takes one system call.
  while (first_group < end_group && is_pruned(first_group)) ++first_group;
  while (first_group < end_group && is_pruned(end_group - 1)) --end_group;
  if (end_group - first_group < (has_found_missing_chunks_ ? 1 : kMinLoadedGroupCount))
    return nullptr;

  std::shared_ptr<SegmentLoad> load;
  std::vector<bool> is_examined(state_.scan.columns.size());
  const auto add_column = [&](size_t index, bool is_needed) {
    const std::shared_ptr<const EncodedColumn>& column = cursor_.pin_column(index);
    if (is_examined[index] || column == nullptr) return;
    is_examined[index] = true;
    if (column->count_missing_bytes(first_group, end_group) == 0) return;
    if (!load) load = std::make_shared<SegmentLoad>();
    load->omits_output_columns |= !is_needed;
    for (uint32_t begin = first_group, end = begin; is_needed && begin < end_group; begin = ++end) {
      while (end < end_group && !is_pruned(end)) ++end;
      if (end > begin) load->ranges.push_back({column, begin, end});
    }
  };
  for (const std::unique_ptr<ScanFilter>& filter : filters_) {
    if (filter->accepts_segment()) continue;
    for (const size_t index : filter->get_definition().column_indexes) add_column(index, true);
  }
  for (const size_t index : state_.output_column_indexes)
    add_column(index, includes_output_columns);
  if (load) load->segment = state_.table->segments[morsel_.segment_index].segment;
  return load;
}

void RowGroupSelector::start_load(const std::shared_ptr<SegmentLoad>& load) const {
  const auto& [loader, wake] = state_.background_reads;
  if (loader != nullptr && !load->ranges.empty()) return loader->submit_load(load, wake);
  load->prefetch_ranges();
  load->is_finished = true;
}

// Page faults would read them one page at a time.
void RowGroupSelector::prefetch_output_columns() {
  for (const size_t index : state_.output_column_indexes) {
    const EncodedColumn* column = cursor_.find_encoded_column(index);
    if (column != nullptr) column->prefetch_groups(group_index_, group_index_ + 1);
  }
}

}  // namespace mpp
