#include "coordinator/query/binder/ranked_aggregates.h"

#include "coordinator/cluster/shared/current_shard_map.h"
#include "coordinator/query/binder/aggregate_expansion.h"
#include "coordinator/query/binder/bound_query.h"
#include "coordinator/query/binder/list_aggregates.h"
#include "coordinator/query/query_settings.h"
#include "planner/aggregate_lowering.h"
#include "postgres/datum_conversion.h"

extern "C" {
#include "catalog/pg_aggregate.h"
#include "catalog/pg_type.h"
#include "optimizer/optimizer.h"
#include "utils/array.h"
#include "utils/fmgroids.h"
#include "utils/lsyscache.h"
#include "utils/typcache.h"
}

namespace mpp {
namespace {

// Each fraction adds up to two levels to the plan, whose depth is limited.
constexpr int kMaxFractionCount = 32;

bool is_valid_fraction(double fraction) { return fraction >= 0 && fraction <= 1; }

// Returns nothing unless `argument` is a list of valid fractions whose first subscript is 1.
std::span<const double> list_fractions(const Const& argument) {
  if (argument.constisnull) return {};
  ArrayType* array = call_postgres([&] { return DatumGetArrayTypeP(argument.constvalue); });
  if (ARR_NDIM(array) != 1 || ARR_HASNULL(array) || ARR_LBOUND(array)[0] != 1 ||
      ARR_DIMS(array)[0] > kMaxFractionCount) {
    return {};
  }
  const std::span<const double> fractions(reinterpret_cast<const double*>(ARR_DATA_PTR(array)),
                                          ARR_DIMS(array)[0]);
  return std::ranges::all_of(fractions, is_valid_fraction) ? fractions : fractions.first(0);
}

// Returns an array of the result type of `aggregate`.
Expression make_result_array(const Aggref& aggregate, std::vector<Expression> elements) {
  ArrayExpr* array = call_postgres([&] {
    ArrayExpr* node = makeNode(ArrayExpr);
    node->array_typeid = aggregate.aggtype;
    node->array_collid = aggregate.aggcollid;
    node->element_typeid = get_element_type(aggregate.aggtype);
    return node;
  });
  for (size_t index = 0; index < elements.size(); ++index) {
    Node* parameter = make_argument_parameter(index, array->element_typeid, array->array_collid);
    array->elements = call_postgres([&] { return lappend(array->elements, parameter); });
  }
  return make_postgres_call(as_node(array), std::move(elements));
}

// The rows of each group, numbered in the order of a RankedCall. A row can stand for several
// values.
struct Ranking {
  ColumnId value_column = 0;
  // Per row, as float8: the positions of its first and its last value, and the group's value count.
  Expression first_position;
  Expression last_position;
  Expression value_count;
  // Replaces those three if kPercentile aggregates select the values.
  bool is_descending = false;
};

class RankedAggregation {
 public:
  RankedAggregation(QueryPlan& plan, const CallBuilder& calls, PlanNode& node,
                    AggregateOperator& grouping, bool selects_percentiles)
      : plan_(plan),
        calls_(calls),
        node_(node),
        grouping_(grouping),
        selects_percentiles_(selects_percentiles) {}

  // Merges rows with equal keys and values, so that fewer are sorted. The partial aggregation
  // passes its rows through if it finds few duplicates. Returns the projection that must follow
  // `grouping`.
  std::vector<NamedExpression> merge_equal_rows(std::span<const RankedCall> ranked_calls) {
    AggregateOperator partial{.keys = grouping_.keys, .is_partial = true};
    std::vector<NamedExpression> corrections;
    for (Aggregate& aggregate : grouping_.aggregates) {
      partial.aggregates.push_back(split_nullable_aggregate(plan_, aggregate, corrections));
    }
    for (const RankedCall& call : ranked_calls) {
      append_unique(partial.keys, call.value_column);
      for (const SortKey& key : call.order) append_unique(partial.keys, key.column_id);
      weight_columns_[call.value_column] = add_unique_aggregate(
          plan_, partial, {0, AggregateFunction::kCount, call.value_column}, kInt64Type);
    }
    node_ = make_node(std::move(partial), std::move(node_));
    return corrections;
  }

  // Each grouping set has a ranking of its own.
  Expression add_call(const RankedCall& call) {
    if (grouping_.grouping_sets.empty()) return add_call(call, grouping_.keys);
    Expression result = add_call(call, grouping_.grouping_sets[0]);
    for (int64_t index = 1; index < std::ssize(grouping_.grouping_sets); ++index) {
      result = make_conditional(
          make_comparison(Comparison::kEqual, make_column(plan_, grouping_.set_index_column),
                          make_int64(index)),
          add_call(call, grouping_.grouping_sets[index]), result);
    }
    return result;
  }

