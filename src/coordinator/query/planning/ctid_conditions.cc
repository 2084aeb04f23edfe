#include "coordinator/query/planning/ctid_conditions.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <vector>

#include "coordinator/analysis/function_properties.h"
#include "coordinator/analysis/postgres_tree.h"
#include "coordinator/catalog/extension.h"
#include "coordinator/catalog/table_descriptor.h"
#include "coordinator/query/planning/repeated_functions.h"

extern "C" {
#include "access/sysattr.h"
#include "catalog/pg_class.h"
#include "catalog/pg_inherits.h"
#include "catalog/pg_operator_d.h"
#include "catalog/pg_proc.h"
#include "catalog/pg_type_d.h"
#include "nodes/pathnodes.h"
#include "nodes/plannodes.h"
#include "optimizer/clauses.h"
#include "optimizer/optimizer.h"
#include "parser/parsetree.h"
#include "utils/builtins.h"
#include "utils/fmgroids.h"
#include "utils/lsyscache.h"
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

// The kinds of tables whose ctids a query or column has.
struct CtidSources {
  bool has_distributed = false;
  bool has_heap = false;

  void add_column(Node* node, const QueryLevels& levels) {
    if (!is_ctid_column(node)) return;
    const Var& column = *as<Var>(node);
    if (column.varlevelsup >= levels.size() || IS_SPECIAL_VARNO(column.varno)) return;
    const RangeTblEntry* entry =
        rt_fetch(column.varno, levels.rbegin()[column.varlevelsup]->rtable);
    if (entry->rtekind != RTE_RELATION) return;
    const List* member_oids = call_postgres([&] {
      return entry->inh ? find_all_inheritors(entry->relid, NoLock, nullptr)
                        : lappend_oid(NIL, entry->relid);
    });
    foreach_oid(member_oid, member_oids) {
      if (call_postgres([&] { return get_rel_relkind(member_oid); }) != RELKIND_PARTITIONED_TABLE)
        (may_be_distributed(member_oid, false) ? has_distributed : has_heap) = true;
    }
  }

  // `function_oids` are the functions whose bodies enclose `query`.
  void add_query(Query* query, std::vector<Oid> function_oids = {}) {
    // The planner adds such a column for each row lock.
    const void* hidden_column = nullptr;
    visit_with_levels(query, [&](Node* node, const QueryLevels& levels) {
      if (IsA(node, TargetEntry) && as<TargetEntry>(node)->resjunk)
        hidden_column = as<TargetEntry>(node)->expr;
      if (node != hidden_column) add_column(node, levels);
      if (IsA(node, RangeTblEntry) && as<RangeTblEntry>(node)->rtekind == RTE_FUNCTION)
        add_function(*as<RangeTblEntry>(node), function_oids);
    });
  }

  void add_function(const RangeTblEntry& entry, std::vector<Oid> function_oids) {
    if (entry.functions == NIL) return;
    auto* call = as<FuncExpr>(linitial_node(RangeTblFunction, entry.functions)->funcexpr);
    if (!IsA(call, FuncExpr) || !call->funcretset || call->funcid < FirstNormalObjectId ||
        std::ranges::count(function_oids, call->funcid) > 0)
      return;
    function_oids.push_back(call->funcid);
    if (Query* body = find_inlined_body(&entry, *call)) add_query(body, function_oids);
  }
};

// Returns whether `operand` may have tids that the client has made up.
bool may_construct_tid(Node* operand) {
  return has_descendant(operand, [](Node* node, Index) {
    const bool is_input = IsA(node, Const) || IsA(node, CoerceViaIO) ||
                          (IsA(node, Param) && as<Param>(node)->paramkind == PARAM_EXTERN);
    return is_input && (exprType(node) == TIDOID || exprType(node) == TIDARRAYOID);
  });
}

// Returns whether `node` is a column of a table, other than its ctid.
bool is_stored_column(Node* node, QueryLevels levels) {
  if (!IsA(node, Var)) return false;
  const Var& column = *as<Var>(node);
  if (column.varlevelsup >= levels.size() || IS_SPECIAL_VARNO(column.varno) || column.varattno <= 0)
    return false;
  levels.resize(levels.size() - column.varlevelsup);
  const RangeTblEntry* entry = rt_fetch(column.varno, levels.back()->rtable);
  if (entry->rtekind == RTE_RELATION) return true;
  if (entry->rtekind != RTE_SUBQUERY || entry->subquery == nullptr ||
      entry->subquery->setOperations != nullptr)
    return false;
  levels.push_back(entry->subquery);
  const TargetEntry* target = get_tle_by_resno(entry->subquery->targetList, column.varattno);
  return target != nullptr && is_stored_column(as_node(target->expr), std::move(levels));
}

bool can_evaluate_twice(Node* operand) {
  return call_postgres([&] {
    return !contain_subplans(operand) && !is_volatile_expression(operand) &&
           !expression_returns_set(operand);
  });
}

// Returns InvalidOid if the installed version of the extension lacks the function.
Oid find_check_function(int argument_count) {
  const Oid argument_types[] = {ANYELEMENTOID, ANYOID};
  return call_postgres([&] {
    return GetSysCacheOid3(PROCNAMEARGSNSP, Anum_pg_proc_oid, CStringGetDatum("check_ctid_bound"),
                           PointerGetDatum(buildoidvector(argument_types, argument_count)),
                           ObjectIdGetDatum(find_extension_schema()));
  });
}

bool is_check(Node* node, int argument_count) {
  return IsA(node, FuncExpr) && as<FuncExpr>(node)->funcid == find_check_function(argument_count);
}

// With `other`, the check fails only if one of the two values is a distributed table's ctid.
void add_check(ListCell* cell, Node* other = nullptr) {
  Node* operand = as_node(lfirst(cell));
  const Oid function_oid = find_check_function(other == nullptr ? 1 : 2);
  if (function_oid == InvalidOid || is_check(operand, 1)) return;
  call_postgres([&] {
    List* arguments = lappend(NIL, operand);
    if (other != nullptr) arguments = lappend(arguments, copy_node(other));
    lfirst(cell) = makeFuncExpr(function_oid, exprType(operand), arguments, InvalidOid, InvalidOid,
                                COERCE_EXPLICIT_CALL);
    // PostgreSQL may have folded the constants already, and would check a list for each row.
    if (IsA(operand, Const) && other == nullptr)
      lfirst(cell) = eval_const_expressions(nullptr, as_node(lfirst(cell)));
  });
}

// The operands may be a heap's ctids that a table has stored or an outer query passes in, so the
// check needs both values. That would keep an equality from finding a row by its ctid, and from
// being the key of a join.
void add_comparison_check(ListCell* cell, Node* other, bool is_ordering,
                          const QueryLevels& levels) {
  Node* operand = as_node(lfirst(cell));
  if (other == nullptr || is_ctid_column(other)) return add_check(cell);
  if (is_check(operand, 2) || is_check(other, 2)) return;
  const bool needs_both_values =
      is_ordering ? can_evaluate_twice(other)
                  : (is_stored_column(other, levels) &&
                     !call_postgres([&] { return contain_vars_of_level(operand, 0); })) ||
                        IsA(other, Const) ||
                        (IsA(other, Param) && as<Param>(other)->paramkind != PARAM_SUBLINK);
  if (needs_both_values) return add_check(cell, other);
  // Otherwise `other` gets the check of both values.
  if (!is_ordering || !can_evaluate_twice(operand)) add_check(cell);
}

// The second parameter is the other operand, or null for the argument of unnest().
using OperandVisitor = absl::FunctionRef<void(ListCell*, Node*, bool is_ordering)>;

void visit_comparison(Oid operator_oid, ListCell* left, ListCell* right, OperandVisitor visit) {
  const bool is_ordering = operator_oid == TIDLessOperator || operator_oid == TIDLessEqOperator ||
                           operator_oid == TIDGreaterOperator ||
                           operator_oid == TIDGreaterEqOperator;
  if (!is_ordering && operator_oid != TIDEqualOperator) return;
  visit(left, as_node(lfirst(right)), is_ordering);
  visit(right, as_node(lfirst(left)), is_ordering);
}

// Visits the tids that `node` compares or lists.
void visit_operands(Node* node, OperandVisitor visit) {
  const auto visit_arguments = [&](const auto* comparison) {
    if (list_length(comparison->args) != 2) return;
    visit_comparison(comparison->opno, list_nth_cell(comparison->args, 0),
                     list_nth_cell(comparison->args, 1), visit);
  };
  if (IsA(node, OpExpr)) visit_arguments(as<OpExpr>(node));
  if (IsA(node, ScalarArrayOpExpr)) visit_arguments(as<ScalarArrayOpExpr>(node));
  if (const auto* call = as<FuncExpr>(node);
      IsA(node, FuncExpr) && call->funcid == F_UNNEST_ANYARRAY && call->funcresulttype == TIDOID)
    visit(list_head(call->args), nullptr, false);
  if (!IsA(node, RowCompareExpr)) return;
  const auto& rows = *as<RowCompareExpr>(node);
  for (int index = 0; index < list_length(rows.opnos); ++index) {
    visit_comparison(list_nth_oid(rows.opnos, index), list_nth_cell(rows.largs, index),
                     list_nth_cell(rows.rargs, index), visit);
  }
}

bool has_tid_operand(Query* query) {
  return has_descendant(query, [](Node* node, Index) {
    bool has_operand = false;
    visit_operands(node, [&](ListCell*, Node*, bool) { has_operand = true; });
    return has_operand;
  });
}

// Returns whether `query` may look up rows by a table's tids, which the client may have made up.
bool may_look_up_stored_tids(Query* query) {
  bool has_lookup = false;
  visit_with_levels(query, [&](Node* node, const QueryLevels& levels) {
    visit_operands(node, [&](ListCell* cell, Node* other, bool) {
      has_lookup |= other != nullptr && is_ctid_column(other) &&
                    is_stored_column(as_node(lfirst(cell)), levels);
    });
    const auto* link = as<SubLink>(node);
    if (!IsA(node, SubLink) ||
        (link->subLinkType != ANY_SUBLINK && link->subLinkType != ARRAY_SUBLINK))
      return;
    QueryLevels inner_levels = levels;
    inner_levels.push_back(as<Query>(link->subselect));
    foreach_node(TargetEntry, target, inner_levels.back()->targetList) {
      Node* value = as_node(target->expr);
      has_lookup |= !target->resjunk && is_stored_column(value, inner_levels) &&
                    as<Var>(value)->vartype == TIDOID;
    }
  });
  return has_lookup;
}

// The ctid of a distributed table's row passes the check, so an operand's origin need not be known.
// That of a heap's row may not pass.
void add_checks(Query* query, const CtidSources& sources) {
  if (!sources.has_distributed) return;
  const bool has_stored_lookup = may_look_up_stored_tids(query);
  // These are never evaluated, and must match the definition of an index.
  absl::flat_hash_set<Node*> arbiter_nodes;
  visit_with_levels(query, [&](Node* node, const QueryLevels& levels) {
    if (const auto* clause = as<OnConflictExpr>(node); IsA(node, OnConflictExpr)) {
      for (Node* tree : {as_node(clause->arbiterElems), clause->arbiterWhere})
        visit_descendants(tree, [&](Node* part, Index) { arbiter_nodes.insert(part); });
    }
    if (arbiter_nodes.contains(node)) return;
    visit_operands(node, [&](ListCell* cell, Node* other, bool is_ordering) {
      Node* operand = as_node(lfirst(cell));
      if (is_ctid_column(operand)) return;
      if (!sources.has_heap) {
        if (is_ordering || may_construct_tid(operand))
          add_comparison_check(cell, has_stored_lookup ? nullptr : other, is_ordering, levels);
      } else if (other != nullptr && may_construct_tid(operand)) {
        CtidSources column;
        column.add_column(other, levels);
        if (column.has_distributed && !column.has_heap) add_check(cell);
      }
    });
  });
}

}  // namespace

