#include "planner/speculation.h"

#include "execution/expression_evaluator.h"
#include "planner/plan_tree.h"

namespace mpp {
namespace {

// The rows of an operator that the query certainly needs.
enum class RowDemand : uint8_t {
  kAll,
  // A limit reads only the first rows. An operator that consumes its whole input still needs it.
  kPrefix,
  kUnknown,
};

// Follows a plan from its root to one leaf. Each check_operator() returns whether the operator
// itself is speculative, and leaves the demand on its children.
class DemandAnalysis {
 public:
  DemandAnalysis(const QueryPlan& plan, RowDemand rows, const std::vector<ColumnId>& columns)
      : plan_(plan), rows_(rows), columns_(columns.begin(), columns.end()) {}

  bool is_speculative(const PlanNode& node) {
    if (std::visit([&](const auto& operation) { return check_operator(operation, node); },
                   node.operation)) {
      return true;
    }
    const auto* append = std::get_if<AppendOperator>(&node.operation);
    if (append == nullptr && node.children.size() == 1) return is_speculative(node.children[0]);
    // The sort may only restore the order of the branches, of which PostgreSQL runs the first few.
    if (is_below_limited_sort_) rows_ = RowDemand::kUnknown;
    for (size_t child_index = 0; child_index < node.children.size(); ++child_index) {
      std::vector<ColumnId> columns;
      for (size_t index = 0; append != nullptr && index < append->columns.size(); ++index) {
        if (is_demanded(append->columns[index])) {
          columns.push_back(append->child_columns[child_index][index]);
        }
      }
      if (DemandAnalysis(plan_, rows_, columns).is_speculative(node.children[child_index])) {
        return true;
      }
    }
    return false;
  }

 private:
  [[nodiscard]] bool is_demanded(ColumnId column_id) const {
    return rows_ == RowDemand::kAll && columns_.contains(column_id);
  }

  // Adds the columns that every evaluation of `expression` reads.
  void demand_operands(const Expression& expression) {
    using enum ExpressionKind;
    if (expression.kind == kColumn) columns_.insert(expression.column_id);
    if (expression.kind == kPostgresCall && has_postgres_branches(expression)) return;
    for (const Expression& argument : expression.arguments) {
      demand_operands(argument);
      if (contains(std::array{kAnd, kOr, kCase, kCoalesce}, expression.kind)) break;
    }
  }

  // The engine computes all arguments of a PostgreSQL call, also those of branches that are not
  // taken.
  static bool has_postgres_branches(const Expression& call) {
    constexpr std::string_view kNodeNames[] = {"{BOOLEXPR", "{CASEEXPR", "{COALESCEEXPR"};
    return std::ranges::any_of(
        kNodeNames, [&](std::string_view name) { return call.text.find(name) != name.npos; });
  }

  void demand_whole_input() {
    if (rows_ != RowDemand::kPrefix) return;
    rows_ = RowDemand::kAll;
    columns_.clear();
  }

  [[nodiscard]] bool can_overflow(AggregateFunction function, ColumnId result_column) const {
    const TypeId type_id = plan_.column_types[result_column].id;
    return function == AggregateFunction::kMoments ||
           (function == AggregateFunction::kSum &&
            (is_float(type_id) || type_id == TypeId::kInterval));
  }

  bool check_operator(const ScanOperator& scan, const PlanNode& /*node*/) const {
    // Of two filters that can fail, either may be the guard of the other.
    return std::ranges::count_if(scan.filters, can_raise_error) > (rows_ == RowDemand::kAll);
  }

  bool check_operator(const PostgresScanOperator& scan, const PlanNode& /*node*/) const {
    return rows_ != RowDemand::kAll ||
           !std::ranges::all_of(scan.columns, [&](ColumnId id) { return is_demanded(id); });
  }

  bool check_operator(const FilterOperator& filter, const PlanNode& node) {
    const std::span conjuncts(filter.filters);
    const bool result = std::ranges::any_of(
        conjuncts.first(conjuncts.size() - (rows_ == RowDemand::kAll)), can_raise_error);
    // HAVING needs the aggregates of all groups.
    const auto* grouping = std::get_if<AggregateOperator>(&node.children[0].operation);
    if (grouping == nullptr || std::ranges::any_of(conjuncts, [&](const Expression& conjunct) {
          return reads_only(conjunct, {grouping->keys.begin(), grouping->keys.end()});
        })) {
      rows_ = RowDemand::kUnknown;
    }
    return result;
  }

