#include "coordinator/query/binder/arbitrary_results.h"

#include "coordinator/analysis/function_properties.h"
#include "coordinator/query/binder/aggregate_expansion.h"

extern "C" {
#include "catalog/pg_class.h"
#include "catalog/pg_type.h"
}

namespace mpp {
namespace {

bool is_repeatable_aggregate(Oid function_oid, Oid type_oid) {
  constexpr std::string_view kNames[] = {"count", "sum", "avg", "min", "max"};
  return type_oid != FLOAT4OID && type_oid != FLOAT8OID &&
         contains(kNames, get_builtin_name(function_oid));
}

// Unless its frame counts rows, such a function does not depend on the order of peers.
bool is_repeatable_window_function(const WindowFunc& function) {
  constexpr std::string_view kNames[] = {"rank", "dense_rank", "percent_rank", "cume_dist"};
  return function.winagg ? is_repeatable_aggregate(function.winfnoid, function.wintype)
                         : contains(kNames, get_builtin_name(function.winfnoid));
}

bool has_rows_frame(const Query& query) {
  foreach_node(WindowClause, clause, query.windowClause) {
    if ((clause->frameOptions & FRAMEOPTION_ROWS) != 0) return true;
  }
  return false;
}

bool is_repeatable_entry(const RangeTblEntry& entry) {
  switch (entry.rtekind) {
    case RTE_RELATION:
      return entry.relkind != RELKIND_FOREIGN_TABLE && entry.tablesample == nullptr;
    case RTE_CTE:
    case RTE_FUNCTION:
    case RTE_GROUP:
    case RTE_JOIN:
    case RTE_NAMEDTUPLESTORE:
    case RTE_RESULT:
    case RTE_SUBQUERY:
    case RTE_TABLEFUNC:
    case RTE_VALUES:
      return true;
    default:
      return false;
  }
}

// Does not examine the children of `node`.
bool is_repeatable_node(Node* node) {
  switch (nodeTag(node)) {
    case T_Query: {
      const Query& query = *as<Query>(node);
      return query.commandType == CMD_SELECT && query.limitCount == nullptr &&
             query.limitOffset == nullptr && !query.hasDistinctOn && !has_rows_frame(query) &&
             query.rowMarks == NIL;
    }
    case T_RangeTblEntry:
      return is_repeatable_entry(*as<RangeTblEntry>(node));
    case T_Aggref:
      return is_repeatable_aggregate(as<Aggref>(node)->aggfnoid, as<Aggref>(node)->aggtype);
    case T_WindowFunc:
      return is_repeatable_window_function(*as<WindowFunc>(node));
    case T_SubLink:
      return as<SubLink>(node)->subLinkType != ARRAY_SUBLINK;
    case T_CommonTableExpr:
    case T_FromExpr:
    case T_GroupingFunc:
    case T_JoinExpr:
    case T_RangeTblFunction:
    case T_RangeTblRef:
    case T_SetOperationStmt:
    case T_SortGroupClause:
    case T_TableFunc:
    case T_TargetEntry:
    case T_Var:
      return true;
    default:
      return is_scalar_operation(node) && !calls_mutable_user_function(node);
  }
}

}  // namespace

bool has_arbitrary_result(Query* query) {
  return is_volatile_expression(query) || call_cpp([&] {
           return has_descendant(query,
                                 [](Node* node, Index) { return !is_repeatable_node(node); });
         });
}

}  // namespace mpp
