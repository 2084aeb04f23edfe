#include <absl/container/flat_hash_set.h>
#include <hwy/contrib/sort/vqsort.h>

#include <algorithm>
#include <bit>
#include <numeric>
#include <optional>
#include <utility>

#include "common/decimal.h"
#include "common/hash.h"
#include "common/integer_range.h"
#include "common/memory_pool.h"
#include "common/table_key.h"
#include "storage/encoding/column_format.h"
#include "storage/encoding/integer_stream.h"
#include "storage/encoding/order_key.h"
#include "storage/encoding/value_streams.h"

namespace mpp {
namespace {

// With a NULL entry, this is the largest dictionary whose expression results are memoized.
constexpr uint32_t kMaxLargeDictionaryEntryCount = (1 << 18) - 1;
constexpr uint32_t kMinRowsPerLargeDictionaryEntry = 3;
// Fewer rows are cheaper to read than to prune, or to decode through a dictionary.
constexpr uint32_t kMinSummarizedRowCount = 16;
// Fewer rows are searched without an index.
constexpr uint32_t kMinIndexedRowCount = 512;
// An index costs 32 bits per row, so a lookup may test this many packed bits without one.
constexpr double kMaxExaminedBitCount = 1 << 20;
constexpr uint32_t kNoCode = UINT32_MAX;

struct Dictionary {
  Vector entries;
  // Has the NULLs and the layout of the column.
  Vector codes;
  // The codes are never stored as linear blocks, which are smaller but slower to decode.
  bool packs_codes = false;
};

// By the birthday bound, n draws from d distinct values repeat about n^2 / 2d times or more. Of
// these, n^2 / 2r draw one of the r rows twice.
template <typename T>
bool has_too_many_values(const Vector& flat, uint32_t max_entry_count) {
  constexpr uint32_t kDrawCount = 8192;
  constexpr uint32_t kPairCount = kDrawCount * kDrawCount / 2;
  if (flat.row_count < 2 * kMaxSmallDictionaryEntryCount) return false;
  absl::flat_hash_set<T> values(kDrawCount);
  for (uint32_t draw = 1; draw <= kDrawCount; ++draw) {
    values.insert(flat.get_values<T>()[hash_integer(draw) % flat.row_count]);
  }
  return kDrawCount - values.size() <
         (kPairCount / max_entry_count + kPairCount / flat.row_count) / 2;
}

// Returns whether the bounds of the row groups exclude most of them from a typical lookup. Unless a
// row group has sorted runs, the bounds of its first `sampled_row_count` rows are nearly its own.
template <typename T>
bool has_selective_bounds(const Vector& flat, uint32_t sampled_row_count = 64) {
  if (!has_order_keys(flat.type_id, flat.physical_type)) return false;
  std::vector<T> buffer;
  IntegerRange bounds = kEmptyRange;
  double weighted_span = 0;
  for (uint32_t row = 0; row + sampled_row_count <= flat.row_count; row += kRowGroupRowCount) {
    const auto values = get_non_null_values(flat, row, row + sampled_row_count, buffer);
    if (values.empty()) continue;
    const IntegerRange group_bounds = compute_order_key_bounds(flat.type_id, values);
    weighted_span += static_cast<double>(get_span(group_bounds)) * kRowGroupRowCount;
    bounds = unite_ranges(bounds, group_bounds);
  }
  return weighted_span * 4 < static_cast<double>(get_span(bounds)) * flat.row_count;
}

uint32_t get_small_entry_limit(const Vector& column) {
  return std::min(kMaxSmallDictionaryEntryCount, column.row_count / 2);
}

// Numbers the distinct values among some rows of a flat vector, in order of appearance.
template <typename T>
class CodeTable {
 public:
  CodeTable(const Vector& flat, uint32_t max_entry_count)
      : values_(flat.get_values<T>()),
        max_entry_count_(max_entry_count),
        slots_(std::bit_ceil(size_t{3} * (max_entry_count + 1)), kNoCode) {}

