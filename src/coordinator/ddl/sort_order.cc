#include "coordinator/ddl/sort_order.h"

#include <algorithm>
#include <set>

#include "coordinator/access/table_storage.h"
#include "coordinator/catalog/storage_file.h"
#include "postgres/datum_conversion.h"
#include "postgres/postgres_objects.h"

extern "C" {
#include "nodes/nodeFuncs.h"
#include "optimizer/optimizer.h"
#include "storage/lmgr.h"
}

namespace mpp {
namespace {

// May include tables of aborted transactions, which are no longer locked.
std::set<Oid> changed_table_oids;

}  // namespace

std::vector<ColumnNumber> list_query_order(const CreateTableAsStmt& statement) {
  std::vector<ColumnNumber> columns;
  const auto* query = castNode(Query, statement.query);
  foreach_node(SortGroupClause, key, query->sortClause) {
    const TargetEntry* entry =
        call_postgres([&] { return get_sortgroupclause_tle(key, query->targetList); });
    const Oid type_oid =
        call_postgres([&] { return exprType(reinterpret_cast<Node*>(entry->expr)); });
    if (entry->resjunk || get_engine_type(type_oid, -1).id == TypeId::kOpaque) break;
    if (std::ranges::count(columns, entry->resno) == 0) columns.push_back(entry->resno);
  }
  return columns;
}

void truncate_sort_order(Relation table, std::vector<ColumnNumber>& columns) {
  const auto get_attribute = [&](ColumnNumber column) {
    return TupleDescAttr(RelationGetDescr(table), column - 1);
  };
  const auto unsortable = std::ranges::find(columns, TypeId::kOpaque, [&](ColumnNumber column) {
    return get_engine_type(get_attribute(column)->atttypid, -1).id;
  });
  if (unsortable == columns.end()) return;
  call_postgres([&] {
    ereport(NOTICE,
            errmsg("mpp.order_by of table \"%s\" now ends before column \"%s\", whose new "
                   "type the data nodes cannot sort",
                   RelationGetRelationName(table), NameStr(get_attribute(*unsortable)->attname)));
  });
  columns.erase(unsortable, columns.end());
}

void change_sort_order(Relation table, const PlacementLabels& labels) {
  advance_order_version(table);
  write_placement_labels(table, labels);
  changed_table_oids.insert(RelationGetRelid(table));
}

void send_changed_sort_orders() {
  for (const Oid table_oid : std::exchange(changed_table_oids, {})) {
    if (CheckRelationOidLockedByMe(table_oid, AccessExclusiveLock, /*orstronger=*/false) &&
        may_be_distributed(table_oid, false)) {
      send_sort_order(*describe_table(OpenRelation(table_oid, NoLock).get()));
    }
  }
}

}  // namespace mpp
