#include "coordinator/query/binder/aggregate_expansion.h"

#include "coordinator/query/binder/bound_query.h"
#include "coordinator/query/binder/function_shippability.h"
#include "execution/expression/integer_arithmetic.h"

extern "C" {
#include "utils/fmgroids.h"
#include "utils/lsyscache.h"
#include "utils/regproc.h"
}

namespace mpp {
namespace {

class AggregateExpander {
 public:
  AggregateExpander(const PostgresAggregateCall& call, const CallBuilder& calls,
                    PrimitiveBuilder& primitives)
      : call_(call), calls_(calls), primitives_(primitives) {}

  Expression expand() {
    const std::string_view name = get_builtin_name(call_.function_oid);
    if (name == "count" && call_.arguments.empty()) {
      return primitives_.add_primitive(AggregateFunction::kCountRows, std::nullopt, kInt64Type);
    }
    if (call_.arguments.empty()) refuse_aggregate(call_.function_oid);
    const Expression& value = call_.arguments[0];
    const TypeId type_id = value.type.id;
    if (name == "count") return add_count(value);
    if (name == "any_value") return add(AggregateFunction::kAnyValue, value, call_.result_type);
    const bool is_min = name == "min" || name == "bool_and" || name == "every";
    if ((is_min || name == "max" || name == "bool_or") && type_id != TypeId::kOpaque &&
        !is_collation_indeterminate(call_.result_type.postgres_oid, call_.collation_oid) &&
        (has_bytewise_order(call_.collation_oid) ||
         primitives_.set_collation(call_.collation_oid))) {
      return add(is_min ? AggregateFunction::kMin : AggregateFunction::kMax, value,
                 call_.result_type);
    }
    if (is_integer(type_id) &&
        (name == "bit_and" || name == "bit_or" || (name == "bit_xor" && !call_.is_distinct)))
      return expand_bits(name, value, 0,
                         type_id == TypeId::kInt16   ? 16
                         : type_id == TypeId::kInt32 ? 32
                                                     : 64);
    if (type_id == TypeId::kInterval && (name == "sum" || name == "avg")) {
      const Expression sum = add(AggregateFunction::kSum, value, call_.result_type);
      if (name == "sum") return sum;
      return apply(F_INTERVAL_DIV, sum, calls_.cast_to_float64(add_count(value)));
    }
    if (is_integer(type_id) || is_float(type_id) || type_id == TypeId::kNumeric) {
      if (name == "sum") return expand_sum(value);
      if (name == "avg") return expand_average(value);
      if ((!call_.is_distinct || is_float(type_id)) &&
          (name.starts_with("var") || name.starts_with("stddev"))) {
        const bool is_sample = !name.ends_with("_pop");
        const bool is_root = name.starts_with("stddev");
        return is_float(type_id) ? expand_float_variance(value, is_sample, is_root)
                                 : expand_exact_variance(value, is_sample, is_root);
      }
      if (!call_.is_distinct && call_.arguments.size() == 2 &&
          (name == "corr" || name.starts_with("covar_") || name.starts_with("regr_"))) {
        return expand_regression(name);
      }
    }
    refuse_aggregate(call_.function_oid);
  }

 private:
  Expression add(AggregateFunction function, Expression argument, Type type) {
    return primitives_.add_primitive(function, std::move(argument), type);
  }
  Expression add_count(Expression argument) {
    return add(AggregateFunction::kCount, std::move(argument), kInt64Type);
  }
  Expression add_float_sum(Expression argument) {
    return add(AggregateFunction::kSum, std::move(argument), kFloat64Type);
  }
  Expression add_numeric_sum(const Expression& value) {
    const bool is_narrow = value.type.id == TypeId::kInt16 || value.type.id == TypeId::kInt32;
    return calls_.cast_to_numeric(
        add(AggregateFunction::kSum, value, is_narrow ? kInt64Type : kNumericType));
  }
  [[nodiscard]] Expression apply(Oid function_oid, Expression left, Expression right) const {
    return calls_.make_call(function_oid, {std::move(left), std::move(right)});
  }
  static Expression multiply(Expression left, Expression right) {
    return make_function("multiply_moments", kFloat64Type, {std::move(left), std::move(right)});
  }
  static Expression divide(Expression left, Expression right) {
    return make_function("divide_moments", kFloat64Type, {std::move(left), std::move(right)});
  }

  // sum(x + k) equals sum(x) + k * count(x), so sums with different constants share two primitives.
  // If x + k overflows for any row, it does for the minimum or maximum of x, so testing that value
  // preserves PostgreSQL's error.
  Expression expand_sum(const Expression& value) {
    const bool is_offset = value.kind == ExpressionKind::kFunction &&
                           (value.text == "int4pl" || value.text == "int24pl") &&
                           value.arguments[1].kind == ExpressionKind::kConstant;
    const auto* offset = is_offset ? std::get_if<int64_t>(&value.arguments[1].value) : nullptr;
    if (offset == nullptr || !primitives_.is_repeated_operand(value.arguments[0])) {
      return add(AggregateFunction::kSum, value, call_.result_type);
    }
    const Expression& operand = value.arguments[0];
    Expression extreme_term = value;
    extreme_term.arguments[0] =
        add(*offset < 0 ? AggregateFunction::kMin : AggregateFunction::kMax, operand, operand.type);
    return make_conditional(make_not(make_is_null(std::move(extreme_term))),
                            apply(F_INT8PL, add(AggregateFunction::kSum, operand, kInt64Type),
                                  apply(F_INT8MUL, add_count(operand), make_int64(*offset))));
  }

