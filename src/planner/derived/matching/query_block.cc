#include "planner/derived/matching/query_block.h"

#include "planner/derived/matching/date_grains.h"
#include "planner/expression_constructors.h"
#include "planner/predicates.h"

namespace mpp {
namespace {

// Inlining stacked projections can grow an expression exponentially.
constexpr size_t kMaxInlinedOperationCount = 1000;

BlockInput describe_scan(const PlanNode& node, std::span<const ScannedRelation> relations) {
  const auto* scan = std::get_if<ScanOperator>(&node.operation);
  if (scan == nullptr || scan->table_index >= relations.size() || !scan->versions.is_current()) {
    return {&node};
  }
  const RelationId relation_id = relations[scan->table_index].relation_id;
  const auto& parent_numbers = relations[scan->table_index].parent_column_numbers;
  if (relation_id == 0) return {&node};
  BlockInput input{&node, relation_id, {}, scan->filters};
  for (const auto& [column_id, schema] : scan->columns) {
    const auto entry = parent_numbers.find(schema.column_number);
    input.columns.emplace_back(
        column_id, entry != parent_numbers.end() ? entry->second : schema.column_number);
  }
  return input;
}

// Describes child `index` of an append in the columns of that append.
BlockInput describe_branch(const PlanNode& node, size_t index,
                           std::span<const ScannedRelation> relations) {
  const auto& append = std::get<AppendOperator>(node.operation);
  BlockInput branch = describe_scan(node.children[index], relations);
  BlockInput input{&node, branch.relation_id, {}, std::move(branch.filters)};
  ColumnMap output_columns;
  for (size_t position = 0; position < append.columns.size(); ++position) {
    const auto column = std::ranges::find(branch.columns, append.child_columns[index][position],
                                          &std::pair<ColumnId, ColumnNumber>::first);
    if (column == branch.columns.end()) return {&node};
    input.columns.emplace_back(append.columns[position], column->second);
    output_columns[column->first] = append.columns[position];
  }
  const ColumnSet columns(append.columns.begin(), append.columns.end());
  for (Expression& filter : input.filters) {
    rename_columns(filter, output_columns);
    if (!reads_only(filter, columns)) return {&node};
  }
  return input;
}

// Branches of a UNION ALL with equal filters on one table read the same partitions, so an append of
// distinct partitions with equal filters is one reference to that table.
BlockInput describe_input(const PlanNode& node, std::span<const ScannedRelation> relations) {
  if (!std::holds_alternative<AppendOperator>(node.operation))
    return describe_scan(node, relations);
  BlockInput input = describe_branch(node, 0, relations);
  absl::flat_hash_set<StorageId> storage_ids;
  const auto is_new = [&](StorageId storage_id) { return storage_ids.insert(storage_id).second; };
  for (size_t index = 0; index < node.children.size(); ++index) {
    const BlockInput branch = describe_branch(node, index, relations);
    if (branch.relation_id == 0 || branch.relation_id != input.relation_id ||
        branch.columns != input.columns || branch.filters != input.filters) {
      return {&node};
    }
    const auto& scan = std::get<ScanOperator>(node.children[index].operation);
    if (!is_new(scan.storage_id) || !std::ranges::all_of(scan.partition_storage_ids, is_new)) {
      return {&node};
    }
  }
  return input;
}

BlockInput describe_nullable_input(const PlanNode& node,
                                   std::span<const ScannedRelation> relations) {
  const auto* project = std::get_if<ProjectOperator>(&node.operation);
  if (project == nullptr) return describe_scan(node, relations);
  BlockInput input = describe_nullable_input(node.children[0], relations);
  const ColumnSet columns = get_available_columns(*input.node);
  for (auto [column_id, value] : project->expressions) {
    // Only one level is inlined, which bounds the size of the result.
    if (reads_only(value, columns) && !is_volatile(value) &&
        is_null_rejecting(make_not(make_is_null(value)), columns)) {
      normalize_time_zones(value);
      input.definitions.emplace(column_id, std::move(value));
    } else {
      input.columns.emplace_back(column_id, 0);
    }
  }
  return input;
}

class BlockBuilder {
 public:
  BlockBuilder(const QueryPlan& plan, std::span<const ScannedRelation> relations)
      : plan_(plan), relations_(relations) {}

  std::optional<QueryBlock> build_block(const PlanNode& aggregation) {
    const auto& grouping = std::get<AggregateOperator>(aggregation.operation);
    add_subtree(aggregation.children[0], /*accepts_expansion=*/true);
    for (const ColumnId key : grouping.keys) block_.keys.push_back(inline_column(key));
    for (const Aggregate& aggregate : grouping.aggregates) add_aggregate(aggregate);
    return is_supported_ ? std::optional(std::move(block_)) : std::nullopt;
  }

