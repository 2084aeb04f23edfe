// Sorts by one 64-bit word of the normalized key at a time, with a SIMD sort, and computes the next
// word only for rows that are still tied. Integer columns share a word as far as their ranges
// allow.

#include <absl/container/flat_hash_map.h>
#include <hwy/contrib/sort/vqsort.h>
#include <boost/sort/spinsort/spinsort.hpp>

#include <algorithm>
#include <bit>
#include <numeric>

#include "common/decimal.h"
#include "common/integer_range.h"
#include "common/memory_pool.h"
#include "execution/expression/vector_operations.h"
#include "execution/sort/row_order.h"
#include "storage/encoding/compact_bytes.h"
#include "storage/encoding/order_key.h"

namespace mpp {
namespace {

// A word holds this many bytes of a string, followed by their count.
constexpr size_t kStringBytesPerWord = 7;
// Strings that are tied beyond this offset are compared whole, which bounds the recursion.
constexpr size_t kMaxStringOffset = 16 * kStringBytesPerWord;
constexpr size_t kMinSimdSortCount = 32;

// Either the words of one or more integer fields, or a string column.
struct KeyLevel {
  PooledVector<uint64_t> words;
  int bit_count = 0;
  std::optional<Vector> strings;
  std::optional<RowComparator> comparator;
  bool is_descending = false;
};

// Returns each row's position among the distinct strings, since a collator's comparison is slow.
std::vector<uint32_t> rank_strings(const Vector& flat, const Collator& collator) {
  absl::flat_hash_map<std::string_view, uint32_t> ids;
  std::vector<std::string_view> strings;
  std::vector<uint32_t> ranks(flat.row_count);
  for (uint32_t row = 0; row < flat.row_count; ++row) {
    const std::string_view text = flat.is_null(row) ? "" : flat.get_values<std::string_view>()[row];
    const auto [entry, is_new] = ids.try_emplace(text, strings.size());
    if (is_new) strings.push_back(text);
    ranks[row] = entry->second;
  }
  std::vector<uint32_t> sorted_ids(strings.size());
  std::iota(sorted_ids.begin(), sorted_ids.end(), 0);
  // A merge sort needs the fewest comparisons, and fewer still for the sorted runs of a merge.
  boost::sort::spinsort(sorted_ids.begin(), sorted_ids.end(), [&](uint32_t left, uint32_t right) {
    return collator.compare(strings[left], strings[right]) < 0;
  });
  std::vector<uint32_t> rank_by_id(strings.size());
  for (uint32_t rank = 0; rank < sorted_ids.size(); ++rank) rank_by_id[sorted_ids[rank]] = rank;
  for (uint32_t& rank : ranks) rank = rank_by_id[rank];
  return ranks;
}

template <typename Function>
MPP_VECTORIZED IntegerRange find_bounds(size_t row_count, Function get_value) {
  int64_t min = INT64_MAX;
  int64_t max = INT64_MIN;
  for (size_t row = 0; row < row_count; ++row) {
    const auto value = static_cast<int64_t>(get_value(row));
    min = value < min ? value : min;
    max = value > max ? value : max;
  }
  return {min, max};
}

class RowSorter {
 public:
  RowSorter(const Batch& rows, std::span<const OrderColumn> order) : row_count_(rows.row_count) {
    for (const OrderColumn& key : order) add_column(rows.columns[key.column_index], key);
  }

  std::vector<uint32_t> sort() {
    std::vector<uint32_t> row_indexes(row_count_);
    if (levels_.empty()) {
      std::iota(row_indexes.begin(), row_indexes.end(), 0);
    } else if (!levels_[0].strings) {
      sort_by_prefix(row_indexes);
    } else {
      std::iota(row_indexes.begin(), row_indexes.end(), 0);
      sort_completely(row_indexes);
    }
    return row_indexes;
  }

 private:
  using Entries = std::span<hwy::K64V64>;

