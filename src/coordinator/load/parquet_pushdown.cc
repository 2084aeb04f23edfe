#include "coordinator/load/parquet_pushdown.h"

#include <utility>

#include "coordinator/load/parquet_scan.h"
#include "postgres/error_boundary.h"

extern "C" {
#include "access/nbtree.h"
#include "access/sysattr.h"
#include "catalog/pg_type.h"
#include "nodes/makefuncs.h"
#include "nodes/nodeFuncs.h"
#include "optimizer/optimizer.h"
#include "optimizer/paths.h"
#include "utils/array.h"
#include "utils/guc.h"
#include "utils/lsyscache.h"
#include "utils/typcache.h"

Datum mpp_scan_parquet(PG_FUNCTION_ARGS);
}

namespace mpp {
namespace {

// C-style code throughout.
set_rel_pathlist_hook_type previous_hook;
bool is_pushdown_enabled = true;

Const* make_integer(int value) {
  return makeConst(INT4OID, -1, InvalidOid, sizeof(int32), Int32GetDatum(value), false, true);
}

// Returns null for another entry.
FuncExpr* find_scan_call(const RangeTblEntry& entry) {
  if (entry.rtekind != RTE_FUNCTION || list_length(entry.functions) != 1) return nullptr;
  auto* call =
      reinterpret_cast<FuncExpr*>(linitial_node(RangeTblFunction, entry.functions)->funcexpr);
  if (!IsA(call, FuncExpr) || call->funcresulttype != RECORDOID ||
      list_length(call->args) != kDeclaredScanArgumentCount ||
      strcmp(get_func_name(call->funcid), "scan_parquet") != 0) {
    return nullptr;
  }
  FmgrInfo function;
  fmgr_info(call->funcid, &function);
  return function.fn_addr == mpp_scan_parquet ? call : nullptr;
}

// Returns whether the function can evaluate `node` at its start, and so that no error is added.
bool is_fixed_value(Node* node) {
  return IsA(node, Const) ||
         (IsA(node, Param) && castNode(Param, node)->paramkind == PARAM_EXTERN) ||
         IsA(node, SQLValueFunction);
}

List* append_filter(List* arguments, const RestrictInfo& restriction) {
  if (!IsA(restriction.clause, OpExpr)) return arguments;
  const OpExpr* comparison = castNode(OpExpr, restriction.clause);
  if (list_length(comparison->args) != 2) return arguments;
  const bool is_reversed = !IsA(linitial(comparison->args), Var);
  const auto* column = static_cast<Var*>(list_nth(comparison->args, is_reversed ? 1 : 0));
  auto* value = static_cast<Node*>(list_nth(comparison->args, is_reversed ? 0 : 1));
  if (!IsA(column, Var) || column->varattno <= 0 || !is_fixed_value(value)) return arguments;
  const Oid family_oid = lookup_type_cache(column->vartype, TYPECACHE_BTREE_OPFAMILY)->btree_opf;
  const int strategy = get_op_opfamily_strategy(comparison->opno, family_oid);
  // Parquet orders strings by their bytes.
  if (strategy == 0 || (comparison->inputcollid != InvalidOid &&
                        (strategy != BTEqualStrategyNumber ||
                         !get_collation_isdeterministic(comparison->inputcollid)))) {
    return arguments;
  }
  arguments = lappend(arguments, make_integer(column->varattno));
  arguments =
      lappend(arguments, make_integer(is_reversed ? BTCommuteStrategyNumber(strategy) : strategy));
  return lappend(arguments, copyObjectImpl(value));
}

Const* list_needed_columns(const RelOptInfo& relation, int column_count) {
  Bitmapset* columns = nullptr;
  pull_varattnos(reinterpret_cast<Node*>(relation.reltarget->exprs), relation.relid, &columns);
  foreach_node(RestrictInfo, restriction, relation.baserestrictinfo)
      pull_varattnos(reinterpret_cast<Node*>(restriction->clause), relation.relid, &columns);
  auto* numbers = static_cast<Datum*>(palloc(column_count * sizeof(Datum)));
  int count = 0;
  for (int number = 1; number <= column_count; ++number) {
    if (bms_is_member(number - FirstLowInvalidHeapAttributeNumber, columns) ||
        bms_is_member(InvalidAttrNumber - FirstLowInvalidHeapAttributeNumber, columns)) {
      numbers[count++] = Int32GetDatum(number);
    }
  }
  return makeConst(INT4ARRAYOID, -1, InvalidOid, -1,
                   PointerGetDatum(construct_array_builtin(numbers, count, INT4OID)), false, false);
}

void push_down_to_scan(PlannerInfo* root, RelOptInfo* relation, Index index, RangeTblEntry* entry) {
  if (previous_hook != nullptr) previous_hook(root, relation, index, entry);
  FuncExpr* call = is_pushdown_enabled ? find_scan_call(*entry) : nullptr;
  if (call == nullptr || entry->funcordinality) return;
  // The limit is unknown above a grouping, but not above a sort, a join or a filter.
  const bool has_limit =
      root->limit_tuples > 0 && root->limit_tuples < 1e15 && root->parse->sortClause == NIL &&
      bms_membership(root->all_query_rels) == BMS_SINGLETON && relation->baserestrictinfo == NIL &&
      IsA(root->parse->limitCount, Const) &&
      (root->parse->limitOffset == nullptr || IsA(root->parse->limitOffset, Const));
  List* arguments = list_copy(call->args);
  arguments = lappend(
      arguments, makeConst(INT8OID, -1, InvalidOid, sizeof(int64),
                           Int64GetDatum(has_limit ? static_cast<int64>(root->limit_tuples) : -1),
                           false, true));
  arguments =
      lappend(arguments, list_needed_columns(*relation, list_length(entry->eref->colnames)));
  foreach_node(RestrictInfo, restriction, relation->baserestrictinfo) {
    if (list_length(arguments) + 3 <= FUNC_MAX_ARGS)
      arguments = append_filter(arguments, *restriction);
  }
  entry->functions = static_cast<List*>(copyObjectImpl(entry->functions));
  castNode(FuncExpr, linitial_node(RangeTblFunction, entry->functions)->funcexpr)->args = arguments;
}

}  // namespace

void install_parquet_pushdown() {
  DefineCustomBoolVariable(
      "mpp.enable_parquet_pushdown",
      "Lets read_parquet() skip the files, row groups and columns that a query does not need.",
      nullptr, &is_pushdown_enabled, true, PGC_USERSET, 0, nullptr, nullptr, nullptr);
  previous_hook = std::exchange(set_rel_pathlist_hook, push_down_to_scan);
}

}  // namespace mpp
