#include "coordinator/access/prefetch/target_join_order.h"

#include <absl/cleanup/cleanup.h>

#include <optional>
#include <utility>

#include "coordinator/analysis/function_properties.h"
#include "coordinator/analysis/postgres_tree.h"
#include "coordinator/catalog/table_descriptor.h"
#include "postgres/postgres_objects.h"

extern "C" {
#include "optimizer/clauses.h"
#include "optimizer/cost.h"
#include "optimizer/inherit.h"
#include "optimizer/pathnode.h"
#include "optimizer/paths.h"
}

namespace mpp {
namespace {

// The executor compares that many pairs of rows in less than 0.1 s.
constexpr double kMaxNegligiblePairCount = 1e6;
constexpr double kMaxCostRatio = 10;

// add_paths_to_joinrel() calls the hook again.
bool is_adding_paths = false;

bool contains_target(const PlannerInfo& root, const RelOptInfo& relation) {
  return bms_is_member(root.parse->resultRelation, relation.relids);
}

bool has_target_order(const PlannerInfo& root, Path* path) {
  while (IsA(path, NestPath) || (IsA(path, HashPath) && as<HashPath>(path)->num_batches == 1))
    path = as<JoinPath>(path)->outerjoinpath;
  return IS_SIMPLE_REL(path->parent) && contains_target(root, *path->parent);
}

// Returns whether `join` tests pairs of rows for an equality that could be a merge or hash key.
bool has_equality_filter(JoinPath* join) {
  const List* hash_keys = IsA(join, HashPath) ? as<HashPath>(join)->path_hashclauses : NIL;
  foreach_node(RestrictInfo, condition, join->joinrestrictinfo) {
    if ((condition->mergeopfamilies != NIL || OidIsValid(condition->hashjoinoperator)) &&
        !list_member_ptr(hash_keys, condition)) {
      return true;
    }
  }
  return false;
}

Path* find_cheapest_path(List* paths) {
  return get_cheapest_path_for_pathkeys(paths, NIL, nullptr, TOTAL_COST, false);
}

// Returns whether `join` takes quadratic time on large inputs, which one of `alternatives` avoids.
bool has_avoidable_quadratic_cost(JoinPath* join, List* alternatives) {
  const Path* alternative = find_cheapest_path(alternatives);
  return alternative != nullptr && has_equality_filter(join) &&
         join->outerjoinpath->rows * join->innerjoinpath->rows > kMaxNegligiblePairCount &&
         join->path.total_cost > kMaxCostRatio * alternative->total_cost;
}

bool has_effect(void* tree) {
  return tree != nullptr && analyze_expression(tree).effect != Effect::kNone;
}

bool has_subplan_effect(const PlannerInfo& root) {
  foreach_ptr(PlannerInfo, subplan, root.glob->subroots) {
    if (subplan != nullptr && has_effect(subplan->parse)) return true;
  }
  return false;
}

// Returns the conditions that are evaluated within `relation`. C-style code.
List* list_conditions(PlannerInfo* root, const RelOptInfo& relation) {
  List* conditions = NIL;
  for (int index = bms_next_member(relation.relids, -1); index >= 0;
       index = bms_next_member(relation.relids, index)) {
    const RelOptInfo* table = find_base_rel_ignore_join(root, index);
    if (table == nullptr) continue;
    List* candidates = list_concat_copy(table->baserestrictinfo, table->joininfo);
    foreach_node(RestrictInfo, condition, candidates) {
      if (bms_is_subset(condition->required_relids, relation.relids))
        conditions = lappend(conditions, condition->clause);
    }
  }
  return conditions;
}

// Returns whether the statement may rely on when, or in which order, `source` is read.
bool is_source_order_observable(PlannerInfo* root, const RelOptInfo& source) {
  const auto is_sorted_query = [](Node* node, Index) {
    return IsA(node, Query) && as<Query>(node)->sortClause != NIL;
  };
  for (List* inputs : {root->parse->rtable, root->parse->cteList}) {
    if (inputs != NIL && (has_effect(inputs) || has_descendant(inputs, is_sorted_query)))
      return true;
  }
  // The WITH queries of an enclosing statement are not among those.
  foreach_node(RangeTblEntry, entry, root->parse->rtable) {
    if (entry->rtekind == RTE_CTE && entry->ctelevelsup > 0) return true;
  }
  List* conditions = call_postgres([&] { return list_conditions(root, source); });
  return has_effect(conditions) ||
         (call_postgres([&] { return contain_subplans(as_node(conditions)); }) &&
          has_subplan_effect(*root));
}

// The scans of such a statement are in key order, and its source may order a chain of keys.
bool is_key_assigned(PlannerInfo* root, Oid table_oid) {
  if (root->parse->commandType != CMD_UPDATE) return false;
  const OpenRelation table(table_oid, NoLock);
  return call_postgres([&] {
    return bms_overlap(
        RelationGetIndexAttrBitmap(table.get(), INDEX_ATTR_BITMAP_KEY),
        get_rel_all_updated_cols(root, find_base_rel(root, root->parse->resultRelation)));
  });
}

bool needs_target_order(PlannerInfo* root, const RelOptInfo& source) {
  const RangeTblEntry& target = *root->simple_rte_array[root->parse->resultRelation];
  return (has_effect(root->parse->jointree) || has_subplan_effect(*root)) &&
         may_be_distributed(target.relid, target.inh) && !is_key_assigned(root, target.relid) &&
         !is_source_order_observable(root, source);
}

// Returns the type of the same join with exchanged inputs, if the target can be its inner input.
std::optional<JoinType> commute_join_type(JoinType type) {
  switch (type) {
    case JOIN_INNER:
      return JOIN_INNER;
    case JOIN_RIGHT:
      return JOIN_LEFT;
    case JOIN_RIGHT_SEMI:
      return JOIN_SEMI;
    case JOIN_RIGHT_ANTI:
      return JOIN_ANTI;
    case JOIN_UNIQUE_OUTER:
      return JOIN_UNIQUE_INNER;
    default:
      return std::nullopt;
  }
}

}  // namespace

void keep_target_order(PlannerInfo* root, RelOptInfo* join, RelOptInfo* outer, RelOptInfo* inner,
                       JoinType type, JoinPathExtraData* extra) {
  const CmdType command = root->parse->commandType;
  if (is_adding_paths || (command != CMD_UPDATE && command != CMD_DELETE) ||
      !contains_target(*root, *join)) {
    return;
  }
  if (contains_target(*root, *inner)) {
    const std::optional<JoinType> commuted_type = commute_join_type(type);
    if (!commuted_type) return;
    type = *commuted_type;
    std::swap(outer, inner);
  }
  if (!call_cpp([&] { return needs_target_order(root, *inner); })) return;

  // add_path() has discarded the ordered paths that cost more than another, so they are made again.
  List* old_paths = std::exchange(join->pathlist, NIL);
  call_cpp([&] {
    is_adding_paths = true;
    const absl::Cleanup restore_state = [was_enabled = std::exchange(enable_mergejoin, false)] {
      enable_mergejoin = was_enabled;
      is_adding_paths = false;
    };
    call_postgres([&] {
      add_paths_to_joinrel(root, join, outer, inner, type, extra->sjinfo, extra->restrictlist);
    });
  });
  List* new_paths = std::exchange(join->pathlist, old_paths);
  Path* cheapest = find_cheapest_path(new_paths);
  if (cheapest == nullptr || !has_target_order(*root, cheapest) ||
      has_avoidable_quadratic_cost(as<JoinPath>(cheapest), old_paths)) {
    return;
  }
  // As in try_partitionwise_join(), this rules out joins of single partitions, whose paths would
  // replace these.
  join->nparts = 0;
  List* paths = list_concat(new_paths, std::exchange(join->pathlist, NIL));
  foreach_ptr(Path, path, paths) {
    if (has_target_order(*root, path)) add_path(join, path);
  }
}

}  // namespace mpp
