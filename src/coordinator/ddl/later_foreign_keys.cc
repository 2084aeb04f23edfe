#include "coordinator/ddl/later_foreign_keys.h"

#include <algorithm>
#include <map>
#include <set>

#include "coordinator/catalog/table_descriptor.h"
#include "coordinator/ddl/unlogged_tables.h"

extern "C" {
#include "access/genam.h"
#include "access/htup_details.h"
#include "catalog/namespace.h"
#include "catalog/pg_constraint.h"
#include "miscadmin.h"
#include "nodes/parsenodes.h"
#include "utils/acl.h"
#include "utils/lsyscache.h"
}

namespace mpp {
namespace {

// The referenced tables by referencing table.
using References = std::multimap<Oid, Oid>;

References list_references() {
  const OpenRelation catalog(ConstraintRelationId);
  SysScanDesc scan = call_postgres(
      [&] { return systable_beginscan(catalog.get(), InvalidOid, false, nullptr, 0, nullptr); });
  References references;
  while (HeapTuple tuple = call_postgres([&] { return systable_getnext(scan); })) {
    const auto* key = reinterpret_cast<Form_pg_constraint>(GETSTRUCT(tuple));
    if (key->contype == CONSTRAINT_FOREIGN) references.emplace(key->conrelid, key->confrelid);
  }
  call_postgres([&] { systable_endscan(scan); });
  return references;
}

void add_reachable_tables(const References& references, Oid table_oid, std::set<Oid>& table_oids) {
  if (!table_oids.insert(table_oid).second) return;
  for (auto [entry, end] = references.equal_range(table_oid); entry != end; ++entry)
    add_reachable_tables(references, entry->second, table_oids);
}

// The catalog does not record why a table is logged. A distributed table that has caused the
// conversion is still unlogged, unless it is on a cycle and so was converted itself.
bool may_have_become_logged(Oid table_oid) {
  const References references = list_references();
  return std::ranges::any_of(references, [&](const auto& reference) {
    const auto [referencing_oid, referenced_oid] = reference;
    if (!may_be_distributed(referencing_oid, false) || may_be_distributed(referenced_oid, false))
      return false;
    std::set<Oid> table_oids;
    add_reachable_tables(references, referenced_oid, table_oids);
    return table_oids.contains(table_oid) &&
           (is_unlogged(referencing_oid) || table_oids.contains(referencing_oid));
  });
}

void prepare_constraint(const RangeVar* table_name, const Constraint& constraint) {
  if (constraint.contype != CONSTR_FOREIGN) return;
  const Oid table_oid = call_postgres([&] { return RangeVarGetRelid(table_name, NoLock, true); });
  const Oid referenced_oid =
      call_postgres([&] { return RangeVarGetRelid(constraint.pktable, NoLock, true); });
  if (table_oid == InvalidOid || !is_unlogged(referenced_oid) || is_unlogged(table_oid)) return;
  const bool is_permitted = call_postgres([&] {
    return object_ownercheck(RelationRelationId, table_oid, GetUserId()) &&
           (pg_class_aclcheck(referenced_oid, GetUserId(), ACL_REFERENCES) == ACLCHECK_OK ||
            pg_attribute_aclcheck_all(referenced_oid, GetUserId(), ACL_REFERENCES, ACLMASK_ANY) ==
                ACLCHECK_OK);
  });
  if (is_permitted && may_have_become_logged(table_oid)) try_make_table_logged(referenced_oid);
}

}  // namespace

void prepare_later_foreign_keys(const AlterTableStmt& statement) {
  foreach_node(AlterTableCmd, command, statement.cmds) {
    if (command->subtype == AT_AddConstraint && IsA(command->def, Constraint))
      prepare_constraint(statement.relation, *castNode(Constraint, command->def));
    if (command->subtype != AT_AddColumn) continue;
    foreach_node(Constraint, constraint, castNode(ColumnDef, command->def)->constraints) {
      prepare_constraint(statement.relation, *constraint);
    }
  }
}

}  // namespace mpp
