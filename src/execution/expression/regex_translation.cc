#include "execution/expression/regex_translation.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/strip.h>
#include <fmt/format.h>
#include <functional>

#include <charconv>
#include <map>
#include <mutex>

#include "execution/expression/utf8.h"
#include "storage/encoding/integer_predicate.h"

namespace mpp {
namespace {

constexpr int64_t kMaxAscii = 0x7F;
constexpr int64_t kMaxCodePoint = 0x10FFFF;
// PostgreSQL's limit for a bound.
constexpr int kMaxRepeatCount = 255;
constexpr int kUnbounded = -1;
constexpr size_t kMaxPatternBytes = 4000;
constexpr int kMaxGroupDepth = 30;
// The size of a pattern is the number of its character sets after bounds are expanded.
constexpr int64_t kMaxPatternSize = 1000;
constexpr int64_t kClassSize = 10;

struct CharacterClass {
  CharacterPredicate predicate = nullptr;
  // Computed on first use, because that tests a million code points.
  std::once_flag all_members_flag;
  IntervalSet all_members;

  [[nodiscard]] IntervalSet list_members(int64_t max_code_point) const {
    IntervalSet members;
    for (int64_t code_point = 0; code_point <= max_code_point; ++code_point) {
      if (!predicate(static_cast<uint32_t>(code_point))) continue;
      if (members.empty() || members.back().max + 1 < code_point)
        members.push_back({code_point, code_point});
      members.back().max = code_point;
    }
    return members;
  }
};

std::map<std::string_view, CharacterClass>& get_character_classes() {
  static auto* const classes = new std::map<std::string_view, CharacterClass>;
  return *classes;
}

IntervalSet complement_set(const IntervalSet& members) {
  return intersect_intervals(complement_intervals(members), {{0, kMaxCodePoint}});
}

struct Term;
using Sequence = std::vector<Term>;

// An atom with its quantifier.
struct Term {
  enum class Kind : uint8_t { kSet, kStart, kEnd, kGroup };

  Kind kind = Kind::kSet;
  IntervalSet members;
  bool has_class = false;
  std::vector<Sequence> alternatives;
  bool is_capturing = false;
  int min_count = 1;
  int max_count = 1;

  [[nodiscard]] bool is_quantified() const { return min_count != 1 || max_count != 1; }
};

struct UnsupportedPattern : std::exception {};

class Parser {
 public:
  Parser(std::string_view pattern, RegexOptions options, TranslatedRegex& result)
      : input_(pattern), options_(options), result_(result) {}

  Term parse_pattern() {
    options_.ignores_case |= consume("(?i)");
    Term root = parse_alternatives(0);
    require(input_.empty());
    return root;
  }

 private:
  static void require(bool condition) {
    if (!condition) throw UnsupportedPattern();
  }

  bool consume(std::string_view token) { return absl::ConsumePrefix(&input_, token); }

  Term parse_alternatives(int depth) {
    require(depth <= kMaxGroupDepth);
    Term group{.kind = Term::Kind::kGroup};
    do {
      Sequence& sequence = group.alternatives.emplace_back();
      while (!input_.empty() && input_[0] != '|' && input_[0] != ')')
        sequence.push_back(parse_term(depth));
    } while (consume("|"));
    return group;
  }

  Term parse_term(int depth) {
    if (consume("^") || consume("\\A")) return {.kind = Term::Kind::kStart};
    if (consume("$") || consume("\\Z")) return {.kind = Term::Kind::kEnd};
    Term term;
    if (consume("(")) {
      const bool is_capturing = !consume("?:");
      term = parse_alternatives(depth + 1);
      term.is_capturing = is_capturing;
      require(consume(")"));
    } else if (consume("[")) {
      parse_bracket(term);
    } else if (consume(".")) {
      term.members = {{0, kMaxCodePoint}};
    } else if (!parse_class_escape(term)) {
      require(!absl::StrContains("*+?{", input_[0]));
      const int64_t character = parse_character();
      add_range(term, {character, character});
    }
    term.members = merge_intervals(std::move(term.members));
    parse_quantifier(term);
    return term;
  }

  void parse_quantifier(Term& term) {
    if (consume("*")) {
      term.min_count = 0;
      term.max_count = kUnbounded;
    } else if (consume("+")) {
      term.max_count = kUnbounded;
    } else if (consume("?")) {
      term.min_count = 0;
    } else if (consume("{")) {
      term.min_count = term.max_count = parse_count();
      if (consume(",")) term.max_count = input_.starts_with('}') ? kUnbounded : parse_count();
      require(consume("}") &&
              (term.max_count == kUnbounded || term.max_count >= std::max(term.min_count, 1)));
    } else {
      return;
    }
    if (consume("?")) result_.is_greedy = false;
  }

