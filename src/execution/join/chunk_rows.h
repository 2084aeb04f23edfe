#pragma once

#include <memory>

#include "common/memory_pool.h"
#include "execution/containers/key_space.h"
#include "execution/join/key_index.h"
#include "execution/plan.h"
#include "storage/io/derived_objects.h"

namespace mpp {

// Returns the group-join that emits the column `key` of `node` in the same slice, or null.
const GroupJoin* find_group_join(const PlanNode& node, ColumnId key);

// The results of one KeyIndex for the slots of key spaces. A cached join table thus looks up each
// key of a group-join once, instead of once per query. Thread-safe once it is built.
class ChunkRows {
 public:
  // Sets the rows of one key space from the build keys, the column at `key_index`. Returns false,
  // with no effect, unless they are distinct slots of it, and one is not NULL.
  bool try_index_build_slots(std::span<const Batch> batches, size_t key_index);
  [[nodiscard]] size_t get_byte_count() const {
    return build_rows_.size() * kKeyChunkSlotCount * sizeof(uint32_t);
  }
  // Returns KeyIndex::find_rows() of `keys`, which are in `chunk`.
  [[nodiscard]] std::shared_ptr<uint32_t[]> find_rows(const KeyIndex& index, const Vector& keys,
                                                      const KeyChunk& chunk) const;

 private:
  static constexpr size_t kMaxChunkCount = 1 << 13;

  // The key space of try_index_build_slots(), or 0, and its rows by chunk and offset.
  uint64_t build_serial_ = 0;
  absl::flat_hash_map<uint32_t, PooledVector<uint32_t>> build_rows_;
  DerivedObjects rows_by_chunk_{kMaxChunkCount};
};

}  // namespace mpp