  // Sets codes[row] for each of `rows`. Returns false if there are too many distinct values.
  bool encode_rows(std::span<const uint32_t> rows, uint32_t* codes) {
    for (size_t begin = 0; begin < rows.size(); begin += kBlockSize) {
      encode_block(rows.subspan(begin, std::min(kBlockSize, rows.size() - begin)), codes);
      if (entry_rows_.size() > max_entry_count_) return false;
    }
    return true;
  }

  // The first row with each code.
  [[nodiscard]] std::span<const uint32_t> get_entry_rows() const { return entry_rows_; }

 private:
  using Key = decltype(make_table_key(T{}));
  static constexpr size_t kBlockSize = 64;

  // Each pass prefetches what the next one reads.
  void encode_block(std::span<const uint32_t> rows, uint32_t* codes) {
    const size_t slot_mask = slots_.size() - 1;
    Key keys[kBlockSize];
    size_t slot_indexes[kBlockSize];
    if constexpr (std::is_same_v<T, std::string_view>) {
      for (const uint32_t row : rows) __builtin_prefetch(values_[row].data());
    }
    for (size_t index = 0; index < rows.size(); ++index) {
      keys[index] = make_table_key(values_[rows[index]]);
      slot_indexes[index] = hash_table_key(keys[index]) & slot_mask;
      __builtin_prefetch(&slots_[slot_indexes[index]]);
    }
    for (size_t index = 0; index < rows.size(); ++index) {
      const uint32_t code = slots_[slot_indexes[index]];
      __builtin_prefetch(keys_.data() + (code == kNoCode ? 0 : code));
    }
    for (size_t index = 0; index < rows.size() && keys_.size() <= max_entry_count_; ++index) {
      const T value = values_[rows[index]];
      const auto has_value = [&](uint32_t code) {
        return keys_[code] == keys[index] &&
               (has_exact_key(value) || values_[entry_rows_[code]] == value);
      };
      size_t slot = slot_indexes[index];
      while (slots_[slot] != kNoCode && !has_value(slots_[slot])) slot = (slot + 1) & slot_mask;
      if (slots_[slot] == kNoCode) {
        slots_[slot] = keys_.size();
        keys_.push_back(keys[index]);
        entry_rows_.push_back(rows[index]);
      }
      codes[rows[index]] = slots_[slot];
    }
  }

