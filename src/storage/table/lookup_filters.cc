#include "storage/table/lookup_filters.h"

#include <atomic>
#include <bit>
#include <vector>

#include "common/hash.h"

namespace mpp {
namespace {

// Enough for 32 to 64 million keys.
constexpr uint64_t kMaxTotalBytes = uint64_t{128} << 20;
// One index search costs about as much as adding this many rows to a filter.
constexpr uint64_t kRowsPerSearch = 32;

std::atomic<uint64_t> total_byte_count = 0;

}  // namespace

LookupFilters::~LookupFilters() { total_byte_count -= byte_count_; }

const IntegerPredicate* LookupFilters::get_filter(const Segment& segment,
                                                  const ColumnSchema& column, uint32_t key_count) {
  // While one thread builds a filter, the others search the index.
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock) return nullptr;
  Entry& entry = entries_[column.column_number];
  if (entry.filter) return &*entry.filter;
  const uint32_t row_count = segment.get_row_count();
  const uint64_t filter_byte_count = 2 * std::bit_ceil(row_count);
  entry.searched_key_count += key_count;
  if (entry.searched_key_count * kRowsPerSearch < row_count ||
      total_byte_count + filter_byte_count > kMaxTotalBytes) {
    return nullptr;
  }
  const Vector values = segment.read_column(column);
  std::vector<int64_t> hashes(row_count);
  hash_keys({&values, 1}, {reinterpret_cast<uint64_t*>(hashes.data()), hashes.size()});
  entry.filter = IntegerPredicate::from_values(hashes);
  byte_count_ += filter_byte_count;
  total_byte_count += filter_byte_count;
  return &*entry.filter;
}

}  // namespace mpp
