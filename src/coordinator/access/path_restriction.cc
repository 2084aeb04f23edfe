#include "coordinator/access/path_restriction.h"

#include <utility>

#include "coordinator/catalog/table_descriptor.h"

extern "C" {
#include "access/table.h"
#include "optimizer/pathnode.h"
#include "optimizer/paths.h"
#include "optimizer/plancat.h"
}

namespace mpp {
namespace {

get_relation_info_hook_type next_relation_info_hook;
set_rel_pathlist_hook_type next_path_list_hook;

bool is_distributed_relation(Oid relation_oid) {
  Relation relation = table_open(relation_oid, NoLock);
  const bool is_distributed = is_distributed_table(relation);
  table_close(relation, NoLock);
  return is_distributed;
}

// The indexes stay listed, because they still prove uniqueness.
void hide_index_scans(PlannerInfo* root, Oid relation_oid, bool has_children, RelOptInfo* table) {
  if (next_relation_info_hook != nullptr) {
    next_relation_info_hook(root, relation_oid, has_children, table);
  }
  if (!is_distributed_relation(relation_oid)) return;
  table->rel_parallel_workers = 0;
  for (int position = 0; position < list_length(table->indexlist); ++position) {
    auto* index = list_nth_node(IndexOptInfo, table->indexlist, position);
    index->amhasgettuple = index->amhasgetbitmap = false;
    index->sortopfamily = nullptr;
    index->hypothetical = true;
  }
}

bool is_current_of_scan(const Path* path) {
  if (!IsA(path, TidPath)) return false;
  const List* conditions = reinterpret_cast<const TidPath*>(path)->tidquals;
  return IsA(linitial_node(RestrictInfo, conditions)->clause, CurrentOfExpr);
}

void restrict_paths(PlannerInfo* root, RelOptInfo* table, Index table_index, RangeTblEntry* entry) {
  if (entry->rtekind == RTE_RELATION && !entry->inh && !IS_DUMMY_REL(table) &&
      is_distributed_relation(entry->relid)) {
    table->consider_parallel = false;
    table->partial_pathlist = NIL;
    auto* first_path = static_cast<Path*>(linitial(table->pathlist));
    first_path->parallel_safe = false;
    if (entry->tablesample == nullptr && !is_current_of_scan(first_path)) {
      table->pathlist = NIL;
      add_path(table, create_seqscan_path(root, table, table->lateral_relids, 0));
    }
  }
  if (next_path_list_hook != nullptr) next_path_list_hook(root, table, table_index, entry);
}

}  // namespace

void install_planner_hooks() {
  next_relation_info_hook = std::exchange(get_relation_info_hook, hide_index_scans);
  next_path_list_hook = std::exchange(set_rel_pathlist_hook, restrict_paths);
}

}  // namespace mpp
