#pragma once

#include <optional>

#include "planner/join_graph.h"

namespace mpp {

// One equality of a join.
struct KeyPair {
  // Per side, columns that are all equal; any of them can be the key.
  ColumnList columns[2];
  // Per side, the expression to project as columns[side][0], or null if that column exists.
  const Expression* expressions[2] = {};
};

// The logical join of two disjoint sets of relations. It refers to the graph.
struct JoinStep {
  JoinKind kind = JoinKind::kInner;
  // The right side, unless the kind is kInner.
  const JoinRelation* dependent_relation = nullptr;
  absl::InlinedVector<KeyPair, 2> keys;
  absl::InlinedVector<const JoinPredicate*, 2> conditions;
  // Run on the join's output.
  absl::InlinedVector<const JoinPredicate*, 2> filters;

  [[nodiscard]] bool is_cross_product() const {
    return kind == JoinKind::kInner && keys.empty() && conditions.empty();
  }
  [[nodiscard]] bool is_coordinator_only() const;
};

// Returns nullopt if the graph's outer, semi or anti joins forbid this step. The sides are in the
// order of `kind`; the caller may swap them.
std::optional<JoinStep> make_join_step(const JoinGraph& graph, RelationSet left, RelationSet right);

double estimate_join_row_count(const JoinGraph& graph, CardinalityEstimator& estimator,
                               const JoinStep& step, double left_row_count, double right_row_count);

}  // namespace mpp
