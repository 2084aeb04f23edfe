#include "execution/group_join/supported_aggregations.h"

#include <algorithm>

namespace mpp {
namespace {

// Returns whether two values are equal exactly if their bits are.
bool has_bitwise_equality(Type type) {
  return type.id == TypeId::kText || type.id == TypeId::kUuid ||
         (type.id != TypeId::kNumeric && get_physical_type(type.id) == PhysicalType::kInt64);
}

bool has_integer_state(const QueryPlan& plan, const Aggregate& aggregate) {
  using enum AggregateFunction;
  const AggregateFunction function = aggregate.function;
  return (function == kCountRows || function == kCount || function == kSum || function == kMin ||
          function == kMax) &&
         get_physical_type(plan.column_types[aggregate.column_id].id) == PhysicalType::kInt64;
}

}  // namespace

bool can_group_join(const QueryPlan& plan, const AggregateOperator& aggregation, ColumnId key) {
  return std::ranges::count(aggregation.keys, key) == 1 &&
         (aggregation.keys.size() == 1 || aggregation.aggregates.empty()) &&
         std::ranges::all_of(aggregation.keys,
                             [&](ColumnId column_id) {
                               return has_bitwise_equality(plan.column_types[column_id]);
                             }) &&
         std::ranges::all_of(aggregation.aggregates, [&](const Aggregate& aggregate) {
           return has_integer_state(plan, aggregate);
         });
}

}  // namespace mpp
