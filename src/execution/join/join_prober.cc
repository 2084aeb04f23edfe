#include "execution/join/join_prober.h"

#include <absl/container/inlined_vector.h>

#include "common/error.h"
#include "common/simd.h"

namespace mpp {
namespace {

std::vector<ColumnId> list_combined_columns(const JoinLayout& layout,
                                            std::span<const ColumnId> columns) {
  std::vector<ColumnId> result = intersect_columns(columns, layout.probe_columns);
  std::ranges::copy(intersect_columns(columns, layout.build_columns), std::back_inserter(result));
  if (layout.join.kind == JoinKind::kMark && contains_column(columns, layout.join.mark_column)) {
    result.push_back(layout.join.mark_column);
  }
  return result;
}

MPP_VECTORIZED uint32_t count_misses(const uint32_t* rows, uint32_t count) {
  uint32_t miss_count = 0;
  for (uint32_t index = 0; index < count; ++index) miss_count += rows[index] == kNoRow ? 1 : 0;
  return miss_count;
}

MPP_VECTORIZED void replace_misses(uint32_t* rows, uint32_t count, uint32_t null_row) {
  for (uint32_t index = 0; index < count; ++index) rows[index] = std::min(rows[index], null_row);
}

void set_flag(std::atomic<bool>& flag) {
  // Testing the flag before the store avoids repeated writes, which would move the cache line of a
  // frequent key between the cores.
  if (!flag.load(std::memory_order_relaxed)) flag.store(true, std::memory_order_relaxed);
}

Vector make_mark_vector(std::span<const ProbeState> states) {
  Vector mark = make_flat_vector(TypeId::kBool, states.size());
  mark.range = {0, 1};
  std::ranges::transform(states, mark.get_values<int64_t>(),
                         [](ProbeState state) { return state == ProbeState::kMatched; });
  if (std::ranges::count(states, ProbeState::kUnknown) > 0) {
    mark.nulls = allocate_array<uint8_t>(states.size());
    std::ranges::transform(states, mark.nulls.get(),
                           [](ProbeState state) { return state == ProbeState::kUnknown; });
  }
  return mark;
}

}  // namespace

JoinProber::Projection::Projection(const JoinLayout& layout, std::span<const ColumnId> columns)
    : probe_columns(intersect_columns(columns, layout.probe_columns)),
      probe_selector(layout.probe_columns, probe_columns),
      build_indexes(find_column_indexes(layout.build_columns,
                                        intersect_columns(columns, layout.build_columns))),
      result_selector(list_combined_columns(layout, columns), columns) {}

JoinProber::JoinProber(const JoinLayout& layout, const JoinTable& table,
                       const RangeIndex* range_index, BuildMatches& build_matches,
                       const EvaluationContext& context)
    : layout_(layout),
      kind_(layout.join.kind),
      table_(table),
      build_matches_(build_matches),
      key_indexes_(find_column_indexes(layout.probe_columns, layout.join.left_keys)),
      output_projection_(layout, layout.output_columns) {
  const JoinOperator& join = layout.join;
  if (join.in_columns) {
    in_column_index_ = find_column_index(layout.probe_columns, join.in_columns->first);
  }
  if (join.conditions.empty()) return;
  std::vector<ColumnId> columns;
  for (const Expression& condition : join.conditions) add_referenced_columns(columns, condition);
  condition_projection_.emplace(layout, columns);
  condition_filter_.emplace(join.conditions, columns, context);
  if (range_index != nullptr) range_cursor_.emplace(*range_index, layout, context);
}

void JoinProber::resume_input(std::vector<ProbeState> states, bool is_last_chunk) {
  states_ = std::move(states);
  is_resumed_ = true;
  is_last_chunk_ = is_last_chunk;
}

TransformResult JoinProber::transform(Batch& input, Batch& output) {
  if (pass_count_ == 0 && !condition_filter_) {
    if (kind_ == JoinKind::kRightSemi || kind_ == JoinKind::kRightAnti) {
      mark_build_rows(input);
      return TransformResult::kNeedsInput;
    }
    if (!is_resumed_ && !is_existence_join(kind_) &&
        table_.get_index(JoinTable::kKeys).is_unique()) {
      output = join_unique_rows(input);
      return TransformResult::kNeedsInput;
    }
  }
  if (pass_count_ == 0 && !is_resumed_) states_.assign(input.row_count, ProbeState::kUnmatched);
  if (pass_count_ == 0 && kind_ == JoinKind::kSingle)
    single_matches_.assign(input.row_count, kNoRow);
  const size_t total_pass_count = in_column_index_ ? 3 : 1;
  while (active_probe_rows_.empty() && pass_count_ < total_pass_count) start_pass(input);
  if (!active_probe_rows_.empty()) {
    output = join_next_pairs(input);
    return TransformResult::kHasMoreOutput;
  }
  pass_count_ = 0;
  if (kind_ == JoinKind::kSingle) {
    output = emit_single_matches(input);
  } else if (is_last_chunk_) {
    output = emit_by_state(input);
  }
  return TransformResult::kNeedsInput;
}

Batch JoinProber::combine_rows(const Projection& projection, Batch probe_rows,
                               const std::shared_ptr<uint32_t[]>& build_rows) const {
  probe_rows.columns.reserve(probe_rows.columns.size() + projection.build_indexes.size());
  for (const size_t index : projection.build_indexes) {
    probe_rows.columns.push_back(table_.gather_column(index, build_rows, probe_rows.row_count));
  }
  return projection.result_selector.take_columns(probe_rows);
}

// Precondition: `row_indexes` is strictly ascending.
Batch JoinProber::take_probe_rows(Batch& input, std::span<const uint32_t> row_indexes) const {
  const ColumnSelector& selector = output_projection_.probe_selector;
  return row_indexes.size() == input.row_count ? selector.take_columns(input)
                                               : selector.gather_rows(input, row_indexes);
}

std::shared_ptr<uint32_t[]> JoinProber::find_first_rows(const Batch& input,
                                                        JoinTable::IndexKind index_kind) {
  const KeyIndex& index = table_.get_index(index_kind);
  std::shared_ptr<uint32_t[]> rows;
  if (key_indexes_.size() != 1 || in_column_index_) {
    rows = allocate_array<uint32_t>(input.row_count);
    absl::InlinedVector<Vector, 4> keys;
    for (const size_t key_index : key_indexes_) keys.push_back(input.columns[key_index]);
    if (index_kind == JoinTable::kKeysAndInColumn) keys.push_back(input.columns[*in_column_index_]);
    index.find_rows(keys, {rows.get(), input.row_count});
    return rows;
  }
  const Vector& key = input.columns[key_indexes_[0]];
  if (const KeyChunk* chunk = find_key_chunk(key))
    return table_.get_chunk_rows().find_rows(index, key, *chunk);
  rows = rows_by_code_.map_rows(key, [&](const Vector& values, uint32_t* output) {
    index.find_rows(std::span(&values, 1), {output, values.row_count});
  });
  if (rows != key.codes) return rows;
  // The callers modify the rows.
  rows = allocate_array<uint32_t>(input.row_count);
  std::copy_n(key.codes.get(), input.row_count, rows.get());
  return rows;
}

// Every row has exactly one match.
Batch JoinProber::join_filtered_rows(Batch& input) const {
  const Vector keys = input.columns[key_indexes_[0]];
  Batch rows = output_projection_.probe_selector.take_columns(input);
  for (const size_t index : output_projection_.build_indexes) {
    rows.columns.push_back(table_.get_payload_array(index).look_up_values(keys));
  }
  return output_projection_.result_selector.take_columns(rows);
}

Batch JoinProber::join_unique_rows(Batch& input) {
  if (kind_ == JoinKind::kInner && table_.has_payload_arrays() &&
      input.columns[key_indexes_[0]].layout == Layout::kFlat) {
    return join_filtered_rows(input);
  }
  const uint32_t row_count = input.row_count;
  const std::shared_ptr<uint32_t[]> build_rows = find_first_rows(input, JoinTable::kKeys);
  uint32_t* rows = build_rows.get();
  if (tracks_build_matches(kind_)) {
    for (const uint32_t row : std::span(rows, row_count)) {
      if (row != kNoRow) set_flag(build_matches_[row]);
    }
  }
  if (extends_probe_rows(kind_)) replace_misses(rows, row_count, table_.get_row_count());
  if (count_misses(rows, row_count) == 0) {
    return combine_rows(output_projection_, output_projection_.probe_selector.take_columns(input),
                        build_rows);
  }
  selected_rows_.resize(row_count);
  uint32_t* selected_rows = selected_rows_.data();
  size_t count = 0;
  for (uint32_t index = 0; index < row_count; ++index) {
    const uint32_t row = rows[index];
    selected_rows[count] = index;
    rows[count] = row;
    count += row != kNoRow ? 1 : 0;
  }
  if (count == 0) return {};
  return combine_rows(output_projection_, take_probe_rows(input, {selected_rows, count}),
                      build_rows);
}

// Each list of rows is walked once, however many probe rows have its key.
void JoinProber::mark_build_rows(const Batch& input) {
  const KeyIndex& index = table_.get_index(JoinTable::kKeys);
  const std::shared_ptr<uint32_t[]> first_rows = find_first_rows(input, JoinTable::kKeys);
  for (uint32_t row : std::span(first_rows.get(), input.row_count)) {
    if (row == kNoRow || build_matches_[row].load(std::memory_order_relaxed)) continue;
    for (; row != kNoRow; row = index.is_unique() ? kNoRow : index.get_next_row(row)) {
      set_flag(build_matches_[row]);
    }
  }
}

// `left IN (right)` is true if a matching row has an equal value (pass 1). Otherwise it is unknown
// if a matching row has a NULL value (pass 2), or if `left` is NULL and any row matches (pass 3).
JoinTable::IndexKind JoinProber::get_pass_index_kind() const {
  if (!in_column_index_ || pass_count_ == 3) return JoinTable::kKeys;
  return pass_count_ == 1 ? JoinTable::kKeysAndInColumn : JoinTable::kKeysOfNullInRows;
}

void JoinProber::start_pass(const Batch& input) {
  ++pass_count_;
  const Vector* nullable_column = pass_count_ == 3 ? &input.columns[*in_column_index_] : nullptr;
  if (table_.get_index(get_pass_index_kind()).is_empty() ||
      (nullable_column != nullptr && !nullable_column->may_have_nulls())) {
    return;
  }
  const std::shared_ptr<uint32_t[]> first_rows = find_first_rows(input, get_pass_index_kind());
  uint32_t* rows = first_rows.get();
  if (is_existence_join(kind_)) {
    const ProbeState result = get_pass_result();
    ProbeState* states = states_.data();
    for (uint32_t index = 0; index < input.row_count; ++index) {
      rows[index] = states[index] == ProbeState::kMatched ? kNoRow : rows[index];
    }
    for (uint32_t index = 0; nullable_column != nullptr && index < input.row_count; ++index) {
      if (!nullable_column->is_null(index)) rows[index] = kNoRow;
    }
    if (!condition_filter_) {
      for (uint32_t index = 0; index < input.row_count; ++index) {
        states[index] = rows[index] != kNoRow ? result : states[index];
      }
      return;
    }
  }
  if (range_cursor_) range_cursor_->find_first_positions(input, {rows, input.row_count});
  active_probe_rows_.resize(input.row_count);
  active_build_rows_.resize(input.row_count);
  size_t count = 0;
  for (uint32_t index = 0; index < input.row_count; ++index) {
    active_probe_rows_[count] = index;
    active_build_rows_[count] = rows[index];
    count += rows[index] != kNoRow ? 1 : 0;
  }
  active_probe_rows_.resize(count);
}

// Advances all active rows by one link per round, so that their cache misses overlap.
Batch JoinProber::join_next_pairs(const Batch& input) {
  const KeyIndex& index = table_.get_index(get_pass_index_kind());
  size_t active_count = active_probe_rows_.size();
  const std::shared_ptr<uint32_t[]> build_rows =
      allocate_array<uint32_t>(kBatchRowCount + active_count);
  selected_rows_.resize(kBatchRowCount + active_count);
  size_t pair_count = 0;
  while (active_count > 0 && pair_count < kBatchRowCount * 3 / 4) {
    std::copy_n(active_probe_rows_.data(), active_count, selected_rows_.data() + pair_count);
    std::copy_n(active_build_rows_.data(), active_count, build_rows.get() + pair_count);
    pair_count += active_count;
    const size_t previous_count = std::exchange(active_count, 0);
    if (index.is_unique()) break;
    for (size_t position = 0; position < previous_count; ++position) {
      const uint32_t row = active_build_rows_[position];
      const uint32_t next_row =
          range_cursor_ ? range_cursor_->get_next_position(active_probe_rows_[position], row)
                        : index.get_next_row(row);
      active_probe_rows_[active_count] = active_probe_rows_[position];
      active_build_rows_[active_count] = next_row;
      active_count += next_row != kNoRow ? 1 : 0;
    }
  }
  active_probe_rows_.resize(active_count);
  selected_rows_.resize(pair_count);
  for (size_t position = 0; range_cursor_ && position < pair_count; ++position) {
    build_rows[position] = range_cursor_->get_build_row(build_rows[position]);
  }

  if (condition_filter_) {
    const Batch pairs = combine_rows(
        *condition_projection_,
        condition_projection_->probe_selector.gather_rows(input, selected_rows_), build_rows);
    const std::span<const uint32_t> passing_indexes = condition_filter_->select(pairs);
    for (size_t position = 0; position < passing_indexes.size(); ++position) {
      selected_rows_[position] = selected_rows_[passing_indexes[position]];
      build_rows[position] = build_rows[passing_indexes[position]];
    }
    selected_rows_.resize(passing_indexes.size());
  }
  record_matches(selected_rows_, build_rows.get());
  if (selected_rows_.empty() || is_existence_join(kind_) || kind_ == JoinKind::kRightSemi ||
      kind_ == JoinKind::kRightAnti || kind_ == JoinKind::kSingle) {
    return {};
  }
  return combine_rows(output_projection_,
                      output_projection_.probe_selector.gather_rows(input, selected_rows_),
                      build_rows);
}

void JoinProber::record_matches(std::span<const uint32_t> probe_rows, const uint32_t* build_rows) {
  if (tracks_build_matches(kind_)) {
    for (const uint32_t row : std::span(build_rows, probe_rows.size())) {
      set_flag(build_matches_[row]);
    }
  }
  if (!is_existence_join(kind_) && !extends_probe_rows(kind_)) return;
  const ProbeState result = get_pass_result();
  for (const uint32_t row : probe_rows) {
    if (kind_ == JoinKind::kSingle && states_[row] == ProbeState::kMatched) {
      throw_error(sqlstate::kCardinalityViolation,
                  "more than one row returned by a subquery used as an expression");
    }
    states_[row] = result;
  }
  for (size_t position = 0; kind_ == JoinKind::kSingle && position < probe_rows.size();
       ++position) {
    single_matches_[probe_rows[position]] = build_rows[position];
  }
  if (!is_existence_join(kind_) || probe_rows.empty()) return;
  size_t active_count = 0;
  for (size_t position = 0; position < active_probe_rows_.size(); ++position) {
    const uint32_t row = active_probe_rows_[position];
    active_probe_rows_[active_count] = row;
    active_build_rows_[active_count] = active_build_rows_[position];
    active_count += states_[row] != result ? 1 : 0;
  }
  active_probe_rows_.resize(active_count);
}

Batch JoinProber::emit_by_state(Batch& input) {
  if (kind_ == JoinKind::kMark) {
    Batch rows = output_projection_.probe_selector.take_columns(input);
    if (contains_column(layout_.output_columns, layout_.join.mark_column)) {
      rows.columns.push_back(make_mark_vector(states_));
    }
    return output_projection_.result_selector.take_columns(rows);
  }
  if (!is_existence_join(kind_) && !extends_probe_rows(kind_)) return {};
  const ProbeState emitted_state =
      kind_ == JoinKind::kSemi ? ProbeState::kMatched : ProbeState::kUnmatched;
  selected_rows_.resize(input.row_count);
  size_t count = 0;
  for (uint32_t index = 0; index < input.row_count; ++index) {
    selected_rows_[count] = index;
    count += states_[index] == emitted_state ? 1 : 0;
  }
  if (count == 0) return {};
  const std::shared_ptr<uint32_t[]> null_rows = allocate_array<uint32_t>(count);
  std::fill_n(null_rows.get(), count, table_.get_row_count());
  return combine_rows(output_projection_, take_probe_rows(input, {selected_rows_.data(), count}),
                      null_rows);
}

// A row is emitted only once it has no second match, because a limit may then end the pipeline.
Batch JoinProber::emit_single_matches(Batch& input) {
  const std::shared_ptr<uint32_t[]> build_rows = allocate_array<uint32_t>(input.row_count);
  selected_rows_.clear();
  for (uint32_t index = 0; index < input.row_count; ++index) {
    const uint32_t row = single_matches_[index];
    if (row == kNoRow && (!is_last_chunk_ || states_[index] == ProbeState::kMatched)) continue;
    build_rows[selected_rows_.size()] = row == kNoRow ? table_.get_row_count() : row;
    selected_rows_.push_back(index);
  }
  if (selected_rows_.empty()) return {};
  return combine_rows(output_projection_, take_probe_rows(input, selected_rows_), build_rows);
}

Batch JoinProber::emit_build_rows(uint32_t begin, uint32_t end) const {
  const std::shared_ptr<uint32_t[]> build_rows = allocate_array<uint32_t>(end - begin);
  Batch probe_rows;
  for (uint32_t row = begin; row < end; ++row) {
    const bool is_matched = build_matches_[row].load(std::memory_order_relaxed);
    build_rows[probe_rows.row_count] = row;
    probe_rows.row_count += is_matched == (kind_ == JoinKind::kRightSemi) ? 1 : 0;
  }
  for (const ColumnId column_id : output_projection_.probe_columns) {
    probe_rows.columns.push_back(
        make_constant_vector(layout_.plan.column_types[column_id].id, {}, probe_rows.row_count));
  }
  return combine_rows(output_projection_, std::move(probe_rows), build_rows);
}

}  // namespace mpp