  bool check_operator(const ProjectOperator& project, const PlanNode& /*node*/) {
    bool result = false;
    for (const auto& [column_id, expression] : project.expressions) {
      if (is_demanded(column_id)) {
        demand_operands(expression);
      } else {
        result |= can_raise_error(expression);
      }
    }
    return result;
  }

  bool check_operator(const UnnestOperator& unnest, const PlanNode& /*node*/) {
    columns_.clear();
    demand_operands(unnest.call);
    return rows_ != RowDemand::kAll;
  }

  bool check_operator(const JoinOperator& join, const PlanNode& /*node*/) {
    rows_ = RowDemand::kUnknown;
    return join.kind == JoinKind::kSingle || std::ranges::any_of(join.conditions, can_raise_error);
  }

  bool check_operator(const AggregateOperator& grouping, const PlanNode& /*node*/) {
    const bool result = std::ranges::any_of(grouping.aggregates, [&](const Aggregate& aggregate) {
      return can_overflow(aggregate.function, aggregate.column_id) &&
             !is_demanded(aggregate.column_id);
    });
    demand_whole_input();
    // The optimizer also groups partially by the operands of expressions that may not be needed.
    const ColumnSet demanded_columns = std::exchange(columns_, {});
    for (const ColumnId key : grouping.keys) {
      if (!grouping.is_partial || demanded_columns.contains(key)) columns_.insert(key);
    }
    for (const Aggregate& aggregate : grouping.aggregates) {
      if (const auto input = aggregate.filter ? aggregate.filter : aggregate.argument) {
        columns_.insert(*input);
      }
    }
    return result;
  }

  bool check_operator(const LimitOperator& limit, const PlanNode& /*node*/) {
    if (limit.row_limit == 0) rows_ = RowDemand::kUnknown;
    if (limit.row_limit && rows_ == RowDemand::kAll) rows_ = RowDemand::kPrefix;
    return false;
  }

  bool check_operator(const SortOperator& sort, const PlanNode& /*node*/) {
    is_below_limited_sort_ |= rows_ == RowDemand::kPrefix;
    demand_whole_input();
    for (const SortKey& key : sort.keys) columns_.insert(key.column_id);
    return false;
  }

  bool check_operator(const WindowOperator& window, const PlanNode& node) {
    const bool result = std::ranges::any_of(window.functions, [&](const WindowFunction& function) {
      using enum WindowFunctionKind;
      const bool can_fail = function.kind == kAggregate
                                ? can_overflow(function.aggregate_function, function.column_id)
                                : function.kind == kNtile || function.kind == kNthValue;
      return can_fail && !is_demanded(function.column_id);
    });
    check_operator(SortOperator{window.order_keys}, node);
    columns_.insert(window.partition_keys.begin(), window.partition_keys.end());
    for (const WindowFunction& function : window.functions) {
      const bool reads_every_row = function.kind == WindowFunctionKind::kAggregate &&
                                   !function.filter && function.frame_part == FramePart::kAll &&
                                   window.frame_start.kind != FrameBoundKind::kFollowing &&
                                   window.frame_end.kind != FrameBoundKind::kPreceding;
      if (reads_every_row) columns_.insert(function.arguments.begin(), function.arguments.end());
    }
    return result;
  }

  static bool check_operator(const auto& /*operation*/, const PlanNode& /*node*/) { return false; }

  const QueryPlan& plan_;
  RowDemand rows_;
  // The columns whose values the query needs in each of those rows.
  ColumnSet columns_;
  bool is_below_limited_sort_ = false;
};

bool has_row_order(const PlanNode& node) {
  return std::holds_alternative<SortOperator>(node.operation) ||
         std::holds_alternative<UnnestOperator>(node.operation) ||
         std::ranges::any_of(node.children, has_row_order);
}

}  // namespace

bool has_speculative_errors(const QueryPlan& plan, bool may_stop_early, bool may_discard_rows) {
  // Without an order, any row may be the first. Such a result streams instead of being held back.
  RowDemand rows =
      may_stop_early && has_row_order(plan.root) ? RowDemand::kPrefix : RowDemand::kAll;
  if (may_discard_rows) rows = RowDemand::kUnknown;
  return DemandAnalysis(plan, rows, plan.root.output_columns).is_speculative(plan.root) ||
         std::ranges::any_of(plan.shared_plans, [&](const SharedPlan& shared) {
           return DemandAnalysis(plan, RowDemand::kUnknown, {}).is_speculative(shared.root);
         });
}

}  // namespace mpp
