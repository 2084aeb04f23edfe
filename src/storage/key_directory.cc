#include "storage/key_directory.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <hwy/contrib/sort/vqsort.h>

#include <algorithm>
#include <numeric>
#include <utility>

#include "common/hash.h"
#include "common/serialization.h"
#include "storage/key_hash_table.h"

namespace mpp {
namespace {

// A smaller segment is searched quickly, and compaction soon replaces it.
constexpr uint32_t kMinHashedRowCount = 512;
// The keys of a segment are entered in a hash table if its bounds contain the midpoints of more
// than this many segments, itself included. If overlaps were counted instead, a few segments with
// wide bounds would cause the keys of all others to be hashed.
constexpr ptrdiff_t kMaxMidpointCount = 2;
// These two bound the memory in which new keys are sorted, and the size of a table's footer.
constexpr uint64_t kMaxBatchRowCount = 1 << 21;
constexpr size_t kMaxMemberCount = 1 << 20;
// Each hash table has at least this many times the rows of the next one.
constexpr uint64_t kTableSizeRatio = 3;
// A smaller hash table is rebuilt after a restart in a few milliseconds.
constexpr uint64_t kMinStoredRowCount = 1 << 16;
constexpr uint32_t kMaxSortedKeyCount = 4096;
constexpr size_t kMaxNumberedKeyCount = size_t{1} << kEntryNumberBitCount;

struct TableDescription {
  static constexpr size_t kFixedFieldCount = 3;
  KeyDirectoryOwner owner;
  // By member number.
  std::vector<uint64_t> durable_ids;
  uint64_t row_count = 0;
};

using DescriptionFormat = PositionalFormat<FirstFields<KeyDirectoryOwner, 3>,
                                           FirstFields<ColumnSchema, 3>, FirstFields<Type, 3>>;

TableDescription read_description(const KeyHashTable& table) {
  return deserialize<TableDescription>(table.get_description(), sqlstate::kDataCorrupted,
                                       DescriptionFormat());
}

void sort_and_deduplicate(std::vector<uint64_t>& values) {
  if (values.size() > 1) hwy::VQSort(values.data(), values.size(), hwy::SortAscending());
  values.erase(std::ranges::unique(values).begin(), values.end());
}

bool overlaps_any_segment(const SegmentTree& segments, SegmentTree::BoundsTest test) {
  bool is_found = false;
  segments.visit_segments([&](BoundsList bounds) { return !is_found && test(bounds); },
                          [&](const VisibleSegment&, BoundsList) { is_found = true; });
  return is_found;
}

}  // namespace

LookupKeys::LookupKeys(const Vector& first_column, std::span<const uint64_t> hashes)
    : hashes_(hashes) {
  if (!has_comparable_bounds(first_column.type_id)) return;
  bounds_ = compute_column_bounds(0, first_column);
  if (first_column.row_count == 1 || first_column.row_count > kMaxSortedKeyCount) return;
  order_keys_ = compute_order_keys(first_column);
  hwy::VQSort(order_keys_.data(), order_keys_.size(), hwy::SortAscending());
}

bool LookupKeys::may_overlap(const ColumnBounds& bounds) const {
  if (bounds.has_nulls && bounds_.has_nulls) return true;
  if (!do_ranges_overlap(bounds.range, bounds_.range)) return false;
  return order_keys_.empty() ||
         *std::ranges::lower_bound(order_keys_, bounds.range.min) <= bounds.range.max;
}

class KeyDirectory::Builder {
 public:
  Builder(KeyDirectory& directory, std::span<const Input> inputs, const BuildOptions& options)
      : directory_(directory),
        tables_(directory.hashed_segments_),
        inputs_(inputs),
        options_(options) {}

  void build_directory() {
    if (options_.previous != nullptr) tables_ = options_.previous->hashed_segments_;
    if (!options_.recovered_tables.empty()) add_recovered_tables();
    std::erase_if(tables_, [&](const HashedSegments& hashed) {
      return hashed.table->is_damaged() || 2 * count_remaining_rows(hashed) < hashed.row_count;
    });
    absl::flat_hash_set<SegmentId> hashed_ids;
    for (const HashedSegments& hashed : tables_) {
      hashed_ids.insert(hashed.segment_ids.begin(), hashed.segment_ids.end());
    }
    const std::vector<int64_t> midpoints = list_midpoints();
    for (const Input& input : inputs_) {
      if (hashed_ids.contains(input.segment_id)) continue;
      const ptrdiff_t midpoint_count = std::ranges::upper_bound(midpoints, input.bounds.range.max) -
                                       std::ranges::lower_bound(midpoints, input.bounds.range.min);
      if (input.row_count >= kMinHashedRowCount && midpoint_count > kMaxMidpointCount) {
        hash_segment(input);
      } else {
        directory_.bounded_segments_.insert_segment({.segment_id = input.segment_id},
                                                    {input.bounds});
      }
    }
    if (!members_.empty()) finish_table();
  }

