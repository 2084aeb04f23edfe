#include "execution/aggregate/accumulator.h"

#include <limits>

#include "common/error.h"
#include "common/vector_builder.h"
#include "execution/aggregate/sketch_accumulators.h"
#include "execution/aggregate/statistics_accumulators.h"
#include "execution/expression/float_arithmetic.h"
#include "execution/expression/interval_arithmetic.h"

namespace mpp {
namespace {

Vector count_single_rows(const Mask& skipped, uint32_t row_count) {
  Vector counts = generate_vector<int64_t>(
      TypeId::kInt64, row_count, [mask = skipped.get()](size_t row) { return mask[row] ^ 1; });
  counts.range = IntegerRange{0, 1};
  return counts;
}

class CountAccumulator final : public Accumulator {
 public:
  CountAccumulator(const AggregateDefinition& call, CounterMatrix& counters)
      : call_(call), counters_(counters), column_(counters.add_column()) {}

  void add_batch(const Batch& batch, const GroupedRows& /*rows*/) override {
    if (const Mask skipped = call_.get_skipped_rows(batch)) {
      counters_.set_addends(column_, count_single_rows(skipped, batch.row_count).values);
    } else {
      counters_.set_unit_addends(column_);
    }
  }

  Vector read_results(uint32_t first_group, uint32_t group_count) override {
    return counters_.read_column(column_, call_.result_type, first_group, group_count);
  }

  [[nodiscard]] size_t get_byte_count() const override { return 0; }

 private:
  AggregateDefinition call_;
  CounterMatrix& counters_;
  size_t column_;
};

template <typename Float>
class FloatSumAccumulator final : public Accumulator {
 public:
  explicit FloatSumAccumulator(const AggregateDefinition& call) : call_(call) {}

  void add_batch(const Batch& batch, const GroupedRows& rows) override {
    resize_groups(rows.group_count);
    const Vector input = flatten_vector(batch.columns[*call_.argument_index]);
    const Mask skipped = call_.get_skipped_rows(batch);
    const double* values = input.get_values<double>();
    double* sums = sums_.data();
    uint8_t* is_empty = is_empty_.data();
    may_overflow_ |= sum_rows<uint64_t>(rows.row_count, [=](size_t row) {
                       return std::abs(values[row]) > kMaxSafeMagnitude;
                     }) != 0;
    if (may_overflow_) {
      for_each_included_row(rows, skipped, [=](uint32_t row, uint32_t group) {
        sums[group] = add_floats<Float>(sums[group], values[row]);
        is_empty[group] = 0;
      });
    } else if (rows.is_single_group && !skipped) {
      // Rows are added in order, so that one node's sum equals PostgreSQL's.
      const uint32_t group = rows.groups[0];
      auto sum = static_cast<Float>(sums[group]);
      for (const double value : std::span(values, rows.row_count)) sum += static_cast<Float>(value);
      sums[group] = sum;
      is_empty[group] = 0;
    } else {
      for_each_included_row(rows, skipped, [=](uint32_t row, uint32_t group) {
        sums[group] = static_cast<Float>(sums[group]) + static_cast<Float>(values[row]);
        is_empty[group] = 0;
      });
    }
  }

  Vector read_results(uint32_t first_group, uint32_t group_count) override {
    resize_groups(first_group + group_count);
    Vector result =
        generate_vector<double>(call_.result_type, group_count,
                                [sums = &sums_[first_group]](size_t row) { return sums[row]; });
    result.nulls = make_mask(
        group_count, [is_empty = &is_empty_[first_group]](size_t row) { return is_empty[row]; });
    return result;
  }

  [[nodiscard]] size_t get_byte_count() const override {
    return sums_.capacity() * sizeof(double) + is_empty_.capacity();
  }

 private:
  // No possible number of values of up to this magnitude has an infinite sum.
  static constexpr double kMaxSafeMagnitude = std::numeric_limits<Float>::max() / 0x1p64;

  void resize_groups(size_t group_count) {
    if (group_count <= sums_.size()) return;
    // Negative zero is the identity of addition: 0 + -0 would lose the sign.
    sums_.resize(group_count, -0.0);
    is_empty_.resize(group_count, 1);
  }

  AggregateDefinition call_;
  bool may_overflow_ = false;
  PooledVector<double> sums_;
  std::vector<uint8_t> is_empty_;
};

class IntervalSumAccumulator final : public Accumulator {
 public:
  explicit IntervalSumAccumulator(const AggregateDefinition& call) : call_(call) {}

  void add_batch(const Batch& batch, const GroupedRows& rows) override {
    sums_.resize(rows.group_count);
    const Vector input = flatten_vector(batch.columns[*call_.argument_index]);
    for_each_included_row(rows, call_.get_skipped_rows(batch), [&](uint32_t row, uint32_t group) {
      sums_[group] = add_intervals(sums_[group].value_or(0), input.get_values<Int128>()[row]);
    });
  }

  Vector read_results(uint32_t first_group, uint32_t group_count) override {
    VectorBuilder builder(TypeId::kInterval);
    for (uint32_t group = first_group; group < first_group + group_count; ++group) {
      builder.append_value(group < sums_.size() && sums_[group] ? *sums_[group] : Value());
    }
    return builder.finish();
  }

