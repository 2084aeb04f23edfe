#include "coordinator/query/binder/reader_restrictions.h"

extern "C" {
#include "parser/parsetree.h"
}

namespace mpp {
namespace {

// Returns the index of the subquery `scope.query` in its parent's range table, if a filter on its
// result can equally be applied to its FROM clause. Otherwise returns 0.
int find_transparent_entry(const Scope& scope) {
  const Query& query = *scope.query;
  if (scope.parent == nullptr || query.hasAggs || query.groupClause != NIL ||
      query.groupingSets != NIL || query.hasWindowFuncs || query.distinctClause != NIL ||
      query.limitCount != nullptr || query.limitOffset != nullptr) {
    return 0;
  }
  foreach_node(RangeTblEntry, entry, scope.parent->query->rtable) {
    if (entry->subquery == &query && !entry->security_barrier)
      return foreach_current_index(entry) + 1;
  }
  return 0;
}

// Returns null unless each Var of `filter`, a column of `query`, is a column of its entry `index`.
Node* translate_filter(Node* filter, const Query& query, int index) {
  Node* copy = call_postgres([&] { return copy_node(filter); });
  const bool has_other_column = has_descendant(copy, [&](Node* node, Index) {
    if (!IsA(node, Var)) return false;
    const TargetEntry* target = get_tle_by_resno(query.targetList, as<Var>(node)->varattno);
    if (target == nullptr || !IsA(target->expr, Var)) return true;
    const Var& column = *as<Var>(node) = *as<Var>(target->expr);
    return column.varno != index || column.varlevelsup != 0 || column.varattno <= 0;
  });
  return has_other_column ? nullptr : copy;
}

}  // namespace

List* list_reader_restrictions(const Scope& scope, int index) {
  const int parent_index = find_transparent_entry(scope);
  if (parent_index == 0 || !is_preserved(as_node(scope.query->jointree), index)) return NIL;
  List* restrictions = NIL;
  for (List* filters : {list_restrictions(scope.parent->query, parent_index),
                        list_reader_restrictions(*scope.parent, parent_index)}) {
    foreach_ptr(Node, filter, filters) {
      if (Node* restriction = translate_filter(filter, *scope.query, index))
        restrictions = call_postgres([&] { return lappend(restrictions, restriction); });
    }
  }
  return restrictions;
}

}  // namespace mpp
