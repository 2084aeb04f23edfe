#include "planner/derived/matching/view_substitution.h"

#include <set>

#include "execution/expression_evaluator.h"
#include "planner/derived/matching/implication.h"
#include "planner/derived/matching/signed_aggregation.h"
#include "planner/expression_constructors.h"
#include "planner/filter_pushdown.h"
#include "planner/value_identity.h"

namespace mpp {
namespace {

PlanNode add_row_wise_join(QueryPlan& plan, PlanNode left, RowWiseOperator operation) {
  JoinOperator join = std::get<JoinOperator>(operation.node->operation);
  std::vector<NamedExpression> projection;
  if (join.in_columns) {
    join.in_columns->first =
        define_column(plan, std::move(operation.expressions.back()), projection);
    operation.expressions.pop_back();
  }
  join.conditions = std::move(operation.expressions);
  return make_node(std::move(join), add_projection(std::move(left), std::move(projection)),
                   operation.node->children[1]);
}

// Of all conditions, the result has only those of the left joins.
PlanNode join_replaced_inputs(QueryPlan& plan, const QueryBlock& block, const ViewMatch& match) {
  PlanNode node = block.inputs[match.replaced_inputs[0]].copy_without_filters();
  std::set<size_t> join_indexes;
  for (const size_t index : std::span(match.replaced_inputs).subspan(1)) {
    const BlockInput& input = block.inputs[index];
    if (input.join_index) {
      join_indexes.insert(*input.join_index);
    } else {
      node = make_node(JoinOperator{}, std::move(node), input.copy_without_filters());
    }
  }
  for (const size_t index : join_indexes)
    node = add_row_wise_join(plan, std::move(node), block.joins[index]);
  return node;
}

// Returns the partial groups of the source rows in one partial period, with the storage columns
// `column_indexes`. No row is subtracted from them, so their sums can include NaNs.
SignedRows aggregate_partial_period(QueryPlan& plan, const QueryBlock& block,
                                    const ViewMatch& match, const Expression& period_filter,
                                    const std::set<size_t>& column_indexes,
                                    absl::FunctionRef<void(PlanNode&)> rewrite_aggregation) {
  PlanNode node = join_replaced_inputs(plan, block, match);
  std::vector<Expression> filters = match.mapping.list_view_joins();
  std::erase_if(filters, [&](const Expression& join) {
    return contains_equivalent(match.source_filters, join);
  });
  std::ranges::copy(match.source_filters, std::back_inserter(filters));
  filters.push_back(period_filter);

  std::vector<NamedExpression> arguments;
  std::vector<NamedExpression> constants;
  const auto define_argument = [&](Expression value) {
    return define_column(plan, match.mapping.convert_to_query(std::move(value)), arguments);
  };
  AggregateOperator grouping{.is_partial = true};
  std::vector<ColumnId> columns;
  for (const size_t index : column_indexes) {
    const PatternColumn& column = match.mapping.get_pattern().columns[index];
    if (column.key) {
      append_unique(grouping.keys, columns.emplace_back(define_argument(*column.key)));
      if (!are_equal_values_identical(*column.key))
        append_unique(grouping.keys, define_argument(get_identity_key(*column.key)));
    } else if (!column.aggregate) {
      columns.push_back(define_column(plan, make_int64(0), constants));
    } else {
      const auto& [function, argument, conjuncts, collation] = *column.aggregate;
      Aggregate aggregate{columns.emplace_back(plan.add_column(column.reference.type)), function};
      aggregate.collation = collation;
      if (!conjuncts.empty()) aggregate.filter = define_argument(make_and(conjuncts));
      if (argument) {
        aggregate.argument = define_argument(aggregate.filter && can_raise_error(*argument)
                                                 ? make_conditional(make_and(conjuncts), *argument)
                                                 : *argument);
      }
      grouping.aggregates.push_back(std::move(aggregate));
    }
  }
  node = push_down_filters(plan, add_filter(std::move(node), std::move(filters)));
  node = make_node(std::move(grouping), add_projection(std::move(node), std::move(arguments)));
  const ColumnMap new_columns = renumber_columns(plan, node);
  for (ColumnId& column_id : columns) rename_column(column_id, new_columns);
  rewrite_aggregation(node);
  return {add_projection(std::move(node), std::move(constants)), std::move(columns)};
}

// Afterwards only the columns that `match` reads above the view's filters are valid.
void append_partial_periods(QueryPlan& plan, const QueryBlock& block, ViewMatch& match,
                            SignedRows& rows,
                            absl::FunctionRef<void(PlanNode&)> rewrite_aggregation) {
  std::set<size_t> column_indexes;
  match.visit_expressions([&](const Expression& expression) {
    visit_column_references(expression, [&](ColumnId column_id) {
      if (is_stored_column(column_id)) column_indexes.insert(column_id - kFirstStoredColumn);
    });
  });
  AppendOperator append{.child_columns = {{}}};
  for (const size_t index : column_indexes) {
    append.columns.push_back(plan.add_column(plan.column_types[rows.columns[index]]));
    append.child_columns[0].push_back(std::exchange(rows.columns[index], append.columns.back()));
  }
  rows.node = make_node(std::move(append), std::move(rows.node));
  for (const Expression& filter : match.partial_period_filters) {
    SignedRows period =
        aggregate_partial_period(plan, block, match, filter, column_indexes, rewrite_aggregation);
    get_operator<AppendOperator>(rows.node)->child_columns.push_back(std::move(period.columns));
    rows.node.children.push_back(std::move(period.node));
  }
}

// Sets identify their keys by column, so each key gets one of its own.
PlanNode add_expansion(QueryPlan& plan, PlanNode input, RowWiseOperator operation) {
  Operator expand = operation.node->operation;
  std::vector<NamedExpression> projection;
  ColumnMap keys;
  for (Expression& value : operation.expressions) {
    const ColumnId key = std::get<ExpandOperator>(expand).keys[projection.size()];
    keys[key] = plan.add_column(value.type);
    projection.push_back({keys[key], std::move(value)});
  }
  visit_column_references(expand, [&](ColumnId& column_id) { rename_column(column_id, keys); });
  return make_node(std::move(expand), add_projection(std::move(input), std::move(projection)));
}

}  // namespace

PlanNode substitute_view(QueryPlan& plan, const AggregateOperator& original,
                         const QueryBlock& block, ViewMatch match, SignedRows rows,
                         absl::FunctionRef<void(PlanNode&)> rewrite_partial_period) {
  const auto map_stored_columns = [&] {
    ColumnMap columns;
    for (ColumnId index = 0; index < rows.columns.size(); ++index) {
      columns[kFirstStoredColumn + index] = rows.columns[index];
    }
    return columns;
  };
  ColumnMap columns = map_stored_columns();
  for (Expression& filter : match.view_filters) rename_columns(filter, columns);
  rows.node = add_filter(std::move(rows.node), std::move(match.view_filters));
  if (!match.partial_period_filters.empty()) {
    append_partial_periods(plan, block, match, rows, rewrite_partial_period);
    columns = map_stored_columns();
  }

  PlanNode node = std::move(rows.node);
  for (size_t index = 0; index < block.inputs.size(); ++index) {
    const BlockInput& input = block.inputs[index];
    const bool is_rejoined = contains(match.rejoined_inputs, index);
    if (input.join_index || (!is_rejoined && contains(match.replaced_inputs, index))) continue;
    PlanNode right = is_rejoined ? input.copy_without_filters() : *input.node;
    // The aggregation may define the old id of a key.
    if (is_rejoined) columns.merge(renumber_columns(plan, right));
    node = make_node(JoinOperator{}, std::move(node), std::move(right));
  }
  match.visit_expressions([&](Expression& expression) { rename_columns(expression, columns); });
  for (RowWiseOperator& join : match.joins)
    node = add_row_wise_join(plan, std::move(node), std::move(join));
  node = push_down_filters(plan, add_filter(std::move(node), std::move(match.filters)));
  for (RowWiseOperator& expansion : match.expansions) {
    node = add_expansion(plan, std::move(node), std::move(expansion));
  }
  ColumnSet uniform_keys;
  for (size_t index = 0; index < rows.columns.size(); ++index) {
    const std::optional<Expression>& key = match.mapping.get_pattern().columns[index].key;
    if (key && are_equal_values_identical(*key)) uniform_keys.insert(rows.columns[index]);
  }
  return aggregate_signed_rows(plan, std::move(node), original, match, uniform_keys);
}

}  // namespace mpp
