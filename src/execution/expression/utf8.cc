#include "execution/expression/utf8.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/ascii.h>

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
