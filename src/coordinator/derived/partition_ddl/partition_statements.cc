#include "coordinator/derived/partition_ddl/partition_statements.h"

#include <map>

#include "coordinator/derived/maintenance/maintenance.h"
#include "coordinator/derived/worker/maintenance_tasks.h"
#include "coordinator/derived_catalog/state_rows.h"
#include "planner/plan_tree.h"
#include "postgres/inheritors.h"
#include "postgres/postgres_objects.h"
#include "postgres/relation_locks.h"
#include "postgres/subtransaction.h"

extern "C" {
#include "access/xact.h"
#include "catalog/namespace.h"
#include "catalog/partition.h"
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

using SourcesByObject = std::map<Oid, std::vector<Oid>>;

// `chains` have a partitioned table and its ancestors each.
SourcesByObject list_affected_objects(std::span<const List* const> chains) {
  const std::shared_ptr<const DerivedDependencies> dependencies = get_derived_dependencies();
  SourcesByObject objects;
  for (const List* source_oids : chains) {
    foreach_oid(source_oid, source_oids) {
      const auto found = dependencies->objects_by_source.find(source_oid);
      if (found == dependencies->objects_by_source.end()) continue;
      for (const Oid object_oid : found->second) append_unique(objects[object_oid], source_oid);
    }
  }
  return objects;
}

// Takes the locks that the maintenance of the objects needs, unless that risks a deadlock. Returns
// the partitions that the transaction had not locked before.
std::optional<std::vector<Oid>> try_lock_objects(std::span<const List* const> chains,
                                                 const SourcesByObject& objects,
                                                 std::span<const Oid> required_oids) {
  const std::shared_ptr<const DerivedDependencies> dependencies = get_derived_dependencies();
  std::vector<RelationLock> locks;
  for (const List* source_oids : chains) {
    if (source_oids != NIL) locks.push_back({linitial_oid(source_oids), ShareUpdateExclusiveLock});
  }
  std::vector<Oid> source_oids;
  for (const auto& [object_oid, changed_oids] : objects) {
    const auto sources = dependencies->sources_by_object.find(object_oid);
    if (sources == dependencies->sources_by_object.end()) continue;
    locks.push_back({object_oid, ShareUpdateExclusiveLock});
    for (const Oid source_oid : sources->second) append_unique(source_oids, source_oid);
  }
  std::vector<Oid> partition_oids;
  for (const Oid source_oid : source_oids) {
    locks.push_back({source_oid});
    std::ranges::copy(list_unlocked_partitions(source_oid), std::back_inserter(partition_oids));
  }
  for (const Oid partition_oid : partition_oids) locks.push_back({partition_oid});
  if (!try_lock_relations(locks, required_oids)) return std::nullopt;
  return partition_oids;
}

void log_needed_build(Oid object_oid, const char* reason) {
  // The reason can contain values of a source that the client's role may not read.
  call_postgres([&] {
    if (const char* name = get_rel_name(object_oid))
      ereport(LOG_SERVER_ONLY, errmsg("\"%s\" needs a build: %s", name, reason));
  });
}

// Calls `maintain` with each derived table of the tables in `chains`, and its sources among them.
// The statement needs a lock on each of `required_oids`. Returns false if a lock was not available.
bool maintain_derived_tables(std::span<const List* const> chains,
                             std::span<const Oid> required_oids,
                             absl::FunctionRef<void(Oid, std::span<const Oid>)> maintain) {
  const SourcesByObject objects = list_affected_objects(chains);
  if (objects.empty()) return true;
  const std::optional<std::vector<Oid>> partition_oids =
      try_lock_objects(chains, objects, required_oids);
  for (const auto& [object_oid, source_oids] : objects) {
    if (!partition_oids) {
      log_needed_build(object_oid, "a lock was not available");
      continue;
    }
    try {
      run_in_subtransaction([&] { maintain(object_oid, source_oids); });
    } catch (const Error& error) {
      if (error.get_info().sqlstate == sqlstate::kQueryCanceled) throw;
      log_needed_build(object_oid, error.get_info().message.c_str());
    }
  }
  // Statements on the other partitions must not wait for this transaction.
  if (partition_oids) release_share_locks(*partition_oids);
  return partition_oids.has_value();
}

// The exclusive locks of a statement that removes a table. They include the table's descendants.
enum class ExclusiveLocks : uint8_t { kNone, kTable, kParentAndTable };

// A derived table loses all its members at once, because it is unusable until the statement has
// run.
void remove_partitions(std::span<const Oid> table_oids, ExclusiveLocks exclusive_locks) {
  std::vector<const List*> chains;
  std::vector<Oid> required_oids;
  const auto append_members = [](Oid table_oid, std::vector<Oid>& oids) {
    foreach_oid(oid, call_postgres([&] { return list_inheritors(table_oid); })) oids.push_back(oid);
  };
  for (const Oid table_oid : table_oids) {
    chains.push_back(list_ancestors(table_oid));
    if (exclusive_locks == ExclusiveLocks::kParentAndTable && chains.back() != NIL) {
      const Oid parent_oid = linitial_oid(chains.back());
      required_oids.push_back(parent_oid);
    }
    if (exclusive_locks != ExclusiveLocks::kNone) append_members(table_oid, required_oids);
  }
  if (list_affected_objects(chains).empty()) return;
  const auto subtract_rows = [&] {
    maintain_derived_tables(chains, required_oids,
                            [&](Oid object_oid, std::span<const Oid> source_oids) {
                              std::vector<Oid> member_oids;
                              for (const Oid table_oid : table_oids)
                                append_members(table_oid, member_oids);
                              remove_source_members(object_oid, source_oids, member_oids);
                            });
  };
  std::vector<RelationLock> locks;
  // PostgreSQL fails a process at once if it would wait for one that waits for it on the same
  // table.
  std::vector<RelationLock> weaker_locks;
  for (const Oid oid : required_oids) {
    locks.push_back({oid, AccessExclusiveLock});
    for (const LOCKMODE mode : {AccessShareLock, ShareUpdateExclusiveLock}) {
      if (!CheckRelationOidLockedByMe(oid, mode, /*orstronger=*/false))
        weaker_locks.push_back({oid, mode});
    }
  }
  // The locks of the subtraction precede the statement's own, so that it blocks no reader. If that
  // order deadlocks, the subtraction is undone and repeated in PostgreSQL's order.
  try {
    run_in_subtransaction([&] {
      subtract_rows();
      release_locks(weaker_locks);
      lock_relations_as_victim(locks);
    });
  } catch (const Error& error) {
    if (!is_deadlock(error)) throw;
    call_postgres([&] {
      for (const RelationLock& lock : locks) LockRelationOid(lock.relation_oid, lock.mode);
    });
    subtract_rows();
  }
}

void add_partitions(const List* chain) {
  maintain_derived_tables({&chain, 1}, {}, [](Oid object_oid, std::span<const Oid> source_oids) {
    for (const Oid source_oid : source_oids) add_source_members(object_oid, source_oid);
  });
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
    if (ancestor_oids != NIL && linitial_oid(ancestor_oids) == parent_oid) {
      const bool is_concurrent = castNode(PartitionCmd, command->def)->concurrent;
      remove_partitions({&partition_oid, 1},
                        is_concurrent ? ExclusiveLocks::kNone : ExclusiveLocks::kParentAndTable);
    }
    return NIL;
  }
  const List* source_oids =
      call_postgres([&] { return lcons_oid(parent_oid, get_partition_ancestors(parent_oid)); });
  // An older base may see rows that were deleted to satisfy the partition's constraints.
  const bool is_locked = maintain_derived_tables(
      {&source_oids, 1}, {&parent_oid, 1}, [](Oid object_oid, std::span<const Oid> /*sources*/) {
        try_advance_derived_table(object_oid);
      });
  return is_locked ? source_oids : NIL;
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
  remove_partitions(table_oids, is_drop ? ExclusiveLocks::kParentAndTable : ExclusiveLocks::kTable);
  return NIL;
}

}  // namespace

void run_partition_ddl(UtilityCall call, UtilityStage next_stage) {
  if (call.context == PROCESS_UTILITY_SUBCOMMAND) return next_stage(call);
  const List* source_oids = call_cpp([&] { return prepare_statement(call.plan->utilityStmt); });
  next_stage(call);
  if (source_oids == NIL) return;
  CommandCounterIncrement();
  call_cpp([&] { add_partitions(source_oids); });
}

}  // namespace mpp