  int parse_count() {
    unsigned count = 0;
    const auto [end, error] = std::from_chars(input_.begin(), input_.end(), count);
    require(error == std::errc() && count <= kMaxRepeatCount);
    input_ = {end, input_.end()};
    return static_cast<int>(count);
  }

  void parse_bracket(Term& term) {
    const bool is_negated = consume("^");
    for (bool is_first = true; is_first || !consume("]"); is_first = false) {
      if (consume("[:")) {
        const std::string_view name = input_.substr(0, input_.find(':'));
        require(consume(name) && consume(":]"));
        add_class(term,
                  options_.ignores_case && (name == "upper" || name == "lower") ? "alpha" : name,
                  false);
      } else if (!parse_class_escape(term)) {
        require(!input_.starts_with("[.") && !input_.starts_with("[=") &&
                (is_first || !input_.starts_with('-') || input_.starts_with("-]")));
        const int64_t first = parse_character();
        const bool is_range = !input_.starts_with("-]") && consume("-");
        require(!is_range ||
                (!input_.starts_with('[') && !input_.starts_with('-') && first != '-'));
        add_range(term, {first, is_range ? parse_character() : first});
      }
    }
    if (is_negated) term.members = complement_set(merge_intervals(std::move(term.members)));
  }

  bool parse_class_escape(Term& term) {
    if (input_.size() < 2 || input_[0] != '\\') return false;
    for (const std::string_view name : {"digit", "space", "word"}) {
      if (absl::ascii_tolower(input_[1]) != name[0]) continue;
      add_class(term, name, input_[1] != name[0]);
      input_.remove_prefix(2);
      return true;
    }
    return false;
  }

  int64_t parse_character() {
    const bool is_escaped = consume("\\");
    const std::string_view bytes = take_characters(input_, 1);
    require(!bytes.empty());
    input_.remove_prefix(bytes.size());
    if (is_escaped && !absl::ascii_ispunct(bytes[0]) && bytes[0] != ' ') {
      const size_t index = std::string_view("fnrtv").find(bytes[0]);
      require(index != std::string_view::npos);
      return "\f\n\r\t\v"[index];
    }
    int64_t code_point = bytes[0] & (bytes.size() == 1 ? 0x7F : 0x7F >> bytes.size());
    for (const char byte : bytes.substr(1)) code_point = code_point << 6 | (byte & 0x3F);
    return code_point;
  }

  void add_range(Term& term, IntegerRange range) const {
    require(range.min <= range.max && (!options_.ignores_case || range.max <= kMaxAscii));
    term.members.push_back(range);
    if (!options_.ignores_case) return;
    constexpr int64_t kCaseBit = 'a' ^ 'A';
    for (const IntegerRange letters : intersect_intervals({range}, {{'A', 'Z'}, {'a', 'z'}})) {
      term.members.push_back({letters.min ^ kCaseBit, letters.max ^ kCaseBit});
    }
  }

  void add_class(Term& term, std::string_view name, bool is_negated) {
    const auto entry = get_character_classes().find(name);
    require(entry != get_character_classes().end());
    CharacterClass& definition = entry->second;
    if (!options_.is_text_ascii) {
      std::call_once(definition.all_members_flag,
                     [&] { definition.all_members = definition.list_members(kMaxCodePoint); });
    }
    IntervalSet members =
        options_.is_text_ascii ? definition.list_members(kMaxAscii) : definition.all_members;
    if (is_negated) members = complement_set(members);
    term.members.insert(term.members.end(), members.begin(), members.end());
    term.has_class = result_.has_classes = true;
  }

