#pragma once

#include <hwy/highway.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>

#include "common/memory_pool.h"
#include "execution/expression/vector_operations.h"

namespace mpp {

inline constexpr uint32_t kNoId = ~uint32_t{0};

// A hash table of 32-bit ids whose keys the caller stores. A bucket is one cache line with 12 ids
// and 8 bits of the hash of each, so that neither a lookup nor an insertion has a probing loop
// whose length the branch predictor would have to guess.
class IdTable {
 public:
  [[nodiscard]] bool has_capacity(size_t id_count) const {
    return id_count <= buckets_.size() * kMaxMeanLoad;
  }
  [[nodiscard]] size_t get_byte_count() const { return buckets_.size() * sizeof(Bucket); }

  // Replaces the contents with the ids 0 to `id_count` - 1, with capacity for `added_count` more.
  template <typename GetHash>
  void rebuild(uint32_t id_count, size_t added_count, GetHash get_hash) {
    const size_t bucket_count = std::bit_ceil(2 + (id_count + added_count) / kInitialMeanLoad);
    *this = {};
    buckets_.resize(bucket_count);
    shift_ = 64 - std::countr_zero(bucket_count);
    for (uint32_t id = 0; id < id_count; ++id) {
      __builtin_prefetch(
          &buckets_[get_hash(std::min(id + kPrefetchDistance, id_count - 1)) >> shift_]);
      find_or_insert(get_hash(id), id, [](uint32_t /*id*/) { return false; });
    }
  }

  // Writes the id that most probably has each hash, or kNoId. The caller must verify the first
  // case, and resolve the others with find_or_insert().
  void guess_ids(const uint64_t* hashes, uint32_t count, uint32_t* ids) const {
    const auto guess_id = [=, buckets = buckets_.data(), shift = shift_](size_t index) {
      const Bucket& bucket = buckets[hashes[index] >> shift];
      const uint32_t matches = bucket.match_tag(get_tag(hashes[index]));
      ids[index] = bucket.ids[std::countr_zero(matches | 1U << (kSlotCount - 1))] |
                   -static_cast<uint32_t>(matches == 0);
    };
    if (get_byte_count() <= kCachedByteCount) return for_each_row(count, guess_id);
    for_each_row(count, [=, buckets = buckets_.data(), shift = shift_](size_t index) {
      const size_t later_index = std::min<size_t>(index + kPrefetchDistance, count - 1);
      __builtin_prefetch(&buckets[hashes[later_index] >> shift]);
      guess_id(index);
    });
  }

  // Returns the id for which `has_key(id)` holds, or else inserts and returns `new_id`.
  template <typename Predicate>
  uint32_t find_or_insert(uint64_t hash, uint32_t new_id, Predicate has_key) {
    const uint8_t tag = get_tag(hash);
    for (size_t index = hash >> shift_;; index = (index + 1) & (buckets_.size() - 1)) {
      Bucket& bucket = buckets_[index];
      for (uint32_t matches = bucket.match_tag(tag); matches != 0; matches &= matches - 1) {
        const uint32_t id = bucket.ids[std::countr_zero(matches)];
        if (has_key(id)) return id;
      }
      if (const uint32_t slot = bucket.used_count; slot < kSlotCount) {
        bucket.tags[slot] = tag;
        bucket.ids[slot] = new_id;
        bucket.used_count = slot + 1;
        return new_id;
      }
    }
  }

 private:
  static constexpr uint32_t kSlotCount = 12;
  static constexpr size_t kInitialMeanLoad = 4;
  static constexpr size_t kMaxMeanLoad = 8;
  static constexpr uint32_t kPrefetchDistance = 48;
  static constexpr size_t kCachedByteCount = 256 << 10;

  struct alignas(kCacheLineBytes) Bucket {
    // 0 in unused slots.
    std::array<uint8_t, kSlotCount> tags;
    uint32_t used_count;
    std::array<uint32_t, kSlotCount> ids;

    // Returns one bit per slot.
    [[nodiscard]] uint32_t match_tag(uint8_t tag) const {
      namespace hn = hwy::HWY_NAMESPACE;
      const hn::FixedTag<uint8_t, 16> bytes;
      const auto header = hn::Load(bytes, reinterpret_cast<const uint8_t*>(this));
      return hn::BitsFromMask(bytes, hn::Eq(header, hn::Set(bytes, tag))) &
             ((1U << kSlotCount) - 1);
    }
  };

  // The high bits of a hash select the bucket.
  static uint8_t get_tag(uint64_t hash) { return std::max<uint8_t>(hash >> 24, 1); }

  PooledVector<Bucket> buckets_;
  uint32_t shift_ = 0;
};

}  // namespace mpp
