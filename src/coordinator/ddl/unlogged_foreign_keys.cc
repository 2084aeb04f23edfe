#include "coordinator/ddl/unlogged_foreign_keys.h"

#include <algorithm>
#include <map>
#include <set>

#include "coordinator/catalog/table_descriptor.h"
#include "coordinator/ddl/unlogged_tables.h"

extern "C" {
#include "access/genam.h"
#include "access/htup_details.h"
#include "access/xact.h"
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

// Returns false if the referenced table must become logged, but is in use.
bool try_prepare_constraint(Oid table_oid, const Constraint& constraint) {
  if (constraint.contype != CONSTR_FOREIGN) return true;
  const Oid referenced_oid =
      call_postgres([&] { return RangeVarGetRelid(constraint.pktable, NoLock, true); });
  if (!is_unlogged(referenced_oid) || is_unlogged(table_oid)) return true;
  const bool is_owner =
      call_postgres([&] { return object_ownercheck(RelationRelationId, table_oid, GetUserId()); });
  return !is_owner || !may_have_become_logged(table_oid) ||
         try_make_table_logged(referenced_oid, GetUserId());
}

}  // namespace

Oid prepare_unlogged_foreign_keys(const AlterTableStmt& statement) {
  const Oid table_oid =
      call_postgres([&] { return RangeVarGetRelid(statement.relation, NoLock, true); });
  if (table_oid == InvalidOid || XactReadOnly) return InvalidOid;
  bool are_all_logged = true;
  foreach_node(AlterTableCmd, command, statement.cmds) {
    if (command->subtype == AT_AddConstraint && IsA(command->def, Constraint))
      are_all_logged &= try_prepare_constraint(table_oid, *castNode(Constraint, command->def));
    if (command->subtype != AT_AddColumn) continue;
    foreach_node(Constraint, constraint, castNode(ColumnDef, command->def)->constraints) {
      are_all_logged &= try_prepare_constraint(table_oid, *constraint);
    }
  }
  return !are_all_logged && try_suspend_logging(table_oid) ? table_oid : InvalidOid;
}

}  // namespace mpp
