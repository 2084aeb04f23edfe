#include "coordinator/derived_catalog/state_rows.h"

#include "common/serialization.h"
#include "coordinator/catalog/extension.h"
#include "coordinator/catalog/placement_labels.h"
#include "coordinator/cluster/shared/current_shard_map.h"
#include "coordinator/derived_catalog/worker_requests.h"
#include "postgres/postgres_objects.h"

extern "C" {
#include "access/genam.h"
#include "access/htup_details.h"
#include "access/xact.h"
#include "catalog/indexing.h"
#include "commands/seclabel.h"
#include "utils/builtins.h"
#include "utils/fmgroids.h"
#include "utils/inval.h"
#include "utils/lsyscache.h"
#include "utils/syscache.h"
#include "varatt.h"
}

namespace mpp {
namespace {

constexpr AttrNumber kObjectColumn = 1;
constexpr AttrNumber kStateColumn = 3;

// The durable content of the column `state`. The other columns repeat its oids for SQL.
struct StoredState {
  Oid object_oid = InvalidOid;
  Oid storage_oid = InvalidOid;
  DerivedKind kind = DerivedKind::kCopy;
  std::vector<DerivedSource> sources;
  CopyColumns copy;
  bool is_valid = false;
  int64_t base_time = 0;
  std::string last_error;
  bool has_trusted_rows = false;
  std::vector<ColumnNumber> distribution_columns;
};

std::shared_ptr<const DerivedDependencies> cached_dependencies;
Oid cached_catalog_oid = InvalidOid;
uint64_t invalidation_count = 0;

void invalidate_dependencies(Datum /*argument*/, Oid relation_oid) {
  if (relation_oid != InvalidOid && cached_catalog_oid != InvalidOid &&
      relation_oid != cached_catalog_oid)
    return;
  ++invalidation_count;
  cached_dependencies.reset();
}

// InvalidOid selects all rows. `visit` is C-style code.
void scan_rows(Relation catalog, Oid object_oid, Snapshot reader,
               absl::FunctionRef<void(HeapTuple)> visit) {
  call_postgres([&] {
    ScanKeyData key;
    ScanKeyInit(&key, kObjectColumn, BTEqualStrategyNumber, F_OIDEQ, ObjectIdGetDatum(object_oid));
    SysScanDesc scan = systable_beginscan(catalog, RelationGetPrimaryKeyIndex(catalog, false), true,
                                          reader, object_oid == InvalidOid ? 0 : 1, &key);
    while (HeapTuple tuple = systable_getnext(scan)) {
      // After the loss of a page, an old index entry can point to the new row of another object.
      bool is_null = false;
      const Datum row_oid = heap_getattr(tuple, kObjectColumn, catalog->rd_att, &is_null);
      if (object_oid == InvalidOid || DatumGetObjectId(row_oid) == object_oid) visit(tuple);
    }
    systable_endscan(scan);
  });
}

std::vector<StoredState> read_states(Oid object_oid, Snapshot reader) {
  const Oid catalog_oid = find_state_table();
  if (catalog_oid == InvalidOid) return {};
  const OpenRelation catalog(catalog_oid);
  std::vector<StoredState> states;
  scan_rows(catalog.get(), object_oid, reader, [&](HeapTuple tuple) {
    bool is_null = false;
    const bytea* bytes =
        DatumGetByteaPP(heap_getattr(tuple, kStateColumn, catalog->rd_att, &is_null));
    states.push_back(deserialize<StoredState>({VARDATA_ANY(bytes), VARSIZE_ANY_EXHDR(bytes)},
                                              sqlstate::kDataCorrupted));
  });
  return states;
}

}  // namespace

Oid find_state_table() {
  return call_postgres([] { return find_internal_table("derived_table_states"); });
}

std::shared_ptr<const DerivedDependencies> get_derived_dependencies() {
  if (cached_dependencies != nullptr) return cached_dependencies;
  static bool is_callback_registered = false;
  if (!std::exchange(is_callback_registered, true))
    call_postgres([] { CacheRegisterRelcacheCallback(invalidate_dependencies, 0); });
  const uint64_t initial_invalidation_count = invalidation_count;
  cached_catalog_oid = find_state_table();
  auto dependencies = std::make_shared<DerivedDependencies>();
  for (const StoredState& state : read_states(InvalidOid, nullptr)) {
    if (dependencies->sources_by_object.contains(state.object_oid)) continue;
    for (const DerivedSource& source : state.sources) {
      dependencies->sources_by_object[state.object_oid].push_back(source.table_oid);
      dependencies->objects_by_source[source.table_oid].push_back(state.object_oid);
    }
  }
  if (!dependencies->sources_by_object.empty()) note_derived_tables_exist();
  if (invalidation_count == initial_invalidation_count) cached_dependencies = dependencies;
  return dependencies;
}

bool has_state_row(Oid object_oid) {
  return get_derived_dependencies()->sources_by_object.contains(object_oid);
}

const char* find_view_label(Oid relation_oid) {
  return call_postgres([&]() -> const char* {
    if (get_rel_relkind(relation_oid) != RELKIND_MATVIEW) return nullptr;
    const ObjectAddress address{RelationRelationId, relation_oid, 0};
    const char* label = GetSecurityLabel(&address, kLabelProvider);
    return label != nullptr && std::string_view(label).starts_with(kIncrementalLabel) ? label
                                                                                      : nullptr;
  });
}

std::optional<DerivedTable> read_state_row(Oid object_oid, Snapshot reader) {
  std::vector<StoredState> states = read_states(object_oid, reader);
  HeapTuple tuple =
      call_postgres([&] { return SearchSysCacheCopy1(RELOID, ObjectIdGetDatum(object_oid)); });
  if (states.empty() || tuple == nullptr) return std::nullopt;
  const auto* object = static_cast<Form_pg_class>(GETSTRUCT(tuple));
  StoredState& state = states.front();
  return DerivedTable{.object_oid = object_oid,
                      .name = NameStr(object->relname),
                      .owner_oid = object->relowner,
                      .kind = state.kind,
                      .storage_oid = state.storage_oid,
                      .sources = std::move(state.sources),
                      .copy = std::move(state.copy),
                      .is_valid = state.is_valid,
                      .base_time = state.base_time,
                      .last_error = std::move(state.last_error),
                      .has_trusted_rows = state.has_trusted_rows,
                      .distribution_columns = std::move(state.distribution_columns)};
}

void write_state_row(const DerivedTable& table) {
  const std::string bytes = serialize(StoredState{
      table.object_oid, table.storage_oid, table.kind, table.sources, table.copy, table.is_valid,
      table.base_time, table.last_error, table.has_trusted_rows, table.distribution_columns});
  const OpenRelation catalog(find_state_table(), RowExclusiveLock);
  std::optional<ItemPointerData> old_row;
  scan_rows(catalog.get(), table.object_oid, nullptr,
            [&](HeapTuple tuple) { old_row = tuple->t_self; });
  call_postgres([&] {
    const Datum values[] = {
        ObjectIdGetDatum(table.object_oid), ObjectIdGetDatum(table.storage_oid),
        PointerGetDatum(cstring_to_text_with_len(bytes.data(), static_cast<int>(bytes.size())))};
    const bool nulls[std::size(values)] = {};
    HeapTuple tuple = heap_form_tuple(catalog->rd_att, values, nulls);
    if (old_row) {
      CatalogTupleUpdate(catalog.get(), &*old_row, tuple);
    } else {
      CatalogTupleInsert(catalog.get(), tuple);
      note_derived_tables_exist();
      CacheInvalidateRelcache(catalog.get());
    }
    CommandCounterIncrement();
  });
}

void delete_state_row(Oid object_oid) {
  const OpenRelation catalog(find_state_table(), RowExclusiveLock);
  scan_rows(catalog.get(), object_oid, nullptr,
            [&](HeapTuple tuple) { CatalogTupleDelete(catalog.get(), &tuple->t_self); });
  call_postgres([&] {
    CacheInvalidateRelcache(catalog.get());
    CommandCounterIncrement();
  });
}

bool can_build_trusted_rows() {
  constexpr uint32_t kTrustedRowsClusterVersion = 7;
  return get_cluster_version() >= kTrustedRowsClusterVersion;
}

SnapshotKey make_base_key(Oid object_oid) {
  return {MyDatabaseId, SnapshotKind::kDerivedBase, std::to_string(object_oid)};
}

}  // namespace mpp