  // Each bit from `begin` to `end` is a minimum, a maximum or the parity of a sum. Every kind of
  // aggregation and window has those.
  Expression expand_bits(std::string_view name, const Expression& value, int begin, int end) {
    const auto compute = [&](const char* function, Expression left, Expression right) {
      return make_function(function, call_.result_type, {std::move(left), std::move(right)});
    };
    if (const int middle = (begin + end) / 2; middle > begin)
      return compute("int8or", expand_bits(name, value, begin, middle),
                     expand_bits(name, value, middle, end));
    const int64_t bit = int64_t{1} << begin;
    const bool is_sign = begin == 63 || bit > get_integer_limits(value.type.id).max;
    const Expression mask = make_constant(is_sign && begin < 63 ? -bit : bit, call_.result_type);
    const Expression masked = compute("int8and", value, mask);
    if (name != "bit_xor")
      return add((name == "bit_and") != is_sign ? AggregateFunction::kMin : AggregateFunction::kMax,
                 masked, call_.result_type);
    Expression flag =
        make_function("bool_int4", kInt32Type, {make_function("int4_bool", kBoolType, {masked})});
    Expression parity = compute(
        "int8and", add(AggregateFunction::kSum, std::move(flag), kInt64Type), make_int64(1));
    return compute("int8mul", std::move(parity), mask);
  }

  // The sum of no rows is NULL, so the division never sees a count of 0.
  Expression expand_average(const Expression& value) {
    if (is_float(value.type.id)) {
      return divide(add_float_sum(calls_.cast_to_float64(value)),
                    calls_.cast_to_float64(add_count(value)));
    }
    return apply(F_NUMERIC_DIV, add_numeric_sum(value), calls_.cast_to_numeric(add_count(value)));
  }

  // The kernels reproduce PostgreSQL's final functions from the count and the two sums.
  Expression expand_exact_variance(const Expression& value, bool is_sample, bool is_root) {
    const Expression number = calls_.cast_to_numeric(value);
    return make_function(
        fmt::format("numeric_{}_{}", is_root ? "stddev" : "var", is_sample ? "samp" : "pop"),
        kNumericType,
        {add_count(value), add_numeric_sum(value),
         add_numeric_sum(make_function("numeric_square", kNumericType, {number}))});
  }

  static Expression read_moment(const char* name, const Expression& moments) {
    return make_function(fmt::format("moments_{}", name), kFloat64Type, {moments});
  }

  Expression divide_by_count(Expression sum, const Expression& moments, bool is_sample) {
    const Expression count = read_moment("count", moments);
    if (!is_sample) return divide(std::move(sum), count);
    return make_conditional(make_comparison(Comparison::kGreater, count, make_float64(1)),
                            divide(std::move(sum), apply(F_FLOAT8MI, count, make_float64(1))));
  }

  Expression expand_float_variance(const Expression& value, bool is_sample, bool is_root) {
    const Expression moments = add(AggregateFunction::kMoments, value, kTextType);
    Expression result = divide_by_count(read_moment("sxx", moments), moments, is_sample);
    return is_root ? calls_.make_call(F_DSQRT, {std::move(result)}) : result;
  }

  // The arguments are (y, x). Only rows in which neither is NULL count.
  Expression expand_regression(std::string_view name) {
    const auto add_paired_sum = [&](size_t index) {
      return add_float_sum(make_conditional(make_not(make_is_null(call_.arguments[1 - index])),
                                            call_.arguments[index]));
    };
    // Any type with 128 bits can hold the pair.
    const Expression pair =
        make_function("pair_values", {TypeId::kUuid}, {call_.arguments[1], call_.arguments[0]});
    if (name == "regr_count") return add_count(pair);
    const Expression moments = add(AggregateFunction::kMoments, pair, kTextType);
    if (name == "regr_avgx") return divide_by_count(add_paired_sum(1), moments, false);
    if (name == "regr_avgy") return divide_by_count(add_paired_sum(0), moments, false);
    const Expression sxx = read_moment("sxx", moments);
    const Expression syy = read_moment("syy", moments);
    const Expression sxy = read_moment("sxy", moments);
    if (name == "regr_sxx") return sxx;
    if (name == "regr_syy") return syy;
    if (name == "regr_sxy") return sxy;
    if (name.starts_with("covar_")) return divide_by_count(sxy, moments, name == "covar_samp");
    const auto is_nonzero = [](const Expression& moment) {
      return make_comparison(Comparison::kNotEqual, moment, make_float64(0));
    };
    const Expression product = multiply(sxx, syy);
    Expression result = divide(sxy, sxx);
    if (name == "corr") {
      result = make_conditional(is_nonzero(syy), divide(sxy, calls_.make_call(F_DSQRT, {product})));
    } else if (name == "regr_r2") {
      result =
          make_conditional(is_nonzero(syy), divide(multiply(sxy, sxy), product), make_float64(1));
    } else if (name == "regr_intercept") {
      const Expression slope_term = divide(multiply(add_paired_sum(1), sxy), sxx);
      result = divide_by_count(apply(F_FLOAT8MI, add_paired_sum(0), slope_term), moments, false);
    }
    return make_conditional(is_nonzero(sxx), std::move(result));
  }

  const PostgresAggregateCall& call_;
  const CallBuilder& calls_;
  PrimitiveBuilder& primitives_;
};

}  // namespace

Expression expand_aggregate(const PostgresAggregateCall& call, const CallBuilder& calls,
                            PrimitiveBuilder& primitives) {
  return AggregateExpander(call, calls, primitives).expand();
}

std::string_view get_builtin_name(Oid function_oid) {
  if (!is_builtin_object(function_oid)) return {};
  return call_postgres([&] { return get_func_name(function_oid); });
}

void refuse_aggregate(Oid function_oid) {
  throw UnsupportedQuery(fmt::format(
      "this use of function {}", call_postgres([&] { return format_procedure(function_oid); })));
}

}  // namespace mpp
