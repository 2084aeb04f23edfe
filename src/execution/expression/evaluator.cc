#include <algorithm>

#include "common/vector_builder.h"
#include "execution/expression/comparison.h"
#include "execution/expression/evaluation_slicer.h"
#include "execution/expression/kernel.h"
#include "execution/expression/node.h"
#include "execution/expression/packed_list.h"
#include "execution/expression/run_evaluation.h"
#include "execution/expression/time_zone.h"
#include "execution/time_slice.h"

namespace mpp {
namespace {

class ColumnNode final : public ExpressionNode {
 public:
  explicit ColumnNode(size_t column_index) : column_index_(column_index) {}
  Vector evaluate(const Batch& input) override { return input.columns[column_index_]; }

 private:
  size_t column_index_;
};

class ConstantNode final : public ExpressionNode {
 public:
  explicit ConstantNode(const Expression& constant)
      : vector_(make_constant_vector(constant.type.id, constant.value, 1)) {}
  Vector evaluate(const Batch& input) override {
    vector_.row_count = input.row_count;
    return vector_;
  }

 private:
  Vector vector_;
};

class KernelNode final : public ExpressionNode {
 public:
  KernelNode(Kernel kernel, const Expression& call, const CompilationScope& scope)
      : kernel_(std::move(kernel)),
        type_id_(call.type.id),
        is_evaluated_per_run_(call.kind == ExpressionKind::kFunction &&
                              KernelRegistry::find_entry(call)->traits.is_expensive),
        context_(scope.context),
        children_(compile_arguments(call, scope)) {}

  Vector evaluate(const Batch& input) override {
    std::vector<Vector> arguments;
    arguments.reserve(children_.size());
    bool is_constant = true;
    for (const NodePointer& child : children_) {
      arguments.push_back(decode_dictionary(child->evaluate(input)));
      is_constant &= arguments.back().layout == Layout::kConstant;
    }
    if (!is_constant) {
      const auto call_kernel = [this](Arguments rows) {
        return std::ranges::any_of(rows, has_long_numerics) ? evaluate_cancellably(rows)
                                                            : kernel_(rows);
      };
      return is_evaluated_per_run_ ? evaluate_per_run(arguments, call_kernel)
                                   : call_kernel(arguments);
    }
    for (Vector& argument : arguments) argument.row_count = 1;
    Vector result = decode_dictionary(kernel_(arguments));
    result.layout = Layout::kConstant;
    result.row_count = input.row_count;
    return result;
  }

 private:
  // Arithmetic takes time quadratic in the number of digits: up to a second per row.
  static bool has_long_numerics(const Vector& vector) {
    constexpr size_t kLongDigitCount = 2000;
    if (vector.type_id != TypeId::kNumeric || vector.physical_type != PhysicalType::kString) {
      return false;
    }
    const std::span texts(vector.get_values<std::string_view>(),
                          vector.layout == Layout::kConstant ? 1 : vector.row_count);
    return std::ranges::any_of(texts, [](auto text) { return text.size() > kLongDigitCount; });
  }

  Vector evaluate_cancellably(Arguments arguments) {
    VectorBuilder builder(type_id_);
    std::vector<Vector> row_arguments(arguments.size());
    for (uint32_t row = 0; row < arguments[0].row_count; ++row) {
      yield_time_slice();
      if (context_.is_cancelled) throw Error(sqlstate::kQueryCanceled, "the query was cancelled");
      std::ranges::transform(arguments, row_arguments.begin(),
                             [=](const Vector& argument) { return slice_rows(argument, row, 1); });
      builder.append_vector(kernel_(row_arguments));
    }
    return builder.finish();
  }

  Kernel kernel_;
  TypeId type_id_;
  bool is_evaluated_per_run_;
  const EvaluationContext& context_;
  std::vector<NodePointer> children_;
};

class IsNullNode final : public ExpressionNode {
 public:
  explicit IsNullNode(NodePointer child) : child_(std::move(child)) {}
  Vector evaluate(const Batch& input) override {
    const Mask nulls = get_null_mask(child_->evaluate(input));
    if (!nulls) return make_constant_vector(TypeId::kBool, int64_t{0}, input.row_count);
    return generate_vector<int64_t>(TypeId::kBool, input.row_count,
                                    [is_null = nulls.get()](size_t row) { return is_null[row]; });
  }

 private:
  NodePointer child_;
};

class PostgresCallNode final : public ExpressionNode {
 public:
  PostgresCallNode(const Expression& call, const CompilationScope& scope)
      : call_(call), context_(scope.context), children_(compile_arguments(call, scope)) {}

