#pragma once

#include "postgres/server.h"

struct Node;

namespace mpp {

// Makes a query or expression call the extension's versions of pg_relation_size, pg_table_size and
// pg_total_relation_size, because PostgreSQL's measure only the coordinator's files. C-style code.
void redirect_size_functions(::Node* node);

// The same for the expressions of a utility statement, which PostgreSQL analyzes and evaluates
// without a hook. Defaults and conditions are then stored with the extension's functions. C-style
// code.
void redirect_utility_size_functions(::Node* statement);

// Returns whether the current role may name those functions. Precondition: the extension is
// installed. C-style code.
bool can_store_size_functions();

// Returns whether the body of a SQL function may call one of those. The planner must not inline
// such a function, because an inlined body passes no hook. C-style code.
bool may_call_size_function(Oid function_oid);

}  // namespace mpp
