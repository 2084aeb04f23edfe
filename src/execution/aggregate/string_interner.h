#pragma once

#include <memory>
#include <string_view>
#include <vector>

#include "common/memory_pool.h"
#include "common/string_arena.h"
#include "common/vector.h"
#include "execution/id_table.h"

namespace mpp {

// Numbers distinct strings, and NULL, from 0 in order of appearance. Keeps a copy of each.
class StringInterner {
 public:
  // Writes the id of each row. Precondition: `strings` is a flat kString vector.
  void intern_strings(const Vector& strings, uint32_t* ids);

  [[nodiscard]] uint32_t get_id_count() const { return strings_.size(); }
  // Returns a flat vector that is indexed by id.
  [[nodiscard]] Vector get_strings(TypeId type_id) const;
  [[nodiscard]] size_t get_byte_count() const;

 private:
  uint32_t add_string(std::string_view text, uint64_t hash);

  IdTable table_;
  PooledVector<uint64_t> hashes_;
  PooledVector<std::string_view> strings_;
  uint32_t null_id_ = kNoId;
  std::shared_ptr<StringArena> arena_ = std::make_shared<StringArena>();
};

}  // namespace mpp
