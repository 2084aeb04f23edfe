#include "coordinator/query/binder/binder.h"
#include "planner/value_identity.h"
#include "postgres/datum_conversion.h"

extern "C" {
#include "catalog/pg_type_d.h"
#include "parser/parse_coerce.h"
}

namespace mpp {
namespace {

// Collects the operands of nested UNIONs that may be evaluated as one.
void collect_operands(Node* node, const SetOperationStmt& top, std::vector<Node*>& operands) {
  std::vector<Node*> pending{node};
  while (!pending.empty()) {
    const auto* operation = as<SetOperationStmt>(pending.back());
    Node* current = pending.back();
    pending.pop_back();
    if (IsA(current, SetOperationStmt) && top.op == SETOP_UNION && operation->op == SETOP_UNION &&
        (operation->all || !top.all) && equal(operation->colTypes, top.colTypes) &&
        equal(operation->colCollations, top.colCollations)) {
      pending.push_back(operation->rarg);
      pending.push_back(operation->larg);
    } else {
      operands.push_back(current);
    }
  }
}

Oid get_operand_type(Node* operand, int position, const Scope& scope) {
  if (IsA(operand, SetOperationStmt)) {
    return list_nth_oid(as<SetOperationStmt>(operand)->colTypes, position);
  }
  const Query* subquery =
      list_nth_node(RangeTblEntry, scope.query->rtable, as<RangeTblRef>(operand)->rtindex - 1)
          ->subquery;
  return exprType(as_node(list_nth_node(TargetEntry, subquery->targetList, position)->expr));
}

}  // namespace

// INTERSECT and EXCEPT count each row's occurrences per side in one aggregation. With ALL, the
// number of a row among its duplicates is one more key.
BoundSelect Binder::bind_set_operation(Node* node, Scope& scope) {
  const NestingGuard guard(*this);
  if (IsA(node, RangeTblRef)) {
    const int index = as<RangeTblRef>(node)->rtindex;
    BoundSelect select{bind_range_entry(index, scope)};
    const auto* entry = list_nth_node(RangeTblEntry, scope.query->rtable, index - 1);
    for (int number = 1; number <= list_length(entry->eref->colnames); ++number) {
      select.columns.push_back(scope.columns.at({index, number}));
      referenced_columns_.insert(select.columns.back());
    }
    return select;
  }
  const auto* operation = as<SetOperationStmt>(node);
  const bool is_union = operation->op == SETOP_UNION;
  foreach_node(SortGroupClause, clause, operation->groupClauses) {
    const int position = foreach_current_index(clause);
    require_native_equality(*clause, list_nth_oid(operation->colTypes, position),
                            list_nth_oid(operation->colCollations, position));
  }
  std::vector<Node*> operands;
  collect_operands(operation->larg, *operation, operands);
  collect_operands(operation->rarg, *operation, operands);

  AppendOperator append;
  std::vector<PlanNode> children;
  for (Node* operand : operands) {
    BoundSelect child = bind_set_operation(operand, scope);
    std::vector<NamedExpression> projection;
    foreach_oid(type_oid, operation->colTypes) {
      const int position = foreach_current_index(type_oid);
      const Oid operand_type_oid = get_operand_type(operand, position, scope);
      if (operand_type_oid == type_oid) continue;
      if (operand_type_oid == UNKNOWNOID) throw UnsupportedQuery("an untyped literal with COLLATE");
      Node* cast = call_postgres([&] {
        Param* value = makeNode(Param);
        *value = {.xpr = value->xpr,
                  .paramkind = PARAM_SUBLINK,
                  .paramid = position + 1,
                  .paramtype = operand_type_oid,
                  .paramtypmod = -1};
        return coerce_to_common_type(nullptr, as_node(value), type_oid, "UNION/INTERSECT/EXCEPT");
      });
      scope.sublink_columns = child.columns;
      child.columns[position] =
          define_column(plan_, bind_expression(folder_.fold_expression(cast), scope), projection);
    }
    child.node = add_projection(std::move(child.node), std::move(projection));
    if (!is_union) {
      if (operation->all) {
        std::vector<ColumnId> keys;
        for (const ColumnId column_id : child.columns) append_unique(keys, column_id);
        child.columns.push_back(
            add_ranking(plan_, child.node, WindowFunctionKind::kRowNumber, keys, {}).column_id);
      }
      child.columns.push_back(project_expression(plan_, child.node, make_int64(children.size())));
    }
    append.child_columns.push_back(std::move(child.columns));
    children.push_back(std::move(child.node));
  }

  BoundSelect select;
  foreach_oid(type_oid, operation->colTypes) {
    const int32 modifier = list_nth_int(operation->colTypmods, foreach_current_index(type_oid));
    select.columns.push_back(plan_.add_column(get_engine_type(type_oid, modifier)));
  }
  AggregateOperator grouping{select.columns};
  if (!is_union && operation->all) grouping.keys.push_back(plan_.add_column(kInt64Type));
  append.columns = grouping.keys;
  if (!is_union) append.columns.push_back(plan_.add_column(kInt64Type));
  if (grouping.keys.empty() && !operation->all) {
    throw UnsupportedQuery("a set operation without columns");
  }
  const ColumnId side = is_union ? 0 : append.columns.back();
  select.node = {std::move(append), std::move(children)};
  if (is_union && operation->all) return select;

  std::vector<Expression> filters;
  const auto require_side = [&](AggregateFunction function, int64_t expected_side) {
    const ColumnId column_id = plan_.add_column(kInt64Type);
    grouping.aggregates.push_back({column_id, function, side});
    filters.push_back(make_comparison(Comparison::kEqual, make_column(plan_, column_id),
                                      make_int64(expected_side)));
  };
  if (operation->op == SETOP_INTERSECT) {
    require_side(AggregateFunction::kMin, 0);
    // Of two equal values, the result has that of the left operand.
    const ColumnId is_left = project_expression(
        plan_, select.node,
        make_comparison(Comparison::kEqual, make_column(plan_, side), make_int64(0)));
    for (ColumnId& column_id : select.columns) {
      const Type type = plan_.column_types[column_id];
      if (!has_distinguishable_equals(type)) continue;
      column_id = add_unique_aggregate(plan_, grouping,
                                       {0, AggregateFunction::kAnyValue, column_id, is_left}, type);
    }
  }
  if (!is_union) require_side(AggregateFunction::kMax, operation->op == SETOP_INTERSECT ? 1 : 0);
  select.node = add_filter(make_node(std::move(grouping), std::move(select.node)), filters);
  // A filter must not see the rows that EXCEPT removes, nor drop a row that removes an equal one.
  if (operation->op == SETOP_EXCEPT) add_barrier(select.node);
  return select;
}

}  // namespace mpp
