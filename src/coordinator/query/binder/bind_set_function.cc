// Set-returning functions that the data nodes can run, in FROM and in the select list.

#include "coordinator/analysis/function_properties.h"
#include "coordinator/cluster/shared/current_shard_map.h"
#include "coordinator/query/binder/binder.h"
#include "coordinator/query/binder/function_shippability.h"
#include "coordinator/query/binder/implied_order.h"
#include "execution/expression/kernel_names.h"
#include "execution/expression/set_kernels.h"
#include "postgres/datum_conversion.h"

extern "C" {
#include "funcapi.h"
#include "parser/parse_relation.h"
#include "utils/lsyscache.h"
}

namespace mpp {
namespace {

// Returns the types of the function's columns, or nothing if they depend on the caller.
std::vector<Type> get_result_types(FuncExpr* function) {
  Oid type_oid = InvalidOid;
  TupleDesc descriptor = nullptr;
  const TypeFuncClass kind = call_postgres(
      [&] { return get_expr_result_type(as_node(function), &type_oid, &descriptor); });
  if (kind == TYPEFUNC_SCALAR) return {get_engine_type(type_oid, -1)};
  std::vector<Type> types;
  for (int index = 0; kind == TYPEFUNC_COMPOSITE && index < descriptor->natts; ++index) {
    types.push_back(get_engine_type(TupleDescAttr(descriptor, index)->atttypid, -1));
  }
  return types;
}

// Returns `function` with a parameter in place of each argument.
FuncExpr* replace_arguments(const FuncExpr* function) {
  auto* copy = as<FuncExpr>(call_postgres([] { return palloc(sizeof(FuncExpr)); }));
  *copy = *function;
  copy->args = NIL;
  foreach_ptr(Node, argument, function->args) {
    Node* parameter = make_argument_parameter(foreach_current_index(argument), exprType(argument),
                                              exprCollation(argument));
    copy->args = call_postgres([&] { return lappend(copy->args, parameter); });
  }
  return copy;
}

bool can_unnest(FuncExpr* function) {
  return can_evaluate_on_nodes(as_node(replace_arguments(function))) &&
         !get_result_types(function).empty() &&
         !call_postgres([&] { return expression_returns_set(as_node(function->args)); }) &&
         !analyze_expression(function).is_volatile();
}

}  // namespace

bool is_unnested_function(const RangeTblEntry* entry) {
  if (entry->rtekind != RTE_FUNCTION || list_length(entry->functions) != 1) return false;
  Node* function = linitial_node(RangeTblFunction, entry->functions)->funcexpr;
  return is_set_function(function) && !has_sublink(function) &&
         has_descendant(function, [](Node* node, Index) { return IsA(node, Var); }) &&
         !has_descendant(function, [](Node* node, Index) { return IsA(node, NamedArgExpr); }) &&
         can_unnest(as<FuncExpr>(function));
}

UnnestOperator Binder::bind_set_function(FuncExpr* function, Scope& scope) {
  UnnestOperator unnest{make_postgres_call(as_node(replace_arguments(function)),
                                           bind_expressions(function->args, scope))};
  Expression native = make_function(std::string(get_builtin_symbol(function->funcid)),
                                    unnest.call.type, unnest.call.arguments);
  if (has_set_kernel(native) && get_cluster_version() >= kStoredValueKernelVersion)
    unnest.call = std::move(native);
  const char* name = call_postgres([&] { return get_func_name(function->funcid); });
  for (const Type type : get_result_types(function)) {
    unnest.columns.push_back(add_column(type, name, "value"));
  }
  unnest.columns.push_back(add_column(kInt64Type, name, "ordinality"));
  return unnest;
}

BoundSelect Binder::bind_function_entry(RangeTblEntry* entry, Scope& scope) {
  Node* function =
      folder_.fold_expression(linitial_node(RangeTblFunction, entry->functions)->funcexpr);
  UnnestOperator unnest = bind_set_function(as<FuncExpr>(function), scope);
  BoundSelect select{.columns = unnest.columns};
  if (!entry->funcordinality) select.columns.pop_back();
  select.node = make_node(std::move(unnest), make_single_row());
  return select;
}

void Binder::check_target_set_functions(Query* query) {
  // PostgreSQL runs several functions in lockstep, and after the sort or window that they are no
  // key of.
  Node* first = nullptr;
  bool is_key = query->sortClause == NIL && query->distinctClause == NIL;
  const auto is_unsupported = [&](Node* node, Index depth) {
    if (depth > 0 || !IsA(node, FuncExpr) || !as<FuncExpr>(node)->funcretset) return false;
    if (first == nullptr) first = node;
    return !call_postgres([&] { return equal(first, node); }) || exprType(node) == RECORDOID ||
           has_descendant(node, [](Node* part, Index) { return IsA(part, NamedArgExpr); }) ||
           !can_unnest(as<FuncExpr>(node));
  };
  bool is_supported = !query->hasWindowFuncs;
  foreach_node(TargetEntry, target, query->targetList) {
    is_supported = is_supported && !has_descendant(target->expr, is_unsupported);
    is_key |= target->ressortgroupref != 0 &&
              call_postgres([&] { return expression_returns_set(as_node(target->expr)); });
  }
  const bool is_in_target = first != nullptr;
  foreach_node(RangeTblEntry, entry, query->rtable) {
    if (entry->rtekind != RTE_GROUP ||
        !call_postgres([&] { return expression_returns_set(as_node(entry->groupexprs)); })) {
      continue;
    }
    is_supported = is_supported && !is_in_target && query->groupingSets == NIL &&
                   !has_descendant(entry->groupexprs, is_unsupported);
    is_key = true;
  }
  if (!is_supported || !is_key || first == nullptr) {
    throw UnsupportedQuery("a set-returning function in a select list");
  }
}

Expression Binder::bind_target_set_function(FuncExpr* function, Scope& scope) {
  if (!scope.set_function_value) {
    UnnestOperator unnest = bind_set_function(function, scope);
    scope.set_function_value = make_column(plan_, unnest.columns[0]);
    // break_ties() numbers tied rows arbitrarily.
    if (is_order_repeatable()) scope.row_order.clear();
    break_ties(plan_, scope.node, scope.row_order);
    if (!scope.row_order.empty()) scope.row_order.push_back({unnest.columns.back()});
    scope.node = make_node(std::move(unnest), std::move(scope.node));
  }
  return *scope.set_function_value;
}

}  // namespace mpp
