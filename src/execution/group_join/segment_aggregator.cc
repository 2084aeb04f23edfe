#include "execution/group_join/segment_aggregator.h"

#include <fmt/format.h>

namespace mpp {
namespace {

// Clearing, transferring and reading the states of this many entries takes as long as hashing a
// row.
constexpr uint32_t kEntriesPerHashedRow = 2;
// The same if other segments use the slots, where a hashed group must then go too.
constexpr uint32_t kEntriesPerInternedRow = 16;
// Filters may leave far fewer rows than expected, so the first ones are hashed.
constexpr uint32_t kEntriesPerUnboundRow = 64;
// Adding the stored states of this many entries takes as long as aggregating one row again.
constexpr uint32_t kEntriesPerScannedRow = 4;

}  // namespace

bool SegmentAggregator::try_attach_scan(const ScanOperator& scan) {
  const auto entry = std::ranges::find(scans_, &scan, &KeyScan::scan);
  if (entry != scans_.end()) scan_ = &*entry;
  return entry != scans_.end();
}

bool SegmentAggregator::can_defer_filter(const std::shared_ptr<const KeyFilter>& filter) const {
  return std::ranges::any_of(deferred_filters_, [&](const JoinFilter& each) {
    return !each.filter.owner_before(filter) && !filter.owner_before(each.filter);
  });
}

bool SegmentAggregator::begin_segment(const VisibleSegment& segment, SegmentCursor& cursor) {
  finish_segment();
  const EncodedColumn* column = cursor.find_encoded_column(scan_->column_index);
  if (column == nullptr || !column->has_dictionary()) return false;
  segment_ = &segment;
  key_column_ = cursor.share_encoded_column(scan_->column_index);
  // With more entries, the states of a block would take more memory than its rows.
  return scan_->definition && column->get_entry_count() <= kBlockRowCount;
}

void SegmentAggregator::expect_rows(uint32_t max_row_count) {
  if (key_column_ && max_row_count < key_column_->get_entry_count() /
                                         (table_.has_reserved_slots() ? kEntriesPerInternedRow
                                                                      : kEntriesPerHashedRow)) {
    finish_segment();
  }
}

StateArrays SegmentAggregator::make_empty_states() const {
  StateArrays states(table_.get_state_kinds().size(), map_->codes.size());
  states.clear();
  return states;
}

std::shared_ptr<const SlotMap> SegmentAggregator::find_slot_map(const Vector& entries) const {
  const KeySpace& key_space = table_.get_key_space();
  const DerivedObjects& objects = segment_->segment->get_derived_objects();
  const std::string name =
      fmt::format("slots {} {}", scan_->scan->columns[scan_->column_index].schema.column_number,
                  key_space.get_serial());
  // A cached refusal would outlast a shortage of memory.
  if (key_space.is_full()) return objects.find_object<SlotMap>(name, {});
  return objects.get_or_create<SlotMap>(
      name, {}, [&] { return std::make_shared<SlotMap>(key_space, entries); });
}

bool SegmentAggregator::try_bind_segment() {
  if (map_ || !key_column_) return map_ != nullptr;
  // The segment's states, those of an open block, and their copy for the cache.
  constexpr size_t kMaxCopyCount = 3;
  const Vector& entries = *key_column_->get_dictionary();
  if (reservation_.resize((scan_->definition ? kMaxCopyCount : 1) * entries.row_count *
                          table_.get_state_kinds().size() * sizeof(int64_t))) {
    map_ = find_slot_map(entries);
  }
  if (!map_ || !table_.try_reserve_slots(*map_)) {
    map_ = nullptr;
    finish_segment();
    return false;
  }
  // A short last block is cheaper to scan.
  blocks_.resize((segment_->row_count + kBlockRowCount - 1 -
                  std::min(entries.row_count / kEntriesPerScannedRow, kBlockRowCount - 1)) /
                 kBlockRowCount);
  return true;
}

void SegmentAggregator::finish_segment() {
  if (map_ && scan_->definition) {
    const std::span<const StateKind> kinds = table_.get_state_kinds();
    const uint32_t entry_count = map_->codes.size();
    for (const auto& total :
         scan_->definition->combine_blocks(*segment_, blocks_, kinds, entry_count)) {
      if (states_.get_size() > 0) {
        total->add_to(kinds, states_);
      } else {
        total->copy_to(states_ = StateArrays(kinds.size(), entry_count));
      }
    }
  }
  if (states_.get_size() > 0) table_.add_states(*map_, states_);
  blocks_.clear();
  map_ = nullptr;
  states_ = {};
  key_column_ = nullptr;
  unbound_row_count_ = 0;
  reservation_.resize(0);
}

bool SegmentAggregator::try_add_batch(const Batch& batch) {
  const Aggregation& aggregation = table_.get_aggregation();
  const Vector& key = batch.columns[aggregation.key_indexes[table_.get_key_index()]];
  if (!key_column_ || (!map_ && (unbound_row_count_ += batch.row_count) <
                                    key_column_->get_entry_count() / kEntriesPerUnboundRow)) {
    return false;
  }
  StateFormats formats;
  std::optional<StateArrays> row_states;
  if (key.dictionary && key.dictionary == key_column_->get_dictionary() && try_bind_segment())
    row_states = encoder_.try_encode_results(aggregation.aggregate_single_rows(batch), formats);
  if (!row_states) {
    if (block_) block_->has_all_rows = false;
    return false;
  }
  const std::span<const StateKind> kinds = table_.get_state_kinds();
  if (!block_ && states_.get_size() == 0) states_ = make_empty_states();
  for (size_t index = 0; index < kinds.size(); ++index) {
    scatter_states(kinds[index], row_states->get_array(index), {key.codes.get(), batch.row_count},
                   (block_ ? block_->states : states_).get_array(index));
  }
  // The table has accepted these formats together with others.
  for (size_t index = 0; block_ && index < formats.size(); ++index)
    std::ignore = block_->formats[index].try_combine(formats[index]);
  return true;
}

bool SegmentAggregator::try_add_cached_block(uint32_t block_index) {
  std::shared_ptr<const BlockStates> block =
      scan_->definition.value().find_block(*segment_, block_index);
  if (!block || !try_bind_segment() || !table_.try_accept_formats(block->get_formats()))
    return false;
  blocks_.at(block_index) = std::move(block);
  return true;
}

void SegmentAggregator::begin_block(uint32_t block_index) {
  if (try_bind_segment() && block_index < blocks_.size())
    block_ = {block_index, make_empty_states(), StateFormats(table_.get_state_kinds().size())};
}

void SegmentAggregator::end_block() {
  if (!block_) return;
  const std::span<const StateKind> kinds = table_.get_state_kinds();
  auto block = std::make_shared<BlockStates>(block_->states, kinds.size(), block_->formats);
  const BlockDefinition& definition = scan_->definition.value();
  if (block_->has_all_rows) {
    blocks_[block_->block_index] = block;
    definition.store_block(*segment_, block_->block_index, std::move(block));
  } else {
    if (states_.get_size() == 0) states_ = make_empty_states();
    block->add_to(kinds, states_);
    definition.count_refused_block();
  }
  block_.reset();
}

}  // namespace mpp
