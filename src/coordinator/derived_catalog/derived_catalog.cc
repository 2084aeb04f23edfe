#include "coordinator/derived_catalog/derived_catalog.h"

#include "coordinator/cluster/session/retained_snapshots.h"
#include "coordinator/cluster/session/transaction.h"
#include "coordinator/derived_catalog/copy_definition.h"
#include "coordinator/derived_catalog/source_members.h"
#include "coordinator/derived_catalog/state_rows.h"
#include "postgres/postgres_objects.h"
#include "postgres/relation_locks.h"
#include "postgres/restricted_role_scope.h"

extern "C" {
#include "catalog/namespace.h"
#include "storage/lmgr.h"
#include "utils/timestamp.h"
}

namespace mpp {
namespace {

constexpr std::string_view kWrongObjectType = "42809";

DerivedTable lock_existing_table(Oid object_oid) {
  std::optional<DerivedTable> table = lock_derived_table(object_oid);
  if (!table) {
    throw_error(kWrongObjectType, "relation with OID {} is neither a copy nor an incremental view",
                object_oid);
  }
  return std::move(*table);
}

void release_base(DerivedTable& table) {
  if (std::exchange(table.is_valid, false)) drop_retained_snapshot(make_base_key(table.object_oid));
  table.base = {};
}

DerivedTable store_empty_table(DerivedTable table, const StorageDefinition& storage) {
  table.has_trusted_rows = can_build_trusted_rows();
  table.storage_oid = create_storage_table(table.object_oid, storage);
  for (DerivedSource& source : table.sources) source = inspect_source(source.table_oid).source;
  write_state_row(table);
  return lock_existing_table(table.object_oid);
}

// Updates view.distribution_columns for the new storage table.
StorageDefinition define_view_storage(DerivedTable& view, bool is_replicated) {
  StorageDefinition storage = describe_storage_table(view.storage_oid);
  if (std::exchange(storage.placement.is_replicated, is_replicated) != is_replicated)
    std::swap(storage.placement.distribution_columns, view.distribution_columns);
  return storage;
}

// The object may have lost its state row, and REINDEX TABLE CONCURRENTLY moves the dependencies of
// the old index to the new one.
DerivedTable store_first_table(DerivedTable table, const StorageDefinition& storage) {
  drop_latest_snapshot(make_base_key(table.object_oid));
  drop_replaced_storage(table.object_oid, InvalidOid);
  return store_empty_table(std::move(table), storage);
}

}  // namespace

void check_derived_source(Oid table_oid) {
  if (call_postgres([] { return get_namespace_oid(kStorageSchemaName, true); }) == InvalidOid) {
    throw Error(sqlstate::kFeatureNotSupported,
                "the installed version of extension pg_mpp has no copies or incremental views", "",
                "Run ALTER EXTENSION pg_mpp UPDATE.");
  }
  if (const std::optional<std::string> reason = inspect_source(table_oid).unsupported_reason) {
    throw_error(sqlstate::kFeatureNotSupported,
                "cannot build a copy or an incremental view, because {}", *reason);
  }
}

void check_copy_source(Oid table_oid) {
  check_derived_source(table_oid);
  if (const std::optional<std::string> reason = find_missing_identity(table_oid)) {
    throw Error(sqlstate::kFeatureNotSupported,
                fmt::format("cannot build a copy, because {}", *reason),
                "A copy must identify deleted and updated rows.",
                "Add a unique key of NOT NULL columns, or set mpp.distributed_by.");
  }
}

DerivedTable create_derived_view(Oid view_oid, std::span<const Oid> source_oids,
                                 const StorageDefinition& storage) {
  DerivedTable view{.object_oid = view_oid, .kind = DerivedKind::kView};
  for (const Oid source_oid : source_oids) {
    if (std::ranges::count(view.sources, source_oid, &DerivedSource::table_oid) == 0)
      view.sources.push_back({source_oid});
  }
  return store_first_table(std::move(view), storage);
}

DerivedTable create_derived_copy(Oid index_oid) {
  const CopyDefinition definition = define_copy(index_oid);
  const Oid source_oid = OpenRelation(index_oid)->rd_index->indrelid;
  return store_first_table(
      {.object_oid = index_oid, .sources = {{source_oid}}, .copy = definition.columns},
      definition.storage);
}

std::optional<DerivedTable> lock_derived_table(Oid object_oid) {
  std::optional<DerivedTable> table = read_state_row(object_oid, nullptr);
  if (!table) return std::nullopt;
  const bool is_locked = CheckRelationOidLockedByMe(object_oid, ShareUpdateExclusiveLock, true);
  std::vector<RelationLock> locks;
  for (const DerivedSource& source : table->sources) {
    locks.push_back({source.table_oid});
    if (is_locked) continue;
    for (const Oid oid : list_unlocked_partitions(source.table_oid)) locks.push_back({oid});
  }
  locks.push_back({object_oid, ShareUpdateExclusiveLock});
  lock_relations(locks);
  table = read_state_row(object_oid, nullptr);
  if (!table || !table->is_valid) return table;
  const std::optional<SnapshotEntry> base = lock_latest_snapshot(make_base_key(object_oid));
  table->is_valid = base.has_value();
  if (base) table->base = base->snapshot;
  return table;
}

DerivedTable reset_derived_table(Oid object_oid) {
  DerivedTable table = lock_existing_table(object_oid);
  const RestrictedRoleScope scope(table.owner_oid, UserCode::kRefused);
  StorageDefinition storage;
  if (table.kind == DerivedKind::kCopy) {
    check_copy_source(table.sources.front().table_oid);
    CopyDefinition definition = define_copy(object_oid);
    table.copy = std::move(definition.columns);
    storage = std::move(definition.storage);
  } else {
    for (const DerivedSource& source : table.sources) check_derived_source(source.table_oid);
    storage = define_view_storage(table, /*is_replicated=*/false);
  }
  release_base(table);
  return store_empty_table(std::move(table), storage);
}

DerivedTable replace_view_storage(Oid view_oid, bool is_replicated) {
  DerivedTable view = lock_existing_table(view_oid);
  view.storage_oid = create_storage_table(view_oid, define_view_storage(view, is_replicated));
  write_state_row(view);
  return view;
}

bool has_obsolete_storage_table(Oid object_oid) {
  const std::optional<DerivedTable> table = read_state_row(object_oid, nullptr);
  return table && has_replaced_storage(object_oid, table->storage_oid);
}

void drop_obsolete_storage_tables(Oid object_oid) {
  drop_replaced_storage(object_oid, lock_existing_table(object_oid).storage_oid);
}

void record_derived_base(Oid object_oid, Snapshot snapshot) {
  DerivedTable table = lock_existing_table(object_oid);
  // The caller has read the members that were recorded before, and perhaps no later ones.
  if (!table.is_valid) table.base = make_read_context(snapshot).snapshot;
  for (DerivedSource& source : table.sources) {
    SourceInspection current = inspect_source(source.table_oid);
    if (current.unsupported_reason || find_missing_history(source, current.source, table.base))
      throw_concurrent_partition_change();
    source = std::move(current.source);
  }
  release_base(table);
  create_retained_snapshot(make_base_key(object_oid), snapshot);
  table.is_valid = true;
  table.base_time = GetCurrentTimestamp();
  table.last_error.clear();
  write_state_row(table);
}

void invalidate_derived_table(Oid object_oid, std::string_view reason) {
  DerivedTable table = lock_existing_table(object_oid);
  release_base(table);
  table.last_error = reason;
  write_state_row(table);
}

void record_derived_error(Oid object_oid, std::string_view message) {
  DerivedTable table = lock_existing_table(object_oid);
  table.last_error = message;
  write_state_row(table);
}

void release_derived_table(Oid object_oid) {
  drop_latest_snapshot(make_base_key(object_oid));
  if (has_state_row(object_oid)) delete_state_row(object_oid);
}

}  // namespace mpp
