#include "storage/encoding/symbol_table.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <functional>

namespace mpp {
namespace {

// Also marks an empty slot of the lookup tables.
constexpr uint32_t kEscapeCode = 255;
constexpr uint32_t kFirstLiteralCode = 256;
constexpr uint32_t kMaxSymbolLength = 8;
constexpr int kLongSlotBitCount = 12;
constexpr size_t kSampleByteCount = 8192;
constexpr size_t kMaxSampledLength = 256;
// Each round can double the length of the symbols.
constexpr int kRoundCount = 5;

uint32_t get_long_slot(uint64_t bytes) {
  return static_cast<uint32_t>(bytes << 8) * 0x9E3779B1U >> (32 - kLongSlotBitCount);
}

uint64_t truncate_bytes(uint64_t bytes, uint32_t length) {
  return bytes & ~uint64_t{0} >> ((64 - 8 * length) & 63);
}

}  // namespace

inline uint32_t SymbolCompressor::find_code(uint64_t bytes, size_t length) const {
  const uint32_t pair_code = pair_codes_[bytes & 0xFFFF];
  const uint32_t short_code =
      pair_code != kEscapeCode && length >= 2 ? pair_code : byte_codes_[bytes & 0xFF];
  const uint32_t long_code = long_codes_[get_long_slot(bytes)];
  const Symbol& symbol = symbols_[long_code];
  const bool is_match = (long_code != kEscapeCode) & (symbol.length <= length) &
                        (truncate_bytes(bytes, symbol.length) == symbol.bytes);
  return is_match ? long_code : short_code;
}

template <typename Visitor>
void SymbolCompressor::visit_codes(std::string_view value, Visitor visit) const {
  uint64_t bytes = 0;
  while (value.size() >= sizeof bytes) {
    std::memcpy(&bytes, value.data(), sizeof bytes);
    const uint32_t code = find_code(bytes, sizeof bytes);
    visit(code);
    value.remove_prefix(symbols_[code].length);
  }
  bytes = 0;
  if (!value.empty()) std::memcpy(&bytes, value.data(), value.size());
  for (size_t length = value.size(); length > 0;) {
    const uint32_t code = find_code(bytes, length);
    visit(code);
    length -= symbols_[code].length;
    bytes >>= 8 * symbols_[code].length;
  }
}

SymbolCompressor::SymbolCompressor(std::span<const std::string_view> values) {
  std::vector<std::string_view> sample;
  size_t byte_count = 0;
  for (size_t index = 0; index < values.size() && byte_count < kSampleByteCount; ++index) {
    // A prime stride spreads the sample over the values.
    sample.push_back(values[index * 7919 % values.size()].substr(0, kMaxSampledLength));
    byte_count += sample.back().size();
  }
  for (uint32_t byte = 0; byte < 256; ++byte) symbols_[kFirstLiteralCode + byte] = {byte, 1};
  clear_symbols();
  for (int round = 1; round <= kRoundCount; ++round) refine_symbols(sample, round < kRoundCount);
  size_t compressed_byte_count = 0;
  for (const std::string_view value : sample) {
    visit_codes(value,
                [&](uint32_t code) { compressed_byte_count += 1 + code / kFirstLiteralCode; });
  }
  if (byte_count > 0) estimated_ratio_ = static_cast<double>(compressed_byte_count) / byte_count;
}

void SymbolCompressor::clear_symbols() {
  symbol_count_ = 0;
  for (uint32_t byte = 0; byte < 256; ++byte) byte_codes_[byte] = kFirstLiteralCode + byte;
  pair_codes_.assign(1 << 16, kEscapeCode);
  long_codes_.assign(1 << kLongSlotBitCount, kEscapeCode);
}

void SymbolCompressor::try_add_symbol(Symbol symbol) {
  if (symbol.length == 1) {
    byte_codes_[symbol.bytes] = symbol_count_;
  } else {
    uint8_t& slot =
        symbol.length == 2 ? pair_codes_[symbol.bytes] : long_codes_[get_long_slot(symbol.bytes)];
    if (slot != kEscapeCode) return;
    slot = symbol_count_;
  }
  symbols_[symbol_count_++] = symbol;
}

// Keeps those of the used symbols, and of the concatenations of neighbors, that cover most bytes.
void SymbolCompressor::refine_symbols(std::span<const std::string_view> sample,
                                      bool may_concatenate) {
  absl::flat_hash_map<std::pair<uint64_t, uint32_t>, uint32_t> gains;
  gains.reserve(2048);
  std::array<uint32_t, 512> use_counts{};
  for (const std::string_view value : sample) {
    Symbol previous;
    visit_codes(value, [&](uint32_t code) {
      const Symbol symbol = symbols_[code];
      ++use_counts[code];
      if (may_concatenate && previous.length > 0 && previous.length < kMaxSymbolLength) {
        const uint32_t length = std::min(kMaxSymbolLength, previous.length + symbol.length);
        gains[{previous.bytes | symbol.bytes << 8 * previous.length, length}] += length;
      }
      previous = symbol;
    });
  }
  for (uint32_t code = 0; code < use_counts.size(); ++code) {
    const Symbol symbol = symbols_[code];
    // A byte without a symbol doubles in size, so single bytes get priority.
    const uint32_t gain = use_counts[code] * (symbol.length == 1 ? 8 : symbol.length);
    if (gain > 0) gains[{symbol.bytes, symbol.length}] += gain;
  }
  std::vector<std::pair<uint32_t, Symbol>> candidates;
  for (const auto& [symbol, gain] : gains) {
    if (gain > 2 * symbol.second) candidates.push_back({gain, {symbol.first, symbol.second}});
  }
  std::ranges::sort(candidates, std::greater());
  clear_symbols();
  for (size_t index = 0; index < candidates.size() && symbol_count_ < kEscapeCode; ++index) {
    try_add_symbol(candidates[index].second);
  }
}

void SymbolCompressor::write_table(std::string& output) const {
  output.push_back(static_cast<char>(symbol_count_));
  const std::span symbols(symbols_.data(), symbol_count_);
  for (const Symbol& symbol : symbols) output.push_back(static_cast<char>(symbol.length));
  for (const Symbol& symbol : symbols) {
    output.append(reinterpret_cast<const char*>(&symbol.bytes), sizeof symbol.bytes);
  }
}

char* SymbolCompressor::compress(std::string_view value, char* output) const {
  visit_codes(value, [&](uint32_t code) {
    output[0] = static_cast<char>(std::min(code, kEscapeCode));
    output[1] = static_cast<char>(code);
    output += 1 + code / kFirstLiteralCode;
  });
  return output;
}

SymbolDecompressor::SymbolDecompressor(CompactReader& reader) {
  const size_t count = reader.read_byte();
  std::memcpy(symbol_lengths_.data(), reader.read_bytes(count).data(), count);
  std::memcpy(symbol_bytes_.data(), reader.read_bytes(count * kMaxSymbolLength).data(),
              count * kMaxSymbolLength);
  reader.require(std::ranges::max(symbol_lengths_) <= kMaxSymbolLength, "a symbol is too long");
  symbol_lengths_[kEscapeCode] = 1;
}

// Calls visit(code index, its output position) for each code and each escaped byte.
template <typename Visitor>
char* SymbolDecompressor::expand_codes(std::string_view bytes, char* output, Visitor visit) const {
  const auto* codes = reinterpret_cast<const uint8_t*>(bytes.data());
  const auto expand_symbol = [&](size_t index, uint8_t code) {
    visit(index, output);
    std::memcpy(output, &symbol_bytes_[code], kMaxSymbolLength);
    output += symbol_lengths_[code];
  };
  for (size_t index = 0; index < bytes.size();) {
    uint64_t word = ~uint64_t{0};
    if (index + sizeof word <= bytes.size()) std::memcpy(&word, codes + index, sizeof word);
    const bool has_escape = ((~word - 0x0101010101010101) & word & 0x8080808080808080) != 0;
    if (!has_escape) [[likely]] {
#pragma GCC unroll 8
      for (size_t step = 0; step < sizeof word; ++step) {
        expand_symbol(index + step, word >> 8 * step);
      }
      index += sizeof word;
      continue;
    }
    for (; index < bytes.size() && codes[index] != kEscapeCode; ++index) {
      expand_symbol(index, codes[index]);
    }
    if (index == bytes.size()) break;
    visit(index, output);
    visit(index + 1, output);
    *output++ = static_cast<char>(codes[index + 1]);
    index += 2;
  }
  return output;
}

std::string_view SymbolDecompressor::decompress_long_string(std::string_view value,
                                                            StringArena& arena) const {
  // Counting escaped bytes as symbols too gives an upper bound without a branch.
  size_t max_byte_count = kMaxSymbolLength;
  for (const char code : value) max_byte_count += symbol_lengths_[static_cast<uint8_t>(code)];
  char* output = arena.allocate(max_byte_count);
  return {output, expand_codes(value, output, [](size_t, const char*) {})};
}

// A loop per string would mispredict its end, so many strings are expanded as one.
void SymbolDecompressor::decompress(std::span<std::string_view> values, StringArena& arena) const {
  constexpr size_t kMaxCodeCount = 2048;
  char codes[kMaxCodeCount + 1];
  char text[(kMaxCodeCount + 1) * kMaxSymbolLength];
  uint16_t offsets[kMaxCodeCount + 1];
  while (!values.empty()) {
    size_t value_count = 0;
    size_t code_count = 0;
    std::string_view adjacent_codes = values[0].substr(0, 0);
    const auto copy_codes = [&] {
      std::ranges::copy(adjacent_codes, codes + code_count - adjacent_codes.size());
    };
    for (const std::string_view value : values) {
      if (code_count + value.size() > kMaxCodeCount) break;
      if (value.data() != adjacent_codes.end()) {
        copy_codes();
        adjacent_codes = value.substr(0, 0);
      }
      adjacent_codes = {adjacent_codes.data(), adjacent_codes.size() + value.size()};
      code_count += value.size();
      ++value_count;
    }
    if (value_count == 0) {
      values[0] = decompress_long_string(values[0], arena);
      values = values.subspan(1);
      continue;
    }
    copy_codes();
    codes[code_count] = 0;
    const char* end =
        expand_codes({codes, code_count}, text,
                     [&](size_t index, const char* output) { offsets[index] = output - text; });
    offsets[code_count] = end - text;
    const char* output = arena.copy_string({text, end}).data();
    size_t code_index = 0;
    for (std::string_view& value : values.first(value_count)) {
      const size_t begin = offsets[code_index];
      code_index += value.size();
      value = {output + begin, output + offsets[code_index]};
    }
    values = values.subspan(value_count);
  }
}

void SymbolDecompressor::mark_possible_matches(std::span<const std::string_view> values,
                                               std::span<const std::string_view> keys,
                                               uint8_t* flags) const {
  std::array<uint8_t, 256> can_be_first{};
  std::array<uint8_t, 256> can_be_last{};
  can_be_first[kEscapeCode] = 1;
  for (const std::string_view key : keys) {
    // The last byte may be escaped.
    if (!key.empty()) can_be_last[static_cast<uint8_t>(key.back())] = 1;
    for (uint32_t code = 0; code < kEscapeCode; ++code) {
      const std::string_view symbol(reinterpret_cast<const char*>(&symbol_bytes_[code]),
                                    symbol_lengths_[code]);
      if (key.starts_with(symbol)) can_be_first[code] = 1;
      if (key.ends_with(symbol)) can_be_last[code] = 1;
    }
  }
  for (const std::string_view value : values) {
    *flags++ = value.empty() ? 1
                             : can_be_first[static_cast<uint8_t>(value.front())] &
                                   can_be_last[static_cast<uint8_t>(value.back())];
  }
}

}  // namespace mpp
