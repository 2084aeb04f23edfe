#pragma once

// Translates PostgreSQL's advanced regular expressions to RE2, where the results are provably
// equal.
//
// - Whether a text matches depends only on the language of the pattern.
// - If every quantifier is greedy, PostgreSQL finds the leftmost longest match, which RE2 also can.
// - Submatches differ in general, because PostgreSQL gives each part the longest text and RE2 tries
//   the choices in order. Consider, however, a sequence of repeated character sets, and two ways
//   in which it matches from one start. Taking the later of their two boundaries after each set
//   is again a match. One match therefore has all its boundaries latest, and both rules choose it.
//   This still holds with one choice among fixed strings of which none is a prefix of another,
//   optional or not, wherever all matches reach it at the same position.

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace mpp {

// Must be thread-safe.
using CharacterPredicate = bool (*)(uint32_t code_point);

// Defines [[:name:]] as in the builtin C.UTF-8 collation. `name` must be static. Call it before any
// thread starts.
void set_character_class(std::string_view name, CharacterPredicate predicate);

struct RegexOptions {
  bool ignores_case = false;
  // Classes such as \w then have only their ASCII members, which makes the pattern far smaller.
  bool is_text_ascii = false;
};

struct TranslatedRegex {
  std::string pattern;
  bool has_classes = false;
  // PostgreSQL's match is the leftmost longest one.
  bool is_greedy = true;
  // RE2's default rule gives PostgreSQL's match and submatches.
  bool has_exact_submatches = false;
  // `pattern` lacks a final .* or .*$, so every match must be extended to the end of the text.
  bool omits_remainder = false;
};

// Returns nullopt if `pattern` is invalid, large, or has a feature that RE2 lacks.
std::optional<TranslatedRegex> translate_regex(std::string_view pattern, RegexOptions options);

}  // namespace mpp
