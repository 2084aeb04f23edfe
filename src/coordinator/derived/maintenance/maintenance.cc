#include "coordinator/derived/maintenance/maintenance.h"

#include <absl/algorithm/container.h>

#include "common/fault_point.h"
#include "coordinator/analysis/view_dependence.h"
#include "coordinator/catalog/storage_file.h"
#include "coordinator/cluster/session/retained_snapshots.h"
#include "coordinator/cluster/shared/shared_change_log.h"
#include "coordinator/derived/maintenance/copy_maintenance.h"
#include "coordinator/derived/maintenance/maintenance_scope.h"
#include "coordinator/derived/maintenance/view_maintenance.h"
#include "coordinator/derived/maintenance/view_placement.h"
#include "coordinator/derived_catalog/derived_activity.h"
#include "coordinator/derived_catalog/derived_catalog.h"
#include "coordinator/derived_catalog/source_members.h"
#include "coordinator/derived_catalog/state_rows.h"
#include "coordinator/derived_catalog/storage_table.h"
#include "coordinator/query/evaluation_error.h"
#include "coordinator/write/transaction_writes.h"
#include "postgres/subtransaction.h"

extern "C" {
#include "access/xact.h"
#include "catalog/pg_authid_d.h"
#include "commands/vacuum.h"
#include "storage/lmgr.h"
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

// The stored rows are those of the members in `scanned.sources`.
void record_base(const DerivedTable& scanned, uint64_t unfolded_row_count) {
  const Oid object_oid = scanned.object_oid;
  hit_fault_point("derived_before_base");
  record_derived_base(object_oid, GetActiveSnapshot());
  const std::optional<DerivedTable> table = lock_derived_table(object_oid);
  // An attachment that maintains no derived table does not wait for this task.
  for (size_t index = 0; table && index < table->sources.size(); ++index) {
    if (find_missing_history(scanned.sources[index], table->sources[index], table->base))
      throw_concurrent_partition_change();
  }
  if (table && table->kind == DerivedKind::kCopy && !are_base_identities_valid(*table))
    invalidate_derived_table(object_oid, "its key is valid only with uncommitted changes");
  update_derived_activity(object_oid, [&](DerivedActivity& activity) {
    DerivedActivity result{.use_count = activity.use_count,
                           .pending_row_count = 0,
                           .change_count = activity.change_count,
                           .unfolded_row_count = unfolded_row_count,
                           .tasks = activity.tasks};
    // A builder replaces these after its commit. Other queries have the old backlog until then.
    if (activity.tasks.builder_pid == MyProcPid) {
      result.pending_row_count = activity.pending_row_count;
      result.baseline = activity.baseline;
      result.failed_durations = activity.failed_durations;
    }
    activity = result;
  });
}

DerivedSource& get_source(DerivedTable& table, Oid source_oid) {
  return *std::ranges::find(table.sources, source_oid, &DerivedSource::table_oid);
}

// table.sources already reflect `change`.
void store_member_change(const DerivedTable& table, const MemberChange& change) {
  if (change.source.members.empty()) return;
  const bool is_view = table.kind == DerivedKind::kView;
  const uint64_t row_count = (is_view ? change_view_members : change_copy_members)(table, change);
  write_state_row(table);
  update_derived_activity(table.object_oid, [&](DerivedActivity& activity) {
    if (is_view) activity.unfolded_row_count += row_count;
  });
}

// Locks all tables that maintenance reads and writes. The locks must precede its snapshot, so that
// it sees the storage of each table.
std::optional<DerivedTable> lock_maintained_tables(Oid object_oid) {
  std::optional<DerivedTable> table = lock_derived_table(object_oid);
  if (!table) return std::nullopt;
  for (const DerivedSource& source : table->sources) inspect_source(source.table_oid);
  call_postgres([&] { LockRelationOid(table->storage_oid, RowExclusiveLock); });
  return table;
}

// Such a view never has stored rows, so it needs no maintenance.
bool has_dependent_definition(const DerivedTable& table) {
  return table.kind == DerivedKind::kView && find_dependence_reason(table.object_oid);
}

bool has_written_source(const DerivedTable& table) {
  return std::ranges::any_of(table.sources, [](const DerivedSource& source) {
    return std::ranges::any_of(source.members, [](const SourceMember& member) {
      return get_transaction_writes().written_table_oids.contains(member.table_oid);
    });
  });
}

// The base has the rows that the transaction has deleted or updated. If an expression may have
// failed for one of those, this returns nullopt, and a worker builds the view after the commit.
std::optional<uint64_t> try_fill_view(const DerivedTable& view, const DistributedSnapshot& base) {
  try {
    uint64_t row_count = 0;
    run_in_subtransaction([&] { row_count = fill_view(view, base); });
    return row_count;
  } catch (const Error& error) {
    if (!is_evaluation_error(error) || !has_written_source(view)) throw;
    record_derived_error(view.object_oid, error.get_info().message);
    return std::nullopt;
  }
}

// Returns the number of a view's rows, or nullopt if the table has got no base.
std::optional<uint64_t> try_fill_storage_table(const DerivedTable& table) {
  const MaintenanceScope scope(table.owner_oid);
  std::optional<uint64_t> row_count = 0;
  if (can_have_rows(table) && table.kind == DerivedKind::kCopy) {
    fill_copy(table, scope.get_base());
  } else if (can_have_rows(table)) {
    row_count = try_fill_view(table, scope.get_base());
  }
  if (row_count) record_base(table, 0);
  return row_count;
}

// Moves the stored rows to a new storage table, with one row per group. The base stays.
void move_view_rows(const DerivedTable& view, bool is_replicated) {
  const Oid storage_oid = [&] {
    const RestrictedRoleScope role_scope(view.owner_oid, UserCode::kRefused);
    const DerivedTable target = replace_view_storage(view.object_oid, is_replicated);
    const MaintenanceScope scope(view.owner_oid);
    copy_view_rows(view, target);
    return target.storage_oid;
  }();
  analyze_storage_table(storage_oid);
  update_derived_activity(view.object_oid,
                          [](DerivedActivity& activity) { activity.unfolded_row_count = 0; });
}

std::optional<uint64_t> try_absorb_changes(DerivedTable table, bool may_read_log) {
  const MaintenanceScope scope(table.owner_oid);
  if (const auto reason = find_unusable_reason(table, GetActiveSnapshot())) {
    if (reason->needs_rebuild) return std::nullopt;
    throw_error(sqlstate::kObjectNotInPrerequisiteState, "cannot advance \"{}\": {}", table.name,
                reason->text);
  }
  for (DerivedSource& source : table.sources) source = inspect_source(source.table_oid).source;
  const bool is_view = table.kind == DerivedKind::kView;
  const uint64_t row_count = can_have_rows(table) ? (is_view ? advance_view : advance_copy)(
                                                        table, scope.get_base(), may_read_log)
                                                  : 0;
  record_base(table,
              is_view ? get_derived_activity(table.object_oid).unfolded_row_count + row_count : 0);
  return row_count;
}

}  // namespace