void guard_ctid_conditions(Query* query) {
  call_cpp([&] {
    if (!has_tid_operand(query)) return;
    CtidSources sources;
    sources.add_query(query);
    add_checks(query, sources);
  });
}

void guard_inlined_ctid_conditions(PlannerInfo* root, const RelOptInfo& table) {
  // The members of a parent table or a union are added later.
  if (table.reloptkind != RELOPT_BASEREL) return;
  const RangeTblEntry* entry = planner_rt_fetch(table.relid, root);
  call_cpp([&] {
    if (!may_be_distributed(entry->relid, entry->inh) || !has_tid_operand(root->parse)) return;
    // A condition on a union of both kinds of tables is pushed into each branch.
    for (const PlannerInfo* level = root; level->parent_root != nullptr;
         level = level->parent_root) {
      if (level->parent_root->append_rel_list != NIL ||
          level->parent_root->parse->setOperations != nullptr)
        return;
    }
    CtidSources sources;
    sources.add_query(root->parse);
    sources.has_heap |= root->append_rel_list != NIL;
    add_checks(root->parse, sources);
  });
}

bool selects_distributed_ctid(const PlannedStmt& statement) {
  foreach_node(RTEPermissionInfo, table, statement.permInfos) {
    if (bms_is_member(SelfItemPointerAttributeNumber - FirstLowInvalidHeapAttributeNumber,
                      table->selectedCols) &&
        may_be_distributed(table->relid, table->inh))
      return true;
  }
  return false;
}

}  // namespace mpp
