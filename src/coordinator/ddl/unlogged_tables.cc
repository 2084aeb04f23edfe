#include "coordinator/ddl/unlogged_tables.h"

#include <vector>

#include "coordinator/catalog/table_descriptor.h"

extern "C" {
#include "access/htup_details.h"
#include "access/xact.h"
#include "catalog/dependency.h"
#include "catalog/pg_constraint.h"
#include "commands/sequence.h"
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
    });
  }
}

void check_referenced_persistence(Oid constraint_oid) {
  HeapTuple tuple = call_postgres(
      [&] { return SearchSysCacheCopy1(CONSTROID, ObjectIdGetDatum(constraint_oid)); });
  if (tuple == nullptr) return;
  const auto& key = *reinterpret_cast<Form_pg_constraint>(GETSTRUCT(tuple));
  if (key.contype != CONSTRAINT_FOREIGN || !key.conenforced || !is_unlogged(key.confrelid) ||
      !may_be_distributed(key.conrelid, false) || may_be_distributed(key.confrelid, false)) {
    return;
  }
  const auto get_name = [](Oid oid) { return call_postgres([&] { return get_rel_name(oid); }); };
  throw Error(sqlstate::kFeatureNotSupported,
              fmt::format("distributed table \"{}\" cannot reference unlogged heap table \"{}\"",
                          get_name(key.conrelid), get_name(key.confrelid)),
              "A crash empties the heap table, but not the distributed one.",
              "Make the referenced table logged or distributed, or both tables USING heap.");
}

void check_foreign_key_persistence(Relation table) {
  // A catalog lookup may rebuild the relcache entry, and free its triggers.
  std::vector<Oid> constraint_oids;
  for (int index = 0; table->trigdesc != nullptr && index < table->trigdesc->numtriggers; ++index) {
    constraint_oids.push_back(table->trigdesc->triggers[index].tgconstraint);
  }
  for (const Oid constraint_oid : constraint_oids) check_referenced_persistence(constraint_oid);
}

}  // namespace mpp
