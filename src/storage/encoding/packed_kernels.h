#pragma once

// SIMD kernels on bit masks and bit-packed integers, dispatched by CPU at run time.

#include <cstddef>
#include <cstdint>
#include <cstring>
#include <span>

#include "storage/encoding/row_selection.h"

namespace mpp {

// Kernels may read this many bytes past the end of a packed array.
inline constexpr size_t kPackedPaddingBytes = 640;
// Kernels may write this many elements past the end of their output.
inline constexpr size_t kOutputPaddingCount = 16;
// The widest codes that are unpacked and filtered in 32-bit lanes.
inline constexpr uint32_t kMaxNarrowBitWidth = 32;

// With more bytes per selected row, the kernels do not prefetch the next row group.
inline constexpr size_t kMinBytesPerSparseRow = 192;

// Returns 0 to 56, or 64, so that any code can be read with one unaligned 64-bit load.
uint32_t get_bit_width(uint64_t max_code);

constexpr uint64_t get_packed_byte_count(uint64_t code_count, uint32_t bit_width) {
  return (code_count * bit_width + 7) / 8;
}

// As PackedArray::next_group_offset, makes the kernels prefetch only the lines that they read.
inline constexpr ptrdiff_t kNoNextGroup = 1;

// Unsigned codes of `bit_width` bits each, least significant bit first.
struct PackedArray {
  const uint8_t* data = nullptr;
  uint32_t bit_width = 0;
  // The distance in bytes from `data` to the same column's codes in the next row group, which the
  // kernels prefetch. 0 means that those codes follow these in memory.
  ptrdiff_t next_group_offset = 0;

  [[nodiscard]] uint64_t get_code_mask() const {
    return bit_width == 64 ? ~uint64_t{0} : (uint64_t{1} << bit_width) - 1;
  }
  [[nodiscard]] uint64_t get_code(uint32_t index) const {
    const uint32_t bit_offset = index * bit_width;
    uint64_t bits = 0;
    std::memcpy(&bits, data + bit_offset / 8, sizeof bits);
    return (bits >> bit_offset % 8) & get_code_mask();
  }
};

// Maps a code to a value. Clamping keeps the values of corrupt data within the declared bounds.
struct CodeMapping {
  uint64_t base = 0;
  uint64_t multiplier = 1;
  uint64_t max_code = 0;

  [[nodiscard]] int64_t get_value(uint64_t code) const {
    return static_cast<int64_t>(base + (code < max_code ? code : max_code) * multiplier);
  }
};

// 64 consecutive codes, as packed distances above a line whose `slope` is in units of 1/64.
struct LinearBlock {
  uint64_t intercept = 0;
  uint64_t slope = 0;
  PackedArray residuals;

  [[nodiscard]] uint64_t get_line_value(uint32_t index) const {
    return intercept + static_cast<uint64_t>(static_cast<int64_t>(slope * index) >> 6);
  }
};

// Writes the codes of the selected rows. Precondition: bit_width <= kMaxNarrowBitWidth.
void unpack_codes(PackedArray array, const RowSelection& selection, uint32_t* codes);
// Writes the values of the selected rows.
void unpack_values(PackedArray array, CodeMapping mapping, const RowSelection& selection,
                   int64_t* values);
// Writes the values of the rows in `mask`, and returns their count.
uint32_t unpack_block(const LinearBlock& block, CodeMapping mapping, uint64_t mask,
                      int64_t* values);
// Writes the low 32 bits of all 64 codes of each block.
// Precondition: the residuals have at most kMaxNarrowBitWidth bits.
void expand_blocks(std::span<const LinearBlock> blocks, uint32_t* codes);

// Keeps the rows whose code is in [min_code, max_code].
// Precondition for both filters: bit_width <= kMaxNarrowBitWidth.
void filter_code_range(PackedArray array, uint32_t min_code, uint32_t max_code,
                       RowSelection& selection);
// Also requires bit (first_bit + code - min_code) of `bitmap`, which has 256 bytes of padding.
void filter_code_bitmap(PackedArray array, uint32_t min_code, uint32_t max_code,
                        const uint32_t* bitmap, uint32_t first_bit, RowSelection& selection);

uint32_t count_set_bits(const uint64_t* words, uint32_t word_count);
// Returns the number of leading words, at most `word_count`, that hold `bit_count` set bits.
uint32_t count_prefix_words(const uint64_t* words, uint32_t word_count, uint32_t bit_count);
// `bit_count` is the number of set bits. `bit_indexes` has 64 elements of padding.
void list_set_bits(const uint64_t* words, uint32_t begin_word, uint32_t end_word,
                   uint32_t bit_count, uint16_t* bit_indexes);
// Concatenates the bits of `words` that `masks` selects, from bit `bit_offset` of `output`. Clears
// the other bits of the words that it writes, and returns the end offset.
uint32_t extract_bits(const uint64_t* words, const uint64_t* masks, uint32_t word_count,
                      uint64_t* output, uint32_t bit_offset);
// The inverse of extract_bits(). `output` may be `masks`.
void deposit_bits(const uint64_t* bits, uint32_t bit_offset, const uint64_t* masks,
                  uint32_t word_count, uint64_t* output);
// Moves the `value_count` leading values to the rows whose null flag is 0, and fills the others.
// `nulls` has 64 bytes of padding.
void spread_words(uint64_t* values, uint32_t value_count, std::span<const uint8_t> nulls,
                  uint64_t null_value);
// Convert between one byte and one bit per flag, in whole words.
void pack_flags(const uint8_t* flags, uint32_t flag_count, uint64_t* bits);
void unpack_inverted_flags(const uint64_t* bits, uint32_t flag_count, uint8_t* flags);

}  // namespace mpp
