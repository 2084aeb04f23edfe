#include "postgres/locale_data.h"

#include <string>

#include "execution/expression/regex_translation.h"
#include "execution/expression_evaluator.h"
#include "postgres/time_zone_data.h"

#include "postgres/server.h"

extern "C" {
#include "common/unicode_case.h"
#include "common/unicode_category.h"
#include "mb/pg_wchar.h"
}

namespace mpp {
namespace {

// Planes 2 and above have no letters with case.
constexpr pg_wchar kEndOfCasedCodePoints = 0x20000;

std::string encode_code_point(pg_wchar code_point) {
  std::string text(unicode_utf8len(code_point), '\0');
  unicode_to_utf8(code_point, reinterpret_cast<unsigned char*>(text.data()));
  return text;
}

CaseMapping list_case_mapping(pg_wchar (*convert)(pg_wchar)) {
  CaseMapping mapping;
  for (pg_wchar code_point = 0x80; code_point < kEndOfCasedCodePoints; ++code_point) {
    if (const pg_wchar converted = convert(code_point); converted != code_point) {
      mapping.emplace_back(encode_code_point(code_point), encode_code_point(converted));
    }
  }
  return mapping;
}

}  // namespace

void share_locale_data() {
  // Child processes inherit the result, and need not read the files again.
  hash_time_zone_files();
  // These functions only search constant tables, so any thread may call them.
  set_character_class("alpha", pg_u_isalpha);
  set_character_class("lower", pg_u_islower);
  set_character_class("upper", pg_u_isupper);
  set_character_class("space", pg_u_isspace);
  set_character_class("digit", [](pg_wchar code_point) { return pg_u_isdigit(code_point, true); });
  set_character_class("alnum", [](pg_wchar code_point) { return pg_u_isalnum(code_point, true); });
  set_character_class("punct", [](pg_wchar code_point) { return pg_u_ispunct(code_point, true); });
  set_character_class("word", [](pg_wchar code_point) {
    return code_point == '_' || pg_u_isalnum(code_point, true);
  });
  set_case_mappings(list_case_mapping(unicode_lowercase_simple),
                    list_case_mapping(unicode_uppercase_simple));
}

}  // namespace mpp
