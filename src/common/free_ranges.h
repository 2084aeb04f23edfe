#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <cstddef>
#include <span>
#include <utility>

namespace mpp {

// Disjoint address ranges. Adjacent ones are coalesced.
class FreeRanges {
 public:
  [[nodiscard]] size_t get_byte_count() const { return byte_count_; }

  void add_range(std::span<char> range) {
    if (const auto next = sizes_.find(range.data() + range.size()); next != sizes_.end()) {
      range = {range.data(), range.size() + remove_range(next->first).size()};
    }
    if (const auto next = sizes_.lower_bound(range.data()); next != sizes_.begin()) {
      if (const auto [start, size] = *std::prev(next); start + size == range.data()) {
        range = {start, remove_range(start).size() + range.size()};
      }
    }
    sizes_.emplace(range.data(), range.size());
    ranges_by_size_.emplace(range.size(), range.data());
    byte_count_ += range.size();
  }

  // Takes `byte_count` bytes from the smallest range that has them. Returns null if there is none.
  char* take_bytes(size_t byte_count) {
    const auto entry = ranges_by_size_.lower_bound({byte_count, nullptr});
    if (entry == ranges_by_size_.end()) return nullptr;
    const std::span<char> range = remove_range(entry->second);
    if (range.size() > byte_count) add_range(range.subspan(byte_count));
    return range.data();
  }

  std::span<char> take_largest_range() { return remove_range(ranges_by_size_.rbegin()->second); }

 private:
  std::span<char> remove_range(char* start) {
    const size_t size = sizes_.extract(start).mapped();
    ranges_by_size_.erase({size, start});
    byte_count_ -= size;
    return {start, size};
  }

  absl::btree_map<char*, size_t> sizes_;
  absl::btree_set<std::pair<size_t, char*>> ranges_by_size_;
  size_t byte_count_ = 0;
};

}  // namespace mpp
