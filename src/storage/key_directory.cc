#include "storage/key_directory.h"

#include <absl/container/flat_hash_set.h>
#include <hwy/contrib/sort/vqsort.h>
#include <hwy/highway.h>

#include <algorithm>
#include <bit>
#include <numeric>
#include <optional>
#include <utility>

#include "common/file_backed_memory.h"
#include "common/hash.h"
#include "common/integer_range.h"
#include "storage/encoding/encoded_column.h"
#include "storage/encoding/order_key.h"

namespace mpp {
namespace {

// A smaller segment is searched quickly, and compaction soon replaces it.
constexpr uint32_t kMinHashedRowCount = 512;
// Keys are hashed if the bounds of more segments than this contain them.
constexpr ptrdiff_t kMaxOverlapCount = 2;
// Leaves 8 bits of an entry to the fingerprint, so that about 7% of the absent keys find a match.
constexpr size_t kMaxMemberCount = 255;
constexpr size_t kMinFileBackedTableBytes = size_t{16} << 20;
constexpr size_t kPrefetchDistance = 16;

bool overlaps(IntegerRange left, IntegerRange right) {
  return left.min <= right.max && right.min <= left.max;
}

bool has_comparable_bounds(TypeId type_id) {
  return type_id != TypeId::kNumeric && has_order_keys(type_id, get_physical_type(type_id));
}

IntegerRange read_bounds(const Segment& segment, const ColumnSchema& schema) {
  const auto column = segment.find_column(schema);
  return column == nullptr || column->has_dictionary() || !has_comparable_bounds(schema.type.id)
             ? kFullRange
             : column->get_bounds();
}

struct Member {
  const KeyDirectory::Input* input;
  IntegerRange bounds;

  [[nodiscard]] uint32_t get_row_count() const { return input->segment->get_row_count(); }
};

uint64_t count_rows(std::span<const Member> members) {
  uint64_t row_count = 0;
  for (const Member& member : members) row_count += member.get_row_count();
  return row_count;
}

}  // namespace

// A multimap from a key's hash to the segments that hold it, with false positives. A bucket has 16
// entries, each a fingerprint followed by a member number from 1; 0 is an empty entry. Entries of a
// full bucket overflow into the next one.
class KeyDirectory::HashTable {
 public:
  HashTable(std::span<const ColumnSchema> columns, std::span<const Member> members,
            const std::filesystem::path& temporary_directory)
      : row_count_(count_rows(members)),
        bucket_count_(row_count_ * 5 / (4 * kBucketEntryCount) + 1),
        member_mask_(std::bit_ceil(members.size() + 1) - 1) {
    const size_t entry_count = bucket_count_ * kBucketEntryCount;
    {
      std::optional<FileBackedScope> scope;
      if (entry_count * sizeof(Entry) >= kMinFileBackedTableBytes && !temporary_directory.empty()) {
        scope.emplace(temporary_directory);
      }
      entries_ = allocate_array<Entry>(entry_count);
    }
    std::fill_n(entries_.get(), entry_count, 0);
    for (const Member& member : members) {
      segment_ids_.push_back(member.input->segment_id);
      bounds_ = unite_ranges(bounds_, member.bounds);
      insert_rows(columns, *member.input->segment, segment_ids_.size());
    }
  }

  [[nodiscard]] uint64_t get_row_count() const { return row_count_; }
  [[nodiscard]] const std::vector<SegmentId>& get_segment_ids() const { return segment_ids_; }

  void prefetch_bucket(uint64_t hash) const { __builtin_prefetch(get_entries(find_bucket(hash))); }

  void append_candidates(const SoughtKeys& keys, std::vector<Candidate>& candidates) const {
    if (!overlaps(bounds_, keys.bounds)) return;
    // A member number, then a key's row.
    std::vector<uint64_t> matches;
    for (size_t row = 0; row < keys.hashes.size(); ++row) {
      if (row + kPrefetchDistance < keys.hashes.size()) {
        prefetch_bucket(keys.hashes[row + kPrefetchDistance]);
      }
      const Entry fingerprint = get_fingerprint(keys.hashes[row]);
      for (size_t bucket = find_bucket(keys.hashes[row]);; bucket = get_next_bucket(bucket)) {
        const Entry* entries = get_entries(bucket);
        for (uint32_t bits = match_entries(entries, ~member_mask_, fingerprint); bits != 0;
             bits &= bits - 1) {
          const uint64_t member_number = entries[std::countr_zero(bits)] & member_mask_;
          if (member_number != 0) matches.push_back(member_number << 32 | row);
        }
        if (entries[kBucketEntryCount - 1] == 0) break;
      }
    }
    if (matches.size() > 1) hwy::VQSort(matches.data(), matches.size(), hwy::SortAscending());
    matches.erase(std::ranges::unique(matches).begin(), matches.end());
    for (size_t index = 0; index < matches.size(); ++index) {
      if (index == 0 || matches[index] >> 32 != matches[index - 1] >> 32) {
        candidates.push_back({segment_ids_[(matches[index] >> 32) - 1]});
      }
      candidates.back().key_rows.push_back(static_cast<uint32_t>(matches[index]));
    }
  }

