// Regular expression functions with a constant pattern that regex_translation.h accepts.

#include <re2/re2.h>

#include <array>

#include "execution/expression/kernel.h"
#include "execution/expression/regex_search.h"
#include "execution/expression/regex_translation.h"
#include "execution/expression/stored_values.h"
#include "execution/expression/utf8.h"
#include "execution/long_computation.h"

namespace mpp {
namespace {

using enum ValueClass;
using Text = std::string_view;
// The whole match and \1 to \9. A group that took no part has null data.
using Submatches = std::array<Text, 10>;

// RE2 takes about a second for this many steps if its automaton has too many states.
constexpr size_t kMaxSessionStepCount = size_t{1} << 28;

constinit thread_local RegexSearcher interruptible_searcher = nullptr;

struct Flags {
  bool ignores_case = false;
  bool is_global = false;
};

// Reads the argument at `index`, if there is one. Returns nullopt for unsupported flags.
std::optional<Flags> parse_flags(const Expression& call, size_t index) {
  Flags flags;
  if (index >= call.arguments.size()) return flags;
  const auto* letters = get_constant<std::string>(call.arguments[index]);
  if (letters == nullptr || letters->find_first_not_of("gi") != std::string::npos)
    return std::nullopt;
  return Flags{letters->find('i') != std::string::npos, letters->find('g') != std::string::npos};
}

// A search takes at most one step per byte and instruction.
size_t get_max_step_count(const RE2& regex, size_t byte_count) {
  return byte_count * regex.ProgramSize();
}

// Not thread-safe.
class Matcher {
 public:
  // Returns null unless the first `submatch_count` submatches are those of PostgreSQL.
  static std::shared_ptr<Matcher> create(const Expression& call, bool ignores_case,
                                         int submatch_count) {
    const auto* pattern = get_constant<std::string>(call.arguments[1]);
    if (pattern == nullptr) return nullptr;
    const auto translation =
        translate_regex(*pattern, {.ignores_case = ignores_case, .is_text_ascii = true});
    if (!translation) return nullptr;
    auto matcher = std::make_shared<Matcher>(*pattern, ignores_case, *translation, submatch_count);
    const int used_count = matcher->submatch_count_;
    const bool is_exact = used_count == 0 || (used_count == 1 && translation->is_greedy) ||
                          translation->has_exact_submatches;
    return is_exact && matcher->ascii_regex_.ok() ? matcher : nullptr;
  }

  Matcher(std::string pattern, bool ignores_case, const TranslatedRegex& translation,
          int submatch_count)
      : pattern_(std::move(pattern)),
        ignores_case_(ignores_case),
        has_classes_(translation.has_classes),
        omits_remainder_(translation.omits_remainder),
        ascii_regex_(translation.pattern, make_options(!translation.has_exact_submatches)),
        submatch_count_(std::min(submatch_count, ascii_regex_.NumberOfCapturingGroups() + 1)) {}

  [[nodiscard]] int get_submatch_count() const { return submatch_count_; }

  // Calls `visit` for the first match in `text`, or for all that do not overlap.
  template <typename Visitor>
  void visit_matches(Text text, bool is_global, Visitor visit) {
    if (text.empty()) text = "";
    const RE2& regex = choose_regex(text);
    if (interruptible_searcher != nullptr &&
        get_max_step_count(ascii_regex_, text.size()) > kMaxSessionStepCount) {
      return interruptible_searcher(
          {pattern_, ignores_case_, text, is_global, std::span(submatches_).first(submatch_count_)},
          [&] { visit(submatches_); });
    }
    const UninterruptibleScope scope(get_max_step_count(regex, text.size()));
    for (size_t offset = 0; offset <= text.size();) {
      count_steps(get_max_step_count(regex, text.size() - offset));
      if (!regex.Match(text, offset, text.size(), RE2::UNANCHORED, submatches_.data(),
                       submatch_count_))
        return;
      if (omits_remainder_ && submatch_count_ > 0) {
        submatches_[0] = {submatches_[0].begin(), text.end()};
      }
      visit(submatches_);
      if (!is_global) return;
      offset = submatches_[0].end() - text.begin();
      if (submatches_[0].empty())
        offset += std::max<size_t>(take_characters(text.substr(offset), 1).size(), 1);
    }
  }

 private:
  static RE2::Options make_options(bool finds_longest_match) {
    RE2::Options options(RE2::Quiet);
    options.set_longest_match(finds_longest_match);
    return options;
  }