  void add_column(const Vector& column, OrderColumn key) {
    Vector keys = make_comparable(column);
    const uint8_t* nulls = keys.nulls.get();
    if (nulls != nullptr) {
      add_field(nullptr, key.are_nulls_first, [nulls](size_t row) { return nulls[row]; });
    }
    if (key.collator != nullptr) {
      const std::vector<uint32_t> ranks = rank_strings(keys, *key.collator);
      add_field(nulls, key.is_descending,
                [values = ranks.data()](size_t row) { return values[row]; });
    } else if (keys.physical_type == PhysicalType::kInt64) {
      add_field(nulls, key.is_descending,
                [values = keys.get_values<int64_t>()](size_t row) { return values[row]; });
    } else if (keys.physical_type == PhysicalType::kInt128) {
      const Int128* values = keys.get_values<Int128>();
      add_field(nulls, key.is_descending, [values](size_t row) { return values[row] >> 64; });
      add_field(nulls, key.is_descending, [values](size_t row) { return values[row] ^ INT64_MIN; });
    } else {
      levels_.push_back(
          {.strings = keys, .comparator = RowComparator(keys), .is_descending = key.is_descending});
    }
  }

  template <typename Function>
  void add_field(const uint8_t* nulls, bool is_descending, Function get_value) {
    const IntegerRange bounds = find_bounds(row_count_, get_value);
    if (bounds.min >= bounds.max) return;
    const int bit_count = std::bit_width(get_span(bounds));
    if (levels_.empty() || levels_.back().strings || levels_.back().bit_count + bit_count > 64) {
      levels_.push_back({.words = PooledVector<uint64_t>(row_count_)});
    }
    levels_.back().bit_count += bit_count;
    for_each_row(row_count_, [=, words = levels_.back().words.data()](size_t row) {
      const auto value = static_cast<int64_t>(get_value(row));
      const uint64_t field =
          is_descending ? get_span({value, bounds.max}) : get_span({bounds.min, value});
      words[row] =
          words[row] << (bit_count - 1) << 1 | (nulls != nullptr && nulls[row] != 0 ? 0 : field);
    });
  }

  // Sorts words of the key's leading bits and the row index, which is twice as fast as sorting
  // entries, and then the rows whose leading bits are equal.
  void sort_by_prefix(std::span<uint32_t> row_indexes) {
    const int index_bit_count = std::bit_width(row_count_);
    PooledVector<uint64_t> words(row_count_);
    int free_bit_count = 64 - index_bit_count;
    size_t complete_level_count = 0;
    for (const KeyLevel& level : levels_) {
      if (level.strings || free_bit_count == 0) break;
      const int bit_count = std::min(level.bit_count, free_bit_count);
      const int dropped_bit_count = level.bit_count - bit_count;
      for_each_row(row_count_, [=, output = words.data(), input = level.words.data()](size_t row) {
        output[row] = output[row] << bit_count | input[row] >> dropped_bit_count;
      });
      free_bit_count -= bit_count;
      if (dropped_bit_count == 0) ++complete_level_count;
    }
    for_each_row(row_count_, [=, output = words.data()](size_t row) {
      output[row] = output[row] << index_bit_count | row;
    });
    hwy::VQSort(words.data(), words.size(), hwy::SortAscending());
    const uint64_t index_mask = (uint64_t{1} << index_bit_count) - 1;
    for (uint32_t row = 0; row < row_count_; ++row) row_indexes[row] = words[row] & index_mask;
    if (complete_level_count == levels_.size()) return;
    visit_ties(
        std::span(words),
        [=](uint64_t left, uint64_t right) { return (left ^ right) <= index_mask; },
        [&](std::span<uint64_t> ties) {
          sort_completely(row_indexes.subspan(ties.data() - words.data(), ties.size()),
                          complete_level_count);
        });
  }

