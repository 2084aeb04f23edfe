#include "coordinator/advisor/aggregation.h"

#include <map>

#include "coordinator/catalog/row_visibility.h"
#include "coordinator/derived_catalog/source_members.h"
#include "coordinator/query/binder/aggregate_expansion.h"
#include "planner/plan_tree.h"

extern "C" {
#include "catalog/pg_type_d.h"
#include "optimizer/optimizer.h"
#include "parser/parsetree.h"
}

namespace mpp {
namespace {

// Inlining stacked subqueries can grow an expression exponentially.
constexpr size_t kMaxInlinedNodeCount = 100'000;

bool is_aggregation(const Query& query) {
  return query.hasAggs || query.groupClause != NIL || query.distinctClause != NIL;
}

bool can_inline(const Query& query) {
  return !is_aggregation(query) && query.havingQual == nullptr && query.setOperations == nullptr &&
         !query.hasWindowFuncs && !query.hasTargetSRFs && query.limitCount == nullptr &&
         query.limitOffset == nullptr;
}

Node* make_placeholder(Node* value) {
  return as_node(call_postgres([&] {
    Param* parameter = makeNode(Param);
    parameter->paramtype = exprType(value);
    return parameter;
  }));
}

class AggregationBuilder {
 public:
  std::optional<Aggregation> build_aggregation(Query* query) {
    add_from_item(query, as_node(query->jointree));
    const bool is_grouped = query->hasAggs || query->groupClause != NIL;
    foreach_node(SortGroupClause, clause, is_grouped ? query->groupClause : query->distinctClause) {
      result_.key_values.push_back(inline_columns(
          query,
          call_postgres([&] { return get_sortgroupclause_expr(clause, query->targetList); })));
    }
    for (Node* clause : {as_node(query->targetList), query->havingQual}) {
      if (clause == nullptr) continue;
      visit_descendants(clause, [&](Node* node, Index depth) {
        if (IsA(node, Aggref) && depth == 0) add_aggregate(query, *as<Aggref>(node));
      });
    }
    if (result_.tables.empty() || node_count_ > kMaxInlinedNodeCount) return std::nullopt;
    return std::move(result_);
  }

 private:
  void add_aggregate(Query* query, const Aggref& call) {
    constexpr std::string_view kStoredNames[] = {"count", "sum",      "avg",     "min",
                                                 "max",   "bool_and", "bool_or", "every"};
    const std::string_view name = get_builtin_name(call.aggfnoid);
    Node* argument = inline_columns(
        query, call.args == NIL ? nullptr : as_node(linitial_node(TargetEntry, call.args)->expr));
    Node* filter = inline_columns(query, as_node(call.aggfilter));
    if (call.aggdistinct == NIL && contains(kStoredNames, name)) {
      result_.aggregates.push_back({name, argument, filter});
      return;
    }
    for (Node* value : {argument, filter}) {
      if (value != nullptr) result_.key_values.push_back(value);
    }
  }

  void add_filter(Node* filter) {
    if (filter == nullptr) return;
    if (!is_andclause(filter)) return result_.filters.push_back(filter);
    foreach_ptr(Node, conjunct, as<BoolExpr>(filter)->args) add_filter(conjunct);
  }

  void add_from_item(Query* query, Node* item) {
    if (IsA(item, FromExpr)) {
      foreach_ptr(Node, child, as<FromExpr>(item)->fromlist) add_from_item(query, child);
      add_filter(inline_columns(query, as<FromExpr>(item)->quals));
    } else if (const auto* join = as<JoinExpr>(item); IsA(item, JoinExpr)) {
      const bool is_inner = join->jointype == JOIN_INNER;
      if (is_inner || join->jointype == JOIN_LEFT) add_from_item(query, join->larg);
      if (is_inner || join->jointype == JOIN_RIGHT) add_from_item(query, join->rarg);
      Node* condition = inline_columns(query, join->quals);
      if (is_inner) return add_filter(condition);
      if (condition != nullptr) result_.key_values.push_back(condition);
    } else {
      add_entry(rt_fetch(as<RangeTblRef>(item)->rtindex, query->rtable));
    }
  }

