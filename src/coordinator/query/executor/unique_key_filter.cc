#include "coordinator/query/executor/unique_key_filter.h"

#include <algorithm>
#include <map>

#include "coordinator/analysis/function_properties.h"
#include "coordinator/query/scan_plan.h"
#include "postgres/datum_conversion.h"
#include "postgres/error_boundary.h"

extern "C" {
#include "access/stratnum.h"
#include "executor/executor.h"
#include "nodes/nodeFuncs.h"
#include "optimizer/optimizer.h"
#include "utils/lsyscache.h"
#include "utils/typcache.h"
}

namespace mpp {
namespace {

Node* strip_relabeling(Node* node) {
  return IsA(node, RelabelType) ? reinterpret_cast<Node*>(castNode(RelabelType, node)->arg) : node;
}

bool is_value(Node* node) {
  return IsA(node, Const) || (IsA(node, Param) && castNode(Param, node)->paramkind == PARAM_EXTERN);
}

// Returns whether `node` has one value for the whole statement, unless it is volatile.
bool is_constant(Node* node) {
  if (is_value(strip_relabeling(node))) return true;
  const auto is_variable = [](Node* part, Index) {
    return !is_value(part) && !IsA(part, List) && !IsA(part, FuncExpr) && !IsA(part, OpExpr) &&
           !IsA(part, RelabelType) && !IsA(part, CoerceViaIO);
  };
  return !IsA(strip_relabeling(node), Var) && !has_descendant(node, is_variable);
}

bool is_default_equality(const OpExpr* operation, Oid type_oid) {
  return call_postgres([&] {
    const Oid family_oid = lookup_type_cache(type_oid, TYPECACHE_BTREE_OPFAMILY)->btree_opf;
    return get_op_opfamily_strategy(operation->opno, family_oid) == BTEqualStrategyNumber &&
           (operation->inputcollid == InvalidOid ||
            get_collation_isdeterministic(operation->inputcollid));
  });
}

bool fits_integer_type(TypeId type_id, int64_t value) {
  return type_id == TypeId::kInt64 || (type_id == TypeId::kInt32 ? std::in_range<int32_t>(value)
                                                                 : std::in_range<int16_t>(value));
}

// Returns the column and the other operand of a binary operator, or nulls if it has no column.
std::pair<const Var*, Node*> split_comparison(Node* filter) {
  if (!IsA(filter, OpExpr) || list_length(castNode(OpExpr, filter)->args) != 2) return {};
  Node* left = as_node(linitial(castNode(OpExpr, filter)->args));
  Node* right = as_node(lsecond(castNode(OpExpr, filter)->args));
  if (!IsA(strip_relabeling(left), Var)) std::swap(left, right);
  if (!IsA(strip_relabeling(left), Var)) return {};
  return {castNode(Var, strip_relabeling(left)), right};
}

// Adds the value if `filter` has the form `column = constant`, for a column of a unique key.
bool evaluate_equality(PlanState* node, const TableSchema& schema, Node* filter,
                       std::map<ColumnNumber, Vector>& values) {
  const auto [column, right] = split_comparison(filter);
  if (column == nullptr) return false;
  const auto* operation = castNode(OpExpr, filter);
  const auto has_column = [&](const UniqueKey& key) {
    return std::ranges::count(key.columns, column->varattno) != 0;
  };
  if (std::ranges::none_of(schema.unique_keys, has_column)) return false;
  const TypeId type_id = get_engine_type(column->vartype, -1).id;
  const Type value_type = get_engine_type(exprType(right), -1);
  const bool are_integers = is_integer(type_id) && is_integer(value_type.id);
  if (type_id == TypeId::kOpaque || (type_id != value_type.id && !are_integers) ||
      !is_default_equality(operation, column->vartype)) {
    return false;
  }
  const std::optional<Datum> datum = evaluate_constant(node, right);
  if (!datum) return false;
  const Value value = DatumConverter(value_type).to_value(*datum, false);
  if (are_integers && !fits_integer_type(type_id, std::get<int64_t>(value))) return false;
  return values.emplace(column->varattno, make_vector(type_id, {&value, 1})).second;
}

}  // namespace

std::optional<Datum> evaluate_constant(PlanState* node, Node* constant) {
  if (!is_constant(constant)) return std::nullopt;
  return call_postgres([&]() -> std::optional<Datum> {
    auto* expression = as<Expr>(constant);
    if (!is_value(strip_relabeling(constant))) {
      // Planning supplies default arguments, which may be volatile too.
      expression = expression_planner(expression);
      if (is_volatile_expression(expression)) return std::nullopt;
    }
    bool is_null = false;
    const Datum datum =
        ExecEvalExprSwitchContext(ExecInitExpr(expression, node), node->ps_ExprContext, &is_null);
    return is_null ? std::nullopt : std::optional(datum);
  });
}

bool selects_by_unique_key(PlanState* node) {
  const auto* scan = as<CustomScan>(node->plan);
  if (!IsA(scan, CustomScan) || scan->methods != &kTableScanMethods) return false;
  std::vector<ColumnNumber> columns;
  foreach_ptr(Node, filter, scan->custom_exprs) {
    const auto [column, value] = split_comparison(filter);
    if (column != nullptr && is_constant(value) &&
        is_default_equality(castNode(OpExpr, filter), column->vartype)) {
      columns.push_back(column->varattno);
    }
  }
  const auto is_compared = [&](ColumnNumber column) {
    return std::ranges::count(columns, column) > 0;
  };
  return !columns.empty() &&
         std::ranges::any_of(
             describe_table(as<ScanState>(node)->ss_currentRelation)->schema.unique_keys,
             [&](const UniqueKey& key) { return std::ranges::all_of(key.columns, is_compared); });
}

std::optional<UniqueKeyFilter> evaluate_key_condition(PlanState* node, Relation relation) {
  if (!IsA(node, CustomScanState) || node->plan->qual != NIL ||
      castNode(CustomScan, node->plan)->methods != &kTableScanMethods ||
      castNode(CustomScanState, node)->ss.ss_currentRelation != relation) {
    return std::nullopt;
  }
  std::vector<Node*> filters;
  foreach_ptr(Node, filter, castNode(CustomScan, node->plan)->custom_exprs)
      filters.push_back(filter);
  return evaluate_key_filters(node, *describe_table(relation), filters);
}

std::optional<UniqueKeyFilter> evaluate_key_filters(PlanState* node, const TableDescriptor& table,
                                                    std::span<Node* const> filters) {
  std::map<ColumnNumber, Vector> values;
  for (Node* filter : filters) {
    if (!evaluate_equality(node, table.schema, filter, values)) return std::nullopt;
  }
  for (const UniqueKey& key : table.schema.unique_keys) {
    const auto is_key_column = [&](const auto& entry) {
      return std::ranges::count(key.columns, entry.first) == 1;
    };
    if (!table.can_route_key(key.columns) || key.columns.size() != values.size() ||
        !std::ranges::all_of(values, is_key_column))
      continue;
    UniqueKeyFilter condition{.key = key, .values = {.row_count = 1}};
    for (const ColumnNumber column : key.columns)
      condition.values.columns.push_back(values[column]);
    return condition;
  }
  return std::nullopt;
}

}  // namespace mpp
