#include "coordinator/query/streamed_expressions.h"

#include <absl/container/flat_hash_set.h>

#include "coordinator/analysis/function_properties.h"
#include "coordinator/query/scan_plan.h"

extern "C" {
#include "access/sysattr.h"
#include "access/table.h"
#include "optimizer/optimizer.h"
#include "parser/parsetree.h"
#include "utils/fmgroids.h"
#include "utils/lsyscache.h"
#include "utils/relcache.h"
}

namespace mpp {
namespace {

struct QueryScope {
  Query* query = nullptr;
  const QueryScope* parent = nullptr;
};

const QueryScope* find_outer_scope(const QueryScope* scope, Index level_count) {
  for (; scope != nullptr && level_count > 0; --level_count) scope = scope->parent;
  return scope;
}

// The `query` of the result is null unless `entry` is a subquery, a CTE or a placeholder.
QueryScope find_entry_scope(const QueryScope& scope, const RangeTblEntry& entry) {
  if (const List* fields = get_placeholder_fields(entry)) {
    return {get_field<Query>(fields, kQueryField)};
  }
  if (entry.rtekind != RTE_CTE) return {entry.subquery, &scope};
  const QueryScope* owner = find_outer_scope(&scope, entry.ctelevelsup);
  if (owner == nullptr) return {};
  foreach_node(CommonTableExpr, cte, owner->query->cteList) {
    if (std::string_view(cte->ctename) == entry.ctename) return {as<Query>(cte->ctequery), owner};
  }
  return {};
}

// Returns whether all rows of `query` are complete when the first one is returned.
bool is_materialized(const Query& query) {
  if (query.hasAggs && query.groupClause == NIL && !query.hasTargetSRFs) return true;
  if (query.limitCount != nullptr && query.limitOption == LIMIT_OPTION_COUNT) {
    const auto* limit =
        as<Const>(call_postgres([&] { return eval_const_expressions(nullptr, query.limitCount); }));
    if (IsA(limit, Const) && !limit->constisnull && DatumGetInt64(limit->constvalue) <= 1) {
      return true;
    }
  }
  return query.distinctClause != NIL || has_descendant(query.setOperations, [](Node* node, Index) {
           const auto* operation = as<SetOperationStmt>(node);
           return IsA(node, SetOperationStmt) && (operation->op != SETOP_UNION || !operation->all);
         });
}

// Returns whether `query` reads its whole FROM clause before it returns a row.
bool has_materialized_input(const Query& query) {
  foreach_node(WindowClause, window, query.windowClause) {
    if (query.hasWindowFuncs && (window->partitionClause != NIL || window->orderClause != NIL)) {
      return true;
    }
  }
  return query.sortClause != NIL || query.groupClause != NIL || query.hasAggs;
}

// Appends to `expressions_`. A SubLink is appended only if it is correlated.
class ExpressionCollector {
 public:
  explicit ExpressionCollector(std::vector<Node*>& expressions, const List* skipped_targets = NIL)
      : expressions_(expressions) {
    foreach_node(TargetEntry, target, skipped_targets) visited_nodes_.insert(target);
  }

  void add_conditions(const QueryScope& scope) {
    Query* query = scope.query;
    if (query == nullptr || !visited_nodes_.insert(query).second || query->sortClause != NIL ||
        is_materialized(*query)) {
      return;
    }
    add_expression(scope, query->havingQual);
    foreach_node(TargetEntry, target, query->targetList) {
      if (query->hasTargetSRFs &&
          call_postgres([&] { return expression_returns_set(as_node(target->expr)); })) {
        add_column(scope, target->resno);
      }
    }
    if (has_materialized_input(*query)) return;
    add_join_conditions(scope, as_node(query->jointree));
    foreach_node(RangeTblEntry, entry, query->rtable) {
      add_join_conditions(scope, as_node(entry->securityQuals));
      add_conditions(find_entry_scope(scope, *entry));
      if (entry->rtekind == RTE_VALUES) add_expression(scope, entry->values_lists);
      if (!entry->lateral) continue;
      add_expression(scope, entry->functions);
      add_expression(scope, entry->tablefunc);
      if (entry->subquery != nullptr) expressions_.push_back(as_node(entry->subquery));
    }
  }

  // Adds all columns if `number` is InvalidAttrNumber.
  void add_column(const QueryScope& scope, AttrNumber number) {
    Query* query = scope.query;
    if (query == nullptr || is_materialized(*query)) return;
    foreach_node(TargetEntry, target, query->targetList) {
      if ((number != InvalidAttrNumber && number != target->resno) ||
          !visited_nodes_.insert(target).second) {
        continue;
      }
      if (query->setOperations != nullptr) {
        foreach_node(RangeTblEntry, branch, query->rtable) {
          add_column({branch->subquery, &scope}, target->resno);
        }
      } else if (target->ressortgroupref == 0 &&
                 (query->sortClause == NIL || is_evaluated_above_sort(target))) {
        add_expression(scope, target->expr);
      }
    }
  }

 private:
  static bool is_evaluated_above_sort(TargetEntry* target) {
    return has_descendant(target, [](Node* node, Index) {
      return IsA(node, SubLink) || (IsA(node, FuncExpr) && as<FuncExpr>(node)->funcretset) ||
             calls_mutable_user_function(node);
    });
  }

