#pragma once

#include <hwy/highway.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>

#include "common/hash.h"
#include "common/memory_pool.h"
#include "execution/expression/vector_operations.h"

namespace mpp {

inline constexpr uint32_t kNoId = ~uint32_t{0};

// Mixes the low bits of a hash into its high bits, which IdTable uses. The high bits of hash_keys()
// select the shard, so they take few values on one node.
constexpr uint64_t spread_hash(uint64_t hash) { return hash * 0x9E3779B97F4A7C15; }

inline void hash_for_table(std::span<const Vector> keys, std::span<uint64_t> hashes) {
  hash_keys(keys, hashes);
  for_each_row(hashes.size(), [=](size_t row) { hashes[row] = spread_hash(hashes[row]); });
}

// A hash table of 32-bit ids whose keys the caller stores. A bucket is one cache line with 12 ids
// and 8 bits of the hash of each, so that neither a lookup nor an insertion has a probing loop
// whose length the branch predictor would have to guess. Keys of a full bucket go to the next one.
class IdTable {
 public:
  static constexpr uint32_t kPrefetchDistance = 48;

  [[nodiscard]] bool has_capacity(size_t id_count) const {
    return id_count <= buckets_.size() * kMaxMeanLoad;
  }
  [[nodiscard]] size_t get_byte_count() const { return buckets_.size() * sizeof(Bucket); }
  [[nodiscard]] size_t get_bucket_count() const { return buckets_.size(); }
  [[nodiscard]] size_t get_bucket_index(uint64_t hash) const {
    return scale_hash(hash, bucket_count_);
  }
  void prefetch_bucket(uint64_t hash) const {
    __builtin_prefetch(&buckets_[get_bucket_index(hash)]);
  }

  // Empties the table, and sizes it for at most `id_count` ids.
  void reset(size_t id_count) { allocate_buckets(2 + id_count / kFinalMeanLoad); }

  // Replaces the contents with the ids 0 to `id_count` - 1, with capacity for `added_count` more.
  template <typename GetHash>
  void rebuild(uint32_t id_count, size_t added_count, GetHash get_hash) {
    allocate_buckets(2 + (id_count + added_count) / kInitialMeanLoad);
    for (uint32_t id = 0; id < id_count; ++id) {
      prefetch_bucket(get_hash(std::min(id + kPrefetchDistance, id_count - 1)));
      find_or_insert(get_hash(id), id, [](uint32_t /*id*/) { return false; });
    }
  }

  // Writes the id that most probably has each hash, or kNoId if none has it. The caller must verify
  // an id, and repeat the lookup with find() or find_or_insert() if it is wrong.
  void guess_ids(const uint64_t* hashes, uint32_t count, uint32_t* ids) const {
    for_each_row(count, [=, bucket_count = bucket_count_](size_t index) {
      ids[index] = scale_hash(hashes[index], bucket_count);
    });
    const Bucket* buckets = buckets_.data();
    const auto guess_id = [=](size_t index) {
      ids[index] = buckets[ids[index]].guess_id(get_tag(hashes[index]));
    };
    const uint32_t distance = std::min(count, kPrefetchDistance);
    if (get_byte_count() <= kCachedByteCount) return repeat_in_order(0, count, guess_id);
    for (uint32_t index = 0; index < distance; ++index) __builtin_prefetch(&buckets[ids[index]]);
    repeat_in_order(0, count - distance, [=](size_t index) {
      __builtin_prefetch(&buckets[ids[index + kPrefetchDistance]]);
      guess_id(index);
    });
    repeat_in_order(count - distance, count, guess_id);
  }

  // Returns the id for which `has_key(id)` holds, or kNoId.
  template <typename Predicate>
  [[nodiscard]] uint32_t find(uint64_t hash, Predicate has_key) const {
    for (size_t index = get_bucket_index(hash);; index = (index + 1) % bucket_count_) {
      const uint32_t id = buckets_[index].find(get_tag(hash), has_key);
      if (id != kNoId || buckets_[index].used_count < kSlotCount) return id;
    }
  }

  // Returns the id for which `has_key(id)` holds, or else inserts and returns `new_id`. Returns
  // kNoId instead of going on to `end_bucket_index`, so that threads can fill disjoint ranges.
  template <typename Predicate>
  uint32_t find_or_insert(uint64_t hash, uint32_t new_id, Predicate has_key,
                          size_t end_bucket_index = SIZE_MAX) {
    const uint8_t tag = get_tag(hash);
    for (size_t index = get_bucket_index(hash);;) {
      Bucket& bucket = buckets_[index];
      if (const uint32_t id = bucket.find(tag, has_key); id != kNoId) return id;
      if (const uint32_t slot = bucket.used_count; slot < kSlotCount) {
        bucket.tags[slot] = tag;
        bucket.ids[slot] = new_id;
        bucket.used_count = slot + 1;
        return new_id;
      }
      if (++index == end_bucket_index) return kNoId;
      if (index == bucket_count_) index = 0;
    }
  }

 private:
  static constexpr uint32_t kSlotCount = 12;
  static constexpr size_t kInitialMeanLoad = 3;
  static constexpr size_t kMaxMeanLoad = 8;
  // 2% of the buckets are then full.
  static constexpr size_t kFinalMeanLoad = 6;
  static constexpr size_t kCachedByteCount = 64 << 10;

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

    // Returns the id of the first matching tag. Without a match, returns kNoId unless the bucket is
    // full. The key may then be in a later bucket, so this returns the last id, which fails the
    // caller's verification and causes a complete lookup.
    [[nodiscard]] uint32_t guess_id(uint8_t tag) const {
      const uint32_t matches = match_tag(tag);
      return ids[std::countr_zero(matches | 1U << (kSlotCount - 1))] |
             -static_cast<uint32_t>((matches | tags[kSlotCount - 1]) == 0);
    }

    template <typename Predicate>
    [[nodiscard]] uint32_t find(uint8_t tag, Predicate has_key) const {
      for (uint32_t matches = match_tag(tag); matches != 0; matches &= matches - 1) {
        const uint32_t id = ids[std::countr_zero(matches)];
        if (has_key(id)) return id;
      }
      return kNoId;
    }
  };

  // The high 32 bits of a hash select the bucket.
  static uint32_t scale_hash(uint64_t hash, uint32_t bucket_count) {
    return (hash >> 32) * bucket_count >> 32;
  }
  static uint8_t get_tag(uint64_t hash) { return std::max<uint8_t>(hash >> 24, 1); }

  template <typename Body>
  MPP_VECTORIZED static void repeat_in_order(size_t begin, size_t end, Body body) noexcept {
    for (size_t index = begin; index < end; ++index) body(index);
  }

  void allocate_buckets(size_t bucket_count) {
    buckets_ = PooledVector<Bucket>();
    buckets_.resize(bucket_count_ = bucket_count);
  }

  PooledVector<Bucket> buckets_;
  uint32_t bucket_count_ = 0;
};

}  // namespace mpp
