#pragma once

#include <memory>
#include <string_view>
#include <vector>

#include "common/memory_pool.h"
#include "common/string_arena.h"
#include "common/vector.h"

namespace mpp {

// Numbers distinct strings, and NULL, from 0 in order of appearance. Keeps a copy of each.
class StringInterner {
 public:
  // Writes the id of each row. Precondition: `strings` is a flat kString vector.
  void intern_strings(const Vector& strings, uint32_t* ids);

  [[nodiscard]] uint32_t get_id_count() const { return strings_.size(); }
  // The result shares the bytes of the strings.
  [[nodiscard]] Vector get_strings(TypeId type_id, std::span<const int64_t> ids) const;
  [[nodiscard]] size_t get_byte_count() const;

 private:
  static constexpr uint32_t kNoId = ~uint32_t{0};

  struct Entry {
    uint32_t hash = 0;
    uint32_t id = kNoId;
  };

  void reserve_entries(size_t id_count);
  uint32_t find_or_add_string(std::string_view text, uint32_t hash);

  PooledVector<Entry> entries_;
  PooledVector<std::string_view> strings_;
  uint32_t null_id_ = kNoId;
  std::shared_ptr<StringArena> arena_ = std::make_shared<StringArena>();
};

}  // namespace mpp