 private:
  // Returns null if the segment has left the table.
  [[nodiscard]] const Input* find_input(SegmentId segment_id) const {
    const auto input = std::ranges::lower_bound(inputs_, segment_id, {}, &Input::segment_id);
    return input != inputs_.end() && input->segment_id == segment_id ? &*input : nullptr;
  }

  [[nodiscard]] uint64_t count_remaining_rows(const HashedSegments& hashed) const {
    uint64_t row_count = 0;
    for (const SegmentId segment_id : hashed.segment_ids) {
      if (const Input* input = find_input(segment_id)) row_count += input->row_count;
    }
    return row_count;
  }

  [[nodiscard]] std::vector<int64_t> list_midpoints() const {
    std::vector<int64_t> midpoints;
    for (const Input& input : inputs_) {
      if (input.row_count < kMinHashedRowCount) continue;
      midpoints.push_back(std::midpoint(input.bounds.range.min, input.bounds.range.max));
    }
    std::ranges::sort(midpoints);
    return midpoints;
  }

  void add_recovered_tables() {
    absl::flat_hash_map<uint64_t, SegmentId> ids_by_durable_id;
    for (const Input& input : inputs_) ids_by_durable_id[input.durable_id] = input.segment_id;
    ids_by_durable_id[0] = 0;
    for (const auto& table : options_.recovered_tables) {
      const auto description = read_description(*table);
      HashedSegments& hashed = tables_.emplace_back(table);
      hashed.row_count = description.row_count;
      for (const uint64_t durable_id : description.durable_ids) {
        hashed.segment_ids.push_back(ids_by_durable_id[durable_id]);
      }
    }
    std::ranges::sort(tables_, std::greater(), &HashedSegments::row_count);
  }

  uint32_t add_member(const Input& input) {
    members_.push_back(&input);
    content_.estimated_entry_count += input.row_count;
    return content_.member_count++;
  }

  void hash_segment(const Input& input) {
    std::vector<Vector> values;
    for (const ColumnSchema& column : directory_.owner_.columns) {
      values.push_back(input.segment->read_column(column));
    }
    content_.entries.resize(content_.entries.size() + input.row_count);
    const std::span<uint64_t> entries = std::span(content_.entries).last(input.row_count);
    hash_keys(values, entries);
    const uint32_t member_number = add_member(input);
    for (uint64_t& entry : entries) entry = make_hash_entry(entry, member_number);
    if (content_.entries.size() >= kMaxBatchRowCount) finish_table();
  }

  void finish_table() {
    sort_and_deduplicate(content_.entries);
    while (!tables_.empty() &&
           tables_.back().row_count < kTableSizeRatio * content_.estimated_entry_count &&
           tables_.back().segment_ids.size() + members_.size() <= kMaxMemberCount) {
      KeyHashTable::Source& source = content_.sources.emplace_back(tables_.back().table);
      for (const SegmentId segment_id : tables_.back().segment_ids) {
        const Input* input = find_input(segment_id);
        source.new_numbers.push_back(input != nullptr ? add_member(*input)
                                                      : KeyHashTable::kDroppedMember);
      }
      tables_.pop_back();
    }
    HashedSegments hashed{.row_count = content_.estimated_entry_count};
    TableDescription description{.owner = directory_.owner_, .row_count = hashed.row_count};
    for (const Input* member : std::exchange(members_, {})) {
      hashed.segment_ids.push_back(member->segment_id);
      description.durable_ids.push_back(member->durable_id);
    }
    content_.description = serialize(description, DescriptionFormat());
    const bool has_file = options_.allocate_path && hashed.row_count >= kMinStoredRowCount;
    hashed.table = std::make_shared<KeyHashTable>(
        std::exchange(content_, {}), has_file ? options_.allocate_path(5 * hashed.row_count) : "");
    tables_.push_back(std::move(hashed));
  }

