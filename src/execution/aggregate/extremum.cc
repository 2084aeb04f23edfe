#include <algorithm>

#include "common/string_arena.h"
#include "execution/aggregate/accumulator.h"
#include "execution/expression/comparison.h"

namespace mpp {
namespace {

// min and max. The state is a vector with one row per group that is updated in place, so a change
// of numeric representation is the usual conversion.
class ExtremumAccumulator final : public Accumulator {
 public:
  explicit ExtremumAccumulator(const AggregateDefinition& call)
      : call_(call), state_(make_flat_vector(call.result_type, 0)) {
    state_.nulls = allocate_array<uint8_t>(0);
  }

  void add_batch(const Batch& batch, const GroupedRows& rows) override {
    reserve_groups(rows.group_count);
    Vector input = flatten_vector(batch.columns[*call_.argument_index]);
    if (input.type_id == TypeId::kNumeric) unify_with_state(input);
    const Mask skipped = call_.get_skipped_rows(batch);
    may_have_empty_groups_ |= !!skipped;
    visit_order(state_, [&]<typename Order>() {
      if (call_.function == AggregateFunction::kMin) {
        update_groups<Order, true>(input, skipped, rows);
      } else {
        update_groups<Order, false>(input, skipped, rows);
      }
    });
    if (replaced_byte_count_ >
        arena_->get_byte_count() / 2 + state_.row_count + kMinCompactedByteCount) {
      compact_strings();
    }
  }

  Vector read_results(uint32_t first_group, uint32_t group_count) override {
    reserve_groups(first_group + group_count);
    Vector result = slice_rows(state_, first_group, group_count);
    if (count_set_rows(result.nulls.get(), group_count) == 0) result.nulls = nullptr;
    if (result.physical_type == PhysicalType::kInt64) result.range = compute_bounds(result);
    if (result.physical_type == PhysicalType::kString) result.string_owner = arena_;
    return result;
  }

  [[nodiscard]] size_t get_byte_count() const override {
    const size_t value_size =
        visit_physical_type(state_.physical_type, []<typename T>() { return sizeof(T); });
    return state_.row_count * (value_size + 2) + arena_->get_byte_count();
  }

 private:
  static constexpr size_t kMinCompactedByteCount = 1 << 16;
  static constexpr uint32_t kMinPrefetchedGroupCount = 1 << 16;

  template <typename T>
  std::shared_ptr<T[]> extend_array(const T* array, uint32_t size, T filler) const {
    auto extended = allocate_array<T>(size);
    std::fill(std::copy_n(array, state_.row_count, extended.get()), extended.get() + size, filler);
    return extended;
  }

  void reserve_groups(uint32_t group_count) {
    if (group_count <= state_.row_count) return;
    const uint32_t size = std::max(group_count, 2 * state_.row_count);
    visit_physical_type(state_.physical_type, [&]<typename T>() {
      state_.values = extend_array(state_.get_values<T>(), size, T{});
    });
    state_.nulls = extend_array<uint8_t>(state_.nulls.get(), size, 1);
    if (state_.display_scales) {
      state_.display_scales = extend_array(state_.display_scales.get(), size, state_.scale);
    }
    state_.row_count = size;
  }

  void unify_with_state(Vector& input) {
    const bool was_text = state_.physical_type == PhysicalType::kString;
    if (!has_input_ && input.physical_type != PhysicalType::kString) state_.scale = input.scale;
    has_input_ = true;
    unify_numerics(state_, input);
    state_.range.reset();
    if (state_.physical_type == PhysicalType::kString) {
      if (!was_text) compact_strings();
    } else if (state_.display_scales || input.display_scales) {
      state_.display_scales = expand_display_scales(state_);
      input.display_scales = expand_display_scales(input);
    }
  }

  // Drops the bytes of replaced values.
  void compact_strings() {
    auto arena = std::make_shared<StringArena>();
    for (auto& text : std::span(state_.get_values<std::string_view>(), state_.row_count)) {
      text = arena->copy_string(text);
    }
    arena_ = std::move(arena);
    state_.string_owner = nullptr;
    replaced_byte_count_ = 0;
  }