 private:
  Expression add_call(const RankedCall& call, const std::vector<ColumnId>& keys) {
    const Oid function_oid = call.aggregate->aggfnoid;
    if (call.aggregate->aggdirectargs == NIL) return select_first_value(call, keys);
    const std::string_view name = get_builtin_name(function_oid);
    auto* argument = as<Const>(linitial(call.aggregate->aggdirectargs));
    if (!name.starts_with("percentile_") || !IsA(argument, Const)) refuse_aggregate(function_oid);
    const auto [entry, is_new] = rankings_.try_emplace(
        {keys, call.value_column, call.order[0].is_descending, call.aggregate->inputcollid});
    if (is_new) {
      entry->second = selects_percentiles_ ? Ranking{.value_column = call.value_column,
                                                     .is_descending = call.order[0].is_descending}
                                           : rank_values(call, keys);
    }
    const Ranking& ranking = entry->second;
    const auto select_percentile = [&](const Expression& fraction) {
      return name == "percentile_cont" ? interpolate_values(ranking, fraction)
                                       : select_discrete_value(ranking, fraction);
    };
    if (argument->consttype != FLOAT8OID) {
      std::vector<Expression> elements;
      for (const double fraction : list_fractions(*argument)) {
        elements.push_back(select_percentile(make_float64(fraction)));
      }
      if (elements.empty()) refuse_aggregate(function_oid);
      return make_conditional(
          make_comparison(Comparison::kLess, make_int64(0), count_values(ranking)),
          make_result_array(*call.aggregate, std::move(elements)));
    }
    if (argument->constisnull) return select_percentile(make_null(kFloat64Type));
    const double fraction = DatumGetFloat8(argument->constvalue);
    if (!is_valid_fraction(fraction)) {
      throw_error(sqlstate::kNumericValueOutOfRange, "percentile value {:g} is not between 0 and 1",
                  fraction);
    }
    return select_percentile(make_float64(fraction));
  }

  // Returns the aggregate that counts the values of `value_column`.
  [[nodiscard]] Aggregate make_count(ColumnId value_column) const {
    if (weight_columns_.empty()) return {0, AggregateFunction::kCount, value_column};
    return {0, AggregateFunction::kSum, weight_columns_.at(value_column)};
  }

  ColumnId add_window_count(WindowOperator& window, ColumnId value_column, FramePart part) {
    const Aggregate count = make_count(value_column);
    window.functions.push_back({.column_id = plan_.add_column(kInt64Type),
                                .kind = WindowFunctionKind::kAggregate,
                                .aggregate_function = count.function,
                                .arguments = {*count.argument},
                                .frame_part = part});
    return window.functions.back().column_id;
  }

  Ranking rank_values(const RankedCall& call, const std::vector<ColumnId>& keys) {
    WindowOperator window{.partition_keys = keys,
                          .order_keys = call.order,
                          .frame_end = {FrameBoundKind::kUnbounded}};
    const auto read_float = [&](ColumnId id) {
      return calls_.cast_to_float64(make_column(plan_, id));
    };
    Ranking ranking{call.value_column};
    ranking.value_count = read_float(add_window_count(window, call.value_column, FramePart::kAll));
    if (weight_columns_.empty()) {
      window.functions.push_back({plan_.add_column(kInt64Type), WindowFunctionKind::kRowNumber});
      ranking.first_position = ranking.last_position =
          read_float(window.functions.back().column_id);
    } else {
      const Expression preceding_count = make_coalesce(
          read_float(add_window_count(window, call.value_column, FramePart::kBeforeRow)),
          make_float64(0));
      ranking.first_position = apply(F_FLOAT8PL, {preceding_count, make_float64(1)});
      ranking.last_position =
          apply(F_FLOAT8PL, {preceding_count, read_float(weight_columns_.at(call.value_column))});
    }
    node_ = make_node(std::move(window), std::move(node_));
    return ranking;
  }

  // The mode is the first value when the most frequent ones are sorted first.
  Expression select_first_value(const RankedCall& call, const std::vector<ColumnId>& keys) {
    std::vector<SortKey> order = call.order;
    if (call.aggregate->aggfnoid == F_MODE) {
      WindowOperator window{.partition_keys = keys, .frame_end = {FrameBoundKind::kUnbounded}};
      // Equal values may differ in their bytes, as in citext, but not in their sort key.
      append_unique(window.partition_keys, call.order[0].column_id);
      order.insert(order.begin(),
                   {add_window_count(window, call.value_column, FramePart::kAll), true});
      node_ = make_node(std::move(window), std::move(node_));
    }
    const Expression rank =
        add_shared_ranking(plan_, node_, WindowFunctionKind::kRowNumber, keys, order);
    return select_value({call.value_column, rank, rank}, make_int64(1));
  }

