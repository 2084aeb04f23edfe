#pragma once

// Random-access string compression after Boncz, Neumann and Leis (FSST): each byte of a compressed
// string names a symbol of 1 to 8 bytes, or escapes one literal byte.

#include <array>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/string_arena.h"
#include "storage/encoding/compact_bytes.h"

namespace mpp {

class SymbolCompressor {
 public:
  // Chooses the symbols from a sample of `values`.
  explicit SymbolCompressor(std::span<const std::string_view> values);

  // The compressed size of the sample, divided by its size.
  [[nodiscard]] double get_estimated_ratio() const { return estimated_ratio_; }
  void write_table(std::string& output) const;
  // Writes at most 2 * value.size() bytes, and returns their end.
  char* compress(std::string_view value, char* output) const;

 private:
  struct Symbol {
    // Little-endian and zero-padded.
    uint64_t bytes = 0;
    uint32_t length = 0;

    auto operator<=>(const Symbol&) const = default;
  };

  // Calls visit(code) for the longest symbol at each offset. Code 256 + b is the literal byte b.
  template <typename Visitor>
  void visit_codes(std::string_view value, Visitor visit) const;
  [[nodiscard]] uint32_t find_code(uint64_t bytes, size_t length) const;
  void refine_symbols(std::span<const std::string_view> sample, bool may_concatenate);
  void clear_symbols();
  void try_add_symbol(Symbol symbol);

  // Indexed by code.
  std::array<Symbol, 512> symbols_;
  uint32_t symbol_count_ = 0;
  // Codes by a symbol's one byte, its two bytes, or a hash of its first three.
  std::array<uint16_t, 256> byte_codes_{};
  std::vector<uint8_t> pair_codes_;
  std::vector<uint8_t> long_codes_;
  double estimated_ratio_ = 1;
};

class SymbolDecompressor {
 public:
  explicit SymbolDecompressor(CompactReader& reader);

  // Replaces each compressed string. One byte past its end must be readable.
  void decompress(std::span<std::string_view> values, StringArena& arena) const;
  // Sets flags[i] to 0 if the first or the last code of compressed string i rules out all `keys`,
  // else to 1.
  void mark_possible_matches(std::span<const std::string_view> values,
                             std::span<const std::string_view> keys, uint8_t* flags) const;

 private:
  template <typename Visitor>
  char* expand_codes(std::string_view bytes, char* output, Visitor visit) const;
  std::string_view decompress_long_string(std::string_view value, StringArena& arena) const;

  std::array<uint64_t, 256> symbol_bytes_{};
  std::array<uint8_t, 256> symbol_lengths_{};
};

}  // namespace mpp
