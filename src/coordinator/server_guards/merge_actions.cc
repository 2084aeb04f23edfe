#include "coordinator/server_guards/merge_actions.h"

#include "coordinator/analysis/postgres_tree.h"
#include "coordinator/server_guards/server_version.h"

extern "C" {
#include "parser/parsetree.h"
}

namespace mpp {
namespace {

bool has_action_without_source(const Query& query) {
  foreach_node(MergeAction, action, query.mergeActionList) {
    if (action->matchKind == MERGE_WHEN_NOT_MATCHED_BY_SOURCE) return true;
  }
  return false;
}

// The whole row is NULL only if the outer join has no source row, and not if all its columns are.
Node* make_source_test(const Query& merge) {
  Node* source = as_node(linitial(merge.jointree->fromlist));
  const int index =
      IsA(source, JoinExpr) ? as<JoinExpr>(source)->rtindex : as<RangeTblRef>(source)->rtindex;
  return make_null_test(as_node(makeWholeRowVar(rt_fetch(index, merge.rtable), index, 0, false)),
                        IS_NOT_NULL);
}

}  // namespace

void guard_merge_actions(Query* statement) {
  foreach_node(CommonTableExpr, cte, statement->cteList)
      guard_merge_actions(as<Query>(cte->ctequery));
  if (!has_action_without_source(*statement) || !is_server_before_18_7()) return;
  foreach_node(MergeAction, action, statement->mergeActionList) {
    if (action->matchKind == MERGE_WHEN_NOT_MATCHED_BY_TARGET)
      action->qual = make_and_qual(make_source_test(*statement), action->qual);
  }
}

}  // namespace mpp