  std::string_view input_;
  RegexOptions options_;
  TranslatedRegex& result_;
};

bool is_case_pair(const IntervalSet& members) {
  return members.size() == 2 && members[0].min == members[0].max &&
         members[1].min == members[1].max && members[1].min - members[0].min == 'a' - 'A';
}

// Returns the size of `term`, or a number above kMaxPatternSize.
int64_t write_term(const Term& term, std::string& output) {
  int64_t size = term.has_class ? kClassSize : 1;
  if (term.kind == Term::Kind::kGroup) {
    output += term.is_capturing ? "(" : "(?:";
    for (const Sequence& sequence : term.alternatives) {
      for (const Term& part : sequence) size += write_term(part, output);
      output += &sequence == &term.alternatives.back() ? ')' : '|';
    }
  } else if (term.kind == Term::Kind::kSet) {
    // No text has a zero byte, so it stands for the empty set. It also keeps RE2 from turning a
    // set such as [Kk] into a literal, whose case it would fold by the rules of Unicode.
    output += term.members.empty() || is_case_pair(term.members) ? "[\\x00" : "[";
    for (const auto [min, max] : term.members)
      output += fmt::format("\\x{{{:x}}}-\\x{{{:x}}}", min, max);
    output += ']';
  } else {
    output += term.kind == Term::Kind::kStart ? "\\A" : "\\z";
  }
  if (term.max_count == kUnbounded) {
    output += fmt::format("{{{},}}", term.min_count);
  } else if (term.is_quantified()) {
    output += fmt::format("{{{},{}}}", term.min_count, term.max_count);
  }
  return std::min(size * std::max({term.min_count, term.max_count, 1}), kMaxPatternSize + 1);
}

// The result also holds for the members of classes that is_text_ascii has left out.
bool are_disjoint(const Term& left, const Term& right) {
  const auto list_possible_members = [](const Term& term) {
    IntervalSet members = term.members;
    if (term.has_class) members.push_back({kMaxAscii + 1, kMaxCodePoint});
    return merge_intervals(std::move(members));
  };
  return intersect_intervals(list_possible_members(left), list_possible_members(right)).empty();
}

// Returns whether at most one alternative of `group` matches at any position, in only one way.
bool is_prefix_free(const Term& group) {
  const auto is_character = [](const Term& term) {
    return term.kind == Term::Kind::kSet && !term.is_quantified();
  };
  for (const Sequence& sequence : group.alternatives) {
    if (sequence.empty() || !std::ranges::all_of(sequence, is_character)) return false;
    for (const Sequence& earlier : std::span(group.alternatives.data(), &sequence)) {
      const auto [left, right] =
          std::ranges::mismatch(earlier, sequence, std::not_fn(are_disjoint));
      if (left == earlier.end() || right == sequence.end()) return false;
    }
  }
  return true;
}

void flatten_term(const Term& term, std::vector<const Term*>& terms) {
  if (term.alternatives.size() != 1 || term.is_quantified()) return terms.push_back(&term);
  for (const Term& part : term.alternatives[0]) flatten_term(part, terms);
}

// Tests the condition in the header.
bool has_latest_match(const Term& root) {
  std::vector<const Term*> terms;
  flatten_term(root, terms);
  bool is_position_fixed = true;
  for (size_t index = 0; index < terms.size(); ++index) {
    const Term& term = *terms[index];
    if (term.kind == Term::Kind::kGroup &&
        (!is_position_fixed || term.max_count != 1 || !is_prefix_free(term))) {
      return false;
    }
    if (term.min_count == term.max_count) continue;
    const Term* next = index + 1 < terms.size() ? terms[index + 1] : nullptr;
    is_position_fixed = is_position_fixed && term.kind == Term::Kind::kSet && next != nullptr &&
                        next->kind == Term::Kind::kSet && next->min_count > 0 &&
                        are_disjoint(term, *next);
  }
  return true;
}

// Removes a final .* or .*$, which matches after any prefix, and returns whether there was one.
// Finding submatches costs RE2 about 10 ns for each matched byte.
bool remove_remainder(Term& root) {
  if (root.alternatives.size() != 1) return false;
  Sequence& terms = root.alternatives[0];
  const size_t anchor_count = !terms.empty() && terms.back().kind == Term::Kind::kEnd ? 1 : 0;
  if (terms.size() <= anchor_count) return false;
  const Term& last = terms[terms.size() - anchor_count - 1];
  if (last.kind != Term::Kind::kSet || last.has_class || last.min_count != 0 ||
      last.max_count != kUnbounded || !complement_set(last.members).empty()) {
    return false;
  }
  terms.resize(terms.size() - anchor_count - 1);
  return true;
}

}  // namespace

void set_character_class(std::string_view name, CharacterPredicate predicate) {
  get_character_classes()[name].predicate = predicate;
}

std::optional<TranslatedRegex> translate_regex(std::string_view pattern, RegexOptions options) {
  if (pattern.size() > kMaxPatternBytes) return std::nullopt;
  TranslatedRegex result;
  try {
    Term root = Parser(pattern, options, result).parse_pattern();
    result.has_exact_submatches = result.is_greedy && has_latest_match(root);
    result.omits_remainder = remove_remainder(root);
    if (write_term(root, result.pattern) > kMaxPatternSize) return std::nullopt;
  } catch (const UnsupportedPattern&) {
    return std::nullopt;
  }
  return result;
}

}  // namespace mpp
