#include "coordinator/query/binder/join_keys.h"

#include <algorithm>
#include <set>

#include "coordinator/analysis/function_properties.h"
#include "coordinator/query/binder/function_shippability.h"
#include "postgres/nested_types.h"

extern "C" {
#include "catalog/pg_type.h"
#include "parser/parse_coerce.h"
#include "parser/parsetree.h"
#include "utils/fmgroids.h"
#include "utils/lsyscache.h"
#include "utils/typcache.h"
}

namespace mpp {
namespace {

// A comparison of two of these converts the earlier type to the later one.
constexpr Oid kDateTimeTypes[] = {DATEOID, TIMESTAMPOID, TIMESTAMPTZOID};
// Stands for the columns of an enclosing query and for the result of a subquery.
constexpr int kOtherQueryIndex = 0;

std::set<int> list_range_table_indexes(void* operand) {
  std::set<int> indexes;
  visit_descendants(operand, [&](Node* node, Index) {
    if (IsA(node, Var)) {
      indexes.insert(as<Var>(node)->varlevelsup == 0 ? as<Var>(node)->varno : kOtherQueryIndex);
    } else if (IsA(node, Param) && as<Param>(node)->paramkind == PARAM_SUBLINK) {
      indexes.insert(kOtherQueryIndex);
    }
  });
  return indexes;
}

// C-style code.
List* cast_to_common_type(const OpExpr& equality) {
  Oid type_oids[2];
  op_input_types(equality.opno, &type_oids[0], &type_oids[1]);
  const Oid* common_oid = std::max(std::ranges::find(kDateTimeTypes, type_oids[0]),
                                   std::ranges::find(kDateTimeTypes, type_oids[1]));
  if (!is_builtin_object(equality.opno) || common_oid == std::end(kDateTimeTypes)) return NIL;
  List* keys = NIL;
  foreach_ptr(Node, operand, equality.args) {
    keys = lappend(keys, coerce_to_target_type(nullptr, operand, exprType(operand), *common_oid, -1,
                                               COERCION_IMPLICIT, COERCE_IMPLICIT_CAST, -1));
  }
  return keys;
}

// C-style code.
List* make_hash_calls(const OpExpr& equality) {
  const Oid type_oid = getBaseType(exprType(as_node(linitial(equality.args))));
  Oid function_oids[2];
  if (!op_hashjoinable(equality.opno, type_oid) ||
      !get_op_hash_functions(equality.opno, &function_oids[0], &function_oids[1])) {
    return NIL;
  }
  // The equality of ranges is marked as hashable whatever their subtype is.
  if ((type_is_range(type_oid) || type_is_multirange(type_oid)) &&
      lookup_type_cache(type_oid, TYPECACHE_HASH_PROC)->hash_proc == InvalidOid) {
    return NIL;
  }
  // hashname() ignores a nondeterministic collation, but the equality of names does not. Only a
  // direct call can be replaced by hashtext().
  if (type_oid != NAMEOID && list_member_oid(list_nested_types(type_oid), NAMEOID)) return NIL;
  const auto make_call = [&](Oid function_oid, Oid result_type_oid, Node* argument) {
    return as_node(makeFuncExpr(function_oid, result_type_oid, lappend(NIL, argument),
                                get_typcollation(result_type_oid), equality.inputcollid,
                                COERCE_EXPLICIT_CALL));
  };
  List* keys = NIL;
  foreach_ptr(Node, operand, equality.args) {
    const Oid function_oid = function_oids[foreach_current_index(operand)];
    keys =
        lappend(keys, function_oid == F_HASHNAME
                          ? make_call(F_HASHTEXT, INT4OID, make_call(F_TEXT_NAME, TEXTOID, operand))
                          : make_call(function_oid, INT4OID, operand));
  }
  return keys;
}

}  // namespace

bool is_joinable_equality(Node* node) {
  const auto* equality = as<OpExpr>(node);
  if (!IsA(node, OpExpr) || list_length(equality->args) != 2 || has_sublink(node)) return false;
  return call_postgres([&] {
    const Oid type_oid = exprType(as_node(linitial(equality->args)));
    return (op_hashjoinable(equality->opno, type_oid) ||
            op_mergejoinable(equality->opno, type_oid)) &&
           op_strict(equality->opno) && !is_volatile_expression(node);
  });
}

bool may_compare_join_inputs(const OpExpr& equality, const Query& query) {
  const std::set<int> left = list_range_table_indexes(linitial(equality.args));
  const std::set<int> right = list_range_table_indexes(lsecond(equality.args));
  if (left.empty() || right.empty()) return false;
  const int index = *left.begin();
  if (left != right || left.size() > 1 || index == kOtherQueryIndex) return true;
  // The Query of a table scan has no range table.
  if (query.rtable == NIL) return false;
  const RTEKind kind = rt_fetch(index, query.rtable)->rtekind;
  return kind == RTE_SUBQUERY || kind == RTE_CTE || kind == RTE_JOIN;
}

List* make_join_keys(const OpExpr& equality) {
  return call_postgres([&] {
    List* keys = cast_to_common_type(equality);
    return keys != NIL ? keys : make_hash_calls(equality);
  });
}

}  // namespace mpp
