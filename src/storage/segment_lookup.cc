#include "storage/segment_lookup.h"

#include <absl/container/flat_hash_set.h>
#include <hwy/contrib/sort/vqsort.h>

#include <algorithm>
#include <ranges>

#include "common/hash.h"
#include "storage/encoding/column_format.h"
#include "storage/encoding/order_key.h"

namespace mpp {
namespace {

std::vector<uint32_t> find_matches(const EncodedColumn& column, const IntegerPredicate& predicate) {
  std::vector<uint32_t> positions;
  RowSelection selection;
  for (uint32_t group = 0; group < get_row_group_count(column.get_row_count()); ++group) {
    if (column.match_group(group, predicate, false) == Match::kNone) continue;
    selection.select_all(column.get_group_row_count(group));
    column.filter_group(group, predicate, false, selection);
    if (selection.is_empty()) continue;
    for (const uint32_t row : selection.get_row_indexes()) {
      positions.push_back(group * kRowGroupRowCount + row);
    }
  }
  return positions;
}

std::vector<uint32_t> search_index(const EncodedColumn& index, const Vector& keys) {
  const KeyIndexLayout layout(index.get_row_count());
  std::vector<int64_t> first_entries = layout.get_first_entries(keys);
  if (first_entries.size() > 1) {
    hwy::VQSort(first_entries.data(), first_entries.size(), hwy::SortAscending());
  }
  first_entries.erase(std::ranges::unique(first_entries).begin(), first_entries.end());
  const int64_t position_mask = layout.get_position_mask();
  std::vector<uint32_t> positions;
  auto first_key = first_entries.begin();
  const auto groups = std::views::iota(uint32_t{0}, get_row_group_count(index.get_row_count()));
  for (auto next_group = groups.begin(); first_key != first_entries.end(); ++next_group) {
    next_group = std::ranges::partition_point(next_group, groups.end(), [&](uint32_t group) {
      return index.get_group_bounds(group).max < *first_key;
    });
    if (next_group == groups.end()) break;
    const uint32_t group = *next_group;
    const IntegerRange bounds = index.get_group_bounds(group);
    const IntegerStream entries = index.open_integers(group);
    const uint32_t entry_count = index.get_group_row_count(group);
    for (auto key = first_key; key != first_entries.end() && *key <= bounds.max; ++key) {
      for (uint32_t row = entries.find_lower_bound(*key, entry_count); row < entry_count; ++row) {
        const int64_t entry = entries.get_value(row);
        if (entry > (*key | position_mask)) break;
        positions.push_back(entry & position_mask);
      }
    }
    // The entries of one key may continue in the next group.
    while (first_key != first_entries.end() && (*first_key | position_mask) <= bounds.max)
      ++first_key;
  }
  std::ranges::sort(positions);
  return positions;
}

std::vector<uint32_t> retain_equal_positions(const EncodedColumn& column,
                                             std::span<const uint32_t> positions,
                                             const Vector& keys) {
  if (positions.empty()) return {};
  std::vector<uint32_t> matches = select_equal_rows(column.read_rows(positions), keys);
  for (uint32_t& match : matches) match = positions[match];
  return matches;
}

// Returns whether the bounds of a column without a dictionary exclude all keys.
bool excludes_keys(const EncodedColumn& column, const Vector& flat_keys) {
  if (column.has_dictionary() || column.get_type_id() == TypeId::kNumeric ||
      !has_order_keys(column.get_type_id(), column.get_physical_type())) {
    return false;
  }
  const IntegerRange bounds =
      flat_keys.range ? *flat_keys.range
                      : visit_physical_type(flat_keys.physical_type, [&]<typename T>() {
                          return compute_order_key_bounds<T>(
                              flat_keys.type_id, {flat_keys.get_values<T>(), flat_keys.row_count});
                        });
  return column.match_column(IntegerPredicate::from_range(bounds), false) == Match::kNone;
}

std::vector<uint32_t> find_integers(const EncodedColumn& column, const Vector& flat_keys) {
  std::vector<int64_t> buffer;
  const std::span<const int64_t> keys =
      get_non_null_values(flat_keys, 0, flat_keys.row_count, buffer);
  const IntegerRange bounds = column.get_bounds();
  std::vector<int64_t> candidate_keys;
  std::ranges::copy_if(keys, std::back_inserter(candidate_keys),
                       [bounds](int64_t key) { return key >= bounds.min && key <= bounds.max; });
  const IntegerPredicate predicate = IntegerPredicate::from_values(candidate_keys);
  const std::vector<uint32_t> positions = find_matches(column, predicate);
  return predicate.is_exact() ? positions : retain_equal_positions(column, positions, flat_keys);
}

}  // namespace

std::vector<uint32_t> select_equal_rows(const Vector& candidates, const Vector& keys) {
  const Vector flat_candidates = flatten_vector(normalize_keys(candidates));
  const Vector flat_keys = flatten_vector(normalize_keys(keys));
  std::vector<uint32_t> matches;
  visit_physical_type(flat_keys.physical_type, [&]<typename T>() {
    // Normalized floats are equal exactly if their bits are, which also holds for NaN.
    using Key = std::conditional_t<std::is_same_v<T, double>, int64_t, T>;
    std::vector<T> buffer;
    absl::flat_hash_set<Key> key_set;
    for (const T key : get_non_null_values(flat_keys, 0, flat_keys.row_count, buffer)) {
      key_set.insert(std::bit_cast<Key>(key));
    }
    for (uint32_t row = 0; row < flat_candidates.row_count; ++row) {
      if (key_set.contains(std::bit_cast<Key>(flat_candidates.get_values<T>()[row])) &&
          !flat_candidates.is_null(row)) {
        matches.push_back(row);
      }
    }
  });
  return matches;
}

std::vector<uint32_t> find_candidate_positions(const EncodedColumn& column,
                                               const Vector& flat_keys) {
  if (excludes_keys(column, flat_keys)) return {};
  return search_index(*column.get_index(), flat_keys);
}

std::vector<uint32_t> find_positions(const EncodedColumn& column, const Vector& keys) {
  if (keys.row_count == 0) return {};
  const Vector flat_keys = flatten_vector(keys);
  if (column.get_index() != nullptr) {
    return retain_equal_positions(column, find_candidate_positions(column, flat_keys), flat_keys);
  }
  if (excludes_keys(column, flat_keys)) return {};
  if (column.has_dictionary()) {
    const std::vector<uint32_t> codes = select_equal_rows(*column.get_dictionary(), flat_keys);
    return find_matches(column, IntegerPredicate::from_codes(codes));
  }
  if (column.get_physical_type() == PhysicalType::kInt64 && keys.type_id != TypeId::kNumeric) {
    return find_integers(column, flat_keys);
  }
  return select_equal_rows(column.read_all_rows(), flat_keys);
}

}  // namespace mpp
