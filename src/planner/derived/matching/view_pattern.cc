#include "planner/derived/matching/view_pattern.h"

#include "planner/derived/matching/implication.h"
#include "planner/predicates.h"

namespace mpp {
namespace {

AggregateFunction get_aggregate_function(const StoredColumn& column) {
  using enum AggregateFunction;
  if (column.role == StoredRole::kCount) return column.argument ? kCount : kCountRows;
  return column.role == StoredRole::kSum ? kSum : column.role == StoredRole::kMin ? kMin : kMax;
}

// Sets the sources, joins and filters. Returns the pattern's id of each column of `view`.
ColumnMap add_sources(const ViewDefinition& view, ViewPattern& pattern) {
  ColumnClasses classes;
  pattern.filters = split_conjuncts(view.filters);
  std::erase_if(pattern.filters,
                [&](const Expression& filter) { return classes.add_equality(filter); });
  ColumnMap source_columns;
  for (const ViewSource& source : view.sources) {
    PatternSource& result = pattern.sources.emplace_back(source.relation_id);
    for (const auto& [column_id, schema] : source.columns) {
      const ColumnId representative = classes.get_representative(column_id);
      const ColumnId source_column = kFirstSourceColumn + representative;
      result.columns[schema.column_number] = source_columns[column_id] = source_column;
      if (representative != column_id) pattern.joined_columns.insert(source_column);
    }
  }
  return source_columns;
}

}  // namespace

ViewPattern make_view_pattern(const ViewDefinition& view) {
  ViewPattern pattern{.row_count_index = view.key_count};
  const ColumnMap source_columns = add_sources(view, pattern);
  const auto convert_expression = [&](Expression& expression) {
    rename_columns(expression, source_columns);
    normalize_time_zones(expression);
  };
  std::ranges::for_each(pattern.filters, convert_expression);
  for (size_t index = 0; index < view.sources.size(); ++index) {
    std::optional<ViewLeftJoin>& join = pattern.sources[index].left_join;
    join = view.sources[index].left_join;
    if (!join) continue;
    std::ranges::for_each(join->conditions, convert_expression);
    convert_expression(join->is_unmatched);
  }
  for (StoredColumn stored : view.columns) {
    if (stored.argument) convert_expression(*stored.argument);
    if (stored.filter) convert_expression(*stored.filter);
    PatternColumn column{
        .reference = make_column(kFirstStoredColumn + pattern.columns.size(), stored.type),
        .count_index = stored.count_index,
        .nan_count_index = stored.nan_count_index,
        .scale_class_index = stored.scale_class_index};
    if (stored.role == StoredRole::kKey) {
      column.key = std::move(stored.argument);
      if (auto grain = DateGrain::parse_key(*column.key, column.reference))
        pattern.grains.push_back(std::move(*grain));
    } else if (stored.role != StoredRole::kNanCount) {
      column.aggregate = {
          get_aggregate_function(stored), std::move(stored.argument), {}, stored.collation};
      if (stored.filter) column.aggregate->set_filter(std::move(*stored.filter));
    }
    pattern.columns.push_back(std::move(column));
  }
  return pattern;
}

}  // namespace mpp
