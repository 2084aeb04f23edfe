#include "execution/expression/utf8.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/ascii.h>
#include <hwy/highway.h>

#include <array>

#include "execution/expression_evaluator.h"

namespace mpp {
namespace {

using CaseTable = absl::flat_hash_map<std::string, std::string>;

CaseTable& get_case_table(LetterCase letter_case) {
  static auto* const tables = new std::array<CaseTable, 2>;
  return (*tables)[static_cast<size_t>(letter_case)];
}

}  // namespace

int64_t count_characters(std::string_view text) {
  namespace hn = hwy::HWY_NAMESPACE;
  constexpr size_t kBlockSize = 16;
  if (text.size() < kBlockSize) return std::ranges::count_if(text, starts_character);
  const hn::FixedTag<int8_t, kBlockSize> tag;
  const auto find_starts = [&](size_t offset) {
    const auto bytes = hn::LoadU(tag, reinterpret_cast<const int8_t*>(text.data()) + offset);
    return hn::Gt(bytes, hn::Set(tag, static_cast<int8_t>(0xBF)));
  };
  const auto count_lanes = [&](auto mask) {
    const hn::RebindToUnsigned<decltype(tag)> unsigned_tag;
    return hn::SumsOf8(hn::BitCast(unsigned_tag, hn::IfThenElseZero(mask, hn::Set(tag, 1))));
  };
  // The last block overlaps the previous one, so that no load passes the end of the text.
  const size_t last_offset = text.size() - kBlockSize;
  auto counts =
      count_lanes(hn::AndNot(hn::FirstN(tag, -text.size() % kBlockSize), find_starts(last_offset)));
  for (size_t offset = 0; offset < last_offset; offset += kBlockSize) {
    counts = hn::Add(counts, count_lanes(find_starts(offset)));
  }
  return static_cast<int64_t>(hn::ReduceSum(hn::DFromV<decltype(counts)>(), counts));
}

void set_case_mappings(const CaseMapping& lower, const CaseMapping& upper) {
  get_case_table(LetterCase::kLower) = {lower.begin(), lower.end()};
  get_case_table(LetterCase::kUpper) = {upper.begin(), upper.end()};
}

bool has_case_mappings() { return !get_case_table(LetterCase::kLower).empty(); }

void convert_case(std::string_view text, LetterCase letter_case, std::string& output) {
  output = text;
  uint8_t all_bits = 0;
  const char first_letter = letter_case == LetterCase::kLower ? 'A' : 'a';
  const auto convert_ascii = [=](char byte) {
    return static_cast<char>(byte ^ (static_cast<uint8_t>(byte - first_letter) < 26 ? 0x20 : 0));
  };
  for (char& byte : output) {
    all_bits |= byte;
    byte = convert_ascii(byte);
  }
  if (absl::ascii_isascii(all_bits)) return;

  output.clear();
  const CaseTable& table = get_case_table(letter_case);
  while (!text.empty()) {
    const std::string_view character = take_characters(text, 1);
    text.remove_prefix(character.size());
    if (character.size() == 1) {
      output += convert_ascii(character[0]);
    } else {
      const auto mapping = table.find(character);
      output += mapping == table.end() ? character : mapping->second;
    }
  }
}

}  // namespace mpp
