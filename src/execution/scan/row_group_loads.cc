// The methods of RowGroupSelector that decide which chunks to read from disk, and when.

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <ranges>
#include <utility>

#include "execution/scan/row_group_selector.h"
#include "execution/time_slice.h"

namespace mpp {
namespace {

// A scan counts as selective once it has read this many row groups and under a quarter match.
constexpr uint64_t kMinObservedGroupCount = 8;
constexpr size_t kDirectoryBatchSegmentCount = 32;

}  // namespace

bool RowGroupSelector::is_selective() const {
  return scanned_group_count_ >= kMinObservedGroupCount &&
         matched_group_count_ * 4 < scanned_group_count_;
}

void RowGroupSelector::visit_needed_columns(
    absl::FunctionRef<void(size_t, const EncodedColumn&)> visit) {
  const auto visit_each = [&](std::span<const size_t> column_indexes) {
    for (const size_t index : column_indexes) {
      if (const EncodedColumn* column = cursor_.find_encoded_column(index)) visit(index, *column);
    }
  };
  for (const std::unique_ptr<ScanFilter>& filter : get_active_filters()) {
    if (!filter->accepts_segment()) visit_each(filter->get_definition().column_indexes);
  }
  if (!is_selective()) visit_each(state_.output_column_indexes);
}

void RowGroupSelector::load_directories() {
  if (load_ || state_.scan.sample_fraction < 1 || !state_.morsels.is_loader_reading()) return;
  std::vector<ColumnSchema> columns;
  for (const ScanColumn& column : state_.scan.columns) columns.push_back(column.schema);
  if (segment_->visible->segment->are_directories_cached(columns)) return;
  const auto remaining = std::span(state_.morsels.get_segments()).subspan(morsel_.segment_index);
  std::vector<const Segment*> segments;
  for (const ScanSegment& each : std::views::take(remaining, kDirectoryBatchSegmentCount)) {
    segments.push_back(each.visible->segment.get());
  }
  const BlockingScope blocking_scope(BlockingScope::Accounting::kUncharged);
  Segment::load_directories(segments, columns);
}

bool RowGroupSelector::try_defer_morsel() {
  // A morsel is loaded at most twice, without and with the output columns, so a scan always ends.
  // A segment of one row group is not worth the handoff.
  if (!state_.morsels.has_loader() || candidate_positions_ || cursor_.get_group_count() == 1 ||
      (load_ && (load_->includes_output_columns || is_selective()))) {
    return false;
  }
  bool is_chunk_missing = false;
  visit_needed_columns([&](size_t, const EncodedColumn& column) {
    if (column.are_all_groups_in_memory()) return;
    for (uint32_t group = morsel_.begin_group; group < morsel_.end_group; ++group) {
      is_chunk_missing =
          is_chunk_missing || (!column.is_group_in_memory(group) && !is_group_pruned(group));
    }
  });
  if (!is_chunk_missing) return false;

  // The first rows should not wait for a whole segment, and a LIMIT may need no others.
  if (scanned_group_count_ > 0) state_.morsels.take_remaining_groups(morsel_);
  SegmentLoad load{.morsel = morsel_,
                   .segment = segment_->visible->segment,
                   .includes_output_columns = !is_selective()};
  for (uint32_t begin = morsel_.begin_group, end = begin; begin < morsel_.end_group;
       begin = ++end) {
    while (end < morsel_.end_group && !is_group_pruned(end)) ++end;
    if (end > begin) load.group_ranges.emplace_back(begin, end);
  }
  visit_needed_columns([&](size_t index, const EncodedColumn&) {
    load.columns.push_back(cursor_.get_column(index).schema);
  });
  state_.morsels.defer_morsel(std::move(load));
  return true;
}

// The disk then reads the chunks concurrently, instead of one column after the other.
void RowGroupSelector::prefetch_output_columns() {
  absl::InlinedVector<const EncodedColumn*, 8> missing_columns;
  for (const size_t index : state_.output_column_indexes) {
    const EncodedColumn* column = cursor_.find_encoded_column(index);
    if (column == nullptr || column->is_group_in_memory(group_index_)) continue;
    column->prefetch_group(group_index_);
    missing_columns.push_back(column);
  }
  if (missing_columns.empty() || !state_.morsels.is_loader_reading()) return;
  // These reads queue behind the loader's. Other scans must meanwhile consume their loads, or they
  // stop sharing further ones.
  const BlockingScope blocking_scope(BlockingScope::Accounting::kUncharged);
  for (const EncodedColumn* column : missing_columns) {
    column->load_groups(group_index_, group_index_ + 1);
  }
}

}  // namespace mpp
