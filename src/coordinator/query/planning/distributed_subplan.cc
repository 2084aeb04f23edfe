#include "coordinator/query/planning/distributed_subplan.h"

#include <algorithm>

#include "coordinator/catalog/table_descriptor.h"
#include "coordinator/query/binder/bound_query.h"
#include "coordinator/query/binder/constant_folder.h"
#include "coordinator/query/binder/table_statistics.h"
#include "coordinator/query/evaluation_error.h"
#include "coordinator/query/scan_plan.h"
#include "postgres/inheritors.h"
#include "postgres/postgres_objects.h"
#include "postgres/subtransaction.h"

extern "C" {
#include "catalog/pg_type.h"
#include "optimizer/optimizer.h"
#include "optimizer/planmain.h"
#include "partitioning/partdesc.h"
#include "utils/lsyscache.h"
}

namespace mpp {
namespace {

// The PostgreSQL plans the rest of the statement with this estimate. Erring upward makes it prefer
// hash joins to nested loops.
constexpr double kGroupingReduction = 10;

bool is_distributed_entry(const RangeTblEntry& entry) {
  if (entry.rtekind != RTE_RELATION || entry.relid < FirstNormalObjectId) return false;
  const OpenRelation relation(entry.relid);
  if (is_distributed_table(relation.get())) return true;
  if (!entry.inh || !relation->rd_rel->relhassubclass) return false;
  // One partition usually decides.
  if (relation->rd_rel->relkind == RELKIND_PARTITIONED_TABLE) {
    const PartitionDescData& partitions =
        *call_postgres([&] { return RelationGetPartitionDesc(relation.get(), true); });
    if (partitions.nparts > 0 && partitions.is_leaf[0] &&
        may_be_distributed(partitions.oids[0], false)) {
      return true;
    }
  }
  // The query may not need to lock all members. If one becomes distributed meanwhile, it gets a
  // table scan.
  List* member_oids = call_postgres([&] { return list_inheritors(entry.relid); });
  foreach_oid(member_oid, member_oids) {
    if (may_be_distributed(member_oid, false) &&
        call_postgres([&] { return get_rel_relkind(member_oid); }) != RELKIND_PARTITIONED_TABLE) {
      return true;
    }
  }
  return false;
}

// The analysis folds constants that PostgreSQL's planner may not reach, such as an unused column of
// a subquery. That planner therefore decides whether their errors are raised.
bool try_analysis(absl::FunctionRef<void()> analyze, const char** reason) {
  const char* failure = nullptr;
  try {
    run_in_subtransaction([&] {
      // Only an error needs the rollback, which also discards caches of the running statements.
      try {
        analyze();
      } catch (const UnsupportedQuery& error) {
        failure = call_postgres([&] { return pstrdup(error.what()); });
      }
    });
  } catch (const Error& error) {
    if (!is_evaluation_error(error)) throw;
    failure = "an error in a constant expression";
  }
  if (*reason == nullptr && failure != nullptr && *failure != '\0') *reason = failure;
  return failure == nullptr;
}

// A source with a foreign table is read completely, whether or not the query needs it; see
// PostgresInputs. PostgreSQL's own plan might prune a foreign partition, or filter a subquery.
void check_foreign_source(const PlannedStmt& plan) {
  if (!reads_foreign_table(plan)) return;
  if (list_length(plan.rtable) > 1)
    throw UnsupportedQuery("a foreign table in a partitioned table or a subquery");
  if (plan.planTree->plan_rows > kMaxForeignRowCount)
    throw UnsupportedQuery("a large foreign table");
}

double estimate_row_count(const DistributedSubplan& subplan) {
  const Query& query = *subplan.query;
  if (query.hasAggs && query.groupClause == NIL) return 1;
  double row_count = 1;
  foreach_oid(relation_oid, get_field<List>(subplan.fields, kRelationOidsField)) {
    row_count = std::max(
        row_count, call_cpp([&] { return estimate_table_rows(OpenRelation(relation_oid).get()); }));
  }
  const bool is_grouped = query.groupClause != NIL || query.distinctClause != NIL;
  return clamp_row_est(is_grouped ? row_count / kGroupingReduction : row_count);
}

// The placeholder poses as a named tuplestore, which needs no catalog object and leaves the field
// values_lists free to carry the subplan.
RangeTblEntry* make_placeholder_entry(const DistributedSubplan& subplan) {
  RangeTblEntry* entry = makeNode(RangeTblEntry);
  entry->rtekind = RTE_NAMEDTUPLESTORE;
  entry->enrname = pstrdup("distributed");
  entry->eref = makeAlias(entry->enrname, NIL);
  entry->inFromCl = true;
  foreach_node(TargetEntry, target, subplan.query->targetList) {
    if (target->resjunk) continue;
    Node* expression = as_node(target->expr);
    entry->eref->colnames = lappend(
        entry->eref->colnames, makeString(pstrdup(target->resname ? target->resname : "?column?")));
    entry->coltypes = lappend_oid(entry->coltypes, exprType(expression));
    entry->coltypmods = lappend_int(entry->coltypmods, exprTypmod(expression));
    entry->colcollations = lappend_oid(entry->colcollations, exprCollation(expression));
  }
  return entry;
}

// As make_placeholder_targets(), with the names and origins that a client sees.
List* make_result_targets(const DistributedSubplan& subplan, const RangeTblEntry& entry,
                          int index) {
  List* targets = make_placeholder_targets(entry, index);
  int position = 0;
  foreach_node(TargetEntry, original, subplan.query->targetList) {
    if (original->resjunk) continue;
    auto* target = list_nth_node(TargetEntry, targets, position++);
    target->resname = original->resname;
    target->resorigtbl = original->resorigtbl;
    target->resorigcol = original->resorigcol;
  }
  return targets;
}

void add_relation_entry(PlannedStmt* statement, const RangeTblEntry& original,
                        RTEPermissionInfo* permission) {
  if (!OidIsValid(original.relid) || original.rtekind == RTE_NAMEDTUPLESTORE) return;
  RangeTblEntry* entry = makeNode(RangeTblEntry);
  entry->rtekind = original.rtekind;
  entry->eref = original.eref;
  entry->relid = original.relid;
  entry->relkind = original.relkind;
  entry->rellockmode = original.rellockmode;
  if (permission != nullptr) {
    statement->permInfos = lappend(statement->permInfos, permission);
    entry->perminfoindex = list_length(statement->permInfos);
  }
  statement->rtable = lappend(statement->rtable, entry);
  statement->unprunableRelids =
      bms_add_member(statement->unprunableRelids, list_length(statement->rtable));
}

bool add_query_relations(Node* node, void* statement) {
  if (node == nullptr) return false;
  if (!IsA(node, Query)) return expression_tree_walker_impl(node, add_query_relations, statement);
  auto* query = as<Query>(node);
  foreach_node(RangeTblEntry, entry, query->rtable) {
    const int index = static_cast<int>(entry->perminfoindex) - 1;
    add_relation_entry(
        as<PlannedStmt>(statement), *entry,
        index < 0 ? nullptr : list_nth_node(RTEPermissionInfo, query->rteperminfos, index));
  }
  return query_tree_walker_impl(query, add_query_relations, statement, QTW_IGNORE_JOINALIASES);
}

}  // namespace

bool reads_distributed_table(void* node) {
  return call_cpp([&] {
    return has_descendant(node, [](Node* descendant, Index) {
      return IsA(descendant, RangeTblEntry) && is_distributed_entry(*as<RangeTblEntry>(descendant));
    });
  });
}

bool can_distribute(Query* query, const char** reason) {
  return call_cpp([&] { return try_analysis([&] { analyze_query(query); }, reason); });
}

DistributedSubplan* try_distribute(Query* query, const char** reason) {
  return call_cpp([&]() -> DistributedSubplan* {
    ConstantFolder folder(nullptr);
    QueryAnalysis analysis;
    List* sources = NIL;
    const auto analyze = [&] {
      query = folder.inline_user_functions(query);
      analysis = analyze_query(query);
      // Planning a source by itself can fail, as for a FULL JOIN that its reader would reduce.
      for (const PostgresSource& source : analysis.postgres_sources) {
        PlannedStmt* plan = call_postgres([&] { return planner(source.query, "", 0, nullptr); });
        if (is_subquery_number(source.node_number) && reads_foreign_table(*plan)) continue;
        check_foreign_source(*plan);
        sources = call_postgres([&] {
          return lappend(sources, make_list({makeInteger(source.node_number),
                                             source.attribute_numbers, plan}));
        });
      }
    };
    if (!try_analysis(analyze, reason)) return nullptr;
    return call_postgres([&] {
      auto* subplan = palloc_object(DistributedSubplan);
      char* fallback_reason = pstrdup(*reason != nullptr ? *reason : "");
      *subplan = {query,
                  make_list({makeString(fallback_reason), query, analysis.relation_oids, sources,
                             makeBoolean(false), analysis.partition_lists, NIL}),
                  list_concat(analysis.invalidation_items, folder.get_invalidation_items())};
      return subplan;
    });
  });
}

List* make_placeholder_targets(const RangeTblEntry& entry, int index) {
  List* targets = NIL;
  for (int position = 0; position < list_length(entry.coltypes); ++position) {
    const auto number = static_cast<AttrNumber>(position + 1);
    Var* column = makeVar(index, number, list_nth_oid(entry.coltypes, position),
                          list_nth_int(entry.coltypmods, position),
                          list_nth_oid(entry.colcollations, position), 0);
    targets = lappend(targets, makeTargetEntry(as<Expr>(column), number, nullptr, false));
  }
  return targets;
}

Cost estimate_subplan_cost(const DistributedSubplan& subplan) {
  // Far above the planning cost that the plan cache charges for a table.
  constexpr Cost kCostPerTable = 100;
  int table_count = list_length(get_field<List>(subplan.fields, kRelationOidsField));
  foreach_ptr(List, source, get_field<List>(subplan.fields, kPostgresSourcesField)) {
    table_count += list_length(get_field<PlannedStmt>(source, kStatementField)->relationOids);
  }
  return kCostPerTable * table_count;
}

Plan* add_query_scan(PlannedStmt* statement, const DistributedSubplan& subplan) {
  RangeTblEntry* entry = make_placeholder_entry(subplan);
  statement->rtable = lappend(statement->rtable, entry);
  const int index = list_length(statement->rtable);
  CustomScan* scan = makeNode(CustomScan);
  scan->methods = &kQueryScanMethods;
  scan->custom_private = subplan.fields;
  scan->custom_scan_tlist = make_placeholder_targets(*entry, index);
  scan->custom_relids = bms_make_singleton(index);
  scan->scan.plan.targetlist = make_result_targets(subplan, *entry, INDEX_VAR);
  scan->scan.plan.total_cost = estimate_subplan_cost(subplan);
  add_subplan_dependencies(statement, subplan);
  return &scan->scan.plan;
}

PlannedStmt* make_distributed_statement(const DistributedSubplan& subplan, int cursor_options) {
  PlannedStmt* statement = makeNode(PlannedStmt);
  statement->commandType = CMD_SELECT;
  statement->queryId = subplan.query->queryId;
  statement->canSetTag = subplan.query->canSetTag;
  statement->utilityStmt = subplan.query->utilityStmt;
  statement->stmt_location = subplan.query->stmt_location;
  statement->stmt_len = subplan.query->stmt_len;
  statement->planTree = add_query_scan(statement, subplan);
  if ((cursor_options & CURSOR_OPT_SCROLL) != 0) {
    statement->planTree = materialize_finished_plan(statement->planTree);
    statement->planTree->targetlist =
        make_result_targets(subplan, *linitial_node(RangeTblEntry, statement->rtable), OUTER_VAR);
  }
  return statement;
}

Query* make_placeholder_query(const DistributedSubplan& subplan) {
  RangeTblEntry* entry = make_placeholder_entry(subplan);
  entry->values_lists = subplan.fields;
  entry->enrtuples = estimate_row_count(subplan);
  Query* query = make_single_entry_query(entry, nullptr, NIL);
  query->targetList = make_result_targets(subplan, *entry, 1);
  // OFFSET 0 keeps the Query a subquery, so that PostgreSQL supplies its whole-row values and its
  // rows for EvalPlanQual.
  query->limitOffset = make_zero_offset();
  return query;
}

void add_subplan_dependencies(PlannedStmt* statement, const DistributedSubplan& subplan) {
  add_query_relations(as_node(subplan.query), statement);
  // The plan cache locks the partitions and children before it checks that the plan is valid, and
  // before the statement takes its snapshot.
  foreach_oid(relation_oid, get_field<List>(subplan.fields, kRelationOidsField)) {
    add_relation_entry(statement,
                       {.eref = makeAlias(get_rel_name(relation_oid), NIL),
                        .rtekind = RTE_RELATION,
                        .relid = relation_oid,
                        .relkind = get_rel_relkind(relation_oid),
                        .rellockmode = AccessShareLock},
                       nullptr);
  }
  List* relation_oids = NIL;
  List* invalidation_items = NIL;
  bool has_row_security = false;
  extract_query_dependencies(as_node(subplan.query), &relation_oids, &invalidation_items,
                             &has_row_security);
  relation_oids = list_concat(relation_oids, get_field<List>(subplan.fields, kRelationOidsField));
  invalidation_items = list_concat(invalidation_items, subplan.invalidation_items);
  foreach_ptr(List, source, get_field<List>(subplan.fields, kPostgresSourcesField)) {
    const auto* source_statement = get_field<PlannedStmt>(source, kStatementField);
    foreach_node(RangeTblEntry, entry, source_statement->rtable) {
      add_relation_entry(statement, *entry, nullptr);
    }
    relation_oids = list_concat(relation_oids, source_statement->relationOids);
    invalidation_items = list_concat(invalidation_items, source_statement->invalItems);
    statement->dependsOnRole |= source_statement->dependsOnRole;
    statement->transientPlan |= source_statement->transientPlan;
  }
  statement->relationOids = list_concat(statement->relationOids, relation_oids);
  statement->invalItems = list_concat(statement->invalItems, invalidation_items);
}

}  // namespace mpp
