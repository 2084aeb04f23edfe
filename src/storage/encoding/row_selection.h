#pragma once

#include <algorithm>
#include <cstdint>
#include <span>

namespace mpp {

inline constexpr uint32_t kRowGroupRowCount = 8192;
inline constexpr uint32_t kRowGroupWordCount = kRowGroupRowCount / 64;

constexpr uint32_t get_word_count(uint32_t bit_count) { return (bit_count + 63) / 64; }
constexpr uint32_t get_row_group_count(uint32_t row_count) {
  return (row_count + kRowGroupRowCount - 1) / kRowGroupRowCount;
}

// A subset of the rows of one row group, as a bit mask. Only the words in [begin_word, end_word)
// are defined. Not thread-safe, also for const methods.
class RowSelection {
 public:
  // User-provided, so that value initialization does not clear the arrays.
  RowSelection() {}
  RowSelection(const RowSelection&) = delete;
  RowSelection& operator=(const RowSelection&) = delete;

  [[nodiscard]] uint32_t get_row_count() const { return row_count_; }
  [[nodiscard]] bool is_empty() const { return row_count_ == 0; }
  [[nodiscard]] uint32_t get_begin_word() const { return begin_word_; }
  [[nodiscard]] uint32_t get_end_word() const { return end_word_; }
  [[nodiscard]] const uint64_t* get_words() const { return words_; }
  [[nodiscard]] bool has_only_full_words() const {
    return row_count_ == (end_word_ - begin_word_) * 64;
  }
  // Returns whether a word has fewer than `rows_per_word` selected rows on average. The words that
  // finish_range_update() found empty do not count, since the kernels skip them.
  [[nodiscard]] bool is_sparse(uint32_t rows_per_word) const {
    return row_count_ < std::min(end_word_ - begin_word_, used_word_count_) * rows_per_word;
  }
  // Returns whether the rows lie in ranges that cover only a part of the row group. The next row
  // group then needs other ranges.
  [[nodiscard]] bool is_clustered() const { return used_word_count_ < kRowGroupWordCount * 3 / 4; }
  // The ascending indexes of the selected rows. Valid until the selection changes.
  [[nodiscard]] std::span<const uint16_t> get_row_indexes() const;

  // Precondition for both: the rows are within the defined words.
  [[nodiscard]] uint32_t count_rows(uint32_t begin_row, uint32_t end_row) const;
  // Call finish_update() afterwards.
  void remove_rows(uint32_t begin_row, uint32_t end_row);

  // Selects rows [begin_word * 64, end_row).
  void select_range(uint32_t begin_word, uint32_t end_row);
  void select_all(uint32_t row_count) { select_range(0, row_count); }
  // Precondition: `positions` is ascending, not empty and within one row group.
  void select_positions(std::span<const uint32_t> positions);
  // Moves whole words from the start of `source`, until they hold `min_row_count` rows.
  void take_prefix(RowSelection& source, uint32_t min_row_count);
  void clear();

  // Call finish_update() after changing the words.
  uint64_t* get_mutable_words() { return words_; }
  void finish_update();
  // As finish_update(), after removing ranges of rows. It may raise begin_word and lower end_word.
  void finish_range_update();
  // Adds the rows of `words`, which are indexed like get_words() and defined in
  // [begin_word, end_word). Precondition: that range covers the selection's own, unless it is
  // empty.
  void add_words(const uint64_t* words, uint32_t begin_word, uint32_t end_word);

  // Keeps the i-th selected row if bit i is set. `bits` has one word of padding.
  void retain_bits(const uint64_t* bits);
  // Keeps the i-th selected row if flags[i] is not 0. `flags` has 64 bytes of padding.
  void retain_flags(const uint8_t* flags);
  // Keeps the i-th selected row if `ordinals` contains i.
  void retain_ordinals(std::span<const uint32_t> ordinals);

  // NULL rows have no stored value, so the index of a row's value is its rank in `validity`.
  // Selects the values of the non-NULL rows in `rows`.
  void select_values(const RowSelection& rows, const uint64_t* validity);
  // Keeps the rows whose value is still in `values`, which select_values() has initialized.
  void retain_values(const RowSelection& values, const uint64_t* validity, bool are_nulls_kept);
  // Writes 1 for each selected NULL row, else 0. `nulls` has 64 bytes of padding.
  void get_nulls(const uint64_t* validity, uint8_t* nulls) const;

 private:
  // As retain_bits(), and keeps the row indexes valid. Precondition: `has_row_indexes_`.
  void retain_listed_rows(const uint64_t* bits);

  uint32_t begin_word_ = 0;
  uint32_t end_word_ = 0;
  uint32_t row_count_ = 0;
  // An estimate of the words that are not 0, which only selects among equivalent kernels.
  uint32_t used_word_count_ = kRowGroupWordCount;
  mutable bool has_row_indexes_ = false;
  uint64_t words_[kRowGroupWordCount + 2];
  mutable uint16_t row_indexes_[kRowGroupRowCount + 64];
};

}  // namespace mpp