 private:
  using Entry = uint16_t;
  static constexpr size_t kBucketEntryCount = 16;

  // Returns a bit for each entry of a bucket that has `value` in the bits of `mask`.
  static uint32_t match_entries(const Entry* entries, Entry mask, Entry value) {
    namespace hn = hwy::HWY_NAMESPACE;
    const hn::CappedTag<Entry, 8> tag;
    uint32_t bits = 0;
    for (size_t offset = 0; offset < kBucketEntryCount; offset += hn::Lanes(tag)) {
      const auto masked = hn::And(hn::LoadU(tag, entries + offset), hn::Set(tag, mask));
      bits |= hn::BitsFromMask(tag, hn::Eq(masked, hn::Set(tag, value))) << offset;
    }
    return bits;
  }

  // The top 16 bits of the hash select the node, so the 32 below them select the bucket.
  [[nodiscard]] size_t find_bucket(uint64_t hash) const {
    return static_cast<uint32_t>(hash >> 16) * bucket_count_ >> 32;
  }
  [[nodiscard]] Entry get_fingerprint(uint64_t hash) const { return hash & ~member_mask_; }
  [[nodiscard]] size_t get_next_bucket(size_t bucket) const {
    return bucket + 1 == bucket_count_ ? 0 : bucket + 1;
  }
  [[nodiscard]] Entry* get_entries(size_t bucket) const {
    return entries_.get() + bucket * kBucketEntryCount;
  }

  void insert_rows(std::span<const ColumnSchema> columns, const Segment& segment,
                   Entry member_number) {
    std::vector<Vector> values;
    for (const ColumnSchema& column : columns) values.push_back(segment.read_column(column));
    std::vector<uint64_t> hashes(segment.get_row_count());
    hash_keys(values, hashes);
    for (size_t row = 0; row < hashes.size(); ++row) {
      if (row + kPrefetchDistance < hashes.size()) prefetch_bucket(hashes[row + kPrefetchDistance]);
      const Entry entry = get_fingerprint(hashes[row]) | member_number;
      for (size_t bucket = find_bucket(hashes[row]);; bucket = get_next_bucket(bucket)) {
        Entry* entries = get_entries(bucket);
        // NULL, and the key of an often updated row, repeat.
        if (match_entries(entries, UINT16_MAX, entry) != 0) break;
        if (const uint32_t empty_bits = match_entries(entries, UINT16_MAX, 0)) {
          entries[std::countr_zero(empty_bits)] = entry;
          break;
        }
      }
    }
  }

