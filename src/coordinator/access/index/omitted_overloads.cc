#include "coordinator/access/index/omitted_overloads.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <algorithm>
#include <span>

#include "coordinator/query/analysis/postgres_tree.h"
#include "postgres/catalog_rows.h"

extern "C" {
#include "catalog/namespace.h"
#include "catalog/pg_namespace_d.h"
#include "catalog/pg_operator.h"
#include "catalog/pg_proc.h"
#include "catalog/pg_type_d.h"
#include "optimizer/tlist.h"
#include "parser/parse_coerce.h"
#include "parser/parse_func.h"
#include "utils/catcache.h"
#include "utils/lsyscache.h"
#include "utils/regproc.h"
#include "utils/syscache.h"
}

namespace mpp {
namespace {

// The types of a call's arguments before the parser has converted them.
struct ArgumentTypes {
  int count = 0;
  Oid oids[FUNC_MAX_ARGS] = {};
  // Otherwise every function with the name may take the arguments.
  bool are_positional = true;
};

// The code down to the end of OverloadSearch is C-style.
FuncCandidateList make_candidate(int argument_count) {
  auto* candidate = static_cast<FuncCandidateList>(
      palloc0(offsetof(_FuncCandidateList, args) + argument_count * sizeof(Oid)));
  candidate->nargs = argument_count;
  return candidate;
}

// Returns null if the function cannot have that many arguments.
FuncCandidateList make_function_candidate(const FormData_pg_proc& function, int argument_count) {
  const bool is_variadic = function.provariadic != InvalidOid;
  if (argument_count < function.pronargs - function.pronargdefaults ||
      (argument_count > function.pronargs && !is_variadic)) {
    return nullptr;
  }
  FuncCandidateList candidate = make_candidate(argument_count);
  for (int position = 0; position < argument_count; ++position) {
    candidate->args[position] = is_variadic && position >= function.pronargs - 1
                                    ? function.provariadic
                                    : function.proargtypes.values[position];
  }
  return candidate;
}

FuncCandidateList make_operator_candidate(const FormData_pg_operator& entry) {
  FuncCandidateList candidate = make_candidate(entry.oprleft == InvalidOid ? 1 : 2);
  candidate->args[0] = entry.oprleft;
  candidate->args[candidate->nargs - 1] = entry.oprright;
  return candidate;
}

// Returns false only if `other` cannot take the arguments, or the parser prefers `chosen`.
bool can_replace_candidate(FuncCandidateList other, FuncCandidateList chosen,
                           ArgumentTypes& types) {
  if (!types.are_positional) return true;
  if (other == nullptr || other->nargs != types.count) return false;
  if (!can_coerce_type(types.count, types.oids, other->args, COERCION_IMPLICIT)) return false;
  if (chosen == nullptr) return true;
  if (std::equal(other->args, other->args + types.count, chosen->args)) return false;
  // func_select_candidate() does not see an exact match of a domain.
  for (int position = 0; position < types.count; ++position) {
    if (other->args[position] == types.oids[position] &&
        chosen->args[position] != types.oids[position]) {
      return true;
    }
  }
  chosen->next = other;
  return func_select_candidate(types.count, types.oids, chosen) != chosen;
}

class OverloadSearch {
 public:
  OverloadSearch(const char* source, absl::FunctionRef<bool(Oid)> is_relevant_owner)
      : source_(source != nullptr ? source : ""), is_relevant_owner_(is_relevant_owner) {}

  const char* find_overload(Node* node) const {
    if (const auto* call = as<OpExpr>(node);
        IsA(node, OpExpr) || IsA(node, DistinctExpr) || IsA(node, NullIfExpr)) {
      return find_operator(call->opno, call->location, list_types(call->args));
    }
    if (const auto* test = as<ScalarArrayOpExpr>(node); IsA(node, ScalarArrayOpExpr)) {
      ArgumentTypes types = list_types(test->args);
      if (types.oids[1] != UNKNOWNOID) types.oids[1] = get_base_element_type(types.oids[1]);
      return find_operator(test->opno, test->location, types);
    }
    if (const auto* test = as<RowCompareExpr>(node); IsA(node, RowCompareExpr)) {
      for (int position = 0; position < list_length(test->opnos); ++position) {
        List* pair =
            lappend(lappend(NIL, list_nth(test->largs, position)), list_nth(test->rargs, position));
        const Oid operator_oid = list_nth_oid(test->opnos, position);
        if (const char* name = find_operator(operator_oid, -1, list_types(pair))) return name;
      }
    }
    if (const auto* call = as<Aggref>(node); IsA(node, Aggref)) {
      List* arguments = list_concat_copy(call->aggdirectargs, get_tlist_exprs(call->args, false));
      return find_function(call->aggfnoid, call->location, arguments, call->aggvariadic);
    }
    if (const auto* call = as<WindowFunc>(node); IsA(node, WindowFunc))
      return find_function(call->winfnoid, call->location, call->args, false);
    if (const auto* call = as<FuncExpr>(node);
        IsA(node, FuncExpr) && call->funcformat == COERCE_EXPLICIT_CALL) {
      return find_function(call->funcid, call->location, call->args, call->funcvariadic);
    }
    return nullptr;
  }

