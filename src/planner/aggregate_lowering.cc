#include "planner/aggregate_lowering.h"

#include "common/error.h"
#include "planner/plan_tree.h"

namespace mpp {
namespace {

constexpr Type kSetIndexType{TypeId::kInt32};

bool is_count(const Aggregate& aggregate) {
  return aggregate.function == AggregateFunction::kCountRows ||
         aggregate.function == AggregateFunction::kCount;
}

// Returns the columns that DISTINCT compares, which are NULL unless the aggregate's filter is true.
// The first is its argument.
std::vector<ColumnId> define_distinct_columns(QueryPlan& plan, const Aggregate& aggregate,
                                              std::vector<NamedExpression>& projection) {
  std::vector<ColumnId> columns{*aggregate.argument};
  for (const ColumnId field : aggregate.distinct_fields) append_unique(columns, field);
  if (!aggregate.filter) return columns;
  for (ColumnId& column_id : columns) {
    const Expression value = make_column(plan, column_id);
    column_id = define_column(plan,
                              make_operation(ExpressionKind::kCase, value.type,
                                             {make_column(plan, *aggregate.filter), value,
                                              make_constant({}, value.type)}),
                              projection);
  }
  return columns;
}

// Emits each row once per distinct argument, and once more for the other aggregates, so that one
// aggregation can deduplicate all arguments.
PlanNode expand_distinct_arguments(QueryPlan& plan, PlanNode input, ExpandOperator& expand,
                                   AggregateOperator& inner) {
  expand.set_index_column = plan.add_column(kSetIndexType);
  inner.keys.push_back(expand.set_index_column);
  const Expression is_plain_copy =
      make_comparison(Comparison::kEqual, make_column(plan, expand.set_index_column),
                      make_constant(static_cast<int64_t>(expand.sets.size()), kSetIndexType));
  if (!inner.aggregates.empty()) expand.sets.emplace_back();
  std::vector<NamedExpression> filters;
  for (Aggregate& aggregate : inner.aggregates) {
    aggregate.filter = define_column(
        plan,
        aggregate.filter ? make_operation(ExpressionKind::kAnd, kBoolType,
                                          {is_plain_copy, make_column(plan, *aggregate.filter)})
                         : is_plain_copy,
        filters);
  }
  return add_projection(make_node(expand, std::move(input)), std::move(filters));
}

PlanNode lower_distinct(QueryPlan& plan, AggregateOperator outer, PlanNode input) {
  if (std::ranges::none_of(outer.aggregates, &Aggregate::is_distinct)) {
    return make_node(std::move(outer), std::move(input));
  }
  AggregateOperator inner{.keys = outer.keys};
  ExpandOperator expand;
  absl::flat_hash_map<ColumnId, int64_t> set_indexes;
  std::vector<NamedExpression> arguments;
  std::vector<NamedExpression> corrections;
  for (Aggregate& aggregate : outer.aggregates) {
    if (aggregate.is_distinct) {
      const std::vector<ColumnId> columns = define_distinct_columns(plan, aggregate, arguments);
      aggregate.argument = columns[0];
      aggregate.filter.reset();
      aggregate.distinct_fields.clear();
      for (const ColumnId column_id : columns) append_unique(expand.keys, column_id);
      append_unique(expand.sets, columns);
      set_indexes[aggregate.column_id] =
          std::ranges::find(expand.sets, columns) - expand.sets.begin();
    } else {
      inner.aggregates.push_back(split_nullable_aggregate(plan, aggregate, corrections));
    }
  }
  input = add_projection(std::move(input), std::move(arguments));
  expand.set_keys = expand.keys;
  if (expand.sets.size() > 1) {
    for (ColumnId& key : expand.set_keys) key = plan.add_column(plan.column_types[key]);
    input = expand_distinct_arguments(plan, std::move(input), expand, inner);
  }
  for (const ColumnId key : expand.set_keys) append_unique(inner.keys, key);
  std::vector<NamedExpression> filters;
  for (Aggregate& aggregate : outer.aggregates) {
    if (!std::exchange(aggregate.is_distinct, false)) continue;
    // The argument is NULL in the rows of the other sets, unless it is also one of their columns.
    const auto has_argument = [&](const auto& set) { return contains(set, *aggregate.argument); };
    if (std::ranges::count_if(expand.sets, has_argument) > 1) {
      aggregate.filter = define_column(
          plan,
          make_comparison(Comparison::kEqual, make_column(plan, expand.set_index_column),
                          make_constant(set_indexes.at(aggregate.column_id), kSetIndexType)),
          filters);
    }
    aggregate.argument =
        expand.set_keys[std::ranges::find(expand.keys, *aggregate.argument) - expand.keys.begin()];
  }
  input = add_projection(make_node(std::move(inner), std::move(input)), std::move(filters));
  return add_projection(make_node(std::move(outer), std::move(input)), std::move(corrections));
}

// An empty grouping set has a row even if the input has none. `input` emits `append.child_columns`,
// of which the first is the set index; this adds a row of NULLs for each empty set.
PlanNode append_empty_sets(QueryPlan& plan, PlanNode input, AppendOperator append,
                           const std::vector<std::vector<ColumnId>>& sets) {
  ValuesOperator values;
  for (const ColumnId column_id : append.columns) {
    values.columns.push_back(plan.add_column(plan.column_types[column_id]));
  }
  for (size_t set_index = 0; set_index < sets.size(); ++set_index) {
    if (!sets[set_index].empty()) continue;
    values.rows.emplace_back(values.columns.size())[0] = static_cast<int64_t>(set_index);
  }
  append.child_columns.push_back(values.columns);
  return make_node(std::move(append), std::move(input), PlanNode{std::move(values)});
}

PlanNode lower_grouping_sets(QueryPlan& plan, AggregateOperator grouping, PlanNode input) {
  const auto sets = std::move(grouping.grouping_sets);
  const bool has_distinct = std::ranges::any_of(grouping.aggregates, &Aggregate::is_distinct);
  AggregateOperator outer{.keys = {grouping.set_index_column}, .aggregates = grouping.aggregates};
  outer.keys.insert(outer.keys.end(), grouping.set_keys.begin(), grouping.set_keys.end());

  AggregateOperator per_set{.is_partial = !has_distinct};
  AppendOperator append{.columns = outer.keys};
  for (const ColumnId key : outer.keys) {
    per_set.keys.push_back(plan.add_column(plan.column_types[key]));
  }
  append.child_columns = {per_set.keys};
  std::vector<NamedExpression> corrections;
  for (Aggregate& aggregate : outer.aggregates) {
    Aggregate& partial =
        per_set.aggregates.emplace_back(split_nullable_aggregate(plan, aggregate, corrections));
    append.columns.push_back(partial.column_id);
    partial.column_id = plan.add_column(plan.column_types[partial.column_id]);
    append.child_columns[0].push_back(partial.column_id);
  }
  if (!has_distinct) {
    // Aggregating by all keys first lets the expansion copy groups instead of rows.
    AggregateOperator finest{.keys = grouping.keys, .is_partial = true};
    for (Aggregate& aggregate : per_set.aggregates) {
      finest.aggregates.push_back(split_aggregate(plan, aggregate));
    }
    input = make_node(std::move(finest), std::move(input));
  }
  input = make_node(
      ExpandOperator{
          grouping.keys, sets, {per_set.keys.begin() + 1, per_set.keys.end()}, per_set.keys[0]},
      std::move(input));
  input = append_empty_sets(plan, lower_distinct(plan, std::move(per_set), std::move(input)),
                            std::move(append), sets);
  return add_projection(make_node(std::move(outer), std::move(input)), std::move(corrections));
}

}  // namespace

Aggregate split_aggregate(QueryPlan& plan, Aggregate& aggregate) {
  if (aggregate.is_holistic())
    throw Error(sqlstate::kInternalError, "a percentile cannot be split");
  Aggregate partial = aggregate;
  partial.column_id = plan.add_column(plan.column_types[aggregate.column_id]);
  aggregate = {.column_id = aggregate.column_id,
               .function = is_count(partial) ? AggregateFunction::kSum : partial.function,
               .argument = partial.column_id,
               .collation = partial.collation};
  return partial;
}

Aggregate split_nullable_aggregate(QueryPlan& plan, Aggregate& aggregate,
                                   std::vector<NamedExpression>& corrections) {
  const Aggregate partial = split_aggregate(plan, aggregate);
  if (is_count(partial)) {
    const Type type = plan.column_types[aggregate.column_id];
    const ColumnId result = std::exchange(aggregate.column_id, plan.add_column(type));
    corrections.push_back({result, make_operation(ExpressionKind::kCoalesce, type,
                                                  {make_column(aggregate.column_id, type),
                                                   make_constant(int64_t{0}, type)})});
  }
  return partial;
}

bool depends_on_duplicates(AggregateFunction function) {
  return function == AggregateFunction::kCount || function == AggregateFunction::kSum ||
         function == AggregateFunction::kMoments ||
         function == AggregateFunction::kPercentileSketch;
}

void lower_aggregates(QueryPlan& plan, PlanNode& node) {
  for (PlanNode& child : node.children) lower_aggregates(plan, child);
  auto* grouping = get_operator<AggregateOperator>(node);
  if (grouping == nullptr) return;
  for (Aggregate& aggregate : grouping->aggregates) {
    aggregate.is_distinct &= depends_on_duplicates(aggregate.function);
  }
  const auto lower = grouping->grouping_sets.empty() ? lower_distinct : lower_grouping_sets;
  node = lower(plan, std::move(*grouping), std::move(node.children[0]));
}

}  // namespace mpp
