#include "storage/encoding/symbol_table.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <utility>

namespace mpp {
namespace {

std::string generate_string(std::mt19937_64& random) {
  const size_t length = random() % 50 == 0 ? random() % 30000 : random() % 60;
  std::string text;
  while (text.size() < length) {
    text += random() % 8 == 0 ? std::string(1, static_cast<char>(random() | 0xC0)) : "/path";
  }
  return text;
}

// Covers empty and long strings, escaped bytes, and adjacent and scattered input.
TEST(SymbolTableTest, RestoresAnySelectionOfStrings) {
  std::mt19937_64 random(1);
  for (int round = 0; round < 20; ++round) {
    std::vector<std::string> strings(500);
    std::ranges::generate(strings, [&] { return generate_string(random); });
    const SymbolCompressor compressor(
        std::vector<std::string_view>(strings.begin(), strings.begin() + 1 + round));
    size_t byte_count = 1;
    for (const std::string& text : strings) byte_count += 2 * text.size();
    std::string buffer(byte_count, '\0');
    char* end = buffer.data();
    std::vector<std::string_view> values;
    std::vector<std::string_view> expected;
    for (const std::string& text : strings) {
      const char* begin = std::exchange(end, compressor.compress(text, end));
      if (random() % (1 + round % 3) != 0) continue;
      values.emplace_back(begin, end);
      expected.emplace_back(text);
    }
    std::string table;
    compressor.write_table(table);
    CompactReader reader(table, "symbol table");
    StringArena arena;
    SymbolDecompressor(reader).decompress(values, arena);
    ASSERT_EQ(values, expected);
  }
}

}  // namespace
}  // namespace mpp
