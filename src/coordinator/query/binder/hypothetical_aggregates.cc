#include "coordinator/query/binder/hypothetical_aggregates.h"

#include "coordinator/analysis/function_properties.h"
#include "coordinator/analysis/postgres_tree.h"

extern "C" {
#include "optimizer/optimizer.h"
#include "optimizer/paths.h"
#include "utils/fmgroids.h"
#include "utils/lsyscache.h"
}

namespace mpp {
namespace {

// Returns whether `key` sorts before `hypothetical`, or equals it and `tie_breaker` holds. C-style
// code.
Expr* compare_key(const SortGroupClause& clause, Expr* key, Const* hypothetical,
                  Expr* tie_breaker) {
  const auto compare = [&](Oid operator_oid) {
    const Oid collation_oid = exprCollation(as_node(key));
    Oid type_oid = InvalidOid;
    op_input_types(operator_oid, &type_oid, &type_oid);
    return make_opclause(operator_oid, BOOLOID, false,
                         canonicalize_ec_expression(key, type_oid, collation_oid),
                         canonicalize_ec_expression(&hypothetical->xpr, type_oid, collation_oid),
                         InvalidOid, collation_oid);
  };
  const bool is_null = hypothetical->constisnull;
  Expr* is_peer = is_null ? as<Expr>(make_null_test(as_node(key), IS_NULL)) : compare(clause.eqop);
  List* cases = lappend(NIL, make_andclause(lappend(lappend(NIL, is_peer), tie_breaker)));
  if (!is_null) cases = lappend(cases, compare(clause.sortop));
  if (is_null != clause.nulls_first)
    cases = lappend(cases, make_null_test(as_node(key), is_null ? IS_NOT_NULL : IS_NULL));
  return list_length(cases) == 1 ? as<Expr>(linitial(cases)) : make_orclause(cases);
}

}  // namespace

Node* make_precedence_test(const Aggref& aggregate) {
  Node* keys = as_node(aggregate.args);
  bool is_supported = !get_builtin_name(aggregate.aggfnoid).empty() && !has_sublink(keys) &&
                      !analyze_expression(keys).is_volatile();
  foreach_ptr(Node, argument, aggregate.aggdirectargs) is_supported &= IsA(argument, Const);
  if (!is_supported) refuse_aggregate(aggregate.aggfnoid);
  return call_postgres([&] {
    Expr* test = as<Expr>(makeBoolConst(aggregate.aggfnoid == F_CUME_DIST_ANY, false));
    for (int index = list_length(aggregate.aggorder) - 1; index >= 0; --index) {
      auto* clause = list_nth_node(SortGroupClause, aggregate.aggorder, index);
      test = compare_key(*clause, as<Expr>(get_sortgroupclause_expr(clause, aggregate.args)),
                         list_nth_node(Const, aggregate.aggdirectargs, index), test);
    }
    return as_node(test);
  });
}

Expression expand_hypothetical_aggregate(const Aggref& aggregate, Expression is_preceding,
                                         const CallBuilder& calls, PrimitiveBuilder& primitives) {
  const auto add_one = [&](Expression count) {
    return calls.make_call(F_INT8PL, {std::move(count), make_int64(1)});
  };
  const auto divide = [&](Expression dividend, Expression divisor) {
    return calls.make_call(F_FLOAT8DIV, {calls.cast_to_float64(std::move(dividend)),
                                         calls.cast_to_float64(std::move(divisor))});
  };
  const Expression preceding_count = primitives.add_primitive(
      AggregateFunction::kCount, make_conditional(std::move(is_preceding), make_boolean(true)),
      kInt64Type);
  if (aggregate.aggtype == INT8OID) return add_one(preceding_count);
  const Expression row_count =
      primitives.add_primitive(AggregateFunction::kCountRows, std::nullopt, kInt64Type);
  if (aggregate.aggfnoid == F_CUME_DIST_ANY)
    return divide(add_one(preceding_count), add_one(row_count));
  return divide(preceding_count,
                make_operation(ExpressionKind::kGreatest, kInt64Type, {row_count, make_int64(1)}));
}

}  // namespace mpp
