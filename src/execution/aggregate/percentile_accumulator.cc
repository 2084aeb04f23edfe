// Exact percentiles by selection. Each value becomes a 64-bit key with the same order, a counting
// sort makes the keys of each group contiguous, and a vectorized quickselect finds each position.

#include "execution/aggregate/percentile_accumulator.h"

#include <hwy/contrib/sort/vqsort.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <map>
#include <numeric>

#include "common/error.h"
#include "common/prefetch.h"
#include "common/vector_builder.h"
#include "execution/expression/comparison.h"
#include "execution/long_computation.h"

namespace mpp {
namespace {

constexpr uint64_t kSignBit = uint64_t{1} << 63;
// Up to these sizes, a group is sorted by counting comparisons, or sorted instead of partitioned.
constexpr size_t kMaxTinyGroupSize = 8;
constexpr size_t kMaxSortedGroupSize = 128;
constexpr size_t kStepsPerKey = 16;
constexpr size_t kMaxValueCount = size_t{1} << 31;

// Returns the index of the percentile among `count` > 0 ascending values, as PostgreSQL computes
// it.
uint64_t find_position(const Percentile& percentile, uint64_t count) {
  const auto last = static_cast<double>(count - 1);
  double position = 0;
  if (percentile.rounding == PercentileRounding::kDiscrete) {
    position = std::ceil(percentile.fraction * static_cast<double>(count)) - 1;
  } else if (percentile.rounding == PercentileRounding::kDown) {
    position = std::floor(percentile.fraction * last);
  } else {
    position = std::ceil(percentile.fraction * last);
  }
  position = std::clamp(position, 0.0, last);
  return static_cast<uint64_t>(percentile.is_descending ? last - position : position);
}

// Converts the rows of a vector without NULLs to unsigned keys with the same order, and back.
class OrderKeys {
 public:
  explicit OrderKeys(Vector values) : values_(std::move(values)) {
    if (values_.physical_type == PhysicalType::kDouble || has_integer_keys()) return;
    // The key of any other value is its position among all values.
    sorted_rows_.resize(values_.row_count);
    std::iota(sorted_rows_.begin(), sorted_rows_.end(), 0);
    visit_order(values_, [&]<typename Order>() {
      const auto* rows = values_.get_values<typename Order::Operand>();
      const UninterruptibleScope scope(kStepsPerKey * kStepsPerKey * values_.row_count);
      std::ranges::sort(sorted_rows_, [=](uint32_t left, uint32_t right) {
        return Order::is_less(rows[left], rows[right]);
      });
    });
  }

  // Calls `visit(row, key)` for each row.
  template <typename Visitor>
  void visit_keys(Visitor visit) const {
    const uint32_t row_count = values_.row_count;
    if (has_integer_keys()) {
      const int64_t* values = values_.get_values<int64_t>();
      for (uint32_t row = 0; row < row_count; ++row) visit(row, values[row] ^ kSignBit);
    } else if (values_.physical_type == PhysicalType::kDouble) {
      const double* values = values_.get_values<double>();
      for (uint32_t row = 0; row < row_count; ++row) {
        // A NaN is the greatest value, whatever its sign.
        const auto bits = std::bit_cast<int64_t>(std::isnan(values[row]) ? NAN : values[row]);
        visit(row, bits ^ (bits >> 63 | kSignBit));
      }
    } else {
      for (uint32_t key = 0; key < row_count; ++key) visit(sorted_rows_[key], key);
    }
  }

  // Precondition: each of `keys` is the key of a row.
  [[nodiscard]] Vector decode_keys(std::span<const uint64_t> keys) const {
    if (has_integer_keys()) {
      Vector result = generate_vector<int64_t>(values_.type_id, keys.size(), [=](size_t index) {
        return static_cast<int64_t>(keys[index] ^ kSignBit);
      });
      result.scale = values_.scale;
      result.range = values_.range;
      return result;
    }
    if (values_.physical_type == PhysicalType::kDouble) {
      return generate_vector<double>(values_.type_id, keys.size(), [=](size_t index) {
        return std::bit_cast<double>(keys[index] >= kSignBit ? keys[index] ^ kSignBit
                                                             : ~keys[index]);
      });
    }
    std::vector<uint32_t> rows;
    for (const uint64_t key : keys) rows.push_back(sorted_rows_[key]);
    return select_rows(values_, rows);
  }

 private:
  [[nodiscard]] bool has_integer_keys() const {
    return values_.physical_type == PhysicalType::kInt64 && !values_.display_scales;
  }

