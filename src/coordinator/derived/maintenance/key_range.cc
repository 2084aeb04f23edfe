#include "coordinator/derived/maintenance/key_range.h"

#include "coordinator/derived/maintenance/maintenance_query.h"
#include "coordinator/query/binder/plan_builder.h"

namespace mpp {

KeyRange fetch_key_range(BoundQuery query, std::vector<size_t> key_indexes) {
  constexpr size_t kMaxListedKeyCount = 10'000;
  const std::vector<ColumnId> columns = query.plan.root.output_columns;
  query.plan.root = make_node(LimitOperator{kMaxListedKeyCount}, std::move(query.plan.root));
  query.plan.root.output_columns = columns;
  KeyRange range{std::move(key_indexes), fetch_query_rows(std::move(query))};
  return range.rows.size() < kMaxListedKeyCount ? range : KeyRange();
}

std::vector<Expression> make_range_filters(std::span<const Expression> columns,
                                           const KeyRange& range) {
  std::vector<Expression> filters;
  for (size_t index = 0; index < range.key_indexes.size(); ++index) {
    const Expression& key = columns[range.key_indexes[index]];
    Expression list = make_operation(ExpressionKind::kInList, kBoolType, {key});
    for (const std::vector<Value>& row : range.rows) {
      if (!is_null(row[index])) list.arguments.push_back(make_constant(row[index], key.type));
    }
    const size_t value_count = list.arguments.size() - 1;
    if (value_count == 0) {
      list = make_is_null(key);
    } else if (value_count < range.rows.size()) {
      list = make_operation(ExpressionKind::kOr, kBoolType, {std::move(list), make_is_null(key)});
    }
    filters.push_back(std::move(list));
  }
  return filters;
}

SignedRows select_key_range(const QueryPlan& plan, SignedRows rows, const KeyRange& range) {
  std::vector<Expression> columns;
  for (const ColumnId column_id : rows.columns) columns.push_back(make_column(plan, column_id));
  rows.node = add_filter(std::move(rows.node), make_range_filters(columns, range));
  return rows;
}

}  // namespace mpp
