#include <map>
#include <ranges>

#include "coordinator/query/binder/binder.h"
#include "coordinator/query/binder/decorrelation.h"
#include "coordinator/query/binder/implied_order.h"
#include "coordinator/query/binder/join_keys.h"
#include "coordinator/query/binder/list_aggregates.h"
#include "coordinator/query/binder/plan_copy.h"
#include "coordinator/query/binder/repeatable_order.h"
#include "planner/predicates.h"
#include "postgres/datum_conversion.h"

extern "C" {
#include "optimizer/cost.h"
#include "optimizer/optimizer.h"
#include "utils/array.h"
#include "utils/fmgroids.h"
#include "utils/lsyscache.h"
}

namespace mpp {
namespace {

// Returns the subquery of EXISTS without the clauses that cannot change whether it has a row.
Query* simplify_existence_test(Query* query) {
  const auto* limit =
      as<Const>(call_postgres([&] { return eval_const_expressions(nullptr, query->limitCount); }));
  const bool is_limit_positive =
      limit == nullptr ||
      (IsA(limit, Const) && (limit->constisnull || DatumGetInt64(limit->constvalue) > 0));
  if (query->hasAggs || query->groupClause != NIL || query->groupingSets != NIL ||
      query->havingQual != nullptr || query->setOperations != nullptr || query->hasTargetSRFs ||
      query->limitOffset != nullptr || !is_limit_positive) {
    return query;
  }
  // The copy is shallow, because PostgreSQL sources are identified by their range table entries.
  auto* simplified = as<Query>(call_postgres([] { return palloc(sizeof(Query)); }));
  *simplified = *query;
  simplified->targetList = simplified->sortClause = simplified->distinctClause = NIL;
  simplified->hasWindowFuncs = simplified->hasDistinctOn = false;
  simplified->limitCount = nullptr;
  return simplified;
}

Expression make_is_not_false(Expression test) {
  return make_coalesce(std::move(test), make_boolean(true));
}

// Combines the guards as nested CASEs instead of an AND, because a condition may be safe to
// evaluate only where those before it are true.
Expression combine_guards(const std::vector<Expression>& guards) {
  Expression guard = guards.back();
  for (size_t index = guards.size() - 1; index-- > 0;) {
    guard = make_conditional(guards[index], std::move(guard));
  }
  return guard;
}

// PostgreSQL evaluates the cheaper conjuncts first, so those can guard the others.
std::vector<Node*> sort_by_cost(List* conjuncts) {
  std::multimap<Cost, Node*> conjuncts_by_cost;
  foreach_ptr(Node, conjunct, conjuncts) {
    QualCost cost{};
    if (!has_sublink(conjunct))
      call_postgres([&] { cost_qual_eval_node(&cost, conjunct, nullptr); });
    conjuncts_by_cost.emplace(cost.per_tuple, conjunct);
  }
  const auto sorted = conjuncts_by_cost | std::views::values;
  return {sorted.begin(), sorted.end()};
}

// Returns the equalities of `= ANY`, or of the negation of `<> ALL`, and NIL for other tests.
List* list_tested_equalities(const SubLink& sublink) {
  if (sublink.testexpr == nullptr) return NIL;
  List* conjuncts = call_postgres([&] {
    Node* test = sublink.testexpr;
    return make_ands_implicit(
        as<Expr>(sublink.subLinkType == ALL_SUBLINK ? negate_clause(test) : test));
  });
  foreach_ptr(Node, conjunct, conjuncts) {
    if (!is_joinable_equality(conjunct)) return NIL;
  }
  return conjuncts;
}

// Returns whether PostgreSQL would rescan the input of `condition` for each outer row.
bool is_subplan_correlation(Node* condition, const Scope& scope) {
  return scope.parent != nullptr && !scope.parent->is_binding_semi_join &&
         has_outer_column(condition);
}

std::span<const Expression> get_conjuncts(const Expression& condition) {
  return condition.kind == ExpressionKind::kAnd ? condition.arguments : std::span(&condition, 1);
}

// For `a = b OR a IS NULL AND b IS NULL`, which Power Query and Tableau write, returns conjuncts
// that can be hash keys. Each branch may have further conditions. Returns nothing for other ones.
std::vector<Expression> convert_null_safe_equality(const Expression& condition) {
  if (condition.kind != ExpressionKind::kOr || is_volatile(condition)) return {};
  for (const Expression& candidate : condition.arguments | std::views::transform(get_conjuncts) |
                                         std::views::join | std::views::take(16)) {
    if (!is_equality(candidate) ||
        std::ranges::count(candidate.arguments, ExpressionKind::kConstant, &Expression::kind) > 0)
      continue;
    const Expression& left = candidate.arguments[0];
    const Expression& right = candidate.arguments[1];
    // The keys are evaluated for all rows.
    if (can_raise_error(left) || can_raise_error(right)) continue;
    const Expression null_tests[] = {make_is_null(left), make_is_null(right)};
    const Expression equalities[] = {candidate, make_comparison(Comparison::kEqual, right, left)};
    size_t null_branch_count = 0;
    bool is_exact = true;
    const auto implies_equality = [&](const Expression& branch) {
      const std::span<const Expression> conjuncts = get_conjuncts(branch);
      if (contains_all(conjuncts, null_tests)) {
        ++null_branch_count;
        is_exact &= conjuncts.size() == 2;
        return true;
      }
      is_exact &= conjuncts.size() == 1;
      return contains(conjuncts, equalities[0]) || contains(conjuncts, equalities[1]);
    };
    if (!std::ranges::all_of(condition.arguments, implies_equality) || null_branch_count == 0)
      continue;
    std::vector<Expression> conjuncts = make_null_safe_equalities(left, right);
    if (!is_exact || null_branch_count == condition.arguments.size())
      conjuncts.push_back(condition);
    return conjuncts;
  }
  return {};
}

// PostgreSQL evaluates an uncorrelated ARRAY subquery once, and its value then filters scans.
bool is_lateral_set(Query* subquery) {
  return (subquery->rtable != NIL || subquery->hasTargetSRFs) &&
         has_descendant(subquery, [](Node* node, Index depth) {
           return IsA(node, Var) && as<Var>(node)->varlevelsup >= depth;
         });
}

}  // namespace

Expression Binder::bind_filter_condition(Node* condition, Scope& scope) {
  Expression test = bind_condition(condition, scope);
  std::vector<Expression> conjuncts = convert_null_safe_equality(test);
  return conjuncts.empty() ? test : make_and(std::move(conjuncts));
}

Expression Binder::bind_condition(Node* condition, Scope& scope) {
  if (is_andclause(condition)) {
    std::vector<Expression> conjuncts;
    foreach_ptr(Node, conjunct, as<BoolExpr>(condition)->args) {
      conjuncts.push_back(bind_condition(conjunct, scope));
    }
    return make_and(std::move(conjuncts));
  }
  Expression test = bind_expression(condition, scope);
  if (test.kind == ExpressionKind::kCompare || !is_joinable_equality(condition) ||
      !may_compare_join_inputs(*as<OpExpr>(condition), *scope.query)) {
    return test;
  }
  std::vector<Expression> keys = bind_expressions(make_join_keys(*as<OpExpr>(condition)), scope);
  if (keys.empty()) {
    if (is_analyzing() && !is_subplan_correlation(condition, scope))
      throw UnsupportedQuery("a join by a type that has no hash function");
    return test;
  }
  return make_and({make_comparison(Comparison::kEqual, std::move(keys[0]), std::move(keys[1])),
                   std::move(test)});
}

BoundSelect Binder::bind_subquery_rows(SubLink* sublink, Scope& scope) {
  auto* query = as<Query>(sublink->subselect);
  if (sublink->subLinkType == EXISTS_SUBLINK) query = simplify_existence_test(query);
  BoundSelect subquery = bind_select(query, &scope);
  if (!scope.guards.empty()) {
    guard_subquery(plan_, scope.node, subquery.node, combine_guards(scope.guards));
  }
  return subquery;
}

Expression Binder::bind_sublink_test(Node* condition, const BoundSelect& subquery, Scope& scope) {
  std::vector<ColumnId> enclosing_columns = std::exchange(scope.sublink_columns, subquery.columns);
  Expression test = bind_condition(condition, scope);
  scope.sublink_columns = std::move(enclosing_columns);
  if (is_volatile(test)) throw UnsupportedQuery("a volatile operand of a subquery comparison");
  return test;
}

BoundSelect Binder::collect_array(const SubLink& sublink, BoundSelect subquery) {
  class Primitives final : public PrimitiveBuilder {
   public:
    Primitives(QueryPlan& plan, PlanNode& node) : plan_(plan), node_(node) {}
    Expression add_primitive(AggregateFunction function, std::optional<Expression> argument,
                             Type type) override {
      const Aggregate aggregate{plan_.add_column(type), function,
                                project_expression(plan_, node_, std::move(*argument))};
      node_ = make_node(AggregateOperator{.aggregates = {aggregate}}, std::move(node_));
      return make_column(plan_, aggregate.column_id);
    }

   private:
    QueryPlan& plan_;
    PlanNode& node_;
  };
  const Oid array_oid = exprType(reinterpret_cast<const Node*>(&sublink));
  const Oid element_oid = call_postgres([&] { return get_element_type(array_oid); });
  if (element_oid !=
      exprType(as_node(linitial_node(TargetEntry, as<Query>(sublink.subselect)->targetList)->expr)))
    throw UnsupportedQuery("an ARRAY subquery of arrays");
  PlanNode& node = subquery.node;
  std::vector<SortKey> order;
  if (is_order_repeatable()) {
    append_repeatable_order(plan_, node, subquery.columns, order);
    bound_.has_value_order = true;
  } else {
    order = define_row_order(plan_, node, OrderLevel::kAll);
  }
  const Expression position =
      order.empty()
          ? make_int64(0)
          : add_ranking(plan_, node, WindowFunctionKind::kRowNumber, {}, std::move(order));
  const PostgresAggregateCall call{.function_oid = F_ARRAY_AGG_ANYNONARRAY,
                                   .result_type = get_engine_type(array_oid, -1),
                                   .arguments = {make_column(plan_, subquery.columns[0])}};
  Primitives primitives(plan_, node);
  Expression array = expand_list_aggregate(call, position, primitives);
  const Datum empty =
      PointerGetDatum(call_postgres([&] { return construct_empty_array(element_oid); }));
  array = make_coalesce(
      std::move(array),
      make_constant(DatumConverter(call.result_type).to_value(empty, false), call.result_type));
  subquery.columns = {project_expression(plan_, node, std::move(array))};
  return subquery;
}

Expression Binder::bind_sublink(SubLink* sublink, Scope& scope) {
  if (sublink->subLinkType == ANY_SUBLINK || sublink->subLinkType == ALL_SUBLINK) {
    return bind_quantified_sublink(sublink, scope);
  }
  if (!contains(std::array{EXISTS_SUBLINK, EXPR_SUBLINK, ARRAY_SUBLINK}, sublink->subLinkType)) {
    throw UnsupportedQuery("a row subquery");
  }
  if (sublink->subLinkType == ARRAY_SUBLINK && !is_lateral_set(as<Query>(sublink->subselect)))
    throw UnsupportedQuery("an ARRAY subquery without a correlated table or function");
  BoundSelect subquery = bind_subquery_rows(sublink, scope);
  if (sublink->subLinkType == ARRAY_SUBLINK)
    subquery = collect_array(*sublink, std::move(subquery));
  if (sublink->subLinkType == EXISTS_SUBLINK) {
    const ColumnId mark = plan_.add_column(kBoolType);
    join_dependent_plan(plan_, scope.node, std::move(subquery.node),
                        {.kind = JoinKind::kMark, .mark_column = mark});
    return make_column(plan_, mark);
  }
  std::optional<Expression> guard;
  if (!scope.is_binding_filter) guard = make_boolean(true);
  if (!scope.guards.empty()) {
    guard = combine_guards(scope.guards);
    if (is_volatile(*guard)) throw UnsupportedQuery("a subquery under a volatile CASE condition");
  }
  return join_scalar_subquery(plan_, scope.node, std::move(subquery.node), subquery.columns[0],
                              std::move(guard));
}

Expression Binder::add_mark_join(PlanNode inner, JoinOperator join, Scope& scope) {
  join.kind = JoinKind::kMark;
  const ColumnId mark = join.mark_column = plan_.add_column(kBoolType);
  join_dependent_plan(plan_, scope.node, std::move(inner), std::move(join));
  return make_column(plan_, mark);
}

// Equalities are NULL only for a NULL operand, so two rows without one need no comparison.
std::vector<std::vector<Expression>> Binder::list_unknown_conditions(const Expression& test,
                                                                     List* equalities,
                                                                     const BoundSelect& subquery,
                                                                     Scope& scope) {
  if (equalities == NIL) return {{make_is_null(test)}};
  const auto test_has_null = [&](int operand_index) {
    Expr* has_null = call_postgres([&] {
      List* tests = NIL;
      foreach_node(OpExpr, equality, equalities) {
        tests = lappend(tests,
                        make_null_test(as_node(list_nth(equality->args, operand_index)), IS_NULL));
      }
      return list_length(tests) == 1 ? as<Expr>(linitial(tests)) : make_orclause(tests);
    });
    return bind_sublink_test(as_node(has_null), subquery, scope);
  };
  const Expression has_left_null = test_has_null(0);
  const Expression has_right_null = test_has_null(1);
  if (list_length(equalities) == 1) return {{has_right_null}, {has_left_null}};
  // As a hash key, this pairs the rows of which exactly one has a NULL.
  const Expression has_one_null =
      make_comparison(Comparison::kEqual, has_left_null, make_not(has_right_null));
  return {{has_right_null, make_is_null(test)}, {has_one_null, make_is_null(test)}};
}

// x ALL (subquery) is the negation of (NOT x) ANY (subquery).
Expression Binder::bind_quantified_sublink(SubLink* sublink, Scope& scope) {
  const bool is_all = sublink->subLinkType == ALL_SUBLINK;
  BoundSelect subquery = bind_subquery_rows(sublink, scope);
  List* equalities = list_tested_equalities(*sublink);
  const bool needs_negation = is_all && equalities == NIL;
  Node* condition = equalities == NIL
                        ? sublink->testexpr
                        : as_node(call_postgres([&] { return make_ands_explicit(equalities); }));
  Expression test = bind_sublink_test(condition, subquery, scope);

  Expression result;
  if (test.kind == ExpressionKind::kCompare &&
      test.comparison == (needs_negation ? Comparison::kNotEqual : Comparison::kEqual) &&
      !reads_any(test.arguments[0], {subquery.columns.begin(), subquery.columns.end()}) &&
      reads_only(test.arguments[1], {subquery.columns.begin(), subquery.columns.end()})) {
    std::vector<NamedExpression> projection;
    Expression operand = std::move(test.arguments[0]);
    if (!scope.guards.empty() && can_raise_error(operand) &&
        std::ranges::none_of(scope.guards, is_volatile)) {
      operand = make_conditional(combine_guards(scope.guards), std::move(operand));
    }
    const ColumnId left = define_local_column(scope, std::move(operand), projection);
    scope.node = add_projection(std::move(scope.node), std::move(projection));
    const ColumnId right = project_expression(plan_, subquery.node, std::move(test.arguments[1]));
    result = add_mark_join(std::move(subquery.node), {.in_columns = {{left, right}}}, scope);
  } else {
    if (needs_negation) test = make_not(std::move(test));
    Expression is_unknown = make_boolean(false);
    for (std::vector<Expression>& conditions :
         list_unknown_conditions(test, equalities, subquery, scope)) {
      ColumnMap copied_columns;
      PlanNode copy = copy_rows(plan_, subquery.node, copied_columns);
      Expression guard = make_boolean(true);
      if (!reads_any(conditions[0], {subquery.columns.begin(), subquery.columns.end()})) {
        guard = std::move(conditions[0]);
        conditions.erase(conditions.begin());
      }
      for (Expression& conjunct : conditions) rename_columns(conjunct, copied_columns);
      Expression mark =
          add_mark_join(std::move(copy), {.conditions = std::move(conditions)}, scope);
      is_unknown =
          make_operation(ExpressionKind::kOr, kBoolType,
                         {std::move(is_unknown), make_and({std::move(mark), std::move(guard)})});
    }
    Expression is_true =
        add_mark_join(std::move(subquery.node), {.conditions = {std::move(test)}}, scope);
    result =
        make_conditional(std::move(is_true), make_boolean(true),
                         make_conditional(make_not(std::move(is_unknown)), make_boolean(false)));
  }
  return is_all ? make_not(std::move(result)) : result;
}

bool Binder::bind_as_semi_join(Node* conjunct, Scope& scope) {
  const bool is_negated = is_notclause(conjunct);
  auto* sublink = as<SubLink>(is_negated ? as_node(get_notclausearg(conjunct)) : conjunct);
  if (!IsA(sublink, SubLink) ||
      !contains(std::array{EXISTS_SUBLINK, ANY_SUBLINK, ALL_SUBLINK}, sublink->subLinkType)) {
    return false;
  }
  const bool is_all = sublink->subLinkType == ALL_SUBLINK;
  const bool is_anti = is_negated != is_all;
  // NOT IN becomes a mark join, which can use a hash table. As an anti join, its condition would
  // have to include the NULL cases, and would not be an equality.
  if (is_anti && list_tested_equalities(*sublink) != NIL) return false;
  if (is_anti && sublink->testexpr != nullptr && IsA(sublink->testexpr, OpExpr)) {
    const char* name =
        call_postgres([&] { return get_opname(as<OpExpr>(sublink->testexpr)->opno); });
    if (std::string_view(name) == (is_all ? "<>" : "=")) return false;
  }
  scope.is_binding_semi_join = sublink->subLinkType == EXISTS_SUBLINK;
  BoundSelect subquery = bind_subquery_rows(sublink, scope);
  scope.is_binding_semi_join = false;
  JoinOperator join{.kind = is_anti ? JoinKind::kAnti : JoinKind::kSemi};
  if (sublink->testexpr != nullptr) {
    Expression test = bind_sublink_test(sublink->testexpr, subquery, scope);
    if (is_all) test = make_not(std::move(test));
    join.conditions.push_back(is_anti ? make_is_not_false(std::move(test)) : std::move(test));
  }
  join_dependent_plan(plan_, scope.node, std::move(subquery.node), std::move(join));
  return true;
}

void Binder::bind_filter(List* conjuncts, Scope& scope) {
  std::vector<Expression> filters;
  std::vector<Node*> subquery_conjuncts;
  for (Node* conjunct : sort_by_cost(conjuncts)) {
    if (scope.query->hasSubLinks && has_sublink(conjunct)) {
      subquery_conjuncts.push_back(conjunct);
    } else {
      filters.push_back(bind_filter_condition(conjunct, scope));
    }
  }
  scope.node = add_filter(std::move(scope.node), std::move(filters));
  for (Node* conjunct : subquery_conjuncts) {
    if (bind_as_semi_join(conjunct, scope)) continue;
    scope.is_binding_filter = true;
    Expression filter = bind_expression(conjunct, scope);
    scope.is_binding_filter = false;
    scope.node = add_filter(std::move(scope.node), {std::move(filter)});
  }
}

}  // namespace mpp
