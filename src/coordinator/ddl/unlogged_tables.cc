#include "coordinator/ddl/unlogged_tables.h"

#include <set>
#include <vector>

#include "coordinator/catalog/table_descriptor.h"
#include "coordinator/ddl/statement_attempt.h"

extern "C" {
#include "access/htup_details.h"
#include "access/xact.h"
#include "catalog/dependency.h"
#include "catalog/pg_constraint.h"
#include "catalog/pg_sequence.h"
#include "commands/sequence.h"
#include "nodes/makefuncs.h"
#include "utils/lsyscache.h"
#include "utils/reltrigger.h"
#include "utils/syscache.h"
}

namespace mpp {
namespace {

// The relation may have been dropped.
bool is_unlogged(Oid relation_oid) {
  return call_postgres([&] {
    return get_rel_relkind(relation_oid) != '\0' &&
           get_rel_persistence(relation_oid) == RELPERSISTENCE_UNLOGGED;
  });
}

// C-style code. Returns InvalidOid if no column owns the sequence.
Oid find_owning_table(Oid sequence_oid) {
  Oid table_oid = InvalidOid;
  int32 column_number = 0;
  if (!sequenceIsOwned(sequence_oid, DEPENDENCY_AUTO, &table_oid, &column_number))
    sequenceIsOwned(sequence_oid, DEPENDENCY_INTERNAL, &table_oid, &column_number);
  return table_oid;
}

// C-style code. A copy of a sequence inherits its count of values that need no WAL record, although
// the copy's WAL does not cover them. Setting the cache size, even to its own value, resets it.
void reset_sequence_log(Oid sequence_oid) {
  HeapTuple tuple = SearchSysCacheCopy1(SEQRELID, ObjectIdGetDatum(sequence_oid));
  const int64 cache_size = reinterpret_cast<Form_pg_sequence>(GETSTRUCT(tuple))->seqcache;
  AlterSeqStmt* statement = makeNode(AlterSeqStmt);
  statement->sequence = makeRangeVar(get_namespace_name(get_rel_namespace(sequence_oid)),
                                     get_rel_name(sequence_oid), -1);
  auto* value = reinterpret_cast<Node*>(makeFloat(psprintf(INT64_FORMAT, cache_size)));
  statement->options = lappend(NIL, makeDefElem(pstrdup("cache"), value, -1));
  AlterSequence(make_parsestate(nullptr), statement);
  CommandCounterIncrement();
}

// Returns null unless the constraint is an enforced foreign key.
Form_pg_constraint find_foreign_key(Oid constraint_oid) {
  HeapTuple tuple = call_postgres(
      [&] { return SearchSysCacheCopy1(CONSTROID, ObjectIdGetDatum(constraint_oid)); });
  if (tuple == nullptr) return nullptr;
  auto* key = reinterpret_cast<Form_pg_constraint>(GETSTRUCT(tuple));
  return key->contype == CONSTRAINT_FOREIGN && key->conenforced ? key : nullptr;
}

// A logged table may reference only logged ones, so PostgreSQL raises an error for a cycle.
void make_table_logged(Oid table_oid, std::set<Oid>& visited_oids) {
  if (!is_unlogged(table_oid) || !visited_oids.insert(table_oid).second) return;
  const std::vector<Oid> constraint_oids =
      list_foreign_key_constraints(OpenRelation(table_oid, AccessShareLock).get());
  for (const Oid constraint_oid : constraint_oids) {
    if (const auto* key = find_foreign_key(constraint_oid);
        key != nullptr && key->conrelid == table_oid)
      make_table_logged(key->confrelid, visited_oids);
  }
  call_postgres([&] {
    ereport(NOTICE,
            errmsg("table \"%s\" becomes logged, because a distributed table depends on its rows",
                   get_rel_name(table_oid)),
            errdetail("A crash empties an unlogged heap table, but not a distributed one."));
    alter_table(table_oid, "SET LOGGED");
  });
}

}  // namespace

void make_owned_sequences_logged(Oid relation_oid) {
  if (!is_unlogged(relation_oid)) return;
  const Oid table_oid = call_postgres([&] {
    return get_rel_relkind(relation_oid) == RELKIND_SEQUENCE ? find_owning_table(relation_oid)
                                                             : relation_oid;
  });
  if (!may_be_distributed(table_oid, false) || !is_unlogged(table_oid)) return;
  foreach_oid(sequence_oid, call_postgres([&] { return getOwnedSequences(table_oid); })) {
    if (!is_unlogged(sequence_oid)) continue;
    call_postgres([&] {
      SequenceChangePersistence(sequence_oid, RELPERSISTENCE_PERMANENT);
      CommandCounterIncrement();
      reset_sequence_log(sequence_oid);
    });
  }
}

void reset_owned_sequence_logs(Oid table_oid) {
  call_postgres([&] {
    foreach_oid(sequence_oid, getOwnedSequences(table_oid)) reset_sequence_log(sequence_oid);
  });
}

void make_referenced_table_logged(Oid constraint_oid) {
  const auto* key = find_foreign_key(constraint_oid);
  if (key == nullptr || !may_be_distributed(key->conrelid, false) ||
      may_be_distributed(key->confrelid, false)) {
    return;
  }
  std::set<Oid> visited_oids;
  make_table_logged(key->confrelid, visited_oids);
}

std::vector<Oid> list_foreign_key_constraints(Relation table) {
  std::vector<Oid> constraint_oids;
  for (int index = 0; table->trigdesc != nullptr && index < table->trigdesc->numtriggers; ++index) {
    const Trigger& trigger = table->trigdesc->triggers[index];
    if (trigger.tgisinternal) constraint_oids.push_back(trigger.tgconstraint);
  }
  return constraint_oids;
}

}  // namespace mpp
