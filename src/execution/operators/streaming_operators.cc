// Operators that pass batches on without storing them.

#include <deque>
#include <numeric>

#include "execution/aggregate/partial_aggregate.h"
#include "execution/expression/evaluation_slicer.h"
#include "execution/operators/operators.h"
#include "execution/operators/row_filter.h"
#include "execution/window/rank_filter.h"

namespace mpp {
namespace {

class SelectionTransform final : public Transform {
 public:
  explicit SelectionTransform(ColumnSelector selector) : selector_(std::move(selector)) {}

  TransformResult transform(Batch& input, Batch& output) override {
    output = selector_.take_columns(input);
    return TransformResult::kNeedsInput;
  }

 private:
  ColumnSelector selector_;
};

class FilterTransform final : public Transform {
 public:
  FilterTransform(RowFilter filter, ColumnSelector selector)
      : filter_(std::move(filter)), selector_(std::move(selector)) {}

  TransformResult transform(Batch& input, Batch& output) override {
    const std::span<const uint32_t> row_indexes = filter_.select(input);
    if (row_indexes.size() == input.row_count) {
      output = selector_.take_columns(input);
    } else if (!row_indexes.empty()) {
      output = selector_.gather_rows(input, row_indexes);
    }
    return TransformResult::kNeedsInput;
  }

 private:
  RowFilter filter_;
  ColumnSelector selector_;
};

class JoinFilterTransform final : public Transform {
 public:
  JoinFilterTransform(std::span<const JoinFilter> filters, std::span<const ColumnId> input_columns,
                      std::span<const ColumnId> output_columns)
      : filters_(filters),
        input_columns_(input_columns),
        selector_(input_columns, output_columns) {}

  TransformResult transform(Batch& input, Batch& output) override {
    for (const auto& [column_id, filter, is_optional] : filters_) {
      filter->select(input.columns[find_column_index(input_columns_, column_id)], row_indexes_);
      if (row_indexes_.empty()) return TransformResult::kNeedsInput;
      if (row_indexes_.size() < input.row_count) input = select_rows(input, row_indexes_);
    }
    output = selector_.take_columns(input);
    return TransformResult::kNeedsInput;
  }

 private:
  std::span<const JoinFilter> filters_;
  std::span<const ColumnId> input_columns_;
  ColumnSelector selector_;
  std::vector<uint32_t> row_indexes_;
};

class ProjectTransform final : public Transform {
 public:
  // `selector` sees the input columns followed by the results.
  ProjectTransform(std::vector<std::unique_ptr<ExpressionEvaluator>> evaluators,
                   ColumnSelector selector, const EvaluationContext& context)
      : evaluators_(std::move(evaluators)), selector_(std::move(selector)), slicer_(context) {}

  TransformResult transform(Batch& input, Batch& output) override {
    const uint32_t row_count = slicer_.evaluate_prefix(input, offset_, [&](const Batch& rows) {
      results_.clear();
      for (const auto& evaluator : evaluators_) results_.push_back(evaluator->evaluate(rows));
    });
    const uint32_t offset = std::exchange(offset_, (offset_ + row_count) % input.row_count);
    Batch rows =
        row_count == input.row_count ? std::move(input) : slice_rows(input, offset, row_count);
    std::ranges::move(results_, std::back_inserter(rows.columns));
    output = selector_.take_columns(rows);
    return offset_ == 0 ? TransformResult::kNeedsInput : TransformResult::kHasMoreOutput;
  }

 private:
  std::vector<std::unique_ptr<ExpressionEvaluator>> evaluators_;
  ColumnSelector selector_;
  EvaluationSlicer slicer_;
  std::vector<Vector> results_;
  // The first input row that has no output yet.
  uint32_t offset_ = 0;
};

class ExpandTransform final : public Transform {
 public:
  // `selector` sees the input columns followed by the set keys and the set index.
  ExpandTransform(const ExpandOperator& expand, std::vector<size_t> key_indexes,
                  ColumnSelector selector)
      : expand_(expand), key_indexes_(std::move(key_indexes)), selector_(std::move(selector)) {}

  TransformResult transform(Batch& input, Batch& output) override {
    Batch expanded = input;
    for (size_t index = 0; index < key_indexes_.size(); ++index) {
      const Vector& key = input.columns[key_indexes_[index]];
      expanded.columns.push_back(contains_column(expand_.sets[set_index_], expand_.keys[index])
                                     ? key
                                     : make_constant_vector(key.type_id, {}, input.row_count));
    }
    expanded.columns.push_back(
        make_constant_vector(TypeId::kInt32, static_cast<int64_t>(set_index_), input.row_count));
    output = selector_.take_columns(expanded);
    set_index_ = (set_index_ + 1) % expand_.sets.size();
    return set_index_ == 0 ? TransformResult::kNeedsInput : TransformResult::kHasMoreOutput;
  }

