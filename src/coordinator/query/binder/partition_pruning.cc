#include "coordinator/query/binder/partition_pruning.h"

#include <absl/container/flat_hash_set.h>

#include "coordinator/query/binder/member_lists.h"
#include "coordinator/server_guards/range_pruning.h"

extern "C" {
#include "access/table.h"
#include "catalog/partition.h"
#include "catalog/pg_inherits.h"
#include "nodes/pathnodes.h"
#include "optimizer/optimizer.h"
#include "partitioning/partdesc.h"
#include "partitioning/partprune.h"
#include "utils/lsyscache.h"
#include "utils/partcache.h"
}

namespace mpp {
namespace {

using OidSet = absl::flat_hash_set<Oid>;

ParamListInfo planned_parameters = nullptr;

// C-style code. Gives the PostgreSQL planner's pruning the part of a RelOptInfo that it reads.
Bitmapset* prune_partitions(Relation table, PartitionDesc partitions, List* restrictions) {
  const PartitionKey key = RelationGetPartitionKey(table);
  PartitionSchemeData scheme{.strategy = static_cast<char>(key->strategy),
                             .partnatts = key->partnatts,
                             .partopfamily = key->partopfamily,
                             .partopcintype = key->partopcintype,
                             .partcollation = key->partcollation,
                             .parttyplen = key->parttyplen,
                             .parttypbyval = key->parttypbyval,
                             .partsupfunc = key->partsupfunc};
  List* expressions[PARTITION_MAX_KEYS];
  for (int index = 0, expression_count = 0; index < key->partnatts; ++index) {
    void* expression = key->partattrs[index] == InvalidAttrNumber
                           ? list_nth(key->partexprs, expression_count++)
                           : makeVar(1, key->partattrs[index], key->parttypid[index],
                                     key->parttypmod[index], key->parttypcoll[index], 0);
    expressions[index] = lappend(NIL, expression);
  }
  RelOptInfo relation{.type = T_RelOptInfo,
                      .relid = 1,
                      .baserestrictinfo = restrictions,
                      .part_scheme = &scheme,
                      .nparts = partitions->nparts,
                      .boundinfo = partitions->boundinfo,
                      .partexprs = expressions};
  guard_range_pruning(&relation);
  return prune_append_rel_partitions(&relation);
}

struct PlannedPartitions {
  OidSet oids;
  std::vector<Oid> pruned_oids;
};

// Without `planned`, locks the partitions that the active snapshot has. Otherwise keeps only those
// in planned->oids, even if they are being detached. C-style code.
List* append_partitions(List* oids, Relation table, List* restrictions,
                        PlannedPartitions* planned) {
  check_stack_depth();
  oids = lappend_oid(oids, RelationGetRelid(table));
  if (table->rd_rel->relkind != RELKIND_PARTITIONED_TABLE) return oids;
  const PartitionDesc partitions = RelationGetPartitionDesc(table, planned == nullptr);
  if (planned == nullptr) {
    call_cpp(
        [&] { record_member_list(table->rd_id, std::span(partitions->oids, partitions->nparts)); });
  }
  const Bitmapset* indexes = prune_partitions(table, partitions, restrictions);
  call_cpp([&] {
    for (int index = 0; planned != nullptr && index < partitions->nparts; ++index) {
      if (!bms_is_member(index, indexes)) planned->pruned_oids.push_back(partitions->oids[index]);
    }
  });
  for (int index = -1; (index = bms_next_member(indexes, index)) >= 0;) {
    if (planned != nullptr && !planned->oids.contains(partitions->oids[index])) continue;
    // It may have been detached concurrently and dropped.
    Relation partition = try_table_open(partitions->oids[index], AccessShareLock);
    if (partition == nullptr) continue;
    const bool is_partitioned = partition->rd_rel->relkind == RELKIND_PARTITIONED_TABLE;
    oids = append_partitions(
        oids, partition,
        is_partitioned ? map_partition_varattnos(restrictions, 1, partition, table) : NIL, planned);
    table_close(partition, NoLock);
  }
  return oids;
}

List* lock_members_once(Relation table, List* restrictions) {
  if (table->rd_rel->relkind == RELKIND_PARTITIONED_TABLE) {
    return call_postgres([&] { return append_partitions(NIL, table, restrictions, nullptr); });
  }
  List* member_oids =
      call_postgres([&] { return find_all_inheritors(table->rd_id, AccessShareLock, nullptr); });
  std::vector<Oid> oids;
  foreach_oid(oid, member_oids) oids.push_back(oid);
  record_member_list(table->rd_id, oids);
  return member_oids;
}

}  // namespace

List* lock_matching_members(Relation table, List* restrictions) {
  // The members are listed before their locks are granted, and may have changed meanwhile.
  for (List* member_oids = lock_members_once(table, restrictions);;) {
    const List* locked_oids = std::exchange(member_oids, lock_members_once(table, restrictions));
    if (call_postgres([&] { return equal(locked_oids, member_oids); })) return member_oids;
  }
}

List* prune_planned_partitions(Relation table, List* restrictions, List* planned_oids,
                               std::vector<Oid>& pruned_oids) {
  PlannedPartitions planned{OidSet(list_length(planned_oids))};
  foreach_oid(oid, planned_oids) planned.oids.insert(oid);
  List* oids = call_postgres([&] { return append_partitions(NIL, table, restrictions, &planned); });
  pruned_oids = std::move(planned.pruned_oids);
  return oids;
}

List* find_partition_list(List* partition_lists, Oid table_oid) {
  foreach_ptr(List, oids, partition_lists) {
    if (linitial_oid(oids) == table_oid) return oids;
  }
  return NIL;
}

List* add_partition_list(List* partition_lists, List* member_oids) {
  return call_postgres([&] {
    List* oids = find_partition_list(partition_lists, linitial_oid(member_oids));
    if (oids == NIL) return lappend(partition_lists, member_oids);
    // A list that is not empty keeps its address.
    std::ignore = list_concat_unique_oid(oids, member_oids);
    return partition_lists;
  });
}

PlannedStmt* plan_for_parameters(ParamListInfo parameters, absl::FunctionRef<PlannedStmt*()> plan) {
  if (parameters == planned_parameters) return plan();
  ParamListInfo enclosing_parameters = std::exchange(planned_parameters, parameters);
  PlannedStmt* volatile statement = nullptr;
  PG_TRY();
  {
    statement = plan();
  }
  PG_FINALLY();
  {
    planned_parameters = enclosing_parameters;
  }
  PG_END_TRY();
  return statement;
}

Node* substitute_planned_parameters(Node* filter) {
  if (planned_parameters == nullptr) return filter;
  PlannerGlobal global{.type = T_PlannerGlobal, .boundParams = planned_parameters};
  PlannerInfo root{.type = T_PlannerInfo, .glob = &global};
  return call_postgres([&] { return eval_const_expressions(&root, filter); });
}

}  // namespace mpp