  Vector values_;
  PooledVector<uint32_t> sorted_rows_;
};

// Sorts without a branch that depends on the keys.
void sort_tiny_group(std::span<uint64_t> keys) {
  for (size_t end = 1; end < keys.size(); ++end) {
    uint64_t greatest = keys[end];
    for (size_t index = 0; index < end; ++index) {
      const uint64_t key = keys[index];
      keys[index] = std::min(key, greatest);
      greatest = std::max(key, greatest);
    }
    keys[end] = greatest;
  }
}

// Moves the key that belongs at each of `positions` there. Reorders `positions`.
void place_keys(std::span<uint64_t> keys, std::span<uint64_t> positions) {
  if (keys.size() <= kMaxTinyGroupSize) return sort_tiny_group(keys);
  if (keys.size() <= kMaxSortedGroupSize)
    return hwy::VQSort(keys.data(), keys.size(), hwy::SortAscending());
  std::ranges::sort(positions);
  size_t begin = 0;
  for (const uint64_t position : positions) {
    if (position < begin) continue;
    const std::span<uint64_t> rest = keys.subspan(begin);
    const UninterruptibleScope scope(kStepsPerKey * rest.size());
    if (position == begin) {
      std::iter_swap(rest.begin(), std::ranges::min_element(rest));
    } else {
      hwy::VQSelect(rest.data(), rest.size(), position - begin, hwy::SortAscending());
    }
    begin = position + 1;
  }
}

// The values of one column in all groups, and the percentiles that are asked of them.
class GroupedValues {
 public:
  explicit GroupedValues(const AggregateDefinition& call)
      : call_(call), builder_(call.result_type) {}

  // Returns the index for read_results().
  size_t add_percentile(const Percentile& percentile) {
    percentiles_.push_back(percentile);
    return percentiles_.size() - 1;
  }

  void add_batch(const Batch& batch, const GroupedRows& rows) {
    if (groups_.size() + rows.row_count > kMaxValueCount) {
      throw_error(sqlstate::kProgramLimitExceeded, "a percentile has more than {} values in memory",
                  kMaxValueCount);
    }
    group_count_ = rows.group_count;
    Vector values = batch.columns[*call_.argument_index];
    Vector weights = call_.weight_index ? batch.columns[*call_.weight_index] : Vector();
    if (const Mask skipped = call_.get_skipped_rows(batch)) {
      std::vector<uint32_t> included_rows;
      for_each_included_row(rows, skipped, [&](uint32_t row, uint32_t group) {
        included_rows.push_back(row);
        groups_.push_back(group);
      });
      values = select_rows(values, included_rows);
      if (call_.weight_index) weights = select_rows(weights, included_rows);
    } else {
      groups_.insert(groups_.end(), rows.groups, rows.groups + rows.row_count);
    }
    if (values.row_count == 0) return;
    if (call_.weight_index) append_weights(flatten_vector(weights));
    values = flatten_vector(values);
    values.nulls = nullptr;
    builder_.append_vector(values);
  }

  Vector read_results(size_t percentile_index, uint32_t first_group, uint32_t group_count) {
    if (groups_.empty() && !order_keys_)
      return make_constant_vector(call_.result_type, {}, group_count);
    if (!order_keys_) select_percentiles();
    Vector result = order_keys_->decode_keys(
        std::span(selected_keys_[percentile_index]).subspan(first_group, group_count));
    const Mask is_empty = make_mask(group_count, [offsets = &offsets_[first_group]](size_t index) {
      return offsets[index] == offsets[index + 1];
    });
    if (count_set_rows(is_empty.get(), group_count) != 0) result.nulls = is_empty;
    return result;
  }

  [[nodiscard]] size_t get_byte_count() const {
    return builder_.get_byte_count() + groups_.capacity() * sizeof(uint32_t) +
           weights_.capacity() * sizeof(int64_t);
  }

 private:
  void append_weights(const Vector& flat) {
    const int64_t* weights = flat.get_values<int64_t>();
    if (weights_.empty() &&
        sum_rows<uint64_t>(flat.row_count, [=](size_t row) { return weights[row] != 1; }) == 0) {
      return;
    }
    weights_.resize(builder_.get_row_count(), 1);
    weights_.insert(weights_.end(), weights, weights + flat.row_count);
  }

  // Returns `make_element(row, key)` of all rows, ordered by group.
  template <typename Element, typename MakeElement>
  UninitializedVector<Element> order_by_group(MakeElement make_element) {
    offsets_.resize(group_count_ + 2);
    for (const uint32_t group : groups_) ++offsets_[group + 2];
    std::partial_sum(offsets_.begin(), offsets_.end(), offsets_.begin());
    UninitializedVector<Element> elements(groups_.size());
    const UninterruptibleScope scope(kStepsPerKey * groups_.size());
    order_keys_->visit_keys([=, output = elements.data(), cursors = offsets_.data() + 1,
                             groups = groups_.data()](uint32_t row, uint64_t key) {
      output[cursors[groups[row]]++] = make_element(row, key);
    });
    return elements;
  }

