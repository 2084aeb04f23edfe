#include "coordinator/derived/maintenance/maintenance.h"

#include "common/fault_point.h"
#include "coordinator/derived/activity/derived_activity.h"
#include "coordinator/derived/catalog/derived_catalog.h"
#include "coordinator/derived/catalog/source_members.h"
#include "coordinator/derived/maintenance/copy_maintenance.h"
#include "coordinator/derived/maintenance/maintenance_scope.h"
#include "coordinator/derived/maintenance/view_maintenance.h"

extern "C" {
#include "catalog/pg_authid_d.h"
#include "commands/vacuum.h"
}

namespace mpp {
namespace {

// A partitioned table may have no partition.
bool can_have_rows(const DerivedTable& table) {
  return std::ranges::none_of(table.sources,
                              [](const DerivedSource& source) { return source.members.empty(); });
}

// Autovacuum analyzes the table again after many changes. A copy uses its source's statistics.
void analyze_storage_table(Oid storage_oid) {
  const MaintenanceScope scope(BOOTSTRAP_SUPERUSERID);
  VacuumParams parameters{.options = VACOPT_ANALYZE, .log_min_duration = -1};
  call_postgres([&] { analyze_rel(storage_oid, nullptr, &parameters, NIL, true, nullptr); });
}

void record_base(Oid object_oid, uint64_t unfolded_row_count) {
  hit_fault_point("derived_before_base");
  record_derived_base(object_oid, GetActiveSnapshot());
  const std::optional<DerivedTable> table = lock_derived_table(object_oid);
  if (table && table->kind == DerivedKind::kCopy && !are_base_identities_valid(*table))
    invalidate_derived_table(object_oid, "its key is valid only with uncommitted changes");
  update_derived_activity(object_oid, [&](DerivedActivity& activity) {
    activity = {activity.use_count, 0, unfolded_row_count, activity.builder_task};
  });
}

}  // namespace

void build_derived_table(Oid object_oid) {
  const DerivedTable table = reset_derived_table(object_oid);
  if (const std::optional<std::string> reason = find_ownership_reason(table)) {
    const std::string message =
        fmt::format("\"{}\" stores no rows, because {}", table.name, *reason);
    call_postgres([&] { ereport(WARNING, errmsg("%s", message.c_str())); });
    return;
  }
  const MaintenanceScope scope(table.owner_oid);
  if (can_have_rows(table))
    (table.kind == DerivedKind::kView ? fill_view : fill_copy)(table, scope.get_base());
  record_base(object_oid, 0);
  if (table.kind == DerivedKind::kView) analyze_storage_table(table.storage_oid);
}

std::optional<uint64_t> try_advance_derived_table(Oid object_oid) {
  std::optional<DerivedTable> table = lock_derived_table(object_oid);
  if (!table) return std::nullopt;
  // These locks precede the snapshot, so that it sees the storage of each table.
  for (const DerivedSource& source : table->sources) inspect_source(source.table_oid);
  const OpenRelation storage(table->storage_oid, RowExclusiveLock);
  const MaintenanceScope scope(table->owner_oid);
  if (const auto reason = find_unusable_reason(*table, GetActiveSnapshot())) {
    if (reason->needs_rebuild) return std::nullopt;
    throw_error(sqlstate::kObjectNotInPrerequisiteState, "cannot advance \"{}\": {}", table->name,
                reason->text);
  }
  for (DerivedSource& source : table->sources) source = inspect_source(source.table_oid).source;
  const bool is_view = table->kind == DerivedKind::kView;
  const uint64_t row_count =
      can_have_rows(*table) ? (is_view ? advance_view : advance_copy)(*table, scope.get_base()) : 0;
  record_base(object_oid,
              is_view ? get_derived_activity(object_oid).unfolded_row_count + row_count : 0);
  return row_count;
}

void advance_derived_table(Oid object_oid) {
  if (!try_advance_derived_table(object_oid)) build_derived_table(object_oid);
}

void fold_derived_table(Oid object_oid, FoldExtent extent) {
  const std::optional<DerivedTable> table = lock_derived_table(object_oid);
  if (!table || !table->is_valid || table->kind != DerivedKind::kView) return;
  const OpenRelation storage(table->storage_oid, RowExclusiveLock);
  const MaintenanceScope scope(table->owner_oid);
  fold_view(*table, extent);
  update_derived_activity(object_oid,
                          [](DerivedActivity& activity) { activity.unfolded_row_count = 0; });
}

}  // namespace mpp
