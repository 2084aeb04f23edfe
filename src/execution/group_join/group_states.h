#pragma once

// The state of one aggregate of one group as a 64-bit integer, which is 0 until the group has a
// row.

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "execution/aggregate/accumulator.h"

namespace mpp {

enum class StateKind : uint8_t {
  // The sum, followed by two bits: whether the group has a value, and whether it has a row.
  kSum,
  // 1 without a value. Otherwise a larger number that ascends with the value, or descends for
  // `min`.
  kExtremum,
  // One bit for each combination of the other keys.
  kBits,
};

// Precondition: `function` is a count, kSum, kMin or kMax.
StateKind get_state_kind(AggregateFunction function);

// What the values in some states of one aggregate have in common.
struct StateFormat {
  // Returns false, with no effect, unless the states of both can be combined exactly.
  [[nodiscard]] bool try_combine(const StateFormat& other);

  // Unset while all values are NULL.
  std::optional<uint8_t> scale;
  // kSum: the sum of the absolute values.
  uint64_t magnitude = 0;
};
using StateFormats = std::vector<StateFormat>;

// One array of states for each aggregate, each with `size` elements.
class StateArrays {
 public:
  StateArrays() = default;
  // The states are uninitialized.
  StateArrays(size_t array_count, uint32_t size)
      : size_(size),
        array_count_(array_count),
        states_(allocate_array<int64_t>(array_count * size)) {}

  [[nodiscard]] uint32_t get_size() const { return size_; }
  [[nodiscard]] int64_t* get_array(size_t index) const { return states_.get() + index * size_; }
  void clear() { std::fill_n(states_.get(), array_count_ * size_, 0); }

 private:
  uint32_t size_ = 0;
  size_t array_count_ = 0;
  std::shared_ptr<int64_t[]> states_;
};

// Writes the state of each row of `results`, which are results of `function`. Returns nullopt if
// they are not all 61-bit integers with one scale.
std::optional<StateFormat> encode_states(AggregateFunction function, const Vector& results,
                                         int64_t* states);
// Returns the results of `states`, none of which is 0.
Vector decode_states(const AggregateDefinition& call, const StateFormat& format,
                     std::span<const int64_t> states);

// Adds states[i] to targets[codes[i]].
void scatter_states(StateKind kind, const int64_t* states, std::span<const uint32_t> codes,
                    int64_t* targets);
// Adds states[codes[i]] to targets[offsets[i]].
void transfer_states(StateKind kind, const int64_t* states, std::span<const uint32_t> codes,
                     const uint16_t* offsets, int64_t* targets);
// Adds states[i] to targets[i].
void add_states(StateKind kind, std::span<const int64_t> states, int64_t* targets);
void add_states(StateKind kind, std::span<const int32_t> states, int64_t* targets);

// Adds to bit_counts[i] the number of `masks` that have bit i.
void count_bit_positions(std::span<const int64_t> masks, std::span<int64_t, 64> bit_counts);

}  // namespace mpp
