#pragma once

#include <memory>

#include "execution/containers/key_space.h"
#include "execution/join/key_index.h"
#include "storage/io/derived_objects.h"

namespace mpp {

// The results of one KeyIndex for the slots of key spaces. A cached join table thus looks up each
// key of a group-join once, instead of once per query. Thread-safe.
class ChunkRows {
 public:
  // Returns KeyIndex::find_rows() of `keys`, which are in `chunk`.
  [[nodiscard]] std::shared_ptr<uint32_t[]> find_rows(const KeyIndex& index, const Vector& keys,
                                                      const KeyChunk& chunk) const;

 private:
  static constexpr size_t kMaxChunkCount = 1 << 13;

  DerivedObjects rows_by_chunk_{kMaxChunkCount};
};

}  // namespace mpp
