#include "coordinator/analysis/setting_changes.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>
#include <span>

#include "coordinator/analysis/domain_checks.h"
#include "coordinator/analysis/function_source.h"

extern "C" {
#include "access/genam.h"
#include "access/htup_details.h"
#include "access/table.h"
#include "catalog/pg_cast.h"
#include "catalog/pg_class.h"
#include "catalog/pg_proc.h"
#include "catalog/pg_rewrite_d.h"
#include "catalog/pg_type_d.h"
#include "rewrite/rewriteSupport.h"
#include "utils/builtins.h"
#include "utils/fmgroids.h"
#include "utils/guc.h"
#include "utils/lsyscache.h"
#include "utils/syscache.h"
}

namespace mpp {
namespace {

bool is_any_of(const Token& token, std::initializer_list<std::string_view> words) {
  return token.code != kString && std::ranges::count(words, token.text) > 0;
}

bool precedes_statement(const Token& token) {
  return is_any_of(token, {";", "begin", "then", "else", "loop"});
}

// Returns the first argument of the call at the start of `tokens`, if it is a string constant.
std::string_view get_literal_argument(std::span<const Token> tokens) {
  const bool is_literal =
      get_token(tokens, 2).code == kString && is_any_of(get_token(tokens, 3), {",", ")"});
  return is_literal ? get_token(tokens, 2).text : std::string_view();
}

// The functions down to list_user_casts() are C-style code.
bool may_scan_run_unknown_code(Oid relation_oid) {
  HeapTuple tuple = SearchSysCacheCopy1(RELOID, ObjectIdGetDatum(relation_oid));
  const auto* relation = tuple != nullptr ? as<FormData_pg_class>(GETSTRUCT(tuple)) : nullptr;
  return relation == nullptr || relation->relrowsecurity ||
         relation->relkind == RELKIND_FOREIGN_TABLE;
}

// Returns null unless `relation_oid` is a view. Takes no lock on it.
void* read_view_definition(Oid relation_oid) {
  if (get_rel_relkind(relation_oid) != RELKIND_VIEW) return nullptr;
  HeapTuple tuple = SearchSysCacheCopy2(RULERELNAME, ObjectIdGetDatum(relation_oid),
                                        CStringGetDatum(ViewSelectRuleName));
  if (tuple == nullptr) return nullptr;
  return stringToNode(
      TextDatumGetCString(SysCacheGetAttrNotNull(RULERELNAME, tuple, Anum_pg_rewrite_ev_action)));
}

List* list_user_casts() {
  ScanKeyData key;
  ScanKeyInit(&key, Anum_pg_cast_oid, BTGreaterEqualStrategyNumber, F_OIDGE,
              ObjectIdGetDatum(FirstNormalObjectId));
  Relation casts = table_open(CastRelationId, AccessShareLock);
  SysScanDesc scan = systable_beginscan(casts, CastOidIndexId, true, nullptr, 1, &key);
  List* function_oids = NIL;
  while (HeapTuple tuple = systable_getnext(scan)) {
    function_oids = lappend_oid(function_oids, as<FormData_pg_cast>(GETSTRUCT(tuple))->castfunc);
  }
  systable_endscan(scan);
  table_close(casts, AccessShareLock);
  return function_oids;
}

// Collects the settings that stable functions read, or those that volatile ones assign.
class SettingCollector {
 public:
  explicit SettingCollector(Volatility volatility) : volatility_(volatility) {}

  void add_node(Node* node) {
    if (IsA(node, CoerceToDomain)) return add_type(as<CoerceToDomain>(node)->resulttype);
    const FunctionProperties properties = analyze_node(node);
    if (!IsA(node, FuncExpr) || properties.is_mutable()) add_constructed_types(node);
    if (!properties.is_user_defined) return add_properties(properties);
    visit_node_functions(node, [&](Oid function_oid) { add_function(function_oid); });
  }

  void add_tree(void* tree) {
    visit_descendants(tree, [&](Node* node, Index) { add_node(node); });
  }

  SettingSet collect_settings() {
    is_in_body_ = true;
    while (!pending_function_oids_.empty() && !settings_.has_all()) {
      for (const Oid function_oid : std::exchange(pending_function_oids_, {}))
        add_definition(function_oid);
    }
    return settings_;
  }

 private:
  [[nodiscard]] bool collects_reads() const { return volatility_ == Volatility::kStable; }

  void add_unknown_code() {
    if (collects_reads()) settings_.add_groups(kAllSettings);
  }

  void add_properties(const FunctionProperties& properties) {
    settings_.add_settings(collects_reads() ? properties.read_settings
                                            : properties.assigned_settings);
    if (is_in_body_ && properties.effect == Effect::kAny) add_unknown_code();
  }

  void add_type(Oid type_oid) {
    if (visited_type_oids_.insert(type_oid).second) add_tree(list_nested_domain_checks(type_oid));
  }

