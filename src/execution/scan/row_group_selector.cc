#include "execution/scan/row_group_selector.h"

#include <algorithm>
#include <random>
#include <utility>

#include "common/hash.h"
#include "execution/scan/deleted_rows.h"
#include "storage/segment_lookup.h"

namespace mpp {
namespace {

constexpr uint32_t kMorselGroupCount = 8;

// Depends only on its arguments, so all readers of a segment agree on the sample.
std::vector<uint32_t> draw_sample(uint32_t row_count, double fraction, uint64_t seed) {
  std::vector<uint32_t> positions;
  if (!(fraction > 1e-15)) return positions;
  std::minstd_rand random(hash_integer(seed + 1));
  std::geometric_distribution<uint64_t> draw_gap(fraction);
  for (uint64_t position = draw_gap(random); position < row_count;
       position += 1 + draw_gap(random)) {
    positions.push_back(position);
  }
  return positions;
}

size_t choose_first_segment(const ScanOperator& scan, const TableSnapshot& table,
                            SegmentLoader* loader) {
  return loader == nullptr ? 0
                           : loader->find_start_position(scan.storage_id, table.segments.size());
}

}  // namespace

std::optional<size_t> MorselQueue::get_next_segment_index(size_t segment_index) const {
  const size_t next_index = segment_index + 1 == table_.segments.size() ? 0 : segment_index + 1;
  return next_index == first_segment_index_ ? std::nullopt : std::optional(next_index);
}

std::optional<Morsel> MorselQueue::pop_morsel() {
  const std::lock_guard lock(mutex_);
  if (!segment_index_) return std::nullopt;
  const uint32_t group_count =
      get_row_group_count(table_.segments[*segment_index_].segment->get_row_count());
  const Morsel morsel{*segment_index_, group_index_,
                      std::min(group_count, group_index_ + kMorselGroupCount)};
  group_index_ = morsel.end_group == group_count ? 0 : morsel.end_group;
  if (group_index_ == 0) segment_index_ = get_next_segment_index(morsel.segment_index);
  return morsel;
}

uint32_t MorselQueue::skip_segment(size_t segment_index) {
  const std::lock_guard lock(mutex_);
  if (segment_index != segment_index_) return 0;
  segment_index_ = get_next_segment_index(segment_index);
  return get_row_group_count(table_.segments[segment_index].segment->get_row_count()) -
         std::exchange(group_index_, 0);
}

ScanState::ScanState(const OperatorContext& context,
                     std::shared_ptr<const TableSnapshot> table_snapshot,
                     std::span<const JoinFilter> join_filters, BackgroundReads background_reads)
    : scan(std::get<ScanOperator>(context.node.operation)),
      evaluation(context.evaluation),
      counters(context.counters),
      node_index(context.node_index),
      table(table_snapshot ? std::move(table_snapshot) : std::make_shared<TableSnapshot>()),
      filters(define_filters(scan, join_filters)),
      background_reads(std::move(background_reads)),
      morsels(*table, choose_first_segment(scan, *table, this->background_reads.loader)) {}

RowGroupSelector::RowGroupSelector(ScanState& state) : state_(state), cursor_(state.scan.columns) {
  for (const FilterDefinition& definition : state.filters) {
    filters_.push_back(std::make_unique<ScanFilter>(definition, state.evaluation));
  }
}

ReadResult RowGroupSelector::select_next_group(RowSelection& selection) {
  selection.clear();
  if (morsel_.begin_group == morsel_.end_group) {
    const std::optional<Morsel> morsel = state_.morsels.pop_morsel();
    if (!morsel) return ReadResult::kFinished;
    const bool is_new_segment = morsel->segment_index != morsel_.segment_index;
    morsel_ = *morsel;
    if (is_new_segment) {
      is_segment_pruned_ = !begin_segment();
      load_ = is_segment_pruned_ ? nullptr : request_segment(do_many_groups_match());
      has_found_missing_chunks_ |= load_ != nullptr;
      are_next_segments_requested_ = load_ == nullptr;
    }
    is_morsel_requested_ = false;
    if (is_segment_pruned_) {
      state_.counters.pruned_row_group_count += morsel_.end_group - morsel_.begin_group +
                                                state_.morsels.skip_segment(morsel_.segment_index);
      morsel_.begin_group = morsel_.end_group;
      return ReadResult::kBatch;
    }
  }
  if (has_found_missing_chunks_ && is_waiting_for_disk()) return ReadResult::kBlocked;
  group_index_ = morsel_.begin_group++;
  if (is_group_pruned()) {
    ++state_.counters.pruned_row_group_count;
    return ReadResult::kBatch;
  }
  ++state_.counters.scanned_row_group_count;
  select_candidates(selection);
  apply_filters(selection);
  ++scanned_group_count_;
  if (!selection.is_empty()) {
    ++matched_group_count_;
    if (load_ && load_->omits_output_columns) prefetch_output_columns();
  }
  return ReadResult::kBatch;
}

void RowGroupSelector::apply_filters(RowSelection& selection) {
  const auto apply_each = [&](auto begin, auto end) {
    for (; begin != end && !selection.is_empty(); ++begin) {
      (*begin)->apply(cursor_, group_index_, selection);
    }
  };
  const auto error_free_end = std::ranges::find_if(
      undecided_filters_,
      [](const ScanFilter* filter) { return filter->get_definition().can_raise_error; });
  std::ranges::sort(undecided_filters_.begin(), error_free_end, {}, &ScanFilter::get_rank);
  apply_each(undecided_filters_.begin(), error_free_end);
  const auto& deleted_positions = state_.table->segments[morsel_.segment_index].deleted_positions;
  if (deleted_positions && !selection.is_empty()) {
    remove_deleted_rows(*deleted_positions, group_index_, selection);
  }
  apply_each(error_free_end, undecided_filters_.end());
}

bool RowGroupSelector::begin_segment() {
  cursor_.set_segment(state_.table->segments[morsel_.segment_index]);
  // Evaluating a dictionary is wasted if the bounds of another column exclude the segment.
  for (const bool is_dictionary_pass : {false, true}) {
    for (const std::unique_ptr<ScanFilter>& filter : filters_) {
      if (filter->reads_dictionary(cursor_) == is_dictionary_pass &&
          filter->begin_segment(cursor_) == Match::kNone) {
        return false;
      }
    }
  }
  candidate_positions_.reset();
  if (state_.scan.sample_fraction < 1) {
    candidate_positions_ = draw_sample(cursor_.get_row_count(), state_.scan.sample_fraction,
                                       morsel_.segment_index * kMaxNodeCount + state_.node_index);
  } else {
    look_up_candidates();
  }
  return !candidate_positions_ || !candidate_positions_->empty();
}

void RowGroupSelector::look_up_candidates() {
  // A lookup costs about as much as testing this many rows.
  constexpr uint32_t kRowCountPerLookup = 128;
  for (const FilterDefinition& filter : state_.filters) {
    if (!filter.lookup_keys ||
        filter.lookup_keys->row_count > cursor_.get_row_count() / kRowCountPerLookup) {
      continue;
    }
    const EncodedColumn* column = cursor_.find_encoded_column(filter.column_indexes[0]);
    // The column may be the first of a composite key, where a dictionary test is cheaper.
    if (column == nullptr || column->get_index() == nullptr || column->has_dictionary()) continue;
    candidate_positions_ = find_positions(*column, *filter.lookup_keys);
    return;
  }
}

bool RowGroupSelector::is_group_pruned() {
  if (candidate_positions_) {
    group_candidates_ =
        std::ranges::equal_range(*candidate_positions_, group_index_, {},
                                 [](uint32_t position) { return position / kRowGroupRowCount; });
    if (group_candidates_.empty()) return true;
  }
  undecided_filters_.clear();
  for (const std::unique_ptr<ScanFilter>& filter : filters_) {
    const Match match = filter->match_group(group_index_);
    if (match == Match::kNone) return true;
    if (match == Match::kSome) undecided_filters_.push_back(filter.get());
  }
  return false;
}

void RowGroupSelector::select_candidates(RowSelection& selection) {
  if (candidate_positions_) return selection.select_positions(group_candidates_);
  selection.select_all(
      std::min(kRowGroupRowCount, cursor_.get_row_count() - group_index_ * kRowGroupRowCount));
}

}  // namespace mpp
