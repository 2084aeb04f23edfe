#pragma once

// Builds nested SELECTs from the parts of a data-modifying statement. C-style code.

#include <absl/functional/function_ref.h>

#include <span>

#include "coordinator/analysis/postgres_tree.h"

namespace mpp {

// Returns a SELECT without targets over the FROM clause, WHERE clause and CTEs of `statement`.
Query* make_select_over_statement(const Query& statement);

// Returns a SELECT without targets whose FROM clause will be set by attach_inner_query().
Query* make_outer_query(bool has_sublinks);

void append_target(Query* query, Node* value);

// Adds `value` to the targets of `inner` unless it is there, and returns the outer query's Var.
Node* export_value(Query* inner, Node* value);

// Returns the range table entry by which `outer` reads `inner`, and moves the CTEs to `outer`.
// Precondition: the targets of `inner` are complete.
RangeTblEntry* nest_query(Query* inner, Query* outer);

// Makes `inner` the only FROM item of `outer`, and returns `outer`.
Query* attach_inner_query(Query* inner, Query* outer);

// Returns a copy of `expression` in which each Var of its own query level, and each call of
// merge_action(), is replaced. `replace` receives and returns expressions of that level.
Node* replace_values(Node* expression, absl::FunctionRef<Node*(Node*)> replace);

Node* make_int4(int32 value);
// Adds a branch to `expression`, or starts a CASE whose ELSE result is NULL if that is null.
CaseExpr* add_case_branch(CaseExpr* expression, Node* condition, Node* result);
// Tests whether the row locator of range table entry `index` is one of `locators`.
Node* make_locator_filter(int index, std::span<const int64_t> locators);
// Compares strings by their bytes, as every unique key does, whatever the collation of its columns.
// Precondition: both operands have one type, which has a default equality operator.
Node* make_equality(Node* left, Node* right);

}  // namespace mpp
