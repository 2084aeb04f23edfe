#include "coordinator/query/optimization/view_candidates.h"

#include "coordinator/analysis/view_dependence.h"
#include "coordinator/catalog/row_visibility.h"
#include "coordinator/cluster/session/transaction.h"
#include "coordinator/derived_catalog/derived_activity.h"
#include "coordinator/derived_catalog/storage_table.h"
#include "coordinator/query/binder/snapshot_constraints.h"
#include "coordinator/query/binder/table_statistics.h"
#include "coordinator/query/view_definition/view_binding.h"
#include "planner/derived/matching/view_pattern.h"
#include "postgres/postgres_objects.h"
#include "postgres/restricted_role_scope.h"

extern "C" {
#include "access/attmap.h"
}

namespace mpp {
namespace {

// Changes accumulate between two counts.
constexpr double kMinPendingRowCount = 1000;

// Returns the sources that are joined by a unique key, except for the largest source. They rarely
// change, and the change term of each would scan a larger table.
std::vector<Oid> list_dimensions(const ViewPattern& view, const BoundQuery& bound,
                                 std::span<const TableInfo> infos) {
  std::vector<Oid> dimension_oids;
  std::vector<Oid> fact_oids;
  std::pair<double, Oid> largest_source{-1, InvalidOid};
  for (const PatternSource& source : view.sources) {
    const auto table = std::ranges::find(bound.tables, source.relation_id, &BoundTable::named_oid);
    const TableInfo& info = infos[table - bound.tables.begin()];
    const auto is_joined = [&](ColumnNumber number) {
      return source.columns.contains(number) &&
             (source.left_join || view.joined_columns.contains(source.columns.at(number)));
    };
    const bool is_dimension = info.placement == Placement::kReplicated ||
                              std::ranges::any_of(info.unique_keys, [&](const auto& key) {
                                return std::ranges::all_of(key, is_joined);
                              });
    (is_dimension ? dimension_oids : fact_oids).push_back(source.relation_id);
    largest_source = std::max(largest_source, {info.row_count, source.relation_id});
  }
  fact_oids.push_back(largest_source.second);
  std::erase_if(dimension_oids, [&](Oid oid) { return contains(fact_oids, oid); });
  return dimension_oids;
}

// The counts and statistics of a view's rows tell about all its columns, not only the query's.
bool can_read_sources(const DerivedTable& view) {
  return std::ranges::all_of(view.sources, [](const DerivedSource& source) {
    return call_postgres([&] { return can_read_all_rows(source.table_oid); });
  });
}

std::shared_ptr<const ViewPattern> get_view_pattern(Oid view_oid) {
  static std::map<std::weak_ptr<const ViewDefinition>, std::shared_ptr<const ViewPattern>,
                  std::owner_less<>>
      patterns;
  // The query need not name the view, whose analysis checks the current user's privileges.
  const RestrictedRoleScope scope(GetUserId(), UserCode::kRefused);
  const std::shared_ptr<const ViewDefinition> definition = get_view_definition(view_oid);
  if (const auto entry = patterns.find(definition); entry != patterns.end()) return entry->second;
  std::erase_if(patterns, [](const auto& entry) { return entry.first.expired(); });
  auto pattern = std::make_shared<const ViewPattern>(make_view_pattern(*definition));
  patterns.emplace(definition, pattern);
  return pattern;
}

// A copy of an unpartitioned table can replace a view's scan of it just as it can the query's.
void extend_copy_sources(const BoundQuery& bound, uint32_t table_index,
                         std::span<CopyCandidate> copies) {
  const BoundTable& table = bound.tables[table_index];
  if (!table.versions.is_current() || table.relation_oid != table.named_oid) return;
  for (CopyCandidate& copy : copies) {
    const auto& [source_index, source] = *copy.sources.begin();
    if (bound.tables[source_index].named_oid == table.named_oid)
      copy.sources.emplace(table_index, source);
  }
}

SignedRows bind_view_rows(const DerivedTable& view, const ViewBindingContext& context,
                          QueryPlan& plan, OptimizerInput& input) {
  const auto& [bound, snapshot, infos, candidates, ungrouped_view_oids] = context;
  const std::vector<Oid> dimension_oids =
      list_dimensions(*get_view_pattern(view.object_oid), bound, infos);
  ViewBinder binder(plan, bound.tables, view);
  const bool may_use_groups =
      !input.options.avoids_change_log && is_replicated_table(view.storage_oid);
  bool needs_groups = input.options.joins_dimension_changes;
  bool should_group_joins = false;
  if (!input.options.avoids_change_log) {
    const TransactionContext reader = make_read_context(snapshot);
    std::optional<LoggedViewChanges> changes =
        may_use_groups ? select_grouped_changes(view, find_pending_groups(view), reader)
                       : std::nullopt;
    needs_groups &= !changes;
    if (!changes) changes = select_view_changes(view, reader);
    should_group_joins = may_use_groups && should_extend_groups(view, *changes);
    binder.use_logged_changes(std::move(*changes));
  }
  SignedRows rows = binder.bind_current_rows(
      input.options.joins_dimension_changes ? std::span<const Oid>() : dimension_oids);
  describe_new_tables(bound, snapshot, infos);
  const uint64_t pending_count =
      get_derived_activity(view.object_oid).pending_row_count.value_or(0);
  const bool has_hidden_values = !can_read_sources(view);
  for (uint32_t index = input.tables.size(); index < infos.size(); ++index) {
    BoundTable& table = bound.tables[index];
    // No role has a privilege on the storage table itself.
    const bool is_storage = table.relation_oid == view.storage_oid;
    table.has_hidden_rows = has_hidden_values || (table.has_hidden_rows && !is_storage);
    if (has_hidden_values && is_storage) infos[index].column_statistics.clear();
    if (infos[index].placement != Placement::kReplicated && !table.versions.log_selection)
      needs_groups |= table.versions.from_snapshot || should_group_joins;
    if (table.versions.from_snapshot && !table.versions.log_selection) {
      const uint64_t row_count = contains(dimension_oids, table.named_oid) ? 0 : pending_count;
      infos[index].row_count = std::max(static_cast<double>(row_count), kMinPendingRowCount);
    }
    input.tables.push_back(infos[index]);
    extend_copy_sources(bound, index, candidates.copies);
  }
  if (may_use_groups && needs_groups) ungrouped_view_oids.insert(view.object_oid);
  return rows;
}

}  // namespace

ScannedRelation describe_scanned_relation(const BoundTable& table, Snapshot snapshot) {
  const OpenRelation parent(table.named_oid, NoLock);
  // The stored rows of an incremental view may replace its own definition behind its barrier. No
  // other view's expressions may see those rows, and no view may replace a policy.
  if (table.barrier_view_oid ? parent->rd_rel->relrowsecurity : table.has_hidden_rows) return {};
  if (!do_reference_constraints_hold(table, snapshot)) return {};
  ScannedRelation relation{.relation_id = table.named_oid,
                           .is_partition = table.relation_oid != table.named_oid,
                           .required_view_id = table.barrier_view_oid};
  TupleDesc columns = parent->rd_att;
  // An inheritance child need not have its parent's constraints.
  const bool may_have_children =
      parent->rd_rel->relhassubclass && parent->rd_rel->relkind != RELKIND_PARTITIONED_TABLE;
  for (ColumnNumber number = 1; !may_have_children && number <= columns->natts; ++number) {
    if (TupleDescCompactAttr(columns, number - 1)->attnullability == ATTNULLABLE_VALID) {
      relation.not_null_columns.push_back(number);
    }
  }
  if (!relation.is_partition) return relation;
  const OpenRelation partition(table.relation_oid, NoLock);
  const AttrMap* map = call_postgres(
      [&] { return build_attrmap_by_name_if_req(partition->rd_att, columns, false); });
  for (ColumnNumber number = 1; map != nullptr && number <= map->maplen; ++number) {
    relation.parent_column_numbers[map->attnums[number - 1]] = number;
  }
  return relation;
}

void add_view_candidates(std::span<const DerivedTable> tables, const OptimizerOptions& options,
                         const ViewBindingContext& context) {
  for (const DerivedTable& table : tables) {
    if (table.kind != DerivedKind::kView) continue;
    context.bound.derived_tables.record_rejection(
        table.object_oid, options.avoids_views ? "a deleted row may have been a minimum or maximum"
                                               : "no aggregation is directly above its tables");
    if (options.avoids_views) continue;
    if (std::optional<std::string> reason = find_redefined_zone_reason(table.object_oid)) {
      context.bound.derived_tables.record_rejection(table.object_oid, std::move(*reason));
      continue;
    }
    try {
      context.candidates.views.push_back({table.object_oid, get_view_pattern(table.object_oid),
                                          std::bind_front(bind_view_rows, table, context)});
    } catch (const UnsupportedQuery&) {
      context.bound.derived_tables.record_rejection(
          table.object_oid, "the current user cannot execute its functions");
    }
  }
  if (context.candidates.views.empty()) return;
  for (const BoundTable& table : context.bound.tables) {
    context.candidates.relations.push_back(describe_scanned_relation(table, context.snapshot));
  }
}

}  // namespace mpp
