#include "storage/encoding/row_selection.h"

#include <algorithm>
#include <bit>

#include "storage/encoding/packed_kernels.h"

namespace mpp {

std::span<const uint16_t> RowSelection::get_row_indexes() const {
  if (!has_row_indexes_) list_set_bits(words_, begin_word_, end_word_, row_count_, row_indexes_);
  has_row_indexes_ = true;
  return {row_indexes_, row_count_};
}

uint32_t RowSelection::count_rows(uint32_t begin_row, uint32_t end_row) const {
  const auto count_leading_rows = [this](uint32_t row) {
    return row % 64 == 0 ? 0 : std::popcount(words_[row / 64] << (64 - row % 64));
  };
  return count_set_bits(words_ + begin_row / 64, end_row / 64 - begin_row / 64) +
         count_leading_rows(end_row) - count_leading_rows(begin_row);
}

void RowSelection::remove_rows(uint32_t begin_row, uint32_t end_row) {
  for (uint32_t word = begin_row / 64; word * 64 < end_row; ++word) {
    uint64_t mask = ~uint64_t{0};
    if (word == begin_row / 64) mask <<= begin_row % 64;
    if (word == end_row / 64) mask &= (uint64_t{1} << end_row % 64) - 1;
    words_[word] &= ~mask;
  }
}

void RowSelection::select_range(uint32_t begin_word, uint32_t end_row) {
  begin_word_ = begin_word;
  end_word_ = get_word_count(end_row);
  row_count_ = end_row - begin_word * 64;
  used_word_count_ = kRowGroupWordCount;
  has_row_indexes_ = false;
  std::fill(words_ + begin_word_, words_ + end_word_, ~uint64_t{0});
  if (end_row % 64 != 0) words_[end_word_ - 1] >>= 64 - end_row % 64;
}

void RowSelection::select_positions(std::span<const uint32_t> positions) {
  begin_word_ = positions.front() % kRowGroupRowCount / 64;
  end_word_ = positions.back() % kRowGroupRowCount / 64 + 1;
  used_word_count_ = kRowGroupWordCount;
  std::fill(words_ + begin_word_, words_ + end_word_, 0);
  for (const uint32_t position : positions) {
    words_[position % kRowGroupRowCount / 64] |= uint64_t{1} << position % 64;
  }
  finish_update();
}

void RowSelection::take_prefix(RowSelection& source, uint32_t min_row_count) {
  used_word_count_ = source.used_word_count_;
  begin_word_ = source.begin_word_;
  end_word_ = begin_word_ + count_prefix_words(source.words_ + begin_word_,
                                               source.end_word_ - begin_word_, min_row_count);
  std::copy(source.words_ + begin_word_, source.words_ + end_word_, words_ + begin_word_);
  finish_update();
  source.begin_word_ = end_word_;
  source.row_count_ -= row_count_;
  source.has_row_indexes_ = false;
}

void RowSelection::clear() {
  begin_word_ = end_word_ = row_count_ = 0;
  has_row_indexes_ = false;
}

void RowSelection::finish_update() {
  row_count_ = count_set_bits(words_ + begin_word_, end_word_ - begin_word_);
  has_row_indexes_ = false;
}

void RowSelection::finish_range_update() {
  while (begin_word_ < end_word_ && words_[begin_word_] == 0) ++begin_word_;
  while (begin_word_ < end_word_ && words_[end_word_ - 1] == 0) --end_word_;
  used_word_count_ =
      end_word_ - begin_word_ - std::count(words_ + begin_word_, words_ + end_word_, 0);
  finish_update();
}

void RowSelection::add_words(const uint64_t* words, uint32_t begin_word, uint32_t end_word) {
  if (is_empty()) begin_word_ = end_word_ = begin_word;
  std::fill(words_ + begin_word, words_ + begin_word_, 0);
  std::fill(words_ + end_word_, words_ + end_word, 0);
  begin_word_ = begin_word;
  end_word_ = end_word;
  for (uint32_t word = begin_word; word < end_word; ++word) words_[word] |= words[word];
  finish_range_update();
}

void RowSelection::retain_listed_rows(const uint64_t* bits) {
  uint32_t kept_count = 0;
  for (uint32_t first = 0; first < row_count_; first += 64) {
    uint64_t word = bits[first / 64];
    if (row_count_ - first < 64) word &= (uint64_t{1} << (row_count_ - first)) - 1;
    for (; word != 0; word &= word - 1) {
      row_indexes_[kept_count++] = row_indexes_[first + std::countr_zero(word)];
    }
  }
  row_count_ = kept_count;
  std::fill(words_ + begin_word_, words_ + end_word_, 0);
  for (const uint32_t row : std::span(row_indexes_, kept_count)) {
    words_[row / 64] |= uint64_t{1} << row % 64;
  }
}

void RowSelection::retain_bits(const uint64_t* bits) {
  // Updating a short list costs less than updating, counting and listing all words again.
  if (has_row_indexes_ && is_sparse(6)) return retain_listed_rows(bits);
  deposit_bits(bits, 0, words_ + begin_word_, end_word_ - begin_word_, words_ + begin_word_);
  finish_update();
}

void RowSelection::retain_flags(const uint8_t* flags) {
  uint64_t bits[kRowGroupWordCount + 2];
  pack_flags(flags, row_count_, bits);
  retain_bits(bits);
}

void RowSelection::retain_ordinals(std::span<const uint32_t> ordinals) {
  if (ordinals.size() == row_count_) return;
  uint8_t flags[kRowGroupRowCount + 64];
  std::fill_n(flags, get_word_count(row_count_) * 64, 0);
  for (const uint32_t ordinal : ordinals) flags[ordinal] = 1;
  retain_flags(flags);
}

void RowSelection::select_values(const RowSelection& rows, const uint64_t* validity) {
  const uint32_t first_word = rows.begin_word_;
  const uint32_t first_value = count_set_bits(validity, first_word);
  used_word_count_ = rows.used_word_count_;
  begin_word_ = first_value / 64;
  end_word_ = get_word_count(extract_bits(rows.words_ + first_word, validity + first_word,
                                          rows.end_word_ - first_word, words_, first_value));
  finish_update();
}

void RowSelection::retain_values(const RowSelection& values, const uint64_t* validity,
                                 bool are_nulls_kept) {
  uint64_t kept_rows[kRowGroupWordCount];
  if (values.is_empty()) {
    std::fill(kept_rows + begin_word_, kept_rows + end_word_, 0);
  } else {
    deposit_bits(values.words_, count_set_bits(validity, begin_word_), validity + begin_word_,
                 end_word_ - begin_word_, kept_rows + begin_word_);
  }
  for (uint32_t word = begin_word_; word < end_word_; ++word) {
    words_[word] &= kept_rows[word] | (are_nulls_kept ? ~validity[word] : 0);
  }
  finish_update();
}

void RowSelection::get_nulls(const uint64_t* validity, uint8_t* nulls) const {
  uint64_t bits[kRowGroupWordCount + 2];
  extract_bits(validity + begin_word_, words_ + begin_word_, end_word_ - begin_word_, bits, 0);
  unpack_inverted_flags(bits, row_count_, nulls);
}

}  // namespace mpp
