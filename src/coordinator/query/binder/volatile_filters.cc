#include "coordinator/query/binder/volatile_filters.h"

#include "coordinator/analysis/function_properties.h"
#include "postgres/postgres_objects.h"

extern "C" {
#include "optimizer/optimizer.h"
#include "parser/parsetree.h"
}

namespace mpp {
namespace {

struct FilterProperties {
  bool reads_columns = true;
  // The repetition after an error of the engine cannot evaluate such a filter a second time.
  bool has_side_effect = true;
};

bool has_computed_column(const Query& query) {
  foreach_node(TargetEntry, target, query.targetList) {
    if (!IsA(target->expr, Var) && !IsA(target->expr, Const) && !IsA(target->expr, Aggref)) {
      return true;
    }
  }
  return false;
}

bool has_virtual_column(Oid table_oid) {
  const OpenRelation table(table_oid);
  return table->rd_att->constr != nullptr && table->rd_att->constr->has_generated_virtual;
}

bool may_move_below_item(const Query& query, Node* item, FilterProperties filter);

bool may_move_into_subquery(Query* query, FilterProperties filter) {
  if (!accepts_volatile_filter(*query)) return false;
  // PostgreSQL may read an index instead of sorting, and then filters only the rows that are
  // fetched. Below the sort of a distributed table, the side effect would occur for all rows.
  filter.has_side_effect &= query->sortClause == NIL;
  if (filter.has_side_effect && has_computed_column(*query)) return true;
  // The filter becomes a HAVING clause.
  if (query->hasAggs || query->groupClause != NIL || query->groupingSets != NIL) return false;
  Node* input = query->setOperations != nullptr ? query->setOperations : as_node(query->jointree);
  return may_move_below_item(*query, input, filter);
}

// `item` is a part of the join tree or of the set operations of `query`. A filter that reads no
// column stays above a join.
bool may_move_below_item(const Query& query, Node* item, FilterProperties filter) {
  call_postgres([] { check_stack_depth(); });
  switch (nodeTag(item)) {
    case T_FromExpr: {
      const List* items = as<FromExpr>(item)->fromlist;
      if (list_length(items) != 1) return items != NIL && filter.reads_columns;
      return may_move_below_item(query, as_node(linitial(items)), filter);
    }
    case T_SetOperationStmt: {
      const auto* operation = as<SetOperationStmt>(item);
      return operation->op != SETOP_UNION || !operation->all ||
             may_move_below_item(query, operation->larg, filter) ||
             may_move_below_item(query, operation->rarg, filter);
    }
    case T_RangeTblRef: {
      const RangeTblEntry* entry = rt_fetch(as<RangeTblRef>(item)->rtindex, query.rtable);
      if (entry->rtekind == RTE_SUBQUERY) return may_move_into_subquery(entry->subquery, filter);
      if (entry->rtekind == RTE_RELATION)
        return filter.has_side_effect && has_virtual_column(entry->relid);
      // PostgreSQL may inline the query of a CTE or of a function.
      return entry->rtekind == RTE_CTE || entry->rtekind == RTE_FUNCTION;
    }
    default:
      return filter.reads_columns;
  }
}

// A conjunct with an outer column leaves a LATERAL subquery that PostgreSQL merges.
bool has_movable_conjunct(const Query& query, Node* item, Node* predicate) {
  if (predicate == nullptr) return false;
  if (is_andclause(predicate)) {
    foreach_ptr(Node, conjunct, as<BoolExpr>(predicate)->args) {
      if (has_movable_conjunct(query, item, conjunct)) return true;
    }
    return false;
  }
  if (!analyze_expression(predicate).is_volatile()) return false;
  const FilterProperties filter{call_postgres([&] { return contain_vars_of_level(predicate, 0); }),
                                find_side_effect(predicate) != nullptr};
  return has_outer_column(predicate) || may_move_below_item(query, item, filter);
}

}  // namespace

bool accepts_volatile_filter(const Query& subquery) {
  return subquery.commandType == CMD_SELECT && subquery.distinctClause == NIL &&
         !subquery.hasWindowFuncs && subquery.limitCount == nullptr &&
         subquery.limitOffset == nullptr;
}

bool has_volatile_input_filter(Query* query, Node* join_tree) {
  if (IsA(join_tree, RangeTblRef)) return false;
  call_postgres([] { check_stack_depth(); });
  if (IsA(join_tree, JoinExpr)) {
    const auto* join = as<JoinExpr>(join_tree);
    return has_movable_conjunct(*query, join_tree, join->quals) ||
           has_volatile_input_filter(query, join->larg) ||
           has_volatile_input_filter(query, join->rarg);
  }
  const auto* from = as<FromExpr>(join_tree);
  foreach_ptr(Node, item, from->fromlist) {
    if (has_volatile_input_filter(query, item)) return true;
  }
  return has_movable_conjunct(*query, join_tree, from->quals);
}

bool may_absorb_volatile_filter(Query* subquery) { return may_move_into_subquery(subquery, {}); }

}  // namespace mpp
