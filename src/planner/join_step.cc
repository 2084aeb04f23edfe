#include "planner/join_step.h"

#include <bit>

namespace mpp {
namespace {

// Returns the relation if `relations` is only the right side of an outer, semi or anti join.
const JoinRelation* get_dependent_relation(const JoinGraph& graph, RelationSet relations) {
  const JoinRelation& relation = graph.relations[std::countr_zero(relations)];
  return std::has_single_bit(relations) && relation.kind != JoinKind::kInner ? &relation : nullptr;
}

void add_condition(JoinStep& step, const JoinPredicate& predicate, RelationSet left,
                   RelationSet right) {
  for (const size_t left_operand : {0, 1}) {
    if (predicate.operand_relations[0] == 0 ||
        !is_subset(predicate.operand_relations[left_operand], left) ||
        !is_subset(predicate.operand_relations[1 - left_operand], right)) {
      continue;
    }
    KeyPair& key = step.keys.emplace_back();
    for (const size_t side : {0, 1}) {
      const size_t operand = side ^ left_operand;
      const Expression& expression = predicate.expression.arguments[operand];
      key.columns[side] = {predicate.operand_columns[operand]};
      if (expression.kind != ExpressionKind::kColumn) key.expressions[side] = &expression;
    }
    return;
  }
  step.conditions.push_back(&predicate);
}

ColumnId get_narrowest_column(CardinalityEstimator& estimator, const ColumnList& equal_columns) {
  return std::ranges::min(equal_columns, {},
                          [&](ColumnId id) { return estimator.get_column(id).distinct_count; });
}

// Returns the number of values from which both sides draw their keys.
double estimate_key_domain(const JoinGraph& graph, CardinalityEstimator& estimator,
                           const JoinStep& step) {
  double product = 1;
  double largest = 1;
  ColumnList key_columns;
  for (const KeyPair& key : step.keys) {
    const double size =
        estimator.estimate_shared_domain(get_narrowest_column(estimator, key.columns[0]),
                                         get_narrowest_column(estimator, key.columns[1]));
    product = std::min(product * size, 1e18);
    largest = std::max(largest, size);
    for (const ColumnList& columns : key.columns) {
      key_columns.insert(key_columns.end(), columns.begin(), columns.end());
    }
  }
  if (step.keys.size() < 2) return product;
  // The columns of a composite key are correlated: one relation's rows bound their combinations.
  double bound = 0;
  for (const JoinRelation& relation : graph.relations) {
    const Subplan& subplan = relation.subplan;
    const auto is_key = [&](ColumnId id) { return contains(key_columns, id); };
    if (std::ranges::count_if(subplan.node.output_columns, is_key) < std::ssize(step.keys))
      continue;
    if (subplan.is_unique_in(key_columns))
      return std::clamp(subplan.domain_row_count, largest, product);
    bound = bound == 0 ? subplan.domain_row_count : std::min(bound, subplan.domain_row_count);
  }
  return bound == 0 ? product : std::clamp(bound, largest, product);
}

}  // namespace

bool JoinStep::is_coordinator_only() const {
  return std::ranges::any_of(conditions, mpp::is_coordinator_only, &JoinPredicate::expression) ||
         std::ranges::any_of(filters, mpp::is_coordinator_only, &JoinPredicate::expression) ||
         std::ranges::any_of(keys, [](const KeyPair& key) {
           return std::ranges::any_of(key.expressions, [](const Expression* expression) {
             return expression != nullptr && mpp::is_coordinator_only(*expression);
           });
         });
}

std::optional<JoinStep> make_join_step(const JoinGraph& graph, RelationSet left,
                                       RelationSet right) {
  if (get_dependent_relation(graph, left) != nullptr) return std::nullopt;
  JoinStep step{.dependent_relation = get_dependent_relation(graph, right)};
  if (const JoinRelation* relation = step.dependent_relation) {
    if (!is_subset(relation->required_relations, left)) return std::nullopt;
    step.kind = relation->kind;
    for (const JoinPredicate& condition : relation->conditions) {
      add_condition(step, condition, left, right);
    }
  }
  for (const auto& members : graph.equivalence_classes) {
    KeyPair key;
    for (const auto& [column_id, relation] : members) {
      if (is_subset(relation, left | right))
        key.columns[is_subset(relation, right)].push_back(column_id);
    }
    if (!key.columns[0].empty() && !key.columns[1].empty()) step.keys.push_back(std::move(key));
  }
  for (const JoinPredicate& predicate : graph.predicates) {
    const auto is_applied = [&](RelationSet side) {
      return is_subset(predicate.relations, side) && !std::has_single_bit(side);
    };
    if (!is_subset(predicate.relations, left | right) || is_applied(left) || is_applied(right))
      continue;
    if (step.kind == JoinKind::kInner) {
      add_condition(step, predicate, left, right);
    } else {
      step.filters.push_back(&predicate);
    }
  }
  return step;
}

double estimate_join_row_count(const JoinGraph& graph, CardinalityEstimator& estimator,
                               const JoinStep& step, double left_row_count,
                               double right_row_count) {
  double matches_per_row = right_row_count / estimate_key_domain(graph, estimator, step);
  for (const JoinPredicate* condition : step.conditions) matches_per_row *= condition->selectivity;
  double factor = 1;
  if (step.kind == JoinKind::kInner) factor = matches_per_row;
  if (step.kind == JoinKind::kSemi) factor = std::min(matches_per_row, 1.0);
  if (step.kind == JoinKind::kAnti) factor = std::max(1 - matches_per_row, 0.2);
  if (step.kind == JoinKind::kLeft || step.kind == JoinKind::kFull) {
    factor = std::max(matches_per_row, 1.0);
  }
  double row_count = left_row_count * factor;
  if (step.kind == JoinKind::kFull) row_count = std::max(row_count, right_row_count);
  for (const JoinPredicate* filter : step.filters) row_count *= filter->selectivity;
  return std::clamp(row_count, 1.0, 1e18);
}

}  // namespace mpp
