#include "coordinator/derived/catalog/storage_table.h"

#include "coordinator/catalog/table_descriptor.h"
#include "coordinator/derived/catalog/state_rows.h"
#include "postgres/postgres_objects.h"

extern "C" {
#include "access/genam.h"
#include "access/htup_details.h"
#include "access/transam.h"
#include "access/xact.h"
#include "catalog/dependency.h"
#include "catalog/heap.h"
#include "catalog/indexing.h"
#include "catalog/namespace.h"
#include "catalog/pg_authid_d.h"
#include "catalog/pg_depend.h"
#include "catalog/pg_extension_d.h"
#include "catalog/pg_type_d.h"
#include "commands/defrem.h"
#include "utils/fmgroids.h"
#include "utils/lsyscache.h"
#include "utils/syscache.h"
}

namespace mpp {
namespace {

// C-style code.
TupleDesc make_tuple_descriptor(const std::vector<StorageTableColumn>& columns) {
  TupleDesc descriptor = CreateTemplateTupleDesc(static_cast<int>(columns.size()));
  AttrNumber number = 0;
  for (const StorageTableColumn& column : columns) {
    int32 type_modifier = column.type_modifier;
    const Oid type_oid = getBaseTypeAndTypmod(column.type_oid, &type_modifier);
    TupleDescInitEntry(descriptor, ++number, column.name.c_str(), type_oid, type_modifier, 0);
    if (column.collation_oid != InvalidOid)
      TupleDescInitEntryCollation(descriptor, number, column.collation_oid);
  }
  return descriptor;
}

// C-style code.
List* list_storage_tables(Oid object_oid) {
  Relation catalog = table_open(DependRelationId, AccessShareLock);
  ScanKeyData keys[2];
  ScanKeyInit(&keys[0], Anum_pg_depend_refclassid, BTEqualStrategyNumber, F_OIDEQ,
              ObjectIdGetDatum(RelationRelationId));
  ScanKeyInit(&keys[1], Anum_pg_depend_refobjid, BTEqualStrategyNumber, F_OIDEQ,
              ObjectIdGetDatum(object_oid));
  SysScanDesc scan = systable_beginscan(catalog, DependReferenceIndexId, true, nullptr, 2, keys);
  List* storage_oids = NIL;
  while (HeapTuple tuple = systable_getnext(scan)) {
    const auto* dependency = static_cast<Form_pg_depend>(GETSTRUCT(tuple));
    if (dependency->classid == RelationRelationId && is_storage_table(dependency->objid))
      storage_oids = lappend_oid(storage_oids, dependency->objid);
  }
  systable_endscan(scan);
  table_close(catalog, AccessShareLock);
  return storage_oids;
}

// C-style code. Without a policy, this hides the rows and their statistics from pg_read_all_data,
// to which the policies of the sources apply.
void enable_row_security(Oid table_oid) {
  Relation catalog = table_open(RelationRelationId, RowExclusiveLock);
  HeapTuple tuple = SearchSysCacheCopy1(RELOID, ObjectIdGetDatum(table_oid));
  static_cast<Form_pg_class>(GETSTRUCT(tuple))->relrowsecurity = true;
  CatalogTupleUpdate(catalog, &tuple->t_self, tuple);
  table_close(catalog, RowExclusiveLock);
  CommandCounterIncrement();
}

// C-style code. ANALYZE runs as the table's owner, a superuser, and calls functions of a column's
// type that any role may have defined, such as the subtype_diff of a range.
void disable_statistics_of_user_types(Oid table_oid, TupleDesc descriptor) {
  Relation catalog = table_open(AttributeRelationId, RowExclusiveLock);
  for (int index = 0; index < descriptor->natts; ++index) {
    const Oid type_oid = TupleDescAttr(descriptor, index)->atttypid;
    if (type_oid < FirstNormalObjectId || type_is_enum(type_oid)) continue;
    const int target_column = Anum_pg_attribute_attstattarget;
    const Datum target = Int16GetDatum(0);
    const bool is_null = false;
    HeapTuple tuple = heap_modify_tuple_by_cols(
        SearchSysCacheCopyAttNum(table_oid, static_cast<int16>(index + 1)), catalog->rd_att, 1,
        &target_column, &target, &is_null);
    CatalogTupleUpdate(catalog, &tuple->t_self, tuple);
  }
  table_close(catalog, RowExclusiveLock);
}

}  // namespace

bool is_storage_table(Oid relation_oid) {
  const Oid schema_oid = get_namespace_oid(kStorageSchemaName, true);
  return schema_oid != InvalidOid && get_rel_namespace(relation_oid) == schema_oid;
}

Oid create_storage_table(Oid object_oid, const StorageDefinition& definition) {
  const std::string name = fmt::format("storage_{}", object_oid);
  const bool is_version_7_active = can_build_trusted_rows();
  const Oid storage_oid = call_postgres([&] {
    TupleDesc descriptor = make_tuple_descriptor(definition.columns);
    const Oid table_oid = heap_create_with_catalog(
        name.c_str(), get_namespace_oid(kStorageSchemaName, false), InvalidOid, InvalidOid,
        InvalidOid, InvalidOid, BOOTSTRAP_SUPERUSERID, get_table_am_oid(kAccessMethodName, false),
        descriptor, NIL, RELKIND_RELATION, RELPERSISTENCE_PERMANENT, false, false, ONCOMMIT_NOOP, 0,
        /*use_user_acl=*/false, /*allow_system_table_mods=*/false,
        /*is_internal=*/true, InvalidOid, nullptr);
    const ObjectAddress storage{RelationRelationId, table_oid, 0};
    const ObjectAddress object{RelationRelationId, object_oid, 0};
    // Both kinds make the table a part of the object. pg_dump ignores only the first, and cannot
    // order a table after an index. Release 0.3.0 knows only the second.
    recordDependencyOn(&storage, &object,
                       is_version_7_active ? DEPENDENCY_EXTENSION : DEPENDENCY_INTERNAL);
    // An extension script has made the table a member, which would prevent its replacement.
    CommandCounterIncrement();
    deleteDependencyRecordsForClass(RelationRelationId, table_oid, ExtensionRelationId,
                                    DEPENDENCY_EXTENSION);
    disable_statistics_of_user_types(table_oid, descriptor);
    enable_row_security(table_oid);
    return table_oid;
  });
  write_placement_labels(OpenRelation(storage_oid, AccessExclusiveLock).get(),
                         definition.placement);
  call_postgres(CommandCounterIncrement);
  return storage_oid;
}

StorageTableColumn describe_storage_column(Relation table, ColumnNumber column) {
  if (column == kRowIdColumn) return {"mpp.row_id", INT8OID};
  const FormData_pg_attribute& attribute = *TupleDescAttr(table->rd_att, column - 1);
  return {NameStr(attribute.attname), attribute.atttypid, attribute.atttypmod,
          attribute.attcollation};
}

StorageDefinition describe_storage_table(Oid storage_oid) {
  const OpenRelation storage(storage_oid);
  StorageDefinition definition{.placement =
                                   read_placement_labels(storage_oid, storage->rd_att->natts)};
  for (ColumnNumber column = 1; column <= RelationGetNumberOfAttributes(storage); ++column)
    definition.columns.push_back(describe_storage_column(storage.get(), column));
  return definition;
}

void drop_storage_tables(Oid object_oid) {
  call_postgres([&] {
    foreach_oid(storage_oid, list_storage_tables(object_oid)) {
      for (const char kind : {DEPENDENCY_EXTENSION, DEPENDENCY_INTERNAL})
        deleteDependencyRecordsForClass(RelationRelationId, storage_oid, RelationRelationId, kind);
      CommandCounterIncrement();
      const ObjectAddress storage{RelationRelationId, storage_oid, 0};
      performDeletion(&storage, DROP_RESTRICT, PERFORM_DELETION_INTERNAL);
    }
  });
}

}  // namespace mpp