  Vector evaluate(const Batch& input) override {
    if (context_.postgres_evaluator == nullptr) {
      throw Error(sqlstate::kInternalError, "the evaluation context has no PostgreSQL evaluator");
    }
    Batch arguments{.row_count = input.row_count};
    for (const NodePointer& child : children_) arguments.columns.push_back(child->evaluate(input));
    if (!call_.is_volatile && arguments.columns.size() == 1 &&
        arguments.columns[0].layout == Layout::kDictionary) {
      return evaluate_distinct_codes(arguments.columns[0]);
    }
    const auto call_evaluator = [this](Arguments rows) {
      return context_.postgres_evaluator->evaluate(
          call_, {{rows.begin(), rows.end()}, rows[0].row_count}, context_);
    };
    if (!call_.is_volatile && !children_.empty())
      return evaluate_per_run(arguments.columns, call_evaluator);
    return context_.postgres_evaluator->evaluate(call_, arguments, context_);
  }

 private:
  // Evaluates each referenced entry of the dictionary once.
  Vector evaluate_distinct_codes(const Vector& argument) {
    absl::flat_hash_map<uint32_t, uint32_t> result_index_by_code;
    std::vector<uint32_t> distinct_codes;
    std::vector<uint32_t> result_indexes(argument.row_count);
    for (uint32_t row_index = 0; row_index < argument.row_count; ++row_index) {
      const uint32_t code = argument.codes[row_index];
      const auto [entry, is_new] = result_index_by_code.try_emplace(code, distinct_codes.size());
      if (is_new) distinct_codes.push_back(code);
      result_indexes[row_index] = entry->second;
    }
    const Batch arguments{{select_rows(*argument.dictionary, distinct_codes)},
                          static_cast<uint32_t>(distinct_codes.size())};
    return select_rows(context_.postgres_evaluator->evaluate(call_, arguments, context_),
                       result_indexes);
  }

  Expression call_;
  const EvaluationContext& context_;
  std::vector<NodePointer> children_;
};

Vector negate_booleans(Arguments arguments) {
  Vector result = generate_vector<int64_t>(
      TypeId::kBool, arguments[0].row_count,
      [values = arguments[0].get_values<int64_t>()](size_t row) { return values[row] == 0; });
  result.nulls = arguments[0].nulls;
  return result;
}

// GREATEST and LEAST ignore NULL arguments, and keep the first of equal ones.
Vector select_extremum(Comparison is_better, Arguments arguments) {
  Vector best = arguments[0];
  for (const Vector& candidate : arguments.subspan(1)) {
    Mask replaces = get_boolean_mask(compare_vectors(is_better, candidate, best), true);
    if (const Mask nulls = get_null_mask(best)) {
      for_each_row(best.row_count, [output = replaces.get(), is_null = nulls.get()](size_t row) {
        output[row] |= is_null[row];
      });
    }
    best = blend_vectors(replaces.get(), candidate, std::move(best));
  }
  return best;
}

Kernel make_kernel(const Expression& expression, const SessionSettings& settings) {
  switch (expression.kind) {
    case ExpressionKind::kCompare:
      return [comparison = expression.comparison](Arguments arguments) {
        return compare_vectors(comparison, arguments[0], arguments[1]);
      };
    case ExpressionKind::kNot:
      return negate_booleans;
    case ExpressionKind::kGreatest:
      return std::bind_front(select_extremum, Comparison::kGreater);
    case ExpressionKind::kLeast:
      return std::bind_front(select_extremum, Comparison::kLess);
    default:
      break;
  }
  const KernelEntry* entry = KernelRegistry::find_entry(expression);
  if (Kernel kernel = entry != nullptr ? entry->factory(expression, settings) : nullptr) {
    return kernel;
  }
  throw_error(sqlstate::kInternalError, "function \"{}\" has no native kernel for its arguments",
              expression.text);
}

class CompiledExpression final : public ExpressionEvaluator {
 public:
  CompiledExpression(TypeId type_id, NodePointer root, const EvaluationContext& context)
      : type_id_(type_id), root_(std::move(root)), slicer_(context) {}

  Vector evaluate(const Batch& input) override {
    if (input.row_count == 0) return make_flat_vector(type_id_, 0);
    Vector part;
    const auto evaluate_part = [&](const Batch& rows) { part = root_->evaluate(rows); };
    if (slicer_.evaluate_prefix(input, 0, evaluate_part) == input.row_count) return part;
    VectorBuilder builder(type_id_);
    for (builder.append_vector(part); builder.get_row_count() < input.row_count;) {
      yield_time_slice();
      slicer_.evaluate_prefix(input, builder.get_row_count(), evaluate_part);
      builder.append_vector(part);
    }
    return builder.finish();
  }

