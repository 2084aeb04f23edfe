#include "coordinator/query/planning/scan_reduction.h"

#include "coordinator/catalog/table_descriptor.h"
#include "coordinator/cluster/session/transaction.h"
#include "coordinator/query/binder/arbitrary_results.h"
#include "coordinator/query/binder/table_statistics.h"
#include "coordinator/query/scan_plan.h"
#include "postgres/postgres_objects.h"

extern "C" {
#include "access/sysattr.h"
#include "catalog/pg_type.h"
#include "utils/lsyscache.h"
#include "utils/typcache.h"
}

namespace mpp {
namespace {

// Fetching a smaller table costs less than running the join once more.
constexpr double kMinRowCount = 5000;

// The rows of a replicated table have a different locator on each node.
bool is_reducible(const RangeTblEntry& entry) {
  // The placement in a past snapshot may be another one.
  return entry.rtekind == RTE_RELATION && !is_reading_past() && call_cpp([&] {
           const OpenRelation table(entry.relid);
           return is_distributed_table(table.get()) && !table->rd_rel->relhassubclass &&
                  describe_table(table.get())->placement != Placement::kReplicated &&
                  estimate_table_rows(table.get()) >= kMinRowCount;
         });
}

bool has_join(const FromExpr& join_tree) {
  return list_length(join_tree.fromlist) > 1 ||
         (join_tree.fromlist != NIL && !IsA(linitial(join_tree.fromlist), RangeTblRef));
}

// Appends the range table indexes below `item`, except those on the nullable side of an outer join:
// removing a row there could add a row to the result.
List* append_reducible_indexes(List* indexes, Node* item) {
  check_stack_depth();
  if (IsA(item, RangeTblRef)) return lappend_int(indexes, as<RangeTblRef>(item)->rtindex);
  if (IsA(item, FromExpr)) {
    foreach_ptr(Node, child, as<FromExpr>(item)->fromlist) {
      indexes = append_reducible_indexes(indexes, child);
    }
    return indexes;
  }
  const auto* join = as<JoinExpr>(item);
  if (join->jointype == JOIN_INNER || join->jointype == JOIN_LEFT) {
    indexes = append_reducible_indexes(indexes, join->larg);
  }
  if (join->jointype == JOIN_INNER || join->jointype == JOIN_RIGHT) {
    indexes = append_reducible_indexes(indexes, join->rarg);
  }
  return indexes;
}

bool has_merge_action(const Query& statement, MergeMatchKind kind) {
  foreach_node(MergeAction, action, statement.mergeActionList) {
    if (action->matchKind == kind && action->commandType != CMD_NOTHING) return true;
  }
  return false;
}

// Returns the inner join of a MERGE's source and target. Sets `indexes` to the entries whose rows
// no action needs unless they have a match.
FromExpr* make_merge_join(const Query& statement, List*& indexes) {
  if (!has_merge_action(statement, MERGE_WHEN_NOT_MATCHED_BY_TARGET)) {
    indexes = append_reducible_indexes(indexes, as_node(statement.jointree));
  }
  if (!has_merge_action(statement, MERGE_WHEN_NOT_MATCHED_BY_SOURCE)) {
    indexes = lappend_int(indexes, statement.mergeTargetRelation);
  }
  Node* target = make_table_reference(statement.mergeTargetRelation);
  return makeFromExpr(lappend(list_copy(statement.jointree->fromlist), target),
                      make_and_qual(statement.jointree->quals, statement.mergeJoinCondition));
}

// Returns SELECT DISTINCT ON (locator) of entry `index` over `join_tree`.
Query* make_reduction_query(const Query& statement, FromExpr* join_tree, int index) {
  Query* query = makeNode(Query);
  query->commandType = CMD_SELECT;
  query->hasSubLinks = statement.hasSubLinks;
  query->hasModifyingCTE = statement.hasModifyingCTE;
  query->hasRecursive = statement.hasRecursive;
  query->cteList = statement.cteList;
  query->rtable = statement.rtable;
  query->rteperminfos = statement.rteperminfos;
  query->jointree = join_tree;
  query = copy_node(query);
  if (has_arbitrary_result(query)) return nullptr;
  foreach_node(RangeTblEntry, entry, query->rtable) {
    if (entry->rtekind == RTE_RELATION) entry->values_lists = NIL;
  }
  Node* locator = make_locator(index);
  TargetEntry* target = makeTargetEntry(as<Expr>(locator), 1, nullptr, true);
  target->ressortgroupref = 1;
  query->targetList = lappend(NIL, target);
  if (has_join(*join_tree)) {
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
  FromExpr* join_tree = statement->jointree;
  List* indexes = NIL;
  if (statement->commandType == CMD_MERGE) {
    join_tree = make_merge_join(*statement, indexes);
  } else if ((statement->commandType == CMD_UPDATE || statement->commandType == CMD_DELETE ||
              statement->rowMarks != NIL) &&
             (has_join(*join_tree) || call_cpp([&] { return has_sublink(join_tree); }))) {
    indexes = append_reducible_indexes(NIL, as_node(join_tree));
  }
  List* subplans = NIL;
  foreach_int(index, indexes) {
    auto* entry = list_nth_node(RangeTblEntry, statement->rtable, index - 1);
    if (!is_reducible(*entry)) continue;
    const char* reason = nullptr;
    Query* query = make_reduction_query(*statement, join_tree, index);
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
