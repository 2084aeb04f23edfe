#include "execution/scan/row_group_selector.h"

#include <sys/resource.h>

#include <algorithm>
#include <random>
#include <utility>

#include "common/hash.h"
#include "storage/segment_lookup.h"

namespace mpp {
namespace {

constexpr uint32_t kMorselGroupCount = 8;
constexpr uint32_t kColdCheckPeriod = 4;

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

// Returns whether this thread has read from disk since its previous call.
bool has_read_from_disk() {
  thread_local int64_t previous_block_count = 0;
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  return std::exchange(previous_block_count, usage.ru_inblock) != usage.ru_inblock;
}

}  // namespace

std::optional<Morsel> MorselQueue::pop_morsel() {
  const std::lock_guard lock(mutex_);
  if (segment_index_ == table_.segments.size()) return std::nullopt;
  const uint32_t group_count =
      get_row_group_count(table_.segments[segment_index_].segment->get_row_count());
  const Morsel morsel{segment_index_, group_index_,
                      std::min(group_count, group_index_ + kMorselGroupCount)};
  group_index_ = morsel.end_group == group_count ? 0 : morsel.end_group;
  if (group_index_ == 0) ++segment_index_;
  return morsel;
}

uint32_t MorselQueue::skip_segment(size_t segment_index) {
  const std::lock_guard lock(mutex_);
  if (segment_index != segment_index_) return 0;
  return get_row_group_count(table_.segments[segment_index_++].segment->get_row_count()) -
         std::exchange(group_index_, 0);
}

ScanState::ScanState(const OperatorContext& context,
                     std::shared_ptr<const TableSnapshot> table_snapshot,
                     std::span<const JoinFilter> join_filters)
    : scan(std::get<ScanOperator>(context.node.operation)),
      evaluation(context.evaluation),
      counters(context.counters),
      node_index(context.node_index),
      table(table_snapshot ? std::move(table_snapshot) : std::make_shared<TableSnapshot>()),
      filters(define_filters(scan, join_filters)),
      morsels(*table) {}

RowGroupSelector::RowGroupSelector(ScanState& state)
    : state_(state), cursor_(state.scan.columns, state.node_index) {
  for (const FilterDefinition& definition : state.filters) {
    filters_.push_back(std::make_unique<ScanFilter>(definition, state.evaluation));
  }
}

bool RowGroupSelector::select_next_group(RowSelection& selection) {
  selection.clear();
  if (morsel_.begin_group == morsel_.end_group) {
    const std::optional<Morsel> morsel = state_.morsels.pop_morsel();
    if (!morsel) return false;
    const bool is_new_segment = morsel->segment_index != morsel_.segment_index;
    morsel_ = *morsel;
    if (is_new_segment) is_segment_pruned_ = !begin_segment();
    if (is_segment_pruned_) {
      state_.counters.pruned_row_group_count += morsel_.end_group - morsel_.begin_group +
                                                state_.morsels.skip_segment(morsel_.segment_index);
      morsel_.begin_group = morsel_.end_group;
      return true;
    }
  }
  group_index_ = morsel_.begin_group++;
  if (is_group_pruned()) {
    ++state_.counters.pruned_row_group_count;
    return true;
  }
  ++state_.counters.scanned_row_group_count;
  select_candidates(selection);
  remove_deleted_rows(selection);
  const auto error_free_end = std::ranges::find_if(
      undecided_filters_,
      [](const ScanFilter* filter) { return filter->get_definition().can_raise_error; });
  std::ranges::sort(undecided_filters_.begin(), error_free_end, {}, &ScanFilter::get_rank);
  for (ScanFilter* filter : undecided_filters_) {
    if (!selection.is_empty()) filter->apply(cursor_, group_index_, selection);
  }
  matched_group_count_ += selection.is_empty() ? 0 : 1;
  if (++scanned_group_count_ % kColdCheckPeriod == 0) prefetch_if_cold();
  return true;
}

// Requesting cached pages would slow a warm scan, so the rest of a segment is requested only after
// the scan has caused a read.
void RowGroupSelector::prefetch_if_cold() {
  if (is_segment_prefetched_ || candidate_positions_ || !has_read_from_disk()) return;
  is_segment_prefetched_ = true;
  const uint32_t group_count = get_row_group_count(cursor_.get_row_count());
  for (uint32_t begin = group_index_ + 1, end = begin; begin < group_count; begin = ++end) {
    while (end < group_count &&
           std::ranges::none_of(
               filters_,
               [end](const auto& filter) { return filter->match_group(end) == Match::kNone; })) {
      ++end;
    }
    if (end > begin) prefetch_groups(begin, end);
  }
}

void RowGroupSelector::prefetch_groups(uint32_t begin_group, uint32_t end_group) {
  const auto prefetch_columns = [&](std::span<const size_t> column_indexes) {
    for (const size_t index : column_indexes) {
      const EncodedColumn* column = cursor_.find_encoded_column(index);
      if (column != nullptr) column->prefetch_groups(begin_group, end_group);
    }
  };
  for (const FilterDefinition& filter : state_.filters) prefetch_columns(filter.column_indexes);
  if (matched_group_count_ * 4 >= scanned_group_count_) {
    prefetch_columns(state_.output_column_indexes);
  }
}

bool RowGroupSelector::begin_segment() {
  cursor_.set_segment(*state_.table->segments[morsel_.segment_index].segment);
  // Evaluating a dictionary is wasted if the bounds of another column exclude the segment.
  for (const bool is_dictionary_pass : {false, true}) {
    for (const std::unique_ptr<ScanFilter>& filter : filters_) {
      if (filter->reads_dictionary(cursor_) == is_dictionary_pass &&
          filter->begin_segment(cursor_) == Match::kNone) {
        return false;
      }
    }
  }
  is_segment_prefetched_ = false;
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

void RowGroupSelector::remove_deleted_rows(RowSelection& selection) const {
  const auto& deleted_positions = state_.table->segments[morsel_.segment_index].deleted_positions;
  if (!deleted_positions) return;
  const uint32_t first_position = group_index_ * kRowGroupRowCount;
  const uint32_t end_position = first_position + selection.get_end_word() * 64;
  roaring::api::roaring_uint32_iterator_t iterator;
  roaring_iterator_init(&deleted_positions->roaring, &iterator);
  roaring_uint32_iterator_move_equalorlarger(&iterator,
                                             first_position + selection.get_begin_word() * 64);
  uint64_t* words = selection.get_mutable_words();
  while (iterator.has_value && iterator.current_value < end_position) {
    uint32_t positions[64];
    const uint32_t count = roaring_uint32_iterator_read(&iterator, positions, std::size(positions));
    for (uint32_t index = 0; index < count && positions[index] < end_position; ++index) {
      words[(positions[index] - first_position) / 64] &= ~(uint64_t{1} << positions[index] % 64);
    }
  }
  selection.finish_update();
}

}  // namespace mpp
