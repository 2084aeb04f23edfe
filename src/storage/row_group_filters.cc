#include "storage/row_group_filters.h"

#include <fmt/format.h>

#include <array>

#include "common/hash.h"
#include "storage/encoding/encoded_column.h"

namespace mpp {
namespace {

// 12 bits per row, which pass about 1% of the row groups if all values are distinct.
constexpr size_t kWordsPerGroup = kRowGroupRowCount * 12 / 64;
constexpr int kBitsPerValue = 5;

// Both avoid the top 16 bits of the hash, which select the shard.
size_t get_word_index(uint64_t hash) { return (hash >> 32 & 0xFFFF) * kWordsPerGroup >> 16; }

uint64_t get_bits(uint64_t hash) {
  uint64_t bits = 0;
  for (int index = 0; index < kBitsPerValue; ++index)
    bits |= uint64_t{1} << (hash >> 6 * index & 63);
  return bits;
}

std::string get_object_name(ColumnNumber number) { return fmt::format("filters {}", number); }

}  // namespace

std::shared_ptr<const RowGroupFilters> RowGroupFilters::find(const Segment& segment,
                                                             ColumnNumber number) {
  return segment.get_derived_objects().find_object<RowGroupFilters>(get_object_name(number), {});
}

std::shared_ptr<const RowGroupFilters> RowGroupFilters::open(const Segment& segment,
                                                             ColumnNumber number) {
  return segment.get_derived_objects().get_or_create<RowGroupFilters>(
      get_object_name(number), {}, [] {
        auto filters = std::make_shared<RowGroupFilters>();
        filters->charge_bytes(sizeof *filters);
        return filters;
      });
}

void RowGroupFilters::build(const EncodedColumn& column) const {
  const uint32_t group_count = get_row_group_count(column.get_row_count());
  column.load_groups(0, group_count);
  words_.resize(group_count * kWordsPerGroup);
  std::vector<uint64_t> hashes;
  RowSelection selection;
  for (uint32_t group = 0; group < group_count; ++group) {
    hashes.resize(column.get_group_row_count(group));
    selection.select_all(hashes.size());
    ColumnCollector collector(column.get_type_id(), hashes.size());
    column.read_group(group, selection, collector);
    const Vector values = flatten_vector(collector.finish());
    hash_keys({&values, 1}, hashes);
    std::array<uint64_t, kWordsPerGroup> filter{};
    for (const uint64_t hash : hashes) filter[get_word_index(hash)] |= get_bits(hash);
    for (size_t index = 0; index < kWordsPerGroup; ++index)
      words_[index * group_count + group] = filter[index];
  }
  charge_bytes(words_.size() * sizeof(uint64_t));
  is_built_.store(true, std::memory_order_release);
  trim_segment_cache();
}

RowGroupSet RowGroupFilters::find_groups(std::span<const uint64_t> hashes) const {
  const size_t group_count = words_.size() / kWordsPerGroup;
  RowGroupSet groups;
  for (const uint64_t hash : hashes) {
    const uint64_t* words = &words_[get_word_index(hash) * group_count];
    const uint64_t bits = get_bits(hash);
    for (size_t group = 0; group < group_count; ++group) {
      if ((words[group] & bits) == bits) groups.set(group);
    }
  }
  return groups;
}

}  // namespace mpp
