#include "execution/scan/row_group_selector.h"

#include <algorithm>
#include <random>
#include <ranges>
#include <utility>

#include "common/hash.h"
#include "execution/scan/deleted_rows.h"
#include "storage/segment_lookup.h"

namespace mpp {
namespace {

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

// Returns the visible positions if they are so few that filtering whole row groups would cost more.
std::optional<std::vector<uint32_t>> list_sparse_positions(const VisibleSegment& segment) {
  constexpr uint32_t kMinRowsPerPosition = 32;
  if (!segment.deleted_positions) return std::nullopt;
  const uint64_t visible_count = segment.row_count - segment.deleted_positions->cardinality();
  if (visible_count > segment.row_count / kMinRowsPerPosition) return std::nullopt;
  roaring::Roaring visible_positions = *segment.deleted_positions;
  visible_positions.flip(0, segment.row_count);
  std::vector<uint32_t> positions(visible_count);
  visible_positions.toUint32Array(positions.data());
  return positions;
}

bool is_group_hidden(const VisibleSegment& segment, uint32_t group_index) {
  const uint32_t first_position = group_index * kRowGroupRowCount;
  return segment.deleted_positions &&
         segment.deleted_positions->containsRange(
             first_position, std::min(first_position + kRowGroupRowCount, segment.row_count));
}

std::deque<TopRowsThreshold> make_thresholds(const ScanOperator& scan,
                                             std::span<const TopRowsRequirement> top_rows) {
  std::deque<TopRowsThreshold> thresholds;
  for (const TopRowsRequirement& each : top_rows) thresholds.emplace_back(scan, each);
  return thresholds;
}

}  // namespace

ScanState::ScanState(const OperatorContext& context,
                     std::shared_ptr<const TableSnapshot> table_snapshot,
                     std::span<const JoinFilter> join_filters, BackgroundReads background_reads,
                     std::span<const TopRowsRequirement> top_rows, const DifferenceRows* difference)
    : scan(std::get<ScanOperator>(context.node.operation)),
      evaluation(context.evaluation),
      counters(context.counters),
      table(table_snapshot ? std::move(table_snapshot) : std::make_shared<TableSnapshot>()),
      filters(define_filters(scan, join_filters)),
      deletions(difference != nullptr && difference->has_deleted_rows() ? difference : nullptr),
      thresholds(make_thresholds(scan, top_rows)),
      morsels(select_scan_segments(*table, scan, filters, thresholds, deletions != nullptr),
              std::move(background_reads), std::ranges::any_of(top_rows, [](const auto& each) {
                return each.key.is_descending;
              })) {
  if (thresholds.empty()) morsels.join_running_scans();
  uint64_t pruned_count = table->get_totals().row_group_count;
  for (const ScanSegment& segment : morsels.get_segments()) {
    row_count += segment.visible->row_count;
    pruned_count -= get_row_group_count(segment.visible->row_count);
  }
  counters.pruned_row_group_count += pruned_count;
}

RowGroupSelector::RowGroupSelector(ScanState& state) : state_(state), cursor_(state.scan.columns) {
  state.morsels.add_reader();
  for (const FilterDefinition& definition : state.filters) {
    filters_.push_back(std::make_unique<ScanFilter>(definition, state.evaluation));
    if (!state.morsels.has_loader() || !RowGroupLookup::supports_filter(definition)) continue;
    RowGroupFilterBuilder& builder = state.morsels.get_loader().get_filter_builder();
    if (builder.is_enabled()) lookups_.emplace_back(state.scan, definition, builder);
  }
  own_filter_count_ = filters_.size();
  if (state.deletions != nullptr) {
    deleted_row_filter_ =
        std::make_unique<DeletedRowFilter>(*state.deletions, state.filters, state.evaluation);
  }
}

void RowGroupSelector::set_block_consumer(BlockConsumer& consumer) {
  consumer_ = &consumer;
  own_filter_count_ -= std::ranges::stable_partition(filters_, [&](const auto& filter) {
                         const auto& keys = filter->get_definition().key_filter;
                         return keys == nullptr || !consumer.can_defer_filter(keys);
                       }).size();
}

void RowGroupSelector::release_columns() {
  cursor_.release_columns();
  load_ = make_unpinned_load(load_.get());
  state_.morsels.unpin_load();
  are_filters_unbound_ = segment_ != nullptr && !is_segment_pruned_;
}

ReadResult RowGroupSelector::select_next_group(RowSelection& selection) {
  selection.clear();
  // The filters have accepted this segment before.
  if (std::exchange(are_filters_unbound_, false)) bind_filters();
  if (morsel_.begin_group == morsel_.end_group) {
    if (consumer_ != nullptr) consumer_->end_block();
    const ReadResult result = state_.morsels.pop_morsel(
        morsel_, load_, consumer_ != nullptr ? kBlockGroupCount : kMorselGroupCount);
    if (result != ReadResult::kBatch) {
      segment_ = nullptr;
      cursor_.release_columns();
      return result;
    }
    begin_morsel();
    if (morsel_.begin_group == morsel_.end_group) return ReadResult::kBatch;
  }
  const uint32_t first_index = morsel_.begin_group;
  do {
    group_index_ = morsel_.begin_group++;
  } while (!candidate_groups_[group_index_] && has_next_group_in_morsel());
  if (group_index_ > first_index)
    state_.counters.pruned_row_group_count += group_index_ - first_index;
  if (is_group_pruned(group_index_)) {
    ++state_.counters.pruned_row_group_count;
    return ReadResult::kBatch;
  }
  ++state_.counters.scanned_row_group_count;
  select_candidates(selection);
  apply_filters(selection);
  ++scanned_group_count_;
  if (!selection.is_empty()) {
    ++matched_group_count_;
    if (candidate_positions_ || is_selective()) prefetch_output_columns();
  }
  return ReadResult::kBatch;
}

void RowGroupSelector::begin_morsel() {
  const ScanSegment* segment = &state_.morsels.get_segments()[morsel_.segment_index];
  if (std::exchange(segment_, segment) != segment) {
    is_segment_pruned_ = is_segment_below_thresholds() || !begin_segment();
  }
  if (is_segment_pruned_) {
    state_.morsels.take_remaining_groups(morsel_);
  }
  const bool is_complete_block = !is_segment_pruned_ && is_morsel_complete_block();
  const uint32_t block_index = morsel_.begin_group / kBlockGroupCount;
  if (is_segment_pruned_ || (is_complete_block && consumer_->try_add_cached_block(block_index))) {
    state_.counters.pruned_row_group_count += morsel_.end_group - morsel_.begin_group;
    morsel_.begin_group = morsel_.end_group;
  } else if (try_defer_morsel()) {
    morsel_.begin_group = morsel_.end_group;
  } else if (is_complete_block) {
    consumer_->begin_block(block_index);
  }
}

bool RowGroupSelector::is_group_unfiltered(uint32_t group_index) const {
  return std::ranges::all_of(filters_, [&](const std::unique_ptr<ScanFilter>& filter) {
    return filter->get_definition().key_filter || filter->match_group(group_index) == Match::kAll;
  });
}

bool RowGroupSelector::is_morsel_complete_block() {
  const auto groups = std::views::iota(morsel_.begin_group, morsel_.end_group);
  if (!are_filters_deferred_ || candidate_positions_ ||
      morsel_.begin_group % kBlockGroupCount != 0 ||
      morsel_.end_group !=
          std::min(morsel_.begin_group + kBlockGroupCount, cursor_.get_group_count()) ||
      !std::ranges::all_of(groups, [this](uint32_t group) { return is_group_unfiltered(group); })) {
    return false;
  }
  if (!deleted_row_filter_ || segment_->visible->shard_id == kInvalidShardId) return true;
  RowSelection selection;
  return std::ranges::all_of(groups, [&](uint32_t group_index) {
    const uint32_t row_count = cursor_.get_group_row_count(group_index);
    selection.select_all(row_count);
    deleted_row_filter_->apply(cursor_, group_index, selection);
    return selection.get_row_count() == row_count;
  });
}

bool RowGroupSelector::is_segment_below_thresholds() const {
  return !state_.thresholds.empty() &&
         std::ranges::none_of(state_.thresholds, [this](const TopRowsThreshold& threshold) {
           return threshold.is_rank_needed(threshold.get_best_rank(segment_->bounds));
         });
}

bool RowGroupSelector::is_group_below_thresholds(uint32_t group_index) {
  const auto needs_group = [&](const TopRowsThreshold& threshold) {
    const EncodedColumn* column = cursor_.find_encoded_column(threshold.get_column_index());
    if (column == nullptr || column->has_dictionary()) {
      return threshold.is_rank_needed(threshold.get_best_rank(segment_->bounds));
    }
    const uint32_t null_count = column->get_group_null_count(group_index);
    const bool has_values = null_count < column->get_group_row_count(group_index);
    return threshold.is_rank_needed(threshold.get_best_rank(
        ColumnBounds{.range = has_values ? column->get_group_bounds(group_index) : kEmptyRange,
                     .has_nulls = null_count > 0}));
  };
  return !state_.thresholds.empty() && std::ranges::none_of(state_.thresholds, needs_group);
}

void RowGroupSelector::apply_filters(RowSelection& selection) {
  const auto apply_each = [&](auto begin, auto end) {
    for (; begin != end && !selection.is_empty(); ++begin) {
      const bool has_most_rows = selection.get_row_count() > kRowGroupRowCount / 2;
      (*begin)->apply(cursor_, group_index_, selection);
      if (has_most_rows && selection.is_empty()) count_lookup_miss((*begin)->get_definition());
    }
  };
  const auto error_free_end = std::ranges::find_if(
      undecided_filters_,
      [](const ScanFilter* filter) { return filter->get_definition().can_raise_error; });
  std::ranges::sort(undecided_filters_.begin(), error_free_end, {}, &ScanFilter::get_rank);
  apply_each(undecided_filters_.begin(), error_free_end);
  const auto& deleted_positions = segment_->visible->deleted_positions;
  if (deleted_positions && !selection.is_empty()) {
    remove_deleted_rows(*deleted_positions, group_index_, selection);
  }
  if (deleted_row_filter_ && segment_->visible->shard_id != kInvalidShardId &&
      !selection.is_empty()) {
    deleted_row_filter_->apply(cursor_, group_index_, selection);
  }
  apply_each(error_free_end, undecided_filters_.end());
}

void RowGroupSelector::count_lookup_miss(const FilterDefinition& filter) {
  for (RowGroupLookup& lookup : lookups_) {
    if (&lookup.get_filter() == &filter && cursor_.find_encoded_column(filter.column_indexes[0]))
      lookup.count_miss();
  }
}

bool RowGroupSelector::bind_filters() {
  // The filters that evaluate a dictionary begin last, because that work is wasted if the bounds of
  // another column exclude the segment.
  for (const bool is_dictionary_pass : {false, true}) {
    for (const std::unique_ptr<ScanFilter>& filter : std::span(filters_).first(own_filter_count_)) {
      if (filter->reads_dictionary(cursor_) == is_dictionary_pass &&
          filter->begin_segment(cursor_) == Match::kNone) {
        return false;
      }
    }
  }
  are_filters_deferred_ =
      needs_complete_blocks_ &&
      std::ranges::any_of(std::views::iota(0U, cursor_.get_group_count()),
                          [this](uint32_t group) { return is_group_unfiltered(group); });
  for (const std::unique_ptr<ScanFilter>& filter :
       get_active_filters().subspan(own_filter_count_)) {
    if (filter->begin_segment(cursor_) == Match::kNone) return false;
  }
  if (deleted_row_filter_) deleted_row_filter_->begin_segment();
  return true;
}

bool RowGroupSelector::begin_segment() {
  candidate_groups_.set();
  for (RowGroupLookup& lookup : lookups_)
    lookup.begin_segment(*segment_->visible, candidate_groups_);
  if (candidate_groups_.none()) return false;
  load_directories();
  CacheAccess access = load_ ? CacheAccess::kRepeated : CacheAccess::kFirst;
  if (state_.scan.sample_fraction < 1) access = CacheAccess::kTransient;
  cursor_.set_segment(*segment_->visible, *segment_->shard, access);
  needs_complete_blocks_ =
      consumer_ != nullptr && consumer_->begin_segment(*segment_->visible, cursor_);
  if (!bind_filters()) return false;
  candidate_positions_.reset();
  if (state_.scan.sample_fraction < 1) {
    candidate_positions_ =
        draw_sample(cursor_.get_row_count(), state_.scan.sample_fraction,
                    hash_integer(segment_->visible->segment_id) + segment_->visible->shard_id);
  } else {
    look_up_candidates();
    if (!candidate_positions_ && state_.scan.versions.from_snapshot) {
      candidate_positions_ = list_sparse_positions(*segment_->visible);
    }
  }
  if (!candidate_positions_) segment_->visible->segment->count_scan();
  if (consumer_ != nullptr) {
    consumer_->expect_rows(
        kRowGroupRowCount *
        std::ranges::count_if(std::views::iota(0U, cursor_.get_group_count()),
                              [this](uint32_t group) { return !is_group_pruned(group); }));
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

bool RowGroupSelector::is_group_pruned(uint32_t group_index) {
  if (!candidate_groups_[group_index]) return true;
  if (candidate_positions_) {
    group_candidates_ =
        std::ranges::equal_range(*candidate_positions_, group_index, {},
                                 [](uint32_t position) { return position / kRowGroupRowCount; });
    if (group_candidates_.empty()) return true;
  } else if (!state_.scan.versions.is_current() &&
             is_group_hidden(*segment_->visible, group_index)) {
    return true;
  }
  undecided_filters_.clear();
  for (const std::unique_ptr<ScanFilter>& filter : get_active_filters()) {
    const Match match = filter->match_group(group_index);
    if (match == Match::kNone) return true;
    if (match == Match::kSome) undecided_filters_.push_back(filter.get());
  }
  return is_group_below_thresholds(group_index);
}

void RowGroupSelector::select_candidates(RowSelection& selection) {
  if (candidate_positions_) return selection.select_positions(group_candidates_);
  selection.select_all(cursor_.get_group_row_count(group_index_));
}

}  // namespace mpp
