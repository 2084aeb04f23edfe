// Keeps a heap of the least order keys of each partition. A row whose key exceeds them all has too
// many predecessors. The other rows are held back and tested again, because the heaps keep falling.

#include "execution/window/rank_filter.h"

#include <absl/strings/numbers.h>

#include <deque>

#include "common/decimal.h"
#include "execution/aggregate/key_column.h"
#include "execution/containers/batch_buffer.h"
#include "execution/pipeline/columns.h"
#include "execution/sort/row_order.h"
#include "storage/encoding/order_key.h"

namespace mpp {
namespace {

constexpr size_t kMaxHeldBytes = size_t{128} << 20;
constexpr size_t kMinRetestedRowCount = 1 << 16;
// If more of the rows remain at the memory limit, later rows pass untested.
constexpr double kMaxUsefulPassFraction = 0.5;
// The conversion of a numeric to a double is off by fewer units in the last place.
constexpr int64_t kNumericKeyTolerance = 8;

double convert_to_double(const Vector& numbers, uint32_t row) {
  if (is_numeric_text(numbers)) {
    double value = 0;
    std::ignore = absl::SimpleAtod(numbers.get_values<std::string_view>()[row], &value);
    return value;
  }
  const double unscaled = numbers.physical_type == PhysicalType::kInt64
                              ? static_cast<double>(numbers.get_values<int64_t>()[row])
                              : static_cast<double>(numbers.get_values<Int128>()[row]);
  return unscaled / static_cast<double>(get_power_of_ten(numbers.scale));
}

// Returns integers that do not decrease in the sort order, and that are comparable between batches.
std::vector<int64_t> compute_order_keys(const Vector& column, const SortKey& order) {
  const Vector values = make_comparable(column);
  std::vector<int64_t> keys(values.row_count);
  const auto fill_keys = [&](auto get_key) {
    const uint8_t* nulls = values.nulls.get();
    const int64_t null_key = order.are_nulls_first ? INT64_MIN : INT64_MAX;
    const int64_t inversion = order.is_descending ? -1 : 0;
    for (uint32_t row = 0; row < keys.size(); ++row) {
      keys[row] = nulls != nullptr && nulls[row] != 0 ? null_key : get_key(row) ^ inversion;
    }
  };
  if (values.type_id == TypeId::kNumeric) {
    fill_keys([&](uint32_t row) { return get_order_key({}, convert_to_double(values, row)); });
    return keys;
  }
  if (values.type_id == TypeId::kInterval) {
    fill_keys([&](uint32_t row) {
      return get_order_key({}, static_cast<double>(values.get_values<Int128>()[row]));
    });
    return keys;
  }
  visit_physical_type(values.physical_type, [&]<typename T>() {
    fill_keys(
        [typed = values.get_values<T>()](uint32_t row) { return get_order_key({}, typed[row]); });
  });
  return keys;
}

// Numbers the partitions in order of appearance.
class PartitionIndex {
 public:
  PartitionIndex(const QueryPlan& plan, std::span<const ColumnId> keys) {
    size_t part_count = 0;
    for (const ColumnId key : keys) {
      part_count += columns_.emplace_back(plan.column_types[key].id, part_count).get_part_count();
    }
    if (!keys.empty()) index_.emplace(part_count, true);
  }

  // `keys` has one column per partition key.
  std::vector<uint32_t> find_partitions(const Batch& keys) {
    if (!index_) return std::vector<uint32_t>(keys.row_count);
    std::vector<KeyPart> parts;
    for (size_t index = 0; index < columns_.size(); ++index) {
      columns_[index].encode_keys(keys.columns[index], parts);
    }
    const GroupedRows rows = index_->find_groups(parts, keys.row_count);
    if (rows.is_single_group) return std::vector(keys.row_count, rows.groups[0]);
    return {rows.groups, rows.groups + keys.row_count};
  }

  [[nodiscard]] size_t get_partition_count() const {
    return index_ ? index_->get_group_count() : 1;
  }
  [[nodiscard]] size_t get_byte_count() const {
    size_t byte_count = index_ ? index_->get_byte_count() : 0;
    for (const KeyColumn& column : columns_) byte_count += column.get_byte_count();
    return byte_count;
  }

 private:
  std::vector<KeyColumn> columns_;
  std::optional<GroupIndex> index_;
};

class RankFilter final : public Transform {
 public:
  RankFilter(const OperatorContext& context, std::span<const ColumnId> output_columns)
      : plan_(context.plan),
        filter_(std::get<RankFilterOperator>(context.node.operation)),
        key_selector_(context.node.children[0].output_columns, filter_.partition_keys),
        output_selector_(context.node.children[0].output_columns, output_columns),
        order_index_(find_column_index(context.node.children[0].output_columns,
                                       filter_.order_key.column_id)),
        tolerance_(plan_.column_types[filter_.order_key.column_id].id == TypeId::kNumeric
                       ? kNumericKeyTolerance
                       : 0),
        reservation_(context.memory_budget) {
    partitions_.emplace(plan_, filter_.partition_keys);
  }

  TransformResult transform(Batch& input, Batch& output) override {
    if (!partitions_) {
      output = output_selector_.take_columns(input);
      return TransformResult::kNeedsInput;
    }
    if (!is_draining_) is_draining_ = !add_batch(input);
    if (!is_draining_) return TransformResult::kNeedsInput;
    if (flush(output)) return TransformResult::kHasMoreOutput;
    restart();
    return TransformResult::kNeedsInput;
  }