void build_derived_table(Oid object_oid) {
  fill_derived_table(object_oid);
  drop_obsolete_storage_tables(object_oid);
}

void fill_derived_table(Oid object_oid) {
  const DerivedTable table = reset_derived_table(object_oid);
  if (has_dependent_definition(table)) return;
  if (const std::optional<std::string> reason = find_ownership_reason(table)) {
    const std::string message =
        fmt::format("\"{}\" stores no rows, because {}", table.name, *reason);
    call_postgres([&] { ereport(WARNING, errmsg("%s", message.c_str())); });
    return;
  }
  const std::optional<uint64_t> row_count = try_fill_storage_table(table);
  if (!row_count || table.kind != DerivedKind::kView) return;
  if (should_replicate_view(table, *row_count)) return move_view_rows(table, true);
  analyze_storage_table(table.storage_oid);
}

std::optional<uint64_t> try_advance_derived_table(Oid object_oid) {
  for (bool may_read_log = is_change_log_enabled();;) {
    const std::optional<DerivedTable> table = lock_maintained_tables(object_oid);
    if (!table) return std::nullopt;
    std::optional<uint64_t> row_count;
    try {
      run_in_subtransaction([&] { row_count = try_absorb_changes(*table, may_read_log); });
    } catch (const Error& error) {
      const std::string& code = error.get_info().sqlstate;
      if (code == sqlstate::kLogEntriesMissing && std::exchange(may_read_log, false)) continue;
      if (code != sqlstate::kReplicatedViewTooLarge) throw;
      move_view_rows(*table, false);
      continue;
    }
    if (!row_count || table->kind != DerivedKind::kView) return row_count;
    const bool is_replicated = should_replicate_view(*table, *row_count);
    if (is_replicated != is_replicated_table(table->storage_oid))
      move_view_rows(*table, is_replicated);
    return row_count;
  }
}

