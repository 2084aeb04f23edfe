#include "coordinator/query/planning/detaching_partitions.h"

#include <algorithm>
#include <span>

#include "coordinator/query/scan_plan.h"

extern "C" {
#include "access/table.h"
#include "parser/parsetree.h"
#include "partitioning/partdesc.h"
#include "utils/lsyscache.h"
}

namespace mpp {
namespace {

enum class Membership : uint8_t { kAbsent, kUnknown, kPresent };

// Returns whether the subplan reads `partition_oid` as a part of `table_oid`, and not just by name.
Membership find_membership(const List* query_fields, Oid table_oid, Oid partition_oid) {
  foreach_ptr(List, oids, get_field<List>(query_fields, kPartitionListsField)) {
    if (list_member_oid(oids, table_oid) && list_member_oid(oids, partition_oid)) {
      return Membership::kPresent;
    }
  }
  Membership membership = Membership::kAbsent;
  foreach_ptr(List, source, get_field<List>(query_fields, kPostgresSourcesField)) {
    const auto* statement = get_field<PlannedStmt>(source, kStatementField);
    foreach_node(AppendRelInfo, child, statement->appendRelations) {
      if (child->parent_reloid == table_oid &&
          rt_fetch(child->child_relid, statement->rtable)->relid == partition_oid) {
        return Membership::kPresent;
      }
    }
    // The source may have subplans of its own.
    if (list_member_oid(statement->relationOids, table_oid) &&
        list_member_oid(statement->relationOids, partition_oid)) {
      membership = Membership::kUnknown;
    }
  }
  return membership;
}

}  // namespace

void DetachingPartitions::visit_table(PlannerInfo* root, Oid table_oid, RelOptInfo* relation) {
  Relation table = table_open(table_oid, NoLock);
  PartitionDirectory& directory = root->glob->partition_directory;
  if (includes_detaching_partitions_ && directory != directory_) {
    // This is the planner's first partitioned table, so nothing else refers to its directory.
    DestroyPartitionDirectory(directory);
    directory = directory_ = CreatePartitionDirectory(CurrentMemoryContext, false);
  }
  const PartitionDescData& planned = *PartitionDirectoryLookup(directory, table);
  relation->boundinfo = planned.boundinfo;
  relation->nparts = planned.nparts;
  const PartitionDescData& other = *RelationGetPartitionDesc(table, includes_detaching_partitions_);
  const PartitionDescData& all = includes_detaching_partitions_ ? planned : other;
  const PartitionDescData& visible = includes_detaching_partitions_ ? other : planned;
  for (const Oid oid : std::span(all.oids, all.detached_exist ? all.nparts : 0)) {
    if (std::ranges::count(std::span(visible.oids, visible.nparts), oid) > 0) continue;
    const Membership membership = find_membership(query_fields_, table_oid, oid);
    if (membership == Membership::kPresent) {
      is_partition_omitted_ = true;
    } else if (membership == Membership::kUnknown || includes_detaching_partitions_) {
      ereport(ERROR, errcode(ERRCODE_T_R_SERIALIZATION_FAILURE),
              errmsg("partition \"%s\" was detached during the statement", get_rel_name(oid)));
    }
  }
  table_close(table, NoLock);
}

bool DetachingPartitions::prepare_replanning() {
  return is_partition_omitted_ && !std::exchange(includes_detaching_partitions_, true);
}

}  // namespace mpp