 private:
  const ExpandOperator& expand_;
  std::vector<size_t> key_indexes_;
  ColumnSelector selector_;
  size_t set_index_ = 0;
};

// Shared by all tasks. The rows at positions [begin, end) of the input are emitted.
struct LimitState {
  uint64_t begin = 0;
  uint64_t end = UINT64_MAX;
  std::atomic<uint64_t> position = 0;
};

class LimitTransform final : public Transform {
 public:
  explicit LimitTransform(LimitState& state) : state_(state) {}

  TransformResult transform(Batch& input, Batch& output) override {
    const uint64_t position = state_.position.fetch_add(input.row_count);
    const uint64_t begin = std::max(position, state_.begin);
    const uint64_t end = std::min(position + input.row_count, state_.end);
    if (begin < end) output = slice_rows(input, begin - position, end - begin);
    return end == state_.end ? TransformResult::kFinished : TransformResult::kNeedsInput;
  }

 private:
  LimitState& state_;
};

class StreamingOperator final : public PhysicalOperator {
 public:
  StreamingOperator(const SliceContext& slice, const PlanNode& node, InputRequirements requirements)
      : evaluation_(slice.query.evaluation),
        counters_(slice.get_counters(node)),
        input_(slice, node.children[0]),
        output_columns_(std::move(requirements.columns)),
        input_columns_(intersect_columns(output_columns_, node.children[0].output_columns)) {
    if (const auto* filter = std::get_if<FilterOperator>(&node.operation)) {
      configure_filter(*filter);
    } else if (const auto* project = std::get_if<ProjectOperator>(&node.operation)) {
      configure_project(*project);
      for (JoinFilter& join_filter : requirements.join_filters) {
        join_filter.column_id = *find_projected_column(*project, join_filter.column_id);
      }
    } else if (const auto* expand = std::get_if<ExpandOperator>(&node.operation)) {
      configure_expand(*expand);
    } else if (const auto* unnest = std::get_if<UnnestOperator>(&node.operation)) {
      add_referenced_columns(input_columns_, unnest->call);
      create_transform_ = [this, context = slice.get_operator_context(node)] {
        return make_unnest_transform(context, input_columns_, output_columns_);
      };
    } else if (std::holds_alternative<RankFilterOperator>(node.operation)) {
      input_columns_ = node.children[0].output_columns;
      create_transform_ = [this, context = slice.get_operator_context(node)] {
        return make_rank_filter(context, output_columns_);
      };
    } else if (std::holds_alternative<AggregateOperator>(node.operation)) {
      configure_partial_aggregate(slice.get_operator_context(node));
    } else {
      configure_limit(std::get<LimitOperator>(node.operation));
    }
    input_.open(
        {input_columns_, std::move(requirements.join_filters), std::move(requirements.top_rows)});
  }

  std::optional<Pipeline> get_next_pipeline() override {
    if (limit_.position >= limit_.end || limit_.begin == limit_.end) input_.close();
    std::optional<Pipeline> pipeline = input_.get_next_pipeline();
    if (pipeline && !pipeline->has_sink()) add_transform(*pipeline, counters_, create_transform_);
    return pipeline;
  }

 private:
  void configure_filter(const FilterOperator& filter) {
    for (const Expression& conjunct : filter.filters) {
      add_referenced_columns(input_columns_, conjunct);
    }
    create_transform_ = [this, &filter] {
      return std::make_unique<FilterTransform>(
          RowFilter(filter.filters, input_columns_, evaluation_),
          ColumnSelector(input_columns_, output_columns_));
    };
  }

  void configure_project(const ProjectOperator& project) {
    std::vector<const NamedExpression*> used_expressions;
    for (const NamedExpression& named : project.expressions) {
      // An unused expression may still have side effects or raise an error.
      if (named.expression.kind == ExpressionKind::kColumn &&
          !contains_column(output_columns_, named.column_id)) {
        continue;
      }
      used_expressions.push_back(&named);
      add_referenced_columns(input_columns_, named.expression);
    }
    create_transform_ = [this, used_expressions] {
      std::vector<std::unique_ptr<ExpressionEvaluator>> evaluators;
      std::vector<ColumnId> columns = input_columns_;
      for (const NamedExpression* named : used_expressions) {
        evaluators.push_back(
            ExpressionEvaluator::create(named->expression, input_columns_, evaluation_));
        columns.push_back(named->column_id);
      }
      return std::make_unique<ProjectTransform>(
          std::move(evaluators), ColumnSelector(columns, output_columns_), evaluation_);
    };
  }

