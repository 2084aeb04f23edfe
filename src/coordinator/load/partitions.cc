#include "coordinator/load/partitions.h"

#include "host/host_objects.h"

extern "C" {
#include "access/attmap.h"
#include "catalog/pg_inherits.h"
#include "utils/lsyscache.h"
}

namespace mpp {

std::vector<Oid> list_stored_relations(Relation relation) {
  const Oid table_oid = RelationGetRelid(relation);
  if (relation->rd_rel->relkind != RELKIND_PARTITIONED_TABLE) return {table_oid};
  List* member_oids =
      call_host([&] { return find_all_inheritors(table_oid, RowExclusiveLock, nullptr); });
  std::vector<Oid> leaf_oids;
  foreach_oid(member_oid, member_oids) {
    if (call_host([&] { return get_rel_relkind(member_oid); }) != RELKIND_PARTITIONED_TABLE) {
      leaf_oids.push_back(member_oid);
    }
  }
  return leaf_oids;
}

bool is_interchangeable_partition(Relation table, Relation partition) {
  return is_distributed_table(partition) && call_host([&] {
           return build_attrmap_by_name_if_req(RelationGetDescr(table), RelationGetDescr(partition),
                                               false) == nullptr;
         });
}

std::shared_ptr<const TableDescriptor> describe_stored_relation(Relation relation) {
  if (is_distributed_table(relation)) return describe_table(relation);
  return describe_table(OpenRelation(list_stored_relations(relation).at(0), NoLock).get());
}

}  // namespace mpp
