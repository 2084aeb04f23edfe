#include "coordinator/load/program_outputs.h"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <optional>

namespace mpp {
namespace {

// Expansions, escapes and comments make the shell's words differ from those of the text.
constexpr std::string_view kUnsupportedCharacters = "$`\\#";
constexpr std::string_view kCommandsWithoutOutput[] = {"[", "exit", "sleep", "test"};

std::vector<std::string_view> split_text(std::string_view text, std::string_view separators) {
  return absl::StrSplit(text, absl::ByAnyChar(separators), absl::SkipEmpty());
}

// Returns `command` without its quotes, or nullopt if they enclose a separator. Such a string may
// be a command for another machine.
std::optional<std::string> remove_quotes(std::string_view command) {
  std::string result;
  char open_quote = '\0';
  for (const char character : command) {
    if (open_quote == '\0' && (character == '"' || character == '\'')) {
      open_quote = character;
    } else if (character == open_quote) {
      open_quote = '\0';
    } else if (open_quote != '\0' && std::ranges::count(" \t\n;&|()<>", character) > 0) {
      return std::nullopt;
    } else {
      result += character;
    }
  }
  return result;
}

// Accepts PATH and OPTION=PATH.
std::optional<std::string_view> parse_absolute_path(std::string_view word) {
  const size_t start = word.find('/');
  if (start > word.find(kNodeIndexPlaceholder) || (start > 0 && word[start - 1] != '=') ||
      word.find_first_of("*?[") != word.npos) {
    return std::nullopt;
  }
  return word.substr(start);
}

}  // namespace

std::vector<std::string> list_program_output_paths(std::string_view command) {
  const std::optional<std::string> text = remove_quotes(command);
  if (!text || text->find_first_of(kUnsupportedCharacters) != text->npos) return {};
  std::vector<std::string> paths;
  for (const std::string_view simple_command : split_text(*text, ";&|()\n")) {
    const std::vector<std::string_view> words = split_text(simple_command, " \t<>");
    if (words.empty() || (std::ranges::count(kCommandsWithoutOutput, words[0]) > 0 &&
                          simple_command.find('>') == simple_command.npos)) {
      continue;
    }
    for (const std::string_view word : words) {
      if (word.find(kNodeIndexPlaceholder) == word.npos) continue;
      const std::optional<std::string_view> path = parse_absolute_path(word);
      if (!path) return {};
      if (std::ranges::count(paths, *path) == 0) paths.emplace_back(*path);
    }
  }
  return paths;
}

}  // namespace mpp
