#pragma once

#include <absl/functional/function_ref.h>

#include <vector>

#include "planner/cardinality.h"
#include "planner/distribution.h"
#include "planner/plan_tree.h"

namespace mpp {

// Bit i stands for JoinGraph::relations[i].
using RelationSet = uint64_t;

constexpr bool is_subset(RelationSet part, RelationSet whole) { return (part & ~whole) == 0; }

struct JoinPredicate {
  Expression expression;
  RelationSet relations = 0;
  // For an equality that can be a hash key: the relations of each operand, and the column that
  // holds it, which is projected unless the operand is a column. Otherwise the sets are empty.
  RelationSet operand_relations[2] = {};
  ColumnId operand_columns[2] = {};
  double selectivity = 1;
};

struct JoinRelation {
  Subplan subplan;
  // With any other kind than kInner, the relation is the right side of that join, and its left side
  // is any set that includes `required_relations`.
  JoinKind kind = JoinKind::kInner;
  RelationSet required_relations = 0;
  std::vector<JoinPredicate> conditions;
  ColumnId mark_column = 0;
  std::optional<std::pair<Expression, ColumnId>> in_operands;
};

struct RelationColumn {
  ColumnId column_id = 0;
  RelationSet relation = 0;
};

// A tree of joins, flattened so that the joins can be reordered.
struct JoinGraph {
  std::vector<JoinRelation> relations;
  // Columns of different relations that inner joins make equal.
  std::vector<std::vector<RelationColumn>> equivalence_classes;
  // The other conditions of inner joins, and the filters between the joins.
  std::vector<JoinPredicate> predicates;
  // Projections that were taken out of the tree, and that run above all joins in this order.
  std::vector<ProjectOperator> deferred_projections;
  // For each column of a relation, the relations that it is joined with. All bits are set if the
  // column is needed above the joins.
  std::vector<std::pair<RelationColumn, RelationSet>> column_consumers;
};

// Flattens the join `root`. `plan_relation` plans each maximal subtree that is not flattened.
JoinGraph build_join_graph(QueryPlan& plan, CardinalityEstimator& estimator, PlanNode root,
                           absl::FunctionRef<Subplan(PlanNode)> plan_relation);

}  // namespace mpp
