#include "execution/runtime/plan_validation.h"
#include "execution/group_join/supported_aggregations.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "common/error.h"
#include "execution/expression/set_kernels.h"
#include "execution/pipeline/columns.h"

namespace mpp {
namespace {

bool has_valid_argument_count(const Expression& expression) {
  const size_t count = expression.arguments.size();
  switch (expression.kind) {
    case ExpressionKind::kCompare:
      return count == 2;
    case ExpressionKind::kNot:
    case ExpressionKind::kIsNull:
      return count == 1;
    case ExpressionKind::kCase:
      return count % 2 == 1;
    case ExpressionKind::kInList:
    case ExpressionKind::kCoalesce:
    case ExpressionKind::kGreatest:
    case ExpressionKind::kLeast:
      return count > 0;
    default:
      return expression.kind <= ExpressionKind::kPostgresCall;
  }
}

bool is_value_of_type(const Value& value, TypeId type_id) {
  if (is_null(value)) return true;
  if (type_id == TypeId::kNumeric) return std::holds_alternative<std::string>(value);
  return value.index() == 1 + static_cast<size_t>(get_physical_type(type_id));
}

// Validates one plan node without its children.
class NodeValidator {
 public:
  // `processes` run the slice that contains `node`.
  NodeValidator(const QueryPlan& plan, const PlanNode& node, std::span<const NodeIndex> processes,
                size_t node_count)
      : plan_(plan), node_(node), processes_(processes), node_count_(node_count) {}

  void validate() {
    for (const PlanNode& child : node_.children) define_columns(child.output_columns);
    std::visit([this](const auto& operation) { check_operator(operation); }, node_.operation);
    check_columns(node_.output_columns);
  }

  void require(bool condition, std::string_view problem) const {
    if (!condition) {
      throw_error(sqlstate::kProtocolViolation, "plan node {} is malformed: {}", node_.id, problem);
    }
  }

 private:
  [[nodiscard]] TypeId get_type_id(ColumnId column_id) const {
    require(column_id < plan_.column_types.size(), "a column id has no type");
    const TypeId type_id = plan_.column_types[column_id].id;
    require(type_id <= TypeId::kOpaque, "a column has an unknown type");
    return type_id;
  }
  void define_column(ColumnId column_id) {
    std::ignore = get_type_id(column_id);
    available_columns_.insert(column_id);
  }
  void define_columns(std::span<const ColumnId> column_ids) {
    for (const ColumnId column_id : column_ids) define_column(column_id);
  }
  void check_column(ColumnId column_id) const {
    if (!available_columns_.contains(column_id)) {
      require(false, fmt::format("column {} is not available", column_id));
    }
  }
  void check_columns(std::span<const ColumnId> column_ids) const {
    for (const ColumnId column_id : column_ids) check_column(column_id);
  }
  void check_sort_keys(std::span<const SortKey> keys) const {
    for (const SortKey& key : keys) {
      check_column(key.column_id);
      const TypeId type_id = get_type_id(key.column_id);
      require(!key.collation || type_id == TypeId::kText || type_id == TypeId::kBpchar,
              "a key with a collation is not text");
    }
  }
  void check_child_count(size_t count) const {
    require(node_.children.size() == count, "the number of children is wrong");
  }
  void check_representation(TypeId type_id, ColumnId column_id) const {
    const TypeId column_type_id = get_type_id(column_id);
    require(get_physical_type(type_id) == get_physical_type(column_type_id) &&
                (type_id == TypeId::kNumeric) == (column_type_id == TypeId::kNumeric),
            "a column is defined or read with another type");
  }
  void check_expression(const Expression& root) const {
    visit_expression(root, [this](const Expression& expression) {
      require(has_valid_argument_count(expression) && expression.type.id <= TypeId::kOpaque &&
                  expression.comparison <= Comparison::kGreaterEqual,
              "an expression has an unknown kind or type, or a wrong number of arguments");
      if (expression.kind == ExpressionKind::kColumn) {
        check_column(expression.column_id);
        check_representation(expression.type.id, expression.column_id);
      }
      require(expression.kind != ExpressionKind::kConstant ||
                  is_value_of_type(expression.value, expression.type.id),
              "a constant does not have its type");
    });
  }
  void check_predicates(std::span<const Expression> predicates) const {
    for (const Expression& predicate : predicates) {
      check_expression(predicate);
      require(predicate.type.id == TypeId::kBool, "a predicate is not boolean");
    }
  }
  void check_key_pair(ColumnId left, ColumnId right) const {
    require(contains_column(node_.children[0].output_columns, left) &&
                contains_column(node_.children[1].output_columns, right) &&
                are_comparable(get_type_id(left), get_type_id(right)),
            "a join key is not available or not comparable");
  }

