#include "coordinator/access/index/index_code.h"

#include <algorithm>
#include <span>

#include "coordinator/access/index/conflict_index.h"
#include "coordinator/analysis/domain_checks.h"
#include "coordinator/analysis/function_properties.h"
#include "postgres/catalog_rows.h"
#include "postgres/nested_types.h"

extern "C" {
#include "catalog/pg_amproc.h"
#include "catalog/pg_language_d.h"
#include "catalog/pg_proc.h"
#include "catalog/pg_type_d.h"
#include "utils/builtins.h"
#include "utils/catcache.h"
#include "utils/lsyscache.h"
#include "utils/syscache.h"
#include "utils/typcache.h"
}

namespace mpp {
namespace {

// SQL-standard bodies can call each other in a cycle.
constexpr int kMaxCallDepth = 8;

// The functions down to read_standard_body() are C-style code.
bool is_interpreted_function(Oid function_oid) {
  HeapTuple tuple = SearchSysCache1(PROCOID, ObjectIdGetDatum(function_oid));
  if (tuple == nullptr) return true;
  const Oid language_oid = get_form<FormData_pg_proc>(tuple).prolang;
  ReleaseSysCache(tuple);
  return language_oid != INTERNALlanguageId && language_oid != ClanguageId;
}

bool is_interpreted_operator(Oid operator_oid) {
  return operator_oid != InvalidOid && is_interpreted_function(get_opcode(operator_oid));
}

bool has_interpreted_support(Oid family_oid) {
  CatCList* list = SearchSysCacheList1(AMPROCNUM, ObjectIdGetDatum(family_oid));
  bool is_interpreted = false;
  for (CatCTup* member : std::span(list->members, list->n_members))
    is_interpreted |= is_interpreted_function(get_form<FormData_pg_amproc>(&member->tuple).amproc);
  ReleaseCatCacheList(list);
  return is_interpreted;
}

// The built-in functions of arrays, rows and ranges call the operator classes of the nested types.
bool has_interpreted_operator_class(Oid type_oid) {
  foreach_oid(oid, list_nested_types(type_oid)) {
    const TypeCacheEntry* type =
        lookup_type_cache(oid, TYPECACHE_BTREE_OPFAMILY | TYPECACHE_HASH_OPFAMILY |
                                   TYPECACHE_EQ_OPR | TYPECACHE_RANGE_INFO);
    if (has_interpreted_support(type->btree_opf) || has_interpreted_support(type->hash_opf) ||
        is_interpreted_operator(type->eq_opr) ||
        (type->typtype == TYPTYPE_RANGE &&
         is_interpreted_function(type->rng_cmp_proc_finfo.fn_oid))) {
      return true;
    }
  }
  return false;
}

// Returns null if the function's body is a string.
Node* read_standard_body(Oid function_oid) {
  HeapTuple tuple = SearchSysCacheCopy1(PROCOID, ObjectIdGetDatum(function_oid));
  bool is_null = tuple == nullptr;
  const Datum body =
      is_null ? 0 : SysCacheGetAttr(PROCOID, tuple, Anum_pg_proc_prosqlbody, &is_null);
  return is_null ? nullptr : as_node(stringToNode(TextDatumGetCString(body)));
}

bool can_look_up_name(Node* tree, int call_depth);

bool can_function_look_up_name(Oid function_oid, int call_depth) {
  if (!call_postgres([&] { return is_interpreted_function(function_oid); })) return false;
  Node* body = call_postgres([&] { return read_standard_body(function_oid); });
  return body == nullptr || call_depth == kMaxCallDepth || can_look_up_name(body, call_depth + 1);
}

bool can_node_look_up_name(Node* node, int call_depth) {
  if (IsA(node, List) || IsA(node, CaseWhen) || IsA(node, Query) || IsA(node, FromExpr) ||
      IsA(node, TargetEntry)) {
    return false;
  }
  if (!IsA(node, Var) && !is_scalar_operation(node)) return true;
  const Oid type_oid = call_postgres([&] { return exprType(node); });
  if (call_postgres([&] { return has_interpreted_operator_class(type_oid); })) return true;
  if (IsA(node, Var) || IsA(node, Const)) return false;
  if (analyze_node(node).is_mutable() || list_nested_domain_checks(type_oid) != NIL) return true;
  // The default value of an omitted argument is not in the tree.
  if (const auto* call = as<FuncExpr>(node);
      IsA(node, FuncExpr) && call->funcid >= FirstNormalObjectId &&
      call_postgres([&] { return get_func_nargs(call->funcid); }) > list_length(call->args)) {
    return true;
  }
  bool has_lookup = false;
  visit_node_functions(node, [&](Oid function_oid) {
    has_lookup |= can_function_look_up_name(function_oid, call_depth);
  });
  return has_lookup;
}

bool can_look_up_name(Node* tree, int call_depth) {
  return has_descendant(tree,
                        [&](Node* node, Index) { return can_node_look_up_name(node, call_depth); });
}

}  // namespace

Node* read_index_definition(Relation index, AttrNumber attribute) {
  bool is_null = false;
  const Datum tree = SysCacheGetAttr(INDEXRELID, index->rd_indextuple, attribute, &is_null);
  return is_null ? nullptr : as_node(stringToNode(TextDatumGetCString(tree)));
}

bool has_name_lookup(Relation index) {
  return std::ranges::any_of(
      std::array{Anum_pg_index_indexprs, Anum_pg_index_indpred}, [&](AttrNumber attribute) {
        return can_look_up_name(
            call_postgres([&] { return read_index_definition(index, attribute); }), 0);
      });
}

bool has_interpreted_comparison(Relation index, const ConflictRule& rule) {
  return call_postgres([&] {
    for (const ConflictRule::Equality& equality : rule.equalities) {
      Oid family_oid = InvalidOid;
      Oid type_oid = InvalidOid;
      CompareType direction = COMPARE_INVALID;
      if (!get_ordering_op_properties(equality.less_operator, &family_oid, &type_oid, &direction) ||
          has_interpreted_support(family_oid) ||
          is_interpreted_operator(equality.equality_operator)) {
        return true;
      }
    }
    auto* expressions = as<List>(read_index_definition(index, Anum_pg_index_indexprs));
    for (int position = 0; position < index->rd_index->indnkeyatts; ++position) {
      Expr* key = get_index_key_expression(index, position, expressions);
      if (has_interpreted_operator_class(exprType(as_node(key)))) return true;
    }
    return false;
  });
}

}  // namespace mpp
