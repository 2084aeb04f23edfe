#include "coordinator/ddl/unlogged_tables.h"

#include <algorithm>
#include <map>
#include <set>
#include <vector>

#include "coordinator/access/event_rewrite.h"
#include "coordinator/catalog/logical_decoding.h"
#include "coordinator/catalog/table_descriptor.h"
#include "coordinator/session_state/transaction_local.h"
#include "coordinator/write/transaction_writes.h"

extern "C" {
#include "access/htup_details.h"
#include "access/tableam.h"
#include "access/xact.h"
#include "catalog/dependency.h"
#include "catalog/pg_authid_d.h"
#include "catalog/pg_constraint.h"
#include "catalog/pg_sequence.h"
#include "commands/cluster.h"
#include "commands/sequence.h"
#include "commands/tablecmds.h"
#include "miscadmin.h"
#include "nodes/makefuncs.h"
#include "storage/lmgr.h"
#include "storage/predicate.h"
#include "storage/procarray.h"
#include "utils/acl.h"
#include "utils/lsyscache.h"
#include "utils/reltrigger.h"
#include "utils/syscache.h"
}

namespace mpp {
namespace {

constexpr std::string_view kInsufficientPrivilege = "42501";
constexpr std::string_view kObjectInUse = "55006";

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

// Returns null unless the constraint is a foreign key.
Form_pg_constraint find_foreign_key(Oid constraint_oid) {
  HeapTuple tuple = call_postgres(
      [&] { return SearchSysCacheCopy1(CONSTROID, ObjectIdGetDatum(constraint_oid)); });
  if (tuple == nullptr) return nullptr;
  auto* key = reinterpret_cast<Form_pg_constraint>(GETSTRUCT(tuple));
  return key->contype == CONSTRAINT_FOREIGN ? key : nullptr;
}

// The conversion of the table that a foreign key references.
struct Conversion {
  // The role that ran the statement.
  Oid role_oid;
  bool is_referencing_table_logged;
};

// By constraint. Their tables were in use when their statement ended.
TransactionLocal<std::map<Oid, Conversion>> postponed_conversions;

// The role that commits need not be the table's owner.
void make_sequences_logged(Oid table_oid) {
  foreach_oid(sequence_oid, call_postgres([&] { return getOwnedSequences(table_oid); })) {
    if (!is_unlogged(sequence_oid)) continue;
    call_postgres([&] {
      SequenceChangePersistence(sequence_oid, RELPERSISTENCE_PERMANENT);
      CommandCounterIncrement();
      Oid role_oid = InvalidOid;
      int context = 0;
      GetUserIdAndSecContext(&role_oid, &context);
      SetUserIdAndSecContext(BOOTSTRAP_SUPERUSERID, context | SECURITY_LOCAL_USERID_CHANGE);
      reset_sequence_log(sequence_oid);
      SetUserIdAndSecContext(role_oid, context);
    });
  }
}

void require_ownership(Oid table_oid, Oid role_oid) {
  if (call_postgres([&] { return object_ownercheck(RelationRelationId, table_oid, role_oid); }))
    return;
  throw Error(kInsufficientPrivilege,
              fmt::format("must be owner of unlogged table \"{}\" to make it logged",
                          call_postgres([&] { return get_rel_name(table_oid); })),
              "A crash empties it, but not a distributed table that depends on its rows.",
              "Let its owner run ALTER TABLE ... SET LOGGED, or create the referencing table with "
              "USING heap.");
}

List* copy_foreign_keys(Relation table) {
  return call_postgres(
      [&] { return static_cast<List*>(copyObjectImpl(RelationGetFKeyList(table))); });
}

// Locks and adds the table if it is unlogged, and then the unlogged tables that it references: the
// dump of a logged table with such a key could not be restored. Returns whether any is in use.
bool collect_unlogged_tables(Oid table_oid, Oid role_oid, std::set<Oid>& table_oids) {
  if (!is_unlogged(table_oid) || table_oids.contains(table_oid)) return false;
  // The first check keeps a role from locking a table that it does not own.
  require_ownership(table_oid, role_oid);
  const OpenRelation table(table_oid, AccessExclusiveLock);
  if (!is_unlogged(table_oid)) return false;
  require_ownership(table_oid, role_oid);
  table_oids.insert(table_oid);
  bool is_in_use = table->rd_refcnt > 1 || has_queued_events(table.get());
  foreach_node(ForeignKeyCacheInfo, key, copy_foreign_keys(table.get())) {
    is_in_use |= collect_unlogged_tables(key->confrelid, role_oid, table_oids);
  }
  return is_in_use;
}

// C-style code. Unlike SET LOGGED, this accepts a cycle of foreign keys,
// and keeps the row versions of a heap table that older snapshots see.
void rewrite_table(Oid table_oid, char persistence) {
  // The expressions of an index may run queries.
  PushActiveSnapshot(GetTransactionSnapshot());
  Relation table = table_open(table_oid, NoLock);
  const FormData_pg_class entry = *table->rd_rel;
  // Autovacuum must not remove the values of the dead versions that are copied.
  if (entry.reltoastrelid != InvalidOid) LockRelationOid(entry.reltoastrelid, AccessExclusiveLock);
  TransferPredicateLocksToHeapRelation(table);
  const Oid copy_oid =
      make_new_heap(table_oid, entry.reltablespace, entry.relam, persistence, AccessExclusiveLock);
  Relation copy = table_open(copy_oid, NoLock);
  TransactionId frozen_xid = entry.relfrozenxid;
  MultiXactId min_multixact = entry.relminmxid;
  double row_count = 0;
  double removed_row_count = 0;
  double dead_row_count = 0;
  table_relation_copy_for_cluster(table, copy, nullptr, false,
                                  GetOldestNonRemovableTransactionId(table), &frozen_xid,
                                  &min_multixact, &row_count, &removed_row_count, &dead_row_count);
  table_close(copy, NoLock);
  table_close(table, NoLock);
  finish_heap_swap(table_oid, copy_oid, false, false, false, true, frozen_xid, min_multixact,
                   persistence);
  CommandCounterIncrement();
  PopActiveSnapshot();
}

// Returns false if a table is in use.
bool try_convert_referenced_tables(Oid constraint_oid, const Conversion& conversion) {
  const auto* key = find_foreign_key(constraint_oid);
  if (key == nullptr) return true;
  const bool is_needed = conversion.is_referencing_table_logged ||
                         (key->conenforced && may_be_distributed(key->conrelid, false) &&
                          !may_be_distributed(key->confrelid, false));
  return !is_needed || try_make_table_logged(key->confrelid, conversion.role_oid);
}

void convert_or_postpone(Oid constraint_oid, bool is_referencing_table_logged) {
  const Conversion conversion{GetUserId(), is_referencing_table_logged};
  if (!try_convert_referenced_tables(constraint_oid, conversion))
    postponed_conversions->insert_or_assign(constraint_oid, conversion);
}

// Such a key is from an earlier release, and exists until the update has converted its table.
void refuse_unlogged_references(Oid table_oid) {
  if (!is_unlogged(table_oid) || !may_be_distributed(table_oid, false)) return;
  // The rollback of a savepoint releases the lock together with the writes.
  if (!call_postgres([&] { return CheckRelationOidLockedByMe(table_oid, RowExclusiveLock, true); }))
    return;
  const OpenRelation table(table_oid, NoLock);
  foreach_node(ForeignKeyCacheInfo, key, copy_foreign_keys(table.get())) {
    if (!key->conenforced || !is_unlogged(key->confrelid) ||
        may_be_distributed(key->confrelid, false))
      continue;
    throw Error(
        sqlstate::kObjectNotInPrerequisiteState,
        fmt::format(
            "cannot write distributed table \"{}\" while it references unlogged table \"{}\"",
            RelationGetRelationName(table.get()),
            call_postgres([&] { return get_rel_name(key->confrelid); })),
        "A crash empties an unlogged heap table, but not a distributed one.",
        "Run ALTER TABLE ... SET LOGGED on the referenced table.");
  }
}

}  // namespace

bool is_unlogged(Oid relation_oid) {
  return call_postgres([&] {
    return get_rel_relkind(relation_oid) != '\0' &&
           get_rel_persistence(relation_oid) == RELPERSISTENCE_UNLOGGED;
  });
}

bool try_make_table_logged(Oid table_oid, Oid role_oid) {
  std::set<Oid> table_oids;
  if (collect_unlogged_tables(table_oid, role_oid, table_oids)) return false;
  for (const Oid member_oid : table_oids) {
    call_postgres([&] {
      ereport(NOTICE,
              errmsg("table \"%s\" becomes logged, because a distributed table depends on its rows",
                     get_rel_name(member_oid)),
              errdetail("A crash empties an unlogged heap table, but not a distributed one."));
      rewrite_table(member_oid, RELPERSISTENCE_PERMANENT);
    });
    make_sequences_logged(member_oid);
  }
  if (std::ranges::any_of(table_oids, [](Oid oid) { return may_be_distributed(oid, false); }))
    check_publications();
  return true;
}

void make_owned_sequences_logged(Oid relation_oid) {
  if (!is_unlogged(relation_oid)) return;
  const Oid table_oid = call_postgres([&] {
    return get_rel_relkind(relation_oid) == RELKIND_SEQUENCE ? find_owning_table(relation_oid)
                                                             : relation_oid;
  });
  if (may_be_distributed(table_oid, false) && is_unlogged(table_oid))
    make_sequences_logged(table_oid);
}

void reset_owned_sequence_logs(Oid table_oid) {
  call_postgres([&] {
    foreach_oid(sequence_oid, getOwnedSequences(table_oid)) reset_sequence_log(sequence_oid);
  });
}

bool try_suspend_logging(Oid table_oid) {
  {
    const OpenRelation table(table_oid, AccessExclusiveLock);
    if (table->rd_rel->relkind != RELKIND_RELATION || !RelationIsPermanent(table.get()) ||
        table->rd_refcnt > 1 || has_queued_events(table.get())) {
      return false;
    }
  }
  call_postgres([&] { rewrite_table(table_oid, RELPERSISTENCE_UNLOGGED); });
  return true;
}

void resume_logging(Oid table_oid) {
  List* keys = call_postgres([&] {
    CommandCounterIncrement();
    Relation table = table_open(table_oid, NoLock);
    CheckTableNotInUse(table, "ALTER TABLE");
    auto* copied_keys = static_cast<List*>(copyObjectImpl(RelationGetFKeyList(table)));
    table_close(table, NoLock);
    rewrite_table(table_oid, RELPERSISTENCE_PERMANENT);
    return copied_keys;
  });
  make_sequences_logged(table_oid);
  foreach_node(ForeignKeyCacheInfo, key, keys) convert_or_postpone(key->conoid, true);
}

void make_referenced_table_logged(Oid constraint_oid) {
  convert_or_postpone(constraint_oid, false);
}

void convert_postponed_tables() {
  for (const auto& [constraint_oid, conversion] : std::exchange(*postponed_conversions, {})) {
    if (try_convert_referenced_tables(constraint_oid, conversion)) continue;
    throw_error(
        kObjectInUse,
        "the table that constraint \"{}\" references cannot become logged, because it is in use",
        NameStr(find_foreign_key(constraint_oid)->conname));
  }
  std::ranges::for_each(get_transaction_writes().written_table_oids, refuse_unlogged_references);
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
