#include "coordinator/advisor/size_estimation.h"

#include <absl/strings/str_join.h>

#include <cmath>

#include "coordinator/advisor/recoverable_step.h"
#include "coordinator/catalog/table_size.h"
#include "coordinator/query/binder/table_statistics.h"
#include "postgres/postgres_objects.h"
#include "postgres/restricted_role_scope.h"

extern "C" {
#include "catalog/pg_inherits.h"
#include "executor/spi.h"
}

namespace mpp {
namespace {

// The columns of a dimension are often dependent, as a country and its region are. The product of
// their distinct counts would be far too high, so one of at most this size is queried.
constexpr double kMaxQueriedRowCount = 2'000'000;
// Encoded sizes in a storage table.
constexpr double kCountBytes = 1.5;
constexpr double kAggregateBytes = 4;

std::vector<Oid> list_member_oids(Oid table_oid) {
  std::vector<Oid> member_oids;
  const List* members =
      call_postgres([&] { return find_all_inheritors(table_oid, AccessShareLock, nullptr); });
  foreach_oid(member_oid, members) member_oids.push_back(member_oid);
  return member_oids;
}

// `select` reads `statistics`, which has the column's rows of pg_stats for all partitions.
std::string format_statistics_query(const ProposedColumn& column, std::string_view select) {
  return fmt::format(
      "WITH statistics AS (SELECT s.*, reltuples FROM pg_class c"
      " JOIN pg_namespace n ON n.oid = relnamespace,"
      " LATERAL (SELECT * FROM pg_stats WHERE (schemaname, tablename, attname) ="
      " (nspname, relname, {}::name) OFFSET 0) s WHERE c.oid = ANY ('{{{}}}'::oid[])) {}",
      quote_text(column.name), absl::StrJoin(list_member_oids(column.table_oid), ","), select);
}

}  // namespace

const std::vector<double>& SizeEstimator::query_numbers(const std::string& sql) {
  if (const auto entry = query_results_.find(sql); entry != query_results_.end())
    return entry->second;
  const std::string statement =
      fmt::format("SELECT value::float8 FROM ({}) result (value) WHERE value IS NOT NULL", sql);
  std::vector<double> numbers;
  call_postgres([&] {
    SPI_connect();
    const int status = SPI_execute(statement.c_str(), /*read_only=*/true, 0);
    if (status < 0) elog(ERROR, "SPI_execute failed: %s", SPI_result_code_string(status));
    for (uint64_t index = 0; index < SPI_processed; ++index) {
      bool is_null = false;
      const Datum value =
          SPI_getbinval(SPI_tuptable->vals[index], SPI_tuptable->tupdesc, 1, &is_null);
      numbers.push_back(DatumGetFloat8(value));
    }
    SPI_finish();
  });
  return query_results_[sql] = std::move(numbers);
}

double SizeEstimator::query_number(const std::string& sql, double fallback) {
  const std::vector<double>& numbers = query_numbers(sql);
  return numbers.empty() ? fallback : numbers[0];
}

double SizeEstimator::query_table(Oid table_oid, const std::string& sql, double fallback) {
  if (query_results_.contains(sql)) return query_number(sql, fallback);
  double number = fallback;
  try_step([&] {
    const RestrictedRoleScope scope(OpenRelation(table_oid)->rd_rel->relowner, UserCode::kRefused);
    number = query_number(sql, fallback);
  });
  return number;
}

double SizeEstimator::estimate_table_row_count(Oid table_oid) {
  const auto [entry, is_new] = row_counts_.try_emplace(table_oid, 1);
  if (!is_new) return entry->second;
  for (const Oid member_oid : list_member_oids(table_oid))
    entry->second += estimate_table_rows(OpenRelation(member_oid).get());
  return entry->second;
}

double SizeEstimator::measure_table_bytes(Oid table_oid) {
  uint64_t byte_count = 0;
  for (const Oid member_oid : list_member_oids(table_oid)) {
    const OpenRelation member(member_oid);
    if (is_distributed_table(member.get())) byte_count += measure_table(member.get()).byte_count;
  }
  return static_cast<double>(byte_count);
}

bool SizeEstimator::may_exceed_time_limits(const ProposedKey& key) {
  if (key.unit.empty()) return false;
  // The bounds of the row groups answer each subquery, unless the column has such a value.
  const std::string sql = fmt::format(
      "SELECT (SELECT count(*) FROM {0} WHERE {1} > '-infinity' AND {1} < '4711-01-01 BC') +"
      " (SELECT count(*) FROM {0} WHERE {1} > '294276-01-01' AND {1} < 'infinity')",
      format_table_name(key.column.table_oid), quote_name(key.column.name));
  return query_table(key.column.table_oid, sql, 1) > 0;
}

// A column without statistics counts as unique.
double SizeEstimator::estimate_distinct_count(const ProposedColumn& column) {
  const std::string sql = format_statistics_query(
      column,
      "SELECT nullif(max(CASE WHEN n_distinct < 0 THEN -n_distinct * reltuples"
      " ELSE n_distinct END + sign(null_frac)), 0) FROM statistics");
  return std::max(query_number(sql, estimate_table_row_count(column.table_oid)), 1.0);
}

double SizeEstimator::estimate_distinct_count(const ProposedKey& key) {
  const double value_count = estimate_distinct_count(key.column);
  if (key.unit.empty()) return value_count;
  const std::string sql = format_statistics_query(
      key.column,
      "SELECT extract(epoch FROM max(value) - min(value)) FROM statistics,"
      " unnest(histogram_bounds::text::text[] || most_common_vals::text::text[]) AS bound,"
      " CAST(bound AS timestamp) AS value WHERE isfinite(value)");
  return std::min(value_count, std::ceil(query_number(sql, INFINITY) / key.period_seconds) + 1);
}

ValueDistribution SizeEstimator::estimate_distribution(const ProposedKey& key) {
  const double value_count = estimate_distinct_count(key);
  if (key.is_temporal) return ValueDistribution(value_count);
  const std::string sql =
      format_statistics_query(key.column,
                              "SELECT unnest(most_common_freqs || nullif(null_frac, 0))"
                              " FROM (TABLE statistics ORDER BY reltuples DESC LIMIT 1) largest");
  return ValueDistribution(value_count, query_numbers(sql));
}

ValueDistribution SizeEstimator::estimate_distribution(const ViewProposal& view,
                                                       const std::string& alias, Oid table_oid) {
  std::set<std::string> expressions;
  ValueDistribution product(1);
  for (const ProposedKey& key : view.keys) {
    if (key.column.table_alias != alias) continue;
    expressions.insert(key.sql);
    product.multiply_by(estimate_distribution(key));
  }
  if (expressions.size() < 2 || alias == view.tables[0].first) return product;
  const double row_count = estimate_table_row_count(table_oid);
  if (row_count > kMaxQueriedRowCount)
    return ValueDistribution(product.estimate_group_count(row_count));
  const std::string sql = fmt::format(
      "SELECT count(*) FROM (SELECT DISTINCT {} FROM {} AS {}) combinations",
      absl::StrJoin(expressions, ", "), format_table_name(table_oid), quote_name(alias));
  return ValueDistribution(query_table(table_oid, sql, row_count));
}

ViewSize SizeEstimator::estimate_view_size(const ViewProposal& view) {
  double input_row_count = 1;
  ValueDistribution keys(1);
  for (const auto& [alias, table_oid] : view.tables) {
    input_row_count *= estimate_table_row_count(table_oid);
    keys.multiply_by(estimate_distribution(view, alias, table_oid));
  }
  // The columns of a composite key are not independent, so only one equality per pair counts.
  std::map<std::pair<std::string, std::string>, double> join_domains;
  for (const auto& [left, right] : view.joins) {
    double& domain = join_domains[{left.table_alias, right.table_alias}];
    domain = std::max({domain, estimate_distinct_count(left), estimate_distinct_count(right)});
  }
  for (const auto& [aliases, domain] : join_domains) input_row_count /= domain;
  const double row_count = std::max(keys.estimate_group_count(input_row_count), 1.0);
  double row_bytes = kCountBytes + kAggregateBytes * static_cast<double>(view.aggregates.size());
  for (const ProposedKey& key : view.keys) row_bytes += std::log2(estimate_distinct_count(key)) / 8;
  return {row_count, row_count * row_bytes};
}

}  // namespace mpp
