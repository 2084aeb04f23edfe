#include "coordinator/query/query_settings.h"

#include <algorithm>

#include "coordinator/cluster/shared/current_shard_map.h"
#include "postgres/error_boundary.h"
#include "postgres/settings.h"

extern "C" {
#include "utils/guc.h"
#include "utils/plancache.h"
}

namespace mpp {
namespace {

// Every setting that the engine reads, or a function that can_evaluate_on_nodes() accepts.
constexpr const char* kForwardedSettings[] = {"TimeZone",
                                              "DateStyle",
                                              "IntervalStyle",
                                              "extra_float_digits",
                                              "bytea_output",
                                              "lc_numeric",
                                              "lc_time",
                                              "lc_monetary",
                                              "timezone_abbreviations",
                                              "array_nulls",
                                              "quote_all_identifiers",
                                              "temp_file_limit"};

// The cluster version from which data nodes know AggregateOperator::group_join.
constexpr uint32_t kGroupJoinVersion = 8;

enum AutomaticSwitch : uint8_t { kOff, kOn, kAuto };
constexpr config_enum_entry kAutomaticSwitchValues[] = {
    {"off", kOff, false}, {"on", kOn, false}, {"auto", kAuto, false}, {}};

bool enable_early_subqueries = true;
bool enable_query_pushdown = true;
bool enable_cached_broadcasts = true;
bool enable_distinct_branches = true;
bool enable_percentile_selection = true;
bool enable_view_rewrite = true;
bool force_view_rewrite = false;
GroupJoinOptions group_join_options{.is_enabled = true, .caches_blocks = true};
int order_sent_rows = kAuto;
int session_memory_limit_kb;
int consolidated_node_count;
char* node_libraries;
int packet_sharing_node_count;
int relay_receiver_count;

void invalidate_cached_plans(bool new_value, void* /*extra*/) {
  if (new_value != enable_query_pushdown) ResetPlanCache();
}

}  // namespace

void define_query_settings() {
  DefineCustomStringVariable(
      "mpp.node_libraries", "Libraries whose immutable C functions may run on the data nodes.",
      "Their functions must not read the catalog.", &node_libraries,
      "citext, cube, earthdistance, fuzzystrmatch, hstore, _int, ltree, pg_trgm, pgcrypto",
      PGC_SUSET, 0, nullptr, nullptr, nullptr);
  DefineCustomBoolVariable(
      "mpp.enable_query_pushdown", "Runs joins, aggregates and sorts on the data nodes.",
      "When off, the data nodes only scan and filter.", &enable_query_pushdown, true, PGC_USERSET,
      GUC_EXPLAIN, nullptr, invalidate_cached_plans, nullptr);
  DefineCustomBoolVariable(
      "mpp.enable_early_subqueries",
      "Evaluates a scalar subquery that a column is compared with before the query is optimized.",
      nullptr, &enable_early_subqueries, true, PGC_USERSET, GUC_EXPLAIN, nullptr,
      [](bool is_enabled, void*) {
        if (is_enabled != enable_early_subqueries) ResetPlanCache();
      },
      nullptr);
  DefineCustomBoolVariable(
      "mpp.enable_cached_broadcasts",
      "Lets the data nodes keep copies of small partitioned tables.",
      "A join that recurs while its table is unchanged then needs no exchange.",
      &enable_cached_broadcasts, true, PGC_USERSET, GUC_EXPLAIN, nullptr, nullptr, nullptr);
  DefineCustomBoolVariable("mpp.enable_distinct_branches",
                           "Lets an aggregation read its input once for each DISTINCT argument.",
                           nullptr, &enable_distinct_branches, true, PGC_USERSET, GUC_EXPLAIN,
                           nullptr, nullptr, nullptr);
  DefineCustomBoolVariable("mpp.enable_percentile_selection",
                           "Finds the exact percentiles of groups without sorting the rows.",
                           nullptr, &enable_percentile_selection, true, PGC_USERSET, GUC_EXPLAIN,
                           nullptr, nullptr, nullptr);
  DefineCustomBoolVariable(
      "mpp.enable_view_rewrite", "Lets queries read copies and incremental views of their tables.",
      nullptr, &enable_view_rewrite, true, PGC_USERSET, GUC_EXPLAIN, nullptr, nullptr, nullptr);
  DefineCustomBoolVariable("mpp.force_view_rewrite",
                           "Reads a matching copy or incremental view whatever its cost.",
                           "Intended for tests.", &force_view_rewrite, false, PGC_USERSET,
                           GUC_EXPLAIN, nullptr, nullptr, nullptr);
  DefineCustomBoolVariable("mpp.enable_group_join",
                           "Groups by a table's distribution key in arrays instead of hash tables.",
                           nullptr, &group_join_options.is_enabled, true, PGC_USERSET, GUC_EXPLAIN,
                           nullptr, nullptr, nullptr);
  DefineCustomBoolVariable("mpp.force_group_join",
                           "Uses a group-join wherever it is correct, whatever its cost.",
                           "Intended for tests.", &group_join_options.is_forced, false, PGC_USERSET,
                           GUC_EXPLAIN, nullptr, nullptr, nullptr);
  DefineCustomBoolVariable("mpp.enable_aggregate_cache",
                           "Lets a group-join keep the partial aggregates of blocks of rows.",
                           "Later queries with other ranges then skip those blocks.",
                           &group_join_options.caches_blocks, true, PGC_USERSET, GUC_EXPLAIN,
                           nullptr, nullptr, nullptr);
  DefineCustomEnumVariable(
      "mpp.order_sent_rows", "Orders repartitioned rows by key, which takes time and saves bytes.",
      "With auto, they are ordered if the data nodes are on several hosts.", &order_sent_rows,
      kAuto, kAutomaticSwitchValues, PGC_USERSET, GUC_EXPLAIN, nullptr, nullptr, nullptr);
  DefineCustomIntVariable(
      "mpp.session_memory_limit",
      "Memory for the joins, aggregates and sorts of a query on the coordinator.",
      "mpp.memory_limit applies if it is lower.", &session_memory_limit_kb, 64 << 10, 64, INT_MAX,
      PGC_USERSET, GUC_UNIT_KB, nullptr, nullptr, nullptr);
  DefineCustomIntVariable(
      "mpp.packet_sharing_node_count",
      "Minimum number of data nodes for a query to share packets with concurrent queries.",
      "Its small messages then wait briefly, on the coordinator and on the data nodes.",
      &packet_sharing_node_count, 16, 1, INT_MAX, PGC_USERSET, 0, nullptr, nullptr, nullptr);
  DefineCustomIntVariable(
      "mpp.relay_receiver_count",
      "Minimum number of receivers for an exchange to relay its small messages.",
      "Groups of senders then combine their messages, which takes far fewer packets.",
      &relay_receiver_count, 32, 2, INT_MAX, PGC_USERSET, 0, nullptr, nullptr, nullptr);
  DefineCustomIntVariable("mpp.consolidated_node_count",
                          "Data nodes that run a slice above a repartition.",
                          "0 lets the optimizer choose for each slice.", &consolidated_node_count,
                          0, 0, kMaxNodeCount, PGC_USERSET, GUC_EXPLAIN, nullptr, nullptr, nullptr);
}

uint32_t get_packet_sharing_node_count() { return packet_sharing_node_count; }

uint32_t get_relay_receiver_count() { return relay_receiver_count; }

uint32_t get_consolidated_node_count() { return consolidated_node_count; }

std::string_view get_node_libraries() { return node_libraries; }

bool are_early_subqueries_enabled() { return enable_early_subqueries; }

bool is_query_pushdown_enabled() { return enable_query_pushdown; }

bool are_cached_broadcasts_enabled() { return enable_cached_broadcasts && is_join_cache_enabled(); }

bool are_distinct_branches_enabled() { return enable_distinct_branches; }

bool is_percentile_selection_enabled() { return enable_percentile_selection; }

bool is_view_rewrite_enabled() { return enable_view_rewrite; }

bool is_view_rewrite_forced() { return force_view_rewrite; }

GroupJoinOptions get_group_join_options() {
  return get_cluster_version() >= kGroupJoinVersion ? group_join_options : GroupJoinOptions();
}

bool should_order_sent_rows() {
  if (order_sent_rows != kAuto) return order_sent_rows == kOn;
  const std::vector<Endpoint>& nodes = get_data_nodes();
  return std::ranges::any_of(nodes,
                             [&](const Endpoint& node) { return node.host != nodes[0].host; });
}

size_t get_session_memory_limit_bytes() {
  return std::min(static_cast<size_t>(session_memory_limit_kb) << 10, get_memory_limit_bytes());
}

SessionSettings capture_session_settings() {
  SessionSettings settings;
  settings.reserve(std::size(kForwardedSettings));
  for (const char* name : kForwardedSettings) {
    settings.emplace_back(name, call_postgres([&] { return GetConfigOption(name, false, false); }));
  }
  return settings;
}

}  // namespace mpp
