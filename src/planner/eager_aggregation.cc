#include "planner/eager_aggregation.h"

#include "execution/expression_evaluator.h"
#include "planner/aggregate_lowering.h"
#include "planner/cardinality.h"
#include "planner/plan_tree.h"
#include "planner/predicates.h"
#include "planner/value_identity.h"

namespace mpp {
namespace {

constexpr double kMinDimensionRowCount = 50'000;
constexpr double kMinFactRowsPerDimensionRow = 4;
// A dimension whose filters keep a smaller fraction of its rows is joined first, because its keys
// then filter the scan of the fact table.
constexpr double kMinDimensionSelectivity = 0.5;
// The exception to that rule: at least this many of its rows remain. Its keys then still filter the
// scan, through the aggregation or an exchange, and the join looks up groups instead of rows.
constexpr double kMinDeferredRowCount = 10'000;
constexpr double kMinGroupsPerDimensionRow = 0.25;
// Of a many-to-many join: its rows per input row, and an input's rows per group.
constexpr double kMinFanOut = 8;

struct InnerScan {
  PlanNode* join = nullptr;
  size_t child_index = 0;

  [[nodiscard]] PlanNode& get_node() const { return join->children[child_index]; }
};

// The inner joins below an aggregation, and the projections between them.
struct JoinRegion {
  std::vector<PlanNode*> nodes;
  std::vector<InnerScan> scans;
};

// Returns whether the expression may run on rows that the deferred join would have removed. Numeric
// arithmetic overflows only beyond 131,072 digits.
bool is_safe_on_any_row(const Expression& expression) {
  if (is_coordinator_only(expression)) return false;
  if (!can_raise_error(expression)) return true;
  const std::string& name = expression.text;
  const bool is_safe_division =
      name == "numeric_div" && expression.arguments[1].kind == ExpressionKind::kConstant &&
      !is_null(expression.arguments[1].value) &&
      compare_values(TypeId::kNumeric, expression.arguments[1].value, "0") != 0;
  return expression.kind == ExpressionKind::kFunction &&
         (name == "numeric_add" || name == "numeric_sub" || name == "numeric_mul" ||
          is_safe_division) &&
         std::ranges::all_of(expression.arguments, is_safe_on_any_row);
}

void collect_region(PlanNode& node, JoinRegion& region) {
  const auto* join = get_operator<JoinOperator>(node);
  const auto* project = get_operator<ProjectOperator>(node);
  const bool is_inner_join = join != nullptr && join->kind == JoinKind::kInner &&
                             std::ranges::none_of(join->conditions, is_coordinator_only);
  const bool is_projection =
      project != nullptr &&
      std::ranges::all_of(project->expressions, is_safe_on_any_row, &NamedExpression::expression);
  if (!is_inner_join && !is_projection) return;
  region.nodes.push_back(&node);
  for (size_t index = 0; index < node.children.size(); ++index) {
    if (is_inner_join && get_operator<ScanOperator>(node.children[index]) != nullptr) {
      region.scans.push_back({&node, index});
    }
    collect_region(node.children[index], region);
  }
}

// Returns the equality that is the region's only reference to `columns`, and the list that holds
// it.
std::optional<std::pair<Expression, std::vector<Expression>*>> find_only_reference(
    const JoinRegion& region, const ColumnSet& columns) {
  size_t reference_count = 0;
  std::optional<std::pair<Expression, std::vector<Expression>*>> equality;
  for (PlanNode* node : region.nodes) {
    visit_column_references(node->operation,
                            [&](ColumnId id) { reference_count += columns.contains(id); });
    auto* join = get_operator<JoinOperator>(*node);
    for (size_t index = 0; join != nullptr && index < join->conditions.size(); ++index) {
      const Expression& condition = join->conditions[index];
      if (is_column_equality(condition) && (columns.contains(condition.arguments[0].column_id) ||
                                            columns.contains(condition.arguments[1].column_id))) {
        equality = {condition, &join->conditions};
      }
    }
  }
  return reference_count == 1 ? equality : std::nullopt;
}

class EagerAggregation {
 public:
  EagerAggregation(QueryPlan& plan, const OptimizerInput& input)
      : plan_(plan), input_(input), estimator_(plan, input) {}

  void rewrite_tree(PlanNode& node) {
    for (PlanNode& child : node.children) rewrite_tree(child);
    auto* grouping = get_operator<AggregateOperator>(node);
    if (grouping == nullptr || is_holistic(*grouping)) return;
    JoinRegion region;
    collect_region(node.children[0], region);
    for (const InnerScan& scan : region.scans) {
      if (is_many_to_many_join(region) && aggregate_join_input(node, region, scan.get_node()))
        return;
    }
    if (grouping->keys.empty()) return;
    double fact_row_count = 0;
    for (PlanNode* parent : region.nodes) {
      for (PlanNode& child : parent->children)
        fact_row_count = std::max(fact_row_count, count_table_rows(child));
    }
    for (const InnerScan& scan : region.scans) {
      const double row_count = get_table(scan.get_node()).row_count;
      if (row_count >= kMinDimensionRowCount &&
          row_count * kMinFactRowsPerDimensionRow <= fact_row_count &&
          defer_dimension(node, *grouping, region, scan)) {
        return;
      }
    }
  }

 private:
  const TableInfo& get_table(PlanNode& scan) const {
    return input_.tables.at(get_operator<ScanOperator>(scan)->table_index);
  }

  // Returns the rows of the tables that `node` scans or appends, such as a view's stored rows.
  double count_table_rows(PlanNode& node) const {
    if (get_operator<ScanOperator>(node)) return get_table(node).row_count;
    if (get_operator<AppendOperator>(node) == nullptr) return 0;
    double row_count = 0;
    for (PlanNode& child : node.children) row_count += count_table_rows(child);
    return row_count;
  }

