#include "coordinator/history/retired_storages.h"

#include <algorithm>

#include "common/serialization.h"
#include "coordinator/catalog/extension.h"
#include "coordinator/cluster/shared/retained_snapshot_list.h"
#include "coordinator/history/automatic_snapshots.h"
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
#include "utils/builtins.h"
#include "utils/fmgroids.h"
#include "utils/lsyscache.h"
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
                  absl::FunctionRef<void(RetiredStorage, HeapTuple)> visit) {
  SysScanDesc scan = call_postgres([&] {
    ScanKeyData key;
    ScanKeyInit(&key, kTableColumn, BTEqualStrategyNumber, F_OIDEQ, ObjectIdGetDatum(table_oid));
    return systable_beginscan(catalog, RelationGetPrimaryKeyIndex(catalog, false), true, nullptr,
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

std::vector<RetiredStorage> list_readable_storages(Oid table_oid, const DistributedSnapshot& past) {
  const Oid catalog_oid = find_catalog();
  if (catalog_oid == InvalidOid) return {};
  const OpenRelation catalog(catalog_oid);
  std::vector<RetiredStorage> storages;
  scan_records(catalog.get(), table_oid, [&](RetiredStorage storage, HeapTuple row) {
    if (!is_readable_in(storage, past)) return;
    const bytea* bytes = call_postgres(
        [&] { return DatumGetByteaPP(read_column(catalog.get(), row, kDefinitionColumn)); });
    storage.definition = deserialize<TableDefinition>(
        {VARDATA_ANY(bytes), VARSIZE_ANY_EXHDR(bytes)}, sqlstate::kDataCorrupted);
    storages.push_back(std::move(storage));
  });
  return storages;
}

// A rewrite discards the value that a new column has in the older rows, and a volatile default,
// identity or generation expression never had a single one.
std::optional<std::string> describe_unknown_value(const FormData_pg_attribute& attribute) {
  if (attribute.atthasmissing || (!attribute.atthasdef && !attribute.attnotnull))
    return std::nullopt;
  return fmt::format(R"(Column "{}" was added after the snapshot, and has no value for its rows.)",
                     NameStr(attribute.attname));
}

std::optional<std::string> describe_column_change(const FormData_pg_attribute& attribute,
                                                  const ColumnDefinition& column,
                                                  const DistributedSnapshot& past) {
  if (column.type_oid == attribute.atttypid && column.type_modifier == attribute.atttypmod)
    return describe_type_change(column, past);
  return fmt::format(R"(Column "{}" has got another type after the snapshot.)",
                     NameStr(attribute.attname));
}

}  // namespace

bool has_retired_storage_table() { return find_catalog() != InvalidOid; }

bool try_record_retired_storage(Oid table_oid, StorageId storage_id) {
  const RetiredStorage storage{table_oid, storage_id,
                               U64FromFullTransactionId(call_postgres(GetTopFullTransactionId))};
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
  const std::optional<TableDefinition> definition =
      read_table_definition(table_oid, &committed_state);
  if (!definition) return false;
  const std::string bytes = serialize(*definition);
  const OpenRelation catalog(catalog_oid, RowExclusiveLock);
  call_postgres([&] {
    const Datum values[] = {
        ObjectIdGetDatum(table_oid), UInt64GetDatum(storage_id),
        UInt64GetDatum(storage.dropper_gxid),
        PointerGetDatum(cstring_to_text_with_len(bytes.data(), static_cast<int>(bytes.size())))};
    const bool nulls[std::size(values)] = {};
    CatalogTupleInsert(catalog.get(), heap_form_tuple(catalog->rd_att, values, nulls));
  });
  return true;
}

std::optional<RetiredStorage> find_retired_storage(Oid table_oid, const DistributedSnapshot& past) {
  std::vector<RetiredStorage> storages = list_readable_storages(table_oid, past);
  return storages.empty() ? std::nullopt : std::optional(std::move(storages.front()));
}

std::optional<RetiredStorage> find_retired_storage(std::string_view schema_name,
                                                   std::string_view table_name,
                                                   const DistributedSnapshot& past) {
  std::vector<RetiredStorage> storages = list_readable_storages(InvalidOid, past);
  std::erase_if(storages, [&](const RetiredStorage& storage) {
    return storage.definition.schema_name != schema_name ||
           storage.definition.table_name != table_name;
  });
  // Several tables can have been renamed to that name.
  const auto first = std::ranges::min_element(storages, {}, &RetiredStorage::dropper_gxid);
  return first == storages.end() ? std::nullopt : std::optional(std::move(*first));
}

TableDescriptor describe_retired_storage(Relation table, const RetiredStorage& storage,
                                         const DistributedSnapshot& past,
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
            is_new ? describe_unknown_value(attribute)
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
  if (catalog_oid == InvalidOid) return;
  const OpenRelation catalog(catalog_oid, RowExclusiveLock);
  scan_records(catalog.get(), InvalidOid, [&](const RetiredStorage& storage, HeapTuple row) {
    if (is_needed(storage, *read_retained_snapshots())) return;
    // If this fails, another transaction is deleting the row.
    call_postgres([&] {
      TM_FailureData failure;
      heap_delete(catalog.get(), &row->t_self, GetCurrentCommandId(true), InvalidSnapshot,
                  /*wait=*/false, &failure, /*changingPart=*/false);
    });
  });
}

}  // namespace mpp
