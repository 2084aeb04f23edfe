#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <variant>
#include <vector>

#include "common/uninitialized_vector.h"
#include "execution/containers/id_table.h"
#include "execution/expression/vector_operations.h"

namespace mpp {

template <typename T>
struct IndirectValues {
  const T* values;
  const uint32_t* codes;
  T operator[](size_t row) const { return values[codes[row]]; }
};

// One integer component of the keys of a batch.
struct KeyPart {
  std::variant<RepeatedValue<int64_t>, const int64_t*, const uint32_t*, const uint8_t*,
               IndirectValues<int64_t>>
      values;
  // Bounds of the values. They need not be tight.
  IntegerRange range;
};

// The groups of the rows of one batch.
struct GroupedRows {
  const uint32_t* groups = nullptr;
  uint32_t row_count = 0;
  // The number of groups in the whole table, including those that this batch added.
  uint32_t group_count = 0;
  // The first row of each added group, in group order.
  std::span<const uint32_t> first_rows;
  // If set, all rows are in groups[0].
  bool is_single_group = false;
};

// Numbers distinct tuples of integers from 0, in order of appearance.
//
// Each part is stored as its offset from a base, in as many bits as the values seen so far need,
// and the parts are packed into 64-bit words. A narrow key indexes an array; a wider one is hashed.
// A value outside its field widens the field, which repacks all keys but renumbers no group.
class GroupIndex {
 public:
  // Unless `reports_groups` is set, find_groups() sets only the counts and `first_rows`, and a key
  // of moderate width needs only one bit.
  GroupIndex(size_t part_count, bool reports_groups);

  // Chooses and sizes the lookup table for about this input, and takes the declared ranges of its
  // parts as tight. Precondition: there are no groups.
  void expect_input(uint64_t row_count, uint32_t group_count) {
    trusts_ranges_ = true;
    input_row_count_ = row_count;
    expected_group_count_ = group_count;
  }
  // Lets find_groups() append keys without looking them up while that is likely to be cheaper,
  // which requires mostly distinct keys of one word. Appended keys count as groups until
  // remove_duplicates(), which sorts and so renumbers all groups. Precondition: !reports_groups.
  void allow_duplicates() { are_duplicates_allowed_ = true; }
  void remove_duplicates();
  // Returns whether find_groups() is appending keys without looking them up.
  [[nodiscard]] bool is_appending() const { return lookup_ == Lookup::kAppend; }
  // Replaces the hash table by a cache of recent keys. A key that is not in it gets a new group,
  // even if it has one. With `starts_with_cache`, no array is tried.
  // Precondition: there are no groups.
  void allow_repeated_groups(bool starts_with_cache) {
    are_repeated_groups_allowed_ = true;
    is_array_allowed_ = !starts_with_cache;
  }
  [[nodiscard]] bool is_caching() const { return lookup_ == Lookup::kCache; }
  // The result is valid until the next call. Precondition: `row_count` > 0.
  GroupedRows find_groups(std::span<const KeyPart> parts, uint32_t row_count);

  [[nodiscard]] uint32_t get_group_count() const { return group_count_; }
  // Writes one part of the keys of the groups that start at `first_group`.
  void read_part(size_t part_index, uint32_t first_group, std::span<int64_t> output) const;
  // Returns true only if that part is 0 in all groups. It does not read them, so it may also return
  // false in that case.
  [[nodiscard]] bool is_part_zero(size_t part_index) const {
    return fields_[part_index].bit_count == 0 && fields_[part_index].base == 0;
  }
  [[nodiscard]] size_t get_byte_count() const;

 private:
  // Holds the values from `base` to `base` + get_mask(), modulo 2^64.
  struct Field {
    uint64_t base = 0;
    uint32_t bit_count = 0;
    uint32_t word_index = 0;
    uint32_t shift = 0;
    // The last change moved `base` and kept `bit_count`.
    bool was_rebased = false;

    [[nodiscard]] uint64_t get_mask() const {
      return bit_count == 0 ? 0 : ~uint64_t{0} >> (64 - bit_count);
    }
    [[nodiscard]] uint64_t read_value(const uint64_t* key) const {
      return base + (key[word_index] >> shift & get_mask());
    }
    [[nodiscard]] bool covers_range(IntegerRange range) const;
    // Makes the field cover `range`, which is `new_values` extended by the stored values.
    void resize(IntegerRange range, IntegerRange new_values, uint32_t spare_bit_count);
  };

  enum class Lookup : uint8_t { kNone, kArray, kBitmap, kHashTable, kAppend, kCache };

  [[nodiscard]] IntegerRange get_stored_range(size_t part_index) const;
  bool widen_fields(std::span<const KeyPart> parts, uint32_t row_count);
  void repack_keys(std::vector<Field> new_fields);
  [[nodiscard]] Lookup choose_lookup() const;
  void release_lookup_table();
  void rebuild_lookup_table(uint32_t row_count);
  template <typename Word>
  void pack_word(std::span<const KeyPart> parts, uint32_t row_count, uint32_t word_index,
                 Word* output) const;
  bool look_up_in_array(std::span<const KeyPart> parts, uint32_t row_count);
  bool look_up_in_hash_table(std::span<const KeyPart> parts, uint32_t row_count);
  void look_up_in_bitmap(std::span<const KeyPart> parts, uint32_t row_count);
  template <size_t kWordCount>
  void look_up_in_cache(std::span<const KeyPart> parts, uint32_t row_count);
  void pack_and_hash_keys(std::span<const KeyPart> parts, uint32_t row_count);
  void update_appending();
  void stop_appending();
  // Moves `appended_keys_` to `keys_`.
  void widen_appended_keys();
  void append_keys(std::span<const KeyPart> parts, uint32_t row_count);
  void store_narrow_keys(const uint32_t* keys, uint32_t added_count);
  template <size_t kWordCount>
  void add_hashed_groups(uint32_t row_count);
  std::vector<uint32_t> remove_repeated_rows(uint8_t* is_unresolved, uint32_t row_count);

  std::vector<Field> fields_;
  bool reports_groups_;
  bool trusts_ranges_ = false;
  bool are_duplicates_allowed_ = false;
  bool are_repeated_groups_allowed_ = false;
  bool is_array_allowed_ = true;
  // Whether keys were appended since the last remove_duplicates().
  bool has_appended_keys_ = false;
  uint32_t word_count_ = 1;
  uint32_t total_bit_count_ = 0;
  uint32_t group_count_ = 0;
  uint32_t expected_group_count_ = 0;
  // After the last remove_duplicates().
  uint32_t distinct_group_count_ = 0;
  uint64_t input_row_count_ = 0;
  // `word_count_` words per group.
  UninitializedVector<uint64_t> keys_;
  // The last groups, while keys of up to 32 bits are appended. They are not in `keys_`.
  UninitializedVector<uint32_t> appended_keys_;

  Lookup lookup_ = Lookup::kNone;
  PooledVector<uint32_t> group_of_key_;
  PooledVector<uint64_t> key_bitmap_;
  IdTable hash_table_;
  // Each slot has the words of a key, and then its group plus 1, or 0 if it is empty.
  PooledVector<uint64_t> cache_;

  // Per-batch buffers. `words_` holds word 0 of all rows, then word 1, and so on.
  UninitializedVector<uint32_t> groups_;
  std::vector<uint32_t> first_rows_;
  UninitializedVector<uint32_t> narrow_keys_;
  std::vector<uint32_t> unresolved_rows_;
  UninitializedVector<uint64_t> words_;
  UninitializedVector<uint64_t> hashes_;
};

}  // namespace mpp
