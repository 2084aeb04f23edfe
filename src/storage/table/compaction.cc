#include "storage/table/compaction.h"

#include <hwy/contrib/sort/vqsort.h>

#include <algorithm>

#include "common/vector_builder.h"
#include "storage/table/key_ranges.h"

namespace mpp {
namespace {

constexpr auto kRetryDelay = std::chrono::seconds(30);
// Rows are outliers only if all rows together span this many times the range of the others.
constexpr int kMinOutlierSpanRatio = 4;

// Rows [begin, end) in sorted order.
struct RowRange {
  uint32_t begin = 0;
  uint32_t end = 0;
};

// Returns the sorted rows that are not outliers. A few late or corrected rows would otherwise
// stretch the bounds of every merged segment over the whole table.
RowRange find_core_rows(const NumberedRows& rows, ColumnNumber cluster_column) {
  const RowRange all_rows{0, rows.batch.row_count};
  const Vector* column = rows.find_column(cluster_column);
  if (column == nullptr || !has_comparable_bounds(column->type_id)) return all_rows;
  std::vector<int64_t> keys = compute_order_keys(*column);
  // NULL sorts last.
  while (!keys.empty() && column->is_null(keys.size() - 1)) keys.pop_back();
  if (keys.empty() || !std::ranges::is_sorted(keys)) return all_rows;

  // The core is the narrowest range with half of the rows, widened on each side by twice its span.
  const size_t half_count = keys.size() / 2;
  IntegerRange half{keys.front(), keys.back()};
  for (size_t row = 0; row + half_count < keys.size(); ++row) {
    half = std::ranges::min(half, {keys[row], keys[row + half_count]}, {}, get_span);
  }
  const Int128 margin = 2 * Int128{get_span(half)} + 1;
  const auto begin = std::ranges::lower_bound(keys, half.min - margin);
  const auto end = std::ranges::upper_bound(keys, half.max + margin);
  if ((Int128{end[-1]} - *begin + 1) * kMinOutlierSpanRatio > Int128{keys.back()} - keys.front()) {
    return all_rows;
  }
  return {static_cast<uint32_t>(begin - keys.begin()), static_cast<uint32_t>(end - keys.begin())};
}

// By input, ascending positions.
using InputPositions = std::vector<std::vector<uint32_t>>;

InputPositions list_surviving_rows(const MergePlan& plan) {
  InputPositions positions;
  for (const MergePlan::Input& input : plan.inputs) {
    const PositionSet kept =
        make_position_range(input.stored->metadata.row_count) - input.dead_positions;
    kept.toUint32Array(positions.emplace_back(kept.cardinality()).data());
  }
  return positions;
}

// NULL gets the highest key. All keys are equal if the column has no order keys.
std::vector<int64_t> read_cluster_keys(const Segment& segment, ColumnNumber column_number,
                                       std::span<const uint32_t> positions) {
  const std::vector<ColumnSchema> columns = segment.get_columns();
  const auto column = std::ranges::find(columns, column_number, &ColumnSchema::column_number);
  if (column == columns.end() || !has_comparable_bounds(column->type.id)) {
    return std::vector<int64_t>(positions.size());
  }
  const Vector values = flatten_vector(segment.read_rows(*column, positions));
  std::vector<int64_t> keys = compute_order_keys(values);
  for (size_t row = 0; values.nulls && row < keys.size(); ++row) {
    if (values.nulls[row] != 0) keys[row] = INT64_MAX;
  }
  return keys;
}

// Divides the rows by their rank in the cluster column into parts of `part_row_count` rows.
std::vector<InputPositions> partition_rows(const MergePlan& plan, const InputPositions& positions,
                                           size_t part_row_count) {
  const auto read_keys = [&](size_t input) {
    return read_cluster_keys(*plan.inputs[input].stored->segment, get_cluster_column(plan.design),
                             positions[input]);
  };
  // By part, its lowest key and the rank of the next row with that key, since ties may span parts.
  std::vector<int64_t> first_keys;
  std::vector<size_t> next_ranks;
  {
    std::vector<int64_t> keys;
    for (size_t input = 0; input < positions.size(); ++input) {
      std::ranges::copy(read_keys(input), std::back_inserter(keys));
    }
    hwy::VQSort(keys.data(), keys.size(), hwy::SortAscending());
    for (size_t rank = 0; rank < keys.size(); rank += part_row_count) {
      first_keys.push_back(keys[rank]);
      next_ranks.push_back(std::ranges::lower_bound(keys, keys[rank]) - keys.begin());
    }
  }
  std::vector parts(first_keys.size(), InputPositions(positions.size()));
  for (size_t input = 0; input < positions.size(); ++input) {
    const std::vector<int64_t> keys = read_keys(input);
    for (size_t row = 0; row < keys.size(); ++row) {
      const size_t next = std::ranges::lower_bound(first_keys, keys[row]) - first_keys.begin();
      const bool is_tied = next < first_keys.size() && first_keys[next] == keys[row];
      const size_t part = is_tied ? next_ranks[next]++ / part_row_count : next - 1;
      parts[part][input].push_back(positions[input][row]);
    }
  }
  return parts;
}

size_t count_positions(const InputPositions& positions) {
  size_t row_count = 0;
  for (const std::vector<uint32_t>& each : positions) row_count += each.size();
  return row_count;
}

std::vector<InputPositions> divide_rows_by_key(const MergePlan& plan,
                                               const InputPositions& positions) {
  std::vector parts(kKeyRangeCount, InputPositions(positions.size()));
  for (size_t input = 0; input < positions.size(); ++input) {
    const StoredSegment& stored = *plan.inputs[input].stored;
    const std::vector<ColumnSchema> columns = stored.segment->get_columns();
    const ColumnSchema& key = *std::ranges::find(
        columns, find_divisible_key(stored.metadata.design).value(), &ColumnSchema::column_number);
    const std::vector<uint8_t> part_indexes = divide_keys(
        stored.segment->read_rows(key, positions[input]), get_key_hash_range(stored.metadata));
    for (size_t row = 0; row < part_indexes.size(); ++row)
      parts[part_indexes[row]][input].push_back(positions[input][row]);
  }
  return parts;
}

// Returns the rows of each output.
std::vector<InputPositions> list_parts(const MergePlan& plan) {
  std::vector<InputPositions> key_parts = {list_surviving_rows(plan)};
  size_t max_row_count = (count_positions(key_parts.front()) - 1) / plan.output_count + 1;
  if (plan.divides_keys) {
    key_parts = divide_rows_by_key(plan, key_parts.front());
    // Frequent keys make the ranges uneven.
    max_row_count += max_row_count / 4;
  }
  max_row_count = std::min<size_t>(kMaxSegmentRowCount, max_row_count);
  std::vector<InputPositions> parts;
  for (InputPositions& positions : key_parts) {
    const size_t row_count = count_positions(positions);
    if (row_count > max_row_count) {
      const size_t part_count = (row_count - 1) / max_row_count + 1;
      std::ranges::move(
          partition_rows(plan, std::exchange(positions, {}), (row_count - 1) / part_count + 1),
          std::back_inserter(parts));
    } else if (row_count > 0) {
      parts.push_back(std::move(positions));
    }
  }
  return parts;
}

// Merges as many rows as one segment can hold.
class Merge {
 public:
  Merge(const MergePlan& plan, const SegmentBuilder& builder, InputPositions positions)
      : plan_(plan), builder_(builder), kept_positions_(std::move(positions)) {
    rows_.batch.row_count = count_positions(kept_positions_);
    for (const ColumnSchema& column : columns_)
      rows_.add_column(column.column_number, Vector{column.type.id});
    // Only the hidden, sort and key columns are in memory together. Each other column is read when
    // it is encoded.
    rows_.read_deferred_column = [this](size_t index) { return read_kept_rows(columns_[index]); };
    load_columns([&](ColumnNumber number) {
      const auto has_column = [&](const auto& numbers) {
        return std::ranges::count(numbers, number) > 0;
      };
      return number == kRowIdColumn || number == kOriginColumn ||
             has_column(plan.design.order_by) ||
             std::ranges::any_of(plan.design.unique_keys, has_column);
    });
  }
  Merge(const Merge&) = delete;