  // Adds the types whose values `node` may construct, which checks the constraints of domains.
  void add_constructed_types(Node* node) {
    if (IsA(node, CoerceViaIO) || IsA(node, JsonExpr) || IsA(node, FuncExpr))
      add_type(exprType(node));
    if (IsA(node, RangeTblFunction)) {
      foreach_oid(type_oid, as<RangeTblFunction>(node)->funccoltypes) add_type(type_oid);
    } else if (IsA(node, TableFunc)) {
      foreach_oid(type_oid, as<TableFunc>(node)->coltypes) add_type(type_oid);
    } else if (IsA(node, FuncExpr) && as<FuncExpr>(node)->args != NIL) {
      const Oid type_oid = exprType(as_node(linitial(as<FuncExpr>(node)->args)));
      const bool is_template =
          absl::StrContains(get_builtin_symbol(as<FuncExpr>(node)->funcid), "_populate_record");
      if (is_template) add_type(type_oid);
      // An input function receives its type as a value, and so does an anonymous record.
      if (type_oid == (is_template ? RECORDOID : CSTRINGOID)) add_unknown_code();
    }
  }

  void add_function(Oid function_oid) {
    if (function_oid == InvalidOid) return;
    const FunctionProperties properties = analyze_function(function_oid);
    if (!properties.is_user_defined || properties.volatility != volatility_) {
      add_properties(properties);
    }
    if (properties.is_user_defined && visited_function_oids_.insert(function_oid).second) {
      pending_function_oids_.push_back(function_oid);
    }
  }

  void add_definition(Oid function_oid) {
    HeapTuple tuple =
        call_postgres([&] { return SearchSysCacheCopy1(PROCOID, ObjectIdGetDatum(function_oid)); });
    if (tuple == nullptr) return;
    const auto read_text = [&](AttrNumber number) {
      return call_postgres([&] {
        bool is_null = false;
        const Datum value = SysCacheGetAttr(PROCOID, tuple, number, &is_null);
        return is_null ? nullptr : TextDatumGetCString(value);
      });
    };
    // The declared volatility covers neither default arguments nor the functions of an aggregate.
    if (const char* defaults = read_text(Anum_pg_proc_proargdefaults)) {
      add_tree(call_postgres([&] { return stringToNode(defaults); }));
    }
    const List* support_oids = call_postgres([&] { return list_support_functions(function_oid); });
    foreach_oid(support_oid, support_oids) add_function(support_oid);
    // The source text of a caller has no token for the casts of the arguments.
    const auto* function = as<FormData_pg_proc>(GETSTRUCT(tuple));
    for (const Oid type_oid : std::span(&function->proargtypes.values[0], function->pronargs)) {
      add_type(type_oid);
    }
    if (analyze_function(function_oid).volatility != volatility_) return;
    add_type(function->prorettype);
    const std::string_view language =
        call_postgres([&] { return get_language_name(function->prolang, false); });
    if (const char* stored_tree = read_text(Anum_pg_proc_prosqlbody)) {
      add_stored_tree(call_postgres([&] { return stringToNode(stored_tree); }));
    } else if (language == "sql" || language == "plpgsql") {
      add_tokens(split_tokens(read_text(Anum_pg_proc_prosrc)));
    } else {
      add_unknown_code();
    }
  }

  void add_tokens(std::span<const Token> tokens) {
    if (tokens.empty()) add_unknown_code();
    if (collects_reads() && !std::exchange(has_implicit_calls_, true)) add_implicit_calls();
    for (size_t index = 1; index < tokens.size(); ++index) {
      const std::span<const Token> remainder = tokens.subspan(index);
      if (tokens[index].code == kIdentifier) add_identifier(remainder);
      if (collects_reads()) {
        add_token_reads(tokens[index]);
      } else if (tokens[index].code == kString) {
        add_dynamic_command(tokens[index].text);
      } else if (precedes_statement(tokens[index - 1])) {
        add_set_command(remainder);
      }
    }
  }

  // Casts, and the operators of IN, BETWEEN and LIKE, have no token.
  void add_implicit_calls() {
    settings_.add_groups(kBuiltinInputSettings);
    foreach_oid(function_oid, call_postgres(list_user_casts)) add_function(function_oid);
    for (const char* name :
         {"=", "<>", "<", "<=", ">", ">=", "~", "!~", "~~", "!~~", "~~*", "!~~*"}) {
      add_operator(name);
    }
  }

  void add_identifier(std::span<const Token> tokens) {
    if (tokens[0].text == (collects_reads() ? "current_setting" : "set_config")) {
      // Unlike a computed read, a computed assignment is left to SettingGuard.
      const std::string_view name = get_literal_argument(tokens);
      if (collects_reads() || !name.empty()) settings_.add_name(name);
      return;
    }
    const List* oids =
        call_postgres([&] { return list_named_objects(PROCNAMEARGSNSP, tokens[0].text); });
    foreach_oid(function_oid, oids) {
      // A user's function of a row can be called like a column.
      if (function_oid >= FirstNormalObjectId || get_token(tokens, 1).code == '(')
        add_function(function_oid);
    }
  }

