// Percentiles and the mode. A window numbers the values of each group, and the aggregation picks
// them by number.

#include "coordinator/query/binder/aggregate_expansion.h"
#include "coordinator/query/binder/binder.h"
#include "coordinator/query/binder/function_placement.h"
#include "host/datum_conversion.h"

extern "C" {
#include "catalog/pg_type.h"
#include "optimizer/optimizer.h"
#include "utils/array.h"
#include "utils/fmgroids.h"
#include "utils/lsyscache.h"
}

namespace mpp {
namespace {

// Each fraction adds up to two levels to the plan, whose depth is limited.
constexpr int kMaxFractionCount = 32;

bool is_valid_fraction(double fraction) { return fraction >= 0 && fraction <= 1; }

// Returns nothing unless `argument` is a list of valid fractions whose first subscript is 1.
std::span<const double> list_fractions(const Const& argument) {
  if (argument.constisnull) return {};
  ArrayType* array = call_host([&] { return DatumGetArrayTypeP(argument.constvalue); });
  if (ARR_NDIM(array) != 1 || ARR_HASNULL(array) || ARR_LBOUND(array)[0] != 1 ||
      ARR_DIMS(array)[0] > kMaxFractionCount) {
    return {};
  }
  const std::span<const double> fractions(reinterpret_cast<const double*>(ARR_DATA_PTR(array)),
                                          ARR_DIMS(array)[0]);
  return std::ranges::all_of(fractions, is_valid_fraction) ? fractions : fractions.first(0);
}

bool has_same_input(const Aggref& left, const Aggref& right) {
  return call_host([&] {
    return equal(left.args, right.args) && equal(left.aggorder, right.aggorder) &&
           equal(left.aggfilter, right.aggfilter) &&
           !contain_volatile_functions(as_node(left.args)) &&
           !contain_volatile_functions(as_node(left.aggfilter));
  });
}

// Returns an array of the result type of `aggregate`.
Expression make_result_array(const Aggref& aggregate, std::vector<Expression> elements) {
  ArrayExpr* array = call_host([&] {
    ArrayExpr* node = makeNode(ArrayExpr);
    node->array_typeid = aggregate.aggtype;
    node->array_collid = aggregate.aggcollid;
    node->element_typeid = get_element_type(aggregate.aggtype);
    return node;
  });
  for (size_t index = 0; index < elements.size(); ++index) {
    Node* parameter = make_argument_parameter(index, array->element_typeid, array->array_collid);
    array->elements = call_host([&] { return lappend(array->elements, parameter); });
  }
  return make_host_call(as_node(array), std::move(elements));
}

// Adds the aggregates that pick values of a RankedInput to `grouping`, and their filters to `node`.
class ValuePicker {
 public:
  ValuePicker(QueryPlan& plan, const CallBuilder& calls, PlanNode& node,
              AggregateOperator& grouping, RankedInput input)
      : plan_(plan), calls_(calls), node_(node), grouping_(grouping), input_(std::move(input)) {}

  Expression count_values() {
    return add_aggregate({0, AggregateFunction::kCount, input_.value_column}, kInt64Type);
  }

  Expression pick_value(Expression row_number) {
    const ColumnId filter = project_expression(
        plan_, node_,
        make_comparison(Comparison::kEqual, calls_.cast_to_float64(input_.row_number),
                        std::move(row_number)));
    return add_aggregate({0, AggregateFunction::kAnyValue, input_.value_column, filter},
                         plan_.column_types[input_.value_column]);
  }

  Expression pick_percentile(const Expression& fraction, bool is_continuous) {
    const auto apply = [&](Oid oid, std::vector<Expression> operands) {
      return calls_.make_call(oid, std::move(operands));
    };
    const Expression one = make_float64(1);
    const Expression size = calls_.cast_to_float64(make_column(plan_, input_.count_column));
    if (!is_continuous) {
      const Expression position = apply(F_CEIL_FLOAT8, {apply(F_FLOAT8MUL, {fraction, size})});
      return pick_value(
          make_conditional(make_comparison(Comparison::kLess, position, one), one, position));
    }
    const auto get_offset = [&](const Expression& value_count) {
      return apply(F_FLOAT8MUL, {fraction, apply(F_FLOAT8MI, {value_count, one})});
    };
    const auto pick_rounded = [&](Oid rounding) {
      return pick_value(apply(F_FLOAT8PL, {apply(rounding, {get_offset(size)}), one}));
    };
    const Expression lower = pick_rounded(F_FLOOR_FLOAT8);
    const Expression upper = pick_rounded(F_CEIL_FLOAT8);
    const Expression offset = get_offset(calls_.cast_to_float64(count_values()));
    const Expression weight = apply(F_FLOAT8MI, {offset, apply(F_FLOOR_FLOAT8, {offset})});
    return make_conditional(
        make_comparison(Comparison::kEqual, weight, make_float64(0)), lower,
        apply(F_FLOAT8PL,
              {lower, apply(F_FLOAT8MUL, {weight, apply(F_FLOAT8MI, {upper, lower})})}));
  }

