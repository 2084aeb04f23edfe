#include "common/batch_codec.h"
#include "coordinator/analysis/function_properties.h"
#include "coordinator/analysis/unordered_sequences.h"
#include "coordinator/query/binder/binder.h"
#include "coordinator/query/binder/function_shippability.h"
#include "coordinator/query/binder/opaque_types.h"
#include "coordinator/query/binder/routine_builder.h"
#include "coordinator/query/binder/text_output.h"
#include "execution/expression/kernel_names.h"
#include "execution/expression/packed_list.h"
#include "execution/expression/time_zone.h"
#include "postgres/datum_conversion.h"

extern "C" {
#include "access/sysattr.h"
#include "catalog/pg_type.h"
#include "datatype/timestamp.h"
#include "optimizer/optimizer.h"
#include "utils/lsyscache.h"
}

namespace mpp {
namespace {

// Longer lists for an operator other than equality are evaluated by PostgreSQL.
constexpr int kMaxExpandedListLength = 64;
// A longer list is packed, so the planner and the scans do not see its values.
constexpr int kMaxUnpackedListLength = 100'000;
constexpr size_t kMaxExpressionNodeCount = 200'000;

Type get_type(Node* node) { return get_engine_type(exprType(node), exprTypmod(node)); }

Expression bind_constant(const Const& constant) {
  const Type type = get_engine_type(constant.consttype, constant.consttypmod);
  if (constant.constisnull) return make_null(type);
  return make_constant(DatumConverter(type).to_value(constant.constvalue, false), type);
}

std::optional<Comparison> get_comparison(Oid operator_oid) {
  if (!is_builtin_object(operator_oid)) return std::nullopt;
  constexpr std::string_view kNames[] = {"=", "<>", "<", "<=", ">", ">="};
  const std::string_view name = call_postgres([&] { return get_opname(operator_oid); });
  const auto* entry = std::ranges::find(kNames, name);
  if (entry == std::end(kNames)) return std::nullopt;
  return static_cast<Comparison>(entry - kNames);
}

bool is_equality_test(Comparison comparison) {
  return comparison == Comparison::kEqual || comparison == Comparison::kNotEqual;
}

bool can_compare(Comparison comparison, Node* left, Node* right, Oid collation_oid) {
  if (is_collation_indeterminate(exprType(left), collation_oid)) return false;
  const Type type = get_type(left);
  if (type.id != TypeId::kOpaque) {
    return are_comparable(type.id, get_type(right).id) &&
           (is_equality_test(comparison) ? has_bytewise_equality(collation_oid)
                                         : has_bytewise_order(collation_oid));
  }
  if (type.postgres_oid != get_type(right).postgres_oid) return false;
  if (is_equality_test(comparison)) return has_native_equality(type);
  return has_native_order(type) && !analyze_expression(left).is_volatile() &&
         !analyze_expression(right).is_volatile();
}

// Returns the comparison that `operation` is, if the engine evaluates it as PostgreSQL does.
std::optional<Comparison> get_native_comparison(const OpExpr& operation) {
  const std::optional<Comparison> comparison = get_comparison(operation.opno);
  if (!comparison || !can_compare(*comparison, as_node(linitial(operation.args)),
                                  as_node(lsecond(operation.args)), operation.inputcollid)) {
    return std::nullopt;
  }
  return comparison;
}

// A comparison with a constant stays a PostgreSQL call, which can include the functions of its
// operand.
bool compares_grouping_keys(const OpExpr& operation) {
  if (get_comparison(operation.opno) != Comparison::kEqual &&
      !is_extension_equality(operation.opno))
    return false;
  Node* left = as_node(linitial(operation.args));
  Node* right = as_node(lsecond(operation.args));
  const Type type = get_type(left);
  return has_grouping_key(type) && type.postgres_oid == get_type(right).postgres_oid &&
         !IsA(left, Const) && !IsA(right, Const) && has_bytewise_equality(operation.inputcollid) &&
         !is_collation_indeterminate(exprType(left), operation.inputcollid);
}

Expression compare_operands(Comparison comparison, Expression left, Expression right) {
  const auto get_key = is_equality_test(comparison) ? get_equality_key : get_order_key;
  return make_comparison(comparison, get_key(std::move(left)), get_key(std::move(right)));
}

// Converts a date or timestamp constant to the other of these types if that is exact, so that the
// comparison with a column can prune row groups.
void convert_date_constant(Expression& constant, Type type) {
  const int64_t* value = std::get_if<int64_t>(&constant.value);
  if (constant.kind != ExpressionKind::kConstant || value == nullptr) return;
  if (constant.type.id == TypeId::kTimestamp && type.id == TypeId::kDate) {
    if (*value % USECS_PER_DAY == 0) constant = make_constant(*value / USECS_PER_DAY, type);
  } else if (constant.type.id == TypeId::kDate && type.id == TypeId::kTimestamp) {
    if (std::abs(*value) < TIMESTAMP_END_JULIAN - POSTGRES_EPOCH_JDATE) {
      constant = make_constant(*value * USECS_PER_DAY, type);
    }
  }
}

// Replaces the placeholder that stands for the operand of a simple CASE.
Node* substitute_case_operand(Node* node, Node* operand) {
  if (IsA(node, CaseTestExpr)) return operand;
  if (IsA(node, ArrayCoerceExpr)) {
    auto* coercion = call_postgres([&] { return copy_node(as<ArrayCoerceExpr>(node)); });
    coercion->arg = as<Expr>(substitute_case_operand(as_node(coercion->arg), operand));
    return as_node(coercion);
  }
  // These have placeholders of their own, and cannot contain that of the enclosing CASE.
  if ((IsA(node, CaseExpr) && as<CaseExpr>(node)->arg != nullptr) || IsA(node, JsonExpr) ||
      IsA(node, JsonConstructorExpr) || IsA(node, Query)) {
    return node;
  }
  return transform_children(node,
                            [&](Node* child) { return substitute_case_operand(child, operand); });
}

Expression make_packed_list(Expression operand, List* constants) {
  const Type type = get_type(as_node(linitial(constants)));
  const DatumConverter converter(type);
  // An integer element may be outside the operand's type.
  VectorBuilder builder(is_integer(type.id) ? TypeId::kInt64
                                            : get_equality_key(make_null(type)).type.id);
  bool has_null = false;
  foreach_node(Const, constant, constants) {
    has_null |= constant->constisnull;
    if (!constant->constisnull)
      builder.append_value(converter.to_value(constant->constvalue, false));
  }
  if (builder.get_row_count() == 0) return make_null(kBoolType);
  const Vector elements = builder.finish();
  std::string bytes;
  encode_batch({{elements}, elements.row_count}, bytes);
  Expression test = make_function(std::string(kPackedListFunction), kBoolType,
                                  {get_equality_key(std::move(operand))});
  test.value = std::move(bytes);
  if (!has_null) return test;
  return make_operation(ExpressionKind::kOr, kBoolType, {std::move(test), make_null(kBoolType)});
}

Expression make_in_list(Expression operand, List* constants) {
  if (list_length(constants) > kMaxUnpackedListLength)
    return make_packed_list(std::move(operand), constants);
  Expression in_list =
      make_operation(ExpressionKind::kInList, kBoolType, {get_equality_key(std::move(operand))});
  const Type type = get_type(as_node(linitial(constants)));
  const DatumConverter converter(type);
  foreach_node(Const, constant, constants) {
    in_list.arguments.push_back(get_equality_key(
        make_constant(converter.to_value(constant->constvalue, constant->constisnull), type)));
  }
  return in_list;
}

// concat() accepts any type, but its kernel only text.
std::optional<Expression> make_native_concat(Expression call, const CallBuilder& calls) {
  for (Expression& argument : call.arguments) {
    std::optional<Expression> text = convert_to_text(std::move(argument), calls);
    if (!text) return std::nullopt;
    argument = std::move(*text);
  }
  return call;
}

// Completes a result of find_partial_kernel() for `node`, whose children are its arguments.
Expression add_postgres_fallback(Expression kernel, Node* node) {
  size_t argument_count = 0;
  const auto replace = [&](const auto& self, Node* child) -> Node* {
    if (IsA(child, List))
      return transform_children(child, [&](Node* part) { return self(self, part); });
    return make_argument_parameter(argument_count++, exprType(child), exprCollation(child));
  };
  Node* expression = transform_children(node, [&](Node* child) { return replace(replace, child); });
  kernel.arguments = {make_postgres_call(expression, std::move(kernel.arguments))};
  return kernel;
}

// Returns whether `operation` is = ANY or <> ALL, of a value and an array of its type.
bool is_array_search(const ScalarArrayOpExpr& operation) {
  Node* operand = as_node(linitial(operation.args));
  const Oid element_oid =
      call_postgres([&] { return get_element_type(exprType(as_node(lsecond(operation.args)))); });
  const TypeId type_id = get_type(operand).id;
  return element_oid != InvalidOid && get_engine_type(element_oid, -1).id == type_id &&
         (type_id == TypeId::kText || is_integer(type_id)) &&
         get_comparison(operation.opno) ==
             (operation.useOr ? Comparison::kEqual : Comparison::kNotEqual) &&
         can_compare(Comparison::kEqual, operand, operand, operation.inputcollid);
}

// The engine computes these nodes; they are the arguments of a PostgreSQL call that contains them.
bool is_engine_value(Node* node) {
  return IsA(node, Var) || IsA(node, Aggref) || IsA(node, GroupingFunc) || IsA(node, WindowFunc) ||
         IsA(node, SubLink) || IsA(node, Param) || is_set_function(node);
}

}  // namespace

Expression Binder::bind_expression(Node* node, Scope& scope) {
  const NestingGuard guard(*this);
  Expression expression = bind_node(node, scope);
  // These nodes repeat an operand, so nesting them multiplies the size of the expression.
  if (is_analyzing() &&
      (IsA(node, NullIfExpr) || IsA(node, DistinctExpr) || IsA(node, ScalarArrayOpExpr) ||
       expression.kind == ExpressionKind::kCase)) {
    visit_expression(expression, [&](const Expression& part) {
      expression_node_count_ += part.kind != ExpressionKind::kConstant;
    });
    if (expression_node_count_ > kMaxExpressionNodeCount) {
      throw UnsupportedQuery(
          fmt::format("expressions with more than {} operations", kMaxExpressionNodeCount));
    }
  }
  return expression;
}

Expression Binder::bind_node(Node* node, Scope& scope) {
  if (anonymize_row_arguments(node, scope) != node) return bind_postgres_call(node, scope);
  switch (nodeTag(node)) {
    case T_Var:
      return bind_variable(as<Var>(node), scope);
    case T_Const:
      return bind_constant(*as<Const>(node));
    case T_Param:
      if (as<Param>(node)->paramkind != PARAM_SUBLINK) throw UnsupportedQuery("a row assignment");
      return make_column(plan_, scope.sublink_columns[as<Param>(node)->paramid - 1]);
    case T_SubLink:
      return bind_sublink(as<SubLink>(node), scope);
    case T_Aggref:
    case T_GroupingFunc:
    case T_WindowFunc:
      // Equal calls have different values if they are volatile, so the call itself is preferred.
      for (const auto& [computed, value] : scope.computed_values) {
        if (computed == node) return value;
      }
      for (const auto& [computed, value] : scope.computed_values) {
        if (call_postgres([&] { return equal(computed, node); })) return value;
      }
      throw UnsupportedQuery("an aggregate of an enclosing query in a subquery");
    case T_FuncExpr:
      if (is_unordered_sequence(node)) return make_postgres_call(restore_sequence_call(node), {});
      if (is_set_function(node)) return bind_target_set_function(as<FuncExpr>(node), scope);
      return bind_function(node, as<FuncExpr>(node)->funcid, as<FuncExpr>(node)->args, scope);
    case T_OpExpr:
      return bind_operator(as<OpExpr>(node), scope);
    case T_ScalarArrayOpExpr:
      return bind_array_operator(as<ScalarArrayOpExpr>(node), scope);
    case T_CaseExpr:
      return bind_case(as<CaseExpr>(node), scope);
    case T_CoalesceExpr:
      return bind_coalesce(as<CoalesceExpr>(node), scope);
    case T_BooleanTest:
      return bind_boolean_test(as<BooleanTest>(node), scope);
    case T_BoolExpr: {
      constexpr ExpressionKind kKinds[] = {ExpressionKind::kAnd, ExpressionKind::kOr,
                                           ExpressionKind::kNot};
      const auto* operation = as<BoolExpr>(node);
      std::vector<Expression> arguments = bind_expressions(operation->args, scope);
      if (operation->boolop == NOT_EXPR && arguments[0].kind == ExpressionKind::kNot) {
        return std::move(arguments[0].arguments[0]);
      }
      return make_operation(kKinds[operation->boolop], kBoolType, std::move(arguments));
    }
    case T_RelabelType: {
      Node* argument = as_node(as<RelabelType>(node)->arg);
      const Type from = get_type(argument);
      const Type to = get_type(node);
      if ((from.id == TypeId::kText && to.id == TypeId::kBpchar) ||
          (from.postgres_oid == OIDOID && to.postgres_oid == REGCLASSOID))
        return make_relabel(bind_expression(argument, scope), to);
      if (from.id != to.id || (from.id == TypeId::kOpaque && from.postgres_oid != to.postgres_oid))
        break;
      return bind_expression(argument, scope);
    }
    case T_CoerceViaIO:
      return bind_text_cast(as<CoerceViaIO>(node), scope);
    case T_SubscriptingRef:
      return bind_subscript(as<SubscriptingRef>(node), scope);
    case T_NullTest: {
      const auto* test = as<NullTest>(node);
      if (test->argisrow) break;
      Expression result = make_is_null(bind_expression(as_node(test->arg), scope));
      return test->nulltesttype == IS_NULL ? result : make_not(std::move(result));
    }
    case T_DistinctExpr:
    case T_NullIfExpr: {
      const auto* operation = as<OpExpr>(node);
      if (get_native_comparison(*operation) != Comparison::kEqual ||
          analyze_expression(node).is_volatile()) {
        break;
      }
      std::vector<Expression> operands = bind_expressions(operation->args, scope);
      if (IsA(node, DistinctExpr)) {
        return make_not(make_and(make_null_safe_equalities(operands[0], operands[1])));
      }
      return make_conditional(compare_operands(Comparison::kEqual, operands[0], operands[1]),
                              make_null(operands[0].type), operands[0]);
    }
    case T_MinMaxExpr: {
      const auto* extremum = as<MinMaxExpr>(node);
      const Type type = get_type(node);
      if (type.id == TypeId::kOpaque || !has_bytewise_order(extremum->inputcollid) ||
          is_collation_indeterminate(extremum->minmaxtype, extremum->inputcollid))
        break;
      return make_operation(
          extremum->op == IS_GREATEST ? ExpressionKind::kGreatest : ExpressionKind::kLeast, type,
          bind_expressions(extremum->args, scope));
    }
    default:
      break;
  }
  return bind_postgres_call(node, scope);
}

std::vector<Expression> Binder::bind_expressions(List* nodes, Scope& scope) {
  std::vector<Expression> expressions;
  expressions.reserve(list_length(nodes));
  foreach_ptr(Node, node, nodes) expressions.push_back(bind_expression(node, scope));
  return expressions;
}

Expression Binder::bind_single_evaluation(Node* node, Scope& scope) {
  Expression value = bind_expression(node, scope);
  if (!is_volatile(value)) return value;
  return make_column(plan_, project_expression(plan_, scope.node, std::move(value)));
}

Expression Binder::bind_variable(Var* variable, Scope& scope) {
  Scope* owner = &scope;
  for (Index level = 0; level < variable->varlevelsup; ++level) owner = owner->parent;
  const bool is_integer_oid =
      variable->varattno == TableOidAttributeNumber && variable->vartype == INT8OID;
  const auto entry = owner->columns.find(
      {variable->varno, is_integer_oid ? kIntegerTableOidAttribute : variable->varattno});
  if (entry != owner->columns.end() &&
      (variable->varattno != SelfItemPointerAttributeNumber || variable->vartype == INT8OID)) {
    if (!postgres_sources_.empty()) referenced_columns_.insert(entry->second);
    return make_column(plan_, entry->second);
  }
  if (variable->varattno < 0) throw UnsupportedQuery("a system column");
  if (variable->varattno == 0) return bind_postgres_call(as_node(variable), scope);
  const auto* join = list_nth_node(RangeTblEntry, owner->query->rtable, variable->varno - 1);
  if (join->rtekind != RTE_JOIN) {
    // The action of a rule can refer to a FROM item that comes after it.
    throw UnsupportedQuery(fmt::format("a forward reference to \"{}\"", join->eref->aliasname));
  }
  // The definition of a merged column contains only Vars, casts and COALESCE.
  return bind_expression(
      folder_.fold_expression(list_nth(join->joinaliasvars, variable->varattno - 1)), *owner);
}

Expression Binder::bind_function(Node* node, Oid function_oid, List* arguments, Scope& scope) {
  if (std::optional<Expression> generator = make_random_generator(function_oid)) return *generator;
  const std::string_view symbol = get_builtin_symbol(function_oid);
  if (symbol.empty() && IsA(node, FuncExpr)) {
    if (Node* body = inline_user_function(as<FuncExpr>(node))) return bind_expression(body, scope);
  }
  const Oid collation_oid = exprInputCollation(node);
  if (symbol.empty() || !is_collation_native(symbol, collation_oid) ||
      (arguments != NIL &&
       is_collation_indeterminate(exprType(as_node(linitial(arguments))), collation_oid))) {
    return bind_postgres_call(node, scope);
  }
  Expression call =
      make_function(std::string(symbol), get_type(node), bind_expressions(arguments, scope));
  if (symbol == "text_concat" || symbol == "text_concat_ws") {
    std::optional<Expression> native = make_native_concat(call, calls_);
    if (native && !(IsA(node, FuncExpr) && as<FuncExpr>(node)->funcvariadic) &&
        calls_.bind_kernel(*native))
      return *native;
  } else if (calls_.bind_kernel(call)) {
    return call;
  }
  if (std::optional<Expression> kernel =
          calls_.find_partial_kernel(symbol, call.type, call.arguments))
    return add_postgres_fallback(std::move(*kernel), node);
  if (const char* name = find_side_effect(node)) {
    throw UnsupportedQuery(fmt::format("volatile function {}", name));
  }

  // An argument that is itself a PostgreSQL call is merged into this call, which saves a round trip
  // to the evaluator.
  const auto is_postgres_call = [](const Expression& argument) {
    return argument.kind == ExpressionKind::kPostgresCall;
  };
  if (std::ranges::any_of(call.arguments, is_postgres_call) && !has_sublink(node) &&
      !std::ranges::any_of(call.arguments, has_coordinator_call)) {
    return bind_postgres_call(node, scope);
  }
  std::vector<Expression> postgres_arguments;
  size_t argument_index = 0;
  Node* expression = transform_children(node, [&](Node* child) {
    const auto replace = [&](Node* argument) {
      Expression& bound = call.arguments[argument_index++];
      if (IsA(argument, Const)) return argument;
      postgres_arguments.push_back(std::move(bound));
      return make_argument_parameter(postgres_arguments.size() - 1, exprType(argument),
                                     exprCollation(argument));
    };
    return transform_children(child, replace);
  });
  const bool converts_zones = (symbol == "timestamp_zone" || symbol == "timestamptz_zone") &&
                              postgres_arguments.size() == 2;
  Expression result = make_postgres_call(expression, std::move(postgres_arguments));
  if (!converts_zones) return result;
  return make_function(std::string(kZoneConversionFunction), call.type, {std::move(result)});
}

Expression Binder::bind_text_cast(CoerceViaIO* cast, Scope& scope) {
  Node* argument = as_node(cast->arg);
  if (get_type(as_node(cast)).id == TypeId::kText && !has_sublink(argument)) {
    Expression value = bind_expression(argument, scope);
    value.type.postgres_oid = get_type(argument).postgres_oid;
    if (std::optional<Expression> text = convert_to_text(std::move(value), calls_)) return *text;
  }
  if (get_type(argument).id == TypeId::kText && is_builtin_object(cast->resulttype) &&
      !has_sublink(argument)) {
    Oid function_oid = InvalidOid;
    Oid parameter_oid = InvalidOid;
    call_postgres([&] { getTypeInputInfo(cast->resulttype, &function_oid, &parameter_oid); });
    // The operand is bound only once the kernel is known to exist.
    if (std::optional<Expression> kernel = calls_.find_partial_kernel(
            get_builtin_symbol(function_oid), get_type(as_node(cast)), {make_null(kTextType)})) {
      kernel->arguments = {bind_expression(argument, scope)};
      return add_postgres_fallback(std::move(*kernel), as_node(cast));
    }
  }
  return bind_postgres_call(as_node(cast), scope);
}

std::optional<Expression> Binder::bind_array_kernel(std::string_view name, Node* node,
                                                    std::initializer_list<Node*> operands,
                                                    Scope& scope) {
  Expression call = make_function(std::string(name), get_type(node), {});
  for (Node* operand : operands) call.arguments.push_back(make_null(get_type(operand)));
  if (has_sublink(node) || analyze_expression(node).is_volatile() || !calls_.bind_kernel(call))
    return std::nullopt;
  call.arguments.clear();
  for (Node* operand : operands) call.arguments.push_back(bind_expression(operand, scope));
  return call;
}

Expression Binder::bind_subscript(SubscriptingRef* reference, Scope& scope) {
  Node* node = as_node(reference);
  // PostgreSQL does not evaluate the subscript of a NULL array.
  if (list_length(reference->refupperindexpr) == 1 && reference->reflowerindexpr == NIL &&
      reference->refassgnexpr == nullptr && get_type(node).id != TypeId::kOpaque &&
      is_builtin_object(reference->refcontainertype) &&
      call_postgres([&] { return get_element_type(reference->refcontainertype); }) != InvalidOid &&
      call_postgres([&] { return get_typlen(reference->refcontainertype); }) == -1) {
    std::optional<Expression> element = bind_array_kernel(
        kArraySubscriptFunction, node,
        {as_node(reference->refexpr), as_node(linitial(reference->refupperindexpr))}, scope);
    if (element && !can_raise_error(element->arguments[1])) return *element;
  }
  return bind_postgres_call(node, scope);
}

Expression Binder::bind_operator(OpExpr* operation, Scope& scope) {
  if (const std::optional<Comparison> comparison = get_native_comparison(*operation)) {
    std::vector<Expression> operands = bind_expressions(operation->args, scope);
    return compare_operands(*comparison, std::move(operands[0]), std::move(operands[1]));
  }
  call_postgres([&] { set_opfuncid(operation); });
  if (compares_grouping_keys(*operation)) {
    std::vector<Expression> operands = bind_expressions(operation->args, scope);
    return make_comparison(Comparison::kEqual, get_grouping_key(std::move(operands[0])),
                           get_grouping_key(std::move(operands[1])));
  }
  Expression call = bind_function(as_node(operation), operation->opfuncid, operation->args, scope);
  const std::optional<Comparison> comparison = get_comparison(operation->opno);
  if (!comparison || call.kind != ExpressionKind::kFunction) return call;
  Expression left = call.arguments[0];
  Expression right = call.arguments[1];
  const bool are_types_equal = left.type.id == right.type.id;
  convert_date_constant(left, right.type);
  convert_date_constant(right, left.type);
  if (are_types_equal || left.type.id != right.type.id) return call;
  return make_comparison(*comparison, std::move(left), std::move(right));
}

Expression Binder::bind_array_operator(ScalarArrayOpExpr* operation, Scope& scope) {
  Node* operand = as_node(linitial(operation->args));
  Node* array = as_node(lsecond(operation->args));
  const std::optional<List*> elements = call_postgres([&] { return get_array_elements(array); });
  if (!elements && !IsA(array, Const) && is_array_search(*operation)) {
    if (std::optional<Expression> test =
            bind_array_kernel(kArraySearchFunction, as_node(operation), {operand, array}, scope))
      return operation->useOr ? *test : make_not(std::move(*test));
  }
  // At planning time, an array parameter is NULL, and so takes this path. The paths below must
  // therefore accept everything that this one does, or a query could fail only at execution.
  if (!elements || *elements == NIL || analyze_expression(operation).is_volatile() ||
      has_sublink(operand)) {
    return bind_postgres_call(as_node(operation), scope);
  }
  const Comparison list_comparison = operation->useOr ? Comparison::kEqual : Comparison::kNotEqual;
  if (IsA(array, Const) && get_comparison(operation->opno) == list_comparison &&
      can_compare(list_comparison, operand, as_node(linitial(*elements)), operation->inputcollid)) {
    Expression in_list = make_in_list(bind_expression(operand, scope), *elements);
    return operation->useOr ? in_list : make_not(std::move(in_list));
  }
  if (list_length(*elements) > kMaxExpandedListLength) {
    return bind_postgres_call(as_node(operation), scope);
  }
  Expression result =
      make_operation(operation->useOr ? ExpressionKind::kOr : ExpressionKind::kAnd, kBoolType, {});
  foreach_ptr(Expr, element, *elements) {
    Expr* test = call_postgres([&] {
      return make_opclause(operation->opno, BOOLOID, false, as<Expr>(operand), element, InvalidOid,
                           operation->inputcollid);
    });
    result.arguments.push_back(bind_expression(as_node(test), scope));
  }
  if (std::ranges::any_of(
          result.arguments,
          [](const Expression& test) { return test.kind == ExpressionKind::kPostgresCall; }) &&
      !has_sublink(array)) {
    return bind_postgres_call(as_node(operation), scope);
  }
  return result;
}

Expression Binder::bind_case(CaseExpr* expression, Scope& scope) {
  Node* operand = as_node(expression->arg);
  // Each WHEN gets a copy of the operand, and two copies of these could have different values.
  if (operand != nullptr && (analyze_expression(operand).is_volatile() || has_sublink(operand))) {
    return bind_postgres_call(as_node(expression), scope);
  }
  const bool needs_guards = has_sublink(expression);
  const size_t guard_count = scope.guards.size();
  Expression result = make_operation(ExpressionKind::kCase, get_type(as_node(expression)), {});
  Node* default_result = as_node(expression->defresult);
  foreach_node(CaseWhen, branch, expression->args) {
    Node* condition = as_node(branch->expr);
    if (operand != nullptr) condition = substitute_case_operand(condition, operand);
    // No row reaches a branch that a parameter or a stable condition excludes, so its subqueries
    // must not run. The analysis does not know these values.
    if (!is_analyzing() && IsA(condition, Const)) {
      const auto* constant = as<Const>(condition);
      if (constant->constisnull || !DatumGetBool(constant->constvalue)) continue;
      default_result = as_node(branch->result);
      break;
    }
    result.arguments.push_back(bind_expression(condition, scope));
    if (needs_guards) {
      scope.guards.push_back(make_coalesce(result.arguments.back(), make_boolean(false)));
    }
    result.arguments.push_back(bind_expression(as_node(branch->result), scope));
    if (needs_guards) scope.guards.back() = make_not(std::move(scope.guards.back()));
  }
  result.arguments.push_back(bind_expression(default_result, scope));
  scope.guards.resize(guard_count);
  if (result.arguments.size() == 1) return std::move(result.arguments[0]);
  return result;
}

Expression Binder::bind_coalesce(CoalesceExpr* expression, Scope& scope) {
  const bool needs_guards = has_sublink(expression);
  const size_t guard_count = scope.guards.size();
  Expression result = make_operation(ExpressionKind::kCoalesce, get_type(as_node(expression)), {});
  foreach_ptr(Node, argument, expression->args) {
    result.arguments.push_back(bind_expression(argument, scope));
    if (IsA(argument, Const) && !as<Const>(argument)->constisnull && !is_analyzing()) break;
    if (needs_guards) scope.guards.push_back(make_is_null(result.arguments.back()));
  }
  scope.guards.resize(guard_count);
  return result;
}

Expression Binder::bind_boolean_test(BooleanTest* test, Scope& scope) {
  Expression argument = bind_expression(as_node(test->arg), scope);
  switch (test->booltesttype) {
    case IS_TRUE:
      return make_coalesce(std::move(argument), make_boolean(false));
    case IS_NOT_TRUE:
      return make_coalesce(make_not(std::move(argument)), make_boolean(true));
    case IS_FALSE:
      return make_coalesce(make_not(std::move(argument)), make_boolean(false));
    case IS_NOT_FALSE:
      return make_coalesce(std::move(argument), make_boolean(true));
    case IS_UNKNOWN:
      return make_is_null(std::move(argument));
    default:
      return make_not(make_is_null(std::move(argument)));
  }
}

Expression Binder::bind_postgres_call(Node* node, Scope& scope) {
  if (const char* name = find_side_effect(node)) {
    throw UnsupportedQuery(fmt::format("volatile function {}", name));
  }
  std::vector<Expression> arguments;
  const auto replace_values = [&](const auto& self, Node* part) -> Node* {
    if (IsA(part, SubPlan) || IsA(part, AlternativeSubPlan) || IsA(part, PlaceHolderVar) ||
        IsA(part, CurrentOfExpr) || IsA(part, MergeSupportFunc) || IsA(part, ReturningExpr)) {
      throw UnsupportedQuery("an expression that depends on the state of the PostgreSQL executor");
    }
    part = restore_sequence_call(anonymize_row_arguments(expand_whole_row(part, scope), scope));
    if (!is_engine_value(part)) {
      const NestingGuard guard(*this);
      return transform_children(part, [&](Node* child) { return self(self, child); });
    }
    Expression argument = bind_expression(part, scope);
    const size_t index = std::ranges::find(arguments, argument) - arguments.begin();
    if (index == arguments.size()) arguments.push_back(std::move(argument));
    return make_argument_parameter(index, exprType(part), exprCollation(part));
  };
  Node* expression = replace_values(replace_values, node);
  return make_postgres_call(expression, std::move(arguments));
}

}  // namespace mpp
