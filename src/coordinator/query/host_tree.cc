#include "coordinator/query/host_tree.h"

#include <exception>

namespace mpp {
namespace {

template <typename Result>
struct Callback {
  absl::FunctionRef<Result(Node*)> function;
  std::exception_ptr exception;

  static Result invoke(Node* node, void* context) {
    auto* callback = static_cast<Callback*>(context);
    if (node == nullptr || callback->exception) return {};
    try {
      return callback->function(node);
    } catch (...) {
      callback->exception = std::current_exception();
      return {};
    }
  }
};

bool has_descendant_at(Node* node, Index depth,
                       absl::FunctionRef<bool(Node*, Index depth)> predicate) {
  if (predicate(node, depth)) return true;
  if (IsA(node, Var) || IsA(node, Const)) return false;
  const Index child_depth = depth + (IsA(node, Query) ? 1 : 0);
  return has_child(node,
                   [&](Node* child) { return has_descendant_at(child, child_depth, predicate); });
}

}  // namespace

bool has_child(Node* node, absl::FunctionRef<bool(Node*)> predicate) {
  Callback<bool> callback{predicate};
  const auto walker = Callback<bool>::invoke;
  const bool is_found = call_host([&] {
    if (IsA(node, RangeTblEntry)) {
      return range_table_entry_walker_impl(as<RangeTblEntry>(node), walker, &callback,
                                           QTW_IGNORE_JOINALIASES);
    }
    if (!IsA(node, Query)) return expression_tree_walker_impl(node, walker, &callback);
    return query_tree_walker_impl(as<Query>(node), walker, &callback, QTW_IGNORE_RANGE_TABLE) ||
           walker(as_node(as<Query>(node)->rtable), &callback);
  });
  if (callback.exception) std::rethrow_exception(callback.exception);
  return is_found;
}

bool has_descendant(void* node, absl::FunctionRef<bool(Node*, Index depth)> predicate) {
  return node != nullptr && has_descendant_at(as_node(node), 0, predicate);
}

void visit_descendants(void* node, absl::FunctionRef<void(Node*, Index depth)> visit) {
  has_descendant(node, [&](Node* descendant, Index depth) {
    visit(descendant, depth);
    return false;
  });
}

Node* transform_children(Node* node, absl::FunctionRef<Node*(Node*)> transform) {
  Callback<Node*> callback{transform};
  Node* result = call_host(
      [&] { return expression_tree_mutator_impl(node, Callback<Node*>::invoke, &callback); });
  if (callback.exception) std::rethrow_exception(callback.exception);
  return result;
}

bool has_outer_reference(void* node) {
  return has_descendant(node, [](Node* descendant, Index depth) {
    switch (nodeTag(descendant)) {
      case T_Var:
        return as<Var>(descendant)->varlevelsup >= depth;
      case T_Aggref:
        return as<Aggref>(descendant)->agglevelsup >= depth;
      case T_GroupingFunc:
        return as<GroupingFunc>(descendant)->agglevelsup >= depth;
      case T_ReturningExpr:
        return true;
      case T_RangeTblEntry:
        return as<RangeTblEntry>(descendant)->rtekind == RTE_CTE &&
               as<RangeTblEntry>(descendant)->ctelevelsup >= depth;
      default:
        return false;
    }
  });
}

bool has_sublink(void* expression) {
  return has_descendant(expression, [](Node* node, Index) { return IsA(node, SubLink); });
}

Query* make_single_entry_query(RangeTblEntry* entry, RTEPermissionInfo* permission, List* targets) {
  Query* query = makeNode(Query);
  query->commandType = CMD_SELECT;
  query->canSetTag = true;
  query->rtable = lappend(NIL, entry);
  entry->perminfoindex = permission != nullptr ? 1 : 0;
  if (permission != nullptr) query->rteperminfos = lappend(NIL, permission);
  RangeTblRef* reference = makeNode(RangeTblRef);
  reference->rtindex = 1;
  query->jointree = makeFromExpr(lappend(NIL, reference), nullptr);
  foreach_ptr(Expr, target, targets) {
    const auto number = static_cast<AttrNumber>(foreach_current_index(target) + 1);
    query->targetList = lappend(
        query->targetList, makeTargetEntry(target, number, psprintf("column%d", number), false));
  }
  return query;
}

}  // namespace mpp
