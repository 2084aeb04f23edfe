// Emits each input row once for every result of a set-returning function.

#include "common/batch_codec.h"
#include "common/serialization.h"
#include "common/vector_builder.h"
#include "execution/expression/evaluation_slicer.h"
#include "execution/expression/set_kernels.h"
#include "execution/operators/operators.h"
#include "execution/set_function.h"

namespace mpp {
namespace {

class UnnestTransform final : public Transform {
 public:
  UnnestTransform(const UnnestOperator& unnest, std::vector<TypeId> result_type_ids,
                  std::span<const ColumnId> input_columns, std::span<const ColumnId> output_columns,
                  const EvaluationContext& evaluation)
      : unnest_(unnest),
        evaluation_(evaluation),
        result_type_ids_(std::move(result_type_ids)),
        passed_selector_(input_columns, intersect_columns(input_columns, output_columns)),
        output_selector_(list_available_columns(input_columns, output_columns), output_columns) {
    for (const Expression& argument : unnest.call.arguments) {
      evaluators_.push_back(ExpressionEvaluator::create(argument, input_columns, evaluation));
    }
  }

  TransformResult transform(Batch& input, Batch& output) override {
    if (input_row_ == end_row_) evaluate_arguments(input);
    if (result_offset_ == results_.row_count && input_row_ >= finished_end_row_) call_function();
    std::vector<uint32_t> input_rows;
    std::vector<uint32_t> result_rows;
    VectorBuilder ordinals(TypeId::kInt64);
    const auto add_row = [&](uint32_t result_row) {
      input_rows.push_back(input_row_);
      result_rows.push_back(result_row);
    };
    while (input_rows.size() < kBatchRowCount && input_row_ < end_row_) {
      const bool has_result = result_offset_ < results_.row_count;
      if (!has_result && input_row_ >= finished_end_row_) break;
      if (has_result && first_row_ + get_argument_row(result_offset_) == input_row_) {
        add_row(result_offset_++);
        ordinals.append_int64(++ordinal_);
        continue;
      }
      if (ordinal_ == 0 && unnest_.is_outer) {
        add_row(results_.row_count);
        ordinals.append_null();
      }
      ++input_row_;
      ordinal_ = 0;
    }
    if (!input_rows.empty()) {
      Batch rows = passed_selector_.gather_rows(input, input_rows);
      for (const Vector& column : values_) rows.columns.push_back(select_rows(column, result_rows));
      rows.columns.push_back(ordinals.finish());
      output = output_selector_.take_columns(rows);
    }
    if (input_row_ < input.row_count) return TransformResult::kHasMoreOutput;
    arguments_ = {};
    input_row_ = end_row_ = 0;
    return TransformResult::kNeedsInput;
  }

 private:
  [[nodiscard]] std::vector<ColumnId> list_available_columns(
      std::span<const ColumnId> input_columns, std::span<const ColumnId> output_columns) const {
    std::vector<ColumnId> columns = intersect_columns(input_columns, output_columns);
    add_columns(columns, unnest_.columns);
    return columns;
  }

  [[nodiscard]] int64_t get_argument_row(uint32_t result_row) const {
    return results_.columns.back().get_values<int64_t>()[result_row];
  }

  void evaluate_arguments(const Batch& input) {
    end_row_ += slicer_.evaluate_prefix(input, end_row_, [&](const Batch& rows) {
      arguments_ = {.row_count = rows.row_count};
      for (const auto& evaluator : evaluators_)
        arguments_.columns.push_back(evaluator->evaluate(rows));
    });
    ordinal_ = 0;
    result_offset_ = results_.row_count;
    finished_end_row_ = input_row_;
  }

  // As run_set_kernel().
  uint32_t call_postgres_function(Batch arguments) {
    arguments.columns.push_back(
        make_constant_vector(TypeId::kInt64, ordinal_, arguments.row_count));
    const Vector reply =
        evaluation_.postgres_evaluator->evaluate(unnest_.call, arguments, evaluation_);
    const auto result = deserialize<SetFunctionResult>(std::get<std::string>(reply.get_value(0)));
    results_ = decode_batch(result.rows);
    return result.finished_row_count;
  }

  void call_function() {
    first_row_ = input_row_;
    const uint32_t remaining_count = end_row_ - first_row_;
    const Batch arguments = slice_rows(arguments_, arguments_.row_count - remaining_count,
                                       std::min(remaining_count, max_call_row_count_));
    const uint32_t finished_count =
        unnest_.call.kind == ExpressionKind::kFunction
            ? run_set_kernel(unnest_.call, arguments, ordinal_, results_)
            : call_postgres_function(arguments);
    finished_end_row_ = first_row_ + finished_count;
    max_call_row_count_ = finished_count < arguments.row_count
                              ? 2 * finished_count + 1
                              : std::max(max_call_row_count_, 2 * arguments.row_count);
    results_.columns.back() = flatten_vector(results_.columns.back());
    result_offset_ = 0;
    values_.clear();
    for (size_t index = 0; index < result_type_ids_.size(); ++index) {
      VectorBuilder builder(result_type_ids_[index]);
      builder.append_vector(results_.columns.at(index));
      if (unnest_.is_outer) builder.append_null();
      values_.push_back(builder.finish());
    }
  }

  const UnnestOperator& unnest_;
  const EvaluationContext& evaluation_;
  const std::vector<TypeId> result_type_ids_;
  const ColumnSelector passed_selector_;
  const ColumnSelector output_selector_;
  std::vector<std::unique_ptr<ExpressionEvaluator>> evaluators_;

  EvaluationSlicer slicer_{evaluation_};

  // Of consecutive input rows that end before `end_row_`.
  Batch arguments_;
  uint32_t end_row_ = 0;
  uint32_t input_row_ = 0;
  // The results that were emitted for `input_row_`.
  int64_t ordinal_ = 0;

  // A call may return early, and its unfinished rows are then sent again. This bounds that waste.
  uint32_t max_call_row_count_ = kBatchRowCount;
  // The last call, whose arguments started at input row `first_row_`.
  uint32_t first_row_ = 0;
  // The call has returned all results of the input rows before this one.
  uint32_t finished_end_row_ = 0;
  Batch results_;
  // The function's columns in `results_`; an outer unnest has one more row, of NULLs.
  std::vector<Vector> values_;
  uint32_t result_offset_ = 0;
};

}  // namespace

std::unique_ptr<Transform> make_unnest_transform(const OperatorContext& context,
                                                 std::span<const ColumnId> input_columns,
                                                 std::span<const ColumnId> output_columns) {
  const auto& unnest = std::get<UnnestOperator>(context.node.operation);
  std::vector<TypeId> type_ids = get_type_ids(context.plan, unnest.columns);
  type_ids.pop_back();
  return std::make_unique<UnnestTransform>(unnest, std::move(type_ids), input_columns,
                                           output_columns, context.evaluation);
}

}  // namespace mpp