  const T* values_;
  uint32_t max_entry_count_;
  PooledVector<uint32_t> slots_;
  PooledVector<Key> keys_;
  PooledVector<uint32_t> entry_rows_;
};

// Returns the indexes of the non-NULL rows of a flat `column`, or those of the non-NULL entries of
// its dictionary that it refers to, in order of appearance.
PooledVector<uint32_t> list_used_values(const Vector& column) {
  const Vector& values = column.dictionary ? *column.dictionary : column;
  PooledVector<uint32_t> indexes(values.row_count + 1);
  if (column.dictionary) {
    std::vector<uint16_t> is_used(values.row_count);
    size_t count = 0;
    for (const uint32_t code : std::span(column.codes.get(), column.row_count)) {
      indexes[count] = code;
      count += std::exchange(is_used[code], 1) ^ 1;
    }
    indexes.resize(count);
  } else {
    indexes.pop_back();
    std::iota(indexes.begin(), indexes.end(), 0);
  }
  if (values.nulls)
    std::erase_if(indexes, [&](uint32_t index) { return values.nulls[index] != 0; });
  return indexes;
}

// `column` is flat or has a dictionary, whose entries are then hashed only once. Returns nullopt if
// it has no values, or more than `max_entry_count` distinct ones.
template <typename T>
std::optional<Dictionary> build_dictionary(const Vector& column, uint32_t max_entry_count) {
  const Vector& values = column.dictionary ? *column.dictionary : column;
  const PooledVector<uint32_t> indexes = list_used_values(column);
  CodeTable<T> table(values, std::min<size_t>(max_entry_count, indexes.size()));
  PooledVector<uint32_t> codes_by_index(values.row_count);
  if (indexes.empty() || !table.encode_rows(indexes, codes_by_index.data())) return std::nullopt;
  Vector codes = make_flat_vector(TypeId::kInt64, values.row_count);
  std::ranges::copy(codes_by_index, codes.get_values<int64_t>());
  codes.nulls = values.nulls;
  if (column.dictionary) {
    codes = make_dictionary_vector(std::make_shared<Vector>(std::move(codes)), column.codes,
                                   column.row_count);
  }
  Vector entries = select_rows(values, table.get_entry_rows());
  entries.nulls = nullptr;
  return Dictionary{std::move(entries), std::move(codes)};
}

// `flat` has the rows of `source`.
template <typename T>
std::optional<Dictionary> try_build_dictionary(const Vector& source, const Vector& flat,
                                               bool is_lookup_column) {
  uint32_t max_entry_count = get_small_entry_limit(flat);
  const uint32_t large_entry_count =
      std::min(kMaxLargeDictionaryEntryCount, flat.row_count / kMinRowsPerLargeDictionaryEntry);
  if (large_entry_count > max_entry_count && !is_lookup_column && !has_selective_bounds<T>(flat)) {
    max_entry_count = large_entry_count;
  }
  if (has_too_many_values<T>(flat, max_entry_count)) return std::nullopt;
  const bool repeats_entries = source.dictionary && source.dictionary->row_count < flat.row_count;
  return build_dictionary<T>(repeats_entries ? source : flat, max_entry_count);
}

// Returns nullopt unless `column` has a string dictionary whose distinct entries make a small one.
std::optional<Dictionary> try_reuse_dictionary(const Vector& column) {
  if (!column.dictionary || get_physical_type(column.type_id) != PhysicalType::kString ||
      column.row_count < kMinSummarizedRowCount ||
      column.dictionary->row_count > column.row_count / 2) {
    return std::nullopt;
  }
  return build_dictionary<std::string_view>(column, get_small_entry_limit(column));
}

// Integers stay plain unless their first row group is too wide for the 32-bit kernels.
bool has_wide_integers(const Vector& flat) {
  if (flat.range && get_span(*flat.range) <= UINT32_MAX) return false;
  std::vector<int64_t> buffer;
  const auto values =
      get_non_null_values(flat, 0, std::min(flat.row_count, kRowGroupRowCount), buffer);
  std::string bytes;
  if (!values.empty()) encode_integers(values, bytes);
  return bytes.size() * 8 > values.size() * kMaxNarrowBitWidth;
}

void sort_integer_entries(Dictionary& dictionary) {
  const int64_t* entries = dictionary.entries.get_values<int64_t>();
  std::vector<uint32_t> order(dictionary.entries.row_count);
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(order, {}, [entries](uint32_t code) { return entries[code]; });
  std::vector<uint32_t> ranks(order.size());
  for (uint32_t rank = 0; rank < order.size(); ++rank) ranks[order[rank]] = rank;
  for (int64_t& code :
       std::span(dictionary.codes.get_values<int64_t>(), dictionary.codes.row_count))
    code = ranks[code];
  dictionary.entries = select_rows(dictionary.entries, order);
}

// See ColumnOptions::is_grouping_key. The order of the entries keeps runs of ascending keys.
std::optional<Dictionary> try_build_key_dictionary(const Vector& flat) {
  const uint32_t max_entry_count = flat.row_count / 2;
  if (flat.row_count < kMinKeyDictionaryRowCount ||
      has_selective_bounds<int64_t>(flat, kRowGroupRowCount) ||
      has_too_many_values<int64_t>(flat, max_entry_count)) {
    return std::nullopt;
  }
  std::optional<Dictionary> dictionary = build_dictionary<int64_t>(flat, max_entry_count);
  if (!dictionary) return std::nullopt;
  sort_integer_entries(*dictionary);
  dictionary->packs_codes = true;
  return dictionary;
}

std::optional<Dictionary> choose_dictionary(const Vector& source, const Vector& flat,
                                            ColumnOptions options) {
  const bool is_lookup_column = options.is_lookup_column;
  if (flat.row_count < kMinSummarizedRowCount || flat.type_id == TypeId::kNumeric) {
    return std::nullopt;
  }
  switch (flat.physical_type) {
    case PhysicalType::kString:
      return try_build_dictionary<std::string_view>(source, flat, is_lookup_column);
    case PhysicalType::kInt128:
      return try_build_dictionary<Int128>(source, flat, is_lookup_column);
    case PhysicalType::kInt64:
      if (options.is_grouping_key && !is_lookup_column) {
        if (auto dictionary = try_build_key_dictionary(flat)) return dictionary;
      }
      return has_wide_integers(flat) ? try_build_dictionary<int64_t>(source, flat, is_lookup_column)
                                     : std::nullopt;
    default:
      return std::nullopt;
  }
}

// Estimates the rows that a lookup examines, from the bounds of each block of 64 rows.
bool needs_index(const Vector& flat) {
  if (flat.row_count < kMinIndexedRowCount) return false;
  if (flat.physical_type != PhysicalType::kInt64 || flat.type_id == TypeId::kNumeric) return true;
  std::vector<int64_t> buffer;
  IntegerRange bounds = kEmptyRange;
  double weighted_span = 0;
  for (uint32_t row = 0; row < flat.row_count; row += 64) {
    const auto values = get_non_null_values(flat, row, std::min(row + 64, flat.row_count), buffer);
    if (values.empty()) continue;
    const IntegerRange block_bounds = compute_bounds(values);
    weighted_span += static_cast<double>(get_span(block_bounds)) * 64;
    bounds = unite_ranges(bounds, block_bounds);
  }
  return weighted_span * get_bit_width(get_span(bounds)) >
         kMaxExaminedBitCount * static_cast<double>(get_span(bounds));
}

Vector build_index(const Vector& flat) {
  std::vector<int64_t> entries = KeyIndexLayout(flat.row_count).get_first_entries(flat);
  for (uint32_t position = 0; position < flat.row_count; ++position) entries[position] |= position;
  hwy::VQSort(entries.data(), entries.size(), hwy::SortAscending());
  Vector index = make_flat_vector(TypeId::kInt64, flat.row_count);
  std::ranges::copy(entries, index.get_values<int64_t>());
  return index;
}

Vector narrow_numeric(Vector flat) {
  if (flat.type_id != TypeId::kNumeric || flat.physical_type != PhysicalType::kInt128) return flat;
  return convert_numeric(flat, PhysicalType::kInt64, flat.scale).value_or(flat);
}

void write_validity(const uint8_t* nulls, uint32_t row_count, std::string& output) {
  uint64_t words[kRowGroupWordCount];
  pack_flags(nulls, row_count, words);
  for (uint32_t word = 0; word < get_word_count(row_count); ++word) words[word] = ~words[word];
  if (row_count % 64 != 0) words[row_count / 64] &= (uint64_t{1} << row_count % 64) - 1;
  output.append(reinterpret_cast<const char*>(words), get_packed_byte_count(row_count, 1));
}

void write_display_scales(const Vector& flat, std::string& output) {
  int64_t scales[kRowGroupRowCount];
  std::copy_n(flat.display_scales.get(), flat.row_count, scales);
  for (uint32_t row = 0; flat.nulls && row < flat.row_count; ++row) {
    if (flat.nulls[row] != 0) scales[row] = flat.scale;
  }
  encode_integers_with_bounds({scales, flat.row_count}, output);
}

// Appends one column to `output`.
class ColumnWriter {
 public:
  ColumnWriter(bool has_checksums, std::string& output)
      : has_checksums_(has_checksums), data_(output) {}