  void select(const Batch& input, std::vector<uint32_t>& row_indexes) override {
    collect_set_rows(get_boolean_mask(evaluate(input), true).get(), input.row_count, row_indexes);
  }

 private:
  TypeId type_id_;
  NodePointer root_;
  EvaluationSlicer slicer_;
};

}  // namespace

size_t CompilationScope::get_column_index(ColumnId column_id) const {
  const auto position = std::ranges::find(input_columns, column_id);
  if (position == input_columns.end()) {
    throw_error(sqlstate::kInternalError, "column {} is not an input of the expression", column_id);
  }
  return position - input_columns.begin();
}

ExpressionProperties analyze_expression(const Expression& expression) {
  ExpressionProperties properties;
  visit_expression(expression, [&](const Expression& node) {
    if (node.kind == ExpressionKind::kColumn) properties.columns.push_back(node.column_id);
    if (node.kind == ExpressionKind::kInList) {
      properties.is_expensive |= node.arguments.size() > kMaxComparedListLength + 1;
    }
    properties.is_volatile |= node.is_volatile;
    // A value generator has no kernel entry. Like a PostgreSQL call, it then counts as able to
    // fail, which keeps rewrites from moving or repeating it.
    if (node.kind == ExpressionKind::kFunction || node.kind == ExpressionKind::kPostgresCall) {
      const bool is_postgres_call = node.kind == ExpressionKind::kPostgresCall;
      const KernelEntry* entry = is_postgres_call ? nullptr : KernelRegistry::find_entry(node);
      const KernelTraits traits = entry != nullptr ? entry->traits : kExpensive;
      properties.can_raise_error |= traits.can_raise_error;
      properties.is_expensive |= traits.is_expensive;
      properties.has_postgres_call |= is_postgres_call;
    }
  });
  std::ranges::sort(properties.columns);
  const auto duplicates = std::ranges::unique(properties.columns);
  properties.columns.erase(duplicates.begin(), duplicates.end());
  return properties;
}

std::vector<NodePointer> compile_arguments(const Expression& expression,
                                           const CompilationScope& scope) {
  std::vector<NodePointer> nodes;
  nodes.reserve(expression.arguments.size());
  for (const Expression& argument : expression.arguments) {
    nodes.push_back(compile_expression(argument, scope));
  }
  return nodes;
}

NodePointer compile_expression(const Expression& expression, const CompilationScope& scope) {
  if (!expression.arguments.empty() && !scope.is_memoized) {
    const ExpressionProperties properties = analyze_expression(expression);
    if (properties.columns.size() == 1 && !properties.is_volatile) {
      return compile_memoized(expression, properties, scope);
    }
  }
  switch (expression.kind) {
    case ExpressionKind::kColumn:
      return std::make_unique<ColumnNode>(scope.get_column_index(expression.column_id));
    case ExpressionKind::kConstant:
      return std::make_unique<ConstantNode>(expression);
    case ExpressionKind::kAnd:
    case ExpressionKind::kOr:
      return compile_connective(expression, scope);
    case ExpressionKind::kIsNull:
      return std::make_unique<IsNullNode>(compile_expression(expression.arguments.at(0), scope));
    case ExpressionKind::kInList:
      return compile_in_list(expression, scope);
    case ExpressionKind::kCase:
      return compile_case(expression, scope);
    case ExpressionKind::kCoalesce:
      return compile_coalesce(expression, scope);
    case ExpressionKind::kPostgresCall:
      return std::make_unique<PostgresCallNode>(expression, scope);
    default:
      if (expression.is_volatile) return compile_value_generator(expression, scope);
      if (expression.kind == ExpressionKind::kFunction &&
          expression.text == kZoneConversionFunction)
        return compile_zone_conversion(expression, scope);
      if (expression.kind == ExpressionKind::kFunction &&
          expression.text.starts_with(kPartialKernelPrefix))
        return compile_partial_kernel(expression, scope);
      if (expression.kind == ExpressionKind::kFunction && expression.text == kPackedListFunction)
        return compile_in_list(expression, scope);
      return std::make_unique<KernelNode>(make_kernel(expression, scope.context.settings),
                                          expression, scope);
  }
}

bool can_raise_error(const Expression& expression) {
  return analyze_expression(expression).can_raise_error;
}

std::unique_ptr<ExpressionEvaluator> ExpressionEvaluator::create(
    const Expression& expression, std::span<const ColumnId> input_columns,
    const EvaluationContext& context) {
  return std::make_unique<CompiledExpression>(
      expression.type.id, compile_expression(expression, {input_columns, context}), context);
}

}  // namespace mpp
