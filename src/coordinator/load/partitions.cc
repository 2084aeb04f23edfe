#include "coordinator/load/partitions.h"

#include <algorithm>

#include "coordinator/catalog/placement_labels.h"
#include "postgres/inheritors.h"
#include "postgres/postgres_objects.h"

extern "C" {
#include "catalog/partition.h"
#include "partitioning/partdesc.h"
#include "rewrite/rewriteHandler.h"
#include "storage/lmgr.h"
#include "utils/lsyscache.h"
}

namespace mpp {

std::vector<Oid> list_partitions(Relation table) {
  const PartitionDescData& partitions =
      *call_postgres([&] { return RelationGetPartitionDesc(table, true); });
  std::vector<Oid> oids;
  // The cached descriptor spares a scan of the catalog, but a deeper level has one only if locked.
  if (std::ranges::count(std::span(partitions.is_leaf, partitions.nparts), false) == 0) {
    oids.assign(partitions.oids, partitions.oids + partitions.nparts);
    std::ranges::sort(oids);
    return oids;
  }
  foreach_oid(member_oid, call_postgres([&] { return list_inheritors(RelationGetRelid(table)); })) {
    if (member_oid != RelationGetRelid(table)) oids.push_back(member_oid);
  }
  return oids;
}

std::vector<Oid> list_leaf_partitions(Relation table) {
  std::vector<Oid> oids = list_partitions(table);
  std::erase_if(oids, [](Oid oid) {
    return call_postgres([&] { return get_rel_relkind(oid); }) == RELKIND_PARTITIONED_TABLE;
  });
  return oids;
}

std::vector<Oid> list_locked_leaves(Relation table) {
  if (!is_partitioned_table(table)) return {table->rd_id};
  const PartitionDescData& partitions =
      *call_postgres([&] { return RelationGetPartitionDesc(table, false); });
  std::vector<Oid> leaf_oids;
  for (const Oid oid : std::span(partitions.oids, partitions.nparts)) {
    if (!CheckRelationOidLockedByMe(oid, AccessShareLock, true)) continue;
    std::ranges::copy(list_locked_leaves(OpenRelation(oid, NoLock).get()),
                      std::back_inserter(leaf_oids));
  }
  return leaf_oids;
}

ColumnNumber map_column(Oid source_oid, ColumnNumber column, Oid target_oid) {
  return call_postgres(
      [&] { return get_attnum(target_oid, get_attname(source_oid, column, false)); });
}

std::shared_ptr<const TableDescriptor> describe_written_table(Relation relation) {
  if (!is_partitioned_table(relation)) return describe_table(relation);
  auto table = std::make_shared<TableDescriptor>(*describe_table(relation));
  const std::vector<Oid> leaf_oids = list_leaf_partitions(relation);
  if (leaf_oids.empty()) return table;
  ColumnNumber last_column = 0;
  for (const ColumnSchema& column : table->schema.columns) {
    last_column =
        std::max(last_column, map_column(table->relation_oid, column.column_number, leaf_oids[0]));
  }
  PlacementLabels labels = read_placement_labels(leaf_oids[0], last_column);
  for (ColumnNumber& column : labels.distribution_columns) {
    column = map_column(leaf_oids[0], column, table->relation_oid);
  }
  table->placement = choose_placement(labels.is_replicated, labels.distribution_columns);
  table->schema.distribution_columns = table->distribution_columns = labels.distribution_columns;
  return table;
}

bool has_same_placement(const TableDescriptor& table, const TableDescriptor& partition) {
  return table.placement == partition.placement &&
         std::ranges::equal(table.distribution_columns, partition.distribution_columns, {},
                            [&](ColumnNumber column) {
                              return map_column(table.relation_oid, column, partition.relation_oid);
                            });
}

bool has_same_columns(Relation table, Oid partition_oid) {
  return call_postgres([&] {
    int column_count = 0;
    for (int index = 0; index < RelationGetNumberOfAttributes(table); ++index) {
      const Form_pg_attribute column = TupleDescAttr(table->rd_att, index);
      if (column->attisdropped) continue;
      const AttrNumber number = get_attnum(partition_oid, NameStr(column->attname));
      if (number == InvalidAttrNumber) return false;
      Oid type_oid = InvalidOid;
      int32 modifier = -1;
      Oid collation_oid = InvalidOid;
      get_atttypetypmodcoll(partition_oid, number, &type_oid, &modifier, &collation_oid);
      if (type_oid != column->atttypid || modifier != column->atttypmod ||
          collation_oid != column->attcollation)
        return false;
      ++column_count;
    }
    for (AttrNumber number = 1; get_attname(partition_oid, number, true) != nullptr; ++number) {
      // A dropped column has no type.
      if (OidIsValid(get_atttype(partition_oid, number))) --column_count;
    }
    return column_count == 0;
  });
}

bool has_pending_detachment(Relation table) {
  return call_postgres([&] { return RelationGetPartitionDesc(table, true)->detached_exist; });
}

bool has_same_generated_columns(Relation table, Relation partition) {
  for (AttrNumber number = 1; number <= RelationGetNumberOfAttributes(table); ++number) {
    if (TupleDescAttr(table->rd_att, number - 1)->attgenerated == '\0') continue;
    const ColumnNumber partition_column = map_column(table->rd_id, number, partition->rd_id);
    const bool is_same = call_postgres([&] {
      List* expressions = lappend(NIL, build_column_default(partition, partition_column));
      return equal(linitial(map_partition_varattnos(expressions, 1, table, partition)),
                   build_column_default(table, number));
    });
    if (!is_same) return false;
  }
  return true;
}

}  // namespace mpp
