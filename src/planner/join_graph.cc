#include "planner/join_graph.h"

#include <bit>

#include "planner/predicates.h"

namespace mpp {
namespace {

constexpr size_t kMaxJoinCount = 62;

// Returns whether `node` is a reorderable join below any number of movable operators.
bool is_flattenable(PlanNode& node) {
  if (const auto* join = get_operator<JoinOperator>(node)) return join->kind != JoinKind::kFull;
  const auto* filter = get_operator<FilterOperator>(node);
  const auto* project = get_operator<ProjectOperator>(node);
  if (filter != nullptr) {
    if (filter->is_barrier || std::ranges::any_of(filter->filters, is_coordinator_only))
      return false;
  } else if (project == nullptr || std::ranges::any_of(project->expressions, is_coordinator_only,
                                                       &NamedExpression::expression)) {
    return false;
  }
  return is_flattenable(node.children[0]);
}

class JoinGraphBuilder {
 public:
  JoinGraphBuilder(QueryPlan& plan, CardinalityEstimator& estimator,
                   absl::FunctionRef<Subplan(PlanNode)> plan_relation)
      : plan_(plan), estimator_(estimator), plan_relation_(plan_relation) {}

  JoinGraph build_graph(PlanNode root) {
    const std::vector<ColumnId> output_columns = root.output_columns;
    add_join(root);
    for (const ColumnId column_id : output_columns) {
      add_consumers(inline_definitions(make_column(plan_, column_id)), ~RelationSet{0});
    }
    for (const auto& members : graph_.equivalence_classes) {
      for (const RelationColumn& member : members) {
        consumers_[member.column_id] |= get_class_relations(members);
      }
    }
    for (const auto& [column_id, consumers] : consumers_) {
      graph_.column_consumers.push_back({{column_id, owners_[column_id]}, consumers});
    }
    std::ranges::sort(graph_.column_consumers, {},
                      [](const auto& entry) { return entry.first.column_id; });
    return std::move(graph_);
  }

 private:
  RelationSet add_relation(PlanNode& node) {
    const RelationSet relation = RelationSet{1} << graph_.relations.size();
    for (const ColumnId column_id : node.output_columns) owners_[column_id] = relation;
    graph_.relations.push_back({plan_relation_(std::move(node))});
    return relation;
  }

  RelationSet add_subtree(PlanNode& node) {
    if (join_count_ >= kMaxJoinCount || !is_flattenable(node)) return add_relation(node);
    if (get_operator<JoinOperator>(node) != nullptr) return add_join(node);
    const RelationSet relations = add_subtree(node.children[0]);
    if (auto* filter = get_operator<FilterOperator>(node)) {
      for (Expression& conjunct : filter->filters) add_predicate(std::move(conjunct), relations);
      return relations;
    }
    auto& project = std::get<ProjectOperator>(node.operation);
    for (const auto& [column_id, expression] : project.expressions) {
      definitions_.emplace(column_id, inline_definitions(expression));
    }
    graph_.deferred_projections.push_back(std::move(project));
    return relations;
  }

  RelationSet add_join(PlanNode& node) {
    ++join_count_;
    auto& join = std::get<JoinOperator>(node.operation);
    const RelationSet left = join.kind == JoinKind::kFull ? add_relation(node.children[0])
                                                          : add_subtree(node.children[0]);
    if (join.kind == JoinKind::kInner) {
      const RelationSet relations = left | add_subtree(node.children[1]);
      for (Expression& condition : join.conditions) add_predicate(std::move(condition), relations);
      return relations;
    }
    const RelationSet right = add_relation(node.children[1]);
    JoinRelation& relation = graph_.relations.back();
    relation.kind = join.kind;
    relation.mark_column = join.mark_column;
    if (join.kind == JoinKind::kMark) owners_[join.mark_column] = right;
    for (Expression& condition : join.conditions) {
      relation.conditions.push_back(make_predicate(std::move(condition), left | right));
      relation.required_relations |= relation.conditions.back().relations & left;
    }
    if (join.in_columns) {
      relation.in_operands = {inline_definitions(make_column(plan_, join.in_columns->first)),
                              join.in_columns->second};
      relation.required_relations |= get_relations(relation.in_operands->first);
      add_consumers(relation.in_operands->first, right);
    }
    // A row that another join would have removed must not raise the error of a single join.
    if (join.kind == JoinKind::kSingle) relation.required_relations = left;
    return left | right;
  }

