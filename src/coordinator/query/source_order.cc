#include "coordinator/query/source_order.h"

#include <algorithm>
#include <vector>

#include "coordinator/catalog/table_descriptor.h"

extern "C" {
#include "parser/parsetree.h"
}

namespace mpp {
namespace {

// The enclosing queries, from the outermost on.
using QueryStack = std::vector<Query*>;

SourceOrder find_query_order(Query* query, QueryStack queries);

SourceOrder find_cte_order(const RangeTblEntry& entry, QueryStack queries) {
  if (entry.ctelevelsup >= queries.size()) return SourceOrder::kDefined;
  queries.resize(queries.size() - entry.ctelevelsup);
  foreach_node(CommonTableExpr, cte, queries.back()->cteList) {
    if (strcmp(cte->ctename, entry.ctename) == 0 && !cte->cterecursive)
      return find_query_order(as<Query>(cte->ctequery), std::move(queries));
  }
  return SourceOrder::kDefined;
}

SourceOrder find_entry_order(const RangeTblEntry& entry, const QueryStack& queries) {
  if (entry.rtekind == RTE_SUBQUERY) return find_query_order(entry.subquery, queries);
  if (entry.rtekind == RTE_CTE) return find_cte_order(entry, queries);
  return entry.rtekind == RTE_RELATION && may_be_distributed(entry.relid, entry.inh)
             ? SourceOrder::kArbitrary
             : SourceOrder::kDefined;
}

// Returns the range table entries in a FROM clause, or the branches of a set operation.
std::vector<const RangeTblEntry*> list_entries(const Query& query, void* tree) {
  std::vector<const RangeTblEntry*> entries;
  visit_descendants(tree, [&](Node* node, Index depth) {
    if (IsA(node, RangeTblRef) && depth == 0)
      entries.push_back(rt_fetch(as<RangeTblRef>(node)->rtindex, query.rtable));
  });
  return entries;
}

SourceOrder find_branch_order(const Query& query, const QueryStack& queries) {
  const auto is_ordered = [&](const RangeTblEntry* branch) {
    const bool has_one_row = branch->subquery->hasAggs && branch->subquery->groupClause == NIL;
    return has_one_row || find_entry_order(*branch, queries) == SourceOrder::kDefined;
  };
  return query.limitCount != nullptr ||
                 std::ranges::any_of(list_entries(query, query.setOperations), is_ordered)
             ? SourceOrder::kDefined
             : SourceOrder::kPartial;
}

// A join keeps no order, but the matches of one row may keep that of a subquery or function.
SourceOrder find_join_order(const Query& query, const QueryStack& queries) {
  SourceOrder weakest = SourceOrder::kDefined;
  bool has_ordered_input = false;
  for (const RangeTblEntry* entry : list_entries(query, query.jointree)) {
    const SourceOrder order = find_entry_order(*entry, queries);
    weakest = std::min(weakest, order);
    has_ordered_input |= order != SourceOrder::kArbitrary && entry->rtekind != RTE_RELATION;
  }
  return has_ordered_input ? std::max(weakest, SourceOrder::kPartial) : weakest;
}

SourceOrder find_query_order(Query* query, QueryStack queries) {
  call_postgres(check_stack_depth);
  queries.push_back(query);
  if (query->sortClause != NIL) return SourceOrder::kDefined;
  if (query->setOperations != nullptr) return find_branch_order(*query, queries);
  SourceOrder order = find_join_order(*query, queries);
  if (query->hasTargetSRFs) {
    order = std::max(order, query->hasAggs && query->groupClause == NIL ? SourceOrder::kDefined
                                                                        : SourceOrder::kPartial);
  }
  foreach_node(WindowClause, window, query->windowClause) {
    if (window->orderClause == NIL) continue;
    order = std::max(
        order, window->partitionClause == NIL ? SourceOrder::kDefined : SourceOrder::kPartial);
  }
  return order;
}

}  // namespace

SourceOrder find_source_order(Query* query) { return find_query_order(query, {}); }

}  // namespace mpp
