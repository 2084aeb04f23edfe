#include "coordinator/analysis/function_source.h"

#include <array>

extern "C" {
#include "access/htup_details.h"
#include "catalog/pg_aggregate.h"
#include "common/keywords.h"
#include "parser/scanner.h"
#include "utils/catcache.h"
#include "utils/syscache.h"
}

namespace mpp {

// The lexer holds no resource but memory.
std::vector<Token> split_tokens(const char* source) {
  core_yy_extra_type state;
  core_yyscan_t scanner =
      call_postgres([&] { return scanner_init(source, &state, &ScanKeywords, ScanKeywordTokens); });
  state.escape_string_warning = false;
  std::vector<Token> tokens = {{';', ";"}};
  core_YYSTYPE value;
  YYLTYPE location = 0;
  try {
    while (const int code = call_postgres([&] { return core_yylex(&value, &location, scanner); })) {
      if (code >= kFirstKeyword) {
        tokens.push_back({kIdentifier, value.keyword});
      } else if (code >= kLessEquals) {
        tokens.push_back({kOperator, std::array{"<=", ">=", "<>"}[code - kLessEquals]});
      } else if (code == kIdentifier || code == kString || code == kOperator) {
        tokens.push_back({code, value.str});
      } else {
        tokens.push_back({code, std::string(code < kIdentifier ? 1 : 0, static_cast<char>(code))});
      }
    }
  } catch (const PostgresError& error) {
    const std::string& code = error.get_info().sqlstate;
    if (!code.starts_with("42") && !code.starts_with("22") && !code.starts_with("0A")) throw;
    return {};
  }
  return tokens;
}

const Token& get_token(std::span<const Token> tokens, size_t index) {
  static const Token end;
  return index < tokens.size() ? tokens[index] : end;
}

// The OID is the first column of each catalog.
List* list_named_objects(int cache_id, const std::string& name) {
  List* oids = NIL;
  CatCList* objects = SearchSysCacheList1(cache_id, CStringGetDatum(name.c_str()));
  for (CatCTup* member : std::span(&objects->members[0], objects->n_members)) {
    oids = lappend_oid(oids, *as<Oid>(GETSTRUCT(&member->tuple)));
  }
  ReleaseSysCacheList(objects);
  return oids;
}

List* list_support_functions(Oid function_oid) {
  HeapTuple tuple = SearchSysCacheCopy1(AGGFNOID, ObjectIdGetDatum(function_oid));
  if (tuple == nullptr) return NIL;
  const auto& aggregate = *as<FormData_pg_aggregate>(GETSTRUCT(tuple));
  List* oids = NIL;
  for (const Oid oid : {aggregate.aggtransfn, aggregate.aggfinalfn, aggregate.aggcombinefn,
                        aggregate.aggmtransfn, aggregate.aggminvtransfn, aggregate.aggmfinalfn}) {
    oids = lappend_oid(oids, oid);
  }
  return oids;
}

}  // namespace mpp
