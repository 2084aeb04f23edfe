#include "coordinator/query/analysis/setting_changes.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <re2/re2.h>

#include <span>
#include <string>
#include <vector>

#include "coordinator/query/analysis/setting_set.h"

extern "C" {
#include "access/htup_details.h"
#include "access/transam.h"
#include "catalog/pg_proc.h"
#include "utils/builtins.h"
#include "utils/catcache.h"
#include "utils/fmgroids.h"
#include "utils/guc.h"
#include "utils/syscache.h"
}

namespace mpp {
namespace {

// The functions down to read_function_source() are C-style code.
bool append_function(Oid function_oid, void* function_oids) {
  if (function_oid >= FirstNormalObjectId) {
    List*& oids = *as<List*>(function_oids);
    oids = list_append_unique_oid(oids, function_oid);
  }
  return false;
}

// Appends the overloads of all schemas.
void append_named_functions(const char* name, List*& function_oids) {
  CatCList* functions = SearchSysCacheList1(PROCNAMEARGSNSP, CStringGetDatum(name));
  for (CatCTup* member : std::span(&functions->members[0], functions->n_members)) {
    append_function(reinterpret_cast<Form_pg_proc>(GETSTRUCT(&member->tuple))->oid, &function_oids);
  }
  ReleaseSysCacheList(functions);
}

void append_setting(const char* name, List*& settings) {
  settings = lappend(settings, makeString(pstrdup(name != nullptr ? name : "")));
}

struct FunctionSource {
  const char* source = "";
  // Set instead for a body in the syntax of the SQL standard.
  void* tree = nullptr;
};

// Returns an empty body unless the function has that `volatility`.
FunctionSource read_function_source(Oid function_oid, char volatility) {
  FunctionSource body;
  HeapTuple tuple = SearchSysCache1(PROCOID, ObjectIdGetDatum(function_oid));
  if (!HeapTupleIsValid(tuple)) return body;
  if (reinterpret_cast<Form_pg_proc>(GETSTRUCT(tuple))->provolatile == volatility) {
    bool is_null = false;
    const Datum tree = SysCacheGetAttr(PROCOID, tuple, Anum_pg_proc_prosqlbody, &is_null);
    if (!is_null) body.tree = stringToNode(TextDatumGetCString(tree));
    body.source = TextDatumGetCString(SysCacheGetAttrNotNull(PROCOID, tuple, Anum_pg_proc_prosrc));
  }
  ReleaseSysCache(tuple);
  return body;
}

void append_tree_calls(void* tree, List*& function_oids, List*& settings) {
  visit_descendants(tree, [&](Node* node, Index) {
    call_postgres([&] {
      if (IsA(node, FuncExpr) && as<FuncExpr>(node)->funcid == F_SET_CONFIG) {
        append_setting(get_setting_name(*as<FuncExpr>(node)), settings);
      }
      check_functions_in_node(node, append_function, &function_oids);
    });
  });
}

// A match in a comment or a string only costs speed, here and in append_source_settings().
void append_source_calls(std::string_view source, List*& function_oids) {
  static const RE2 call_pattern(R"re((?:"([^"]+)"|([\w$\x80-\xff]+))\s*\()re", RE2::Latin1);
  std::string quoted_name;
  std::string plain_name;
  while (RE2::FindAndConsume(&source, call_pattern, &quoted_name, &plain_name)) {
    const std::string name =
        (quoted_name + absl::AsciiStrToLower(plain_name)).substr(0, NAMEDATALEN - 1);
    call_postgres([&] { append_named_functions(name.c_str(), function_oids); });
  }
}

// Returns the setting that SET or RESET changes if `word` follows it, an empty name if that is
// unknown, and null if `word` is rather a column of an UPDATE.
const char* resolve_setting_name(const std::string& word) {
  constexpr std::pair<std::string_view, const char*> kKeywords[] = {{"all", ""},
                                                                    {"authorization", ""},
                                                                    {"local", ""},
                                                                    {"names", "client_encoding"},
                                                                    {"schema", "search_path"},
                                                                    {"session", ""},
                                                                    {"time", "timezone"},
                                                                    {"xml", "xmloption"}};
  for (const auto& [keyword, name] : kKeywords) {
    if (word == keyword) return name;
  }
  const bool is_setting =
      word.find('.') != std::string::npos ||
      call_postgres([&] { return GetConfigOption(word.c_str(), true, false); }) != nullptr;
  return is_setting ? word.c_str() : nullptr;
}

void append_source_settings(std::string_view source, List*& settings) {
  static const RE2 command_pattern(
      R"((?is)(?:^|[;'$]|\b(?:begin|then|else|loop)\b)(?:\s|--[^\n]*\n|/\*.*?\*/)*(?:re)?set\s+)"
      R"((?:(?:local|session)\s+)?(?:(\w+(?:\.\w+)*)(?:[\s=]|$))?)",
      RE2::Latin1);
  static const RE2 call_pattern(R"((?i)\bset_config\b(?:\s*\(\s*'([\w.]+)'\s*,)?)", RE2::Latin1);
  for (const RE2* pattern : {&command_pattern, &call_pattern}) {
    std::string_view remainder = source;
    for (std::string word; RE2::FindAndConsume(&remainder, *pattern, &word);) {
      if (word.empty()) continue;
      absl::AsciiStrToLower(&word);
      if (const char* name = resolve_setting_name(word)) {
        call_postgres([&] { append_setting(name, settings); });
      }
    }
  }
}

// Adds the reads of `tree` to `settings`. Returns the sources of the stable functions that it
// calls.
std::string collect_stable_reads(void* tree, SettingSet& settings) {
  List* function_oids = NIL;
  const auto add_tree = [&](void* part) {
    List* unused_changes = NIL;
    settings.add_tree_reads(part);
    append_tree_calls(part, function_oids, unused_changes);
  };
  add_tree(tree);
  std::string sources;
  for (int index = 0; index < list_length(function_oids); ++index) {
    const FunctionSource body = call_postgres([&] {
      return read_function_source(list_nth_oid(function_oids, index), PROVOLATILE_STABLE);
    });
    add_tree(body.tree);
    append_source_calls(body.source, function_oids);
    sources += body.source;
  }
  return sources;
}

}  // namespace

List* list_changed_settings(Query* statement) {
  List* settings = NIL;
  List* function_oids = NIL;
  append_tree_calls(statement, function_oids, settings);
  for (int index = 0; index < list_length(function_oids); ++index) {
    const Oid function_oid = list_nth_oid(function_oids, index);
    const FunctionSource body =
        call_postgres([&] { return read_function_source(function_oid, PROVOLATILE_VOLATILE); });
    append_tree_calls(body.tree, function_oids, settings);
    append_source_calls(body.source, function_oids);
    append_source_settings(body.source, settings);
  }
  return settings;
}

bool reads_any_setting(void* tree, const List* changed_settings) {
  if (changed_settings == NIL) return false;
  return call_cpp([&] {
    SettingSet settings;
    const std::string sources = collect_stable_reads(tree, settings);
    foreach_node(String, setting, changed_settings) {
      const std::string_view name = setting->sval;
      if (name.empty() ? !settings.is_empty()
                       : settings.has_setting(name) || absl::StrContainsIgnoreCase(sources, name)) {
        return true;
      }
    }
    return false;
  });
}

}  // namespace mpp
