#pragma once

// Decides where an expression gives PostgreSQL's result: in a native kernel, in an evaluator
// process of a data node, or only in the session.

#include <string_view>

#include "coordinator/analysis/postgres_tree.h"
#include "execution/collator.h"
#include "postgres/call_requirements.h"

namespace mpp {

inline bool is_set_function(Node* node) {
  return IsA(node, FuncExpr) && as<FuncExpr>(node)->funcretset;
}

inline bool is_builtin_object(Oid oid) { return oid < FirstGenbkiObjectId; }

// Both hold for InvalidOid, which is the collation of types that have none.
bool has_bytewise_equality(Oid collation_oid);
bool has_bytewise_order(Oid collation_oid);

// Returns nullopt unless the engine can sort by the collation with a Collator.
std::optional<Collation> find_linguistic_collation(Oid collation_oid);

// Returns whether `type_oid` needs a collation and `collation_oid` is none, as after a conflict of
// two implicit ones. PostgreSQL's functions then raise 42P22, so no kernel may replace them.
bool is_collation_indeterminate(Oid type_oid, Oid collation_oid);

// Returns whether a native kernel for the function `symbol` may be used with the collation.
bool is_collation_native(std::string_view symbol, Oid collation_oid);

// Returns whether the result of `expression` depends only on its parameters and on the forwarded
// settings. Volatility is not a sufficient test: enum_cmp and record_eq are immutable, but read the
// catalog.
bool can_evaluate_on_nodes(Node* expression);
// The individual checks of can_evaluate_on_nodes(). The last one does not examine the children of
// `node`.
bool is_portable_type(Oid type_oid);
bool is_portable_collation(Oid collation_oid);
bool is_portable_node(Node* node);

// Precondition: can_evaluate_on_nodes(expression).
CallRequirements find_call_requirements(Node* expression);
void add_time_requirements(Node* expression, CallRequirements& requirements);

}  // namespace mpp