  [[nodiscard]] size_t get_byte_count() const override {
    return sums_.capacity() * sizeof(std::optional<Int128>);
  }

 private:
  AggregateDefinition call_;
  PooledVector<std::optional<Int128>> sums_;
};

// Keeps the first value of each group. While no group lacks one, it reads only first rows.
class AnyValueAccumulator final : public Accumulator {
 public:
  explicit AnyValueAccumulator(const AggregateDefinition& call)
      : call_(call), builder_(call.result_type) {}

  void add_batch(const Batch& batch, const GroupedRows& rows) override {
    const bool were_all_filled = builder_.get_row_count() == value_indexes_.size();
    if (were_all_filled && rows.first_rows.empty()) return;
    value_indexes_.resize(rows.group_count, kNoValue);
    const Mask skipped = call_.get_skipped_rows(batch);
    std::vector<uint32_t> chosen_rows;
    const auto offer_row = [&](uint32_t row, uint32_t group) {
      if (value_indexes_[group] != kNoValue) return;
      value_indexes_[group] = builder_.get_row_count() + chosen_rows.size();
      chosen_rows.push_back(row);
    };
    if (were_all_filled && !skipped) {
      for (const uint32_t row : rows.first_rows) offer_row(row, rows.groups[row]);
    } else {
      for_each_included_row(rows, skipped, offer_row);
    }
    builder_.append_vector(select_rows(batch.columns[*call_.argument_index], chosen_rows));
  }

  Vector read_results(uint32_t first_group, uint32_t group_count) override {
    if (!values_) {
      value_indexes_.resize(std::max<size_t>(value_indexes_.size(), 1), kNoValue);
      const uint32_t value_count = builder_.get_row_count();
      if (value_count < value_indexes_.size()) builder_.append_null();
      for (uint32_t& index : value_indexes_) index = std::min(index, value_count);
      values_ = builder_.finish();
    }
    return select_rows(*values_, std::span(value_indexes_).subspan(first_group, group_count));
  }

  [[nodiscard]] size_t get_byte_count() const override {
    return builder_.get_byte_count() + value_indexes_.capacity() * sizeof(uint32_t);
  }

 private:
  static constexpr uint32_t kNoValue = ~uint32_t{0};

  AggregateDefinition call_;
  VectorBuilder builder_;
  std::optional<Vector> values_;
  PooledVector<uint32_t> value_indexes_;
};

}  // namespace

Mask AggregateDefinition::get_skipped_rows(const Batch& batch) const {
  Mask skipped = argument_index ? get_null_mask(batch.columns[*argument_index]) : nullptr;
  if (filter_index) {
    const Mask passes = get_boolean_mask(batch.columns[*filter_index], true);
    for_each_row(batch.row_count, [output = passes.get()](size_t row) { output[row] ^= 1; });
    if (skipped) {
      for_each_row(batch.row_count, [output = passes.get(), nulls = skipped.get()](size_t row) {
        output[row] |= nulls[row];
      });
    }
    skipped = passes;
  }
  return skipped && count_set_rows(skipped.get(), batch.row_count) != 0 ? skipped : nullptr;
}

Vector AggregateDefinition::aggregate_single_rows(const Batch& batch) const {
  const Mask skipped = get_skipped_rows(batch);
  if (function == AggregateFunction::kCountRows || function == AggregateFunction::kCount) {
    return skipped ? count_single_rows(skipped, batch.row_count)
                   : make_constant_vector(result_type, int64_t{1}, batch.row_count);
  }
  Vector values = flatten_vector(batch.columns[*argument_index]);
  if (function == AggregateFunction::kMoments) values = encode_single_moments(values);
  if (is_sketch(function)) values = encode_single_sketches(function, values);
  values.type_id = result_type;
  values.nulls = skipped;
  return values;
}

std::unique_ptr<Accumulator> make_accumulator(const AggregateDefinition& call,
                                              CounterMatrix& counters) {
  if (call.function != AggregateFunction::kCountRows && !call.argument_index) {
    throw Error(sqlstate::kInternalError, "an aggregate has no argument");
  }
  switch (call.function) {
    case AggregateFunction::kCountRows:
    case AggregateFunction::kCount:
      return std::make_unique<CountAccumulator>(call, counters);
    case AggregateFunction::kSum:
      if (call.result_type == TypeId::kFloat32) {
        return std::make_unique<FloatSumAccumulator<float>>(call);
      }
      if (call.result_type == TypeId::kFloat64) {
        return std::make_unique<FloatSumAccumulator<double>>(call);
      }
      if (call.result_type == TypeId::kInterval) {
        return std::make_unique<IntervalSumAccumulator>(call);
      }
      return make_exact_sum(call, counters);
    case AggregateFunction::kAnyValue:
      return std::make_unique<AnyValueAccumulator>(call);
    case AggregateFunction::kMoments:
      return make_moments(call);
    case AggregateFunction::kKeySample:
      return make_key_sample(call);
    case AggregateFunction::kDistinctSketch:
    case AggregateFunction::kPercentileSketch:
      return make_sketch_accumulator(call);
    case AggregateFunction::kConcatenate:
      return make_concatenation(call);
    default:
      return make_extremum(call);
  }
}

}  // namespace mpp