  std::vector<MergedSegment> build_outputs() && {
    const ColumnNumber cluster_column = get_cluster_column(plan_.design);
    const bool is_sorted_by_origin = plan_.may_separate_outliers && plan_.design.order_by.empty();
    const std::vector<uint32_t> order = sort_rows(
        rows_, is_sorted_by_origin ? std::span(&cluster_column, 1) : plan_.design.order_by,
        get_column_runner());
    const RowRange core = plan_.may_separate_outliers ? find_core_rows(rows_, cluster_column)
                                                      : RowRange{0, rows_.batch.row_count};
    const uint32_t core_count = core.end - core.begin;
    std::vector<MergedSegment> outputs;
    const auto add_output = [&](const NumberedRows& rows, std::span<const uint32_t> input_rows) {
      outputs.push_back({builder_.build_segment(plan_.table_id.storage_id, rows, plan_.design),
                         map_positions(input_rows)});
    };
    if (core_count < order.size()) {
      load_columns([](ColumnNumber) { return true; });
      std::vector<uint32_t> outliers;
      std::vector<uint32_t> input_rows;
      for (uint32_t row = 0; row < order.size(); ++row) {
        if (row >= core.begin && row < core.end) continue;
        outliers.push_back(row);
        input_rows.push_back(order[row]);
      }
      add_output({rows_.column_numbers, select_rows(rows_.batch, outliers)}, input_rows);
      rows_.batch = slice_rows(rows_.batch, core.begin, core_count);
    }
    add_output(rows_, std::span(order).subspan(core.begin, core_count));
    return outputs;
  }

