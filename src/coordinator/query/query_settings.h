#pragma once

#include <cstddef>

#include "execution/expression_evaluator.h"
#include "planner/optimizer_input.h"

namespace mpp {

// Called once, from _PG_init.
void define_query_settings();

// mpp.enable_query_pushdown: whether joins, aggregates and sorts may run in the engine.
bool is_query_pushdown_enabled();

// mpp.enable_early_subqueries: see binder/subquery_values.cc.
bool are_early_subqueries_enabled();

// mpp.enable_cached_broadcasts and mpp.enable_join_cache: see planner/cached_broadcasts.h.
bool are_cached_broadcasts_enabled();

// mpp.enable_distinct_branches: see planner/distinct_branches.h.
bool are_distinct_branches_enabled();

// mpp.enable_percentile_selection: whether plans may have AggregateFunction::kPercentile.
bool is_percentile_selection_enabled();

// mpp.enable_view_rewrite: whether queries may read copies and incremental views.
bool is_view_rewrite_enabled();
// mpp.force_view_rewrite: whether they do so regardless of the cost.
bool is_view_rewrite_forced();
// mpp.enable_group_join, mpp.force_group_join and mpp.enable_aggregate_cache.
GroupJoinOptions get_group_join_options();

// mpp.order_sent_rows. By default, it is true if the data nodes are on several hosts.
bool should_order_sent_rows();

// mpp.packet_sharing_node_count.
uint32_t get_packet_sharing_node_count();
// mpp.relay_receiver_count.
uint32_t get_relay_receiver_count();
// mpp.consolidated_node_count: see OptimizerInput.
uint32_t get_consolidated_node_count();

// mpp.node_libraries: names separated by commas.
std::string_view get_node_libraries();

// Returns the memory that the operators of one query may hold together in the session.
size_t get_session_memory_limit_bytes();

// Returns the current values of the settings that functions on the data nodes may read.
SessionSettings capture_session_settings();

}  // namespace mpp
