#include "coordinator/load/numeric_scale.h"

#include <algorithm>

#include "postgres/error_boundary.h"

extern "C" {
#include "catalog/pg_type.h"
#include "nodes/nodeFuncs.h"
#include "parser/parsetree.h"
#include "utils/fmgroids.h"
#include "utils/fmgrprotos.h"
}

namespace mpp {
namespace {

// C-style code throughout.
using Scale = std::optional<int>;

// A query, and those that enclose it.
struct QueryLevel {
  Query* query;
  const QueryLevel* parent;
};

Scale infer_scale(Node* node, const QueryLevel& level);

Scale combine_scales(Scale left, Scale right) {
  return left && right ? std::max(left, right) : std::nullopt;
}

Scale infer_max_scale(List* expressions, const QueryLevel& level) {
  Scale scale = 0;
  foreach_ptr(Node, expression, expressions) scale =
      combine_scales(scale, infer_scale(expression, level));
  return scale;
}

Scale infer_column_scale(const QueryLevel& level, AttrNumber number) {
  if (level.query->commandType != CMD_SELECT) return std::nullopt;
  if (level.query->setOperations == nullptr) {
    const TargetEntry* target = get_tle_by_resno(level.query->targetList, number);
    return target != nullptr ? infer_scale(reinterpret_cast<Node*>(target->expr), level)
                             : std::nullopt;
  }
  Scale scale = 0;
  foreach_node(RangeTblEntry, entry, level.query->rtable) {
    if (entry->rtekind == RTE_SUBQUERY)
      scale = combine_scales(scale, infer_column_scale({entry->subquery, &level}, number));
  }
  return scale;
}

const QueryLevel& get_ancestor(const QueryLevel& level, Index distance) {
  return distance == 0 ? level : get_ancestor(*level.parent, distance - 1);
}

Scale infer_variable_scale(const Var& variable, const QueryLevel& current_level) {
  if (variable.varattno <= 0) return std::nullopt;
  const QueryLevel& level = get_ancestor(current_level, variable.varlevelsup);
  const RangeTblEntry* entry = rt_fetch(variable.varno, level.query->rtable);
  if (entry->rtekind == RTE_SUBQUERY)
    return infer_column_scale({entry->subquery, &level}, variable.varattno);
  if (entry->rtekind == RTE_JOIN || entry->rtekind == RTE_GROUP) {
    List* expressions = entry->rtekind == RTE_JOIN ? entry->joinaliasvars : entry->groupexprs;
    return infer_scale(static_cast<Node*>(list_nth(expressions, variable.varattno - 1)), level);
  }
  if (entry->rtekind != RTE_CTE) return std::nullopt;
  const QueryLevel& owner = get_ancestor(level, entry->ctelevelsup);
  foreach_node(CommonTableExpr, table, owner.query->cteList) {
    if (strcmp(table->ctename, entry->ctename) == 0 && !table->cterecursive)
      return infer_column_scale({castNode(Query, table->ctequery), &owner}, variable.varattno);
  }
  return std::nullopt;
}

Scale infer_call_scale(Oid function_oid, List* arguments, const QueryLevel& level) {
  switch (function_oid) {
    case F_NUMERIC_INT2:
    case F_NUMERIC_INT4:
    case F_NUMERIC_INT8:
    case F_SUM_INT8:
    case F_ROUND_NUMERIC:
    case F_TRUNC_NUMERIC:
    case F_CEIL_NUMERIC:
    case F_CEILING_NUMERIC:
    case F_FLOOR_NUMERIC:
      return 0;
    case F_ROUND_NUMERIC_INT4:
    case F_TRUNC_NUMERIC_INT4: {
      const auto* digit_count = static_cast<Const*>(lsecond(arguments));
      if (!IsA(digit_count, Const) || digit_count->constisnull) return std::nullopt;
      return std::clamp(DatumGetInt32(digit_count->constvalue), 0, 1000);
    }
    case F_SUM_NUMERIC:
    case F_MIN_NUMERIC:
    case F_MAX_NUMERIC:
    case F_ANY_VALUE:
    case F_ARRAY_AGG_ANYNONARRAY:
    case F_LAG_ANYELEMENT:
    case F_LAG_ANYELEMENT_INT4:
    case F_LEAD_ANYELEMENT:
    case F_LEAD_ANYELEMENT_INT4:
    case F_FIRST_VALUE:
    case F_LAST_VALUE:
    case F_ABS_NUMERIC:
    case F_NUMERIC_UMINUS:
      return infer_scale(static_cast<Node*>(linitial(arguments)), level);
    case F_NUMERIC_ADD:
    case F_NUMERIC_SUB:
      return infer_max_scale(arguments, level);
    case F_NUMERIC_MUL: {
      const Scale left = infer_scale(static_cast<Node*>(linitial(arguments)), level);
      const Scale right = infer_scale(static_cast<Node*>(lsecond(arguments)), level);
      return left && right ? Scale(std::min(*left + *right, 1000)) : std::nullopt;
    }
    default:
      return std::nullopt;
  }
}

Scale infer_scale(Node* node, const QueryLevel& level) {
  check_stack_depth();
  CHECK_FOR_INTERRUPTS();
  if (node == nullptr) return std::nullopt;
  if (IsA(node, TargetEntry))
    return infer_scale(reinterpret_cast<Node*>(castNode(TargetEntry, node)->expr), level);
  const Oid type_oid = exprType(node);
  // A branch of a set operation is cast implicitly.
  if (type_oid == INT2OID || type_oid == INT4OID || type_oid == INT8OID) return 0;
  if (type_oid != NUMERICOID && type_oid != NUMERICARRAYOID) return std::nullopt;
  // The scale is a signed number of 11 bits.
  if (const int32 modifier = exprTypmod(node); modifier >= VARHDRSZ)
    return std::max((((modifier - VARHDRSZ) & 0x7FF) ^ 0x400) - 0x400, 0);
  switch (nodeTag(node)) {
    case T_Const: {
      const Const* constant = castNode(Const, node);
      if (constant->constisnull) return 0;
      if (type_oid != NUMERICOID) return std::nullopt;
      const char* text = DatumGetCString(DirectFunctionCall1(numeric_out, constant->constvalue));
      // NaN and the infinities.
      if (strpbrk(text, "NI") != nullptr) return std::nullopt;
      return strchr(text, '.') != nullptr ? strlen(strchr(text, '.') + 1) : 0;
    }
    case T_Var:
      return infer_variable_scale(*castNode(Var, node), level);
    case T_FuncExpr:
      return infer_call_scale(castNode(FuncExpr, node)->funcid, castNode(FuncExpr, node)->args,
                              level);
    case T_OpExpr:
      return infer_call_scale(castNode(OpExpr, node)->opfuncid, castNode(OpExpr, node)->args,
                              level);
    case T_Aggref:
      return infer_call_scale(castNode(Aggref, node)->aggfnoid, castNode(Aggref, node)->args,
                              level);
    case T_WindowFunc:
      return infer_call_scale(castNode(WindowFunc, node)->winfnoid,
                              castNode(WindowFunc, node)->args, level);
    case T_CoalesceExpr:
      return infer_max_scale(castNode(CoalesceExpr, node)->args, level);
    case T_MinMaxExpr:
      return infer_max_scale(castNode(MinMaxExpr, node)->args, level);
    case T_NullIfExpr:
      return infer_scale(static_cast<Node*>(linitial(castNode(NullIfExpr, node)->args)), level);
    case T_ArrayExpr:
      return infer_max_scale(castNode(ArrayExpr, node)->elements, level);
    case T_CaseExpr: {
      Scale scale =
          infer_scale(reinterpret_cast<Node*>(castNode(CaseExpr, node)->defresult), level);
      foreach_node(CaseWhen, branch, castNode(CaseExpr, node)->args) scale =
          combine_scales(scale, infer_scale(reinterpret_cast<Node*>(branch->result), level));
      return scale;
    }
    case T_SubLink:
      return infer_column_scale({castNode(Query, castNode(SubLink, node)->subselect), &level}, 1);
    default:
      return std::nullopt;
  }
}

}  // namespace

std::vector<std::optional<int>> infer_numeric_scales(Query* query) {
  std::vector<Scale> scales;
  foreach_node(TargetEntry, target, query->targetList) {
    if (!target->resjunk)
      scales.push_back(
          call_postgres([&] { return infer_column_scale({query, nullptr}, target->resno); }));
  }
  return scales;
}

}  // namespace mpp