  const RE2& choose_regex(Text text) {
    if (!has_classes_) return ascii_regex_;
    uint8_t all_bits = 0;
    for (const char byte : text) all_bits |= byte;
    if (all_bits < 0x80) return ascii_regex_;
    if (!unicode_regex_) {
      unicode_regex_.emplace(
          translate_regex(pattern_, {.ignores_case = ignores_case_}).value().pattern,
          ascii_regex_.options());
    }
    if (!unicode_regex_->ok()) {
      throw_error(sqlstate::kProgramLimitExceeded,
                  "could not compile regular expression \"{}\": {}", pattern_,
                  unicode_regex_->error());
    }
    return *unicode_regex_;
  }

  const std::string pattern_;
  const bool ignores_case_;
  const bool has_classes_;
  const bool omits_remainder_;
  const RE2 ascii_regex_;
  const int submatch_count_;
  std::optional<RE2> unicode_regex_;
  Submatches submatches_;
};

KernelFactory make_test_factory(bool ignores_case, bool is_negated) {
  return [=](const Expression& call, const SessionSettings&) -> Kernel {
    const std::optional<Flags> flags = parse_flags(call, 2);
    if (!flags || flags->is_global) return nullptr;
    const auto matcher = Matcher::create(call, ignores_case || flags->ignores_case, 0);
    if (!matcher) return nullptr;
    return make_row_kernel(TypeId::kBool, [=](Text text) {
      bool has_match = false;
      matcher->visit_matches(text, false, [&](const Submatches&) { has_match = true; });
      return has_match != is_negated;
    });
  };
}

Kernel make_count_kernel(const Expression& call, const SessionSettings& /*settings*/) {
  const auto matcher = Matcher::create(call, false, 1);
  if (!matcher) return nullptr;
  return make_row_kernel(TypeId::kInt32, [=](Text text) {
    int64_t count = 0;
    matcher->visit_matches(text, true, [&](const Submatches&) { ++count; });
    return count;
  });
}

// The result is the last of at most `submatch_count` submatches.
KernelFactory make_substring_factory(int submatch_count) {
  return [=](const Expression& call, const SessionSettings&) -> Kernel {
    const auto matcher = Matcher::create(call, false, submatch_count);
    if (!matcher) return nullptr;
    return [=](Arguments arguments) {
      Vector result = map_rows(TypeId::kText, arguments.first(1), [&](Text text) {
        Text part;
        matcher->visit_matches(text, false, [&](const Submatches& submatches) {
          part = submatches[matcher->get_submatch_count() - 1];
        });
        return part;
      });
      const std::span parts(result.get_values<Text>(), result.row_count);
      result.nulls =
          make_mask(result.row_count, [=](size_t row) { return parts[row].data() == nullptr; });
      std::ranges::replace_if(parts, &Text::empty, "");
      return result;
    };
  };
}

// regexp_match() returns the groups, or the whole match if the pattern has none.
Kernel make_match_kernel(const Expression& call, const SessionSettings& /*settings*/) {
  const std::optional<Flags> flags = parse_flags(call, 2);
  if (!flags || flags->is_global) return nullptr;
  const auto matcher = Matcher::create(call, flags->ignores_case, std::tuple_size_v<Submatches>);
  if (!matcher || matcher->get_submatch_count() == std::tuple_size_v<Submatches>) return nullptr;
  return [=, type_id = call.type.id](Arguments arguments) {
    return build_rows(type_id, arguments, [&](VectorBuilder& builder, uint32_t row) {
      const int count = matcher->get_submatch_count();
      matcher->visit_matches(
          get_argument<Text>(arguments[0], row), false, [&](const Submatches& submatches) {
            builder.append_string(
                build_text_array(std::span(submatches).first(count).subspan(count > 1 ? 1 : 0)));
          });
      if (builder.get_row_count() == row) builder.append_null();
    });
  };
}

// A replacement is a sequence of these. The literal is used if the index is negative.
struct ReplacementPart {
  std::string literal;
  int submatch_index = -1;
};

std::vector<ReplacementPart> parse_replacement(Text text) {
  std::vector<ReplacementPart> parts;
  for (size_t index = 0; index < text.size(); ++index) {
    const char escape = text[index] == '\\' && index + 1 < text.size() ? text[index + 1] : '\0';
    if (escape == '&' || (escape >= '1' && escape <= '9')) {
      parts.push_back({.submatch_index = escape == '&' ? 0 : escape - '0'});
      ++index;
      continue;
    }
    if (parts.empty() || parts.back().submatch_index >= 0) parts.emplace_back();
    parts.back().literal += text[index];
    if (escape == '\\') ++index;
  }
  return parts;
}

Text join_pieces(std::span<const Text> pieces, StringArena& arena) {
  size_t byte_count = 0;
  for (const Text piece : pieces) byte_count += piece.size();
  if (byte_count >= get_max_value_bytes(SIZE_MAX)) {
    throw_error(sqlstate::kProgramLimitExceeded,
                "string buffer exceeds maximum allowed length ({} bytes)",
                get_max_value_bytes(SIZE_MAX));
  }
  char* const begin = arena.allocate(byte_count);
  char* end = begin;
  for (const Text piece : pieces) end = std::ranges::copy(piece, end).out;
  return {begin, end};
}

Kernel make_replacement_kernel(const Expression& call, const SessionSettings& /*settings*/) {
  // Bounds the pieces per byte of text.
  constexpr size_t kMaxPartCount = 16;
  const auto* replacement = get_constant<std::string>(call.arguments[2]);
  const std::optional<Flags> flags = parse_flags(call, 3);
  if (replacement == nullptr || !flags) return nullptr;
  const std::vector<ReplacementPart> parts = parse_replacement(*replacement);
  int submatch_count = 1;
  for (const ReplacementPart& part : parts)
    submatch_count = std::max(submatch_count, part.submatch_index + 1);
  const auto matcher = Matcher::create(call, flags->ignores_case, submatch_count);
  if (!matcher || parts.size() > kMaxPartCount) return nullptr;
  return [=, is_global = flags->is_global](Arguments arguments) {
    const auto arena = std::make_shared<StringArena>();
    std::vector<Text> pieces;
    Vector result = map_rows(TypeId::kText, arguments.first(1), [&](Text text) {
      pieces.clear();
      size_t offset = 0;
      matcher->visit_matches(text, is_global, [&](const Submatches& submatches) {
        const size_t match_offset = text.empty() ? 0 : submatches[0].begin() - text.begin();
        pieces.push_back(text.substr(offset, match_offset - offset));
        for (const auto& [literal, index] : parts)
          pieces.push_back(index < 0 ? literal : submatches[index]);
        offset = match_offset + submatches[0].size();
      });
      pieces.push_back(text.substr(offset));
      return join_pieces(pieces, *arena);
    });
    result.string_owner = arena;
    return result;
  };
}

}  // namespace

void set_interruptible_searcher(RegexSearcher searcher) { interruptible_searcher = searcher; }

void register_regex_array_kernels(KernelRegistry& registry) {
  constexpr KernelTraits kTraits{.accepts_opaque = true};
  registry.add_factory({"regexp_match_no_flags"}, {kString, kString}, kTraits, make_match_kernel);
  registry.add_factory({"regexp_match"}, {kString, kString, kString}, kTraits, make_match_kernel);
}

void register_regex_kernels(KernelRegistry& registry) {
  registry.add_factory({"textregexeq", "regexp_like_no_flags"}, {kString, kString},
                       kExpensiveAndTotal, make_test_factory(false, false));
  registry.add_factory({"regexp_like"}, {kString, kString, kString}, kExpensiveAndTotal,
                       make_test_factory(false, false));
  registry.add_factory({"textregexne"}, {kString, kString}, kExpensiveAndTotal,
                       make_test_factory(false, true));
  registry.add_factory({"texticregexeq"}, {kString, kString}, kExpensiveAndTotal,
                       make_test_factory(true, false));
  registry.add_factory({"texticregexne"}, {kString, kString}, kExpensiveAndTotal,
                       make_test_factory(true, true));
  registry.add_factory({"regexp_count_no_start"}, {kString, kString}, kExpensiveAndTotal,
                       make_count_kernel);
  registry.add_factory({"regexp_substr_no_start"}, {kString, kString}, kExpensiveAndTotal,
                       make_substring_factory(1));
  registry.add_factory({"textregexsubstr"}, {kString, kString}, kExpensiveAndTotal,
                       make_substring_factory(2));
  registry.add_factory({"textregexreplace_noopt"}, {kString, kString, kString}, kExpensive,
                       make_replacement_kernel);
  registry.add_factory({"textregexreplace"}, {kString, kString, kString, kString}, kExpensive,
                       make_replacement_kernel);
}

}  // namespace mpp
