#include "coordinator/modify/query_layers.h"

#include <algorithm>
#include <utility>

#include "coordinator/analysis/function_properties.h"

extern "C" {
#include "catalog/pg_collation_d.h"
#include "catalog/pg_type.h"
#include "optimizer/tlist.h"
#include "rewrite/rewriteManip.h"
#include "utils/array.h"
#include "utils/lsyscache.h"
#include "utils/typcache.h"
}

namespace mpp {
namespace {

struct ValueReplacement {
  absl::FunctionRef<Node*(Node*)> replace;
  int depth;
};

Node* replace_in_node(Node* node, void* context) {
  auto& replacement = *as<ValueReplacement>(context);
  if (node == nullptr) return nullptr;
  if (IsA(node, Query)) {
    ++replacement.depth;
    Query* query = query_tree_mutator_impl(as<Query>(node), replace_in_node, context, 0);
    --replacement.depth;
    return as_node(query);
  }
  const bool is_own_column =
      IsA(node, Var) && std::cmp_equal(as<Var>(node)->varlevelsup, replacement.depth);
  if (!is_own_column && !IsA(node, MergeSupportFunc)) {
    return expression_tree_mutator_impl(node, replace_in_node, context);
  }
  Node* value = copy_node(node);
  if (is_own_column) as<Var>(value)->varlevelsup = 0;
  value = copy_node(replacement.replace(value));
  IncrementVarSublevelsUp(value, replacement.depth, 0);
  return value;
}

}  // namespace

Query* make_select_over_statement(const Query& statement) {
  Query* query = make_outer_query(statement.hasSubLinks);
  query->hasRecursive = statement.hasRecursive;
  query->hasRowSecurity = statement.hasRowSecurity;
  query->cteList = copy_node(statement.cteList);
  query->rtable = copy_node(statement.rtable);
  query->rteperminfos = copy_node(statement.rteperminfos);
  query->jointree = copy_node(statement.jointree);
  return query;
}

Query* make_outer_query(bool has_sublinks) {
  Query* query = makeNode(Query);
  query->commandType = CMD_SELECT;
  query->canSetTag = true;
  query->hasSubLinks = has_sublinks;
  query->jointree = makeFromExpr(lappend(NIL, make_table_reference(1)), nullptr);
  return query;
}

void append_target(Query* query, Node* value) {
  const auto number = static_cast<AttrNumber>(list_length(query->targetList) + 1);
  query->targetList =
      lappend(query->targetList,
              makeTargetEntry(as<Expr>(value), number, psprintf("column%d", number), false));
}

Node* export_value(Query* inner, Node* value) {
  TargetEntry* target = tlist_member(as<Expr>(value), inner->targetList);
  if (target == nullptr || is_volatile_expression(value)) {
    append_target(inner, value);
    target = llast_node(TargetEntry, inner->targetList);
  }
  return as_node(makeVarFromTargetEntry(1, target));
}

RangeTblEntry* nest_query(Query* inner, Query* outer) {
  outer->cteList = list_concat(outer->cteList, std::exchange(inner->cteList, NIL));
  outer->hasRecursive |= std::exchange(inner->hasRecursive, false);
  // The copy shares no node between expressions, so each reference is changed once.
  RangeTblEntry* entry = make_subquery_entry(copy_node(inner), "changes");
  call_cpp([&] {
    visit_descendants(entry->subquery, [](Node* node, Index depth) {
      auto* reference = as<RangeTblEntry>(node);
      if (IsA(node, RangeTblEntry) && reference->rtekind == RTE_CTE &&
          reference->ctelevelsup + 1 == depth) {
        ++reference->ctelevelsup;
      }
    });
  });
  return entry;
}

Query* attach_inner_query(Query* inner, Query* outer) {
  outer->rtable = lappend(NIL, nest_query(inner, outer));
  return outer;
}

Node* replace_values(Node* expression, absl::FunctionRef<Node*(Node*)> replace) {
  ValueReplacement replacement{replace, 0};
  return replace_in_node(expression, &replacement);
}

Node* make_int4(int32 value) {
  return as_node(
      makeConst(INT4OID, -1, InvalidOid, sizeof(int32), Int32GetDatum(value), false, true));
}

CaseExpr* add_case_branch(CaseExpr* expression, Node* condition, Node* result) {
  if (expression == nullptr) {
    expression = makeNode(CaseExpr);
    expression->casetype = exprType(result);
    expression->casecollid = exprCollation(result);
    expression->defresult =
        as<Expr>(makeNullConst(expression->casetype, exprTypmod(result), expression->casecollid));
  }
  CaseWhen* branch = makeNode(CaseWhen);
  branch->expr = as<Expr>(condition);
  branch->result = as<Expr>(result);
  expression->args = lappend(expression->args, branch);
  return expression;
}

Node* make_locator_filter(int index, std::span<const int64_t> locators) {
  Datum* elements = palloc_array(Datum, locators.size());
  std::ranges::transform(locators, elements, [](int64_t value) { return Int64GetDatum(value); });
  ArrayType* array = construct_array_builtin(elements, static_cast<int>(locators.size()), INT8OID);
  ScalarArrayOpExpr* filter = makeNode(ScalarArrayOpExpr);
  filter->opno = lookup_type_cache(INT8OID, TYPECACHE_EQ_OPR)->eq_opr;
  filter->useOr = true;
  filter->args =
      lappend(lappend(NIL, make_locator(index)),
              makeConst(INT8ARRAYOID, -1, InvalidOid, -1, PointerGetDatum(array), false, false));
  set_sa_opfuncid(filter);
  return as_node(filter);
}

Node* make_equality(Node* left, Node* right) {
  Oid collation_oid = exprCollation(left);
  if (collation_oid != InvalidOid && !get_collation_isdeterministic(collation_oid)) {
    collation_oid = C_COLLATION_OID;
  }
  Expr* equality =
      make_opclause(lookup_type_cache(exprType(left), TYPECACHE_EQ_OPR)->eq_opr, BOOLOID, false,
                    as<Expr>(left), as<Expr>(right), InvalidOid, collation_oid);
  set_opfuncid(as<OpExpr>(equality));
  return as_node(equality);
}

}  // namespace mpp
