#include "coordinator/query/changes/table_history.h"

#include "coordinator/catalog/storage_file.h"
#include "coordinator/catalog/table_descriptor.h"
#include "coordinator/cluster/session/retained_snapshots.h"
#include "coordinator/cluster/session/transaction.h"
#include "coordinator/cluster/shared/data_loss.h"
#include "coordinator/time_travel/retired_storages.h"
#include "postgres/postgres_objects.h"

extern "C" {
#include "access/genam.h"
#include "access/htup_details.h"
#include "catalog/pg_inherits.h"
#include "miscadmin.h"
#include "utils/fmgroids.h"
#include "utils/lsyscache.h"
#include "utils/rls.h"
}

namespace mpp {
namespace {

const char* find_table_name(Oid table_oid) {
  return call_postgres([&] { return get_rel_name(table_oid); });
}

// A statement takes its snapshot after planning, so the snapshot may have a newer partition. If the
// statement retained that snapshot, no later change scan would report the partition's rows.
void check_visible_members_are_scanned(Oid table_oid, const absl::flat_hash_set<Oid>& scanned_oids,
                                       Snapshot reader) {
  for (const Oid member_oid : list_visible_members(table_oid, reader)) {
    if (!scanned_oids.contains(member_oid) && may_have_readable_rows(member_oid))
      throw_concurrent_partition_change();
  }
}

OidSet make_oid_set(const List* oids) {
  OidSet set;
  foreach_oid(oid, oids) set.insert(oid);
  return set;
}

std::optional<std::string> describe_missing_rows(const List* member_oids, const PastTable& past) {
  if (const Oid local_oid = find_local_member(member_oids))
    return fmt::format(R"(Table "{}" is not distributed.)", find_table_name(local_oid));
  foreach_oid(member_oid, member_oids) {
    if (member_oid != linitial_oid(member_oids) && !may_have_readable_rows(member_oid)) continue;
    const OpenRelation member(member_oid, NoLock);
    if (member->rd_rel->relkind == RELKIND_PARTITIONED_TABLE) continue;
    const bool is_old_storage = past.get_snapshot().is_finished(
        get_creator_gxid(describe_visible_table(member.get(), nullptr)->schema.storage_id));
    // A new member with a new storage has no rows in the snapshot.
    if (is_old_storage == past.get_members().contains(member_oid)) continue;
    return fmt::format(R"(Table "{}" was {} after snapshot "{}".)", RelationGetRelationName(member),
                       is_old_storage ? "attached" : "created, truncated or rewritten",
                       past.get_snapshot_name());
  }
  return past.describe_lost_history(make_oid_set(member_oids));
}

}  // namespace

void check_past_rows_exist(const List* member_oids, const PastSnapshot& past) {
  const Oid table_oid = linitial_oid(member_oids);
  const PastTable table(table_oid, past);
  if (auto detail = describe_missing_rows(member_oids, table))
    throw_unavailable_rows(find_table_name(table_oid), past.name, std::move(*detail));
  if (ActiveSnapshotSet() &&
      table.is_member_attached_after(make_oid_set(member_oids), GetActiveSnapshot()))
    throw_concurrent_partition_change();
}

List* list_table_members(Oid table_oid) {
  const OpenRelation table(table_oid);
  return call_postgres([&] { return find_all_inheritors(table_oid, AccessShareLock, nullptr); });
}

std::vector<Oid> list_visible_members(Oid table_oid, Snapshot snapshot) {
  const OpenRelation catalog(InheritsRelationId);
  std::vector<Oid> member_oids = {table_oid};
  absl::flat_hash_set<Oid> known_oids;
  call_postgres([&] {
    for (size_t index = 0; index < member_oids.size(); ++index) {
      if (get_rel_relispartition(member_oids[index]) &&
          get_rel_relkind(member_oids[index]) != RELKIND_PARTITIONED_TABLE)
        continue;
      ScanKeyData key;
      ScanKeyInit(&key, Anum_pg_inherits_inhparent, BTEqualStrategyNumber, F_OIDEQ,
                  ObjectIdGetDatum(member_oids[index]));
      SysScanDesc scan =
          systable_beginscan(catalog.get(), InheritsParentIndexId, true, snapshot, 1, &key);
      while (HeapTuple tuple = systable_getnext(scan)) {
        const auto* link = static_cast<Form_pg_inherits>(GETSTRUCT(tuple));
        if (!link->inhdetachpending && known_oids.insert(link->inhrelid).second)
          member_oids.push_back(link->inhrelid);
      }
      systable_endscan(scan);
    }
  });
  return member_oids;
}

List* list_planned_members(Oid table_oid, const List* range_table) {
  absl::flat_hash_set<Oid> planned_oids;
  foreach_node(RangeTblEntry, entry, range_table) planned_oids.insert(entry->relid);
  List* member_oids = list_table_members(table_oid);
  foreach_oid(member_oid, member_oids) {
    if (!planned_oids.contains(member_oid))
      member_oids = foreach_delete_current(member_oids, member_oid);
  }
  return member_oids;
}

Oid find_local_member(const List* member_oids) {
  foreach_oid(member_oid, member_oids) {
    const OpenRelation member(member_oid, NoLock);
    if (member->rd_rel->relkind != RELKIND_PARTITIONED_TABLE && !is_distributed_table(member.get()))
      return member_oid;
  }
  return InvalidOid;
}

bool has_leaf_member(const List* member_oids) {
  foreach_oid(member_oid, member_oids) {
    if (OpenRelation(member_oid, NoLock)->rd_rel->relkind != RELKIND_PARTITIONED_TABLE) return true;
  }
  return false;
}

TableHistory::TableHistory(ChangeRequest request, const List* member_oids, Snapshot reader)
    : request_(std::move(request)) {
  // The plan cache does not know that a plan with a change scan depends on row_security.
  call_postgres([&] { check_enable_rls(request_.table_oid, InvalidOid, false); });
  OidSet scanned_oids = make_oid_set(member_oids);
  scanned_oids.insert(request_.table_oid);
  const auto resolve_table = [&](const std::string& name) {
    return PastTable(request_.table_oid, {name, resolve_named_snapshot(name, reader)});
  };
  const PastTable from = resolve_table(request_.from_snapshot);
  from_snapshot_ = from.get_snapshot();
  from_member_oids_ = from.get_members();
  to_member_oids_ = scanned_oids;
  if (request_.to_snapshot) {
    const PastTable to = resolve_table(*request_.to_snapshot);
    if (!to.get_snapshot().is_at_or_after(from_snapshot_)) {
      throw_error(sqlstate::kInvalidParameterValue,
                  R"(to_snapshot "{}" is older than from_snapshot "{}")", *request_.to_snapshot,
                  request_.from_snapshot);
    }
    to_snapshot_ = to.get_snapshot();
    to_member_oids_ = to.get_members();
    check_history(to, scanned_oids);
  }
  check_history(from, to_member_oids_);
  if (!to_snapshot_) check_visible_members_are_scanned(request_.table_oid, scanned_oids, reader);
}

VersionRange TableHistory::select_versions(Relation member, StorageId storage_id) const {
  // to_snapshot may be after the retirement of the storage that mpp.read_as_of has selected.
  if (is_reading_past() && to_snapshot_ &&
      storage_id != describe_table(member)->schema.storage_id) {
    throw_missing_history(fmt::format(
        R"(Table "{}" was truncated or rewritten after the snapshot of mpp.read_as_of.)",
        RelationGetRelationName(member)));
  }
  if (!to_member_oids_.contains(member->rd_id)) return {from_snapshot_, from_snapshot_};
  const bool is_old_storage = from_snapshot_.is_finished(get_creator_gxid(storage_id));
  const bool is_old_member = from_member_oids_.contains(member->rd_id);
  const bool lacks_old_rows = is_old_member && !is_old_storage;
  if (lacks_old_rows ||
      (to_snapshot_ && !to_snapshot_->is_finished(get_creator_gxid(storage_id)))) {
    throw_missing_history(
        fmt::format(R"(Table "{}" was created, truncated or rewritten after snapshot "{}".)",
                    RelationGetRelationName(member),
                    lacks_old_rows ? request_.from_snapshot : request_.to_snapshot.value()));
  }
  // All rows of a table that was attached since are insertions.
  if (is_old_storage && !is_old_member) return {.to_snapshot = to_snapshot_};
  return {from_snapshot_, to_snapshot_};
}

void TableHistory::check_history(const PastTable& past, const OidSet& later_oids) const {
  if (precedes_data_loss(past.get_snapshot())) {
    throw_missing_history(
        fmt::format(R"(A data loss was accepted after snapshot "{}".)", past.get_snapshot_name()));
  }
  if (auto detail = past.describe_lost_history(later_oids))
    throw_missing_history(std::move(*detail));
}

void TableHistory::throw_missing_history(std::string detail) const {
  throw Error(sqlstate::kObjectNotInPrerequisiteState,
              fmt::format(R"(the changes of table "{}" since snapshot "{}" are not available)",
                          find_table_name(request_.table_oid), request_.from_snapshot),
              std::move(detail), "Read the whole table, and continue from a new snapshot.");
}

}  // namespace mpp