 private:
  [[nodiscard]] ParallelRunner& get_column_runner() const {
    return builder_.get_column_runner(rows_.batch.row_count);
  }

  void load_columns(absl::FunctionRef<bool(ColumnNumber)> is_selected) {
    get_column_runner().run_loop(columns_.size(), [&](size_t index) {
      if (is_selected(rows_.column_numbers[index]))
        rows_.batch.columns[index] = rows_.load_column(index);
    });
  }

  [[nodiscard]] Vector read_kept_rows(const ColumnSchema& column) const {
    VectorBuilder values(column.type.id);
    for (size_t index = 0; index < plan_.inputs.size(); ++index) {
      if (kept_positions_[index].empty()) continue;
      const Segment& segment = *plan_.inputs[index].stored->segment;
      values.append_vector(kept_positions_[index].size() == segment.get_row_count()
                               ? segment.read_column(column)
                               : segment.read_rows(column, kept_positions_[index]));
      // The first vector of a numeric column sets the scale and drops the capacity.
      values.reserve_rows(rows_.batch.row_count - values.get_row_count());
    }
    return values.finish();
  }

  // input_rows[p] is the index, among the kept rows of all inputs, of an output's position p.
  [[nodiscard]] std::vector<MergedSegment::Input> map_positions(
      std::span<const uint32_t> input_rows) const {
    std::vector<uint32_t> output_positions(count_positions(kept_positions_), kRemovedPosition);
    for (uint32_t position = 0; position < input_rows.size(); ++position) {
      output_positions[input_rows[position]] = position;
    }
    std::vector<MergedSegment::Input> inputs;
    auto output_position = output_positions.begin();
    for (size_t index = 0; index < plan_.inputs.size(); ++index) {
      MergedSegment::Input& input = inputs.emplace_back(plan_.inputs[index].segment_id);
      const std::vector<uint32_t>& positions = kept_positions_[index];
      if (positions.empty()) continue;
      input.first_position = positions.front();
      input.new_positions.assign(positions.back() - positions.front() + 1, kRemovedPosition);
      for (const uint32_t position : positions) {
        input.new_positions[position - input.first_position] = *output_position++;
      }
    }
    return inputs;
  }

  const MergePlan& plan_;
  const SegmentBuilder& builder_;
  const InputPositions kept_positions_;
  const std::vector<ColumnSchema> columns_ = plan_.inputs.front().stored->segment->get_columns();
  NumberedRows rows_;
};

}  // namespace

std::vector<MergedSegment> execute_merge(const MergePlan& plan, const SegmentBuilder& builder,
                                         ParallelRunner& part_runner, PaceMergePart pace_part) {
  std::vector<InputPositions> parts = list_parts(plan);
  std::vector<std::vector<MergedSegment>> outputs_by_part(parts.size());
  part_runner.run_loop(parts.size(), [&](size_t index) {
    pace_part([&] {
      outputs_by_part[index] = Merge(plan, builder, std::move(parts[index])).build_outputs();
    });
  });
  std::vector<MergedSegment> outputs;
  for (std::vector<MergedSegment>& part_outputs : outputs_by_part)
    std::ranges::move(part_outputs, std::back_inserter(outputs));
  return outputs;
}

void finish_merge(NodeStore& store, const MergePlan& plan, std::span<const MergedSegment> outputs) {
  Table* table = store.find_table(plan.table_id);
  if (table == nullptr || (!outputs.empty() && table->install_merged_segments(outputs))) return;
  for (const MergePlan::Input& input : plan.inputs) {
    const auto entry = table->get_segments().find(input.segment_id);
    if (entry == table->get_segments().end()) continue;
    entry->second.is_being_merged = false;
    if (outputs.empty()) {
      entry->second.next_merge_time = std::chrono::steady_clock::now() + kRetryDelay;
    }
  }
}

}  // namespace mpp
