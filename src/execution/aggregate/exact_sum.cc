// The sum of integers or numerics. A group's total is its 64-bit counter, plus a 128-bit carry,
// plus a BigNumeric; the last two exist only when they are needed.

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <utility>

#include "execution/aggregate/accumulator.h"
#include "execution/expression/big_numeric.h"
#include "execution/expression/integer_arithmetic.h"

namespace mpp {
namespace {

// Moving the counters to the carries takes a pass over all groups, so it is done only after at
// least one row per this many groups.
constexpr uint64_t kGroupsPerRowForCarry = 4;

// The display scale of each group's sum, which is the greatest of its inputs, or kEmpty.
class DisplayScales {
 public:
  static constexpr int8_t kEmpty = -1;

  [[nodiscard]] int get_scale(uint32_t group) const {
    if (group >= group_count_) return kEmpty;
    return scales_.empty() ? max_scale_ : scales_[group];
  }
  [[nodiscard]] bool is_uniform() const { return final_count_ == group_count_; }
  [[nodiscard]] size_t get_byte_count() const { return scales_.capacity(); }

  // Rows in text form count as scale 0; their BigNumeric has its own scale.
  void add_batch(const Vector& input, const Mask& skipped, const GroupedRows& rows) {
    const auto scale =
        static_cast<int8_t>(input.physical_type == PhysicalType::kString ? 0 : input.scale);
    if (scales_.empty() && !skipped && !input.display_scales &&
        (group_count_ == 0 || scale == max_scale_)) {
      max_scale_ = scale;
      final_count_ = group_count_ = rows.group_count;
      return;
    }
    scales_.resize(group_count_, max_scale_);
    scales_.resize(group_count_ = rows.group_count, kEmpty);
    if (scale > max_scale_) {
      max_scale_ = scale;
      final_count_ = 0;
    }
    if (final_count_ == group_count_) return;
    for_each_included_row(rows, skipped, [&](uint32_t row, uint32_t group) {
      const auto row_scale =
          input.display_scales ? static_cast<int8_t>(input.display_scales[row]) : scale;
      if (row_scale <= scales_[group]) return;
      scales_[group] = row_scale;
      final_count_ += row_scale == max_scale_ ? 1 : 0;
    });
  }

 private:
  // Empty while every group has `max_scale_`.
  std::vector<int8_t> scales_;
  int8_t max_scale_ = 0;
  uint32_t group_count_ = 0;
  // The groups that have `max_scale_`.
  uint32_t final_count_ = 0;
};

class ExactSumAccumulator final : public Accumulator {
 public:
  ExactSumAccumulator(const AggregateDefinition& call, CounterMatrix& counters)
      : call_(call), counters_(counters), column_(counters.add_column()) {}

  void add_batch(const Batch& batch, const GroupedRows& rows) override {
    Vector input = flatten_vector(batch.columns[*call_.argument_index]);
    const Mask skipped = call_.get_skipped_rows(batch);
    const bool is_scaled = input.physical_type != PhysicalType::kString;
    if (is_scaled && input.scale > scale_) raise_scale(input.scale);
    display_scales_.add_batch(input, skipped, rows);
    if (is_scaled && input.scale < scale_) {
      Vector zero = make_constant_vector(TypeId::kNumeric, format_decimal({0, scale_}), 1);
      unify_numerics(input, zero);
    }

    if (input.physical_type == PhysicalType::kString) {
      for_each_included_row(rows, skipped, [&](uint32_t row, uint32_t group) {
        add_big(group, get_big_numeric(input, row));
      });
    } else if (input.physical_type == PhysicalType::kInt128) {
      add_to_carries(input.get_values<Int128>(), skipped, rows);
    } else if (!reserve_headroom(input, rows)) {
      add_to_carries(input.get_values<int64_t>(), skipped, rows);
    } else if (skipped) {
      const auto get_addend = [values = input.get_values<int64_t>(), mask = skipped.get()](
                                  size_t row) { return values[row] & (int64_t{mask[row]} - 1); };
      counters_.set_addends(
          column_, generate_vector<int64_t>(TypeId::kInt64, rows.row_count, get_addend).values);
    } else {
      counters_.set_addends(column_, std::move(input.values));
    }
  }

  Vector read_results(uint32_t first_group, uint32_t group_count) override {
    Vector sums = counters_.read_column(column_, call_.result_type, first_group, group_count);
    sums.scale = scale_;
    if (!carries_.empty() || !big_sums_.empty()) return read_wide_results(first_group, sums);
    if (display_scales_.is_uniform() && display_scales_.get_scale(first_group) == scale_)
      return sums;
    const auto find_groups = [&](auto predicate) -> Mask {
      const Mask mask = make_mask(group_count, [=, this](size_t index) {
        return predicate(display_scales_.get_scale(first_group + index));
      });
      return count_set_rows(mask.get(), group_count) != 0 ? mask : nullptr;
    };
    sums.nulls = find_groups([](int scale) { return scale == DisplayScales::kEmpty; });
    if (find_groups([this](int scale) { return scale >= 0 && scale < scale_; })) {
      sums.display_scales = make_mask(group_count, [=, this](size_t index) {
        return std::max(display_scales_.get_scale(first_group + index), 0);
      });
    }
    return sums;
  }

  [[nodiscard]] size_t get_byte_count() const override {
    return display_scales_.get_byte_count() + carries_.capacity() * sizeof(Int128) +
           big_sums_.capacity() * sizeof(decltype(big_sums_)::value_type) + big_byte_count_;
  }

