#include "coordinator/analysis/unordered_sequences.h"

extern "C" {
#include "catalog/pg_type.h"
#include "utils/fmgroids.h"
}

namespace mpp {

// The parser never gives nextval() that format. For an identity column, whose sequence needs no
// privilege, the call is also variadic.
bool is_unordered_sequence(const Node* node) {
  const auto* call = reinterpret_cast<const FuncExpr*>(node);
  return IsA(node, FuncExpr) && call->funcid == F_NEXTVAL && call->funcformat == COERCE_SQL_SYNTAX;
}

Node* mark_unordered_sequences(Node* expression) {
  const bool is_identity = IsA(expression, NextValueExpr);
  const auto* call = as<FuncExpr>(expression);
  if (IsA(expression, Query)) return expression;
  if (!is_identity &&
      !(IsA(expression, FuncExpr) && call->funcid == F_NEXTVAL && IsA(linitial(call->args), Const)))
    return transform_children(expression, mark_unordered_sequences);
  return as_node(call_postgres([&] {
    List* arguments =
        is_identity ? lappend(NIL, makeConst(REGCLASSOID, -1, InvalidOid, sizeof(Oid),
                                             ObjectIdGetDatum(as<NextValueExpr>(expression)->seqid),
                                             false, true))
                    : call->args;
    FuncExpr* marked = makeFuncExpr(F_NEXTVAL, exprType(expression), arguments, InvalidOid,
                                    InvalidOid, COERCE_SQL_SYNTAX);
    marked->funcvariadic = is_identity;
    return marked;
  }));
}

Node* restore_sequence_call(Node* node) {
  const auto* call = as<FuncExpr>(node);
  if (!is_unordered_sequence(node) || !call->funcvariadic) return node;
  return as_node(call_postgres([&] {
    NextValueExpr* identity = makeNode(NextValueExpr);
    identity->seqid = DatumGetObjectId(linitial_node(Const, call->args)->constvalue);
    identity->typeId = call->funcresulttype;
    return identity;
  }));
}

}  // namespace mpp