 private:
  Expression add_aggregate(Aggregate primitive, Type type) {
    return make_column(plan_, add_unique_aggregate(plan_, grouping_, primitive, type));
  }

  QueryPlan& plan_;
  const CallBuilder& calls_;
  PlanNode& node_;
  AggregateOperator& grouping_;
  RankedInput input_;
};

}  // namespace

RankedInput Binder::bind_ranked_input(Aggref* aggregate, const AggregateOperator& grouping,
                                      Scope& scope) {
  Node* argument = as_node(linitial_node(TargetEntry, aggregate->args)->expr);
  Expression value = bind_expression(argument, scope);
  if (aggregate->aggfilter != nullptr) {
    value = make_conditional(bind_expression(as_node(aggregate->aggfilter), scope), value);
  }
  std::vector<NamedExpression> projection;
  RankedInput input{aggregate, define_local_column(scope, value, projection),
                    plan_.add_column(kInt64Type)};
  scope.node = add_projection(std::move(scope.node), std::move(projection));
  SortKey order =
      make_sort_key(plan_, scope.node, *linitial_node(SortGroupClause, aggregate->aggorder),
                    argument, input.value_column);
  order.are_nulls_first = false;

  WindowOperator window{.partition_keys = grouping.keys,
                        .frame_end = {FrameBoundKind::kUnbounded},
                        .functions = {{input.count_column,
                                       WindowFunctionKind::kAggregate,
                                       AggregateFunction::kCount,
                                       {input.value_column}}}};
  if (aggregate->aggfnoid == F_MODE) {
    append_unique(window.partition_keys, input.value_column);
    scope.node = make_node(std::move(window), std::move(scope.node));
    input.row_number = add_ranking(plan_, scope.node, WindowFunctionKind::kRowNumber, grouping.keys,
                                   {{input.count_column, true}, order});
  } else {
    input.row_number = make_column(plan_, plan_.add_column(kInt64Type));
    window.order_keys = {order};
    window.functions.push_back({input.row_number.column_id, WindowFunctionKind::kRowNumber});
    scope.node = make_node(std::move(window), std::move(scope.node));
  }
  return input;
}

Expression Binder::bind_ordered_set_aggregate(Aggref* aggregate, AggregateOperator& grouping,
                                              std::vector<RankedInput>& ranked_inputs,
                                              Scope& scope) {
  const Oid function_oid = aggregate->aggfnoid;
  if (!grouping.grouping_sets.empty()) refuse_aggregate(function_oid);
  if (function_oid == F_MODE) {
    return ValuePicker(plan_, calls_, scope.node, grouping,
                       bind_ranked_input(aggregate, grouping, scope))
        .pick_value(make_float64(1));
  }
  const bool is_continuous = function_oid == F_PERCENTILE_CONT_FLOAT8_FLOAT8 ||
                             function_oid == F_PERCENTILE_CONT__FLOAT8_FLOAT8;
  const bool is_array = function_oid == F_PERCENTILE_CONT__FLOAT8_FLOAT8 ||
                        function_oid == F_PERCENTILE_DISC__FLOAT8_ANYELEMENT;
  if (!(is_continuous || is_array || function_oid == F_PERCENTILE_DISC_FLOAT8_ANYELEMENT) ||
      !IsA(linitial(aggregate->aggdirectargs), Const)) {
    refuse_aggregate(function_oid);
  }
  auto input = std::ranges::find_if(ranked_inputs, [&](const RankedInput& other) {
    return has_same_input(*other.aggregate, *aggregate);
  });
  if (input == ranked_inputs.end()) {
    input = ranked_inputs.insert(input, bind_ranked_input(aggregate, grouping, scope));
  }
  ValuePicker picker(plan_, calls_, scope.node, grouping, *input);
  auto* argument = linitial_node(Const, aggregate->aggdirectargs);
  if (is_array) {
    std::vector<Expression> elements;
    for (const double fraction : list_fractions(*argument)) {
      elements.push_back(picker.pick_percentile(make_float64(fraction), is_continuous));
    }
    if (elements.empty()) refuse_aggregate(function_oid);
    return make_conditional(
        make_comparison(Comparison::kLess, make_int64(0), picker.count_values()),
        make_result_array(*aggregate, std::move(elements)));
  }
  const Expression fraction = bind_expression(as_node(argument), scope);
  if (const double* ratio = std::get_if<double>(&fraction.value);
      ratio != nullptr && !is_valid_fraction(*ratio)) {
    throw_error(sqlstate::kNumericValueOutOfRange, "percentile value {:g} is not between 0 and 1",
                *ratio);
  }
  return picker.pick_percentile(fraction, is_continuous);
}

}  // namespace mpp