  void add_entry(const RangeTblEntry* entry) {
    if (entry->rtekind == RTE_SUBQUERY && !entry->security_barrier &&
        can_inline(*entry->subquery)) {
      inlined_entries_.push_back(entry);
      add_from_item(entry->subquery, as_node(entry->subquery->jointree));
    } else if (entry->rtekind == RTE_RELATION &&
               call_postgres([&] { return can_read_all_rows(entry->relid); }) &&
               !inspect_source(entry->relid).unsupported_reason) {
      result_.tables.push_back(entry->relid);
      table_numbers_[entry] = static_cast<int>(result_.tables.size());
    }
  }

  Node* inline_column(Query* query, Var* column) {
    if (column->varlevelsup > 0 || column->varattno <= 0) return make_placeholder(as_node(column));
    const RangeTblEntry* entry = rt_fetch(column->varno, query->rtable);
    const int index = column->varattno - 1;
    if (entry->rtekind == RTE_JOIN)
      return inline_columns(query, as_node(list_nth(entry->joinaliasvars, index)));
    if (entry->rtekind == RTE_GROUP)
      return inline_columns(query, as_node(list_nth(entry->groupexprs, index)));
    if (contains(inlined_entries_, entry)) {
      return inline_columns(
          entry->subquery,
          as_node(list_nth_node(TargetEntry, entry->subquery->targetList, index)->expr));
    }
    if (!table_numbers_.contains(entry)) return make_placeholder(as_node(column));
    return as_node(call_postgres([&] {
      return makeVar(table_numbers_.at(entry), column->varattno, column->vartype, column->vartypmod,
                     column->varcollid, 0);
    }));
  }

  // Returns an expression that has the type of `sublink`, and reads its columns of `query`.
  Node* inline_sublink(Query* query, Node* sublink) {
    List* arguments = NIL;
    const auto add_argument = [&](Node* value) {
      arguments = call_postgres([&] { return lappend(arguments, value); });
    };
    add_argument(make_placeholder(sublink));
    foreach_ptr(Node, column, call_postgres([&] { return pull_vars_of_level(sublink, 0); })) {
      Var local_column = *as<Var>(column);
      local_column.varlevelsup = 0;
      add_argument(inline_column(query, &local_column));
    }
    return as_node(call_postgres([&] {
      return makeFuncExpr(InvalidOid, exprType(sublink), arguments, InvalidOid, InvalidOid,
                          COERCE_EXPLICIT_CALL);
    }));
  }

  Node* inline_columns(Query* query, Node* node) {
    if (node == nullptr || ++node_count_ > kMaxInlinedNodeCount) return node;
    if (IsA(node, Var)) return inline_column(query, as<Var>(node));
    if (IsA(node, SubLink)) return inline_sublink(query, node);
    return transform_children(node, [&](Node* child) { return inline_columns(query, child); });
  }

  Aggregation result_;
  std::map<const RangeTblEntry*, int> table_numbers_;
  std::vector<const RangeTblEntry*> inlined_entries_;
  size_t node_count_ = 0;
};

}  // namespace

std::vector<Aggregation> list_aggregations(Query* query) {
  std::vector<Aggregation> aggregations;
  visit_descendants(query, [&](Node* node, Index) {
    if (!IsA(node, Query) || !is_aggregation(*as<Query>(node))) return;
    std::optional<Aggregation> aggregation =
        AggregationBuilder().build_aggregation(as<Query>(node));
    if (!aggregation) return;
    aggregation->may_exclude_groups = as<Query>(node) != query || query->havingQual != nullptr;
    aggregations.push_back(std::move(*aggregation));
  });
  return aggregations;
}

}  // namespace mpp
