#include "coordinator/access/path_restriction.h"

#include "coordinator/catalog/table_descriptor.h"

extern "C" {
#include "access/table.h"
#include "optimizer/pathnode.h"
#include "optimizer/paths.h"
#include "optimizer/plancat.h"
}

namespace mpp {
namespace {

bool is_distributed_relation(Oid relation_oid) {
  Relation relation = table_open(relation_oid, NoLock);
  const bool is_distributed = is_distributed_table(relation);
  table_close(relation, NoLock);
  return is_distributed;
}

bool is_current_of_scan(const Path* path) {
  if (!IsA(path, TidPath)) return false;
  const List* conditions = reinterpret_cast<const TidPath*>(path)->tidquals;
  return IsA(linitial_node(RestrictInfo, conditions)->clause, CurrentOfExpr);
}

}  // namespace

// The indexes stay listed, because they still prove uniqueness.
void hide_index_scans(Oid relation_oid, RelOptInfo* table) {
  if (!is_distributed_relation(relation_oid)) return;
  table->rel_parallel_workers = 0;
  // The planner would build paths for each partition's indexes, and takes no proof from them.
  if (table->reloptkind == RELOPT_OTHER_MEMBER_REL) table->indexlist = NIL;
  for (int position = 0; position < list_length(table->indexlist); ++position) {
    auto* index = list_nth_node(IndexOptInfo, table->indexlist, position);
    index->amhasgettuple = index->amhasgetbitmap = false;
    index->sortopfamily = nullptr;
    index->hypothetical = true;
  }
}

void restrict_paths(PlannerInfo* root, RelOptInfo* table, RangeTblEntry* entry) {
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
}

}  // namespace mpp
