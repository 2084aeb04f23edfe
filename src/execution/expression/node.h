#pragma once

// The compiled form of an expression: a tree of nodes that each compute one vector per batch.

#include <memory>
#include <span>
#include <vector>

#include "execution/expression_evaluator.h"

namespace mpp {

class ExpressionNode {
 public:
  virtual ~ExpressionNode() = default;
  // The result may have any layout. Precondition: `input` has rows.
  virtual Vector evaluate(const Batch& input) = 0;
};

using NodePointer = std::unique_ptr<ExpressionNode>;

struct CompilationScope {
  std::span<const ColumnId> input_columns;
  const EvaluationContext& context;
  // An ancestor already evaluates this subtree once per distinct value.
  bool is_memoized = false;

  [[nodiscard]] size_t get_column_index(ColumnId column_id) const;
};

// Properties of a whole subtree.
struct ExpressionProperties {
  // Sorted and distinct.
  std::vector<ColumnId> columns;
  bool can_raise_error = false;
  bool is_expensive = false;
  // A PostgreSQL error cannot be caught and ignored, so a PostgreSQL call must see only the rows
  // that reach it.
  bool has_postgres_call = false;
  bool is_volatile = false;
};

ExpressionProperties analyze_expression(const Expression& expression);

NodePointer compile_expression(const Expression& expression, const CompilationScope& scope);
std::vector<NodePointer> compile_arguments(const Expression& expression,
                                           const CompilationScope& scope);

NodePointer compile_connective(const Expression& expression, const CompilationScope& scope);
NodePointer compile_case(const Expression& expression, const CompilationScope& scope);
NodePointer compile_coalesce(const Expression& expression, const CompilationScope& scope);
NodePointer compile_in_list(const Expression& expression, const CompilationScope& scope);
NodePointer compile_zone_conversion(const Expression& expression, const CompilationScope& scope);
NodePointer compile_partial_kernel(const Expression& expression, const CompilationScope& scope);
NodePointer compile_value_generator(const Expression& call, const CompilationScope& scope);
// Precondition: `expression` reads exactly one column and is not volatile.
NodePointer compile_memoized(const Expression& expression, const ExpressionProperties& properties,
                             const CompilationScope& scope);

}  // namespace mpp
