#include "coordinator/query/binder/partition_pruning.h"

extern "C" {
#include "access/table.h"
#include "catalog/partition.h"
#include "nodes/pathnodes.h"
#include "optimizer/optimizer.h"
#include "partitioning/partdesc.h"
#include "partitioning/partprune.h"
#include "utils/lsyscache.h"
#include "utils/partcache.h"
}

namespace mpp {
namespace {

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
  return prune_append_rel_partitions(&relation);
}

// C-style code.
List* append_partitions(List* oids, Relation table, List* restrictions) {
  check_stack_depth();
  oids = lappend_oid(oids, RelationGetRelid(table));
  if (table->rd_rel->relkind != RELKIND_PARTITIONED_TABLE) return oids;
  const PartitionDesc partitions = RelationGetPartitionDesc(table, true);
  const Bitmapset* indexes = prune_partitions(table, partitions, restrictions);
  for (int index = -1; (index = bms_next_member(indexes, index)) >= 0;) {
    // It may have been detached concurrently and dropped.
    Relation partition = try_table_open(partitions->oids[index], AccessShareLock);
    if (partition == nullptr) continue;
    const bool is_partitioned = partition->rd_rel->relkind == RELKIND_PARTITIONED_TABLE;
    oids = append_partitions(
        oids, partition,
        is_partitioned ? map_partition_varattnos(restrictions, 1, partition, table) : NIL);
    table_close(partition, NoLock);
  }
  return oids;
}

}  // namespace

List* list_matching_partitions(Relation table, List* restrictions) {
  return call_postgres([&] { return append_partitions(NIL, table, restrictions); });
}

List* add_partition_list(List* partition_lists, Oid table_oid, List* member_oids) {
  return call_postgres([&] {
    List* leaf_oids = NIL;
    foreach_oid(member_oid, member_oids) {
      if (get_rel_relkind(member_oid) == RELKIND_PARTITIONED_TABLE) continue;
      leaf_oids = lappend_oid(leaf_oids, member_oid);
    }
    foreach_ptr(List, oids, partition_lists) {
      if (linitial_oid(oids) != table_oid) continue;
      lfirst(list_nth_cell(partition_lists, foreach_current_index(oids))) =
          list_concat_unique_oid(oids, leaf_oids);
      return partition_lists;
    }
    return lappend(partition_lists, lcons_oid(table_oid, leaf_oids));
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
