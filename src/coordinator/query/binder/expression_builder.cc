#include "coordinator/query/binder/expression_builder.h"

#include "common/serialization.h"
#include "coordinator/analysis/function_properties.h"
#include "coordinator/cluster/shared/current_shard_map.h"
#include "coordinator/query/binder/function_shippability.h"
#include "coordinator/query/binder/routine_builder.h"
#include "execution/expression/kernel_names.h"
#include "execution/expression/time_zone.h"
#include "execution/expression/value_generators.h"
#include "postgres/datum_conversion.h"
#include "postgres/time_zone_data.h"

extern "C" {
#include "utils/fmgroids.h"
#include "utils/lsyscache.h"
#include "utils/timestamp.h"
}

namespace mpp {
namespace {

Expression make_generator(std::string_view name, Oid type_oid, std::vector<Expression> arguments) {
  Expression call =
      make_function(std::string(name), get_engine_type(type_oid, -1), std::move(arguments));
  call.is_volatile = true;
  return call;
}

}  // namespace

Expression make_relabel(Expression value, Type type) {
  if (value.kind == ExpressionKind::kConstant) return make_constant(std::move(value.value), type);
  return make_function("relabel", type, {std::move(value)});
}

Expression get_equality_key(Expression value) {
  return value.type.id == TypeId::kOpaque ? make_relabel(std::move(value), kTextType) : value;
}

std::vector<Expression> make_null_safe_equalities(Expression left, Expression right) {
  return make_null_safe_keys(get_equality_key(std::move(left)), get_equality_key(std::move(right)));
}

Expression make_postgres_call(Node* expression, std::vector<Expression> arguments) {
  call_postgres([&] { fix_opfuncids(expression); });
  Expression call = make_operation(ExpressionKind::kPostgresCall,
                                   get_engine_type(exprType(expression), exprTypmod(expression)),
                                   std::move(arguments));
  call.text = call_postgres([&] { return nodeToString(expression); });
  call.is_volatile = analyze_expression(expression).is_volatile();
  const bool is_builtin = can_evaluate_on_nodes(expression);
  CallRequirements requirements;
  if (is_builtin) {
    requirements = find_call_requirements(expression);
  } else if (!call.is_volatile) {
    requirements = build_routines(expression, call.arguments.size());
  }
  call.is_coordinator_only = !is_builtin && requirements.routines.empty();
  if (!call.is_coordinator_only) call.value = serialize(requirements);
  return call;
}

std::optional<Expression> make_random_generator(Oid function_oid) {
  const bool is_float = function_oid == F_RANDOM_;
  if ((!is_float && function_oid != F_GEN_RANDOM_UUID && function_oid != F_UUIDV4) ||
      !analyze_function(function_oid).is_shippable) {
    return std::nullopt;
  }
  return is_float ? make_generator(kRandomFloatFunction, FLOAT8OID, {})
                  : make_generator(kRandomUuidFunction, UUIDOID, {});
}

std::optional<Expression> make_clock_generator(Oid function_oid) {
  if (function_oid != F_CLOCK_TIMESTAMP && function_oid != F_UUIDV7_) return std::nullopt;
  const Expression time =
      make_constant(int64_t{GetCurrentTimestamp()}, get_engine_type(TIMESTAMPTZOID, -1));
  return function_oid == F_UUIDV7_ ? make_generator(kClockUuidFunction, UUIDOID, {time})
                                   : make_generator(kClockTimeFunction, TIMESTAMPTZOID, {time});
}

Node* make_argument_parameter(size_t index, Oid type_oid, Oid collation_oid) {
  return call_postgres([&] {
    Param* parameter = makeNode(Param);
    parameter->paramkind = PARAM_EXTERN;
    parameter->paramid = static_cast<int>(index + 1);
    parameter->paramtype = type_oid;
    parameter->paramtypmod = -1;
    parameter->paramcollid = collation_oid;
    parameter->location = -1;
    return as_node(parameter);
  });
}

bool CallBuilder::bind_kernel(Expression& call) const {
  const auto has_kernel = [&] {
    return has_native_function(call, settings_) &&
           (get_kernel_version(call) == 0 || get_kernel_version(call) <= get_cluster_version());
  };
  if (has_kernel()) return true;
  if (call.text.ends_with("_zone")) {
    const auto name = std::ranges::find(
        call.arguments, TypeId::kText, [](const Expression& argument) { return argument.type.id; });
    if (name == call.arguments.end() || name->kind != ExpressionKind::kConstant ||
        is_null(name->value)) {
      return false;
    }
    std::optional<std::string> rules = describe_named_time_zone(std::get<std::string>(name->value));
    if (rules) call.value = std::move(*rules);
  } else if (!TimeZone::find(call) && describe_session_time_zone()) {
    call.value = *describe_session_time_zone();
  }
  return !is_null(call.value) && has_kernel();
}

std::optional<Expression> CallBuilder::find_partial_kernel(
    std::string_view symbol, Type type, std::vector<Expression> arguments) const {
  Expression call =
      make_function(fmt::format("{}{}", kPartialKernelPrefix, symbol), type, std::move(arguments));
  if (!bind_kernel(call)) return std::nullopt;
  return call;
}

Expression CallBuilder::make_call(Oid function_oid, std::vector<Expression> arguments) const {
  Oid* argument_types = nullptr;
  int argument_count = 0;
  const Oid result_type = call_postgres(
      [&] { return get_func_signature(function_oid, &argument_types, &argument_count); });
  Expression call = make_function(std::string(get_builtin_symbol(function_oid)),
                                  get_engine_type(result_type, -1), std::move(arguments));
  if (bind_kernel(call)) return call;
  List* parameters = NIL;
  for (int index = 0; index < argument_count; ++index) {
    Node* parameter = make_argument_parameter(index, argument_types[index], InvalidOid);
    parameters = call_postgres([&] { return lappend(parameters, parameter); });
  }
  FuncExpr* expression = call_postgres([&] {
    return makeFuncExpr(function_oid, result_type, parameters, InvalidOid, InvalidOid,
                        COERCE_EXPLICIT_CALL);
  });
  return make_postgres_call(as_node(expression), std::move(call.arguments));
}

Expression CallBuilder::cast_to_numeric(Expression value) const {
  switch (value.type.id) {
    case TypeId::kInt16:
      return make_call(F_NUMERIC_INT2, {std::move(value)});
    case TypeId::kInt32:
      return make_call(F_NUMERIC_INT4, {std::move(value)});
    case TypeId::kInt64:
      return make_call(F_NUMERIC_INT8, {std::move(value)});
    default:
      return value;
  }
}

Expression CallBuilder::cast_to_float64(Expression value) const {
  if (value.type.id == TypeId::kFloat64) return value;
  return make_call(value.type.id == TypeId::kFloat32 ? F_FLOAT8_FLOAT4 : F_FLOAT8_INT8,
                   {std::move(value)});
}

}  // namespace mpp