  void check_operator(const ScanOperator& scan) {
    check_child_count(0);
    for (const ScanColumn& column : scan.columns) {
      define_column(column.column_id);
      check_representation(column.schema.type.id, column.column_id);
      require(is_value_of_type(column.schema.missing_value, column.schema.type.id),
              "a missing value does not have its column's type");
    }
    check_predicates(scan.filters);
    if (!scan.difference) return;
    const std::vector<ColumnId>& identity = scan.difference->identity_columns;
    const std::vector<ColumnId>& columns =
        get_shared_plan(scan.difference->plan_index).root.output_columns;
    check_columns(identity);
    require(!identity.empty() && columns.size() == scan.columns.size() + 1 &&
                std::ranges::none_of(
                    identity, [&](ColumnId id) { return get_type_id(id) == TypeId::kOpaque; }),
            "the difference has no comparable identity, or a wrong number of columns");
    for (size_t index = 0; index < scan.columns.size(); ++index) {
      check_representation(scan.columns[index].schema.type.id, columns[index]);
    }
    check_representation(TypeId::kInt64, columns.back());
  }
  [[nodiscard]] const SharedPlan& get_shared_plan(uint32_t plan_index) const {
    require(plan_index < plan_.shared_plans.size(), "the shared plan does not exist");
    const SharedPlan& shared = plan_.shared_plans[plan_index];
    require(std::ranges::all_of(processes_,
                                [&](NodeIndex process) {
                                  return std::ranges::count(shared.processes, process) > 0;
                                }),
            "the shared plan does not run in every process that scans it");
    return shared;
  }
  void check_operator(const ValuesOperator& values) {
    check_child_count(0);
    define_columns(values.columns);
    for (const std::vector<Value>& row : values.rows) {
      require(std::ranges::equal(row, values.columns,
                                 [this](const Value& value, ColumnId column_id) {
                                   return is_value_of_type(value, get_type_id(column_id));
                                 }),
              "a row does not match the columns");
    }
  }
  void check_operator(const PostgresScanOperator& scan) {
    check_child_count(0);
    require(processes_.front() == kCoordinatorIndex, "an external scan is not in the session");
    define_columns(scan.columns);
  }
  void check_operator(const SharedScanOperator& scan) {
    check_child_count(0);
    const SharedPlan& shared = get_shared_plan(scan.plan_index);
    require(scan.columns.size() == scan.source_columns.size(),
            "the number of the shared plan's columns is wrong");
    for (size_t index = 0; index < scan.columns.size(); ++index) {
      require(contains_column(shared.root.output_columns, scan.source_columns[index]),
              "the shared plan does not emit a column");
      check_representation(get_type_id(scan.source_columns[index]), scan.columns[index]);
    }
    define_columns(scan.columns);
  }
  void check_operator(const UnnestOperator& unnest) {
    check_child_count(1);
    check_expression(unnest.call);
    require((unnest.call.kind == ExpressionKind::kPostgresCall || has_set_kernel(unnest.call)) &&
                !unnest.columns.empty() && get_type_id(unnest.columns.back()) == TypeId::kInt64,
            "the function is unknown, or has no ordinality column");
    define_columns(unnest.columns);
  }
  void check_operator(const CopyScanOperator& scan) {
    check_child_count(0);
    require(processes_.front() != kCoordinatorIndex && scan.fields.size() == scan.columns.size(),
            "a COPY scan is in the session, or has a wrong number of columns");
    define_columns(scan.columns);
    check_predicates(scan.violations);
    if (scan.filter) check_predicates({&*scan.filter, 1});
    define_columns(scan.default_columns);
    for (size_t index = 0; index < scan.fields.size(); ++index) {
      check_representation(scan.fields[index].type.id, scan.columns[index]);
    }
  }
  void check_integer_columns(std::initializer_list<ColumnId> column_ids) const {
    check_columns(column_ids);
    for (const ColumnId column_id : column_ids) check_representation(TypeId::kInt64, column_id);
  }
  void check_operator(const ClaimOperator& claim) {
    check_child_count(1);
    require(processes_.front() != kCoordinatorIndex, "a claim is in the session");
    check_columns(claim.distribution_key);
    for (const auto& [old_key, new_key] : claim.assigned_keys) check_columns({{old_key, new_key}});
    for (const auto& [old_value, new_value] : claim.assigned_references)
      check_columns({{old_value, new_value}});
    check_integer_columns({claim.locator_column, claim.action_column});
    define_columns({{claim.outcome_column, claim.origin_column, claim.reference_mask_column}});
  }
  void check_operator(const WriteOperator& write) {
    check_child_count(1);
    if (const auto& claimed = write.claimed_input) {
      check_integer_columns({claimed->outcome_column, claimed->origin_column});
      if (claimed->reference_mask_column) check_integer_columns({*claimed->reference_mask_column});
      check_columns(claimed->deferred_columns);
      check_columns(claimed->changed_columns);
    }
    if (write.partition_column) check_integer_columns({*write.partition_column});
    check_columns(write.columns);
    available_columns_ = {write.columns.begin(), write.columns.end()};
    check_predicates(write.violations);
    require(processes_.front() != kCoordinatorIndex &&
                write.columns.size() == write.schema.columns.size(),
            "a write is in the session, or its columns do not match its schema");
    for (size_t index = 0; index < write.columns.size(); ++index) {
      check_representation(write.schema.columns[index].type.id, write.columns[index]);
    }
    available_columns_.clear();
  }
  void check_operator(const ExportOperator& operation) {
    check_child_count(1);
    const std::vector<ColumnId>& columns = node_.children[0].output_columns;
    require(!columns.empty() && std::ranges::max(processes_) < operation.targets.size(),
            "an export does not have a column, or a target for each process");
    check_representation(TypeId::kText, columns[0]);
    available_columns_.clear();
  }
  void check_operator(const EncodeOperator& encode) {
    check_child_count(1);
    const std::vector<ColumnId>& columns = node_.children[0].output_columns;
    const std::vector<OutputColumn>& outputs = encode.encoding.columns;
    require(
        columns.size() == std::max<size_t>(outputs.size(), 1) && node_.output_columns.size() == 2,
        "an encoder has a wrong number of columns");
    for (size_t index = 0; index < columns.size(); ++index)
      check_representation(
          outputs.empty() || outputs[index].is_list ? TypeId::kText : outputs[index].type_id,
          columns[index]);
    available_columns_.clear();
    define_columns(node_.output_columns);
    check_representation(TypeId::kText, node_.output_columns[0]);
    check_integer_columns({node_.output_columns[1]});
  }
  void check_operator(const FilterOperator& filter) const {
    check_child_count(1);
    check_predicates(filter.filters);
  }
  void check_operator(const ProjectOperator& project) {
    check_child_count(1);
    for (const auto& [column_id, expression] : project.expressions) {
      check_expression(expression);
      check_representation(expression.type.id, column_id);
    }
    for (const NamedExpression& named : project.expressions) define_column(named.column_id);
  }
  void check_operator(const JoinOperator& join) {
    check_child_count(2);
    require(join.kind <= JoinKind::kMark && join.left_keys.size() == join.right_keys.size() &&
                (!join.in_columns || join.kind == JoinKind::kMark),
            "the join kind or the number of keys is invalid");
    for (size_t index = 0; index < join.left_keys.size(); ++index) {
      check_key_pair(join.left_keys[index], join.right_keys[index]);
    }
    if (join.in_columns) check_key_pair(join.in_columns->first, join.in_columns->second);
    check_predicates(join.conditions);
    const bool is_right_only =
        join.kind == JoinKind::kRightSemi || join.kind == JoinKind::kRightAnti;
    if (is_right_only || join.kind == JoinKind::kSemi || join.kind == JoinKind::kAnti ||
        join.kind == JoinKind::kMark) {
      available_columns_.clear();
      define_columns(node_.children[is_right_only ? 1 : 0].output_columns);
    }
    if (join.kind == JoinKind::kMark) define_column(join.mark_column);
  }
  void check_operator(const AggregateOperator& aggregation) {
    check_child_count(1);
    require(aggregation.grouping_sets.empty(), "grouping sets were not expanded");
    check_columns(aggregation.keys);
    for (const Aggregate& aggregate : aggregation.aggregates) {
      require(aggregate.function <= AggregateFunction::kPercentile && !aggregate.is_distinct &&
                  (aggregate.argument || aggregate.function == AggregateFunction::kCountRows),
              "an aggregate is invalid");
      if (aggregate.argument) check_column(*aggregate.argument);
      if (aggregate.filter) check_column(*aggregate.filter);
      if (aggregate.weight) check_column(*aggregate.weight);
      const double fraction = aggregate.percentile.fraction;
      require(!aggregate.is_holistic() || (!aggregation.is_partial && !aggregation.keys.empty() &&
                                           fraction >= 0 && fraction <= 1),
              "a percentile is invalid");
    }
    available_columns_.clear();
    define_columns(aggregation.keys);
    for (const Aggregate& aggregate : aggregation.aggregates) define_column(aggregate.column_id);
    if (aggregation.group_join) check_group_join(aggregation, *aggregation.group_join);
  }
  void check_group_join(const AggregateOperator& aggregation, const GroupJoin& group_join) {
    require(!aggregation.is_partial && can_group_join(plan_, aggregation, group_join.key) &&
                (!group_join.key_count_column || aggregation.aggregates.empty()),
            "a group-join is invalid");
    if (group_join.key_count_column) define_column(*group_join.key_count_column);
  }
  void check_operator(const ExpandOperator& expand) {
    check_child_count(1);
    require(expand.keys.size() == expand.set_keys.size() && !expand.sets.empty(),
            "there is no set, or the number of set keys is wrong");
    check_columns(expand.keys);
    define_columns(expand.set_keys);
    define_column(expand.set_index_column);
  }
  void check_operator(const SortOperator& sort) const {
    check_child_count(1);
    check_sort_keys(sort.keys);
    require(sort.row_limit.value_or(0) >= 0, "the row limit is negative");
  }
  void check_operator(const LimitOperator& limit) const {
    check_child_count(1);
    require(limit.row_limit.value_or(0) >= 0 && limit.offset >= 0,
            "the row limit or the offset is negative");
  }
  void check_operator(const WindowOperator& window) {
    check_child_count(1);
    check_columns(window.partition_keys);
    check_sort_keys(window.order_keys);
    require(!window.is_input_sorted || window.partition_keys.empty(),
            "a window over sorted input has partition keys");
    for (const WindowFunction& function : window.functions) {
      require(function.kind <= WindowFunctionKind::kNthValue &&
                  function.aggregate_function <= AggregateFunction::kMoments &&
                  function.frame_part <= (function.kind == WindowFunctionKind::kAggregate
                                              ? FramePart::kRow
                                              : FramePart::kAll),
              "a window function is unknown");
      check_columns(function.arguments);
      if (function.filter) check_column(*function.filter);
    }
    for (const WindowFunction& function : window.functions) define_column(function.column_id);
  }
  void check_operator(const RankFilterOperator& filter) const {
    check_child_count(1);
    check_columns(filter.partition_keys);
    check_column(filter.order_key.column_id);
    require(filter.rank_limit >= 1 && filter.rank_limit <= kMaxRankLimit,
            "the rank limit is out of range");
    require(!filter.order_key.collation, "a rank filter has a collation");
  }
  void check_operator(const AppendOperator& append) {
    check_child_count(append.child_columns.size());
    for (size_t index = 0; index < node_.children.size(); ++index) {
      const std::vector<ColumnId>& emitted_columns = node_.children[index].output_columns;
      require(std::ranges::equal(append.columns, append.child_columns[index],
                                 [&](ColumnId column_id, ColumnId child_column_id) {
                                   return get_type_id(column_id) == get_type_id(child_column_id) &&
                                          (contains_column(emitted_columns, child_column_id) ||
                                           !contains_column(node_.output_columns, column_id));
                                 }),
              "a child's columns do not match");
    }
    available_columns_.clear();
    define_columns(append.columns);
  }
  void check_operator(const ExchangeOperator& exchange) const {
    check_child_count(1);
    check_columns(exchange.keys);
    if (exchange.is_keyed_by_locator) {
      require(exchange.keys.size() == 1, "an exchange by row locator does not have one key");
      check_integer_columns({exchange.keys[0]});
    }
    require(exchange.kind <= ExchangeKind::kConsolidate &&
                (exchange.kind != ExchangeKind::kGather || exchange.receivers.size() == 1),
            "the exchange kind is unknown, or a gather has several receivers");
    require(exchange.kind != ExchangeKind::kRepartition || !plan_.shards.empty(),
            "a plan with a repartition has no shards");
    const auto* scan = std::get_if<ScanOperator>(&node_.children[0].operation);
    require(
        exchange.caching == BroadcastCaching::kNone ||
            (exchange.caching <= BroadcastCaching::kRead &&
             exchange.kind == ExchangeKind::kBroadcast && exchange.senders == exchange.receivers &&
             scan != nullptr && scan->filters.empty() && scan->sample_fraction >= 1 &&
             scan->versions.is_current() && !scan->difference),
        "a cached exchange is not the broadcast of a whole table among its nodes");
    const auto* sort = std::get_if<SortOperator>(&node_.children[0].operation);
    require(exchange.merge_keys.empty() || (sort != nullptr && sort->keys == exchange.merge_keys &&
                                            exchange.receivers == std::vector{kCoordinatorIndex} &&
                                            exchange.senders != exchange.receivers),
            "a merge does not gather a sort by its keys from data nodes to the session");
    require(std::ranges::is_permutation(exchange.receivers, processes_),
            "the receivers are not the processes that run the enclosing slice");
    std::vector<NodeIndex> senders = exchange.senders;
    std::ranges::sort(senders);
    require(!senders.empty() && std::ranges::adjacent_find(senders) == senders.end() &&
                (senders.back() < node_count_ || senders.front() == kCoordinatorIndex),
            "the senders are not distinct nodes of the cluster");
  }