  Expression select_value(const Ranking& ranking, const Expression& position) {
    const ColumnId filter = project_expression(
        plan_, node_,
        ranking.first_position == ranking.last_position
            ? make_comparison(Comparison::kEqual, ranking.first_position, position)
            : make_and({make_comparison(Comparison::kLessEqual, ranking.first_position, position),
                        make_comparison(Comparison::kLessEqual, position, ranking.last_position)}));
    return add_aggregate({0, AggregateFunction::kAnyValue, ranking.value_column, filter},
                         plan_.column_types[ranking.value_column]);
  }

  Expression add_percentile(const Ranking& ranking, const Expression& fraction,
                            PercentileRounding rounding) {
    Aggregate aggregate{
        .function = AggregateFunction::kPercentile,
        .argument = ranking.value_column,
        .percentile = {std::get<double>(fraction.value), rounding, ranking.is_descending}};
    if (!weight_columns_.empty()) aggregate.weight = weight_columns_.at(ranking.value_column);
    return add_aggregate(std::move(aggregate), plan_.column_types[ranking.value_column]);
  }

  Expression select_discrete_value(const Ranking& ranking, const Expression& fraction) {
    if (selects_percentiles_)
      return add_percentile(ranking, fraction, PercentileRounding::kDiscrete);
    const Expression one = make_float64(1);
    const Expression position =
        apply(F_CEIL_FLOAT8, {apply(F_FLOAT8MUL, {fraction, ranking.value_count})});
    return select_value(ranking, make_conditional(make_comparison(Comparison::kLess, position, one),
                                                  one, position));
  }

  // See has_deferred_cast() in bind_aggregate.cc.
  [[nodiscard]] Expression apply_deferred_cast(Expression value) const {
    if (value.type.id == TypeId::kInterval) return value;
    return value.type.id == TypeId::kNumeric ? apply(F_FLOAT8_NUMERIC, {std::move(value)})
                                             : calls_.cast_to_float64(std::move(value));
  }

  Expression interpolate_values(const Ranking& ranking, const Expression& fraction) {
    const Expression one = make_float64(1);
    const auto get_offset = [&](const Expression& value_count) {
      return apply(F_FLOAT8MUL, {fraction, apply(F_FLOAT8MI, {value_count, one})});
    };
    const auto select_rounded = [&](PercentileRounding direction) {
      if (selects_percentiles_) return add_percentile(ranking, fraction, direction);
      const Oid rounding = direction == PercentileRounding::kDown ? F_FLOOR_FLOAT8 : F_CEIL_FLOAT8;
      return select_value(
          ranking, apply(F_FLOAT8PL, {apply(rounding, {get_offset(ranking.value_count)}), one}));
    };
    const Expression lower = apply_deferred_cast(select_rounded(PercentileRounding::kDown));
    const Expression upper = apply_deferred_cast(select_rounded(PercentileRounding::kUp));
    const Expression offset = get_offset(calls_.cast_to_float64(count_values(ranking)));
    const Expression weight = apply(F_FLOAT8MI, {offset, apply(F_FLOOR_FLOAT8, {offset})});
    const auto [add, subtract, multiply] =
        lower.type.id == TypeId::kInterval
            ? std::array<Oid, 3>{F_INTERVAL_PL, F_INTERVAL_MI, F_INTERVAL_MUL}
            : std::array<Oid, 3>{F_FLOAT8PL, F_FLOAT8MI, F_FLOAT8MUL};
    return make_conditional(
        make_comparison(Comparison::kEqual, weight, make_float64(0)), lower,
        apply(add, {lower, apply(multiply, {apply(subtract, {upper, lower}), weight})}));
  }

  Expression count_values(const Ranking& ranking) {
    return add_aggregate(make_count(ranking.value_column), kInt64Type);
  }

  Expression add_aggregate(Aggregate primitive, Type type) {
    return make_column(plan_, add_unique_aggregate(plan_, grouping_, std::move(primitive), type));
  }

  [[nodiscard]] Expression apply(Oid function_oid, std::vector<Expression> operands) const {
    return calls_.make_call(function_oid, std::move(operands));
  }

