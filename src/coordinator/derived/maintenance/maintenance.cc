#include "coordinator/derived/maintenance/maintenance.h"

#include "common/fault_point.h"
#include "coordinator/derived/activity/derived_activity.h"
#include "coordinator/derived/catalog/derived_catalog.h"
#include "coordinator/derived/catalog/source_members.h"
#include "coordinator/derived/maintenance/copy_maintenance.h"
#include "coordinator/derived/maintenance/maintenance_scope.h"

namespace mpp {
namespace {

// A partitioned table may have no partition.
bool can_have_rows(const DerivedTable& table) {
  return std::ranges::none_of(table.sources,
                              [](const DerivedSource& source) { return source.members.empty(); });
}

// Returns false if only a build can make `table` usable.
bool try_advance(DerivedTable table) {
  // No partition is rewritten after the snapshot.
  for (const DerivedSource& source : table.sources) inspect_source(source.table_oid);
  const OpenRelation storage(table.storage_oid, RowExclusiveLock);
  const MaintenanceScope scope(table.owner_oid);
  if (const auto reason = find_unusable_reason(table, GetActiveSnapshot())) {
    if (reason->needs_rebuild) return false;
    throw_error(sqlstate::kObjectNotInPrerequisiteState, "cannot advance \"{}\": {}", table.name,
                reason->text);
  }
  for (DerivedSource& source : table.sources) source = inspect_source(source.table_oid).source;
  const uint64_t row_count = can_have_rows(table) ? advance_copy(table, scope.get_base()) : 0;
  hit_fault_point("derived_before_base");
  record_derived_base(table.object_oid, GetActiveSnapshot());
  update_derived_activity(table.object_oid, [&](DerivedActivity& activity) {
    activity.pending_row_count = 0;
    activity.unanalyzed_row_count += row_count;
  });
  return true;
}

}  // namespace

void build_derived_table(Oid object_oid) {
  const DerivedTable table = reset_derived_table(object_oid);
  const MaintenanceScope scope(table.owner_oid);
  const uint64_t row_count = can_have_rows(table) ? fill_copy(table, scope.get_base()) : 0;
  hit_fault_point("derived_before_base");
  record_derived_base(object_oid, GetActiveSnapshot());
  update_derived_activity(object_oid, [&](DerivedActivity& activity) {
    activity = {activity.use_count, 0, row_count};
  });
}

void advance_derived_table(Oid object_oid) {
  const std::optional<DerivedTable> table = lock_derived_table(object_oid);
  if (!table || !try_advance(*table)) build_derived_table(object_oid);
}

void fold_derived_table(Oid /*object_oid*/) {}

}  // namespace mpp