  const QueryPlan& plan_;
  const PlanNode& node_;
  std::span<const NodeIndex> processes_;
  size_t node_count_;
  absl::flat_hash_set<ColumnId> available_columns_;
};

void validate_subtree(const QueryPlan& plan, const PlanNode& node,
                      std::span<const NodeIndex> processes, size_t node_count,
                      size_t readable_plan_count, absl::flat_hash_set<uint32_t>& plan_node_ids) {
  NodeValidator validator(plan, node, processes, node_count);
  validator.require(node.id <= INT32_MAX && plan_node_ids.insert(node.id).second,
                    "the id is too large or not unique");
  validator.validate();
  // A cycle of shared plans would never finish.
  if (const std::optional<uint32_t> plan_index = find_scanned_plan_index(node)) {
    validator.require(*plan_index < readable_plan_count, "the shared plan is not an earlier one");
  }
  const auto* exchange = std::get_if<ExchangeOperator>(&node.operation);
  for (const PlanNode& child : node.children) {
    validator.require(find_cached_broadcast(child) == nullptr ||
                          (std::holds_alternative<JoinOperator>(node.operation) &&
                           &child == &node.children.back()),
                      "a cached broadcast is not the build side of a join");
    validate_subtree(plan, child, exchange != nullptr ? exchange->senders : processes, node_count,
                     readable_plan_count, plan_node_ids);
  }
}

}  // namespace

void validate_plan(const QueryPlan& plan, size_t node_count) {
  absl::flat_hash_set<uint32_t> plan_node_ids;
  for (size_t index = 0; index < plan.shared_plans.size(); ++index) {
    const SharedPlan& shared = plan.shared_plans[index];
    NodeValidator(plan, shared.root, shared.processes, node_count)
        .require(!shared.processes.empty(), "a shared plan runs in no process");
    validate_subtree(plan, shared.root, shared.processes, node_count, index, plan_node_ids);
  }
  validate_subtree(plan, plan.root, std::span(&kCoordinatorIndex, 1), node_count,
                   plan.shared_plans.size(), plan_node_ids);
}

}  // namespace mpp