  static bool is_indexed(const Query& query, Node* clause) {
    Oid relation_oid = InvalidOid;
    const bool has_subquery = has_descendant(clause, [&](Node* node, Index) {
      if (IsA(node, Var) && as<Var>(node)->varlevelsup == 0) {
        const RangeTblEntry* entry = rt_fetch(as<Var>(node)->varno, query.rtable);
        if (entry->rtekind == RTE_RELATION) relation_oid = entry->relid;
      }
      return IsA(node, SubLink);
    });
    // A partitioned table can be dropped while a cursor reads its detached partitions.
    return !has_subquery && analyze_expression(clause).is_mutable() && call_postgres([&] {
      return get_rel_relkind(relation_oid) != '\0' && is_index_condition(clause, relation_oid);
    });
  }

  // `node` is a part of a join tree, or a condition.
  void add_join_conditions(const QueryScope& scope, Node* node) {
    if (node == nullptr || IsA(node, RangeTblRef)) return;
    if (IsA(node, FromExpr) || IsA(node, JoinExpr) || IsA(node, List) || is_andclause(node)) {
      has_child(node, [&](Node* child) {
        add_join_conditions(scope, child);
        return false;
      });
    } else if (has_outer_column(node) || !is_indexed(*scope.query, node)) {
      add_expression(scope, node);
    }
  }

  void add_expression(const QueryScope& scope, void* expression) {
    if (expression == nullptr) return;
    Node* streamed_part = extract_streamed_part(scope, as_node(expression));
    expressions_.push_back(streamed_part);
  }

  // Returns a copy of `node` in which a Var replaces each part that is computed before the first
  // row. Adds the columns of subqueries that `node` reads.
  Node* extract_streamed_part(const QueryScope& scope, Node* node) {
    if (IsA(node, Var)) add_variable(scope, *as<Var>(node), 0);
    if (IsA(node, Query) && add_outer_variables(scope, node)) return node;
    if (IsA(node, Query)) return nullptr;
    const auto make_variable = [&] {
      return as_node(makeVar(1, 1, exprType(node), exprTypmod(node), exprCollation(node), 0));
    };
    if (IsA(node, Aggref)) return call_postgres(make_variable);
    Node* copy =
        transform_children(node, [&](Node* child) { return extract_streamed_part(scope, child); });
    const auto* sublink = as<SubLink>(copy);
    if (!IsA(copy, SubLink) || sublink->subselect != nullptr) return copy;
    return sublink->testexpr != nullptr ? sublink->testexpr : call_postgres(make_variable);
  }

  // Returns whether `subquery` is correlated.
  bool add_outer_variables(const QueryScope& scope, Node* subquery) {
    bool is_correlated = false;
    visit_descendants(subquery, [&](Node* node, Index depth) {
      if (!IsA(node, Var) || as<Var>(node)->varlevelsup < depth) return;
      is_correlated = true;
      add_variable(scope, *as<Var>(node), depth);
    });
    return is_correlated;
  }

  // `column` is `depth` query levels below `scope`.
  void add_variable(const QueryScope& scope, const Var& column, Index depth) {
    const QueryScope* owner = find_outer_scope(&scope, column.varlevelsup - depth);
    if (owner == nullptr || has_materialized_input(*owner->query)) return;
    const RangeTblEntry& entry = *rt_fetch(column.varno, owner->query->rtable);
    add_column(find_entry_scope(*owner, entry), column.varattno);
    foreach_ptr(Node, alias, entry.joinaliasvars) {
      const int number = foreach_current_index(alias) + 1;
      if (column.varattno == InvalidAttrNumber || column.varattno == number) {
        add_expression(*owner, alias);
      }
    }
  }

  std::vector<Node*>& expressions_;
  // Queries and TargetEntries.
  absl::flat_hash_set<const void*> visited_nodes_;
};

}  // namespace

void add_streamed_expressions(Query* query, const DeferredTargets& deferred,
                              StreamedExpressions& expressions) {
  const QueryScope scope{query};
  ExpressionCollector(expressions.conditions).add_conditions(scope);
  ExpressionCollector columns(expressions.columns);
  ExpressionCollector operands(expressions.columns, deferred.branch_targets);
  foreach_node(TargetEntry, target, query->targetList) {
    const bool is_operand = list_member_int(deferred.operand_numbers, target->resno);
    (is_operand ? operands : columns).add_column(scope, target->resno);
  }
}

bool is_index_condition(Node* clause, Oid relation_oid) {
  const bool has_array = IsA(clause, ScalarArrayOpExpr);
  if (!has_array && !IsA(clause, OpExpr)) return false;
  const Oid operator_oid =
      has_array ? as<ScalarArrayOpExpr>(clause)->opno : as<OpExpr>(clause)->opno;
  List* operands = has_array ? as<ScalarArrayOpExpr>(clause)->args : as<OpExpr>(clause)->args;
  if (get_op_index_interpretation(operator_oid) == NIL || get_oprrest(operator_oid) == F_NEQSEL ||
      list_length(pull_var_clause(clause, PVC_RECURSE_PLACEHOLDERS)) != 1) {
    return false;
  }
  Relation table = table_open(relation_oid, NoLock);
  const Bitmapset* columns = RelationGetIndexAttrBitmap(table, INDEX_ATTR_BITMAP_HOT_BLOCKING);
  table_close(table, NoLock);
  foreach_ptr(Node, operand, operands) {
    Node* value = IsA(operand, RelabelType) ? as_node(as<RelabelType>(operand)->arg) : operand;
    if (!IsA(value, Var)) continue;
    return bms_is_member(as<Var>(value)->varattno - FirstLowInvalidHeapAttributeNumber, columns);
  }
  return false;
}

}  // namespace mpp
