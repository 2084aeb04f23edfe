#include "coordinator/access/index/source_operators.h"

#include <absl/strings/str_split.h>

#include <algorithm>

namespace mpp {
namespace {

bool is_word(const Token& token, std::initializer_list<std::string_view> words) {
  return token.code == kIdentifier && std::ranges::count(words, token.text) > 0;
}

// Separated by spaces.
std::string_view get_implied_operators(const Token& token, const Token& next) {
  if (is_word(token, {"between"})) return "< <= > >=";
  if (is_word(token, {"like"})) return "~~ !~~";
  if (is_word(token, {"ilike"})) return "~~* !~~*";
  if (is_word(token, {"similar"})) return "~ !~";
  if (is_word(token, {"cycle"})) return "<>";
  if (is_word(token, {"in"}) && next.code == '(') return "= <>";
  const bool is_equality = is_word(token, {"natural", "nullif"}) ||
                           (is_word(token, {"case"}) && !is_word(next, {"when"})) ||
                           (is_word(token, {"distinct"}) && is_word(next, {"from"})) ||
                           (is_word(token, {"using"}) && next.code == '(');
  return is_equality ? "=" : "";
}

// Finds the symbols that belong to a PL/pgSQL statement, and not to one of its expressions.
class StatementScanner {
 public:
  explicit StatementScanner(std::span<const Token> tokens)
      : tokens_(tokens), has_case_(std::ranges::any_of(tokens, [](const Token& token) {
          return is_word(token, {"case"});
        })) {}

  // Called for each token but the first, in ascending order.
  bool is_punctuation(size_t index) {
    const Token& token = tokens_[index];
    if (starts_statement(index)) {
      if (is_word(token, {"declare", "begin"})) is_in_declarations_ = token.text == "declare";
      first_index_ = index;
      is_in_head_ = true;
      has_raise_options_ = false;
    }
    if (token.code == '(' || token.code == '[') ++depth_;
    if (token.code == ')' || token.code == ']') --depth_;
    if (depth_ == 0 && is_word(token, {"using"}) && is_word(tokens_[first_index_], {"raise"}))
      has_raise_options_ = true;
    // RAISE ... USING option = value, option = value
    if (has_raise_options_ && token.code == '=' && depth_ == 0)
      return tokens_[index - 2].code == ',' || is_word(tokens_[index - 2], {"using"});
    if (!is_in_head_) return false;
    is_in_head_ = continues_head(index);
    return index > first_index_ &&
           (token.code == '=' || (is_in_declarations_ && token.code == '%'));
  }

 private:
  // THEN and ELSE can also belong to a CASE expression.
  [[nodiscard]] bool starts_statement(size_t index) const {
    const Token& previous = tokens_[index - 1];
    return previous.code == ';' ||
           (first_index_ == index - 1 && is_word(previous, {"declare", "begin"})) ||
           (!is_in_declarations_ && depth_ == 0 && tokens_[index - 2].code != '.' &&
            (is_word(previous, {"loop"}) || (!has_case_ && is_word(previous, {"then", "else"}))));
  }

  // The head is the target of an assignment, or a declaration's name and type.
  [[nodiscard]] bool continues_head(size_t index) const {
    const Token& token = tokens_[index];
    if (is_in_declarations_) {
      return token.code != '=' && token.code != kColonEquals &&
             !is_word(token, {"default", "cursor"});
    }
    return token.code == '.' ||
           (token.code == kIdentifier && (index == first_index_ || tokens_[index - 1].code == '.'));
  }

  const std::span<const Token> tokens_;
  const bool has_case_;
  size_t first_index_ = 0;
  int depth_ = 0;
  bool is_in_declarations_ = false;
  bool is_in_head_ = false;
  bool has_raise_options_ = false;
};

// As in count(*) and SELECT a, *.
bool is_wildcard(std::span<const Token> tokens, size_t index) {
  const Token& previous = tokens[index - 1];
  return tokens[index].code == '*' &&
         (previous.code == ',' || is_word(previous, {"select"}) ||
          (previous.code == '(' && !is_word(tokens[index - 2], {"operator"})));
}

}  // namespace

std::vector<OperatorName> list_source_operators(std::span<const Token> tokens) {
  std::vector<OperatorName> operators;
  StatementScanner scanner(tokens);
  for (size_t index = 1; index < tokens.size(); ++index) {
    const Token& token = tokens[index];
    if (scanner.is_punctuation(index) || is_wildcard(tokens, index)) continue;
    if (token.code == kOperator || token.code < kIdentifier)
      operators.push_back(
          {tokens[index - 1].code == '.' ? tokens[index - 2].text : "", token.text});
    const std::string_view names = get_implied_operators(token, get_token(tokens, index + 1));
    for (const std::string_view name : absl::StrSplit(names, ' ', absl::SkipEmpty()))
      operators.push_back({"", std::string(name)});
  }
  return operators;
}

}  // namespace mpp
