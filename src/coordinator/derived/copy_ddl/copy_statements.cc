#include "coordinator/derived/copy_ddl/copy_statements.h"

#include <algorithm>
#include <set>

#include "coordinator/ddl/placement_rules.h"
#include "coordinator/ddl/utility_statement.h"
#include "coordinator/derived/copy_ddl/concurrent_statements.h"
#include "coordinator/derived/copy_ddl/order_option.h"
#include "coordinator/derived/maintenance/maintenance.h"
#include "coordinator/derived_catalog/copy_definition.h"
#include "coordinator/derived_catalog/derived_catalog.h"
#include "coordinator/derived_catalog/source_members.h"
#include "coordinator/derived_catalog/state_rows.h"
#include "postgres/dump_settings.h"
#include "postgres/postgres_objects.h"

extern "C" {
#include "access/xact.h"
#include "catalog/dependency.h"
#include "catalog/index.h"
#include "catalog/pg_inherits.h"
#include "commands/defrem.h"
#include "utils/acl.h"
#include "utils/lsyscache.h"
}

namespace mpp {
namespace {

// The copy indexes that the running statements have created, those of the innermost one last.
std::vector<Oid> new_index_oids;

Oid find_relation(const RangeVar* name) {
  return call_postgres([&] { return RangeVarGetRelid(name, NoLock, true); });
}

// `relation_oid` need not exist.
bool is_copy_index(Oid relation_oid) {
  return call_postgres([&] {
    const char kind = get_rel_relkind(relation_oid);
    return (kind == RELKIND_INDEX || kind == RELKIND_PARTITIONED_INDEX) &&
           get_rel_relam(relation_oid) == get_am_oid(kCopyAccessMethodName, true);
  });
}

std::vector<Oid> list_copy_indexes(Oid table_oid) {
  std::vector<Oid> copy_oids;
  if (table_oid == InvalidOid) return copy_oids;
  const OpenRelation table(table_oid);
  const List* index_oids = call_postgres([&] { return RelationGetIndexList(table.get()); });
  foreach_oid(index_oid, index_oids) {
    if (is_copy_index(index_oid)) copy_oids.push_back(index_oid);
  }
  return copy_oids;
}

const char* find_unsupported_clause(const IndexStmt& statement) {
  if (statement.unique) return "UNIQUE";
  if (statement.whereClause != nullptr) return "WHERE";
  if (statement.tableSpace != nullptr) return "TABLESPACE";
  std::set<std::string_view> names;
  for (const List* elements : {statement.indexParams, statement.indexIncludingParams}) {
    foreach_node(IndexElem, element, elements) {
      if (element->expr != nullptr) return "expressions";
      if (element->collation != NIL) return "COLLATE";
      if (element->opclass != NIL) return "operator classes";
      if (element->ordering != SORTBY_DEFAULT || element->nulls_ordering != SORTBY_NULLS_DEFAULT)
        return "ASC, DESC, NULLS FIRST or NULLS LAST";
      if (!names.insert(element->name).second) return "repeated columns";
    }
  }
  return nullptr;
}

void drop_index(Oid index_oid) {
  call_postgres([&] {
    if (get_rel_relispartition(index_oid)) {
      Relation index = relation_open(index_oid, AccessExclusiveLock);
      IndexSetParentIndex(index, InvalidOid);
      relation_close(index, NoLock);
    }
    const ObjectAddress address{RelationRelationId, index_oid, 0};
    performDeletion(&address, DROP_RESTRICT, PERFORM_DELETION_INTERNAL);
  });
}

void register_copy(Oid index_oid) {
  const Oid storage_oid = create_derived_copy(index_oid).storage_oid;
  check_placement(OpenRelation(storage_oid).get(), describe_storage_table(storage_oid).placement);
}

void complete_new_index(Oid index_oid, const Node* statement) {
  if (!is_copy_index(index_oid)) return;
  // The copy of a partitioned table has the rows of all partitions.
  if (OpenRelation(index_oid)->rd_rel->relispartition) return drop_index(index_oid);
  if (!OpenRelation(index_oid)->rd_index->indisvalid)
    call_postgres([&] { index_set_state_flags(index_oid, INDEX_CREATE_SET_VALID); });
  const Oid source_oid = OpenRelation(index_oid)->rd_index->indrelid;
  // A restore may create the source's key after the copy. The worker then builds the copy.
  if ((IsA(statement, IndexStmt) || IsA(statement, CreateSchemaStmt)) && !has_dump_settings()) {
    check_copy_source(source_oid);
    check_order_option(index_oid);
  }
  std::optional<std::string> reason = inspect_source(source_oid).unsupported_reason;
  if (!reason) reason = find_missing_identity(source_oid);
  if (reason &&
      (IsA(statement, CreateStmt) || RelationUsesLocalBuffers(OpenRelation(source_oid)))) {
    call_postgres([&] {
      ereport(NOTICE, errmsg("copy \"%s\" is not created, because %s", get_rel_name(index_oid),
                             reason->c_str()));
    });
    return drop_index(index_oid);
  }
  register_copy(index_oid);
  // ALTER COLUMN TYPE recreates the index under a lock that excludes readers.
  if (!reason && !IsA(statement, AlterTableStmt)) build_derived_table(index_oid);
}

void rebuild_copy(Oid index_oid) {
  lock_derived_table(index_oid);
  const OpenRelation source(call_postgres([&] { return IndexGetRelation(index_oid, false); }));
  const OpenRelation index(index_oid, ShareUpdateExclusiveLock);
  if (!is_derived_table(index_oid)) register_copy(index_oid);
  build_derived_table(index_oid);
}

// PostgreSQL would lock out readers and writers, or replace the index, only to write an empty file.
void reindex_copy(Oid index_oid) {
  call_postgres([&] {
    PreventCommandIfReadOnly("REINDEX");
    aclcheck_error(pg_class_aclcheck(IndexGetRelation(index_oid, false), GetUserId(), ACL_MAINTAIN),
                   OBJECT_INDEX, get_rel_name(index_oid));
  });
  rebuild_copy(index_oid);
}

// Returns whether PostgreSQL must still run the statement.
bool prepare_statement(UtilityCall& call) {
  Node* statement = call.plan->utilityStmt;
  if (IsA(statement, IndexStmt)) {
    const auto* index = castNode(IndexStmt, statement);
    if (index->transformed || std::string_view(index->accessMethod) != kCopyAccessMethodName)
      return true;
    if (const char* clause = find_unsupported_clause(*index))
      throw_error(sqlstate::kFeatureNotSupported, "mpp_copy does not support {}", clause);
    if (index->concurrent) {
      call_postgres([&] { create_index_concurrently(call); });
      return false;
    }
    call.plan = static_cast<PlannedStmt*>(call_postgres([&] { return copyObjectImpl(call.plan); }));
    castNode(IndexStmt, call.plan->utilityStmt)->relation->inh = false;
  } else if (IsA(statement, DropStmt) && castNode(DropStmt, statement)->concurrent) {
    call_postgres([&] { prepare_concurrent_drop(call); });
  } else if (IsA(statement, ReindexStmt) &&
             castNode(ReindexStmt, statement)->kind == REINDEX_OBJECT_INDEX) {
    const Oid index_oid = find_relation(castNode(ReindexStmt, statement)->relation);
    if (!is_copy_index(index_oid)) return true;
    reindex_copy(index_oid);
    return false;
  }
  return true;
}

void finish_alteration(Node* statement) {
  const Oid attached_oid = find_attached_table(statement);
  if (is_copy_index(attached_oid)) {
    throw Error(sqlstate::kFeatureNotSupported, "cannot attach a copy to another copy",
                "The copy of a partitioned table has the rows of all partitions.");
  }
  for (const Oid index_oid : list_copy_indexes(attached_oid)) {
    if (OpenRelation(index_oid)->rd_rel->relispartition) drop_index(index_oid);
  }
  const auto* alteration = castNode(AlterTableStmt, statement);
  foreach_node(AlterTableCmd, command, alteration->cmds) {
    if (command->subtype != AT_SetRelOptions) continue;
    if (const Oid oid = find_relation(alteration->relation); is_copy_index(oid))
      check_order_option(oid);
  }
}

void finish_column_rename(const RenameStmt& statement) {
  const Oid table_oid = find_relation(statement.relation);
  if (table_oid == InvalidOid) return;
  const List* member_oids =
      call_postgres([&] { return find_all_inheritors(table_oid, AccessShareLock, nullptr); });
  foreach_oid(member_oid, member_oids) {
    for (const Oid index_oid : list_copy_indexes(member_oid))
      rename_order_column(index_oid, statement.subname, statement.newname);
  }
}

void finish_statement(Node* statement, const std::vector<Oid>& index_oids) {
  if (IsA(statement, AlterTableStmt)) finish_alteration(statement);
  if (IsA(statement, RenameStmt) && castNode(RenameStmt, statement)->renameType == OBJECT_COLUMN)
    finish_column_rename(*castNode(RenameStmt, statement));
  std::vector<Oid> reindexed_oids;
  if (IsA(statement, ReindexStmt) && index_oids.empty() &&
      castNode(ReindexStmt, statement)->kind == REINDEX_OBJECT_TABLE)
    reindexed_oids = list_copy_indexes(find_relation(castNode(ReindexStmt, statement)->relation));
  if (index_oids.empty() && reindexed_oids.empty()) return;
  // REINDEX may have started a new transaction.
  call_postgres([] {
    CommandCounterIncrement();
    PushActiveSnapshot(GetTransactionSnapshot());
  });
  for (const Oid index_oid : index_oids) complete_new_index(index_oid, statement);
  std::ranges::for_each(reindexed_oids, rebuild_copy);
  PopActiveSnapshot();
}

}  // namespace

void run_copy_ddl(UtilityCall call, UtilityStage next_stage) {
  const auto run_statement = [&] {
    if (call_cpp([&] { return prepare_statement(call); })) next_stage(call);
  };
  if (call.context == PROCESS_UTILITY_SUBCOMMAND) return run_statement();
  const ptrdiff_t outer_index_count = std::ssize(new_index_oids);
  PG_TRY();
  {
    run_statement();
    call_cpp([&] {
      finish_statement(call.plan->utilityStmt,
                       {new_index_oids.begin() + outer_index_count, new_index_oids.end()});
    });
  }
  PG_FINALLY();
  {
    new_index_oids.resize(outer_index_count);
  }
  PG_END_TRY();
}

void note_derived_relation_access(ObjectAccessType access, Oid relation_oid) {
  call_cpp([&] {
    if (access == OAT_POST_CREATE) {
      // The relation is in the relcache, but not yet visible in the catalog.
      const Oid method_oid = OpenRelation(relation_oid, NoLock)->rd_rel->relam;
      if (method_oid != InvalidOid &&
          method_oid == call_postgres([] { return get_am_oid(kCopyAccessMethodName, true); }))
        new_index_oids.push_back(relation_oid);
    } else if (access == OAT_DROP &&
               (is_copy_index(relation_oid) || find_view_label(relation_oid) != nullptr)) {
      release_derived_table(relation_oid);
    }
  });
}

}  // namespace mpp
