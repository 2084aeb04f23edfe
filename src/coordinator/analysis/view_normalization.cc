#include "coordinator/analysis/view_normalization.h"

#include "coordinator/analysis/subquery_inlining.h"

extern "C" {
#include "catalog/pg_proc_d.h"
#include "catalog/pg_type_d.h"
#include "parser/parse_oper.h"
#include "utils/fmgroids.h"
#include "utils/lsyscache.h"
}

// This file is C-style code: no frame holds an object with a destructor.
namespace mpp {
namespace {

bool is_call_of(Node* node, Oid function_oid) {
  return IsA(node, FuncExpr) && as<FuncExpr>(node)->funcid == function_oid;
}

// Returns the only argument that is not a constant, if `node` calls a built-in function that is not
// volatile. Else returns null.
Node* find_variable_argument(Node* node) {
  if (!IsA(node, FuncExpr) && !IsA(node, OpExpr)) return nullptr;
  const Oid function_oid =
      IsA(node, FuncExpr) ? as<FuncExpr>(node)->funcid : as<OpExpr>(node)->opfuncid;
  if (function_oid >= FirstNormalObjectId || func_volatile(function_oid) == PROVOLATILE_VOLATILE)
    return nullptr;
  const List* arguments = IsA(node, FuncExpr) ? as<FuncExpr>(node)->args : as<OpExpr>(node)->args;
  Node* variable = nullptr;
  foreach_ptr(Node, argument, arguments) {
    if (!IsA(argument, Const) && std::exchange(variable, argument) != nullptr) return nullptr;
  }
  return variable;
}

Node* make_call(Oid function_oid, Oid type_oid, List* arguments) {
  return as_node(makeFuncExpr(function_oid, type_oid, arguments, InvalidOid, InvalidOid,
                              COERCE_EXPLICIT_CALL));
}

// PostgreSQL resolves date_trunc(unit, date) with a cast to timestamptz.
Node* replace_date_truncation(Node* key) {
  Node* call = key;
  while (call != nullptr && !is_call_of(call, F_DATE_TRUNC_TEXT_TIMESTAMPTZ))
    call = find_variable_argument(call);
  Node* cast = call != nullptr ? find_variable_argument(call) : nullptr;
  if (cast == nullptr || !is_call_of(cast, F_TIMESTAMPTZ_DATE)) return key;
  List* arguments = lappend(list_copy_head(as<FuncExpr>(call)->args, 1),
                            make_call(F_TIMESTAMP_DATE, TIMESTAMPOID, as<FuncExpr>(cast)->args));
  Node* start = make_call(F_DATE_TRUNC_TEXT_TIMESTAMP, TIMESTAMPOID, arguments);
  as<FuncExpr>(start)->inputcollid = as<FuncExpr>(call)->inputcollid;
  return make_call(F_DATE_TIMESTAMP, DATEOID, lappend(NIL, start));
}

}  // namespace

Query* normalize_view_query(const Query* query) {
  Query* result = inline_subqueries(query, NoLock);
  foreach_node(RangeTblEntry, entry, result->rtable) {
    foreach_ptr(Node, key, entry->groupexprs) {
      Node* stored_key = replace_date_truncation(key);
      if (stored_key == key) continue;
      const int index = foreach_current_index(key);
      lfirst(list_nth_cell(entry->groupexprs, index)) = stored_key;
      auto* clause = list_nth_node(SortGroupClause, result->groupClause, index);
      get_sort_group_operators(DATEOID, true, true, false, &clause->sortop, &clause->eqop, nullptr,
                               nullptr);
    }
  }
  return result;
}

}  // namespace mpp
