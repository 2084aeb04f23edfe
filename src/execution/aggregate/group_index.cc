#include "execution/aggregate/group_index.h"

#include <hwy/contrib/sort/vqsort.h>

#include <algorithm>
#include <bit>
#include <numeric>
#include <utility>

#include "common/error.h"
#include "common/integer_range.h"
#include "common/prefetch.h"
#include "common/table_lookup.h"

namespace mpp {
namespace {

constexpr uint32_t kMaxGroupCount = uint32_t{1} << 30;

// An array of up to this many slots is always used. A larger one requires enough rows or groups per
// slot to justify initializing it.
constexpr uint64_t kSmallArraySize = 1 << 14;
constexpr uint64_t kCachedArraySize = 1 << 21;
constexpr uint32_t kMaxArrayBitCount = 30;
constexpr uint64_t kArraySlotsPerRow = 32;
constexpr uint64_t kArraySlotsPerGroup = 16;

constexpr uint32_t kBitmapSlotsPerArraySlot = 32;

// The cache, or the array that replaces it, fits the L2 cache together with the accumulators.
constexpr uint32_t kCacheBitCount = 13;
constexpr uint32_t kMaxCachedWordCount = 2;
constexpr uint32_t kMaxCachedArrayBitCount = 19;
// Where the width of a key does not matter, a growing field gets up to this many further bits.
constexpr uint32_t kSpareBitCount = 8;

// Sorting a key costs a fraction of inserting a new one into a table that exceeds the L2 cache, but
// more than finding an existing one, and it takes longer per key the more there are.
constexpr uint32_t kMinGroupCountToAppend = 1 << 11;
constexpr uint32_t kMinBitCountToAppend = 22;
constexpr uint64_t kMaxRowCountToStartAppending = 1 << 18;
// Appended keys are sorted when there are this many, and kAppendedKeysPerGroup per distinct one.
constexpr uint64_t kMinSortedKeyCount = 1 << 21;
constexpr uint64_t kAppendedKeysPerGroup = 3;
// Appending then continues with a group count in this range. Below it a hash table stays in the
// cache; above it one sort would take too long.
constexpr uint32_t kMinGroupCountToContinue = 1 << 18;
constexpr uint32_t kMaxGroupCountToContinue = 1 << 21;

// A field takes the declared range of its part if that costs few bits, which saves computing the
// true range of each batch.
constexpr uint32_t kFreeBitCount = 5;
// A wider field takes a whole word, and then never changes.
constexpr uint32_t kMaxSharedBitCount = 60;

// Unrelated to hash_integer(), whose bits are equal for all keys of one node or partition.
constexpr uint64_t mix_bits(uint64_t bits) {
  bits *= 0x9E3779B97F4A7C15;
  return (bits ^ (bits >> 29)) * 0xBF58476D1CE4E5B9;
}

constexpr uint64_t combine_hash(uint64_t hash, uint64_t word) {
  return mix_bits(std::rotl(hash, 32) ^ word);
}

uint32_t get_bit_count(IntegerRange range) { return std::bit_width(get_span(range)); }

template <typename Values>
MPP_VECTORIZED IntegerRange compute_part_range(Values values, size_t row_count) noexcept {
  auto min = values[0];
  auto max = values[0];
  for (size_t row = 0; row < row_count; ++row) {
    const auto value = values[row];
    min = std::min(min, value);
    max = std::max(max, value);
  }
  return {min, max};
}

template <typename Word>
bool are_all_equal(const Word* words, uint32_t count) {
  return words[0] == words[count - 1] && words[0] == words[count / 2] &&
         sum_rows<Word>(count, [=, first = words[0]](size_t row) { return words[row] != first; }) ==
             0;
}

template <typename T>
T* reserve_buffer(UninitializedVector<T>& buffer, size_t count) {
  if (buffer.size() < count) buffer.resize(count);
  return buffer.data();
}

// Adds `count` uninitialized elements, and returns the first.
template <typename Word>
Word* extend_keys(UninitializedVector<Word>& keys, size_t count) {
  const size_t size = keys.size() + count;
  if (size > keys.capacity()) {
    // Copying exceeds the cache, so the capacity grows faster than that of resize().
    UninitializedVector<Word> larger;
    larger.reserve(std::max(size * 3 / 2, std::min(4 * size, kMinSortedKeyCount * 9 / 8)));
    larger.resize(keys.size());
    std::ranges::copy(keys, larger.begin());
    keys = std::move(larger);
  }
  keys.resize(size);
  return keys.data() + size - count;
}

template <typename From, typename To>
void copy_keys(const UninitializedVector<From>& keys, To* output) {
  for_each_row(keys.size(),
               [=, input = keys.data()](size_t index) { output[index] = input[index]; });
}

// Sorts `keys`, which must not be empty, and writes the distinct ones to `output`, which may be
// `keys`. Returns their count.
template <typename Word>
uint32_t sort_distinct_keys(std::span<Word> keys, uint64_t* output) {
  hwy::VQSort(keys.data(), keys.size(), hwy::SortAscending());
  uint32_t count = 0;
  Word previous = ~keys[0];
  for (const Word key : keys) {
    output[count] = key;
    count += key != std::exchange(previous, key) ? 1 : 0;
  }
  return count;
}

}  // namespace

bool GroupIndex::Field::covers_range(IntegerRange range) const {
  if (bit_count == 64) return true;
  const uint64_t low = static_cast<uint64_t>(range.min) - base;
  const uint64_t high = static_cast<uint64_t>(range.max) - base;
  return low <= high && high <= get_mask();
}

void GroupIndex::Field::resize(IntegerRange range, IntegerRange new_values,
                               uint32_t spare_bit_count) {
  // A field is rebased at most once per width, which bounds the number of repackings.
  const uint32_t min_bit_count = std::min(bit_count + (was_rebased ? 1 : 0), 64U);
  const uint32_t old_bit_count =
      std::exchange(bit_count, std::max(get_bit_count(range), min_bit_count));
  bit_count = std::max(bit_count, std::min(bit_count + spare_bit_count, kMaxSharedBitCount));
  if (bit_count > kMaxSharedBitCount) bit_count = 64;
  was_rebased = bit_count == old_bit_count && bit_count != 0;

  // The unused values go to the side on which the range grew.
  const auto min = static_cast<uint64_t>(range.min);
  const uint64_t slack = get_mask() - (static_cast<uint64_t>(range.max) - min);
  const bool grew_down = new_values.min == range.min;
  const bool grew_up = new_values.max == range.max;
  const uint64_t slack_below = !grew_down ? 0 : grew_up ? slack / 2 : slack;
  // Codes and most identifiers are not negative, and no value is below INT64_MIN.
  const uint64_t lowest = range.min >= 0 ? 0 : static_cast<uint64_t>(INT64_MIN);
  base = min - std::min(slack_below, min - lowest);
}

GroupIndex::GroupIndex(size_t part_count, bool reports_groups)
    : fields_(part_count), reports_groups_(reports_groups) {}

size_t GroupIndex::get_byte_count() const {
  return (keys_.capacity() + key_bitmap_.size() + cache_.size()) * sizeof(uint64_t) +
         (group_of_key_.size() + appended_keys_.capacity()) * sizeof(uint32_t) +
         hash_table_.get_byte_count();
}

void GroupIndex::read_part(size_t part_index, uint32_t first_group,
                           std::span<int64_t> output) const {
  const Field field = fields_[part_index];
  const uint64_t* keys = keys_.data() + size_t{first_group} * word_count_;
  const auto read_values = [&](auto stride) {
    for_each_row(output.size(), [=](size_t index) {
      output[index] = static_cast<int64_t>(field.read_value(keys + index * stride));
    });
  };
  // With a constant stride, the loop loads whole vectors.
  word_count_ == 1 ? read_values(std::integral_constant<size_t, 1>())
                   : read_values(size_t{word_count_});
}

IntegerRange GroupIndex::get_stored_range(size_t part_index) const {
  // The field's own bounds cost no pass over the keys, and keep its base when values ascend.
  const Field& field = fields_[part_index];
  const IntegerRange bounds{static_cast<int64_t>(field.base),
                            static_cast<int64_t>(field.base + field.get_mask())};
  if (group_count_ > kSmallArraySize && bounds.min <= bounds.max) return bounds;
  PooledVector<int64_t> stored(group_count_);
  read_part(part_index, 0, stored);
  return compute_bounds(stored.data(), stored.size());
}

// Returns whether the layout changed.
bool GroupIndex::widen_fields(std::span<const KeyPart> parts, uint32_t row_count) {
  const bool is_first_batch = group_count_ == 0;
  std::vector<Field> new_fields;
  for (size_t index = 0; index < parts.size(); ++index) {
    const auto is_covered = [&](IntegerRange range) {
      return !is_first_batch && fields_[index].covers_range(range);
    };
    IntegerRange new_values = parts[index].range;
    if (is_covered(new_values)) continue;
    const uint32_t declared_bit_count = get_bit_count(new_values);
    if (declared_bit_count > kFreeBitCount && (!trusts_ranges_ || declared_bit_count == 64)) {
      const IntegerRange tight = std::visit(
          [=](auto values) { return compute_part_range(values, row_count); }, parts[index].values);
      if (get_bit_count(new_values) > get_bit_count(tight)) new_values = tight;
      if (is_covered(new_values)) continue;
    }
    IntegerRange range = new_values;
    if (!is_first_batch) {
      widen_appended_keys();
      const IntegerRange old_range = get_stored_range(index);
      range = unite_ranges(range, old_range);
    }
    if (new_fields.empty()) new_fields = fields_;
    const bool is_width_free =
        is_caching() || (lookup_ == Lookup::kHashTable && total_bit_count_ > 32);
    const uint32_t unused_bit_count = 64 * word_count_ - total_bit_count_;
    new_fields[index].resize(range, new_values,
                             is_width_free ? std::min(kSpareBitCount, unused_bit_count / 3) : 0);
  }
  if (new_fields.empty()) return false;
  repack_keys(std::move(new_fields));
  return true;
}

void GroupIndex::repack_keys(std::vector<Field> new_fields) {
  std::vector<uint32_t> used_bit_counts{0};
  uint32_t total_bit_count = 0;
  for (Field& field : new_fields) {
    const auto word = std::ranges::find_if(
        used_bit_counts, [&](uint32_t used) { return used + field.bit_count <= 64; });
    field.word_index = word - used_bit_counts.begin();
    if (word == used_bit_counts.end()) used_bit_counts.push_back(0);
    field.shift = field.bit_count == 0 ? 0 : used_bit_counts[field.word_index];
    used_bit_counts[field.word_index] += field.bit_count;
    total_bit_count += field.bit_count;
  }
  const size_t word_count = used_bit_counts.size();
  if (word_count > 1 && is_appending()) stop_appending();
  const auto keeps_bits = [](const Field& before, const Field& after) {
    return before.base == after.base &&
           (before.bit_count == 0 ||
            (before.word_index == after.word_index && before.shift == after.shift));
  };
  if (word_count != word_count_ || !std::ranges::equal(fields_, new_fields, keeps_bits)) {
    UninitializedVector<uint64_t> keys(group_count_ * word_count, 0);
    for (size_t index = 0; index < fields_.size(); ++index) {
      if (new_fields[index].bit_count == 0) continue;
      const auto move_field = [&](auto old_stride, auto new_stride) {
        for_each_row(group_count_, [=, from = fields_[index], to = new_fields[index],
                                    input = keys_.data(), output = keys.data()](size_t group) {
          const uint64_t value = from.read_value(input + group * old_stride);
          output[group * new_stride + to.word_index] |= (value - to.base) << to.shift;
        });
      };
      constexpr std::integral_constant<size_t, 1> kOneWord;
      word_count == 1 && word_count_ == 1 ? move_field(kOneWord, kOneWord)
                                          : move_field(size_t{word_count_}, word_count);
    }
    keys_ = std::move(keys);
  }
  fields_ = std::move(new_fields);
  word_count_ = word_count;
  total_bit_count_ = total_bit_count;
}

GroupIndex::Lookup GroupIndex::choose_lookup() const {
  if (are_repeated_groups_allowed_) {
    if (is_array_allowed_ && total_bit_count_ <= kMaxCachedArrayBitCount) return Lookup::kArray;
    if (word_count_ <= kMaxCachedWordCount) return Lookup::kCache;
  }
  if (total_bit_count_ > kMaxArrayBitCount) return Lookup::kHashTable;
  const uint64_t size =
      (uint64_t{1} << total_bit_count_) / (reports_groups_ ? 1 : kBitmapSlotsPerArraySlot);
  const bool is_affordable =
      size <= kSmallArraySize || size <= kArraySlotsPerGroup * group_count_ ||
      size <= std::min(kCachedArraySize, kArraySlotsPerRow * input_row_count_);
  if (!is_affordable) return Lookup::kHashTable;
  // In a small bitmap, each update would wait for the previous one.
  return reports_groups_ || (uint64_t{1} << total_bit_count_) <= kSmallArraySize ? Lookup::kArray
                                                                                 : Lookup::kBitmap;
}

void GroupIndex::release_lookup_table() {
  group_of_key_ = PooledVector<uint32_t>();
  key_bitmap_ = PooledVector<uint64_t>();
  hash_table_ = {};
  cache_ = PooledVector<uint64_t>();
}

// Reserves capacity for `row_count` more groups.
void GroupIndex::rebuild_lookup_table(uint32_t row_count) {
  release_lookup_table();
  lookup_ = choose_lookup();
  row_count =
      std::max(row_count, expected_group_count_ - std::min(expected_group_count_, group_count_));
  if (lookup_ == Lookup::kArray) {
    group_of_key_.assign(size_t{1} << total_bit_count_, kNoId);
    for (uint32_t group = 0; group < group_count_; ++group) group_of_key_[keys_[group]] = group;
  } else if (lookup_ == Lookup::kBitmap) {
    key_bitmap_.resize((size_t{1} << total_bit_count_) / 64);
    for (const uint64_t key : keys_) key_bitmap_[key / 64] |= uint64_t{1} << key % 64;
  } else if (lookup_ == Lookup::kCache) {
    cache_.resize((word_count_ + 1) << kCacheBitCount);
  } else if (word_count_ == 1) {
    hash_table_.rebuild(group_count_, row_count, [keys = keys_.data()](size_t group) {
      return combine_hash(0, keys[group]);
    });
  } else {
    hash_table_.rebuild(group_count_, row_count, [this](size_t group) {
      const uint64_t* key = &keys_[group * word_count_];
      return std::accumulate(key, key + word_count_, uint64_t{0}, combine_hash);
    });
  }
}

template <typename Word>
void GroupIndex::pack_word(std::span<const KeyPart> parts, uint32_t row_count, uint32_t word_index,
                           Word* output) const {
  bool is_initialized = false;
  for (size_t index = 0; index < parts.size(); ++index) {
    const Field& field = fields_[index];
    if (field.word_index != word_index || field.bit_count == 0) continue;
    std::visit(
        [&](auto values) {
          const auto encode = [values, base = static_cast<Word>(field.base),
                               shift = field.shift](size_t row) -> Word {
            return (static_cast<Word>(values[row]) - base) << shift;
          };
          if (is_initialized) {
            for_each_row(row_count, [=](size_t row) { output[row] |= encode(row); });
          } else {
            for_each_row(row_count, [=](size_t row) { output[row] = encode(row); });
          }
        },
        parts[index].values);
    is_initialized = true;
  }
  if (!is_initialized) std::fill_n(output, row_count, 0);
}

// This and look_up_in_hash_table() return true if all rows are in one group, and then set only
// groups_[0].
bool GroupIndex::look_up_in_array(std::span<const KeyPart> parts, uint32_t row_count) {
  uint32_t* keys = reserve_buffer(narrow_keys_, row_count);
  pack_word(parts, row_count, 0, keys);
  const bool is_single_group = are_all_equal(keys, row_count);
  if (is_single_group) row_count = 1;
  uint32_t* groups = groups_.data();
  uint32_t* table = group_of_key_.data();
  if (look_up_rows(group_of_key_, keys, row_count, groups) != kNoId) return is_single_group;

  const auto is_unresolved = [=](size_t row) { return groups[row] == kNoId; };
  collect_set_rows(make_mask(row_count, is_unresolved).get(), row_count, unresolved_rows_);
  // Branch-free, because a key's first row is not predictable among its repetitions.
  first_rows_.resize(unresolved_rows_.size());
  uint32_t* first_rows = first_rows_.data();
  const uint32_t old_group_count = group_count_;
  uint32_t added_count = 0;
  for (const uint32_t row : unresolved_rows_) {
    const uint32_t stored = table[keys[row]];
    groups[row] = table[keys[row]] = std::min(stored, old_group_count + added_count);
    first_rows[added_count] = row;
    added_count += stored == kNoId ? 1 : 0;
  }
  store_narrow_keys(keys, added_count);
  return is_single_group;
}

void GroupIndex::look_up_in_bitmap(std::span<const KeyPart> parts, uint32_t row_count) {
  uint32_t* keys = reserve_buffer(narrow_keys_, row_count);
  pack_word(parts, row_count, 0, keys);
  // A store whose address depended on the bitmap would make the next row wait for this one.
  const Mask is_first = allocate_array<uint8_t>(row_count);
  uint8_t* flags = is_first.get();
  uint64_t* bitmap = key_bitmap_.data();
  const auto locate = [=](size_t row) { return bitmap + keys[row] / 64; };
  visit_with_prefetch(0, row_count, key_bitmap_.size() * sizeof(uint64_t), locate, [=](size_t row) {
    const uint32_t shift = keys[row] % 64;
    const uint64_t word = std::exchange(*locate(row), *locate(row) | uint64_t{1} << shift);
    flags[row] = ~word >> shift & 1;
  });
  collect_set_rows(flags, row_count, first_rows_);
  store_narrow_keys(keys, first_rows_.size());
}

// Adds the groups of the first `added_count` elements of first_rows_.
void GroupIndex::store_narrow_keys(const uint32_t* keys, uint32_t added_count) {
  first_rows_.resize(added_count);
  keys_.resize(group_count_ + added_count);
  uint64_t* output = keys_.data() + group_count_;
  for (const uint32_t row : first_rows_) *output++ = keys[row];
  group_count_ += added_count;
}

// Resolves unresolved_rows_ one at a time. kWordCount is word_count_, or 0 for any.
template <size_t kWordCount>
void GroupIndex::add_hashed_groups(uint32_t row_count) {
  const size_t word_count = kWordCount != 0 ? kWordCount : word_count_;
  const uint32_t old_group_count = group_count_;
  keys_.resize((old_group_count + unresolved_rows_.size()) * word_count);
  first_rows_.resize(unresolved_rows_.size());
  uint64_t* keys = keys_.data();
  const uint64_t* words = words_.data();
  const uint64_t* hashes = hashes_.data();
  uint32_t* groups = groups_.data();
  uint32_t* first_rows = first_rows_.data();
  uint32_t new_group = old_group_count;
  for (const uint32_t row : unresolved_rows_) {
    uint64_t* new_key = keys + new_group * word_count;
    for (size_t word = 0; word < word_count; ++word) new_key[word] = words[word * row_count + row];
    groups[row] = hash_table_.find_or_insert(hashes[row], new_group, [&](size_t group) {
      uint64_t differences = 0;
      for (size_t word = 0; word < word_count; ++word) {
        differences |= keys[group * word_count + word] ^ words[word * row_count + row];
      }
      return differences == 0;
    });
    first_rows[new_group - old_group_count] = row;
    new_group += groups[row] == new_group ? 1 : 0;
  }
  group_count_ = new_group;
  keys_.resize(group_count_ * word_count);
  first_rows_.resize(group_count_ - old_group_count);
}

// Removes from unresolved_rows_, and returns, the rows that have the key of their predecessor. In
// clustered input, add_hashed_groups() could not predict whether a row is new.
std::vector<uint32_t> GroupIndex::remove_repeated_rows(uint8_t* is_unresolved, uint32_t row_count) {
  std::vector<uint32_t> repeated_rows;
  if (unresolved_rows_.size() <= row_count / 8) return repeated_rows;
  const Mask is_repeated = make_mask(row_count, [=](size_t row) { return is_unresolved[row]; });
  uint8_t* flags = is_repeated.get();
  flags[0] = 0;
  for (size_t word_index = 0; word_index < word_count_; ++word_index) {
    for_each_row(row_count - 1, [=, word = words_.data() + word_index * row_count](size_t row) {
      flags[row + 1] &= word[row] == word[row + 1];
    });
  }
  collect_set_rows(flags, row_count, repeated_rows);
  if (repeated_rows.empty()) return repeated_rows;
  for_each_row(row_count, [=](size_t row) { is_unresolved[row] ^= flags[row]; });
  collect_set_rows(is_unresolved, row_count, unresolved_rows_);
  return repeated_rows;
}

// Fills words_ and hashes_.
void GroupIndex::pack_and_hash_keys(std::span<const KeyPart> parts, uint32_t row_count) {
  uint64_t* words = reserve_buffer(words_, size_t{row_count} * word_count_);
  uint64_t* hashes = reserve_buffer(hashes_, row_count);
  for (uint32_t word_index = 0; word_index < word_count_; ++word_index) {
    uint64_t* word = words + size_t{word_index} * row_count;
    pack_word(parts, row_count, word_index, word);
    if (word_index == 0) {
      for_each_row(row_count, [=](size_t row) { hashes[row] = combine_hash(0, word[row]); });
    } else {
      for_each_row(row_count,
                   [=](size_t row) { hashes[row] = combine_hash(hashes[row], word[row]); });
    }
  }
}

// No load depends on an earlier row, unless that has the same slot, and there is no branch.
template <size_t kWordCount>
void GroupIndex::look_up_in_cache(std::span<const KeyPart> parts, uint32_t row_count) {
  pack_and_hash_keys(parts, row_count);
  first_rows_.resize(row_count);
  const uint64_t* words = words_.data();
  const uint64_t* hashes = hashes_.data();
  uint64_t* cache = cache_.data();
  uint32_t* groups = groups_.data();
  uint32_t* first_rows = first_rows_.data();
  const uint64_t first_number = group_count_ + 1;
  uint64_t added_count = 0;
  for (size_t row = 0; row < row_count; ++row) {
    uint64_t* slot = cache + (hashes[row] >> (64 - kCacheBitCount)) * (kWordCount + 1);
    uint64_t differences = slot[kWordCount] == 0 ? 1 : 0;
    for (size_t word = 0; word < kWordCount; ++word) {
      differences |=
          std::exchange(slot[word], words[word * row_count + row]) ^ words[word * row_count + row];
    }
    const uint64_t is_new = differences != 0 ? 1 : 0;
    slot[kWordCount] ^= (slot[kWordCount] ^ (first_number + added_count)) & -is_new;
    groups[row] = slot[kWordCount] - 1;
    first_rows[added_count] = row;
    added_count += is_new;
  }
  first_rows_.resize(added_count);
  keys_.resize((group_count_ + added_count) * kWordCount);
  uint64_t* output = keys_.data() + group_count_ * kWordCount;
  for (const uint32_t row : first_rows_) {
    for (size_t word = 0; word < kWordCount; ++word) *output++ = words[word * row_count + row];
  }
  group_count_ += added_count;
}

bool GroupIndex::look_up_in_hash_table(std::span<const KeyPart> parts, uint32_t row_count) {
  pack_and_hash_keys(parts, row_count);
  const uint64_t* words = words_.data();
  const uint64_t* hashes = hashes_.data();
  const bool is_single_group = word_count_ == 1 && are_all_equal(words, row_count);
  if (is_single_group) row_count = 1;

  // These passes have no data-dependent branches, so their cache misses overlap.
  uint32_t* groups = groups_.data();
  hash_table_.guess_ids(hashes, row_count, groups);
  for (size_t word = 0; word < word_count_ && group_count_ != 0; ++word) {
    const uint64_t* stored = keys_.data() + word;
    const uint64_t* expected = words + word * row_count;
    const size_t stride = word_count_;
    const uint32_t last_group = group_count_ - 1;
    const auto locate = [=](size_t row) {
      return stored + std::min(groups[row], last_group) * stride;
    };
    visit_with_prefetch(
        0, row_count, word == 0 ? keys_.size() * sizeof(uint64_t) : 0, locate,
        [=](size_t row) { groups[row] |= -static_cast<uint32_t>(*locate(row) != expected[row]); });
  }
  const Mask is_unresolved = make_mask(row_count, [=](size_t row) { return groups[row] == kNoId; });
  collect_set_rows(is_unresolved.get(), row_count, unresolved_rows_);
  const std::vector<uint32_t> repeated_rows = remove_repeated_rows(is_unresolved.get(), row_count);
  if (word_count_ == 1) {
    add_hashed_groups<1>(row_count);
  } else if (word_count_ == 2) {
    add_hashed_groups<2>(row_count);
  } else if (word_count_ == 3) {
    add_hashed_groups<3>(row_count);
  } else {
    add_hashed_groups<0>(row_count);
  }
  for (const uint32_t row : repeated_rows) groups[row] = groups[row - 1];
  return is_single_group;
}

void GroupIndex::remove_duplicates() {
  if (!std::exchange(has_appended_keys_, false)) return;
  if (total_bit_count_ > 32) {
    group_count_ = sort_distinct_keys(std::span(keys_), keys_.data());
  } else {
    UninitializedVector<uint32_t> narrow_keys = std::exchange(appended_keys_, {});
    copy_keys(keys_, extend_keys(narrow_keys, keys_.size()));
    keys_.clear();
    keys_.resize(group_count_);
    group_count_ = sort_distinct_keys(std::span(narrow_keys), keys_.data());
  }
  keys_.resize(distinct_group_count_ = group_count_);
}

void GroupIndex::widen_appended_keys() {
  if (appended_keys_.empty()) return;
  copy_keys(appended_keys_, extend_keys(keys_, appended_keys_.size()));
  appended_keys_.clear();
}

void GroupIndex::stop_appending() {
  remove_duplicates();
  keys_.shrink_to_fit();
  lookup_ = Lookup::kNone;
}

// Starts appending at most once, after the first groups have shown that few keys repeat.
void GroupIndex::update_appending() {
  if (is_appending()) {
    if (group_count_ < std::max(kMinSortedKeyCount, kAppendedKeysPerGroup * distinct_group_count_))
      return;
    remove_duplicates();
    if (group_count_ < kMinGroupCountToContinue || group_count_ > kMaxGroupCountToContinue ||
        choose_lookup() != Lookup::kHashTable) {
      stop_appending();
    }
  } else if (are_duplicates_allowed_ && group_count_ >= kMinGroupCountToAppend &&
             total_bit_count_ >= kMinBitCountToAppend) {
    are_duplicates_allowed_ = false;
    if (word_count_ == 1 &&
        input_row_count_ <= std::min(kMaxRowCountToStartAppending, 2 * uint64_t{group_count_})) {
      release_lookup_table();
      lookup_ = Lookup::kAppend;
    }
  }
}

void GroupIndex::append_keys(std::span<const KeyPart> parts, uint32_t row_count) {
  if (total_bit_count_ <= 32) {
    pack_word(parts, row_count, 0, extend_keys(appended_keys_, row_count));
  } else {
    pack_word(parts, row_count, 0, extend_keys(keys_, row_count));
  }
  group_count_ += row_count;
  has_appended_keys_ = true;
}

GroupedRows GroupIndex::find_groups(std::span<const KeyPart> parts, uint32_t row_count) {
  if (uint64_t{group_count_} + row_count > kMaxGroupCount) {
    throw_error(sqlstate::kProgramLimitExceeded, "an aggregation has more than {} groups in memory",
                kMaxGroupCount);
  }
  input_row_count_ += row_count;
  const bool has_new_layout = widen_fields(parts, row_count);
  first_rows_.clear();
  if (is_appending()) {
    append_keys(parts, row_count);
    update_appending();
    return {nullptr, row_count, group_count_};
  }
  if (has_new_layout || lookup_ != choose_lookup() ||
      (lookup_ == Lookup::kHashTable && !hash_table_.has_capacity(group_count_ + row_count))) {
    rebuild_lookup_table(row_count);
  }
  if (lookup_ == Lookup::kBitmap) {
    look_up_in_bitmap(parts, row_count);
    update_appending();
    return {nullptr, row_count, group_count_, first_rows_};
  }
  uint32_t* groups = reserve_buffer(groups_, row_count);
  if (is_caching()) {
    word_count_ == 1 ? look_up_in_cache<1>(parts, row_count)
                     : look_up_in_cache<kMaxCachedWordCount>(parts, row_count);
    return {groups, row_count, group_count_, first_rows_};
  }
  const bool is_single_group = lookup_ == Lookup::kHashTable
                                   ? look_up_in_hash_table(parts, row_count)
                                   : look_up_in_array(parts, row_count);
  if (is_single_group) {
    for_each_row(row_count, [=, group = groups[0]](size_t row) { groups[row] = group; });
  }
  update_appending();
  return {groups, row_count, group_count_, first_rows_, is_single_group};
}

}  // namespace mpp
