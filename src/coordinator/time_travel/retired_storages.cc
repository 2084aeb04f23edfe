#include "coordinator/time_travel/retired_storages.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <map>

#include "common/serialization.h"
#include "coordinator/catalog/extension.h"
#include "coordinator/cluster/session/snapshot_catalog.h"
#include "coordinator/cluster/shared/retained_snapshot_list.h"
#include "coordinator/time_travel/automatic_snapshots.h"
#include "postgres/datum_conversion.h"
#include "postgres/postgres_objects.h"
#include "storage/storage_id.h"

extern "C" {
#include "access/genam.h"
#include "access/heapam.h"
#include "access/htup_details.h"
#include "access/xact.h"
#include "catalog/indexing.h"
#include "catalog/namespace.h"
#include "catalog/pg_type_d.h"
#include "storage/lmgr.h"
#include "utils/builtins.h"
#include "utils/fmgroids.h"
#include "utils/lsyscache.h"
#include "utils/syscache.h"
#include "varatt.h"
}

namespace mpp {
namespace {

constexpr AttrNumber kTableColumn = 1;
constexpr AttrNumber kStorageColumn = 2;
constexpr AttrNumber kDropperColumn = 3;
constexpr AttrNumber kDefinitionColumn = 4;

// Returns InvalidOid before ALTER EXTENSION ... UPDATE, and during DROP EXTENSION.
Oid find_catalog() {
  return call_postgres([] { return find_internal_table("retired_storages"); });
}

// The record of a drop has only the table's names and owner. No snapshot sees its storage id,
// because that was created by the dropper.
bool is_drop_record(const RetiredStorage& record) {
  return get_creator_gxid(record.storage_id) == record.dropper_gxid;
}

bool is_readable_in(const RetiredStorage& storage, const DistributedSnapshot& snapshot) {
  return snapshot.is_finished(get_creator_gxid(storage.storage_id)) &&
         !snapshot.is_finished(storage.dropper_gxid);
}

bool is_needed(const RetiredStorage& storage, const SnapshotEntries& entries) {
  return std::ranges::any_of(entries, [&](const SnapshotEntry& entry) {
    return entry.key.database_oid == MyDatabaseId && entry.key.kind != SnapshotKind::kDerivedBase &&
           is_readable_in(storage, entry.snapshot);
  });
}

Datum read_column(Relation catalog, HeapTuple row, AttrNumber column) {
  bool is_null = false;
  return heap_getattr(row, column, catalog->rd_att, &is_null);
}

// InvalidOid selects all rows. The argument of `visit` lacks the definition.
void scan_records(Relation catalog, Oid table_oid,
                  absl::FunctionRef<void(RetiredStorage, HeapTuple)> visit,
                  Snapshot snapshot = nullptr) {
  SysScanDesc scan = call_postgres([&] {
    ScanKeyData key;
    ScanKeyInit(&key, kTableColumn, BTEqualStrategyNumber, F_OIDEQ, ObjectIdGetDatum(table_oid));
    return systable_beginscan(catalog, RelationGetPrimaryKeyIndex(catalog, false), true, snapshot,
                              table_oid == InvalidOid ? 0 : 1, &key);
  });
  while (HeapTuple row = call_postgres([&] { return systable_getnext(scan); })) {
    visit({DatumGetObjectId(read_column(catalog, row, kTableColumn)),
           DatumGetUInt64(read_column(catalog, row, kStorageColumn)),
           DatumGetUInt64(read_column(catalog, row, kDropperColumn))},
          row);
  }
  call_postgres([&] { systable_endscan(scan); });
}

// InvalidOid selects all tables.
std::vector<RetiredStorage> list_records(Oid table_oid) {
  const Oid catalog_oid = find_catalog();
  if (catalog_oid == InvalidOid) return {};
  const OpenRelation catalog(catalog_oid);
  std::vector<RetiredStorage> records;
  scan_records(catalog.get(), table_oid, [&](RetiredStorage record, HeapTuple row) {
    const bytea* bytes = call_postgres(
        [&] { return DatumGetByteaPP(read_column(catalog.get(), row, kDefinitionColumn)); });
    record.definition = deserialize<TableDefinition>({VARDATA_ANY(bytes), VARSIZE_ANY_EXHDR(bytes)},
                                                     sqlstate::kDataCorrupted);
    records.push_back(std::move(record));
  });
  return records;
}

void insert_record(Oid catalog_oid, RetiredStorage record) {
  const std::string bytes = serialize_definition(std::move(record.definition));
  const OpenRelation catalog(catalog_oid, RowExclusiveLock);
  call_postgres([&] {
    const Datum values[] = {
        ObjectIdGetDatum(record.table_oid), UInt64GetDatum(record.storage_id),
        UInt64GetDatum(record.dropper_gxid),
        PointerGetDatum(cstring_to_text_with_len(bytes.data(), static_cast<int>(bytes.size())))};
    const bool nulls[std::size(values)] = {};
    CatalogTupleInsert(catalog.get(), heap_form_tuple(catalog->rd_att, values, nulls));
  });
}

Gxid assign_gxid() { return U64FromFullTransactionId(call_postgres(GetTopFullTransactionId)); }

// Returns whether the column was added without a default, and so is NULL in the rows that precede
// it. DROP DEFAULT would have updated its catalog row, or that of its domain.
bool has_never_had_default(const FormData_pg_attribute& attribute, const RetainedSnapshot& past) {
  const bool may_have_had_default =
      attribute.atthasdef || attribute.attnotnull || call_postgres([&] {
        HeapTuple row = SearchSysCacheCopyAttNum(attribute.attrelid, attribute.attnum);
        return (row->t_data->t_infomask & HEAP_UPDATED) != 0 ||
               get_typdefault(attribute.atttypid) != nullptr;
      });
  if (may_have_had_default) return false;
  if (call_postgres([&] { return get_typtype(attribute.atttypid); }) != TYPTYPE_DOMAIN) return true;
  HeapTuple domain = call_postgres(
      [&] { return SearchSysCacheCopy1(TYPEOID, ObjectIdGetDatum(attribute.atttypid)); });
  if ((domain->t_data->t_infomask & HEAP_UPDATED) != 0 && !is_row_in_snapshot(domain, past))
    return false;
  // Every constraint is newer than the empty snapshot.
  return find_domain_constrained_since(attribute.atttypid, RetainedSnapshot()) == nullptr;
}

// A rewrite discards the value that a new column has in the older rows, and a volatile default,
// identity or generation expression never had a single one.
std::optional<std::string> describe_unknown_value(const FormData_pg_attribute& attribute,
                                                  const RetainedSnapshot& past) {
  if (attribute.atthasmissing || has_never_had_default(attribute, past)) return std::nullopt;
  return fmt::format(R"(Column "{}" was added after the snapshot, and has no value for its rows.)",
                     NameStr(attribute.attname));
}

std::optional<std::string> describe_column_change(const FormData_pg_attribute& attribute,
                                                  const ColumnDefinition& column,
                                                  const RetainedSnapshot& past) {
  if (column.type_oid == attribute.atttypid && column.type_modifier == attribute.atttypmod)
    return describe_type_change(column, past);
  return fmt::format(R"(Column "{}" has got another type after the snapshot.)",
                     NameStr(attribute.attname));
}

}  // namespace

bool has_retired_storage_table() { return find_catalog() != InvalidOid; }

bool try_record_retired_storage(Oid table_oid, StorageId storage_id) {
  RetiredStorage storage{table_oid, storage_id, assign_gxid()};
  // An automatic snapshot may be created before this transaction commits.
  if (get_creator_gxid(storage_id) == storage.dropper_gxid ||
      (!is_history_retained() && !is_needed(storage, *read_retained_snapshots())))
    return false;
  const Oid catalog_oid = find_catalog();
  if (catalog_oid == InvalidOid) return false;
  // The statement has already altered the columns, or dropped the defaults and constraints. The
  // first command sees no change of its own transaction.
  const LatestSnapshot latest;
  SnapshotData committed_state = *latest.get();
  committed_state.curcid = FirstCommandId;
  std::optional<TableDefinition> definition = read_table_definition(table_oid, &committed_state);
  if (!definition) return false;
  storage.definition = std::move(*definition);
  insert_record(catalog_oid, std::move(storage));
  return true;
}

void record_table_drop(Oid relation_oid) {
  const char kind = call_postgres([&] { return get_rel_relkind(relation_oid); });
  if (kind != RELKIND_RELATION && kind != RELKIND_MATVIEW) return;
  const OpenRelation table(relation_oid, NoLock);
  const Oid catalog_oid = RelationUsesLocalBuffers(table.get()) ? InvalidOid : find_catalog();
  if (catalog_oid == InvalidOid || catalog_oid == relation_oid) return;
  bool has_records = false;
  scan_records(
      OpenRelation(catalog_oid).get(), relation_oid,
      [&](const RetiredStorage&, HeapTuple) { has_records = true; }, SnapshotSelf);
  if (!has_records) return;
  const Gxid gxid = assign_gxid();
  insert_record(catalog_oid, {relation_oid, gxid << kStorageCounterBits, gxid,
                              describe_table_identity(*table->rd_rel)});
}

std::optional<RetiredStorage> find_retired_storage(Oid table_oid, const DistributedSnapshot& past) {
  for (RetiredStorage& record : list_records(table_oid)) {
    if (is_readable_in(record, past)) return std::move(record);
  }
  return std::nullopt;
}

std::vector<RetiredStorage> list_retired_storages(std::string_view schema_name,
                                                  std::string_view table_name,
                                                  const DistributedSnapshot& past) {
  std::vector<RetiredStorage> records = list_records(InvalidOid);
  // A table that release 0.3.0 has dropped has no record of the drop, so its newest one counts.
  std::ranges::sort(records, {}, [](const RetiredStorage& record) {
    return std::pair(is_drop_record(record), record.dropper_gxid);
  });
  std::map<Oid, const RetiredStorage*> last_records;
  for (const RetiredStorage& record : records) last_records[record.table_oid] = &record;
  const auto has_name = [&](const RetiredStorage& record) {
    return record.definition.schema_name == schema_name &&
           record.definition.table_name == table_name;
  };
  std::vector<RetiredStorage> storages;
  for (const RetiredStorage& record : records) {
    const RetiredStorage& last = *last_records[record.table_oid];
    if (is_readable_in(record, past) && (has_name(record) || has_name(last)))
      storages.emplace_back(record).last_owner_oid = last.definition.owner_oid;
  }
  std::ranges::stable_sort(storages, {}, [&](const RetiredStorage& storage) {
    const RetiredStorage& last = *last_records[storage.table_oid];
    return std::pair(!has_name(last), last.dropper_gxid);
  });
  return storages;
}

TableDescriptor describe_retired_storage(Relation table, const RetiredStorage& storage,
                                         const RetainedSnapshot& past,
                                         std::string_view snapshot_name) {
  const TableDefinition& definition = storage.definition;
  TableDescriptor descriptor{.schema = {storage.storage_id, describe_columns(table->rd_att)},
                             .placement = choose_placement(definition.placement.is_replicated, {}),
                             .relation_oid = table->rd_id};
  for (ColumnSchema& column : descriptor.schema.columns) {
    const size_t index = column.column_number - 1;
    const FormData_pg_attribute& attribute =
        *TupleDescAttr(table->rd_att, column.column_number - 1);
    const bool is_new = index >= definition.columns.size();
    if (const auto detail =
            is_new ? describe_unknown_value(attribute, past)
                   : describe_column_change(attribute, definition.columns[index], past)) {
      throw_unavailable_rows(
          RelationGetRelationName(table), snapshot_name,
          *detail + " mpp.clone_table() can restore the table with its past columns.");
    }
    if (is_new) continue;
    const std::optional<Datum> value = decode_missing_value(definition.columns[index]);
    column.missing_value = value ? DatumConverter(column.type).to_value(*value, false) : Value();
  }
  return descriptor;
}

void throw_unavailable_rows(std::string_view table_name, std::string_view snapshot_name,
                            std::string detail) {
  throw Error(sqlstate::kObjectNotInPrerequisiteState,
              fmt::format(R"(the rows of table "{}" in snapshot "{}" are not available)",
                          table_name, snapshot_name),
              std::move(detail));
}

void delete_expired_storage_records() {
  const Oid catalog_oid = find_catalog();
  // DROP EXTENSION may hold the lock.
  if (catalog_oid == InvalidOid ||
      !call_postgres([&] { return ConditionalLockRelationOid(catalog_oid, RowExclusiveLock); }))
    return;
  const OpenRelation catalog(catalog_oid, NoLock);
  // The list is read last, so that it has the snapshots for which these records were inserted.
  const LatestSnapshot latest;
  const std::shared_ptr<const SnapshotEntries> entries = read_retained_snapshots();
  absl::flat_hash_set<Oid> restorable_oids;
  const auto note_table = [&](const RetiredStorage& record, HeapTuple) {
    if (is_needed(record, *entries)) restorable_oids.insert(record.table_oid);
  };
  const auto delete_if_expired = [&](const RetiredStorage& record, HeapTuple row) {
    if (is_drop_record(record) ? restorable_oids.contains(record.table_oid)
                               : is_needed(record, *entries))
      return;
    // If this fails, another transaction is deleting the row.
    call_postgres([&] {
      TM_FailureData failure;
      heap_delete(catalog.get(), &row->t_self, GetCurrentCommandId(true), InvalidSnapshot,
                  /*wait=*/false, &failure, /*changingPart=*/false);
    });
  };
  scan_records(catalog.get(), InvalidOid, note_table, latest.get());
  scan_records(catalog.get(), InvalidOid, delete_if_expired, latest.get());
}

}  // namespace mpp
