#include "coordinator/query/binder/constant_folder.h"

#include "coordinator/analysis/function_properties.h"
#include "coordinator/query/binder/bound_query.h"
#include "coordinator/query/evaluation_error.h"
#include "postgres/subtransaction.h"

extern "C" {
#include "catalog/pg_proc.h"
#include "executor/executor.h"
#include "optimizer/optimizer.h"
#include "utils/acl.h"
#include "utils/datum.h"
#include "utils/lsyscache.h"
}

namespace mpp {
namespace {

bool depends_on_row(Node* node) {
  switch (nodeTag(node)) {
    case T_Const:
      return false;
    case T_Param:
      return as<Param>(node)->paramkind != PARAM_EXTERN && as<Param>(node)->paramkind != PARAM_EXEC;
    case T_FuncExpr:
      return as<FuncExpr>(node)->funcretset || has_child(node, depends_on_row);
    case T_ArrayCoerceExpr:
      return depends_on_row(as_node(as<ArrayCoerceExpr>(node)->arg));
    case T_CaseTestExpr:
      return true;
    default:
      return !is_scalar_operation(node) || has_child(node, depends_on_row);
  }
}

// Returns whether a Const may take the position of `node` in any expression.
bool is_replaceable(Node* node) {
  switch (nodeTag(node)) {
    case T_ArrayCoerceExpr:
    case T_ArrayExpr:
    case T_BoolExpr:
    case T_BooleanTest:
    case T_CaseExpr:
    case T_CoalesceExpr:
    case T_CoerceToDomain:
    case T_CoerceViaIO:
    case T_DistinctExpr:
    case T_FieldSelect:
    case T_FuncExpr:
    case T_MinMaxExpr:
    case T_NullIfExpr:
    case T_NullTest:
    case T_OpExpr:
    case T_Param:
    case T_RelabelType:
    case T_SQLValueFunction:
    case T_ScalarArrayOpExpr:
    case T_SubscriptingRef:
      return true;
    default:
      return false;
  }
}

// C-style code. Returns a function that `node` itself calls and `role_oid` may not execute, if any.
Oid find_forbidden_function(Node* node, Oid role_oid) {
  struct Search {
    Oid role_oid;
    Oid function_oid = InvalidOid;
  } search{role_oid};
  const auto is_forbidden = [](Oid function_oid, void* context) {
    Search& state = *as<Search>(context);
    state.function_oid = function_oid;
    return object_aclcheck(ProcedureRelationId, function_oid, state.role_oid, ACL_EXECUTE) !=
           ACLCHECK_OK;
  };
  return check_functions_in_node(node, is_forbidden, &search) ? search.function_oid : InvalidOid;
}

// C-style code. Does not examine the children of `node`.
bool calls_user_function(Node* node) {
  const auto is_user_defined = [](Oid oid, void*) { return oid >= FirstNormalObjectId; };
  return check_functions_in_node(node, is_user_defined, nullptr);
}

// The functions down to inline_expressions() are C-style code.
bool has_user_function(Node* node, void* context) {
  if (node == nullptr || IsA(node, Query)) return false;
  return calls_user_function(node) || expression_tree_walker_impl(node, has_user_function, context);
}

Node* inline_expressions(Node* node, void* root);

Node* inline_subqueries(Node* node, void* root) {
  if (node == nullptr) return nullptr;
  return IsA(node, Query)
             ? as_node(query_tree_mutator_impl(as<Query>(node), inline_expressions, root, 0))
             : expression_tree_mutator_impl(node, inline_subqueries, root);
}

Node* inline_expressions(Node* node, void* root) {
  if (node == nullptr) return nullptr;
  if (IsA(node, List)) return expression_tree_mutator_impl(node, inline_expressions, root);
  // A function in FROM remains a call, because that defines the entry's columns.
  if (IsA(node, RangeTblFunction)) {
    RangeTblFunction* entry = copy_node(as<RangeTblFunction>(node));
    entry->funcexpr = expression_tree_mutator_impl(entry->funcexpr, inline_expressions, root);
    return as_node(entry);
  }
  if (has_user_function(node, nullptr)) node = eval_const_expressions(as<PlannerInfo>(root), node);
  return inline_subqueries(node, root);
}

}  // namespace

bool is_foldable(Node* node) {
  return is_replaceable(node) && !depends_on_row(node) && !analyze_expression(node).is_volatile();
}

void check_execute_privileges(Node* node, Oid role_oid) {
  call_postgres([&] {
    if (const Oid function_oid = find_forbidden_function(node, role_oid)) {
      aclcheck_error(ACLCHECK_NO_PRIV, OBJECT_FUNCTION, get_func_name(function_oid));
    }
  });
}

ConstantFolder::ConstantFolder(PlanState* plan_state) : plan_state_(plan_state) {
  global_.type = T_PlannerGlobal;
  global_.boundParams = plan_state != nullptr ? plan_state->state->es_param_list_info : nullptr;
  root_.type = T_PlannerInfo;
  root_.glob = &global_;
}

Query* ConstantFolder::inline_user_functions(Query* query) {
  if (!has_descendant(query, [](Node* node, Index) {
        return call_postgres([&] { return calls_user_function(node); });
      })) {
    return query;
  }
  return as<Query>(call_postgres([&] { return inline_subqueries(as_node(query), &root_); }));
}

Node* ConstantFolder::fold_expression(void* expression) {
  Node* node = as_node(expression);
  if (node == nullptr || IsA(node, Var) || IsA(node, Const)) return node;
  return fold_stable_parts(simplify(node), false);
}

Node* ConstantFolder::fold_row_expression(void* expression) {
  return expression == nullptr ? nullptr : fold_stable_parts(simplify(as_node(expression)), true);
}

List* ConstantFolder::simplify_predicate(Node* predicate) {
  if (predicate == nullptr) return NIL;
  Node* simplified = simplify(predicate);
  // This also moves the conjuncts that all arms of an OR have in common out of it.
  return call_postgres(
      [&] { return make_ands_implicit(canonicalize_qual(as<Expr>(simplified), false)); });
}

List* ConstantFolder::fold_predicate(Node* predicate) {
  List* conjuncts = simplify_predicate(predicate);
  foreach_ptr(Node, conjunct, conjuncts) {
    const int index = foreach_current_index(conjunct);
    list_nth_cell(conjuncts, index)->ptr_value = fold_stable_parts(conjunct, false);
  }
  return conjuncts;
}

Node* ConstantFolder::simplify(Node* expression) {
  return call_postgres([&] { return eval_const_expressions(&root_, expression); });
}

Node* ConstantFolder::fold_stable_parts(Node* node, bool is_conditional) {
  if (IsA(node, Var) || IsA(node, Const) || IsA(node, Query)) return node;
  if (is_foldable(node)) {
    if (plan_state_ == nullptr) {
      visit_descendants(node, [&](Node* part, Index) { check_privileges(part); });
      return as_node(call_postgres(
          [&] { return makeNullConst(exprType(node), exprTypmod(node), exprCollation(node)); }));
    }
    return evaluate_once(node, is_conditional);
  }
  check_privileges(node);
  const bool has_branches = IsA(node, CaseExpr) || IsA(node, CoalesceExpr) ||
                            IsA(node, JsonBehavior) || is_orclause(node);
  return transform_children(
      node, [&](Node* child) { return fold_stable_parts(child, is_conditional || has_branches); });
}

// Neither kernels nor the evaluators of the data nodes know the session's role. At planning time, a
// missing privilege leaves the query to PostgreSQL, which reports it only if its plan has the call.
void ConstantFolder::check_privileges(Node* node) const {
  if (plan_state_ != nullptr) return check_execute_privileges(node, GetUserId());
  if (call_postgres([&] { return find_forbidden_function(node, GetUserId()); }) != InvalidOid) {
    throw UnsupportedQuery("a function without the privilege EXECUTE");
  }
}

// Each reference to a CTE is bound by itself, and all must get the same value of a function.
Node* ConstantFolder::evaluate_once(Node* expression, bool is_conditional) {
  const bool may_vary = has_descendant(
      expression, [](Node* node, Index) { return calls_mutable_user_function(node); });
  for (const auto& [known_expression, value] : varying_values_) {
    if (may_vary && call_postgres([&] { return equal(known_expression, expression); }))
      return value;
  }
  Node* value = is_conditional && !IsA(expression, Param) ? evaluate_in_subtransaction(expression)
                                                          : evaluate(expression);
  if (may_vary && IsA(value, Const)) varying_values_.emplace_back(expression, value);
  return value;
}

Node* ConstantFolder::evaluate(Node* expression) {
  return as_node(call_postgres([&] {
    fix_opfuncids(expression);
    ExprState* state = ExecInitExprWithParams(as<Expr>(expression), global_.boundParams);
    bool is_null = false;
    Datum value = ExecEvalExprSwitchContext(state, plan_state_->ps_ExprContext, &is_null);
    int16 length = 0;
    bool is_passed_by_value = false;
    get_typlenbyval(exprType(expression), &length, &is_passed_by_value);
    if (!is_null) {
      value = length == -1 ? PointerGetDatum(PG_DETOAST_DATUM_COPY(value))
                           : datumCopy(value, is_passed_by_value, length);
    }
    return makeConst(exprType(expression), exprTypmod(expression), exprCollation(expression),
                     length, value, is_null, is_passed_by_value);
  }));
}

Node* ConstantFolder::replace_parameters(Node* node) {
  if (IsA(node, Param)) return evaluate(node);
  return transform_children(node, [&](Node* child) { return replace_parameters(child); });
}

// An error in a branch counts only if a row reaches the branch. Such an expression is returned with
// only its parameters replaced, so that it raises the error again when it is evaluated for a row.
Node* ConstantFolder::evaluate_in_subtransaction(Node* expression) {
  // A parameter may run an initplan, whose resources must not belong to the subtransaction.
  expression = replace_parameters(expression);
  try {
    run_in_subtransaction([&] { expression = evaluate(expression); });
  } catch (const PostgresError& error) {
    if (!is_evaluation_error(error)) throw;
  }
  return expression;
}

}  // namespace mpp