 private:
  [[nodiscard]] std::string_view get_text(int location) const {
    return location >= 0 && location < std::ssize(source_) ? source_.substr(location) : "";
  }

  [[nodiscard]] bool is_qualified(int location) const {
    return std::ranges::any_of(
        std::array{"pg_catalog.", "\"pg_catalog\".", "operator(pg_catalog."},
        [&](const char* prefix) { return absl::StartsWithIgnoreCase(get_text(location), prefix); });
  }

  // A constant of a built-in type counts as an untyped literal unless it is a number.
  Oid get_source_type(Node* argument) const {
    argument = strip_implicit_coercions(argument);
    if (IsA(argument, CollateExpr)) return get_source_type(as_node(as<CollateExpr>(argument)->arg));
    if (!IsA(argument, Const) || exprType(argument) >= FirstNormalObjectId)
      return exprType(argument);
    const std::string_view text = get_text(as<Const>(argument)->location);
    const bool is_number =
        !text.empty() && (absl::ascii_isdigit(text[0]) || text[0] == '-' || text[0] == '.');
    return is_number ? exprType(argument) : UNKNOWNOID;
  }

  ArgumentTypes list_types(List* arguments) const {
    ArgumentTypes types;
    foreach_ptr(Node, argument, arguments) {
      if (IsA(argument, NamedArgExpr) || types.count == FUNC_MAX_ARGS) {
        types.are_positional = false;
        break;
      }
      types.oids[types.count++] = get_source_type(argument);
    }
    return types;
  }

  [[nodiscard]] bool is_omitted_object(Oid schema_oid, Oid owner_oid) const {
    return schema_oid != PG_CATALOG_NAMESPACE && !isAnyTempNamespace(schema_oid) &&
           is_relevant_owner_(owner_oid);
  }

  [[nodiscard]] const char* find_operator(Oid operator_oid, int location,
                                          ArgumentTypes types) const {
    if (operator_oid >= FirstNormalObjectId || is_qualified(location)) return nullptr;
    auto& chosen = get_form<FormData_pg_operator>(
        SearchSysCacheCopy1(OPEROID, ObjectIdGetDatum(operator_oid)));
    const char* description = nullptr;
    CatCList* list = SearchSysCacheList1(OPERNAMENSP, NameGetDatum(&chosen.oprname));
    for (CatCTup* member : std::span(list->members, list->n_members)) {
      const auto& other = get_form<FormData_pg_operator>(&member->tuple);
      if (is_omitted_object(other.oprnamespace, other.oprowner) &&
          can_replace_candidate(make_operator_candidate(other), make_operator_candidate(chosen),
                                types)) {
        description = format_operator(other.oid);
      }
    }
    ReleaseCatCacheList(list);
    return description;
  }

  const char* find_function(Oid function_oid, int location, List* arguments,
                            bool has_variadic_array) const {
    if (function_oid >= FirstNormalObjectId || is_qualified(location)) return nullptr;
    const bool is_expandable = has_variadic_array && IsA(llast(arguments), ArrayExpr);
    if (is_expandable) {
      arguments = list_concat(list_copy_head(arguments, list_length(arguments) - 1),
                              as<ArrayExpr>(llast(arguments))->elements);
    }
    ArgumentTypes types = list_types(arguments);
    types.are_positional &= is_expandable || !has_variadic_array;
    auto& chosen =
        get_form<FormData_pg_proc>(SearchSysCacheCopy1(PROCOID, ObjectIdGetDatum(function_oid)));
    const char* description = nullptr;
    CatCList* list = SearchSysCacheList1(PROCNAMEARGSNSP, NameGetDatum(&chosen.proname));
    for (CatCTup* member : std::span(list->members, list->n_members)) {
      const auto& other = get_form<FormData_pg_proc>(&member->tuple);
      if (is_omitted_object(other.pronamespace, other.proowner) &&
          can_replace_candidate(make_function_candidate(other, types.count),
                                make_function_candidate(chosen, types.count), types)) {
        description = format_procedure(other.oid);
      }
    }
    ReleaseCatCacheList(list);
    return description;
  }

  const std::string_view source_;
  const absl::FunctionRef<bool(Oid)> is_relevant_owner_;
};

}  // namespace

const char* find_omitted_overload(Query* query, const char* source,
                                  absl::FunctionRef<bool(Oid)> is_relevant_owner) {
  const OverloadSearch search(source, is_relevant_owner);
  const char* description = nullptr;
  has_descendant(query, [&](Node* node, Index) {
    description = call_postgres([&] { return search.find_overload(node); });
    return description != nullptr;
  });
  return description;
}

}  // namespace mpp
