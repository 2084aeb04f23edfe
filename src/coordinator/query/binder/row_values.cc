// Whole-row references and row constructors. The engine has no row type, so a row is either taken
// apart into its fields, or constructed inside the PostgreSQL call that consumes it.

#include "coordinator/query/binder/binder.h"
#include "coordinator/query/binder/function_shippability.h"

extern "C" {
#include "catalog/pg_operator.h"
#include "catalog/pg_type.h"
#include "parser/parse_relation.h"
#include "utils/lsyscache.h"
#include "utils/typcache.h"
}

namespace mpp {
namespace {

constexpr std::string_view kRowFormatters[] = {
    "row_to_json",      "row_to_json_pretty", "to_json",           "to_jsonb",
    "json_build_array", "json_build_object",  "jsonb_build_array", "jsonb_build_object"};

// C-style code. Returns CASE WHEN `presence` THEN `row` END.
Node* make_optional_row(Expr* presence, Node* row) {
  CaseWhen* branch = makeNode(CaseWhen);
  branch->expr = presence;
  branch->result = as<Expr>(row);
  CaseExpr* choice = makeNode(CaseExpr);
  choice->casetype = exprType(row);
  choice->args = lappend(NIL, branch);
  choice->defresult = as<Expr>(makeNullConst(choice->casetype, -1, InvalidOid));
  return as_node(choice);
}

// C-style code. Gives `row` the field names of its type, and removes its dropped fields.
void anonymize_row(RowExpr& row) {
  if (row.row_typeid == RECORDOID) return;
  TupleDesc descriptor = lookup_rowtype_tupdesc_copy(std::exchange(row.row_typeid, RECORDOID), -1);
  List* fields = std::exchange(row.args, NIL);
  row.colnames = NIL;
  foreach_ptr(Node, field, fields) {
    const Form_pg_attribute attribute = TupleDescAttr(descriptor, foreach_current_index(field));
    if (attribute->attisdropped) continue;
    row.args = lappend(row.args, field);
    row.colnames = lappend(row.colnames, makeString(NameStr(attribute->attname)));
  }
}

}  // namespace

std::vector<std::pair<int, int>> list_system_attributes(Query* query) {
  std::vector<std::pair<int, int>> attributes;
  visit_descendants(query, [&](Node* node, Index depth) {
    const auto* variable = as<Var>(node);
    if (IsA(node, Var) && variable->varattno <= 0 && variable->varlevelsup + 1 == depth) {
      append_unique(attributes, std::pair<int, int>(variable->varno, variable->varattno));
    }
  });
  return attributes;
}

Node* expand_whole_row(Node* node, const Scope& scope) {
  const auto* variable = as<Var>(node);
  if (!IsA(node, Var) || variable->varattno != InvalidAttrNumber) return node;
  const Scope* owner = &scope;
  for (Index level = 0; level < variable->varlevelsup; ++level) owner = owner->parent;
  // Above an aggregation, the row has been constructed already.
  if (owner->columns.contains({variable->varno, InvalidAttrNumber})) return node;
  if (!owner->columns.contains({variable->varno, kPresenceAttribute})) {
    throw UnsupportedQuery("a whole-row reference to a join or a function");
  }
  auto* entry = list_nth_node(RangeTblEntry, owner->query->rtable, variable->varno - 1);
  return call_postgres([&] {
    RowExpr* row = makeNode(RowExpr);
    row->row_typeid = variable->vartype;
    const bool is_anonymous = variable->vartype == RECORDOID;
    expandRTE(entry, variable->varno, static_cast<int>(variable->varlevelsup),
              VAR_RETURNING_DEFAULT, -1, !is_anonymous, is_anonymous ? &row->colnames : nullptr,
              &row->args);
    if (variable->varnullingrels == nullptr) return as_node(row);
    Var* presence = makeVar(variable->varno, kPresenceAttribute, BOOLOID, -1, InvalidOid,
                            variable->varlevelsup);
    return make_optional_row(as<Expr>(presence), as_node(row));
  });
}

Node* anonymize_row_arguments(Node* node, const Scope& scope) {
  const auto is_row = [](Node* value) {
    return IsA(value, RowExpr) ||
           (IsA(value, Var) && as<Var>(value)->varattno == InvalidAttrNumber);
  };
  const auto anonymize = [&](Node* argument) {
    Node* value = expand_whole_row(argument, scope);
    if (value == argument) return argument;
    return call_postgres([&] {
      auto* branch =
          IsA(value, CaseExpr) ? linitial_node(CaseWhen, as<CaseExpr>(value)->args) : nullptr;
      Node* row = branch != nullptr ? as_node(branch->result) : value;
      anonymize_row(*as<RowExpr>(row));
      return branch != nullptr ? make_optional_row(branch->expr, row) : row;
    });
  };
  if (IsA(node, CoerceViaIO) && has_child(node, is_row)) return transform_children(node, anonymize);
  if (!IsA(node, FuncExpr) || !has_child(node, is_row) ||
      !contains(kRowFormatters, get_builtin_symbol(as<FuncExpr>(node)->funcid))) {
    return node;
  }
  return transform_children(node, [&](Node* list) { return transform_children(list, anonymize); });
}

List* list_key_fields(Node* key, const Scope& scope) {
  const auto* row = as<RowExpr>(expand_whole_row(key, scope));
  if (!IsA(row, RowExpr)) return NIL;
  const auto get_equality = [](Oid type_oid) {
    return call_postgres([&] { return lookup_type_cache(type_oid, TYPECACHE_EQ_OPR)->eq_opr; });
  };
  if (get_equality(row->row_typeid) != RECORD_EQ_OP && row->row_typeid != RECORDOID) return NIL;
  foreach_ptr(Node, field, row->args) {
    require_grouping_key({.eqop = get_equality(exprType(field))}, exprType(field),
                         exprCollation(field));
  }
  return row->args;
}

}  // namespace mpp
