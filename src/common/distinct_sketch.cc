#include "common/distinct_sketch.h"

#include <array>
#include <cmath>
#include <cstring>
#include <numbers>
#include <utility>

#include "common/error.h"

namespace mpp {
namespace {

// The series that accounts for the empty registers. Precondition: `empty_share` < 1.
double sum_empty_register_series(double empty_share) {
  double sum = empty_share;
  for (int exponent = 0; exponent < 64; ++exponent) {
    empty_share *= empty_share;
    sum += std::ldexp(empty_share, exponent);
  }
  return sum;
}

}  // namespace

void DistinctSketch::add_exact_hash(uint64_t hash) {
  hashes_.insert(hash);
  if (hashes_.size() > kMaxExactCount) convert_to_registers();
}

void DistinctSketch::convert_to_registers() {
  registers_.resize(kRegisterCount);
  for (const uint64_t hash : std::exchange(hashes_, {})) add_value(hash);
}

// The state is the registers, or else the hashes, which take fewer bytes.
void DistinctSketch::merge_state(std::string_view state) {
  if (state.size() == kRegisterCount) {
    convert_to_registers();
    std::ranges::transform(registers_, state, registers_.begin(),
                           [](uint8_t rank, uint8_t other) { return std::max(rank, other); });
    return;
  }
  if (state.size() % sizeof(uint64_t) != 0 || state.size() > kMaxExactCount * sizeof(uint64_t))
    throw_error(sqlstate::kProtocolViolation, "a distinct sketch has {} bytes", state.size());
  if (registers_.empty() && hashes_.empty()) hashes_.reserve(state.size() / sizeof(uint64_t));
  for (uint64_t hash = 0; !state.empty(); state.remove_prefix(sizeof hash)) {
    std::memcpy(&hash, state.data(), sizeof hash);
    add_value(hash);
  }
}

std::string DistinctSketch::encode_state() const {
  std::string state(registers_.begin(), registers_.end());
  for (const uint64_t hash : hashes_)
    state.append(reinterpret_cast<const char*>(&hash), sizeof hash);
  return state;
}

// Otmar Ertl's improved estimator, which needs no table of biases. Its term for saturated registers
// is omitted, since that matters only near 2^64 values.
int64_t DistinctSketch::estimate_count() const {
  if (registers_.empty()) return static_cast<int64_t>(hashes_.size());
  std::array<uint32_t, 256> counts_by_rank{};
  for (const uint8_t rank : registers_) ++counts_by_rank[rank];
  constexpr auto kCount = static_cast<double>(kRegisterCount);
  double sum = kCount * sum_empty_register_series(counts_by_rank[0] / kCount);
  for (int rank = 1; rank <= kRankBitCount + 1; ++rank)
    sum += std::ldexp(counts_by_rank[rank], -rank);
  return std::max<int64_t>(std::llround(kCount * kCount / (2 * std::numbers::ln2 * sum)),
                           kMaxExactCount + 1);
}

}  // namespace mpp
