#include "coordinator/analysis/function_properties.h"
#include "coordinator/query/binder/aggregate_expansion.h"
#include "coordinator/query/binder/approximate_aggregates.h"
#include "coordinator/query/binder/binder.h"
#include "coordinator/query/binder/function_shippability.h"
#include "coordinator/query/binder/hypothetical_aggregates.h"
#include "coordinator/query/binder/list_aggregates.h"
#include "coordinator/query/binder/opaque_types.h"
#include "coordinator/query/binder/ranked_aggregates.h"
#include "coordinator/query/binder/repeatable_order.h"
#include "planner/aggregate_lowering.h"
#include "planner/value_identity.h"
#include "postgres/datum_conversion.h"

extern "C" {
#include "catalog/pg_aggregate.h"
#include "optimizer/optimizer.h"
#include "optimizer/tlist.h"
#include "parser/parse_agg.h"
#include "utils/fmgroids.h"
}

namespace mpp {
namespace {

// The parts of the expressions above an aggregation that it must compute.
struct GroupedReferences {
  // Aggrefs and GroupingFuncs.
  std::vector<Node*> functions;
  // Columns that depend functionally on the keys.
  std::vector<Var*> variables;
};

void collect_references(Node* node, Index depth, const Query& query, GroupedReferences& result) {
  if (IsA(node, Var)) {
    const auto* variable = as<Var>(node);
    if (variable->varlevelsup == depth &&
        list_nth_node(RangeTblEntry, query.rtable, variable->varno - 1)->rtekind != RTE_GROUP) {
      result.variables.push_back(as<Var>(node));
    }
    return;
  }
  if (IsA(node, Aggref) || IsA(node, GroupingFunc)) {
    const Index level =
        IsA(node, Aggref) ? as<Aggref>(node)->agglevelsup : as<GroupingFunc>(node)->agglevelsup;
    if (level == 0 && depth == 0) {
      result.functions.push_back(node);
      return;
    }
    if (level >= depth) throw UnsupportedQuery("an aggregate of an enclosing query in a subquery");
  }
  has_child(node, [&](Node* child) {
    collect_references(child, depth + (IsA(node, Query) ? 1 : 0), query, result);
    return false;
  });
}

// Collects the primitives of all aggregate calls of one query, and their arguments.
class GroupPrimitiveBuilder final : public PrimitiveBuilder {
 public:
  using DefineColumn = absl::FunctionRef<ColumnId(Expression, std::vector<NamedExpression>&)>;

  GroupPrimitiveBuilder(QueryPlan& plan, PlanNode& input, AggregateOperator& grouping,
                        DefineColumn define)
      : plan_(plan), input_(input), grouping_(grouping), define_(define) {}

  void start_call(std::optional<Expression> filter, bool is_distinct,
                  std::vector<Expression> distinct_fields = {}) {
    filter_ = std::move(filter);
    distinct_fields_ = std::move(distinct_fields);
    is_distinct_ = is_distinct;
  }

  Expression add_primitive(AggregateFunction function, std::optional<Expression> argument,
                           Type result_type) override {
    Aggregate aggregate{.function = function,
                        .is_distinct = is_distinct_ && depends_on_duplicates(function)};
    aggregate.collation = std::exchange(collation_, std::nullopt);
    if (argument) aggregate.argument = define_argument(std::move(*argument));
    for (const Expression& field : distinct_fields_) {
      aggregate.distinct_fields.push_back(define_argument(field));
    }
    if (filter_) aggregate.filter = define_(*filter_, projection_);
    return make_column(plan_, add_unique_aggregate(plan_, grouping_, aggregate, result_type));
  }

  bool is_repeated_operand(const Expression& operand) override {
    const size_t known_count = operands_.size();
    append_unique(operands_, operand);
    return operands_.size() == known_count;
  }

  bool set_collation(Oid collation_oid) override {
    collation_ = find_linguistic_collation(collation_oid);
    return collation_.has_value();
  }

  void add_arguments_to_input() {
    input_ = add_projection(std::move(input_), std::move(projection_));
  }

