#include "planner/expression_constructors.h"

namespace mpp {
namespace {

Expression make_zero(Type type) {
  if (type.id == TypeId::kNumeric) return make_constant(std::string("0"), kNumericType);
  return visit_physical_type(get_physical_type(type.id), [&]<typename T>() {
    using Stored = std::conditional_t<std::is_same_v<T, std::string_view>, std::string, T>;
    return make_constant(Stored{}, type);
  });
}

}  // namespace

std::vector<Expression> make_null_safe_keys(Expression left, Expression right) {
  const auto replace_null = [](const Expression& value) {
    return make_coalesce(value, make_zero(value.type));
  };
  return {make_comparison(Comparison::kEqual, replace_null(left), replace_null(right)),
          make_comparison(Comparison::kEqual, make_is_null(std::move(left)),
                          make_is_null(std::move(right)))};
}
namespace {

// By the type of a sum or count.
constexpr std::pair<TypeId, const char*> kAdditions[] = {{TypeId::kInt64, "int8pl"},
                                                         {TypeId::kNumeric, "numeric_add"},
                                                         {TypeId::kFloat32, "float4pl"},
                                                         {TypeId::kFloat64, "float8pl"},
                                                         {TypeId::kInterval, "interval_pl"}};

template <typename... Arguments>
Expression make_moved_operation(ExpressionKind kind, Type type, Arguments&... arguments) {
  Expression operation = make_operation(kind, type, {});
  (operation.arguments.push_back(std::move(arguments)), ...);
  return operation;
}

}  // namespace

Expression make_not(Expression argument) {
  return make_moved_operation(ExpressionKind::kNot, kBoolType, argument);
}

Expression make_is_null(Expression argument) {
  return make_moved_operation(ExpressionKind::kIsNull, kBoolType, argument);
}

Expression make_and(std::vector<Expression> conjuncts) {
  if (conjuncts.empty()) return make_boolean(true);
  if (conjuncts.size() == 1) return std::move(conjuncts[0]);
  return make_operation(ExpressionKind::kAnd, kBoolType, std::move(conjuncts));
}

Expression make_coalesce(Expression first, Expression second) {
  const Type type{first.type.id, -1, first.type.postgres_oid};
  return make_moved_operation(ExpressionKind::kCoalesce, type, first, second);
}

Expression make_numeric_cast(Expression value) {
  if (value.type.id == TypeId::kNumeric) return value;
  return make_function("int8_numeric", kNumericType, {std::move(value)});
}

Expression make_conditional(Expression condition, Expression result,
                            std::optional<Expression> otherwise) {
  const Type type{result.type.id, -1, result.type.postgres_oid};
  if (!otherwise) otherwise = make_null(type);
  return make_moved_operation(ExpressionKind::kCase, type, condition, result, *otherwise);
}

Expression combine_aggregates(AggregateFunction function, const Expression& earlier,
                              const Expression& later) {
  using enum AggregateFunction;
  if (function == kAnyValue) return make_coalesce(earlier, later);
  const Type type = earlier.type;
  if (function == kMin || function == kMax) {
    // Of equal values, such as 1.0 and 1.00, PostgreSQL's aggregate keeps the later one.
    return make_operation(function == kMin ? ExpressionKind::kLeast : ExpressionKind::kGreatest,
                          type, {later, earlier});
  }
  const auto* addition =
      std::ranges::find(kAdditions, type.id, &std::pair<TypeId, const char*>::first);
  return make_operation(ExpressionKind::kCoalesce, type,
                        {make_function(addition->second, type, {earlier, later}), earlier, later});
}

}  // namespace mpp
