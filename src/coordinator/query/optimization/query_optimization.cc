#include "coordinator/query/optimization/query_optimization.h"

#include "coordinator/cluster/session/node_choice.h"
#include "coordinator/cluster/session/node_client.h"
#include "coordinator/cluster/shared/admission.h"
#include "coordinator/cluster/shared/read_routing.h"
#include "coordinator/cluster/shared/shared_change_log.h"
#include "coordinator/derived_catalog/derived_lookup.h"
#include "coordinator/derived_catalog/state_rows.h"
#include "coordinator/query/binder/table_statistics.h"
#include "coordinator/query/optimization/copy_candidates.h"
#include "coordinator/query/optimization/statement_sources.h"
#include "coordinator/query/optimization/view_candidates.h"
#include "coordinator/query/query_settings.h"
#include "execution/expression/kernel_names.h"
#include "planner/driver/optimizer.h"
#include "planner/plan_tree.h"
#include "postgres/inheritors.h"
#include "postgres/relation_locks.h"

namespace mpp {
namespace {

// A derived table needs a lock on each partition of its sources, and the lock table is finite.
constexpr int kMaxPrunedPartitionsPerLock = 2;

// Returns the tables whose derived tables the query may read. Appends their partitions that the
// transaction has not locked to `pruned_oids`.
std::vector<Oid> list_replaceable_tables(BoundQuery& bound, std::vector<Oid>& pruned_oids) {
  std::vector<Oid> table_oids;
  for (const BoundTable& table : bound.tables) {
    if (table.versions == bound.copied_versions) append_unique(table_oids, table.named_oid);
  }
  const std::shared_ptr<const DerivedDependencies> dependencies = get_derived_dependencies();
  std::vector<Oid> source_oids;
  for (const Oid table_oid : table_oids) {
    const auto objects = dependencies->objects_by_source.find(table_oid);
    if (objects == dependencies->objects_by_source.end()) continue;
    const std::vector<Oid> partition_oids = list_unlocked_partitions(table_oid);
    if (std::ssize(partition_oids) > int64_t{kMaxPrunedPartitionsPerLock} * max_locks_per_xact) {
      for (const Oid object_oid : objects->second) {
        bound.derived_tables.record_rejection(
            object_oid, "the query prunes too many partitions for max_locks_per_transaction");
      }
      continue;
    }
    source_oids.push_back(table_oid);
    pruned_oids.insert(pruned_oids.end(), partition_oids.begin(), partition_oids.end());
  }
  return source_oids;
}

// Appends the storage tables and the change scans of the candidates to bound.tables and `infos`.
// Returns the candidates' derived tables.
std::vector<DerivedTable> list_derived_candidates(
    BoundQuery& bound, std::span<const Oid> source_oids, Snapshot snapshot,
    const OptimizerOptions& options, std::vector<TableInfo>& infos, DerivedCandidates& candidates,
    std::set<Oid>& ungrouped_view_oids) {
  DerivedTableCandidates tables = list_usable_derived_tables(source_oids, snapshot);
  for (const UnusableDerivedTable& table : tables.rejected) {
    bound.derived_tables.record_rejection(table.object_oid, table.reason);
  }
  StatementSources sources(bound, snapshot);
  std::vector<DerivedTable> usable_tables;
  for (DerivedTable& table : tables.usable) {
    if (sources.try_update_members(table)) {
      usable_tables.push_back(std::move(table));
    } else {
      bound.derived_tables.record_rejection(table.object_oid, "the partitions have changed");
    }
  }
  candidates.is_forced = is_view_rewrite_forced();
  if (bound.copied_versions.is_current())
    add_view_candidates(usable_tables, options,
                        {bound, snapshot, infos, candidates, ungrouped_view_oids});
  for (const DerivedTable& table : usable_tables) {
    if (table.kind != DerivedKind::kCopy) continue;
    if (auto copy = describe_copy_candidate(table, bound, snapshot, !options.avoids_change_log))
      candidates.copies.push_back(std::move(*copy));
  }
  // A copy is planned with the statistics of its source.
  infos.resize(bound.tables.size());
  return usable_tables;
}

// The plan scans the changes of all partitions of its derived tables' sources. Those stay locked,
// because a dropped storage reads as empty, and its deletions may cancel stored rows.
void release_pruned_partitions(std::vector<Oid> pruned_oids, std::span<const DerivedTable> tables,
                               const DerivedTableReport& report) {
  for (const DerivedTable& table : tables) {
    if (pruned_oids.empty() || !report.used_ids.contains(table.object_oid)) continue;
    for (const DerivedSource& source : table.sources) {
      const List* member_oids = call_postgres([&] { return list_inheritors(source.table_oid); });
      std::erase_if(pruned_oids, [&](Oid oid) { return list_member_oid(member_oids, oid); });
    }
  }
  release_share_locks(pruned_oids);
}

}  // namespace

std::vector<DerivedTable> optimize_bound_query(BoundQuery& bound, Snapshot snapshot,
                                               OptimizerOptions options) {
  options.avoids_change_log |= !is_change_log_enabled();
  OptimizerInput input{.options = options,
                       .node_count = get_node_count(),
                       .can_all_nodes_read_replicated_tables =
                           can_all_nodes_read_replicated_tables(options.is_result_stored),
                       .running_query_count = estimate_running_query_count(),
                       .consolidated_node_count = get_consolidated_node_count(),
                       .are_sent_bytes_costly = should_order_sent_rows(),
                       .node_memory_bytes = get_read_routing().node_memory_bytes};
  input.allows_distinct_branches = are_distinct_branches_enabled();
  input.group_joins = get_group_join_options();
  input.has_task_row_numbers = get_cluster_version() >= kStoredValueKernelVersion;
  bound.is_replanned = options.avoids_gathers || options.avoids_broadcasts;
  describe_new_tables(bound, snapshot, input.tables);
  DerivedCandidates candidates;
  std::vector<Oid> pruned_oids;
  std::set<Oid> ungrouped_view_oids;
  std::vector<DerivedTable> derived_tables;
  if (options.may_read_derived_tables && snapshot != InvalidSnapshot &&
      snapshot->snapshot_type == SNAPSHOT_MVCC) {
    derived_tables =
        list_derived_candidates(bound, list_replaceable_tables(bound, pruned_oids), snapshot,
                                options, input.tables, candidates, ungrouped_view_oids);
  }
  const auto estimator = make_selectivity_estimator(bound.tables, input.tables);
  input.estimator = estimator.get();
  bound.plan = optimize_plan(std::move(bound.plan), input, candidates, bound.derived_tables);
  bound.plan.filters_equated_inputs = get_cluster_version() >= kStoredValueKernelVersion;
  release_pruned_partitions(std::move(pruned_oids), derived_tables, bound.derived_tables);
  std::erase_if(derived_tables, [&](const DerivedTable& table) {
    return !ungrouped_view_oids.contains(table.object_oid) ||
           !bound.derived_tables.used_ids.contains(table.object_oid);
  });
  return derived_tables;
}

}  // namespace mpp