  [[nodiscard]] Expression inline_definitions(Expression expression) const {
    substitute_columns(expression, definitions_);
    return expression;
  }

  RelationSet get_relations(const Expression& expression) {
    RelationSet relations = 0;
    visit_column_references(expression, [&](ColumnId id) { relations |= owners_[id]; });
    return relations;
  }

  static RelationSet get_class_relations(const std::vector<RelationColumn>& members) {
    RelationSet relations = 0;
    for (const RelationColumn& member : members) relations |= member.relation;
    return relations;
  }

  void add_consumers(const Expression& expression, RelationSet consumers) {
    visit_column_references(expression, [&](ColumnId id) { consumers_[id] |= consumers; });
  }

  // `scope` is the subtree in which the predicate was written.
  JoinPredicate make_predicate(Expression written, RelationSet scope) {
    JoinPredicate predicate{inline_definitions(std::move(written))};
    const Expression& expression = predicate.expression;
    predicate.relations = get_relations(expression);
    predicate.selectivity = estimator_.estimate_selectivity(expression);
    if (is_volatile(expression) || predicate.relations == 0) {
      predicate.relations = scope;
    } else if (is_equality(expression)) {
      const RelationSet left = get_relations(expression.arguments[0]);
      const RelationSet right = get_relations(expression.arguments[1]);
      for (size_t side = 0; side < 2 && left != 0 && right != 0 && (left & right) == 0; ++side) {
        const Expression& operand = expression.arguments[side];
        predicate.operand_relations[side] = side == 0 ? left : right;
        predicate.operand_columns[side] = operand.column_id;
        if (operand.kind == ExpressionKind::kColumn) continue;
        predicate.operand_columns[side] = plan_.add_column(operand.type);
        estimator_.describe_expression(predicate.operand_columns[side], operand, 1e18);
      }
    }
    add_consumers(expression, predicate.relations);
    return predicate;
  }

  void add_predicate(Expression expression, RelationSet scope) {
    JoinPredicate predicate = make_predicate(std::move(expression), scope);
    if (!add_equivalence(predicate)) graph_.predicates.push_back(std::move(predicate));
  }

  // Returns false if the predicate is not an equality that can join two equivalence classes.
  bool add_equivalence(const JoinPredicate& predicate) {
    if (!is_column_equality(predicate.expression) || predicate.operand_relations[0] == 0)
      return false;
    auto& classes = graph_.equivalence_classes;
    size_t class_indexes[2];
    for (const size_t side : {0, 1}) {
      const RelationColumn column{predicate.operand_columns[side],
                                  predicate.operand_relations[side]};
      if (graph_.relations[std::countr_zero(column.relation)].kind != JoinKind::kInner)
        return false;
      const auto has_column = [&](const std::vector<RelationColumn>& members) {
        return std::ranges::count(members, column.column_id, &RelationColumn::column_id) > 0;
      };
      class_indexes[side] = std::ranges::find_if(classes, has_column) - classes.begin();
      if (class_indexes[side] == classes.size()) classes.push_back({column});
    }
    if (class_indexes[0] == class_indexes[1]) return true;
    auto& target = classes[class_indexes[0]];
    const auto& source = classes[class_indexes[1]];
    if ((get_class_relations(target) & get_class_relations(source)) != 0) return false;
    target.insert(target.end(), source.begin(), source.end());
    classes.erase(classes.begin() + static_cast<ptrdiff_t>(class_indexes[1]));
    return true;
  }

  QueryPlan& plan_;
  CardinalityEstimator& estimator_;
  absl::FunctionRef<Subplan(PlanNode)> plan_relation_;
  JoinGraph graph_;
  size_t join_count_ = 0;
  ColumnDefinitions definitions_;
  absl::flat_hash_map<ColumnId, RelationSet> owners_;
  absl::flat_hash_map<ColumnId, RelationSet> consumers_;
};

}  // namespace

JoinGraph build_join_graph(QueryPlan& plan, CardinalityEstimator& estimator, PlanNode root,
                           absl::FunctionRef<Subplan(PlanNode)> plan_relation) {
  return JoinGraphBuilder(plan, estimator, plan_relation).build_graph(std::move(root));
}

}  // namespace mpp