  QueryPlan& plan_;
  const CallBuilder& calls_;
  PlanNode& node_;
  AggregateOperator& grouping_;
  // All calls become kPercentile aggregates, and no window is added.
  const bool selects_percentiles_;
  // After merge_equal_rows(): per value column, the number of values that a row stands for.
  ColumnMap weight_columns_;
  // By partition keys, value column, direction and collation.
  absl::flat_hash_map<std::tuple<std::vector<ColumnId>, ColumnId, bool, Oid>, Ranking> rankings_;
};

bool is_mode(const RankedCall& call) { return call.aggregate->aggfnoid == F_MODE; }

// Floats rarely repeat. percentile_cont() ranks exact numbers before it converts them to floats.
bool may_have_repeated_values(const QueryPlan& plan, const RankedCall& call) {
  return is_mode(call) || !is_float(plan.column_types[call.value_column].id);
}

// The partial states of moments and lists are wider than their arguments. Moments are merged only
// for modes, which are asked of values that repeat.
bool is_merging_useful(const QueryPlan& plan, const AggregateOperator& grouping,
                       std::span<const RankedCall> ranked_calls) {
  const AggregateFunction widest_function = std::ranges::all_of(ranked_calls, is_mode)
                                                ? AggregateFunction::kMoments
                                                : AggregateFunction::kAnyValue;
  return !ranked_calls.empty() &&
         std::ranges::all_of(ranked_calls,
                             std::bind_front(may_have_repeated_values, std::cref(plan))) &&
         std::ranges::none_of(grouping.aggregates, [&](const Aggregate& aggregate) {
           return aggregate.is_distinct || aggregate.function > widest_function;
         });
}

bool is_selectable_percentile(const QueryPlan& plan, const RankedCall& call) {
  if (!get_builtin_name(call.aggregate->aggfnoid).starts_with("percentile_")) return false;
  Node* fraction = as_node(linitial(call.aggregate->aggdirectargs));
  return IsA(fraction, Const) && !as<Const>(fraction)->constisnull && call.order.size() == 1 &&
         call.order[0].column_id == call.value_column &&
         get_physical_type(plan.column_types[call.value_column].id) != PhysicalType::kString;
}

// Without keys, all rows would go to one process, whereas all nodes share the work of a window.
bool can_select_percentiles(const QueryPlan& plan, const AggregateOperator& grouping,
                            std::span<const RankedCall> ranked_calls) {
  return is_percentile_selection_enabled() && get_cluster_version() >= kPercentileVersion &&
         !grouping.keys.empty() && grouping.grouping_sets.empty() &&
         std::ranges::none_of(grouping.aggregates, &Aggregate::is_distinct) &&
         std::ranges::all_of(ranked_calls,
                             std::bind_front(is_selectable_percentile, std::cref(plan)));
}

}  // namespace

bool is_ranked_aggregate(const Aggref& aggregate) {
  const std::string_view name = get_builtin_name(aggregate.aggfnoid);
  if (aggregate.aggkind != AGGKIND_NORMAL) {
    if (name.empty()) refuse_aggregate(aggregate.aggfnoid);
    return true;
  }
  if (aggregate.aggorder != NIL) return name == "any_value";
  return (name == "min" || name == "max") &&
         get_engine_type(aggregate.aggtype, -1).id == TypeId::kOpaque;
}

SortGroupClause get_extremum_order(const Aggref& aggregate) {
  const TypeCacheEntry* type = call_postgres([&] {
    return lookup_type_cache(linitial_oid(aggregate.aggargtypes),
                             TYPECACHE_LT_OPR | TYPECACHE_GT_OPR);
  });
  return {.sortop = get_builtin_name(aggregate.aggfnoid) == "min" ? type->lt_opr : type->gt_opr};
}

std::vector<Expression> add_aggregation(QueryPlan& plan, const CallBuilder& calls, PlanNode& node,
                                        AggregateOperator grouping,
                                        std::span<const RankedCall> ranked_calls) {
  const bool selects_percentiles =
      !ranked_calls.empty() && can_select_percentiles(plan, grouping, ranked_calls);
  RankedAggregation aggregation(plan, calls, node, grouping, selects_percentiles);
  std::vector<NamedExpression> corrections;
  if (is_merging_useful(plan, grouping, ranked_calls)) {
    corrections = aggregation.merge_equal_rows(ranked_calls);
  }
  std::vector<Expression> values;
  for (const RankedCall& call : ranked_calls) values.push_back(aggregation.add_call(call));
  node = add_projection(make_node(std::move(grouping), std::move(node)), std::move(corrections));
  return values;
}

}  // namespace mpp
