#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "common/mutex.h"
#include "execution/containers/value_interner.h"
#include "storage/io/segment_cache.h"

namespace mpp {

inline constexpr uint32_t kKeyChunkSlotCount = 1 << 14;

// The consecutive slots of a KeySpace from chunk_index * kKeyChunkSlotCount on.
struct KeyChunk {
  uint64_t key_space_serial = 0;
  uint32_t chunk_index = 0;
};

// Returns null unless `column` is a dictionary vector over KeySpace::get_chunk_keys(). Its codes
// are then the offsets of its keys' slots in the chunk.
const KeyChunk* find_key_chunk(const Vector& column);

// Numbers the values of a grouping key, including NULL, from 0 in order of appearance. Such a
// number is a slot. Queries share a key space through the segment cache, and a key keeps its slot,
// so whatever is indexed by slots stays valid as long as the serial is the same. Thread-safe.
class KeySpace : public CachedObject {
 public:
  // Precondition: values of `type_id` are equal exactly if their bits are.
  static std::shared_ptr<const KeySpace> open(uint64_t key_space_id, TypeId type_id);

  explicit KeySpace(TypeId type_id);

  // Differs from that of any other key space in this process.
  [[nodiscard]] uint64_t get_serial() const { return serial_; }
  // Returns whether it has its full share of the segment cache, whose capacity varies.
  [[nodiscard]] bool is_full() const;
  // Writes the slot of each row of `flat_keys`. Returns false, with no effect, if it is full.
  [[nodiscard]] bool try_assign_slots(const Vector& flat_keys, uint32_t* slots) const;
  // Returns the keys that the chunk has now. Precondition: one of its slots is assigned.
  [[nodiscard]] std::shared_ptr<const Vector> get_chunk_keys(uint32_t chunk_index) const;

 private:
  // `rows` are those of `flat_keys` that have the next slots, all of one chunk.
  void append_to_chunk(uint32_t chunk_index, const Vector& flat_keys,
                       std::span<const uint32_t> rows) const MPP_REQUIRES(mutex_);

  const TypeId type_id_;
  const uint64_t serial_;
  mutable Mutex mutex_;
  // Null after a failed allocation has left it inconsistent with `chunks_`.
  mutable std::unique_ptr<ValueInterner> interner_ ABSL_GUARDED_BY(mutex_);
  mutable std::vector<std::shared_ptr<const Vector>> chunks_ ABSL_GUARDED_BY(mutex_);
  mutable size_t chunk_byte_count_ ABSL_GUARDED_BY(mutex_) = 0;
};

}  // namespace mpp
