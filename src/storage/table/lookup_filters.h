#pragma once

#include <cstdint>
#include <map>
#include <mutex>
#include <optional>

#include "storage/encoding/integer_predicate.h"
#include "storage/segment.h"

namespace mpp {

// Bloom filters of one segment's key columns. New keys that are random, such as uuids, lie within
// the bounds of every segment, and a filter rejects them far faster than the segment's index does.
// A filter is built once the index searches have cost as much as building it, and only while the
// filters of the process stay within a fixed budget. Thread-safe.
class LookupFilters {
 public:
  LookupFilters() = default;
  LookupFilters(const LookupFilters&) = delete;
  ~LookupFilters();

  // Announces a search for `key_count` keys. Returns a filter of the hash_keys() values of the
  // column, or null if there is none.
  const IntegerPredicate* get_filter(const Segment& segment, const ColumnSchema& column,
                                     uint32_t key_count);

 private:
  struct Entry {
    uint64_t searched_key_count = 0;
    std::optional<IntegerPredicate> filter;
  };

  std::mutex mutex_;
  std::map<ColumnNumber, Entry> entries_;
  uint64_t byte_count_ = 0;
};

}  // namespace mpp