  [[nodiscard]] bool is_collated_before(std::string_view left, std::string_view right) const {
    return call_.result_type == TypeId::kBpchar
               ? call_.collator->compare(trim_padding(left), trim_padding(right)) < 0
               : call_.collator->compare(left, right) < 0;
  }

  template <typename Order, bool kIsMin>
  void update_groups(const Vector& input, const Mask& skipped, const GroupedRows& rows) {
    using T = Order::Operand;
    const T* values = input.get_values<T>();
    T* extrema = state_.get_values<T>();
    uint8_t* is_empty = state_.nulls.get();
    uint8_t* display_scales = state_.display_scales.get();
    const auto is_better = [&](T candidate, T current) {
      if constexpr (std::is_same_v<T, std::string_view>) {
        if (call_.collator != nullptr) {
          return kIsMin ? is_collated_before(candidate, current)
                        : is_collated_before(current, candidate);
        }
      }
      return kIsMin ? Order::is_less(candidate, current) : Order::is_less(current, candidate);
    };
    if constexpr (std::is_same_v<T, int64_t>) {
      if (!may_have_empty_groups_ && display_scales == nullptr && !rows.is_single_group &&
          rows.group_count > rows.row_count) {
        for (const uint32_t row : rows.first_rows) {
          extrema[rows.groups[row]] = values[row];
          is_empty[rows.groups[row]] = 0;
        }
        return for_each_included_row(rows, nullptr, [=](uint32_t row, uint32_t group) {
          const int64_t current = extrema[group];
          extrema[group] = kIsMin ? std::min(current, values[row]) : std::max(current, values[row]);
        });
      }
    }
    // Prefetches the states of all rows first. Otherwise each mispredicted comparison would wait
    // for its own cache miss.
    if (rows.group_count >= kMinPrefetchedGroupCount) {
      for (const uint32_t group : std::span(rows.groups, rows.row_count)) {
        __builtin_prefetch(&is_empty[group], 1, 2);
        if constexpr (std::is_same_v<T, std::string_view>) {
          __builtin_prefetch(extrema[group].data(), 0, 2);
        } else {
          __builtin_prefetch(&extrema[group], 1, 2);
        }
      }
    }
    if constexpr (std::is_same_v<T, int64_t>) {
      if (display_scales == nullptr) {
        const auto offer_value = [=](int64_t value, uint32_t group) {
          const bool replaces = (is_empty[group] != 0) | is_better(value, extrema[group]);
          extrema[group] = replaces ? value : extrema[group];
          is_empty[group] = 0;
        };
        if (rows.is_single_group && !skipped) {
          const IntegerRange bounds = compute_bounds(input);
          return offer_value(kIsMin ? bounds.min : bounds.max, rows.groups[0]);
        }
        // With few groups a value rarely replaces another, and a branch avoids the stores.
        if (rows.group_count > rows.row_count) {
          return for_each_included_row(rows, skipped, [=](uint32_t row, uint32_t group) {
            offer_value(values[row], group);
          });
        }
      }
    }
    for_each_included_row(rows, skipped, [=, this](uint32_t row, uint32_t group) {
      if (is_empty[group] == 0 && !is_better(values[row], extrema[group])) return;
      is_empty[group] = 0;
      if constexpr (std::is_same_v<T, std::string_view>) {
        replaced_byte_count_ += extrema[group].size();
        extrema[group] = arena_->copy_string(values[row]);
      } else {
        extrema[group] = values[row];
        if (display_scales != nullptr) display_scales[group] = input.display_scales[row];
      }
    });
  }

  AggregateDefinition call_;
  // Has spare rows. A row is NULL while its group is empty.
  Vector state_;
  bool has_input_ = false;
  bool may_have_empty_groups_ = false;
  std::shared_ptr<StringArena> arena_ = std::make_shared<StringArena>();
  size_t replaced_byte_count_ = 0;
};

}  // namespace

std::unique_ptr<Accumulator> make_extremum(const AggregateDefinition& call) {
  return std::make_unique<ExtremumAccumulator>(call);
}

}  // namespace mpp