 private:
  Expression inline_definitions(Expression expression) {
    if (!is_supported_) return expression;
    substitute_columns(expression, definitions_);
    size_t operation_count = 0;
    is_supported_ = !has_subexpression(expression, [&](const Expression& part) {
      operation_count += !part.arguments.empty();
      return part.is_volatile || operation_count > kMaxInlinedOperationCount;
    });
    normalize_time_zones(expression);
    return expression;
  }

  Expression inline_column(ColumnId column_id) {
    return inline_definitions(make_column(plan_, column_id));
  }

  void add_aggregate(const Aggregate& aggregate) {
    BlockAggregate& result = block_.aggregates.emplace_back(aggregate.function);
    if (aggregate.argument) result.argument = inline_column(*aggregate.argument);
    if (aggregate.filter) result.set_filter(inline_column(*aggregate.filter));
    result.collation = aggregate.collation;
  }

  void add_subtree(const PlanNode& node, bool accepts_expansion = false) {
    using enum JoinKind;
    const auto* filter = std::get_if<FilterOperator>(&node.operation);
    const auto* expand = std::get_if<ExpandOperator>(&node.operation);
    const auto* join = std::get_if<JoinOperator>(&node.operation);
    if (const auto* project = std::get_if<ProjectOperator>(&node.operation)) {
      add_subtree(node.children[0], accepts_expansion);
      for (const auto& [column_id, expression] : project->expressions) {
        definitions_.emplace(column_id, inline_definitions(expression));
      }
    } else if (filter != nullptr && !filter->is_barrier) {
      add_subtree(node.children[0]);
      for (const Expression& conjunct : filter->filters) {
        block_.filters.push_back(inline_definitions(conjunct));
      }
    } else if (expand != nullptr && accepts_expansion) {
      add_subtree(node.children[0], accepts_expansion);
      RowWiseOperator& expansion = block_.expansions.emplace_back(&node);
      for (const ColumnId key : expand->keys) expansion.expressions.push_back(inline_column(key));
    } else if (join != nullptr && join->kind == kInner) {
      for (const PlanNode& child : node.children) add_subtree(child);
      for (const Expression& condition : join->conditions) {
        block_.filters.push_back(inline_definitions(condition));
        // The inner joins would become a cross product.
        is_supported_ &= !reads_any(block_.filters.back(), outer_join_columns_);
      }
    } else if (join != nullptr && contains(std::array{kLeft, kSemi, kAnti, kMark}, join->kind)) {
      add_subtree(node.children[0]);
      if (join->kind == kLeft) add_nullable_input(node.children[1]);
      add_row_wise_join(node, *join);
    } else {
      add_input(node);
    }
  }

  void add_input(const PlanNode& node) {
    BlockInput& input = block_.inputs.emplace_back(describe_input(node, relations_));
    for (Expression& filter : input.filters) normalize_time_zones(filter);
    for (const auto& [column_id, number] : input.columns) {
      if (contains(relations_[input.get_table_index()].not_null_columns, number)) {
        block_.not_null_columns.insert(column_id);
      }
    }
  }

  void add_nullable_input(const PlanNode& node) {
    BlockInput input = describe_nullable_input(node, relations_);
    if (input.relation_id == 0) return;
    for (Expression& filter : input.filters) normalize_time_zones(filter);
    input.join_index = block_.joins.size();
    block_.inputs.push_back(std::move(input));
  }

  void add_row_wise_join(const PlanNode& node, const JoinOperator& join) {
    std::vector<Expression>& expressions = block_.joins.emplace_back(&node).expressions;
    for (const Expression& condition : join.conditions) {
      expressions.push_back(inline_definitions(condition));
    }
    if (join.in_columns) expressions.push_back(inline_column(join.in_columns->first));
    outer_join_columns_.merge(get_available_columns(node.children[1]));
    if (join.kind == JoinKind::kMark) outer_join_columns_.insert(join.mark_column);
  }

  const QueryPlan& plan_;
  const std::span<const ScannedRelation> relations_;
  QueryBlock block_;
  ColumnDefinitions definitions_;
  ColumnSet outer_join_columns_;
  bool is_supported_ = true;
};

}  // namespace

void BlockAggregate::set_filter(Expression filter) {
  if (argument && argument->kind == ExpressionKind::kCase && argument->arguments.size() > 1 &&
      argument->arguments[0] == filter) {
    argument = Expression(std::move(argument->arguments[1]));
  }
  filters = split_conjuncts({std::move(filter)});
}

uint32_t BlockInput::get_table_index() const {
  return std::get<ScanOperator>((node->children.empty() ? *node : node->children[0]).operation)
      .table_index;
}

PlanNode BlockInput::copy_without_filters() const {
  PlanNode copy = *node;
  visit_plan(copy, [](PlanNode& part) {
    if (auto* scan = get_operator<ScanOperator>(part)) scan->filters.clear();
  });
  return copy;
}

std::optional<QueryBlock> flatten_aggregation(const QueryPlan& plan, const PlanNode& aggregation,
                                              std::span<const ScannedRelation> relations) {
  return BlockBuilder(plan, relations).build_block(aggregation);
}

}  // namespace mpp