  // Returns whether the region is one join of two scans that emits far more rows than either has.
  bool is_many_to_many_join(const JoinRegion& region) {
    if (region.scans.size() != 2 ||
        std::ranges::count_if(
            region.nodes,
            [](PlanNode* node) { return get_operator<JoinOperator>(*node) != nullptr; }) != 1 ||
        has_volatile_expression(*region.nodes[0]))
      return false;
    std::array<double, 2> row_counts{};
    for (const size_t side : {0, 1})
      row_counts[side] =
          estimator_.describe_scan(*get_operator<ScanOperator>(region.scans[side].get_node()));
    double pair_count = row_counts[0] * row_counts[1];
    for (const Expression& condition :
         get_operator<JoinOperator>(*region.nodes.back())->conditions) {
      if (!is_column_equality(condition)) return false;
      for (const Expression& operand : condition.arguments) {
        // Without statistics, a key looks like a column with many duplicates.
        const ColumnEstimate& column = estimator_.get_column(operand.column_id);
        if (!column.table_index ||
            !input_.tables[*column.table_index].column_statistics.contains(column.column_number))
          return false;
      }
      pair_count *= estimator_.estimate_selectivity(condition);
    }
    return pair_count >= kMinFanOut * std::max(row_counts[0], row_counts[1]);
  }

  // Aggregates `scan` by its columns that are used above it. Returns false, and changes nothing, if
  // an aggregate reads the other input, or the groups are small.
  bool aggregate_join_input(PlanNode& node, const JoinRegion& region, PlanNode& scan) {
    auto& grouping = *get_operator<AggregateOperator>(node);
    const ColumnSet columns = get_available_columns(scan);
    for (const Aggregate& aggregate : grouping.aggregates) {
      for (const std::optional<ColumnId>& column_id : {aggregate.argument, aggregate.filter}) {
        if (column_id && !columns.contains(*column_id)) return false;
      }
    }
    AggregateOperator early;
    const auto add_key = [&](ColumnId id) {
      if (columns.contains(id)) append_unique(early.keys, id);
    };
    std::ranges::for_each(grouping.keys, add_key);
    for (PlanNode* part : region.nodes) visit_column_references(part->operation, add_key);
    const auto can_group_by = [&](ColumnId id) {
      const Type type = plan_.column_types[id];
      return type.id != TypeId::kOpaque && !has_distinguishable_equals(type);
    };
    const double row_count = estimator_.describe_scan(*get_operator<ScanOperator>(scan));
    if (early.keys.empty() || !std::ranges::all_of(early.keys, can_group_by) ||
        estimator_.estimate_group_count(early.keys, row_count) * kMinFanOut > row_count)
      return false;
    std::vector<NamedExpression> corrections;
    for (Aggregate& aggregate : grouping.aggregates)
      early.aggregates.push_back(split_nullable_aggregate(plan_, aggregate, corrections));
    scan = make_node(std::move(early), std::move(scan));
    node = add_projection(std::move(node), std::move(corrections));
    return true;
  }

  bool is_deferral_profitable(PlanNode& dimension, std::span<const ColumnId> dimension_keys) {
    const double row_count = estimator_.describe_scan(*get_operator<ScanOperator>(dimension));
    const TableInfo& table = get_table(dimension);
    return (row_count >= kMinDimensionSelectivity * table.row_count ||
            (table.placement == Placement::kHash && row_count >= kMinDeferredRowCount)) &&
           estimator_.estimate_group_count(dimension_keys, row_count) >=
               kMinGroupsPerDimensionRow * row_count;
  }

  // Returns false, and changes nothing, if the rewrite does not apply to `dimension`.
  bool defer_dimension(PlanNode& node, AggregateOperator& grouping, const JoinRegion& region,
                       const InnerScan& dimension) {
    const ColumnSet columns = get_available_columns(dimension.get_node());
    const auto reads_dimension = [&](const Aggregate& aggregate) {
      return (aggregate.argument && columns.contains(*aggregate.argument)) ||
             (aggregate.filter && columns.contains(*aggregate.filter));
    };
    AggregateOperator early;
    std::vector<ColumnId> dimension_keys;
    for (const ColumnId key : grouping.keys) {
      (columns.contains(key) ? dimension_keys : early.keys).push_back(key);
    }
    if (dimension_keys.empty() || std::ranges::any_of(grouping.aggregates, reads_dimension))
      return false;
    const auto reference = find_only_reference(region, columns);
    if (!reference || !is_deferral_profitable(dimension.get_node(), dimension_keys)) return false;

    const auto& [equality, conditions] = *reference;
    std::erase(*conditions, equality);
    for (const Expression& operand : equality.arguments) {
      if (!columns.contains(operand.column_id)) append_unique(early.keys, operand.column_id);
    }
    for (Aggregate& aggregate : grouping.aggregates) {
      early.aggregates.push_back(split_aggregate(plan_, aggregate));
    }
    PlanNode scan = std::move(dimension.get_node());
    PlanNode rest = add_filter(std::move(dimension.join->children[1 - dimension.child_index]),
                               std::move(get_operator<JoinOperator>(*dimension.join)->conditions));
    *dimension.join = std::move(rest);
    node.children[0] =
        make_node(JoinOperator{.conditions = {equality}},
                  make_node(std::move(early), std::move(node.children[0])), std::move(scan));
    return true;
  }

  QueryPlan& plan_;
  const OptimizerInput& input_;
  CardinalityEstimator estimator_;
};

}  // namespace

void aggregate_before_joins(QueryPlan& plan, PlanNode& root, const OptimizerInput& input) {
  EagerAggregation(plan, input).rewrite_tree(root);
}

}  // namespace mpp
