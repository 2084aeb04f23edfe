#include "coordinator/query/analysis/setting_set.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <algorithm>

extern "C" {
#include "access/transam.h"
#include "catalog/pg_proc.h"
#include "utils/builtins.h"
#include "utils/fmgroids.h"
#include "utils/lsyscache.h"
}

namespace mpp {
namespace {

constexpr std::string_view kBuiltinInputs[] = {"array_nulls",
                                               "bytea_output",
                                               "client_encoding",
                                               "DateStyle",
                                               "default_text_search_config",
                                               "extra_float_digits",
                                               "IntervalStyle",
                                               "lc_monetary",
                                               "lc_numeric",
                                               "lc_time",
                                               "quote_all_identifiers",
                                               "role",
                                               "search_path",
                                               "session_authorization",
                                               "TimeZone",
                                               "timezone_abbreviations",
                                               "xmlbinary",
                                               "xmloption"};
constexpr Oid kClockFunctionOids[] = {F_NOW, F_STATEMENT_TIMESTAMP, F_TRANSACTION_TIMESTAMP};

}  // namespace

const char* get_setting_name(const FuncExpr& call) {
  const auto* name = as<Const>(linitial(call.args));
  return IsA(name, Const) && !name->constisnull ? TextDatumGetCString(name->constvalue) : nullptr;
}

void SettingSet::add_node_reads(Node* node) {
  if (const auto* call = as<FuncExpr>(node);
      IsA(node, FuncExpr) &&
      (call->funcid == F_CURRENT_SETTING_TEXT || call->funcid == F_CURRENT_SETTING_TEXT_BOOL)) {
    const char* name = call_postgres([&] { return get_setting_name(*call); });
    has_all_ |= name == nullptr;
    if (name != nullptr) names_.insert(absl::AsciiStrToLower(name));
    return;
  }
  // The date and time functions precede the others in that enumeration.
  if (IsA(node, SQLValueFunction) && as<SQLValueFunction>(node)->op <= SVFOP_LOCALTIMESTAMP_N) {
    names_.insert("timezone");
    return;
  }
  has_builtin_inputs_ |= IsA(node, SQLValueFunction) || IsA(node, JsonConstructorExpr) ||
                         IsA(node, JsonExpr) || IsA(node, XmlExpr);
  const auto add_function = [](Oid function_oid, void* context) {
    SettingSet& settings = *as<SettingSet>(context);
    if (func_volatile(function_oid) != PROVOLATILE_STABLE) return false;
    const std::string_view symbol = get_builtin_symbol(function_oid);
    if (symbol.starts_with("timestamp") || symbol.starts_with("date_") ||
        symbol.starts_with("extract_")) {
      settings.names_.insert({"timezone", "timezone_abbreviations"});
      if (symbol.ends_with("_in") || symbol.ends_with("_out")) settings.names_.insert("datestyle");
      if (symbol.ends_with("_to_char")) settings.names_.insert("lc_time");
      return false;
    }
    settings.has_builtin_inputs_ |= std::ranges::count(kClockFunctionOids, function_oid) == 0;
    return false;
  };
  call_postgres([&] { check_functions_in_node(node, add_function, this); });
}

void SettingSet::add_tree_reads(void* tree) {
  visit_descendants(tree, [&](Node* node, Index) { add_node_reads(node); });
}

std::vector<std::string> SettingSet::list_names() const {
  std::vector<std::string> names(names_.begin(), names_.end());
  if (has_builtin_inputs_)
    names.insert(names.end(), std::begin(kBuiltinInputs), std::end(kBuiltinInputs));
  return names;
}

bool SettingSet::has_setting(std::string_view name) const {
  const auto is_name = [&](std::string_view other) { return absl::EqualsIgnoreCase(name, other); };
  return has_all_ || std::ranges::any_of(names_, is_name) ||
         (has_builtin_inputs_ && std::ranges::any_of(kBuiltinInputs, is_name));
}

}  // namespace mpp