  bool flush(Batch& output) override {
    if (held_batches_.empty()) return false;
    if (remove_excluded_rows(held_batches_.front())) output = std::move(held_batches_.front().rows);
    held_batches_.pop_front();
    emitted_row_count_ += output.row_count;
    return true;
  }

 private:
  struct HeldBatch {
    Batch rows;
    std::vector<uint32_t> partitions;
    std::vector<int64_t> order_keys;
  };

  // Returns false if the held batches must be emitted.
  bool add_batch(Batch& input) {
    HeldBatch batch{
        .partitions = partitions_->find_partitions(key_selector_.copy_columns(input)),
        .order_keys = compute_order_keys(input.columns[order_index_], filter_.order_key)};
    batch.rows = output_selector_.take_columns(input);
    input_row_count_ += batch.rows.row_count;
    heaps_.resize(partitions_->get_partition_count() * filter_.rank_limit, INT64_MAX);
    for (size_t row = 0; row < batch.partitions.size(); ++row) {
      const std::span heap(&heaps_[batch.partitions[row] * filter_.rank_limit], filter_.rank_limit);
      if (heap.size() == 1) {
        heap[0] = std::min(heap[0], batch.order_keys[row]);
      } else if (batch.order_keys[row] < heap[0]) {
        std::ranges::pop_heap(heap);
        heap.back() = batch.order_keys[row];
        std::ranges::push_heap(heap);
      }
    }
    hold_batch(std::move(batch));
    if (held_row_count_ >= next_retest_row_count_) {
      reset_held_counts();
      for (HeldBatch& held : std::exchange(held_batches_, {})) hold_batch(std::move(held));
      next_retest_row_count_ = std::max(3 * held_row_count_, kMinRetestedRowCount);
      // Keys that tie, such as strings with a common prefix, exclude nothing.
      if (held_row_count_ == input_row_count_) return false;
    }
    const size_t byte_count =
        held_byte_count_ + heaps_.capacity() * sizeof(int64_t) + partitions_->get_byte_count();
    return reservation_.resize(byte_count) && byte_count <= kMaxHeldBytes;
  }

  void reset_held_counts() {
    held_row_count_ = held_byte_count_ = 0;
    detacher_ = {};
  }

  void hold_batch(HeldBatch batch) {
    if (!remove_excluded_rows(batch)) return;
    batch.rows = detacher_.detach_batch(std::move(batch.rows));
    held_row_count_ += batch.rows.row_count;
    held_byte_count_ +=
        batch.rows.get_byte_count() + batch.rows.row_count * (sizeof(uint32_t) + sizeof(int64_t));
    held_batches_.push_back(std::move(batch));
  }

  // Returns whether rows remain.
  bool remove_excluded_rows(HeldBatch& batch) const {
    std::vector<uint32_t> rows(batch.rows.row_count);
    size_t count = 0;
    for (uint32_t row = 0; row < rows.size(); ++row) {
      const int64_t threshold = heaps_[batch.partitions[row] * filter_.rank_limit];
      rows[count] = row;
      count += batch.order_keys[row] <= Int128{threshold} + tolerance_;
    }
    if (count == 0 || count == rows.size()) return count > 0;
    rows.resize(count);
    HeldBatch remaining{select_rows(batch.rows, rows), std::vector<uint32_t>(count),
                        std::vector<int64_t>(count)};
    for (size_t index = 0; index < count; ++index) {
      remaining.partitions[index] = batch.partitions[rows[index]];
      remaining.order_keys[index] = batch.order_keys[rows[index]];
    }
    batch = std::move(remaining);
    return true;
  }

  void restart() {
    partitions_.reset();
    if (static_cast<double>(emitted_row_count_) <=
        kMaxUsefulPassFraction * static_cast<double>(input_row_count_)) {
      partitions_.emplace(plan_, filter_.partition_keys);
    }
    heaps_ = PooledVector<int64_t>();
    reservation_.resize(0);
    reset_held_counts();
    next_retest_row_count_ = kMinRetestedRowCount;
    is_draining_ = false;
  }

  const QueryPlan& plan_;
  const RankFilterOperator& filter_;
  const ColumnSelector key_selector_;
  const ColumnSelector output_selector_;
  const size_t order_index_;
  const int64_t tolerance_;
  MemoryReservation reservation_;

  // Unset once the filter passes all rows untested.
  std::optional<PartitionIndex> partitions_;
  // A max-heap of `rank_limit` keys per partition, which starts as INT64_MAX and excludes nothing.
  PooledVector<int64_t> heaps_;
  std::deque<HeldBatch> held_batches_;
  BatchDetacher detacher_;
  size_t held_row_count_ = 0;
  size_t held_byte_count_ = 0;
  size_t next_retest_row_count_ = kMinRetestedRowCount;
  uint64_t input_row_count_ = 0;
  uint64_t emitted_row_count_ = 0;
  bool is_draining_ = false;
};

}  // namespace

std::unique_ptr<Transform> make_rank_filter(const OperatorContext& context,
                                            std::span<const ColumnId> output_columns) {
  return std::make_unique<RankFilter>(context, output_columns);
}

}  // namespace mpp
