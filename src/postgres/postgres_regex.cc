#include "postgres/postgres_regex.h"

#include <vector>

#include "execution/expression/utf8.h"
#include "postgres/error_boundary.h"

extern "C" {
#include "catalog/namespace.h"
#include "mb/pg_wchar.h"
#include "nodes/value.h"
#include "regex/regex.h"
#include "utils/builtins.h"
}

namespace mpp {
namespace {

// C-style code.
regex_t* compile_pattern(const RegexSearch& search) {
  List* name =
      lappend(lappend(NIL, makeString(pstrdup("pg_catalog"))), makeString(pstrdup("pg_c_utf8")));
  return RE_compile_and_cache(
      cstring_to_text_with_len(search.pattern.data(), static_cast<int>(search.pattern.size())),
      REG_ADVANCED | (search.ignores_case ? REG_ICASE : 0), get_collation_oid(name, false));
}

}  // namespace

void search_in_postgres(const RegexSearch& search, absl::FunctionRef<void()> visit) {
  std::vector<pg_wchar> characters(search.text.size() + 1);
  const int character_count = pg_mb2wchar_with_len(search.text.data(), characters.data(),
                                                   static_cast<int>(search.text.size()));
  regex_t* regex = call_postgres([&] { return compile_pattern(search); });
  std::vector<regmatch_t> matches(search.submatches.size());
  // The text from the character `start` on.
  std::string_view remainder = search.text;
  for (regoff_t start = 0; start <= character_count;) {
    const int status = call_postgres([&] {
      return pg_regexec(regex, characters.data(), character_count, start, nullptr, matches.size(),
                        matches.data(), 0);
    });
    if (status == REG_NOMATCH) return;
    if (status != REG_OKAY)
      throw_error("2201B", "regular expression failed with status {}", status);
    for (size_t index = 0; index < matches.size(); ++index) {
      const auto [begin, end] = matches[index];
      search.submatches[index] =
          begin < 0 ? std::string_view()
                    : take_characters(drop_characters(remainder, begin - start), end - begin);
    }
    visit();
    if (!search.is_global) return;
    const regoff_t next_start = matches[0].rm_eo + (matches[0].rm_so == matches[0].rm_eo ? 1 : 0);
    remainder = drop_characters(remainder, next_start - std::exchange(start, next_start));
  }
}

}  // namespace mpp