  // With a `dictionary`, only the type and the size of `flat` are read, so it may have any layout.
  void write_column(const Vector& flat, const Dictionary* dictionary, const Vector* index) {
    const size_t begin_offset = data_.size();
    const Vector& stored = dictionary != nullptr ? dictionary->codes : flat;
    has_bounds_ = stored.physical_type == PhysicalType::kInt64 ||
                  (has_order_keys(flat.type_id, flat.physical_type) &&
                   flat.row_count >= kMinSummarizedRowCount);
    directory_.push_back(static_cast<char>(
        static_cast<uint8_t>(flat.physical_type) | (has_bounds_ ? kHasBoundsFlag : 0) |
        (flat.display_scales ? kHasDisplayScalesFlag : 0) |
        (dictionary != nullptr ? kHasDictionaryFlag : 0) | (index != nullptr ? kHasIndexFlag : 0)));
    if (flat.type_id == TypeId::kNumeric) directory_.push_back(static_cast<char>(flat.scale));
    if (dictionary != nullptr) {
      packs_codes_ = dictionary->packs_codes;
      write_varint(dictionary->entries.row_count, directory_);
      write_nested_column(dictionary->entries);
    }
    if (index != nullptr) write_nested_column(*index);
    visit_physical_type(stored.physical_type, [&]<typename T>() {
      std::vector<T> buffer;
      for (uint32_t row = 0; row < stored.row_count; row += kRowGroupRowCount) {
        const uint32_t row_count = std::min(kRowGroupRowCount, stored.row_count - row);
        write_chunk(flatten_vector(slice_rows(stored, row, row_count)), buffer);
      }
    });
    std::string header;
    write_varint(directory_.size(), header);
    if (has_checksums_) write_uint32(compute_checksum(directory_), header);
    data_.insert(begin_offset, header + directory_);
  }

