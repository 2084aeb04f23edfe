#include "coordinator/derived/partition_ddl/partition_statements.h"

#include "coordinator/derived/catalog/state_rows.h"
#include "coordinator/derived/maintenance/maintenance.h"
#include "coordinator/derived/worker/maintenance_tasks.h"
#include "postgres/postgres_objects.h"
#include "postgres/subtransaction.h"

extern "C" {
#include "access/xact.h"
#include "catalog/namespace.h"
#include "catalog/partition.h"
#include "catalog/pg_inherits.h"
#include "storage/lmgr.h"
#include "utils/acl.h"
#include "utils/lsyscache.h"
}

namespace mpp {
namespace {

// The statement itself checks the name and the privileges, and takes its own locks.
Oid find_owned_table(const RangeVar* name) {
  return call_postgres([&] {
    const Oid table_oid = RangeVarGetRelid(name, NoLock, true);
    return table_oid != InvalidOid && object_ownercheck(RelationRelationId, table_oid, GetUserId())
               ? table_oid
               : InvalidOid;
  });
}

// Returns the parent first. `table_oid` need not exist.
List* list_ancestors(Oid table_oid) {
  return call_postgres([&] { return get_partition_ancestors(table_oid); });
}

// Calls `maintain` with the object and the source of each derived table of `source_oids`, which are
// a partitioned table and its ancestors.
void maintain_derived_tables(const List* source_oids, absl::FunctionRef<void(Oid, Oid)> maintain) {
  const std::shared_ptr<const DerivedDependencies> dependencies = get_derived_dependencies();
  std::vector<std::pair<Oid, Oid>> pairs;
  foreach_oid(source_oid, source_oids) {
    const auto objects = dependencies->objects_by_source.find(source_oid);
    if (objects == dependencies->objects_by_source.end()) continue;
    for (const Oid object_oid : objects->second) pairs.emplace_back(object_oid, source_oid);
  }
  if (pairs.empty()) return;
  std::ranges::sort(pairs);
  // Two such statements that waited while they had locked the sources would deadlock when the first
  // takes its exclusive lock.
  call_postgres([&] {
    LockRelationOid(linitial_oid(source_oids), ShareUpdateExclusiveLock);
    for (const auto& [object_oid, source_oid] : pairs) {
      LockRelationOid(object_oid, ShareUpdateExclusiveLock);
      UnlockRelationOid(object_oid, ShareUpdateExclusiveLock);
    }
  });
  for (const auto& [object_oid, source_oid] : pairs) {
    try {
      run_in_subtransaction([&] { maintain(object_oid, source_oid); });
    } catch (const Error& error) {
      const ErrorInfo& info = error.get_info();
      if (info.sqlstate == sqlstate::kQueryCanceled) throw;
      // The message can contain values of a source that the client's role may not read.
      call_postgres([&] {
        ereport(LOG_SERVER_ONLY,
                errmsg("\"%s\" needs a build: %s", get_rel_name(object_oid), info.message.c_str()));
      });
    }
  }
}

// A derived table loses all its members at once, because it is unusable until the statement has
// run.
void remove_partitions(std::span<const Oid> table_oids) {
  for (const Oid partition_oid : table_oids) {
    maintain_derived_tables(list_ancestors(partition_oid), [&](Oid object_oid, Oid source_oid) {
      std::vector<Oid> member_oids;
      for (const Oid table_oid : table_oids) {
        const List* members =
            call_postgres([&] { return find_all_inheritors(table_oid, NoLock, nullptr); });
        foreach_oid(member_oid, members) member_oids.push_back(member_oid);
      }
      remove_source_members(object_oid, source_oid, member_oids);
    });
  }
}

// Returns the table and its ancestors if `statement` attaches a partition to it.
const List* prepare_alteration(const AlterTableStmt& statement) {
  const auto* command = linitial_node(AlterTableCmd, statement.cmds);
  if (command->subtype != AT_AttachPartition && command->subtype != AT_DetachPartition) return NIL;
  const Oid parent_oid = find_owned_table(statement.relation);
  if (parent_oid == InvalidOid) return NIL;
  if (command->subtype == AT_DetachPartition) {
    const Oid partition_oid = call_postgres(
        [&] { return RangeVarGetRelid(castNode(PartitionCmd, command->def)->name, NoLock, true); });
    const List* ancestor_oids = list_ancestors(partition_oid);
    if (ancestor_oids != NIL && linitial_oid(ancestor_oids) == parent_oid)
      remove_partitions({&partition_oid, 1});
    return NIL;
  }
  const List* source_oids =
      call_postgres([&] { return lcons_oid(parent_oid, get_partition_ancestors(parent_oid)); });
  // An older base may see rows that were deleted to satisfy the partition's constraints.
  maintain_derived_tables(source_oids, [](Oid object_oid, Oid /*source_oid*/) {
    try_advance_derived_table(object_oid);
  });
  return source_oids;
}

// Rows are subtracted first, while they exist, and while the statement blocks no reader or writer.
// Returns the sources that get a partition.
const List* prepare_statement(Node* statement) {
  const bool is_alteration =
      IsA(statement, AlterTableStmt) && castNode(AlterTableStmt, statement)->cmds != NIL;
  const bool is_drop =
      IsA(statement, DropStmt) && castNode(DropStmt, statement)->removeType == OBJECT_TABLE;
  if (!is_alteration && !is_drop && !IsA(statement, TruncateStmt)) return NIL;
  // A transaction's old snapshot would combine these writes with the rows of an earlier base.
  if (IsolationUsesXactSnapshot() || XactReadOnly || !get_maintenance_settings().is_enabled ||
      get_derived_dependencies()->sources_by_object.empty())
    return NIL;
  if (is_alteration) return prepare_alteration(*castNode(AlterTableStmt, statement));
  std::vector<Oid> table_oids;
  if (is_drop) {
    foreach_ptr(List, name, castNode(DropStmt, statement)->objects) {
      table_oids.push_back(
          find_owned_table(call_postgres([&] { return makeRangeVarFromNameList(name); })));
    }
  } else {
    foreach_node(RangeVar, name, castNode(TruncateStmt, statement)->relations) {
      table_oids.push_back(find_owned_table(name));
    }
  }
  std::erase(table_oids, InvalidOid);
  remove_partitions(table_oids);
  return NIL;
}

}  // namespace

void run_partition_ddl(UtilityCall call, UtilityStage next_stage) {
  if (call.context == PROCESS_UTILITY_SUBCOMMAND) return next_stage(call);
  const List* source_oids = call_cpp([&] { return prepare_statement(call.plan->utilityStmt); });
  next_stage(call);
  if (source_oids == NIL) return;
  CommandCounterIncrement();
  call_cpp([&] { maintain_derived_tables(source_oids, add_source_members); });
}

}  // namespace mpp
