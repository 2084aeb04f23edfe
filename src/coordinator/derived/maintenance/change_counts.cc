#include "coordinator/derived/maintenance/change_counts.h"

#include "coordinator/derived/maintenance/maintenance_query.h"
#include "coordinator/derived_catalog/source_members.h"
#include "coordinator/query/binder/plan_builder.h"
#include "planner/derived/definition/change_terms.h"

namespace mpp {

ChangeCounts count_changes(const DerivedSource& source, const VersionRange& versions,
                           std::span<const ColumnNumber> nullable_columns,
                           const std::optional<LoggedChanges>& logged) {
  if (source.members.empty() || (logged && logged->empty())) return {};
  BoundQuery query;
  QueryPlan& plan = query.plan;
  std::vector<ColumnNumber> numbers = {kChangeSignColumn};
  numbers.insert(numbers.end(), nullable_columns.begin(), nullable_columns.end());
  PlanNode changes = make_source_scan(query, source, numbers, versions, logged);
  const Expression is_deleted = make_comparison(
      Comparison::kLess, make_column(plan, changes.output_columns.front()), make_int64(0));
  Expression has_null = make_operation(ExpressionKind::kOr, kBoolType, {make_boolean(false)});
  for (const ColumnId column_id : std::span(changes.output_columns).subspan(1))
    has_null.arguments.push_back(make_is_null(make_column(plan, column_id)));
  AggregateOperator counts;
  std::vector<ColumnId> count_columns;
  for (const Expression& filter :
       {make_not(is_deleted), is_deleted, make_and({is_deleted, has_null})}) {
    count_columns.push_back(add_unique_aggregate(
        plan, counts, {.filter = project_expression(plan, changes, filter)}, kInt64Type));
  }
  plan.root = make_node(std::move(counts), std::move(changes));
  plan.root.output_columns = std::move(count_columns);
  const std::vector<Value> row = fetch_query_rows(std::move(query)).at(0);
  const auto get_count = [&](size_t index) -> uint64_t { return std::get<int64_t>(row[index]); };
  return {get_count(0), get_count(1), get_count(2)};
}

std::map<Oid, uint64_t> count_member_changes(std::span<const DerivedSource> sources,
                                             const VersionRange& versions) {
  BoundQuery query;
  QueryPlan& plan = query.plan;
  // A partition can be a source beside its parent.
  std::map<Oid, SourceMember> members;
  for (const DerivedSource& source : sources) {
    for (const SourceMember& member : source.members) members.emplace(member.table_oid, member);
  }
  if (members.empty()) return {};
  std::vector<SignedRows> scans;
  for (const auto& [member_oid, member] : members) {
    PlanNode changes =
        make_source_scan(query, {member_oid, {member}}, std::array{kChangeSignColumn}, versions);
    const ColumnId oid_column = project_expression(plan, changes, make_int64(member_oid));
    scans.push_back({std::move(changes), {oid_column}});
  }
  SignedRows rows = append_signed_rows(plan, std::move(scans));
  AggregateOperator grouping{rows.columns};
  rows.columns.push_back(add_unique_aggregate(plan, grouping, {}, kInt64Type));
  plan.root = make_node(std::move(grouping), std::move(rows.node));
  plan.root.output_columns = std::move(rows.columns);
  std::map<Oid, uint64_t> counts;
  for (const std::vector<Value>& row : fetch_query_rows(std::move(query)))
    counts[std::get<int64_t>(row[0])] = std::get<int64_t>(row[1]);
  return counts;
}

uint64_t count_pending_rows(const DerivedTable& table) {
  std::vector<DerivedSource> sources;
  for (const DerivedSource& source : table.sources)
    sources.push_back(inspect_source(source.table_oid).source);
  uint64_t row_count = 0;
  for (const auto& [member_oid, count] : count_member_changes(sources, {table.base}))
    row_count += count;
  return row_count;
}

}  // namespace mpp
