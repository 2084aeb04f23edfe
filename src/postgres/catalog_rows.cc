#include "postgres/catalog_rows.h"

extern "C" {
#include "access/genam.h"
#include "storage/lmgr.h"
#include "utils/fmgroids.h"
#include "varatt.h"
}

namespace mpp {
namespace {

void visit_scanned_rows(SysScanDesc scan, absl::FunctionRef<void(HeapTuple)> visit) {
  while (HeapTuple row = call_postgres([&] { return systable_getnext(scan); })) visit(row);
  call_postgres([&] { systable_endscan(scan); });
}

}  // namespace

CatalogRows::CatalogRows(Oid catalog_oid, Oid index_oid, AttrNumber key_column, Oid oid,
                         Snapshot snapshot)
    : catalog_(catalog_oid) {
  SysScanDesc scan = call_postgres([&] {
    ScanKeyData key;
    ScanKeyInit(&key, key_column, BTEqualStrategyNumber, F_OIDEQ, ObjectIdGetDatum(oid));
    return systable_beginscan(catalog_.get(), index_oid, true, snapshot, 1, &key);
  });
  visit_scanned_rows(scan, [&](HeapTuple row) {
    rows_.push_back(call_postgres([&] { return heap_copytuple(row); }));
  });
}

std::string CatalogRows::read_bytes(HeapTuple row, AttrNumber column) const {
  return std::string(call_postgres([&] {
    bool is_null = false;
    const Datum datum = heap_getattr(row, column, catalog_->rd_att, &is_null);
    if (is_null) return std::string_view();
    const bytea* bytes = DatumGetByteaPP(datum);
    return std::string_view(VARDATA_ANY(bytes), VARSIZE_ANY_EXHDR(bytes));
  }));
}

void visit_catalog_rows(Oid catalog_oid, Snapshot snapshot,
                        absl::FunctionRef<void(HeapTuple)> visit) {
  const OpenRelation catalog(catalog_oid);
  SysScanDesc scan = call_postgres(
      [&] { return systable_beginscan(catalog.get(), InvalidOid, false, snapshot, 0, nullptr); });
  visit_scanned_rows(scan, visit);
}

void visit_latest_catalog_rows(Oid catalog_oid, absl::FunctionRef<void(HeapTuple)> visit) {
  visit_catalog_rows(catalog_oid, nullptr, visit);
  call_postgres([&] { UnlockRelationOid(catalog_oid, AccessShareLock); });
}

const FormData_pg_class* find_relation_row(Oid relation_oid, Snapshot snapshot) {
  HeapTuple row =
      CatalogRows(RelationRelationId, ClassOidIndexId, Anum_pg_class_oid, relation_oid, snapshot)
          .find_first();
  return row == nullptr ? nullptr : &get_form<FormData_pg_class>(row);
}

CatalogRows read_attribute_rows(Oid relation_oid, Snapshot snapshot) {
  return {AttributeRelationId, AttributeRelidNumIndexId, Anum_pg_attribute_attrelid, relation_oid,
          snapshot};
}

}  // namespace mpp