void advance_derived_table(Oid object_oid) {
  const std::optional<DerivedTable> table = lock_derived_table(object_oid);
  if (table && !table->is_valid && has_dependent_definition(*table)) return;
  if (!try_advance_derived_table(object_oid)) build_derived_table(object_oid);
}

void remove_source_members(Oid object_oid, std::span<const Oid> source_oids,
                           std::span<const Oid> member_oids) {
  std::optional<DerivedTable> table = lock_maintained_tables(object_oid);
  if (!table) return;
  const auto is_removed = [&](const SourceMember& member) {
    return absl::c_linear_search(member_oids, member.table_oid);
  };
  for (const Oid source_oid : source_oids) {
    // Each step reads the rows of the previous one, after which the table counts as unusable.
    const MaintenanceScope scope(table->owner_oid);
    if (source_oid == source_oids.front() && find_unusable_reason(*table, GetActiveSnapshot()))
      return;
    MemberChange change{{source_oid}, true};
    std::vector<SourceMember>& members = get_source(*table, source_oid).members;
    std::ranges::copy_if(members, std::back_inserter(change.source.members), is_removed);
    std::erase_if(members, is_removed);
    store_member_change(*table, change);
  }
}

void add_source_members(Oid object_oid, Oid source_oid) {
  std::optional<DerivedTable> table = lock_maintained_tables(object_oid);
  if (!table) return;
  const MaintenanceScope scope(table->owner_oid);
  MemberChange change{{source_oid}};
  std::vector<SourceMember>& members = get_source(*table, source_oid).members;
  for (const SourceMember& member : inspect_source(source_oid).source.members) {
    // The rows of a newer storage are ordinary changes.
    if (!std::ranges::binary_search(members, member.table_oid, {}, &SourceMember::table_oid) &&
        table->base.is_finished(get_creator_gxid(member.storage_id)))
      change.source.members.push_back(member);
  }
  members.insert(members.end(), change.source.members.begin(), change.source.members.end());
  std::ranges::sort(members, {}, &SourceMember::table_oid);
  if (!find_unusable_reason(*table, GetActiveSnapshot())) store_member_change(*table, change);
}

void fold_derived_table(Oid object_oid, FoldExtent extent) {
  std::optional<DerivedTable> table = lock_derived_table(object_oid);
  if (!table || !table->is_valid || table->kind != DerivedKind::kView) return;
  // The transaction's snapshot would see the folded rows beside those that later commits have
  // replaced. With a new base, it reads the sources if there is such a commit.
  if (IsolationUsesXactSnapshot()) {
    if (!try_advance_derived_table(object_oid)) return;
    table->storage_oid = lock_derived_table(object_oid).value().storage_oid;
  }
  const OpenRelation storage(table->storage_oid, RowExclusiveLock);
  const MaintenanceScope scope(table->owner_oid);
  fold_view(*table, extent);
  update_derived_activity(object_oid,
                          [](DerivedActivity& activity) { activity.unfolded_row_count = 0; });
}

}  // namespace mpp
