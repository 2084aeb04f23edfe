// The SQL function with which mppctl finds the values that a reset sequence has already returned.
// It builds its plan itself, because PostgreSQL's planner would run code of the table's owner.

#include <algorithm>

#include "coordinator/catalog/table_descriptor.h"
#include "coordinator/derived/maintenance/maintenance_query.h"
#include "coordinator/query/binder/plan_builder.h"
#include "planner/plan_tree.h"
#include "postgres/postgres_objects.h"
#include "postgres/restricted_role_scope.h"

extern "C" {
#include "catalog/pg_type_d.h"
#include "utils/lsyscache.h"
}

namespace mpp {
namespace {

int64_t get_max_integer(Relation table, ColumnNumber column) {
  const Oid type_oid = call_postgres([&] { return get_atttype(table->rd_id, column); });
  if (is_distributed_table(table) && column > 0 &&
      call_postgres([&] { return get_attgenerated(table->rd_id, column); }) == '\0') {
    if (type_oid == INT2OID) return PG_INT16_MAX;
    if (type_oid == INT4OID) return PG_INT32_MAX;
    if (type_oid == INT8OID) return PG_INT64_MAX;
  }
  throw_error(sqlstate::kInvalidParameterValue,
              "column {} of \"{}\" is not a plain integer column of a distributed table", column,
              RelationGetRelationName(table));
}

std::optional<int64_t> find_last_value(Oid table_oid, ColumnNumber column, int64_t first_value,
                                       int64_t final_value) {
  const OpenRelation table(table_oid);
  const RestrictedRoleScope scope(table->rd_rel->relowner, UserCode::kRefused);
  const int64_t max_integer = get_max_integer(table.get(), column);
  const int64_t lower_bound = std::max(std::min(first_value, final_value), -max_integer - 1);
  const int64_t upper_bound = std::min(std::max(first_value, final_value), max_integer);
  if (lower_bound > upper_bound) return std::nullopt;
  BoundQuery query;
  PlanNode scan = make_source_scan(query, {table_oid, {{table_oid}}}, {&column, 1}, {});
  const Expression value = make_column(query.plan, scan.output_columns.front());
  scan = add_filter(
      std::move(scan),
      {make_comparison(Comparison::kGreaterEqual, value, make_constant(lower_bound, value.type)),
       make_comparison(Comparison::kLessEqual, value, make_constant(upper_bound, value.type))});
  AggregateOperator aggregation;
  const ColumnId result_column = add_unique_aggregate(
      query.plan, aggregation,
      {.function = first_value < final_value ? AggregateFunction::kMax : AggregateFunction::kMin,
       .argument = value.column_id},
      value.type);
  query.plan.root = make_node(std::move(aggregation), std::move(scan));
  query.plan.root.output_columns = {result_column};
  const Value result = fetch_query_rows(std::move(query)).at(0).at(0);
  return is_null(result) ? std::nullopt : std::optional(std::get<int64_t>(result));
}

}  // namespace
}  // namespace mpp

extern "C" {

PG_FUNCTION_INFO_V1(mpp_find_last_value);
Datum mpp_find_last_value(PG_FUNCTION_ARGS) {
  const std::optional<int64_t> value = mpp::call_cpp([&] {
    return mpp::find_last_value(PG_GETARG_OID(0), PG_GETARG_INT16(1), PG_GETARG_INT64(2),
                                PG_GETARG_INT64(3));
  });
  if (!value) PG_RETURN_NULL();
  PG_RETURN_INT64(*value);
}
}