  const uint64_t row_count_;
  const uint64_t bucket_count_;
  const Entry member_mask_;
  std::vector<SegmentId> segment_ids_;
  IntegerRange bounds_ = kEmptyRange;
  std::shared_ptr<Entry[]> entries_;
};

IntegerRange compute_key_bounds(const Vector& column) {
  if (column.nulls || !has_comparable_bounds(column.type_id)) return kFullRange;
  return visit_physical_type(column.physical_type, [&]<typename T>() {
    return compute_order_key_bounds<T>(column.type_id, {column.get_values<T>(), column.row_count});
  });
}

void UncoveredSearches::add_segment(const Segment& segment, const ColumnSchema& first_column,
                                    const SoughtKeys& keys) {
  if (segment.get_row_count() < kMinHashedRowCount) return;
  row_count += segment.get_row_count();
  search_count +=
      overlaps(read_bounds(segment, first_column), keys.bounds) ? keys.hashes.size() : 1;
}

KeyDirectory::KeyDirectory(std::vector<ColumnSchema> columns, std::span<const Input> inputs,
                           const KeyDirectory* previous,
                           const std::filesystem::path& temporary_directory)
    : columns_(std::move(columns)), last_segment_id_(inputs.back().segment_id) {
  std::vector<Member> members;
  std::vector<int64_t> minimums;
  std::vector<int64_t> maximums;
  for (const Input& input : inputs) {
    const Member& member =
        members.emplace_back(&input, read_bounds(*input.segment, columns_.front()));
    if (member.get_row_count() < kMinHashedRowCount) continue;
    minimums.push_back(member.bounds.min);
    maximums.push_back(member.bounds.max);
  }
  std::ranges::sort(minimums);
  std::ranges::sort(maximums);
  const auto list_members = [&](const HashTable& table) {
    std::vector<Member> result;
    for (const SegmentId segment_id : table.get_segment_ids()) {
      const auto input = std::ranges::lower_bound(inputs, segment_id, {}, &Input::segment_id);
      if (input != inputs.end() && input->segment_id == segment_id) {
        result.push_back(members[input - inputs.begin()]);
      }
    }
    return result;
  };

  absl::flat_hash_set<SegmentId> hashed_ids;
  if (previous != nullptr) hash_tables_ = previous->hash_tables_;
  std::erase_if(hash_tables_, [&](const auto& table) {
    if (2 * count_rows(list_members(*table)) < table->get_row_count()) return true;
    hashed_ids.insert(table->get_segment_ids().begin(), table->get_segment_ids().end());
    return false;
  });

  std::vector<Member> new_members;
  for (const Member& member : members) {
    if (hashed_ids.contains(member.input->segment_id)) continue;
    const int64_t midpoint = std::midpoint(member.bounds.min, member.bounds.max);
    const ptrdiff_t overlap_count =
        (std::ranges::upper_bound(minimums, midpoint) - minimums.begin()) -
        (std::ranges::lower_bound(maximums, midpoint) - maximums.begin());
    if (member.get_row_count() >= kMinHashedRowCount && overlap_count > kMaxOverlapCount) {
      new_members.push_back(member);
    } else {
      bounded_segments_.push_back({member.input->segment_id, member.bounds});
    }
  }

  // Each table has at least three times the rows of the next, so there are few, and a row is hashed
  // again a few times while the table grows a hundredfold.
  while (!hash_tables_.empty() &&
         hash_tables_.back()->get_row_count() < 3 * count_rows(new_members) &&
         hash_tables_.back()->get_segment_ids().size() + new_members.size() <= kMaxMemberCount) {
    std::ranges::copy(list_members(*hash_tables_.back()), std::back_inserter(new_members));
    hash_tables_.pop_back();
  }
  for (std::span<const Member> remainder = new_members; !remainder.empty();) {
    const size_t member_count = std::min(remainder.size(), kMaxMemberCount);
    hash_tables_.push_back(
        std::make_shared<HashTable>(columns_, remainder.first(member_count), temporary_directory));
    remainder = remainder.subspan(member_count);
  }
}

bool KeyDirectory::has_columns(std::span<const ColumnSchema> columns) const {
  return are_same_columns(columns_, columns);
}

std::vector<KeyDirectory::Candidate> KeyDirectory::find_candidates(const SoughtKeys& keys) const {
  std::vector<Candidate> candidates;
  if (keys.hashes.empty()) return candidates;
  for (const auto& table : hash_tables_) table->prefetch_bucket(keys.hashes.front());
  for (const auto& [segment_id, bounds] : bounded_segments_) {
    if (overlaps(bounds, keys.bounds)) candidates.push_back({segment_id});
  }
  for (const auto& table : hash_tables_) table->append_candidates(keys, candidates);
  std::ranges::sort(candidates, {}, &Candidate::segment_id);
  return candidates;
}

bool are_same_columns(std::span<const ColumnSchema> left, std::span<const ColumnSchema> right) {
  return std::ranges::equal(left, right, [](const ColumnSchema& first, const ColumnSchema& second) {
    return first.column_number == second.column_number && first.type.id == second.type.id;
  });
}

std::shared_ptr<const KeyDirectory> find_key_directory(const KeyDirectories& directories,
                                                       std::span<const ColumnSchema> columns) {
  const auto entry = std::ranges::find_if(
      directories, [&](const auto& each) { return each->has_columns(columns); });
  return entry == directories.end() ? nullptr : *entry;
}

}  // namespace mpp
