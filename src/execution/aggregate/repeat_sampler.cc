#include "execution/aggregate/repeat_sampler.h"

#include <algorithm>

#include "common/hash.h"

namespace mpp {
namespace {

// The estimate's standard error is then 2% or less, once 2,048 keys are sampled.
constexpr size_t kMaxSampledKeyCount = 8192;

}  // namespace

void RepeatSampler::add_rows(std::span<const Vector> keys) {
  const uint32_t row_count = keys[0].row_count;
  const auto array = allocate_array<uint64_t>(row_count);
  const std::span hashes(array.get(), row_count);
  hash_keys(keys, hashes);
  row_count_ += row_count;
  for (const uint64_t hash : hashes) {
    if ((hash & sample_mask_) == 0) [[unlikely]]
      sampled_hashes_.insert(hash);
  }
  while (sampled_hashes_.size() > kMaxSampledKeyCount) {
    sample_mask_ = 2 * sample_mask_ + 1;
    absl::erase_if(sampled_hashes_, [this](uint64_t hash) { return (hash & sample_mask_) != 0; });
  }
}

double RepeatSampler::get_repeat_fraction() const {
  const auto key_count = static_cast<double>(sampled_hashes_.size() * (sample_mask_ + 1));
  return row_count_ == 0 ? 0 : std::max(0.0, 1 - key_count / static_cast<double>(row_count_));
}

}  // namespace mpp
