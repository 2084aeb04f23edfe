#include "coordinator/query/binder/volatile_filters.h"

#include "coordinator/query/analysis/function_properties.h"
#include "coordinator/query/binder/binder.h"

extern "C" {
#include "optimizer/optimizer.h"
#include "optimizer/prep.h"
}

namespace mpp {
namespace {

// Returns whether `conjunct` reads a nonempty strict subset of the relations of `join_tree`.
bool reads_relation_subset(Query* query, Node* join_tree, Node* conjunct) {
  return call_postgres([&] {
    const Relids joined_indexes = get_relids_in_jointree(join_tree, false, false);
    if (bms_membership(joined_indexes) != BMS_MULTIPLE) return false;
    const Relids read_indexes =
        pull_varnos(nullptr, flatten_join_alias_vars(nullptr, query, copy_node(conjunct)));
    return bms_overlap(joined_indexes, read_indexes) &&
           !bms_is_subset(joined_indexes, read_indexes);
  });
}

bool has_volatile_subset_conjunct(Query* query, Node* join_tree, Node* predicate) {
  if (predicate == nullptr) return false;
  if (IsA(predicate, BoolExpr) && as<BoolExpr>(predicate)->boolop == AND_EXPR) {
    foreach_ptr(Node, conjunct, as<BoolExpr>(predicate)->args) {
      if (has_volatile_subset_conjunct(query, join_tree, conjunct)) return true;
    }
    return false;
  }
  return analyze_expression(predicate).is_volatile() &&
         reads_relation_subset(query, join_tree, predicate);
}

}  // namespace

bool has_volatile_input_filter(Query* query, Node* join_tree) {
  if (IsA(join_tree, RangeTblRef)) return false;
  call_postgres([] { check_stack_depth(); });
  if (IsA(join_tree, JoinExpr)) {
    const auto* join = as<JoinExpr>(join_tree);
    return has_volatile_subset_conjunct(query, join_tree, join->quals) ||
           has_volatile_input_filter(query, join->larg) ||
           has_volatile_input_filter(query, join->rarg);
  }
  const auto* from = as<FromExpr>(join_tree);
  foreach_ptr(Node, item, from->fromlist) {
    if (has_volatile_input_filter(query, item)) return true;
  }
  return has_volatile_subset_conjunct(query, join_tree, from->quals);
}

}  // namespace mpp
