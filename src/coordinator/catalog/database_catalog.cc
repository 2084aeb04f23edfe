#include "coordinator/catalog/database_catalog.h"

#include "postgres/error_boundary.h"

extern "C" {
#include "access/heapam.h"
#include "catalog/pg_database.h"
#include "catalog/pg_namespace_d.h"
#include "catalog/pg_seclabel.h"
#include "storage/bufmgr.h"
#include "storage/lock.h"
#include "storage/smgr.h"
#include "utils/builtins.h"
#include "utils/relmapper.h"
#include "utils/snapmgr.h"
#include "utils/syscache.h"
#include "varatt.h"
}

namespace mpp {
namespace {

// The functions of this namespace are C-style code.

// The lock keeps a rewrite or a truncation from removing the pages that are being read.
void lock_catalog(Oid database_oid, Oid catalog_oid) {
  LOCKTAG tag;
  SET_LOCKTAG_RELATION(tag, database_oid, catalog_oid);
  if (LockAcquire(&tag, AccessShareLock, false, /*dontWait=*/true) != LOCKACQUIRE_NOT_AVAIL) return;
  ereport(ERROR, errcode(ERRCODE_LOCK_NOT_AVAILABLE),
          errmsg("catalog %u of database %u is locked", catalog_oid, database_oid));
}

// Returns copies of the committed tuples for which `is_selected` returns true.
List* copy_tuples(RelFileLocator file, Oid catalog_oid, bool (*is_selected)(HeapTuple)) {
  List* tuples = NIL;
  const BlockNumber block_count = smgrnblocks(smgropen(file, INVALID_PROC_NUMBER), MAIN_FORKNUM);
  BufferAccessStrategy strategy = GetAccessStrategy(BAS_BULKREAD);
  for (BlockNumber block = 0; block < block_count; ++block) {
    CHECK_FOR_INTERRUPTS();
    const Buffer buffer =
        ReadBufferWithoutRelcache(file, MAIN_FORKNUM, block, RBM_NORMAL, strategy, true);
    LockBuffer(buffer, BUFFER_LOCK_SHARE);
    Page page = BufferGetPage(buffer);
    for (OffsetNumber offset = FirstOffsetNumber; offset <= PageGetMaxOffsetNumber(page);
         ++offset) {
      ItemId item = PageGetItemId(page, offset);
      if (!ItemIdIsNormal(item)) continue;
      HeapTupleData tuple{.t_len = ItemIdGetLength(item),
                          .t_tableOid = catalog_oid,
                          .t_data = reinterpret_cast<HeapTupleHeader>(PageGetItem(page, item))};
      ItemPointerSet(&tuple.t_self, block, offset);
      if (is_selected(&tuple) && HeapTupleSatisfiesVisibility(&tuple, SnapshotSelf, buffer))
        tuples = lappend(tuples, heap_copytuple(&tuple));
    }
    UnlockReleaseBuffer(buffer);
  }
  FreeAccessStrategy(strategy);
  return tuples;
}

List* copy_label_tuples(Oid database_oid) {
  HeapTuple database = SearchSysCacheCopy1(DATABASEOID, database_oid);
  if (database == nullptr) return NIL;
  const Oid tablespace_oid = reinterpret_cast<Form_pg_database>(GETSTRUCT(database))->dattablespace;
  lock_catalog(database_oid, RelationRelationId);
  lock_catalog(database_oid, SecLabelRelationId);
  const RelFileNumber class_file_number = RelationMapOidToFilenumberForDatabase(
      GetDatabasePath(database_oid, tablespace_oid), RelationRelationId);
  List* classes = copy_tuples(
      {tablespace_oid, database_oid, class_file_number}, RelationRelationId, [](HeapTuple tuple) {
        return reinterpret_cast<Form_pg_class>(GETSTRUCT(tuple))->oid == SecLabelRelationId;
      });
  if (classes == NIL) return NIL;
  const auto* labels =
      reinterpret_cast<Form_pg_class>(GETSTRUCT(static_cast<HeapTuple>(linitial(classes))));
  return copy_tuples({tablespace_oid, database_oid, labels->relfilenode}, SecLabelRelationId,
                     [](HeapTuple tuple) {
                       return !HeapTupleHasExternal(tuple) &&
                              reinterpret_cast<FormData_pg_seclabel*>(GETSTRUCT(tuple))->classoid ==
                                  NamespaceRelationId;
                     });
}

// All databases have the same descriptor for the catalog.
const char* read_text(HeapTuple label, AttrNumber column) {
  Relation catalog = table_open(SecLabelRelationId, AccessShareLock);
  bool is_null = false;
  const Datum value = heap_getattr(label, column, RelationGetDescr(catalog), &is_null);
  table_close(catalog, AccessShareLock);
  return is_null ? "" : TextDatumGetCString(value);
}

}  // namespace

std::vector<SchemaLabel> read_schema_labels(Oid database_oid) {
  std::vector<SchemaLabel> labels;
  List* tuples = call_postgres([&] { return copy_label_tuples(database_oid); });
  foreach_ptr(HeapTupleData, tuple, tuples) {
    labels.push_back({call_postgres([&] { return read_text(tuple, Anum_pg_seclabel_provider); }),
                      call_postgres([&] { return read_text(tuple, Anum_pg_seclabel_label); })});
  }
  return labels;
}

}  // namespace mpp
