#include "coordinator/query/optimization/query_optimization.h"

#include "coordinator/cluster/session/node_choice.h"
#include "coordinator/cluster/session/node_client.h"
#include "coordinator/cluster/shared/admission.h"
#include "coordinator/cluster/shared/read_routing.h"
#include "coordinator/derived/catalog/derived_lookup.h"
#include "coordinator/query/binder/table_statistics.h"
#include "coordinator/query/optimization/copy_candidates.h"
#include "coordinator/query/optimization/statement_sources.h"
#include "coordinator/query/optimization/view_candidates.h"
#include "coordinator/query/query_settings.h"
#include "planner/driver/optimizer.h"
#include "planner/plan_tree.h"

namespace mpp {
namespace {

// Appends the storage tables and the change scans of the candidates to bound.tables and `infos`.
void list_derived_candidates(BoundQuery& bound, Snapshot snapshot, const OptimizerOptions& options,
                             std::vector<TableInfo>& infos, DerivedCandidates& candidates) {
  std::vector<Oid> source_oids;
  for (const BoundTable& table : bound.tables) {
    if (table.versions == bound.copied_versions) append_unique(source_oids, table.named_oid);
  }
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
    add_view_candidates(usable_tables, options, {bound, snapshot, infos, candidates});
  for (const DerivedTable& table : usable_tables) {
    if (table.kind != DerivedKind::kCopy) continue;
    if (auto copy = describe_copy_candidate(table, bound))
      candidates.copies.push_back(std::move(*copy));
  }
  // A copy is planned with the statistics of its source.
  infos.resize(bound.tables.size());
}

}  // namespace

void optimize_bound_query(BoundQuery& bound, Snapshot snapshot, OptimizerOptions options) {
  OptimizerInput input{.options = options,
                       .node_count = get_node_count(),
                       .can_all_nodes_read_replicated_tables =
                           can_all_nodes_read_replicated_tables(options.is_result_stored),
                       .running_query_count = estimate_running_query_count(),
                       .consolidated_node_count = get_consolidated_node_count(),
                       .are_sent_bytes_costly = should_order_sent_rows(),
                       .node_memory_bytes = get_read_routing().node_memory_bytes};
  bound.is_replanned = options.avoids_gathers || options.avoids_broadcasts;
  describe_new_tables(bound, snapshot, input.tables);
  DerivedCandidates candidates;
  if (options.may_read_derived_tables && snapshot != InvalidSnapshot &&
      snapshot->snapshot_type == SNAPSHOT_MVCC) {
    list_derived_candidates(bound, snapshot, options, input.tables, candidates);
  }
  const auto estimator = make_selectivity_estimator(bound.tables, input.tables);
  input.estimator = estimator.get();
  bound.plan = optimize_plan(std::move(bound.plan), input, candidates, bound.derived_tables);
}

}  // namespace mpp
