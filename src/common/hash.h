#pragma once

#include <span>

#include "common/vector.h"

namespace mpp {

// These functions select the shard of each stored row, so their results are part of the on-disk
// format.

inline constexpr uint32_t kBucketCount = 1 << 16;

constexpr uint64_t hash_integer(uint64_t bits) {
  bits = (bits ^ (bits >> 32)) * 0xD6E8FEB86659FD93;
  bits = (bits ^ (bits >> 32)) * 0xD6E8FEB86659FD93;
  return bits ^ (bits >> 32);
}

// Returns a vector whose rows are bitwise equal exactly if the input rows are equal in SQL, also
// across vectors of comparable types. Floats, intervals and char(n) are canonicalized; numerics
// become strings without trailing zeros; other types are returned as they are.
Vector normalize_keys(const Vector& keys);

// Writes one hash per row of the key columns. Equal keys hash equally across comparable types,
// layouts and numeric representations; NULL hashes to a fixed value.
void hash_keys(std::span<const Vector> key_columns, std::span<uint64_t> hashes);

// The top 16 bits of a hash select the bucket, so hash tables must use the other bits.
constexpr uint32_t get_bucket(uint64_t hash) { return hash >> 48; }

}  // namespace mpp
