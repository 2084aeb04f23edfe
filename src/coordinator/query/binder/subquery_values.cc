// A scalar subquery that a column is compared with runs before the query is optimized. As a
// constant, its value prunes partitions and row groups, and informs the estimates.

#include <set>

#include "coordinator/analysis/function_properties.h"
#include "coordinator/query/binder/arbitrary_results.h"
#include "coordinator/query/binder/binder.h"

extern "C" {
#include "optimizer/optimizer.h"
#include "parser/parsetree.h"
#include "rewrite/rewriteManip.h"
}

namespace mpp {
namespace {

const Query* find_cte_query(const RangeTblEntry& entry, const Scope*& scope) {
  for (Index level = 0; level < entry.ctelevelsup; ++level) scope = scope->parent;
  foreach_node(CommonTableExpr, cte, scope->query->cteList) {
    if (std::string_view(cte->ctename) == entry.ctename && !cte->cterecursive)
      return as<Query>(cte->ctequery);
  }
  return nullptr;
}

// Returns whether `expression` is computed from the columns of single rows of tables. A filter on
// an aggregate prunes nothing, and its subquery may share a plan with the query.
bool reads_table_columns(Node* expression, const Scope& scope) {
  bool has_column = false;
  const auto is_computed = [&](Node* node, Index) {
    if (!IsA(node, Var)) return !is_scalar_operation(node);
    const auto* column = as<Var>(node);
    if (column->varlevelsup != 0 || column->varattno <= 0) return true;
    has_column = true;
    const RangeTblEntry& entry = *rt_fetch(column->varno, scope.query->rtable);
    if (entry.rtekind == RTE_JOIN || entry.rtekind == RTE_GROUP) {
      List* definitions = entry.rtekind == RTE_JOIN ? entry.joinaliasvars : entry.groupexprs;
      return !reads_table_columns(as_node(list_nth(definitions, column->varattno - 1)), scope);
    }
    const Scope* parent = &scope;
    const Query* subquery =
        entry.rtekind == RTE_CTE ? find_cte_query(entry, parent) : entry.subquery;
    if (subquery == nullptr) return entry.rtekind != RTE_RELATION;
    const TargetEntry* target = get_tle_by_resno(subquery->targetList, column->varattno);
    return target == nullptr ||
           !reads_table_columns(as_node(target->expr),
                                {const_cast<Query*>(subquery), const_cast<Scope*>(parent)});
  };
  call_postgres(check_stack_depth);
  return !has_descendant(expression, is_computed) && has_column;
}

// Appends the scalar subqueries of `operand`. Returns false if it depends on anything else.
bool collect_subqueries(Node* operand, std::vector<SubLink*>& sublinks) {
  if (IsA(operand, SubLink)) {
    sublinks.push_back(as<SubLink>(operand));
    return sublinks.back()->subLinkType == EXPR_SUBLINK;
  }
  return is_scalar_operation(operand) &&
         !has_child(operand, [&](Node* child) { return !collect_subqueries(child, sublinks); });
}

// Appends those that the conditions of a join tree compare with columns.
void collect_compared_subqueries(Node* node, const Scope& scope, std::vector<SubLink*>& result) {
  if (IsA(node, OpExpr) && list_length(as<OpExpr>(node)->args) == 2) {
    List* operands = as<OpExpr>(node)->args;
    for (const int side : {0, 1}) {
      std::vector<SubLink*> sublinks;
      if (collect_subqueries(as_node(list_nth(operands, side)), sublinks) && !sublinks.empty() &&
          reads_table_columns(as_node(list_nth(operands, 1 - side)), scope))
        result.insert(result.end(), sublinks.begin(), sublinks.end());
    }
  } else if (IsA(node, FromExpr) || IsA(node, JoinExpr) || IsA(node, List) || IsA(node, BoolExpr)) {
    has_child(node, [&](Node* child) {
      collect_compared_subqueries(child, scope, result);
      return false;
    });
  }
}

// Returns a query for the rows of `subquery` that refers to no other, or null if there is none.
Query* make_independent_query(Query* subquery, const Scope& scope) {
  if (has_locking_clause(subquery) || analyze_expression(subquery).is_volatile() ||
      find_side_effect(as_node(subquery)) != nullptr)
    return nullptr;
  // The distances from `scope` to the queries that define its CTEs.
  std::set<Index> cte_levels;
  const bool is_correlated = has_descendant(subquery, [&](Node* node, Index depth) {
    const auto* entry = as<RangeTblEntry>(node);
    if (IsA(node, RangeTblEntry) && entry->rtekind == RTE_CTE && entry->ctelevelsup >= depth)
      cte_levels.insert(entry->ctelevelsup - depth);
    return (IsA(node, Var) && as<Var>(node)->varlevelsup >= depth) ||
           (IsA(node, Aggref) && as<Aggref>(node)->agglevelsup >= depth) ||
           (IsA(node, GroupingFunc) && as<GroupingFunc>(node)->agglevelsup >= depth);
  });
  if (is_correlated || cte_levels.size() > 1) return nullptr;
  Query* query = call_postgres([&] { return copy_node(subquery); });
  if (!cte_levels.empty()) {
    const Scope* owner = &scope;
    for (Index level = 0; level < *cte_levels.begin(); ++level) owner = owner->parent;
    if (owner->query->hasRecursive) return nullptr;
    query = call_postgres([&]() -> Query* {
      // The statement evaluates its CTEs a second time.
      foreach_node(CommonTableExpr, cte, owner->query->cteList) {
        if (has_arbitrary_result(as<Query>(cte->ctequery))) return nullptr;
      }
      IncrementVarSublevelsUp(as_node(query), -static_cast<int>(*cte_levels.begin()), 1);
      Var* value = makeVarFromTargetEntry(1, linitial_node(TargetEntry, query->targetList));
      Query* wrapper = make_single_entry_query(make_subquery_entry(query, "value"), nullptr,
                                               lappend(NIL, value));
      wrapper->cteList = copy_node(owner->query->cteList);
      return wrapper;
    });
  }
  return query == nullptr || has_outer_reference(query) ? nullptr : query;
}

}  // namespace

std::optional<int> Binder::find_subquery_number(const SubLink& sublink) {
  List* entries = as<Query>(sublink.subselect)->rtable;
  const int number = entries != NIL ? get_node_number(linitial(entries)) : -1;
  if (number < 0) return std::nullopt;
  return get_subquery_number(number);
}

void Binder::add_subquery_sources(const Scope& scope) {
  // The source of an enclosing subquery is planned by itself, and has its own.
  if (!scope.query->hasSubLinks) return;
  for (const Scope* outer = &scope; outer != nullptr; outer = outer->parent) {
    if (subquery_sources_.contains(outer->query)) return;
  }
  std::vector<SubLink*> sublinks;
  collect_compared_subqueries(as_node(scope.query->jointree), scope, sublinks);
  for (SubLink* sublink : sublinks) {
    const std::optional<int> number = find_subquery_number(*sublink);
    if (!number) continue;
    if (std::ranges::count(postgres_sources_, *number, &PostgresSource::node_number) == 0) {
      Query* query = make_independent_query(as<Query>(sublink->subselect), scope);
      if (query == nullptr) continue;
      postgres_sources_.push_back({*number, NIL, query});
    }
    subquery_sources_.insert(sublink->subselect);
  }
}

Query* Binder::substitute_subquery_values(Query* query) {
  if (!query->hasSubLinks || execution_->subquery_values.empty()) return query;
  // The nodes are numbered before `root_` is replaced.
  get_node_number(query);
  const auto substitute = [&](const auto& self, Node* node) -> Node* {
    if (IsA(node, Query)) return node;
    if (IsA(node, SubLink) && as<SubLink>(node)->subLinkType == EXPR_SUBLINK) {
      const std::optional<int> number = find_subquery_number(*as<SubLink>(node));
      const auto value =
          number ? execution_->subquery_values.find(*number) : execution_->subquery_values.end();
      if (value != execution_->subquery_values.end()) return as_node(value->second);
    }
    return transform_children(node, [&](Node* child) { return self(self, child); });
  };
  // The copy is shallow, because PostgreSQL sources are identified by their range table entries.
  auto* copy = as<Query>(call_postgres([] { return palloc(sizeof(Query)); }));
  *copy = *query;
  copy->jointree = as<FromExpr>(substitute(substitute, as_node(query->jointree)));
  if (query == root_) root_ = copy;
  return copy;
}

}  // namespace mpp
