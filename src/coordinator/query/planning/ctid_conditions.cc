#include "coordinator/query/planning/ctid_conditions.h"

#include <vector>

#include "coordinator/catalog/extension.h"
#include "coordinator/catalog/table_descriptor.h"
#include "coordinator/query/analysis/postgres_tree.h"

extern "C" {
#include "access/sysattr.h"
#include "catalog/pg_inherits.h"
#include "catalog/pg_operator_d.h"
#include "catalog/pg_proc.h"
#include "catalog/pg_type_d.h"
#include "nodes/pathnodes.h"
#include "optimizer/optimizer.h"
#include "parser/parsetree.h"
#include "utils/builtins.h"
#include "utils/syscache.h"
}

namespace mpp {
namespace {

// The queries that enclose a node, the innermost last.
using QueryLevels = std::vector<const Query*>;

void visit_with_levels(Query* query, absl::FunctionRef<void(Node*, const QueryLevels&)> visit) {
  QueryLevels levels;
  visit_descendants(query, [&](Node* node, Index depth) {
    levels.resize(depth);
    visit(node, levels);
    if (IsA(node, Query)) levels.push_back(as<Query>(node));
  });
}

bool is_ctid_column(Node* node) {
  return IsA(node, Var) && as<Var>(node)->varattno == SelfItemPointerAttributeNumber;
}

bool is_distributed_ctid(Node* node, const QueryLevels& levels) {
  if (!is_ctid_column(node)) return false;
  const Var& column = *as<Var>(node);
  if (column.varlevelsup >= levels.size() || IS_SPECIAL_VARNO(column.varno)) return false;
  const RangeTblEntry* entry = rt_fetch(column.varno, levels.rbegin()[column.varlevelsup]->rtable);
  if (entry->rtekind != RTE_RELATION) return false;
  if (!entry->inh) return may_be_distributed(entry->relid, false);
  foreach_oid(member_oid,
              call_postgres([&] { return find_all_inheritors(entry->relid, NoLock, nullptr); })) {
    if (may_be_distributed(member_oid, false)) return true;
  }
  return false;
}

// Returns whether `operand` may have tids that the client has made up.
bool may_construct_tid(Node* operand) {
  return has_descendant(operand, [](Node* node, Index) {
    const bool is_input = IsA(node, Const) || IsA(node, CoerceViaIO) ||
                          (IsA(node, Param) && as<Param>(node)->paramkind == PARAM_EXTERN);
    return is_input && (exprType(node) == TIDOID || exprType(node) == TIDARRAYOID);
  });
}

// Returns InvalidOid if the installed version of the extension lacks the function. C-style code.
Oid find_check_function() {
  const Oid argument_type = ANYELEMENTOID;
  return GetSysCacheOid3(PROCNAMEARGSNSP, Anum_pg_proc_oid, CStringGetDatum("check_ctid_bound"),
                         PointerGetDatum(buildoidvector(&argument_type, 1)),
                         ObjectIdGetDatum(find_extension_schema()));
}

void add_check(ListCell* cell) {
  call_postgres([&] {
    Node* operand = as_node(lfirst(cell));
    const Oid function_oid = find_check_function();
    if (function_oid == InvalidOid ||
        (IsA(operand, FuncExpr) && as<FuncExpr>(operand)->funcid == function_oid))
      return;
    lfirst(cell) = makeFuncExpr(function_oid, exprType(operand), lappend(NIL, operand), InvalidOid,
                                InvalidOid, COERCE_EXPLICIT_CALL);
    // PostgreSQL may have folded the constants already, and would check a list for each row.
    if (IsA(operand, Const)) lfirst(cell) = eval_const_expressions(nullptr, as_node(lfirst(cell)));
  });
}

// The ctid of a row passes the check, so an operand's origin need not be known.
void guard_comparison(Oid operator_oid, ListCell* left, ListCell* right,
                      const QueryLevels& levels) {
  const bool is_ordering = operator_oid == TIDLessOperator || operator_oid == TIDLessEqOperator ||
                           operator_oid == TIDGreaterOperator ||
                           operator_oid == TIDGreaterEqOperator;
  if (!is_ordering && operator_oid != TIDEqualOperator) return;
  for (const auto& [cell, other_cell] : {std::pair(left, right), std::pair(right, left)}) {
    Node* operand = as_node(lfirst(cell));
    Node* other = as_node(lfirst(other_cell));
    if (is_ctid_column(operand)) continue;
    if (is_ctid_column(other)
            ? is_distributed_ctid(other, levels) && (is_ordering || may_construct_tid(operand))
            : is_ordering)
      add_check(cell);
  }
}

void guard_node(Node* node, const QueryLevels& levels) {
  const auto guard_arguments = [&](const auto* comparison) {
    if (list_length(comparison->args) != 2) return;
    guard_comparison(comparison->opno, list_nth_cell(comparison->args, 0),
                     list_nth_cell(comparison->args, 1), levels);
  };
  if (IsA(node, OpExpr)) guard_arguments(as<OpExpr>(node));
  if (IsA(node, ScalarArrayOpExpr)) guard_arguments(as<ScalarArrayOpExpr>(node));
  if (!IsA(node, RowCompareExpr)) return;
  const auto& rows = *as<RowCompareExpr>(node);
  for (int index = 0; index < list_length(rows.opnos); ++index) {
    guard_comparison(list_nth_oid(rows.opnos, index), list_nth_cell(rows.largs, index),
                     list_nth_cell(rows.rargs, index), levels);
  }
}

}  // namespace

void guard_ctid_conditions(Query* query) {
  call_cpp([&] {
    bool reads_ctid = false;
    // The planner adds such a column for each row lock.
    const void* hidden_column = nullptr;
    visit_with_levels(query, [&](Node* node, const QueryLevels& levels) {
      if (IsA(node, TargetEntry) && as<TargetEntry>(node)->resjunk)
        hidden_column = as<TargetEntry>(node)->expr;
      reads_ctid = reads_ctid || (node != hidden_column && is_distributed_ctid(node, levels));
    });
    if (reads_ctid) visit_with_levels(query, guard_node);
  });
}

void guard_inlined_ctid_conditions(PlannerInfo* root, const RelOptInfo& table) {
  // The members of a parent table or a union are added later.
  if (table.reloptkind != RELOPT_BASEREL) return;
  const RangeTblEntry* entry = planner_rt_fetch(table.relid, root);
  if (call_cpp([&] { return may_be_distributed(entry->relid, entry->inh); }))
    guard_ctid_conditions(root->parse);
}

}  // namespace mpp
