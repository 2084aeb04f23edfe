#include "execution/scan/key_bounds.h"

#include <functional>

#include "storage/encoding/order_key.h"

namespace mpp {
namespace {

constexpr int kGroupCountPerStep = 16;

// The scan itself may never evaluate a filter on some rows, so one that can fail is left out.
bool is_usable_filter(const Expression& filter) { return !can_raise_error(filter); }

PlanNode copy_with_usable_filters(PlanNode node) {
  std::erase_if(std::get<ScanOperator>(node.operation).filters, std::not_fn(is_usable_filter));
  return node;
}

}  // namespace

bool KeyBoundsFinder::has_usable_filter(const ScanOperator& scan) {
  return std::ranges::any_of(scan.filters, is_usable_filter);
}

KeyBoundsFinder::KeyBoundsFinder(const OperatorContext& context,
                                 std::shared_ptr<const TableSnapshot> table, ColumnId column_id,
                                 double max_row_count)
    : node_(copy_with_usable_filters(context.node)),
      state_({context.plan, node_, context.evaluation, context.memory_budget,
              context.spill_directory, counters_, context.node_index},
             std::move(table), {}),
      selector_(state_),
      column_index_(find_column_index(state_.scan, column_id)),
      max_row_count_(max_row_count) {}

bool KeyBoundsFinder::advance() {
  for (int step = 0; step < kGroupCountPerStep; ++step) {
    const uint64_t scanned_group_count = counters_.scanned_row_group_count;
    if (selector_.select_next_group(selection_) == ReadResult::kFinished) return true;
    if (counters_.scanned_row_group_count == scanned_group_count) continue;
    row_count_ += std::min(kRowGroupRowCount, selector_.get_cursor().get_row_count());
    if (row_count_ > max_row_count_) {
      bounds_ = kFullRange;
      return true;
    }
    if (!selection_.is_empty()) add_selected_rows();
  }
  return false;
}

void KeyBoundsFinder::add_selected_rows() {
  SegmentCursor& cursor = selector_.get_cursor();
  const uint32_t group_index = selector_.get_group_index();
  const EncodedColumn* column = cursor.find_encoded_column(column_index_);
  if (column != nullptr && !column->has_dictionary()) {
    const IntegerRange stored = column->get_group_bounds(group_index);
    if (selection_.get_row_count() == column->get_group_row_count(group_index) ||
        (stored.min >= bounds_.min && stored.max <= bounds_.max)) {
      bounds_ = unite_ranges(bounds_, stored);
      return;
    }
  }
  // Many rows of a column with a dictionary usually span most of its range.
  if (column != nullptr && column->has_dictionary() &&
      selection_.get_row_count() > kRowGroupRowCount / 8) {
    bounds_ = unite_ranges(bounds_, column->get_dictionary()->range.value_or(kFullRange));
    return;
  }
  ColumnCollector collector(cursor.get_column(column_index_).schema.type.id,
                            selection_.get_row_count() + 64);
  cursor.read_group(column_index_, group_index, selection_, collector);
  if (const auto range = compute_range(collector.finish())) bounds_ = unite_ranges(bounds_, *range);
}

}  // namespace mpp
