#include "coordinator/derived_catalog/storage_table.h"

#include "coordinator/catalog/table_descriptor.h"
#include "coordinator/derived_catalog/state_rows.h"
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
#include "commands/tablecmds.h"
#include "storage/lmgr.h"
#include "utils/fmgroids.h"
#include "utils/lsyscache.h"
#include "utils/syscache.h"
}

namespace mpp {
namespace {

constexpr char kEmptiedPrefix[] = "emptied_";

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

// C-style code. `visit` receives each dependency on the object.
void scan_dependents(Oid class_oid, Oid object_oid,
                     absl::FunctionRef<void(const FormData_pg_depend&)> visit) {
  Relation catalog = table_open(DependRelationId, AccessShareLock);
  ScanKeyData keys[2];
  ScanKeyInit(&keys[0], Anum_pg_depend_refclassid, BTEqualStrategyNumber, F_OIDEQ,
              ObjectIdGetDatum(class_oid));
  ScanKeyInit(&keys[1], Anum_pg_depend_refobjid, BTEqualStrategyNumber, F_OIDEQ,
              ObjectIdGetDatum(object_oid));
  SysScanDesc scan = systable_beginscan(catalog, DependReferenceIndexId, true, nullptr, 2, keys);
  while (HeapTuple tuple = systable_getnext(scan))
    visit(*static_cast<Form_pg_depend>(GETSTRUCT(tuple)));
  systable_endscan(scan);
  table_close(catalog, AccessShareLock);
}

// C-style code.
List* list_storage_tables(Oid object_oid) {
  List* storage_oids = NIL;
  scan_dependents(RelationRelationId, object_oid, [&](const FormData_pg_depend& dependency) {
    if (dependency.classid == RelationRelationId && is_storage_table(dependency.objid))
      storage_oids = lappend_oid(storage_oids, dependency.objid);
  });
  return storage_oids;
}

// C-style code. Returns whether a drop with RESTRICT fails. A table's parts include its row type.
bool has_dependent_object(Oid class_oid, Oid object_oid) {
  bool has_dependent = false;
  scan_dependents(class_oid, object_oid, [&](const FormData_pg_depend& dependency) {
    has_dependent = has_dependent || dependency.deptype == DEPENDENCY_NORMAL ||
                    has_dependent_object(dependency.classid, dependency.objid);
  });
  return has_dependent;
}

// C-style code.
bool is_emptied(Oid storage_oid) {
  const char* name = get_rel_name(storage_oid);
  return name == nullptr || std::string_view(name).starts_with(kEmptiedPrefix);
}

// C-style code.
void empty_storage_table(Oid storage_oid) {
  Relation table = table_open(storage_oid, NoLock);
  CheckTableNotInUse(table, "TRUNCATE");
  RelationSetNewRelfilenumber(table, RELPERSISTENCE_PERMANENT);
  table_close(table, NoLock);
  RenameRelationInternal(storage_oid, psprintf("%s%u", kEmptiedPrefix, storage_oid), true, false);
  CommandCounterIncrement();
}

// C-style code.
void drop_storage_table(Oid storage_oid) {
  for (const char kind : {DEPENDENCY_EXTENSION, DEPENDENCY_INTERNAL})
    deleteDependencyRecordsForClass(RelationRelationId, storage_oid, RelationRelationId, kind);
  CommandCounterIncrement();
  const ObjectAddress storage{RelationRelationId, storage_oid, 0};
  performDeletion(&storage, DROP_RESTRICT, PERFORM_DELETION_INTERNAL);
}

// C-style code. Omits the tables for which drop_replaced_storage() has nothing to do.
List* list_replaced_tables(Oid object_oid, Oid current_oid) {
  List* storage_oids = NIL;
  foreach_oid(storage_oid, list_storage_tables(object_oid)) {
    if (storage_oid != current_oid &&
        !(is_emptied(storage_oid) && has_dependent_object(RelationRelationId, storage_oid)))
      storage_oids = lappend_oid(storage_oids, storage_oid);
  }
  return storage_oids;
}

// C-style code. The tables of earlier builds may still exist.
const char* choose_storage_name(Oid object_oid, Oid schema_oid) {
  const char* name = psprintf("storage_%u", object_oid);
  for (int number = 1; get_relname_relid(name, schema_oid) != InvalidOid; ++number)
    name = psprintf("storage_%u_%d", object_oid, number);
  return name;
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
  const bool is_version_7_active = can_build_trusted_rows();
  const Oid storage_oid = call_postgres([&] {
    TupleDesc descriptor = make_tuple_descriptor(definition.columns);
    const Oid schema_oid = get_namespace_oid(kStorageSchemaName, false);
    const Oid table_oid = heap_create_with_catalog(
        choose_storage_name(object_oid, schema_oid), schema_oid, InvalidOid, InvalidOid, InvalidOid,
        InvalidOid, BOOTSTRAP_SUPERUSERID, get_table_am_oid(kAccessMethodName, false), descriptor,
        NIL, RELKIND_RELATION, RELPERSISTENCE_PERMANENT, false, false, ONCOMMIT_NOOP, 0,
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

bool is_replicated_table(Oid table_oid) {
  return describe_table(OpenRelation(table_oid).get())->placement == Placement::kReplicated;
}

void drop_storage_tables(Oid object_oid) {
  call_postgres([&] {
    foreach_oid(storage_oid, list_storage_tables(object_oid)) drop_storage_table(storage_oid);
  });
}

bool has_replaced_storage(Oid object_oid, Oid current_oid) {
  return call_postgres([&] { return list_replaced_tables(object_oid, current_oid) != NIL; });
}

void drop_replaced_storage(Oid object_oid, Oid current_oid) {
  const bool has_writes = TransactionIdIsValid(GetTopTransactionIdIfAny());
  call_postgres([&] {
    foreach_oid(storage_oid, list_replaced_tables(object_oid, current_oid)) {
      const bool has_dependent = has_dependent_object(RelationRelationId, storage_oid);
      // An earlier command of a transaction with writes could take the empty table for the old one.
      if ((has_dependent && has_writes) ||
          !ConditionalLockRelationOid(storage_oid, AccessExclusiveLock))
        continue;
      if (get_rel_relkind(storage_oid) == '\0') continue;
      (has_dependent ? empty_storage_table : drop_storage_table)(storage_oid);
    }
    // A build in this transaction takes over the name of its predecessor.
    if (CheckRelationOidLockedByMe(current_oid, AccessExclusiveLock, false)) {
      const char* name = choose_storage_name(object_oid, get_rel_namespace(current_oid));
      if (strcmp(name, get_rel_name(current_oid)) < 0)
        RenameRelationInternal(current_oid, name, true, false);
      CommandCounterIncrement();
    }
  });
}

}  // namespace mpp
