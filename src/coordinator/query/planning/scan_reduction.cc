#include "coordinator/query/planning/scan_reduction.h"

#include "coordinator/query/scan_plan.h"
#include "coordinator/query/table_statistics.h"
#include "coordinator/table/table_descriptor.h"
#include "host/host_objects.h"

extern "C" {
#include "access/sysattr.h"
#include "catalog/pg_type.h"
#include "optimizer/optimizer.h"
#include "utils/lsyscache.h"
#include "utils/typcache.h"
}

namespace mpp {
namespace {

// Fetching a smaller table costs less than running the join once more.
constexpr double kMinRowCount = 5000;

// The rows of a replicated table have a different locator on each node.
bool is_reducible(const RangeTblEntry& entry) {
  return entry.rtekind == RTE_RELATION && call_cpp([&] {
           const OpenRelation table(entry.relid);
           return is_distributed_table(table.get()) && !table->rd_rel->relhassubclass &&
                  describe_table(table.get())->placement != Placement::kReplicated &&
                  estimate_table_rows(table.get()) >= kMinRowCount;
         });
}

// Returns whether the engine and the host could select different rows.
bool has_arbitrary_result(Query* query) {
  return contain_volatile_functions(as_node(query)) || call_cpp([&] {
           return has_descendant(query, [](Node* node, Index) {
             if (IsA(node, Aggref)) {
               const Oid type_oid = as<Aggref>(node)->aggtype;
               const std::string_view name =
                   call_host([&] { return get_func_name(as<Aggref>(node)->aggfnoid); });
               return type_oid == FLOAT4OID || type_oid == FLOAT8OID ||
                      (name != "count" && name != "sum" && name != "avg" && name != "min" &&
                       name != "max");
             }
             const auto* part = as<Query>(node);
             return IsA(node, TableSampleClause) ||
                    (IsA(node, Query) &&
                     (part->limitCount != nullptr || part->limitOffset != nullptr ||
                      part->hasDistinctOn || part->hasWindowFuncs));
           });
         });
}

// Returns SELECT DISTINCT ON (locator) of entry `index` over the FROM and WHERE of `statement`.
Query* make_reduction_query(const Query& statement, int index) {
  Query* query = makeNode(Query);
  query->commandType = CMD_SELECT;
  query->hasSubLinks = statement.hasSubLinks;
  query->hasModifyingCTE = statement.hasModifyingCTE;
  query->hasRecursive = statement.hasRecursive;
  query->cteList = statement.cteList;
  query->rtable = statement.rtable;
  query->rteperminfos = statement.rteperminfos;
  query->jointree = statement.jointree;
  query = copy_node(query);
  if (has_arbitrary_result(query)) return nullptr;
  foreach_node(RangeTblEntry, entry, query->rtable) {
    if (entry->rtekind == RTE_RELATION) entry->values_lists = NIL;
  }
  Var* locator = makeVar(index, SelfItemPointerAttributeNumber, INT8OID, -1, InvalidOid, 0);
  TargetEntry* target = makeTargetEntry(as<Expr>(locator), 1, nullptr, true);
  target->ressortgroupref = 1;
  query->targetList = lappend(NIL, target);
  if (list_length(query->jointree->fromlist) > 1) {
    SortGroupClause* key = makeNode(SortGroupClause);
    key->tleSortGroupRef = 1;
    key->eqop = lookup_type_cache(INT8OID, TYPECACHE_EQ_OPR)->eq_opr;
    query->distinctClause = lappend(NIL, key);
    query->hasDistinctOn = true;
  }
  return query;
}

}  // namespace

List* add_scan_reductions(Query* statement) {
  if ((statement->commandType != CMD_UPDATE && statement->commandType != CMD_DELETE) ||
      (list_length(statement->jointree->fromlist) == 1 &&
       !call_cpp([&] { return has_sublink(statement->jointree); }))) {
    return NIL;
  }
  List* subplans = NIL;
  foreach_ptr(RangeTblRef, item, statement->jointree->fromlist) {
    if (!IsA(item, RangeTblRef)) continue;
    auto* entry = list_nth_node(RangeTblEntry, statement->rtable, item->rtindex - 1);
    if (!is_reducible(*entry)) continue;
    const char* reason = nullptr;
    Query* query = make_reduction_query(*statement, item->rtindex);
    DistributedSubplan* subplan = query != nullptr ? try_distribute(query, &reason) : nullptr;
    if (subplan == nullptr) break;
    // The entry of a table does not use this field.
    entry->values_lists = subplan->fields;
    subplans = lappend(subplans, subplan);
  }
  return subplans;
}

List* make_reduction_fields(const RangeTblEntry& entry, List* attribute_numbers) {
  List* fields = copy_node(entry.values_lists);
  if (fields == NIL) return NIL;
  auto* query = get_field<Query>(fields, kQueryField);
  const auto* locator = as<Var>(linitial_node(TargetEntry, query->targetList)->expr);
  foreach_int(number, attribute_numbers) {
    Var* column = copy_node(locator);
    column->varattno = static_cast<AttrNumber>(number);
    if (number > 0) {
      get_atttypetypmodcoll(entry.relid, column->varattno, &column->vartype, &column->vartypmod,
                            &column->varcollid);
    }
    query->targetList =
        lappend(query->targetList, makeTargetEntry(as<Expr>(column), 0, nullptr, false));
  }
  return fields;
}

}  // namespace mpp
