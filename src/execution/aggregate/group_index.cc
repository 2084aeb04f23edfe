#include "execution/aggregate/group_index.h"

#include <algorithm>
#include <bit>
#include <numeric>

#include "common/error.h"

namespace mpp {
namespace {

constexpr uint32_t kNoGroup = ~uint32_t{0};
constexpr uint32_t kMaxGroupCount = uint32_t{1} << 30;

// An array of this many bits is always used. A larger one must be paid for by rows or groups.
constexpr uint32_t kSmallArrayBitCount = 14;
constexpr uint32_t kCachedArrayBitCount = 21;
constexpr uint32_t kMaxArrayBitCount = 30;
constexpr uint64_t kArraySlotsPerRow = 32;
constexpr uint64_t kArraySlotsPerGroup = 16;

constexpr uint32_t kPrefetchDistance = 24;

// Unrelated to hash_integer(), whose bits are equal for all keys of one node or partition.
constexpr uint64_t mix_bits(uint64_t bits) {
  bits *= 0x9E3779B97F4A7C15;
  return (bits ^ (bits >> 29)) * 0xBF58476D1CE4E5B9;
}

constexpr uint64_t combine_hash(uint64_t hash, uint64_t word) {
  return std::rotl(mix_bits(hash), 32) ^ word;
}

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
T* reserve_buffer(PooledVector<T>& buffer, size_t count) {
  if (buffer.size() < count) buffer.resize(count);
  return buffer.data();
}

}  // namespace

bool GroupIndex::Field::covers_range(IntegerRange range) const {
  if (bit_count == 64) return true;
  const uint64_t low = static_cast<uint64_t>(range.min) - base;
  const uint64_t high = static_cast<uint64_t>(range.max) - base;
  return low <= high && high <= get_mask();
}

GroupIndex::GroupIndex(size_t part_count) : fields_(part_count) {}

size_t GroupIndex::get_byte_count() const {
  return keys_.capacity() * sizeof(uint64_t) + group_of_key_.size() * sizeof(uint32_t) +
         entries_.size() * sizeof(Entry);
}

void GroupIndex::read_part(size_t part_index, uint32_t first_group,
                           std::span<int64_t> output) const {
  const Field field = fields_[part_index];
  const uint64_t* words = keys_.data() + size_t{first_group} * word_count_ + field.word_index;
  for (size_t index = 0; index < output.size(); ++index) {
    output[index] = static_cast<int64_t>(
        field.base + (words[index * word_count_] >> field.shift & field.get_mask()));
  }
}

// Returns whether the layout changed.
bool GroupIndex::widen_fields(std::span<const KeyPart> parts, uint32_t row_count) {
  const bool is_first_batch = group_count_ == 0;
  std::vector<Field> new_fields;
  for (size_t index = 0; index < parts.size(); ++index) {
    if (!is_first_batch && fields_[index].covers_range(parts[index].range)) continue;
    IntegerRange range = std::visit(
        [=](auto values) { return compute_part_range(values, row_count); }, parts[index].values);
    if (!is_first_batch && fields_[index].covers_range(range)) continue;

    if (new_fields.empty()) new_fields = fields_;
    Field& field = new_fields[index];
    const IntegerRange new_values = range;
    if (!is_first_batch) {
      PooledVector<int64_t> stored(group_count_);
      read_part(index, 0, stored);
      const IntegerRange old_range = compute_bounds(stored.data(), stored.size());
      range = {std::min(range.min, old_range.min), std::max(range.max, old_range.max)};
    }
    const uint64_t span = static_cast<uint64_t>(range.max) - static_cast<uint64_t>(range.min);
    // A field is rebased at most once per width, which bounds the number of repackings.
    const auto required_bit_count = static_cast<uint32_t>(std::bit_width(span));
    const bool must_grow = field.was_rebased && required_bit_count <= field.bit_count;
    const uint32_t bit_count =
        std::min(std::max(required_bit_count, field.bit_count + (must_grow ? 1 : 0)), 64U);
    field.was_rebased = !is_first_batch && bit_count == field.bit_count;
    field.bit_count = bit_count;

    // The unused values go to the side on which the range grew.
    const uint64_t slack = field.get_mask() - span;
    const bool grew_down = new_values.min == range.min;
    const bool grew_up = new_values.max == range.max;
    uint64_t slack_below = !grew_down ? 0 : grew_up ? slack / 2 : slack;
    // Codes and most identifiers are not negative, and a run that wraps around covers no range.
    const uint64_t lowest = range.min >= 0 ? 0 : static_cast<uint64_t>(INT64_MIN);
    slack_below = std::min(slack_below, static_cast<uint64_t>(range.min) - lowest);
    field.base = static_cast<uint64_t>(range.min) - slack_below;
  }
  if (new_fields.empty()) return false;
  repack_keys(std::move(new_fields));
  return true;
}

void GroupIndex::repack_keys(std::vector<Field> new_fields) {
  std::vector<uint32_t> used_bit_counts{0};
  total_bit_count_ = 0;
  for (Field& field : new_fields) {
    const auto word = std::ranges::find_if(
        used_bit_counts, [&](uint32_t used) { return used + field.bit_count <= 64; });
    field.word_index = word - used_bit_counts.begin();
    if (word == used_bit_counts.end()) used_bit_counts.push_back(0);
    field.shift = field.bit_count == 0 ? 0 : used_bit_counts[field.word_index];
    used_bit_counts[field.word_index] += field.bit_count;
    total_bit_count_ += field.bit_count;
  }
  const size_t word_count = used_bit_counts.size();
  PooledVector<uint64_t> keys(group_count_ * word_count);
  PooledVector<int64_t> values(group_count_);
  for (size_t index = 0; index < fields_.size() && group_count_ != 0; ++index) {
    read_part(index, 0, values);
    const Field field = new_fields[index];
    for (size_t group = 0; group < group_count_; ++group) {
      keys[group * word_count + field.word_index] |=
          (static_cast<uint64_t>(values[group]) - field.base) << field.shift;
    }
  }
  keys_ = std::move(keys);
  fields_ = std::move(new_fields);
  word_count_ = word_count;
}

bool GroupIndex::should_use_array() const {
  if (total_bit_count_ > kMaxArrayBitCount) return false;
  const uint64_t slot_count = uint64_t{1} << total_bit_count_;
  return total_bit_count_ <= kSmallArrayBitCount ||
         slot_count <= kArraySlotsPerGroup * group_count_ ||
         (total_bit_count_ <= kCachedArrayBitCount &&
          slot_count <= kArraySlotsPerRow * input_row_count_);
}

size_t GroupIndex::get_home_slot(uint64_t fingerprint) const {
  return mix_bits(fingerprint) >> slot_shift_;
}

// Leaves room for `row_count` more groups.
void GroupIndex::rebuild_lookup_table(uint32_t row_count) {
  group_of_key_ = {};
  entries_ = {};
  group_of_key_.shrink_to_fit();
  entries_.shrink_to_fit();
  if (should_use_array()) {
    group_of_key_.assign(size_t{1} << total_bit_count_, kNoGroup);
    for (uint32_t group = 0; group < group_count_; ++group) group_of_key_[keys_[group]] = group;
    return;
  }
  const size_t capacity = std::bit_ceil(3 * (size_t{group_count_} + row_count));
  slot_shift_ = 64 - std::countr_zero(capacity);
  entries_.assign(capacity, {0, kNoGroup});
  const auto get_fingerprint = [&](size_t group) {
    const uint64_t* key = &keys_[group * word_count_];
    return std::accumulate(key + 1, key + word_count_, key[0], combine_hash);
  };
  for (uint32_t group = 0; group < group_count_; ++group) {
    if (group + kPrefetchDistance < group_count_) {
      __builtin_prefetch(&entries_[get_home_slot(get_fingerprint(group + kPrefetchDistance))]);
    }
    const uint64_t fingerprint = get_fingerprint(group);
    size_t slot = get_home_slot(fingerprint);
    while (entries_[slot].group != kNoGroup) slot = (slot + 1) & (capacity - 1);
    entries_[slot] = {fingerprint, group};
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
  uint32_t* keys = reserve_buffer(slots_, row_count);
  pack_word(parts, row_count, 0, keys);
  const bool is_single_group = are_all_equal(keys, row_count);
  if (is_single_group) row_count = 1;
  uint32_t* groups = groups_.data();
  uint32_t* table = group_of_key_.data();
  if (look_up_rows(table, keys, row_count, groups) != kNoGroup) return is_single_group;

  const auto is_unresolved = [=](size_t row) { return groups[row] == kNoGroup; };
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
    added_count += stored == kNoGroup ? 1 : 0;
  }
  first_rows_.resize(added_count);
  group_count_ += added_count;
  keys_.resize(group_count_);
  for (uint32_t index = 0; index < added_count; ++index) {
    keys_[old_group_count + index] = keys[first_rows[index]];
  }
  return is_single_group;
}

uint32_t GroupIndex::find_or_add_group(uint64_t fingerprint, uint32_t row, uint32_t row_count) {
  const auto has_key = [&](size_t group) {
    for (size_t word = 1; word < word_count_; ++word) {
      if (keys_[group * word_count_ + word] != words_[word * row_count + row]) return false;
    }
    return true;
  };
  for (size_t slot = slots_[row];; slot = (slot + 1) & (entries_.size() - 1)) {
    Entry& entry = entries_[slot];
    if (entry.group == kNoGroup) {
      for (size_t word = 0; word < word_count_; ++word) {
        keys_.push_back(words_[word * row_count + row]);
      }
      first_rows_.push_back(row);
      entry = {fingerprint, group_count_};
      return group_count_++;
    }
    // combine_hash() is a bijection of its first argument, so word 0 need not be compared.
    if (entry.fingerprint == fingerprint && has_key(entry.group)) return entry.group;
  }
}

bool GroupIndex::look_up_in_hash_table(std::span<const KeyPart> parts, uint32_t row_count) {
  uint64_t* words = reserve_buffer(words_, size_t{row_count} * word_count_);
  const uint64_t* fingerprints = words;
  pack_word(parts, row_count, 0, words);
  for (uint32_t word_index = 1; word_index < word_count_; ++word_index) {
    uint64_t* word = words + size_t{word_index} * row_count;
    uint64_t* hashes = reserve_buffer(hashes_, row_count);
    pack_word(parts, row_count, word_index, word);
    for_each_row(row_count,
                 [=](size_t row) { hashes[row] = combine_hash(fingerprints[row], word[row]); });
    fingerprints = hashes;
  }
  const bool is_single_group = word_count_ == 1 && are_all_equal(fingerprints, row_count);
  if (is_single_group) row_count = 1;

  // The slots past the last row are stale or 0, and are only prefetched.
  uint32_t* slots = reserve_buffer(slots_, row_count + kPrefetchDistance);
  for_each_row(row_count, [=, shift = slot_shift_](size_t row) {
    slots[row] = mix_bits(fingerprints[row]) >> shift;
  });
  // The first pass tries only the home slot and has no branches, so its cache misses overlap.
  const Entry* entries = entries_.data();
  uint32_t* groups = groups_.data();
  const size_t slot_mask = entries_.size() - 1;
  for (uint32_t row = 0; row < row_count; ++row) {
    __builtin_prefetch(&entries[slots[row + kPrefetchDistance] & slot_mask]);
    const Entry& entry = entries[slots[row]];
    groups[row] = entry.group | -static_cast<uint32_t>(entry.fingerprint != fingerprints[row]);
  }
  for (size_t word = 1; word < word_count_ && group_count_ != 0; ++word) {
    for (uint32_t row = 0; row < row_count; ++row) {
      const size_t group = groups[row] == kNoGroup ? 0 : groups[row];
      groups[row] |= -static_cast<uint32_t>(keys_[group * word_count_ + word] !=
                                            words[word * row_count + row]);
    }
  }
  const Mask is_unresolved =
      make_mask(row_count, [=](size_t row) { return groups[row] == kNoGroup; });
  collect_set_rows(is_unresolved.get(), row_count, unresolved_rows_);
  for (const uint32_t row : unresolved_rows_) {
    groups[row] = find_or_add_group(fingerprints[row], row, row_count);
  }
  return is_single_group;
}

GroupedRows GroupIndex::find_groups(std::span<const KeyPart> parts, uint32_t row_count) {
  if (uint64_t{group_count_} + row_count > kMaxGroupCount) {
    throw_error(sqlstate::kProgramLimitExceeded, "an aggregation has more than {} groups in memory",
                kMaxGroupCount);
  }
  input_row_count_ += row_count;
  const bool has_new_layout = widen_fields(parts, row_count);
  const bool is_hash_table_outgrown =
      group_of_key_.empty() &&
      (should_use_array() || 2 * (size_t{group_count_} + row_count) > entries_.size());
  if (has_new_layout || is_hash_table_outgrown) rebuild_lookup_table(row_count);

  first_rows_.clear();
  uint32_t* groups = reserve_buffer(groups_, row_count);
  const bool is_single_group = group_of_key_.empty() ? look_up_in_hash_table(parts, row_count)
                                                     : look_up_in_array(parts, row_count);
  if (is_single_group) {
    for_each_row(row_count, [=, group = groups[0]](size_t row) { groups[row] = group; });
  }
  return {groups, row_count, group_count_, first_rows_, is_single_group};
}

}  // namespace mpp