  void configure_expand(const ExpandOperator& expand) {
    add_columns(input_columns_, expand.keys);
    create_transform_ = [this, &expand] {
      std::vector<ColumnId> columns = input_columns_;
      columns.insert(columns.end(), expand.set_keys.begin(), expand.set_keys.end());
      columns.push_back(expand.set_index_column);
      return std::make_unique<ExpandTransform>(expand,
                                               find_column_indexes(input_columns_, expand.keys),
                                               ColumnSelector(columns, output_columns_));
    };
  }

  void configure_partial_aggregate(const OperatorContext& context) {
    input_columns_ = context.node.children[0].output_columns;
    create_transform_ = [this, context] {
      return make_partial_aggregate(context, output_columns_);
    };
  }

  void configure_limit(const LimitOperator& limit) {
    input_columns_ = output_columns_;
    limit_.begin = limit.offset;
    if (limit.row_limit) limit_.end = limit_.begin + *limit.row_limit;
    create_transform_ = [this] { return std::make_unique<LimitTransform>(limit_); };
  }

  const EvaluationContext& evaluation_;
  PlanNodeCounters& counters_;
  PlanInput input_;
  std::vector<ColumnId> output_columns_;
  std::vector<ColumnId> input_columns_;
  std::function<std::unique_ptr<Transform>()> create_transform_;
  LimitState limit_;
};

// Runs its children one after the other.
class UnionAll final : public PhysicalOperator {
 public:
  UnionAll(const SliceContext& slice, const PlanNode& node, const InputRequirements& requirements)
      : counters_(slice.get_counters(node)) {
    const auto& append = std::get<AppendOperator>(node.operation);
    for (size_t index = 0; index < node.children.size(); ++index) {
      const auto translate = [&](ColumnId& column_id) {
        column_id = append.child_columns[index][find_column_index(append.columns, column_id)];
      };
      InputRequirements child_requirements = requirements;
      std::ranges::for_each(child_requirements.columns, translate);
      std::ranges::for_each(child_requirements.join_filters, translate, &JoinFilter::column_id);
      branches_.emplace_back(slice, node.children[index], std::move(child_requirements));
    }
  }

  std::optional<Pipeline> get_next_pipeline() override {
    for (; !branches_.empty(); branches_.pop_front()) {
      Branch& branch = branches_.front();
      std::optional<Pipeline> pipeline = branch.input.get_next_pipeline();
      if (!pipeline) continue;
      if (!pipeline->has_sink() && !branch.filters.empty()) {
        add_transform(*pipeline, counters_, [&branch] {
          return std::make_unique<JoinFilterTransform>(branch.filters, branch.input_columns,
                                                       branch.output_columns);
        });
      }
      return pipeline;
    }
    return std::nullopt;
  }

 private:
  struct Branch {
    Branch(const SliceContext& slice, const PlanNode& child, InputRequirements requirements)
        : input(slice, child), output_columns(requirements.columns) {
      for (JoinFilter& filter : std::exchange(requirements.join_filters, {})) {
        const bool is_pushed_down = can_apply_join_filter(child, filter.column_id);
        if (!is_pushed_down) add_columns(requirements.columns, std::span(&filter.column_id, 1));
        (is_pushed_down ? requirements.join_filters : filters).push_back(std::move(filter));
      }
      input_columns = requirements.columns;
      input.open(std::move(requirements));
    }

    PlanInput input;
    std::vector<ColumnId> output_columns;
    std::vector<ColumnId> input_columns;
    // The join filters that no scan of the child can apply.
    std::vector<JoinFilter> filters;
  };

  PlanNodeCounters& counters_;
  std::deque<Branch> branches_;
};

}  // namespace

void add_column_selection(Pipeline& pipeline, PlanNodeCounters& counters,
                          std::span<const ColumnId> input_columns,
                          std::span<const ColumnId> output_columns) {
  if (std::ranges::equal(input_columns, output_columns)) return;
  add_transform(pipeline, counters, [selector = ColumnSelector(input_columns, output_columns)] {
    return std::make_unique<SelectionTransform>(selector);
  });
}

std::unique_ptr<PhysicalOperator> make_streaming_operator(const SliceContext& slice,
                                                          const PlanNode& node,
                                                          InputRequirements requirements) {
  return std::make_unique<StreamingOperator>(slice, node, std::move(requirements));
}

std::unique_ptr<PhysicalOperator> make_append_operator(const SliceContext& slice,
                                                       const PlanNode& node,
                                                       InputRequirements requirements) {
  return std::make_unique<UnionAll>(slice, node, std::move(requirements));
}

}  // namespace mpp
