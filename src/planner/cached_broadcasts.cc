#include "planner/cached_broadcasts.h"

#include "common/hash.h"
#include "execution/expression_evaluator.h"
#include "planner/exchange_limits.h"
#include "planner/predicates.h"

namespace mpp {
namespace {

// A larger join table would not fit in a data node's cache.
constexpr double kMaxRowCount = 4e6;
constexpr double kMaxByteCount = 128e6;

}  // namespace

std::optional<CacheableTable> describe_cacheable_table(const JoinGraph& graph,
                                                       size_t relation_index,
                                                       CardinalityEstimator& estimator,
                                                       const CostModel& costs) {
  const JoinRelation& relation = graph.relations[relation_index];
  const Subplan& subplan = relation.subplan;
  const auto* scan = std::get_if<ScanOperator>(&subplan.node.operation);
  if (scan == nullptr || !subplan.distribution.is_partitioned() || subplan.unique_keys.empty() ||
      relation.in_operands || !scan->partition_storage_ids.empty() || scan->sample_fraction < 1 ||
      !scan->versions.is_current() || scan->difference ||
      !std::ranges::all_of(scan->filters, is_movable_filter)) {
    return std::nullopt;
  }
  CacheableTable table{.rows = {subplan.domain_row_count}};
  const auto add_to_id = [&](uint64_t value) {
    table.cache_id = hash_integer(table.cache_id + value + 1);
  };
  add_to_id(scan->storage_id);
  add_to_id(static_cast<uint64_t>(relation.kind));
  for (const ScanColumn& column : scan->columns) {
    table.rows.row_bytes += estimator.get_column(column.column_id).byte_count;
    const bool is_output = std::ranges::any_of(graph.column_consumers, [&](const auto& entry) {
      return entry.first.column_id == column.column_id && entry.second == ~RelationSet{0};
    });
    add_to_id(2 * uint64_t{static_cast<uint16_t>(column.schema.column_number)} + is_output);
  }
  if (table.rows.row_count > kMaxRowCount ||
      table.rows.row_count * table.rows.row_bytes > kMaxByteCount) {
    return std::nullopt;
  }
  table.fill_cost = costs.get_broadcast_cost(table.rows, subplan.distribution, {}) +
                    CostModel::get_join_cost(0, table.rows, 0, true);
  return table;
}

void add_cached_broadcast(const CacheableTable& table, const ExchangeBuilder& exchanges,
                          Subplan& build, JoinOperator& join) {
  std::ranges::move(std::exchange(get_operator<ScanOperator>(build.node)->filters, {}),
                    std::back_inserter(join.conditions));
  build.node.estimated_row_count = table.rows.row_count;
  exchanges.broadcast_rows(build, {Locus::kPartitioned});
  auto* exchange = get_operator<ExchangeOperator>(build.node);
  exchange->caching = table.caching;
  exchange->cache_id = table.cache_id;
  propose_row_limit(build.node, 0);
}

void remove_broadcast_caching(QueryPlan& plan) {
  visit_roots(plan, [](PlanNode& root) {
    visit_plan(root, [](PlanNode& node) {
      if (find_cached_broadcast(node) == nullptr) return;
      get_operator<ExchangeOperator>(node)->caching = BroadcastCaching::kNone;
      get_operator<ExchangeOperator>(node)->max_row_count = 0;
    });
  });
}

std::vector<const ExchangeOperator*> list_cached_broadcasts(const QueryPlan& plan) {
  std::vector<const ExchangeOperator*> exchanges;
  visit_roots(plan, [&](const PlanNode& root) {
    visit_plan(root, [&](const PlanNode& node) {
      if (const auto* exchange = find_cached_broadcast(node)) exchanges.push_back(exchange);
    });
  });
  return exchanges;
}

}  // namespace mpp