 private:
  // Returns whether the counters can take every value of `input` without overflow.
  bool reserve_headroom(const Vector& input, const GroupedRows& rows) {
    const auto get_demand = [&](IntegerRange range) {
      return std::max<Int128>(range.max, -Int128{range.min}) * rows.row_count;
    };
    Int128 demand = get_demand(get_bounds(input));
    if (demand > headroom_ / 16) demand = get_demand(compute_bounds(input));
    rows_since_carry_ += rows.row_count;
    if (demand > headroom_) {
      if (demand > INT64_MAX || rows_since_carry_ * kGroupsPerRowForCarry < rows.group_count) {
        return false;
      }
      make_headroom(demand);
    }
    headroom_ -= static_cast<int64_t>(demand);
    return true;
  }

  // The headroom was reduced as if all rows had gone to one group. Recomputing it from the actual
  // counters therefore often yields enough, without a move to the 128-bit carries.
  void make_headroom(Int128 demand) {
    Int128 max_magnitude = 0;
    for (uint32_t group = 0; group < counters_.get_group_count(); ++group) {
      const Int128 counter = counters_.get_counter(group, column_);
      max_magnitude = std::max({max_magnitude, counter, -counter});
    }
    headroom_ = static_cast<int64_t>(INT64_MAX - max_magnitude);
    rows_since_carry_ = 0;
    if (headroom_ < std::max<Int128>(demand, INT64_MAX / 2)) carry_counters();
  }

  void carry_counters() {
    for (uint32_t group = 0; group < counters_.get_group_count(); ++group) {
      if (const int64_t counter = std::exchange(counters_.get_counter(group, column_), 0)) {
        reserve_carries(counters_.get_group_count());
        add_carry(group, counter);
      }
    }
    headroom_ = INT64_MAX;
  }

  void reserve_carries(size_t group_count) {
    if (carries_.size() < group_count) carries_.resize(group_count);
  }

  void add_carry(uint32_t group, Int128 value) {
    Int128 sum = 0;
    if (__builtin_add_overflow(carries_[group], value, &sum)) [[unlikely]] {
      move_carry_to_big(group);
      sum = value;
    }
    carries_[group] = sum;
  }

  template <typename Integer>
  void add_to_carries(const Integer* values, const Mask& skipped, const GroupedRows& rows) {
    reserve_carries(rows.group_count);
    if constexpr (std::is_same_v<Integer, int64_t>) {
      if (rows.is_single_group && !skipped) {
        const auto high_sum =
            sum_rows<int64_t>(rows.row_count, [=](size_t row) { return values[row] >> 32; });
        const auto low_sum = sum_rows<uint64_t>(
            rows.row_count, [=](size_t row) { return values[row] & UINT32_MAX; });
        return add_carry(rows.groups[0], (Int128{high_sum} << 32) + low_sum);
      }
    }
    for_each_included_row(rows, skipped,
                          [&](uint32_t row, uint32_t group) { add_carry(group, values[row]); });
  }

  // The digits beyond the display scale are zeros.
  [[nodiscard]] Decimal apply_display_scale(uint32_t group, Int128 unscaled) const {
    const int scale = display_scales_.get_scale(group);
    return {scale == scale_ ? unscaled : unscaled / get_power_of_ten(scale_ - scale), scale};
  }

  void move_carry_to_big(uint32_t group) {
    add_big(group, make_big_numeric(apply_display_scale(group, std::exchange(carries_[group], 0))));
  }

  void add_big(uint32_t group, const BigNumeric& value) {
    BigNumeric& sum = big_sums_[group];
    big_byte_count_ -= (sum.unscaled.backend().size() - 1) * sizeof(uint64_t);
    sum = add_numerics(sum, value);
    big_byte_count_ += (sum.unscaled.backend().size() - 1) * sizeof(uint64_t);
  }

  void raise_scale(int scale) {
    carry_counters();
    for (uint32_t group = 0; group < carries_.size(); ++group) {
      Int128 product = 0;
      if (__builtin_mul_overflow(carries_[group], get_power_of_ten(scale - scale_), &product)) {
        move_carry_to_big(group);
      } else {
        carries_[group] = product;
      }
    }
    scale_ = scale;
  }

  Vector read_wide_results(uint32_t first_group, const Vector& counters) {
    reserve_carries(first_group + counters.row_count);
    const Int128 limit = get_power_of_ten(kMaxDecimalDigits);
    VectorBuilder builder(call_.result_type);
    for (uint32_t index = 0; index < counters.row_count; ++index) {
      const uint32_t group = first_group + index;
      if (display_scales_.get_scale(group) == DisplayScales::kEmpty) {
        builder.append_null();
        continue;
      }
      add_carry(group, counters.get_values<int64_t>()[index]);
      const Decimal sum = apply_display_scale(group, carries_[group]);
      if (call_.result_type != TypeId::kNumeric) {
        builder.append_int64(narrow_integer(call_.result_type, sum.unscaled));
      } else if (big_sums_.contains(group) || sum.unscaled >= limit || sum.unscaled <= -limit) {
        move_carry_to_big(group);
        append_big_numeric(builder, big_sums_.extract(group).mapped());
      } else {
        builder.append_decimal(sum.unscaled, sum.scale);
      }
    }
    return builder.finish();
  }

  AggregateDefinition call_;
  CounterMatrix& counters_;
  size_t column_;
  // The scale of the counters and the carries.
  int scale_ = 0;
  // Every counter can grow by this magnitude.
  int64_t headroom_ = INT64_MAX;
  uint64_t rows_since_carry_ = 0;
  DisplayScales display_scales_;
  PooledVector<Int128> carries_;
  absl::flat_hash_map<uint32_t, BigNumeric> big_sums_;
  size_t big_byte_count_ = 0;
};

}  // namespace

std::unique_ptr<Accumulator> make_exact_sum(const AggregateDefinition& call,
                                            CounterMatrix& counters) {
  return std::make_unique<ExactSumAccumulator>(call, counters);
}

}  // namespace mpp