 private:
  ColumnId define_argument(Expression value) {
    if (filter_ && can_raise_error(value)) value = make_conditional(*filter_, std::move(value));
    return define_(std::move(value), projection_);
  }

  QueryPlan& plan_;
  PlanNode& input_;
  AggregateOperator& grouping_;
  DefineColumn define_;
  std::optional<Expression> filter_;
  bool is_distinct_ = false;
  std::vector<Expression> operands_;
  std::optional<Collation> collation_;
  std::vector<Expression> distinct_fields_;
  std::vector<NamedExpression> projection_;
};

// `sets` lists the tleSortGroupRefs of each grouping set.
Expression make_grouping_mask(const GroupingFunc& function, List* sets,
                              const Expression& set_index) {
  if (sets == NIL) return make_constant(int64_t{0}, kInt32Type);
  Expression result = make_operation(ExpressionKind::kCase, kInt32Type, {});
  for (int index = 0; index < list_length(sets); ++index) {
    int64_t mask = 0;
    foreach_int(reference, function.refs) {
      mask = mask * 2 + (list_member_int(as<List>(list_nth(sets, index)), reference) ? 0 : 1);
    }
    result.arguments.push_back(
        make_comparison(Comparison::kEqual, set_index, make_constant(int64_t{index}, kInt32Type)));
    result.arguments.push_back(make_constant(mask, kInt32Type));
  }
  result.arguments.push_back(make_null(kInt32Type));
  return result;
}

// Returns whether `aggregate` is a percentile_cont() of exact numbers, whose cast to float8 keeps
// their order and cannot fail. The narrower numbers are then ranked, and only the results are cast.
bool has_deferred_cast(const Aggref& aggregate) {
  constexpr int kMaxDigitCount = 38;
  if (get_builtin_name(aggregate.aggfnoid) != "percentile_cont") return false;
  const auto* cast = as<FuncExpr>(linitial_node(TargetEntry, aggregate.args)->expr);
  if (!IsA(cast, FuncExpr)) return false;
  if (cast->funcid != F_FLOAT8_NUMERIC) {
    return cast->funcid == F_FLOAT8_INT2 || cast->funcid == F_FLOAT8_INT4 ||
           cast->funcid == F_FLOAT8_INT8;
  }
  // The type modifier has the precision in its high half, and the scale in its low 11 bits.
  const int32 modifier =
      call_postgres([&] { return exprTypmod(as_node(linitial(cast->args))); }) - VARHDRSZ;
  return modifier >= 0 && modifier >> 16 <= kMaxDigitCount && (modifier & 0x7FF) <= kMaxDigitCount;
}

bool has_same_input(const Aggref& left, const Aggref& right) {
  return call_postgres([&] {
    return left.aggorder != NIL && equal(left.args, right.args) &&
           equal(left.aggorder, right.aggorder) && equal(left.aggfilter, right.aggfilter) &&
           !is_volatile_expression(left.args) && !is_volatile_expression(left.aggfilter);
  });
}

// Returns whether the result of `call`, which is no list aggregate, depends on the order of its
// input. The engine's aggregation has no order.
bool depends_on_order(const PostgresAggregateCall& call, bool has_order_clause) {
  if (call.arguments.empty() || is_list_aggregate(call.function_oid)) return false;
  const std::string_view name = get_builtin_name(call.function_oid);
  if (name == "min" || name == "max") {
    return has_order_clause && has_distinguishable_equals(call.arguments[0].type);
  }
  return name == "any_value" || is_float(call.result_type.id);
}

// Returns whether `query` reads only a subquery whose ORDER BY serves no LIMIT or DISTINCT ON, and
// so can only be meant for the aggregates.
bool has_sorted_input(const Query& query) {
  List* items = query.jointree->fromlist;
  if (list_length(items) != 1 || !IsA(linitial(items), RangeTblRef)) return false;
  const auto* entry =
      list_nth_node(RangeTblEntry, query.rtable, linitial_node(RangeTblRef, items)->rtindex - 1);
  const Query* input = OidIsValid(entry->relid) ? nullptr : entry->subquery;
  foreach_node(CommonTableExpr, cte, query.cteList) {
    if (entry->rtekind == RTE_CTE && std::string_view(cte->ctename) == entry->ctename) {
      input = as<Query>(cte->ctequery);
    }
  }
  return input != nullptr && input->sortClause != NIL && input->limitCount == nullptr &&
         !input->hasDistinctOn;
}

// Throws UnsupportedQuery unless the engine can group by all of them.
List* list_distinct_sort_keys(const Aggref& aggregate) {
  foreach_node(SortGroupClause, clause, aggregate.aggorder) {
    Node* key = get_clause_expression(*clause, aggregate.args);
    require_grouping_key(*clause, exprType(key), exprCollation(key));
  }
  return call_postgres([&] { return get_tlist_exprs(aggregate.args, true); });
}

// Returns the range table index of the grouping expressions, or 0.
int find_group_entry(const Query& query) {
  foreach_node(RangeTblEntry, entry, query.rtable) {
    if (entry->rtekind == RTE_GROUP) return foreach_current_index(entry) + 1;
  }
  return 0;
}

}  // namespace

std::optional<Expression> Binder::bind_call_arguments(const List* arguments, Expr* filter_clause,
                                                      std::vector<Expression>& values,
                                                      Scope& scope) {
  std::optional<Expression> filter;
  if (filter_clause != nullptr) {
    filter = bind_single_evaluation(as_node(filter_clause), scope);
    scope.guards.push_back(make_coalesce(*filter, make_boolean(false)));
  }
  foreach_ptr(Node, argument, arguments) values.push_back(bind_single_evaluation(argument, scope));
  if (filter) scope.guards.pop_back();
  return filter;
}

List* Binder::list_counted_fields(const Aggref& aggregate, Scope& scope) {
  if (aggregate.aggfnoid != F_COUNT_ANY || aggregate.aggdistinct == NIL) return NIL;
  return list_key_fields(as_node(linitial_node(TargetEntry, aggregate.args)->expr), scope);
}

RankedCall Binder::bind_ranked_call(Aggref* aggregate, std::span<const RankedCall> earlier_calls,
                                    Scope& scope) {
  // The fractions must be constants, so an error in them cannot wait for a row.
  folder_.fold_expression(aggregate->aggdirectargs);
  for (const RankedCall& earlier : earlier_calls) {
    if (has_same_input(*earlier.aggregate, *aggregate) &&
        has_deferred_cast(*earlier.aggregate) == has_deferred_cast(*aggregate)) {
      return {aggregate, earlier.value_column, earlier.order};
    }
  }
  std::vector<Expression> values;
  List* arguments = call_postgres([&] { return get_tlist_exprs(aggregate->args, true); });
  const std::optional<Expression> filter =
      bind_call_arguments(arguments, aggregate->aggfilter, values, scope);
  if (has_deferred_cast(*aggregate) && values[0].kind == ExpressionKind::kFunction &&
      contains(std::array{"i2tod", "i4tod", "i8tod", "numeric_float8"}, values[0].text)) {
    values[0] = Expression(values[0].arguments.at(0));
  }
  std::vector<NamedExpression> projection;
  std::vector<ColumnId> columns;
  for (Expression& value : values) {
    if (filter) value = make_conditional(*filter, std::move(value));
    columns.push_back(define_local_column(scope, std::move(value), projection));
  }
  scope.node = add_projection(std::move(scope.node), std::move(projection));
  RankedCall call{aggregate, columns[0]};
  foreach_node(SortGroupClause, clause, aggregate->aggorder) {
    const TargetEntry* key =
        call_postgres([&] { return get_sortgroupclause_tle(clause, aggregate->args); });
    call.order.push_back(
        make_sort_key(plan_, scope.node, *clause, as_node(key->expr), columns[key->resno - 1]));
  }
  if (aggregate->aggfnoid == F_ANY_VALUE && is_order_repeatable()) {
    append_keys(call.order, scope.row_order);
  } else if (call.order.empty()) {
    call.order = {make_sort_key(plan_, scope.node, get_extremum_order(*aggregate),
                                as_node(linitial(arguments)), columns[0])};
  }
  if (columns.size() == 1 && aggregate->aggfnoid != F_ANY_VALUE) {
    call.order[0].are_nulls_first = false;
  } else {
    const Expression is_absent = make_is_null(make_column(plan_, columns[0]));
    call.order.insert(call.order.begin(),
                      SortKey{project_expression(plan_, scope.node, is_absent)});
  }
  return call;
}

// All those aggregates get one order, because their results correspond to each other by position.
void Binder::define_aggregate_order(std::span<Node* const> functions, Scope& scope) {
  List* positional_calls = NIL;
  for (Node* function : functions) {
    const auto* aggregate = as<Aggref>(function);
    if (IsA(function, Aggref) &&
        (aggregate->aggfnoid == F_ANY_VALUE ||
         (is_list_aggregate(aggregate->aggfnoid) && aggregate->aggdistinct == NIL))) {
      positional_calls = call_postgres([&] { return lappend(positional_calls, function); });
    }
  }
  if (positional_calls == NIL) return;
  scope.row_order.clear();
  append_repeatable_order(plan_, scope.node, list_read_columns(positional_calls, scope),
                          scope.row_order);
  bound_.has_value_order = true;
}

void Binder::bind_aggregation(List* targets, List* having, Scope& scope) {
  const Query& query = *scope.query;
  const auto define = [&](Expression expression, std::vector<NamedExpression>& projection) {
    return define_local_column(scope, std::move(expression), projection);
  };
  AggregateOperator grouping;
  std::vector<NamedExpression> key_projection;
  absl::flat_hash_map<int, ColumnId> key_by_reference;
  const int group_index = find_group_entry(query);
  foreach_node(SortGroupClause, clause, query.groupClause) {
    List* expressions = list_nth_node(RangeTblEntry, query.rtable, group_index - 1)->groupexprs;
    Node* expression = as_node(list_nth(expressions, foreach_current_index(clause)));
    (query.groupingSets == NIL ? require_grouping_key : require_native_equality)(
        *clause, exprType(expression), exprCollation(expression));
    expression = folder_.fold_row_expression(expression);
    // Whether an expression over such a key is NULL in the other sets depends on PostgreSQL's plan.
    if (query.groupingSets != NIL && is_analyzing() &&
        !call_postgres([&] { return contain_vars_of_level(expression, 0); })) {
      throw UnsupportedQuery("a key of a grouping set that reads no column");
    }
    Expression value = bind_expression(expression, scope);
    ColumnId key = define(value, key_projection);
    if (contains(grouping.keys, key)) {
      key = plan_.add_column(value.type);
      key_projection.push_back({key, std::move(value)});
    }
    grouping.keys.push_back(key);
    key_by_reference[static_cast<int>(clause->tleSortGroupRef)] = key;
  }
  scope.node = add_projection(std::move(scope.node), std::move(key_projection));
  const std::vector<ColumnId> key_values = replace_grouping_keys(plan_, scope.node, grouping);

  List* sets = call_postgres(
      [&] { return expand_grouping_sets(query.groupingSets, query.groupDistinct, -1); });
  if (list_length(sets) == 1) sets = NIL;
  for (int index = 0; index < list_length(sets); ++index) {
    std::vector<ColumnId>& set = grouping.grouping_sets.emplace_back();
    foreach_int(reference, as<List>(list_nth(sets, index))) {
      append_unique(set, key_by_reference.at(reference));
    }
  }
  if (sets != NIL) {
    for (const ColumnId key : grouping.keys) {
      grouping.set_keys.push_back(plan_.add_column(plan_.column_types[key]));
    }
    grouping.set_index_column = plan_.add_column(kInt32Type);
  }

  GroupedReferences references;
  for (List* expressions : {targets, having}) {
    if (expressions != NIL) collect_references(as_node(expressions), 0, query, references);
  }
  if (is_order_repeatable()) define_aggregate_order(references.functions, scope);
  GroupPrimitiveBuilder primitives(plan_, scope.node, grouping, define);
  // A parameter's value can change the plan's shape, but must not change whether it is supported.
  const bool is_input_ordered = is_analyzing() && has_implied_order(scope.node);
  std::vector<std::pair<Node*, Expression>> values;
  std::vector<RankedCall> ranked_calls;
  for (Node* function : references.functions) {
    if (IsA(function, GroupingFunc)) {
      const Expression set_index = make_column(grouping.set_index_column, kInt32Type);
      values.emplace_back(function,
                          make_grouping_mask(*as<GroupingFunc>(function), sets, set_index));
      continue;
    }
    auto* aggregate = as<Aggref>(function);
    if (aggregate->aggkind == AGGKIND_HYPOTHETICAL) {
      const bool is_dense = aggregate->aggfnoid == F_DENSE_RANK_ANY;
      List* arguments = is_dense ? list_distinct_sort_keys(*aggregate) : NIL;
      Node* test = make_precedence_test(*aggregate);
      arguments = call_postgres([&] { return lappend(arguments, test); });
      std::vector<Expression> keys;
      std::optional<Expression> filter =
          bind_call_arguments(arguments, aggregate->aggfilter, keys, scope);
      Expression is_preceding = std::move(keys.back());
      keys.pop_back();
      std::ranges::transform(keys, keys.begin(), get_grouping_key);
      primitives.start_call(std::move(filter), is_dense, std::move(keys));
      values.emplace_back(function, expand_hypothetical_aggregate(
                                        *aggregate, std::move(is_preceding), calls_, primitives));
      continue;
    }
    if (is_ranked_aggregate(*aggregate) ||
        (aggregate->aggfnoid == F_ANY_VALUE && is_order_repeatable())) {
      ranked_calls.push_back(bind_ranked_call(aggregate, ranked_calls, scope));
      continue;
    }
    if (List* fields = list_counted_fields(*aggregate, scope)) {
      std::vector<Expression> keys;
      std::optional<Expression> filter =
          bind_call_arguments(fields, aggregate->aggfilter, keys, scope);
      std::ranges::transform(keys, keys.begin(), get_grouping_key);
      primitives.start_call(std::move(filter), true, std::move(keys));
      values.emplace_back(function, primitives.add_primitive(AggregateFunction::kCount,
                                                             make_boolean(true), kInt64Type));
      continue;
    }
    PostgresAggregateCall call{aggregate->aggfnoid, aggregate->inputcollid,
                               get_engine_type(aggregate->aggtype, -1)};
    call.is_distinct = aggregate->aggdistinct != NIL;
    foreach_node(SortGroupClause, clause, aggregate->aggdistinct) {
      Node* argument = get_clause_expression(*clause, aggregate->args);
      (call.function_oid == F_COUNT_ANY ? require_grouping_key : require_native_equality)(
          *clause, exprType(argument), exprCollation(argument));
    }
    List* arguments = call_postgres([&] { return get_tlist_exprs(aggregate->args, false); });
    convert_row_to_json(call, arguments);
    std::optional<Expression> filter =
        bind_call_arguments(arguments, aggregate->aggfilter, call.arguments, scope);
    if (is_approximate_aggregate(call.function_oid)) {
      primitives.start_call(std::move(filter), call.is_distinct);
      values.emplace_back(function, expand_approximate_aggregate(call, primitives));
      continue;
    }
    if ((aggregate->aggorder != NIL || has_sorted_input(query)) &&
        depends_on_order(call, aggregate->aggorder != NIL)) {
      throw UnsupportedQuery("an aggregate whose result depends on the order of its input");
    }
    if (call.is_distinct && call.function_oid == F_COUNT_ANY) {
      call.arguments[0] = get_grouping_key(std::move(call.arguments[0]));
    }
    if (is_list_aggregate(call.function_oid)) {
      if (is_input_ordered && aggregate->aggorder == NIL && !call.is_distinct) {
        throw UnsupportedQuery("a list aggregate that takes its order from a subquery");
      }
      call.argument_types = aggregate->aggargtypes;
      const Expression position = bind_list_position(aggregate, grouping, filter, scope);
      primitives.start_call(std::move(filter), false);
      values.emplace_back(function, expand_list_aggregate(call, position, primitives));
      continue;
    }
    primitives.start_call(std::move(filter), call.is_distinct);
    values.emplace_back(function, expand_aggregate(call, calls_, primitives));
  }

  decltype(scope.columns) grouped_columns;
  primitives.start_call(std::nullopt, false);
  for (Var* variable : references.variables) {
    Var local = *variable;
    local.varlevelsup = 0;
    const Expression value = bind_variable(&local, scope);
    grouped_columns[{local.varno, local.varattno}] =
        primitives.add_primitive(AggregateFunction::kAnyValue, value, value.type).column_id;
  }
  for (size_t index = 0; index < grouping.keys.size(); ++index) {
    grouped_columns[{group_index, index + 1}] =
        sets != NIL ? grouping.set_keys[index] : key_values[index];
  }
  primitives.add_arguments_to_input();
  const std::vector<Expression> ranked_values =
      add_aggregation(plan_, calls_, scope.node, std::move(grouping), ranked_calls);
  for (size_t index = 0; index < ranked_calls.size(); ++index) {
    values.emplace_back(as_node(ranked_calls[index].aggregate), ranked_values[index]);
  }
  scope.columns = std::move(grouped_columns);
  scope.computed_values = std::move(values);
}

Expression Binder::bind_list_position(Aggref* aggregate, const AggregateOperator& grouping,
                                      std::optional<Expression>& filter, Scope& scope) {
  // The DISTINCT list starts with the ORDER BY keys.
  List* clauses = aggregate->aggdistinct != NIL ? aggregate->aggdistinct : aggregate->aggorder;
  if (clauses == NIL && !is_order_repeatable()) return make_int64(0);
  if ((!grouping.grouping_sets.empty() && aggregate->aggdistinct != NIL) ||
      (clauses != NIL && analyze_expression(aggregate->args).is_volatile())) {
    refuse_aggregate(aggregate->aggfnoid);
  }
  const auto add_key_column = [&](Expression value) {
    std::vector<NamedExpression> projection;
    const ColumnId column_id = define_local_column(scope, std::move(value), projection);
    scope.node = add_projection(std::move(scope.node), std::move(projection));
    return column_id;
  };
  std::vector<SortKey> order;
  // A row that fails the filter must not be the one that represents its duplicates.
  if (filter && aggregate->aggdistinct != NIL) order.push_back({add_key_column(*filter)});
  foreach_node(SortGroupClause, clause, clauses) {
    Node* key = get_clause_expression(*clause, aggregate->args);
    Expression value = bind_expression(key, scope);
    if (filter && can_raise_error(value)) value = make_conditional(*filter, std::move(value));
    const ColumnId column_id = add_key_column(std::move(value));
    order.push_back(make_sort_key(plan_, scope.node, *clause, key, column_id));
  }
  // PostgreSQL does not sort rows that are sorted already, so their ties keep their order.
  if (aggregate->aggdistinct == NIL &&
      std::ranges::mismatch(order, scope.row_order).in1 == order.end()) {
    order = scope.row_order;
  } else if (aggregate->aggdistinct == NIL && is_order_repeatable()) {
    append_keys(order, scope.row_order);
  }
  // Positions must be comparable within every group of every grouping set.
  std::vector<ColumnId> common_keys = grouping.keys;
  for (const std::vector<ColumnId>& set : grouping.grouping_sets) {
    std::erase_if(common_keys, [&](ColumnId key) { return !contains(set, key); });
  }
  const auto add_rank = [&](WindowFunctionKind kind) {
    return add_shared_ranking(plan_, scope.node, kind, common_keys, order);
  };
  Expression position = add_rank(WindowFunctionKind::kRowNumber);
  if (aggregate->aggdistinct != NIL) {
    Expression is_first_peer =
        make_comparison(Comparison::kEqual, position, add_rank(WindowFunctionKind::kRank));
    filter = filter ? make_and({std::move(is_first_peer), std::move(*filter)}) : is_first_peer;
  }
  return position;
}

}  // namespace mpp
