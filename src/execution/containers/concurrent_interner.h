#pragma once

#include <array>
#include <atomic>
#include <memory>
#include <vector>

#include "common/memory_pool.h"
#include "common/mutex.h"
#include "common/string_arena.h"
#include "common/vector.h"

namespace mpp {

// Numbers distinct values, and NULL, from 0 in no particular order, for any number of threads.
// Keeps a copy of each. Values are compared bitwise.
//
// The hash selects one of several tables, each with a mutex. A slot holds a value of up to 15 bytes
// itself, so that finding one takes a single cache miss.
class ConcurrentInterner {
 public:
  // Precondition: the physical type of `type_id` is kString or kInt128.
  explicit ConcurrentInterner(TypeId type_id) : type_id_(type_id) {}

  // Writes the id of each row. Precondition: `values` is flat and has the interner's type.
  void intern_values(const Vector& values, uint32_t* ids);
  // Returns a flat vector that is indexed by id. The row of an id that another thread is still
  // adding is arbitrary.
  [[nodiscard]] Vector get_values() const;
  [[nodiscard]] uint32_t get_id_count() const { return id_count_; }
  [[nodiscard]] size_t get_byte_count() const { return byte_count_; }

 private:
  friend class DictionaryInterner;

  // By code: the id plus 1, or 0 while it is unknown.
  using Numbers = std::vector<std::atomic<uint32_t>, PoolAllocator<std::atomic<uint32_t>>>;

  static constexpr uint32_t kShardCount = 16;

  struct Slot {
    // See common/table_key.h.
    Int128 key;
    // Only for strings.
    const char* bytes;
    uint32_t length;
    // The id plus 1, or 0 in an empty slot.
    uint32_t number;
  };

  struct alignas(kCacheLineBytes) Shard {
    mutable Mutex mutex;
    // The size is a power of two.
    PooledVector<Slot> slots ABSL_GUARDED_BY(mutex);
    size_t used_count ABSL_GUARDED_BY(mutex) = 0;
    std::shared_ptr<StringArena> arena ABSL_GUARDED_BY(mutex) = std::make_shared<StringArena>();
  };

  // The rows of one call.
  struct Input {
    const Int128* keys;
    const uint64_t* hashes;
    // Null unless the values are strings.
    const std::string_view* strings;
    uint32_t* ids;
  };

  uint32_t allocate_id();
  uint32_t get_null_id();
  // Returns the same array to all threads that use `dictionary` at the same time.
  std::shared_ptr<Numbers> share_numbers(const std::shared_ptr<const Vector>& dictionary);
  void reserve_slots(Shard& shard, size_t added_count) MPP_REQUIRES(shard.mutex);
  void intern_rows(Shard& shard, const Input& input, std::span<const uint32_t> rows)
      MPP_REQUIRES(shard.mutex);

  const TypeId type_id_;
  std::array<Shard, kShardCount> shards_;
  std::atomic<uint32_t> id_count_ = 0;
  std::atomic<size_t> byte_count_ = 0;
  mutable Mutex mutex_;
  std::optional<uint32_t> null_id_ ABSL_GUARDED_BY(mutex_);
  // Whoever holds the numbers also holds their dictionary.
  std::vector<std::pair<const Vector*, std::weak_ptr<Numbers>>> shared_numbers_
      ABSL_GUARDED_BY(mutex_);
};

// One thread's access to a ConcurrentInterner, for vectors of any layout. Threads that scan the
// same segment intern each entry of its dictionary about once in all.
class DictionaryInterner {
 public:
  explicit DictionaryInterner(ConcurrentInterner& interner) : interner_(interner) {}

  // Returns the id of each row, as a flat or constant kInt64 vector.
  Vector intern_column(const Vector& column);

 private:
  void look_up_codes(const Vector& column, uint32_t* ids);

  ConcurrentInterner& interner_;
  std::shared_ptr<const Vector> dictionary_;
  uint64_t use_count_ = 0;
  // Null while `dictionary_` is too large for the rows that have referred to it. Declared after
  // it, so that it is destroyed first.
  std::shared_ptr<ConcurrentInterner::Numbers> numbers_;
};

}  // namespace mpp
