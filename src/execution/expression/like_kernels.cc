// LIKE and ILIKE with a constant pattern.

#include <hwy/highway.h>

#include <bit>
#include <cstring>

#include "execution/expression/kernel.h"
#include "execution/expression/utf8.h"
#include "execution/long_computation.h"

namespace mpp {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

constexpr size_t kNotFound = std::string_view::npos;

// Tests 16 positions at a time for the first and the last byte of `needle`, which is not empty and
// has no zero byte, like any text.
size_t find_literal(std::string_view text, std::string_view needle, size_t start) {
  constexpr size_t kBlockSize = 16;
  if (text.size() < needle.size()) return kNotFound;
  const hn::FixedTag<uint8_t, kBlockSize> tag;
  const auto* bytes = reinterpret_cast<const uint8_t*>(text.data());
  const size_t position_count = text.size() - needle.size() + 1;
  // No load passes the end of the text: a short block is partial, or overlaps the previous one.
  const size_t block_size = std::min(position_count, kBlockSize);
  for (; start < position_count; start += kBlockSize) {
    const size_t block = std::min(start, position_count - block_size);
    const auto match_byte = [&](size_t offset) {
      return hn::Eq(hn::LoadN(tag, bytes + block + offset, block_size),
                    hn::Set(tag, needle[offset]));
    };
    uint64_t candidates =
        hn::BitsFromMask(tag, hn::And(match_byte(0), match_byte(needle.size() - 1)));
    for (candidates >>= start - block; candidates != 0; candidates &= candidates - 1) {
      const size_t position = start + std::countr_zero(candidates);
      if (std::memcmp(bytes + position, needle.data(), needle.size()) == 0) return position;
      count_steps(needle.size());
    }
  }
  return kNotFound;
}

// A part of a pattern between two % wildcards. It matches a fixed number of characters.
struct PatternSegment {
  // Separated by one _ wildcard each.
  std::vector<std::string> literals{""};
  size_t character_count = 0;

  // Returns the end of a match that begins at `position`, or kNotFound.
  [[nodiscard]] size_t match_at(std::string_view text, size_t position) const {
    for (const std::string& literal : literals) {
      if (&literal != &literals.front()) {
        if (position == text.size()) return kNotFound;
        position += take_characters(text.substr(position), 1).size();
      }
      if (!text.substr(position).starts_with(literal)) return kNotFound;
      position += literal.size();
    }
    return position;
  }

  // Returns the end of the first match that begins at or after `position`, or kNotFound.
  [[nodiscard]] size_t find_match(std::string_view text, size_t position) const {
    const std::string& first = literals.front();
    for (; position <= text.size(); ++position) {
      if (!first.empty()) {
        position = find_literal(text, first, position);
        if (position == kNotFound) break;
        if (literals.size() == 1) return position + first.size();
      } else if (position < text.size() && !starts_character(text[position])) {
        continue;
      }
      if (const size_t end = match_at(text, position); end != kNotFound) return end;
      count_steps(character_count);
    }
    return kNotFound;
  }

  [[nodiscard]] bool matches_end(std::string_view text) const {
    if (character_count == 0) return true;
    if (literals.size() == 1) return text.ends_with(literals.front());
    size_t position = text.size();
    for (size_t count = 0; count < character_count && position > 0;) {
      count += starts_character(text[--position]) ? 1 : 0;
    }
    return match_at(text, position) != kNotFound;
  }
};

// Returns no segments if the pattern ends with the escape character, which PostgreSQL reports.
std::vector<PatternSegment> parse_pattern(std::string_view pattern) {
  std::vector<PatternSegment> segments(1);
  for (size_t index = 0; index < pattern.size(); ++index) {
    PatternSegment& segment = segments.back();
    if (pattern[index] == '%') {
      segments.emplace_back();
      continue;
    }
    if (pattern[index] == '_') {
      segment.literals.emplace_back();
    } else {
      if (pattern[index] == '\\' && ++index == pattern.size()) return {};
      segment.literals.back() += pattern[index];
    }
    segment.character_count += starts_character(pattern[index]) ? 1 : 0;
  }
  return segments;
}

// The leftmost match of a middle segment leaves the most text for the rest, so none is retried.
bool matches_pattern(std::span<const PatternSegment> segments, std::string_view text) {
  size_t position = segments.front().character_count == 0 ? 0 : segments.front().match_at(text, 0);
  if (segments.size() == 1) return position == text.size();
  for (size_t index = 1; index + 1 < segments.size() && position != kNotFound; ++index) {
    position = segments[index].find_match(text, position);
  }
  return position != kNotFound && segments.back().matches_end(text.substr(position));
}

KernelFactory make_like_factory(bool ignores_case, bool is_negated) {
  return [=](const Expression& call, const SessionSettings&) -> Kernel {
    const auto* constant = get_constant<std::string>(call.arguments[1]);
    if (constant == nullptr || (ignores_case && !has_case_mappings())) return nullptr;
    std::string pattern = *constant;
    if (ignores_case) convert_case(*constant, LetterCase::kLower, pattern);
    const std::vector<PatternSegment> segments = parse_pattern(pattern);
    if (segments.empty()) return nullptr;
    return [=](Arguments arguments) {
      std::string lowered;
      return map_rows(TypeId::kBool, arguments.first(1), [&](std::string_view text) {
        if (ignores_case) convert_case(text, LetterCase::kLower, lowered);
        return matches_pattern(segments, ignores_case ? lowered : text) != is_negated;
      });
    };
  };
}

}  // namespace

void register_like_kernels(KernelRegistry& registry) {
  const std::vector signature{ValueClass::kString, ValueClass::kString};
  registry.add_factory({"textlike"}, signature, kExpensiveAndTotal,
                       make_like_factory(false, false));
  registry.add_factory({"textnlike"}, signature, kExpensiveAndTotal,
                       make_like_factory(false, true));
  registry.add_factory({"texticlike"}, signature, kExpensiveAndTotal,
                       make_like_factory(true, false));
  registry.add_factory({"texticnlike"}, signature, kExpensiveAndTotal,
                       make_like_factory(true, true));
}

}  // namespace mpp
