// Runs a kernel that computes only some rows, and leaves the others to PostgreSQL.

#include "common/vector_builder.h"
#include "execution/expression/kernel.h"
#include "execution/expression/node.h"

namespace mpp {
namespace {

class PartialKernelNode final : public ExpressionNode {
 public:
  PartialKernelNode(Kernel kernel, const Expression& call, const CompilationScope& scope)
      : kernel_(std::move(kernel)),
        call_(call),
        context_(scope.context),
        children_(compile_arguments(call, scope)) {}

  Vector evaluate(const Batch& input) override {
    Batch arguments{.row_count = input.row_count};
    for (const NodePointer& child : children_)
      arguments.columns.push_back(decode_dictionary(child->evaluate(input)));
    Vector result = flatten_vector(kernel_(arguments.columns));
    if (!result.nulls) return result;
    const Mask null_arguments = merge_null_masks(arguments.columns);
    std::vector<uint32_t> remaining_rows;
    // Indexes in the kernel's rows, which are followed by PostgreSQL's.
    std::vector<uint32_t> source_rows(input.row_count);
    for (uint32_t row = 0; row < input.row_count; ++row) {
      source_rows[row] = row;
      if (result.nulls[row] == 0 || (null_arguments && null_arguments[row] != 0)) continue;
      source_rows[row] = input.row_count + remaining_rows.size();
      remaining_rows.push_back(row);
    }
    if (remaining_rows.empty()) return result;
    VectorBuilder builder(call_.type.id);
    builder.append_vector(result);
    builder.append_vector(context_.postgres_evaluator->evaluate(
        call_, select_rows(arguments, remaining_rows), context_));
    return select_rows(builder.finish(), source_rows);
  }

 private:
  const Kernel kernel_;
  const Expression call_;
  const EvaluationContext& context_;
  std::vector<NodePointer> children_;
};

}  // namespace

NodePointer compile_partial_kernel(const Expression& expression, const CompilationScope& scope) {
  // The optimizer may have replaced the call with a column.
  const Expression& call = expression.arguments.at(0);
  if (call.kind != ExpressionKind::kPostgresCall) return compile_expression(call, scope);
  Expression kernel_call = expression;
  kernel_call.arguments = call.arguments;
  const KernelEntry* entry = KernelRegistry::find_entry(kernel_call);
  Kernel kernel = entry != nullptr ? entry->factory(kernel_call, scope.context.settings) : nullptr;
  if (!kernel || scope.context.postgres_evaluator == nullptr)
    return compile_expression(call, scope);
  return std::make_unique<PartialKernelNode>(std::move(kernel), call, scope);
}

}  // namespace mpp