  KeyDirectory& directory_;
  std::vector<HashedSegments>& tables_;
  const std::span<const Input> inputs_;
  const BuildOptions& options_;
  // These two describe the next hash table.
  KeyHashTable::Content content_;
  std::vector<const Input*> members_;
};

KeyDirectory::KeyDirectory(KeyDirectoryOwner owner, std::span<const Input> inputs,
                           const BuildOptions& options)
    : owner_(std::move(owner)), last_segment_id_(inputs.back().segment_id) {
  Builder(*this, inputs, options).build_directory();
}

KeyDirectoryOwner KeyDirectory::read_owner(const KeyHashTable& table) {
  return read_description(table).owner;
}

bool KeyDirectory::has_columns(std::span<const ColumnSchema> columns) const {
  return are_same_columns(owner_.columns, columns);
}

std::vector<KeyCandidate> KeyDirectory::find_candidates(const LookupKeys& keys) const {
  std::vector<KeyCandidate> candidates;
  bounded_segments_.visit_segments(
      [&](BoundsList bounds) { return keys.may_overlap(bounds.front()); },
      [&](const VisibleSegment& each, BoundsList) { candidates.push_back({each.segment_id}); });
  if (hashed_segments_.empty()) return candidates;

  std::vector<HashEntry> entries(keys.get_hashes().size());
  for (uint32_t row = 0; row < entries.size(); ++row) {
    entries[row] = make_hash_entry(keys.get_hashes()[row], row);
  }
  sort_and_deduplicate(entries);
  for (const HashedSegments& hashed : hashed_segments_) {
    std::vector<uint64_t> matches;
    hashed.table->find_members(entries, matches);
    sort_and_deduplicate(matches);
    for (size_t index = 0; index < matches.size(); ++index) {
      if (index == 0 || matches[index] >> 32 != matches[index - 1] >> 32) {
        candidates.push_back({hashed.segment_ids[matches[index] >> 32]});
      }
      candidates.back().key_rows.push_back(static_cast<uint32_t>(matches[index]));
    }
  }
  // After a crash, a merged table and its sources may all have been recovered.
  std::ranges::sort(candidates, {}, &KeyCandidate::segment_id);
  candidates.erase(std::ranges::unique(candidates, {}, &KeyCandidate::segment_id).begin(),
                   candidates.end());
  return candidates;
}

bool are_same_columns(std::span<const ColumnSchema> left, std::span<const ColumnSchema> right) {
  return std::ranges::equal(left, right, [](const ColumnSchema& first, const ColumnSchema& second) {
    return first.column_number == second.column_number && first.type.id == second.type.id;
  });
}

std::shared_ptr<const KeyDirectory> find_key_directory(const KeyDirectories* directories,
                                                       std::span<const ColumnSchema> columns) {
  if (directories == nullptr) return nullptr;
  const auto entry = std::ranges::find_if(
      *directories, [&](const auto& each) { return each->has_columns(columns); });
  return entry == directories->end() ? nullptr : *entry;
}

std::vector<KeyCandidate> select_key_candidates(const SegmentTree& segments,
                                                const KeyDirectories* directories,
                                                std::span<const ColumnSchema> columns,
                                                const LookupKeys& keys,
                                                UncoveredSearches& uncovered) {
  std::vector<KeyCandidate> candidates;
  if (keys.get_hashes().empty()) return candidates;
  auto directory = keys.get_hashes().size() <= kMaxNumberedKeyCount
                       ? find_key_directory(directories, columns)
                       : nullptr;
  const auto test_bounds = [&](BoundsList bounds) {
    return keys.may_overlap(get_bounds(bounds, columns.front().column_number));
  };
  try {
    // A batch of new, ascending keys would read a page of each hash table for every key.
    if (directory && (keys.get_hashes().size() == 1 || overlaps_any_segment(segments, test_bounds)))
      candidates = directory->find_candidates(keys);
  } catch (const Error&) {
    // All segments then count as uncovered, which gets the directory rebuilt.
    directory = nullptr;
  }
  segments.visit_segments(
      test_bounds,
      [&](const VisibleSegment& segment, BoundsList) {
        candidates.push_back({segment.segment_id});
        if (segment.row_count < kMinHashedRowCount) return;
        uncovered.row_count += segment.row_count;
        uncovered.search_count += keys.get_hashes().size();
      },
      directory ? directory->get_last_segment_id() + 1 : 0);
  return candidates;
}

}  // namespace mpp
