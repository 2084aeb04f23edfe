#include "coordinator/query/planning/repeated_functions.h"

#include "coordinator/query/postgres_tree.h"

namespace mpp {
namespace {

// Returns InvalidOid unless `node` calls a user-defined set-returning function.
Oid get_set_function_oid(Node* node) {
  const auto* call = as<FuncExpr>(node);
  return IsA(node, FuncExpr) && call->funcretset && call->funcid >= FirstNormalObjectId
             ? call->funcid
             : InvalidOid;
}

bool has_marked_entry(const Query& query) {
  foreach_node(RangeTblEntry, entry, query.rtable) {
    if (entry->functions != NIL && entry->values_lists != NIL) return true;
  }
  return false;
}

}  // namespace

void mark_repeated_functions(Query* statement) {
  call_cpp([&] {
    visit_descendants(statement, [&](Node* node, Index) {
      auto* entry = as<RangeTblEntry>(node);
      if (!IsA(node, RangeTblEntry) || entry->rtekind != RTE_FUNCTION) return;
      Node* call = linitial_node(RangeTblFunction, entry->functions)->funcexpr;
      const Oid function_oid = get_set_function_oid(call);
      if (OidIsValid(function_oid) && has_descendant(statement, [&](Node* other, Index) {
            return other != call && get_set_function_oid(other) == function_oid;
          })) {
        // The entry of a function does not use this field, and keeps it when it is inlined.
        entry->values_lists = call_postgres([&] { return lappend_oid(NIL, function_oid); });
      }
    });
  });
}

bool is_in_repeated_function(const PlannerInfo* root) {
  bool shows_order = false;
  for (const PlannerInfo* level = root; level != nullptr; level = level->parent_root) {
    const Query& query = *level->parse;
    if (shows_order && has_marked_entry(query)) return true;
    shows_order |= query.limitCount != nullptr || query.limitOffset != nullptr ||
                   query.hasDistinctOn || query.hasWindowFuncs || query.hasAggs;
  }
  return false;
}

}  // namespace mpp
