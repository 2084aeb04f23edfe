#include "storage/table/complement_cache.h"

#include <utility>

#include "storage/io/segment_cache.h"

namespace mpp {
namespace {

// Below this density, adding the gaps one by one is faster than inverting a bitmap.
constexpr uint32_t kMinRowsPerSparsePosition = 1024;

PositionSet compute_complement(const PositionSet& positions, uint32_t row_count) {
  PositionSet complement;
  if (positions.cardinality() < row_count / kMinRowsPerSparsePosition) {
    uint32_t gap_begin = 0;
    for (const uint32_t position : positions)
      complement.addRange(std::exchange(gap_begin, position + 1), position);
    complement.addRange(gap_begin, row_count);
  } else {
    complement = positions;
    complement.flip(0, row_count);
  }
  complement.runOptimize();
  return complement;
}

}  // namespace

struct ComplementCache::Entry : CachedObject {
  Entry(PositionSet changed_positions, uint32_t row_count)
      : positions(std::move(changed_positions)),
        complement(compute_complement(positions, row_count)) {
    charge_bytes(sizeof *this + positions.getSizeInBytes() + complement.getSizeInBytes());
  }

  const PositionSet positions;
  const PositionSet complement;
};

std::shared_ptr<const PositionSet> ComplementCache::get_complement(PositionSet positions,
                                                                   uint32_t row_count) {
  std::erase_if(entries_, [](const auto& reference) { return reference.expired(); });
  for (const auto& reference : entries_) {
    if (const auto entry = reference.lock(); entry && entry->positions == positions)
      return {entry, &entry->complement};
  }
  const auto entry = std::make_shared<const Entry>(std::move(positions), row_count);
  entries_.push_back(entry);
  return {entry, &entry->complement};
}

}  // namespace mpp