 private:
  void write_nested_column(const Vector& flat) {
    const size_t begin_offset = data_.size();
    ColumnWriter(has_checksums_, data_).write_column(flat, nullptr, nullptr);
    write_varint(data_.size() - begin_offset, directory_);
  }

  template <typename T>
  void write_chunk(const Vector& flat, std::vector<T>& buffer) {
    const uint32_t row_count = flat.row_count;
    const std::span<const T> values = get_non_null_values(flat, 0, row_count, buffer);
    write_varint(row_count - values.size(), directory_);
    if (values.empty()) return;
    const size_t begin_offset = data_.size();
    if (values.size() < row_count) write_validity(flat.nulls.get(), row_count, data_);
    if (flat.display_scales) write_display_scales(flat, data_);
    if constexpr (std::is_same_v<T, int64_t>) {
      write_range((packs_codes_ ? encode_packed_integers : encode_integers)(values, data_),
                  directory_);
    } else {
      encode_values(values, data_);
      if (has_bounds_) write_range(compute_order_key_bounds(flat.type_id, values), directory_);
    }
    const std::string_view bytes = std::string_view(data_).substr(begin_offset);
    write_varint(bytes.size(), directory_);
    if (has_checksums_) write_uint32(compute_checksum(bytes), directory_);
  }

  const bool has_checksums_;
  bool has_bounds_ = false;
  bool packs_codes_ = false;
  std::string directory_;
  std::string& data_;
};

}  // namespace

void encode_column(const Vector& column, ColumnOptions options, std::string& output) {
  std::optional<Dictionary> dictionary = try_reuse_dictionary(column);
  if (dictionary && !options.is_lookup_column) {
    return ColumnWriter(options.has_checksums, output).write_column(column, &*dictionary, nullptr);
  }
  const Vector flat = narrow_numeric(flatten_vector(column));
  if (!dictionary) dictionary = choose_dictionary(column, flat, options);
  std::optional<Vector> index;
  if (options.is_lookup_column && needs_index(flat)) index = build_index(flat);
  ColumnWriter(options.has_checksums, output)
      .write_column(flat, dictionary ? &*dictionary : nullptr, index ? &*index : nullptr);
}

}  // namespace mpp