  void add_token_reads(const Token& token) {
    if (token.code == kUnicodeIdentifier || is_any_of(token, {"execute", "show"}))
      add_unknown_code();
    if (token.code == kOperator || token.code < kIdentifier) add_operator(token.text);
    if (token.code != kIdentifier) return;
    const List* oids = call_postgres([&] { return list_named_objects(RELNAMENSP, token.text); });
    foreach_oid(relation_oid, oids) add_relation(relation_oid);
    oids = call_postgres([&] { return list_named_objects(TYPENAMENSP, token.text); });
    foreach_oid(type_oid, oids) add_type(type_oid);
  }

  void add_operator(const std::string& name) {
    const List* oids = call_postgres([&] { return list_named_objects(OPERNAMENSP, name); });
    foreach_oid(operator_oid, oids) {
      if (operator_oid < FirstNormalObjectId) continue;
      add_function(call_postgres([&] { return get_opcode(operator_oid); }));
    }
  }

  // The rewriter has not expanded the views and policies of `tree`.
  void add_stored_tree(void* tree) {
    visit_descendants(tree, [&](Node* node, Index) {
      add_node(node);
      if (IsA(node, RangeTblEntry)) add_relation(as<RangeTblEntry>(node)->relid);
    });
  }

  void add_relation(Oid relation_oid) {
    if (!collects_reads() || relation_oid == InvalidOid ||
        !visited_relation_oids_.insert(relation_oid).second) {
      return;
    }
    if (call_postgres([&] { return may_scan_run_unknown_code(relation_oid); })) add_unknown_code();
    add_stored_tree(call_postgres([&] { return read_view_definition(relation_oid); }));
  }

  // `text` may be only the start of an argument of EXECUTE, which the lexer would refuse, so it is
  // also split into words.
  void add_dynamic_command(std::string_view text) {
    if (text.find_first_of(" \t\n") == text.npos) return;
    add_tokens(split_tokens(std::string(text).c_str()));
    const std::string commands = absl::AsciiStrToLower(absl::StrReplaceAll(text, {{";", " ; "}}));
    std::vector<Token> words = {{';', ";"}};
    for (const std::string_view word :
         absl::StrSplit(commands, absl::ByAnyChar(" \t\r\n=(),'\""), absl::SkipEmpty())) {
      words.push_back({kIdentifier, std::string(word)});
    }
    for (size_t index = 1; index < words.size(); ++index) {
      if (precedes_statement(words[index - 1])) add_set_command(std::span(words).subspan(index));
      const std::string name = words[index].text.substr(words[index].text.rfind('.') + 1);
      if (name == "set_config") add_assigned_name(get_token(words, index + 1).text);
      add_identifier(std::array{Token{kIdentifier, name}});
    }
  }

  void add_set_command(std::span<const Token> tokens) {
    if (!is_any_of(tokens[0], {"set", "reset"})) return;
    size_t index = is_any_of(get_token(tokens, 1), {"local", "session"}) ? 2 : 1;
    std::string name = get_token(tokens, index).text;
    for (; get_token(tokens, index + 1).code == '.'; index += 2) {
      name += "." + get_token(tokens, index + 2).text;
    }
    add_assigned_name(name);
  }

  void add_assigned_name(const std::string& name) {
    // A computed name, or a keyword as in SET TIME ZONE and RESET ALL, may be any setting.
    if (name.empty() || name.ends_with('.') || name.find_first_of("%$") != name.npos ||
        is_any_of({kIdentifier, name},
                  {"all", "authorization", "names", "schema", "time", "xml"})) {
      return settings_.add_groups(kAllSettings);
    }
    // The SET clause of a dynamic UPDATE names a column instead.
    if (name.find('.') != name.npos ||
        call_postgres([&] { return GetConfigOption(name.c_str(), true, false); }) != nullptr) {
      settings_.add_name(name);
    }
  }

  const Volatility volatility_;
  SettingSet settings_;
  absl::flat_hash_set<Oid> visited_function_oids_;
  absl::flat_hash_set<Oid> visited_relation_oids_;
  absl::flat_hash_set<Oid> visited_type_oids_;
  std::vector<Oid> pending_function_oids_;
  bool is_in_body_ = false;
  bool has_implicit_calls_ = false;
};

SettingSet collect_tree_settings(void* tree, Volatility volatility) {
  SettingCollector collector(volatility);
  collector.add_tree(tree);
  return collector.collect_settings();
}

}  // namespace

SettingSet find_node_reads(Node* node) {
  SettingCollector collector(Volatility::kStable);
  collector.add_node(node);
  return collector.collect_settings();
}

List* list_changed_settings(Query* statement) {
  const SettingSet settings = collect_tree_settings(statement, Volatility::kVolatile);
  List* names = NIL;
  for (const std::string& name :
       settings.has_all() ? std::vector<std::string>(1) : settings.list_names()) {
    names = call_postgres([&] { return lappend(names, makeString(pstrdup(name.c_str()))); });
  }
  return names;
}

bool reads_any_setting(void* tree, const List* changed_settings) {
  return changed_settings != NIL && call_cpp([&] {
           const SettingSet settings = collect_tree_settings(tree, Volatility::kStable);
           foreach_node(String, name, changed_settings) {
             if (*name->sval == '\0' ? !settings.is_empty() : settings.has_setting(name->sval))
               return true;
           }
           return false;
         });
}

}  // namespace mpp