  // Calls `select(group, its elements)` for each group that has values.
  template <typename Element, typename Select>
  void select_in_groups(UninitializedVector<Element> elements, uint64_t any_key, Select select) {
    groups_ = PooledVector<uint32_t>();
    weights_ = PooledVector<int64_t>();
    selected_keys_.assign(percentiles_.size(), PooledVector<uint64_t>(group_count_, any_key));
    for (uint32_t group = 0; group < group_count_; ++group) {
      const size_t count = offsets_[group + 1] - offsets_[group];
      if (count == 0) continue;
      select(group, std::span(elements).subspan(offsets_[group], count));
      count_steps(kStepsPerKey * count);
    }
  }

  void select_unweighted_percentiles() {
    auto keys = order_by_group<uint64_t>([](uint32_t /*row*/, uint64_t key) { return key; });
    std::vector<uint64_t> positions(percentiles_.size());
    std::vector<uint64_t> sorted_positions;
    const uint64_t any_key = keys[0];
    select_in_groups(std::move(keys), any_key, [&](uint32_t group, std::span<uint64_t> values) {
      for (size_t index = 0; index < positions.size(); ++index) {
        positions[index] = find_position(percentiles_[index], values.size());
      }
      place_keys(values, sorted_positions = positions);
      for (size_t index = 0; index < positions.size(); ++index) {
        selected_keys_[index][group] = values[positions[index]];
      }
    });
  }

  void select_weighted_percentiles() {
    using Pair = hwy::K64V64;
    auto pairs = order_by_group<Pair>([weights = weights_.data()](uint32_t row, uint64_t key) {
      return Pair{.value = static_cast<uint64_t>(weights[row]), .key = key};
    });
    const uint64_t any_key = pairs[0].key;
    select_in_groups(std::move(pairs), any_key, [&](uint32_t group, std::span<Pair> values) {
      {
        const UninterruptibleScope scope(kStepsPerKey * values.size());
        hwy::VQSort(values.data(), values.size(), hwy::SortAscending());
      }
      uint64_t count = 0;
      for (Pair& pair : values) pair.value = count += pair.value;
      for (size_t index = 0; index < percentiles_.size() && count > 0; ++index) {
        const uint64_t position = find_position(percentiles_[index], count);
        selected_keys_[index][group] =
            std::ranges::upper_bound(values, position, {}, &Pair::value)->key;
      }
    });
  }

  void select_percentiles() {
    order_keys_.emplace(builder_.finish());
    weights_.empty() ? select_unweighted_percentiles() : select_weighted_percentiles();
  }

  const AggregateDefinition call_;
  std::vector<Percentile> percentiles_;
  uint32_t group_count_ = 0;
  // One element per value. `weights_` is empty while all are 1.
  VectorBuilder builder_;
  PooledVector<uint32_t> groups_;
  PooledVector<int64_t> weights_;

  // These are set by the first read. Group g has the values from offsets_[g] to offsets_[g + 1].
  std::optional<OrderKeys> order_keys_;
  PooledVector<uint32_t> offsets_;
  // By percentile and group.
  std::vector<PooledVector<uint64_t>> selected_keys_;
};

// The first accumulator of a GroupedValues fills it.
class PercentileAccumulator final : public Accumulator {
 public:
  PercentileAccumulator(std::shared_ptr<GroupedValues> values, const Percentile& percentile)
      : values_(std::move(values)), index_(values_->add_percentile(percentile)) {}

  void add_batch(const Batch& batch, const GroupedRows& rows) override {
    if (index_ == 0) values_->add_batch(batch, rows);
  }
  Vector read_results(uint32_t first_group, uint32_t group_count) override {
    return values_->read_results(index_, first_group, group_count);
  }
  [[nodiscard]] size_t get_byte_count() const override {
    return index_ == 0 ? values_->get_byte_count() : 0;
  }

 private:
  std::shared_ptr<GroupedValues> values_;
  size_t index_;
};

}  // namespace

std::vector<std::unique_ptr<Accumulator>> make_percentile_accumulators(
    std::span<const AggregateDefinition> calls) {
  using Index = std::optional<size_t>;
  std::map<std::tuple<Index, Index, Index>, std::shared_ptr<GroupedValues>> values_by_input;
  std::vector<std::unique_ptr<Accumulator>> accumulators(calls.size());
  for (size_t index = 0; index < calls.size(); ++index) {
    const AggregateDefinition& call = calls[index];
    if (call.function != AggregateFunction::kPercentile) continue;
    auto& values = values_by_input[{call.argument_index, call.filter_index, call.weight_index}];
    if (!values) values = std::make_shared<GroupedValues>(call);
    accumulators[index] = std::make_unique<PercentileAccumulator>(values, call.percentile);
  }
  return accumulators;
}

}  // namespace mpp
