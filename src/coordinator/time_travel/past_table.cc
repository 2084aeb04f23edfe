#include "coordinator/time_travel/past_table.h"

#include <algorithm>

#include "coordinator/cluster/session/snapshot_catalog.h"
#include "coordinator/time_travel/table_definition.h"
#include "postgres/catalog_rows.h"

extern "C" {
#include "access/genam.h"
#include "access/sysattr.h"
#include "access/xact.h"
#include "catalog/indexing.h"
#include "catalog/namespace.h"
#include "catalog/pg_inherits.h"
#include "utils/fmgroids.h"
#include "utils/lsyscache.h"
#include "utils/syscache.h"
}

namespace mpp {
namespace {

// Of PostgreSQL's statements, only a GRANT or REVOKE on a system column updates its catalog row. So
// the first row dates from the table's creation, and record_column_rename() can update the second.
constexpr AttrNumber kCreationAttribute = SelfItemPointerAttributeNumber;
constexpr AttrNumber kRenameAttribute = TableOidAttributeNumber;

// C-style code. Returns null for a relation without system columns.
HeapTuple find_attribute_row(Oid table_oid, AttrNumber number) {
  return SearchSysCacheCopy2(ATTNUM, ObjectIdGetDatum(table_oid), Int16GetDatum(number));
}

HeapTuple get_creation_row(Oid table_oid) {
  return call_postgres([&] { return find_attribute_row(table_oid, kCreationAttribute); });
}

const char* find_table_name(Oid table_oid) {
  return call_postgres([&] { return get_rel_name(table_oid); });
}

// C-style code. Returns false for a dropped table.
bool may_have_children(Oid table_oid) {
  return get_rel_relkind(table_oid) != '\0' && has_subclass(table_oid);
}

// Returns the child of the first current link below `parent_oids` for which `predicate` holds, or
// InvalidOid.
Oid find_child(const OidSet& parent_oids,
               absl::FunctionRef<bool(Oid child_oid, HeapTuple link)> predicate) {
  for (const Oid parent_oid : parent_oids) {
    if (!call_postgres([&] { return may_have_children(parent_oid); })) continue;
    for (HeapTuple link : CatalogRows(InheritsRelationId, InheritsParentIndexId,
                                      Anum_pg_inherits_inhparent, parent_oid, nullptr)) {
      const Oid child_oid = get_form<FormData_pg_inherits>(link).inhrelid;
      if (predicate(child_oid, link)) return child_oid;
    }
  }
  return InvalidOid;
}

bool may_have_dropped_or_renamed_column(Oid table_oid, const RetainedSnapshot& past) {
  HeapTuple creation = get_creation_row(table_oid);
  return std::ranges::any_of(read_attribute_rows(table_oid, nullptr), [&](HeapTuple row) {
    const auto& attribute = get_form<FormData_pg_attribute>(row);
    return (attribute.attisdropped || attribute.attnum == kRenameAttribute) &&
           (creation == nullptr || get_inserter_gxid(row) != get_inserter_gxid(creation)) &&
           !is_row_in_snapshot(row, past);
  });
}

// C-style code. Returns the relation, and the typed tables of a composite type.
List* list_renamed_relations(Oid relation_oid) {
  List* oids = lappend_oid(NIL, relation_oid);
  if (get_rel_relkind(relation_oid) != RELKIND_COMPOSITE_TYPE) return oids;
  ScanKeyData key;
  ScanKeyInit(&key, Anum_pg_class_reloftype, BTEqualStrategyNumber, F_OIDEQ,
              ObjectIdGetDatum(get_rel_type_id(relation_oid)));
  Relation catalog = table_open(RelationRelationId, AccessShareLock);
  SysScanDesc scan = systable_beginscan(catalog, InvalidOid, false, nullptr, 1, &key);
  while (HeapTuple row = systable_getnext(scan))
    oids = lappend_oid(oids, get_form<FormData_pg_class>(row).oid);
  systable_endscan(scan);
  table_close(catalog, AccessShareLock);
  return oids;
}

// C-style code. ALTER TYPE ... RENAME ATTRIBUTE accepts a table too.
bool is_column_rename(Node* statement) {
  if (!IsA(statement, RenameStmt)) return false;
  const ObjectType object_type = castNode(RenameStmt, statement)->renameType;
  return object_type == OBJECT_COLUMN || object_type == OBJECT_ATTRIBUTE;
}

}  // namespace

PastTable::PastTable(Oid table_oid, PastSnapshot past)
    : table_oid_(table_oid), past_(std::move(past)), member_oids_{table_oid} {
  for (size_t known_count = 0; known_count < member_oids_.size();) {
    known_count = member_oids_.size();
    for (const auto& [child_oid, parent_oid] : past_.state.inheritance) {
      if (member_oids_.contains(parent_oid)) member_oids_.insert(child_oid);
    }
  }
}

std::optional<std::string> PastTable::describe_lost_history(const OidSet& later_oids) const {
  if (auto detail = describe_removed_member(later_oids)) return detail;
  if (auto detail = describe_unknown_members()) return detail;
  if (auto detail = describe_replaced_columns(later_oids)) return detail;
  // ALTER DOMAIN validates no deleted row.
  const char* domain_name = find_domain_constrained_since(
      call_postgres([&] { return get_rel_type_id(table_oid_); }), past_.state);
  if (domain_name == nullptr) return std::nullopt;
  return fmt::format(R"(Domain "{}" has a constraint that may be newer than snapshot "{}".)",
                     domain_name, past_.name);
}

// A new intermediate table can bring a past member back.
bool PastTable::is_member_attached_after(const OidSet& current_oids, Snapshot reader) const {
  const auto restores_member = [&](Oid child_oid, HeapTuple link) {
    const List* attached_oids = call_postgres([&] {
      return XidInMVCCSnapshot(HeapTupleHeaderGetXmin(link->t_data), reader)
                 ? find_all_inheritors(child_oid, AccessShareLock, nullptr)
                 : NIL;
    });
    foreach_oid(oid, attached_oids) {
      if (member_oids_.contains(oid)) return true;
    }
    return false;
  };
  return find_child(current_oids, restores_member) != InvalidOid;
}

bool PastTable::has_recorded_children(Oid member_oid) const {
  return std::ranges::count(past_.state.inheritance, member_oid, &std::pair<Oid, Oid>::second) > 0;
}

// A table without links in the snapshot may have had no children, or may not have existed.
std::optional<std::string> PastTable::describe_unknown_members() const {
  if (call_postgres([&] { return get_rel_relkind(table_oid_); }) == RELKIND_PARTITIONED_TABLE &&
      !has_recorded_children(table_oid_) &&
      !is_row_in_snapshot(get_creation_row(table_oid_), past_.state))
    return fmt::format(R"(The table was created after snapshot "{}".)", past_.name);
  for (const Oid member_oid : member_oids_) {
    const bool is_temporary_parent = call_postgres([&] {
      return may_have_children(member_oid) && isTempNamespace(get_rel_namespace(member_oid));
    });
    if (!is_temporary_parent || has_recorded_children(member_oid)) continue;
    return fmt::format(R"(Snapshot "{}" has not recorded the children of temporary table "{}".)",
                       past_.name, find_table_name(member_oid));
  }
  return std::nullopt;
}

std::optional<std::string> PastTable::describe_removed_member(const OidSet& later_oids) const {
  for (const Oid member_oid : member_oids_) {
    if (later_oids.contains(member_oid) || !may_have_readable_rows(member_oid)) continue;
    const char* name = find_table_name(member_oid);
    return name == nullptr
               ? fmt::format(R"(A partition or child table was dropped after snapshot "{}".)",
                             past_.name)
               : fmt::format(R"(Table "{}" was detached after snapshot "{}".)", name, past_.name);
  }
  return std::nullopt;
}

// A member's columns are matched with the table's by name. Either can change while it is detached.
std::optional<std::string> PastTable::describe_replaced_columns(const OidSet& later_oids) const {
  const Oid child_oid = find_child(later_oids, [&](Oid oid, HeapTuple link) {
    return member_oids_.contains(oid) && !is_row_in_snapshot(link, past_.state) &&
           (may_have_dropped_or_renamed_column(oid, past_.state) ||
            may_have_dropped_or_renamed_column(table_oid_, past_.state));
  });
  if (child_oid == InvalidOid) return std::nullopt;
  return fmt::format(R"(After snapshot "{}", table "{}" was detached and attached again, )"
                     "and a column of it or of its parent was dropped or renamed.",
                     past_.name, find_table_name(child_oid));
}

bool may_have_readable_rows(Oid member_oid) {
  return call_postgres([&] {
    return get_rel_relkind(member_oid) != RELKIND_PARTITIONED_TABLE &&
           !isOtherTempNamespace(get_rel_namespace(member_oid));
  });
}

// The renamed column's own row does not show the rename, because ATTACH PARTITION updates it too.
void record_column_rename(UtilityCall call, UtilityStage next_stage) {
  Node* statement = call.plan->utilityStmt;
  if (!is_column_rename(statement)) return next_stage(call);
  next_stage(call);
  const Oid table_oid = RangeVarGetRelid(castNode(RenameStmt, statement)->relation, NoLock, true);
  if (table_oid == InvalidOid) return;
  CommandCounterIncrement();
  List* member_oids = NIL;
  foreach_oid(oid, list_renamed_relations(table_oid)) {
    member_oids =
        list_concat_unique_oid(find_all_inheritors(oid, AccessExclusiveLock, nullptr), member_oids);
  }
  Relation catalog = table_open(AttributeRelationId, RowExclusiveLock);
  foreach_oid(member_oid, member_oids) {
    if (HeapTuple row = find_attribute_row(member_oid, kRenameAttribute))
      CatalogTupleUpdate(catalog, &row->t_self, row);
  }
  table_close(catalog, RowExclusiveLock);
}

}  // namespace mpp
