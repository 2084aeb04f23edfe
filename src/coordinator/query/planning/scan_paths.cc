#include "coordinator/query/planning/scan_paths.h"

#include <absl/cleanup/cleanup.h>

#include "coordinator/analysis/setting_changes.h"
#include "coordinator/catalog/table_descriptor.h"
#include "coordinator/query/binder/bound_query.h"
#include "coordinator/query/binder/partition_pruning.h"
#include "coordinator/query/planning/distributed_subplan.h"
#include "coordinator/query/planning/repeated_functions.h"
#include "coordinator/query/planning/scan_reduction.h"
#include "coordinator/query/planning/subplan_pushdown.h"
#include "coordinator/query/scan_plan.h"
#include "coordinator/query/streamed_expressions.h"
#include "postgres/postgres_objects.h"

extern "C" {
#include "access/sysattr.h"
#include "optimizer/cost.h"
#include "optimizer/optimizer.h"
#include "optimizer/pathnode.h"
#include "optimizer/planner.h"
#include "optimizer/restrictinfo.h"
#include "parser/parsetree.h"
#include "utils/fmgroids.h"
#include "utils/lsyscache.h"
}

namespace mpp {
namespace {

// A round trip to the data nodes takes about as long as reading this many cached heap pages.
constexpr Cost kDispatchCost = 100;
// Up to this size, filtering a cached copy of a table is faster than a round trip per outer row.
constexpr double kMaxCachedRowCount = 5000;

// Set while plan_without_speculation() runs.
bool are_failing_filters_local = false;
// Set while plan_with_sorted_scans() runs.
bool are_scans_sorted = false;

bool has_outer_parameter(PlannerInfo* root, Node* clause) {
  return root->query_level > 1 && call_cpp([&] {
           return has_descendant(clause, [](Node* node, Index) {
             return IsA(node, Param) && as<Param>(node)->paramkind == PARAM_EXEC;
           });
         });
}

bool can_push_down(PlannerInfo* root, RelOptInfo* relation, RestrictInfo* restriction,
                   Index min_local_security_level, bool is_error_allowed) {
  Node* clause = as_node(restriction->clause);
  if ((restriction->security_level > min_local_security_level && !restriction->leakproof) ||
      (relation->tuples <= kMaxCachedRowCount && has_outer_parameter(root, clause))) {
    return false;
  }
  const Oid relation_oid = planner_rt_fetch(relation->relid, root)->relid;
  return call_cpp([&] { return can_filter_on_nodes(relation_oid, clause, is_error_allowed); });
}

// Returns the columns that `expressions` read, with SelfItemPointerAttributeNumber for ctid.
List* collect_attribute_numbers(List* expressions, Index index, Oid relation_oid) {
  Bitmapset* members = nullptr;
  pull_varattnos(as_node(expressions), index, &members);
  const auto is_read = [&](int number) {
    return bms_is_member(number - FirstLowInvalidHeapAttributeNumber, members);
  };
  List* numbers = NIL;
  if (is_read(SelfItemPointerAttributeNumber)) {
    numbers = lappend_int(numbers, SelfItemPointerAttributeNumber);
  }
  Relation table = table_open(relation_oid, NoLock);
  for (int number = 1; number <= RelationGetNumberOfAttributes(table); ++number) {
    const Form_pg_attribute attribute = TupleDescAttr(table->rd_att, number - 1);
    if (!attribute->attisdropped && attribute->attgenerated != ATTRIBUTE_GENERATED_VIRTUAL &&
        (is_read(number) || is_read(InvalidAttrNumber))) {
      numbers = lappend_int(numbers, number);
    }
  }
  table_close(table, NoLock);
  return numbers;
}

// Within each security level, puts the filters that cannot fail first. They may guard the others,
// as they would in an index scan of a heap table.
List* sort_restrictions(List* restrictions, Oid relation_oid, Relids relids) {
  List* sorted = NIL;
  int position = 0;
  foreach_node(RestrictInfo, restriction, restrictions) {
    if (sorted != NIL &&
        llast_node(RestrictInfo, sorted)->security_level != restriction->security_level) {
      position = list_length(sorted);
    }
    const bool cannot_fail =
        list_length(restrictions) > 1 && bms_is_subset(restriction->clause_relids, relids) &&
        call_cpp(
            [&] { return can_filter_on_nodes(relation_oid, as_node(restriction->clause), false); });
    sorted = list_insert_nth(sorted, cannot_fail ? position++ : list_length(sorted), restriction);
  }
  return sorted;
}

// Returns whether `root` plans the subquery of EXISTS, ANY or ALL, and no level selects rows by
// their position. Among subqueries without a limit, only those are planned for a fraction of their
// rows.
bool is_order_unused(const PlannerInfo* root) {
  for (const PlannerInfo* level = root; level != nullptr; level = level->parent_root) {
    const Query& query = *level->parse;
    if (query.limitCount != nullptr || query.limitOffset != nullptr || query.hasDistinctOn ||
        query.hasWindowFuncs) {
      return false;
    }
  }
  return root->parent_root != nullptr && root->tuple_fraction > 0 && !root->parse->hasAggs;
}

// `restrictions` are in the order of their security levels.
Plan* plan_table_scan(PlannerInfo* root, RelOptInfo* relation, CustomPath* path, List* targets,
                      List* restrictions, List* /*child_plans*/) {
  CustomScan* scan = makeNode(CustomScan);
  scan->methods = &kTableScanMethods;
  scan->flags = path->flags;
  scan->scan.scanrelid = relation->relid;
  scan->scan.plan.targetlist = targets;
  const RangeTblEntry* entry = planner_rt_fetch(relation->relid, root);
  restrictions = sort_restrictions(restrictions, entry->relid, relation->relids);
  const List* changed_settings = as<List>(lsecond(path->custom_private));
  // A filter must not run on the nodes before a filter of a lower level that runs here.
  Index min_local_security_level = UINT_MAX;
  foreach_node(RestrictInfo, restriction, restrictions) {
    if (restriction->pseudoconstant) continue;
    // An earlier filter that runs here may be the guard of this one.
    // The nodes apply their filters in any order, so an error there could reveal a row that a
    // policy of a lower level hides.
    const bool is_error_allowed = scan->scan.plan.qual == NIL && !are_failing_filters_local &&
                                  restriction_is_securely_promotable(restriction, relation);
    const bool reads_changed_setting =
        reads_any_setting(restriction->clause, changed_settings) &&
        !(root->query_level == 1 && is_index_condition(as_node(restriction->clause), entry->relid));
    if (!reads_changed_setting && bms_is_subset(restriction->clause_relids, relation->relids) &&
        can_push_down(root, relation, restriction, min_local_security_level, is_error_allowed)) {
      scan->custom_exprs = lappend(scan->custom_exprs, restriction->clause);
    } else {
      scan->scan.plan.qual = lappend(scan->scan.plan.qual, restriction->clause);
      min_local_security_level = Min(min_local_security_level, restriction->security_level);
    }
  }
  // PostgreSQL may still replace the target list by any expressions over the relation's columns.
  List* expressions = list_concat_copy(relation->reltarget->exprs, scan->scan.plan.qual);
  List* attribute_numbers = collect_attribute_numbers(expressions, relation->relid, entry->relid);
  scan->custom_private = make_list({linitial(path->custom_private), attribute_numbers,
                                    make_reduction_fields(*entry, attribute_numbers),
                                    makeBoolean(is_order_unused(root)),
                                    makeBoolean(reads_any_setting(root->parse, changed_settings)),
                                    makeBoolean(are_scans_sorted)});
  return &scan->scan.plan;
}

Plan* plan_query_scan(PlannerInfo* root, RelOptInfo* relation, CustomPath* path, List* targets,
                      List* restrictions, List* /*child_plans*/) {
  CustomScan* scan = makeNode(CustomScan);
  scan->methods = &kQueryScanMethods;
  scan->flags = path->flags;
  scan->custom_private = push_down_into_subplan(root, as<List>(linitial(path->custom_private)),
                                                as<List>(lsecond(path->custom_private)));
  scan->custom_scan_tlist = make_placeholder_targets(*planner_rt_fetch(relation->relid, root),
                                                     static_cast<int>(relation->relid));
  scan->scan.plan.targetlist = targets;
  scan->scan.plan.qual = extract_actual_clauses(restrictions, false);
  return &scan->scan.plan;
}

constexpr CustomPathMethods kTablePathMethods{"MppTableScan", plan_table_scan, nullptr};
constexpr CustomPathMethods kQueryPathMethods{"MppQuery", plan_query_scan, nullptr};

// TABLESAMPLE and WHERE CURRENT OF need PostgreSQL's own scans, over the access method.
bool is_plain_table_scan(const RelOptInfo& relation, const RangeTblEntry& entry) {
  if (entry.rtekind != RTE_RELATION || entry.inh || entry.tablesample != nullptr ||
      entry.relid < FirstNormalObjectId) {
    return false;
  }
  foreach_node(RestrictInfo, restriction, relation.baserestrictinfo) {
    if (IsA(restriction->clause, CurrentOfExpr)) return false;
  }
  return call_cpp([&] { return is_distributed_table(OpenRelation(entry.relid).get()); });
}

}  // namespace

void set_engine_path(PlannerInfo* root, RelOptInfo* relation, RangeTblEntry* entry,
                     const char* fallback_reason, List* changed_settings) {
  if (entry->tablesample != nullptr && entry->tablesample->tsmhandler == F_SYSTEM &&
      call_cpp([&] { return is_distributed_table(OpenRelation(entry->relid).get()); })) {
    // A distributed table has no blocks, so each row is sampled by itself.
    entry->tablesample = copy_node(entry->tablesample);
    entry->tablesample->tsmhandler = F_BERNOULLI;
  }
  List* subplan_fields = get_placeholder_fields(*entry);
  if (IS_DUMMY_REL(relation) ||
      (subplan_fields == NIL && !is_plain_table_scan(*relation, *entry))) {
    return;
  }
  CustomPath* path = makeNode(CustomPath);
  path->flags = CUSTOMPATH_SUPPORT_PROJECTION;
  path->methods = subplan_fields != NIL ? &kQueryPathMethods : &kTablePathMethods;
  path->custom_private = make_list(
      {subplan_fields != NIL ? as_node(subplan_fields)
                             : as_node(makeString(pstrdup(fallback_reason ? fallback_reason : ""))),
       changed_settings});
  path->path.pathtype = T_CustomScan;
  path->path.parent = relation;
  path->path.pathtarget = relation->reltarget;
  path->path.param_info = get_baserel_parampathinfo(root, relation, relation->lateral_relids);
  path->path.rows = relation->rows;
  path->path.startup_cost = kDispatchCost;
  path->path.total_cost =
      kDispatchCost + relation->rows * cpu_tuple_cost + relation->tuples * cpu_operator_cost / 10;
  relation->pathlist = relation->partial_pathlist = NIL;
  relation->consider_parallel = false;
  add_path(relation, &path->path);
}

PlannedStmt* plan_with_sorted_scans(absl::FunctionRef<PlannedStmt*()> plan) {
  const absl::Cleanup restore_flag = [previous = std::exchange(are_scans_sorted, true)] {
    are_scans_sorted = previous;
  };
  return plan();
}

PlannedStmt* plan_without_speculation(const Query* query, ParamListInfo parameters) {
  const absl::Cleanup restore_flag = [previous = std::exchange(are_failing_filters_local, true)] {
    are_failing_filters_local = previous;
  };
  return call_postgres([&] {
    Query* copy = copy_node(query);
    return plan_for_parameters(parameters, [&] {
      return plan_with_repeated_functions(
          copy, [&] { return standard_planner(copy, "", 0, parameters); });
    });
  });
}

}  // namespace mpp