  // The rows are tied in the levels before `level_index`.
  void sort_completely(std::span<uint32_t> row_indexes, size_t level_index = 0) {
    entries_.resize(row_indexes.size());
    for (size_t index = 0; index < entries_.size(); ++index)
      entries_[index].value = row_indexes[index];
    sort_range(entries_, level_index, 0);
    for (size_t index = 0; index < entries_.size(); ++index)
      row_indexes[index] = entries_[index].value;
  }

  // Sorts entries that are tied in all earlier levels, and in `offset` bytes of this level.
  void sort_range(Entries entries, size_t level_index, size_t offset) {
    if (level_index == levels_.size()) return;
    const KeyLevel& level = levels_[level_index];
    if (!level.strings) {
      for (hwy::K64V64& entry : entries) entry.key = level.words[entry.value];
      return sort_by_word(entries, [&](Entries ties) { sort_range(ties, level_index + 1, 0); });
    }
    // An earlier level has separated the NULLs from the other rows.
    if (level.strings->is_null(entries[0].value)) return sort_range(entries, level_index + 1, 0);
    if (is_numeric_text(*level.strings) || offset >= kMaxStringOffset) {
      return sort_by_comparison(entries, level_index);
    }
    const uint64_t inversion = level.is_descending ? ~uint64_t{0} : 0;
    for (hwy::K64V64& entry : entries) {
      const std::string_view rest =
          level.strings->get_values<std::string_view>()[entry.value].substr(offset);
      const auto bytes = static_cast<uint64_t>(get_order_key(TypeId::kText, rest) ^ INT64_MIN);
      entry.key =
          ((bytes & ~uint64_t{0xFF}) | std::min(rest.size(), kStringBytesPerWord + 1)) ^ inversion;
    }
    sort_by_word(entries, [&](Entries ties) {
      if (((ties[0].key ^ inversion) & 0xFF) > kStringBytesPerWord) {
        sort_range(ties, level_index, offset + kStringBytesPerWord);
      } else {
        sort_range(ties, level_index + 1, 0);
      }
    });
  }

  template <typename Function>
  static void sort_by_word(Entries entries, Function sort_ties) {
    if (entries.size() < kMinSimdSortCount) {
      std::ranges::sort(entries, {}, &hwy::K64V64::key);
    } else if (!std::ranges::is_sorted(entries, {}, &hwy::K64V64::key)) {
      hwy::VQSort(entries.data(), entries.size(), hwy::SortAscending());
    }
    visit_ties(
        entries, [](const auto& left, const auto& right) { return left.key == right.key; },
        sort_ties);
  }

  void sort_by_comparison(Entries entries, size_t level_index) {
    const KeyLevel& level = levels_[level_index];
    const RowComparator& comparator = *level.comparator;
    std::ranges::sort(entries, [&](const hwy::K64V64& left, const hwy::K64V64& right) {
      const int result = comparator.compare(left.value, right.value);
      return level.is_descending ? result > 0 : result < 0;
    });
    visit_ties(
        entries,
        [&](const auto& left, const auto& right) {
          return comparator.compare(left.value, right.value) == 0;
        },
        [&](Entries ties) { sort_range(ties, level_index + 1, 0); });
  }

  template <typename Entry, typename Equal, typename Visitor>
  static void visit_ties(std::span<Entry> entries, Equal are_equal, Visitor visit) {
    for (size_t begin = 0, end = 1; begin < entries.size(); begin = end++) {
      while (end < entries.size() && are_equal(entries[begin], entries[end])) ++end;
      if (end - begin > 1) visit(entries.subspan(begin, end - begin));
    }
  }

  uint32_t row_count_;
  std::vector<KeyLevel> levels_;
  PooledVector<hwy::K64V64> entries_;
};

}  // namespace

std::vector<uint32_t> sort_rows(const Batch& rows, std::span<const OrderColumn> order) {
  if (rows.row_count == 0) return {};
  return RowSorter(rows, order).sort();
}

}  // namespace mpp
