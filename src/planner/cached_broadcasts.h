#pragma once

// Joins whose build side is a partitioned table of which every data node caches a copy. The copy
// has all rows, and the join applies the scan's filters, so one copy serves every filter.

#include <optional>

#include "planner/join_graph.h"

namespace mpp {

struct CacheableTable {
  // See ExchangeOperator::cache_id.
  uint64_t cache_id = 0;
  // The table's rows without the scan's filters.
  RowVolume rows;
  // The cost of sending the rows and building the join table.
  double fill_cost = 0;
  BroadcastCaching caching = BroadcastCaching::kRead;
};

// Returns nullopt unless the relation is the scan of a small partitioned table with a unique key.
std::optional<CacheableTable> describe_cacheable_table(const JoinGraph& graph,
                                                       size_t relation_index,
                                                       CardinalityEstimator& estimator,
                                                       const CostModel& costs);

// Puts the exchange above the scan `build`, and moves the scan's filters to `join`.
void add_cached_broadcast(const CacheableTable& table, const ExchangeBuilder& exchanges,
                          Subplan& build, JoinOperator& join);

// Turns the cached broadcasts into plain ones, which cannot miss.
void remove_broadcast_caching(QueryPlan& plan);

// Returns the exchanges whose `caching` is not kNone. They refer to `plan`.
std::vector<const ExchangeOperator*> list_cached_broadcasts(const QueryPlan& plan);

}  // namespace mpp
