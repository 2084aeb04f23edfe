#pragma once

// Traversal of PostgreSQL's node trees from C++. The functions throw PostgresError, and exceptions
// of the callbacks pass through them without unwinding a PostgreSQL frame.

#include <absl/functional/function_ref.h>

#include "postgres/error_boundary.h"

extern "C" {
#include "catalog/pg_attribute.h"
#include "nodes/makefuncs.h"
#include "nodes/nodeFuncs.h"
#include "nodes/parsenodes.h"
}

namespace mpp {

template <typename T>
T* as(void* node) {
  return static_cast<T*>(node);
}

inline Node* as_node(void* node) { return static_cast<Node*>(node); }

// C-style code: reports errors with ereport.
template <typename T>
T* copy_node(const T* node) {
  return static_cast<T*>(copyObjectImpl(node));
}

// Returns whether `predicate` holds for a direct child of `node`. The children of a Query include
// its range table entries, whose children in turn include their subqueries and expressions.
bool has_child(Node* node, absl::FunctionRef<bool(Node*)> predicate);

// Calls `predicate` for `node` and its descendants, parents first, until it returns true. `depth`
// is the number of Query nodes above the visited node.
bool has_descendant(void* node, absl::FunctionRef<bool(Node*, Index depth)> predicate);

void visit_descendants(void* node, absl::FunctionRef<void(Node*, Index depth)> visit);

// Visits the range table entries and CTEs below `query`. Their numbers identify them in each copy.
void visit_numbered_nodes(Query* query, absl::FunctionRef<void(Node*, int number)> visit);

// Returns a copy of the expression `node` whose non-null children are replaced by `transform`.
Node* transform_children(Node* node, absl::FunctionRef<Node*(Node*)> transform);

// Returns whether `node` refers to a column, aggregate or CTE of a query that is not inside it.
bool has_outer_reference(void* node);

// Returns whether `node` is a constant, a parameter, a list, or a scalar expression whose value
// depends only on its children and its functions, and not on a row or on the executor's state.
bool is_scalar_operation(Node* node);
// Visits the functions that `node` itself calls.
void visit_node_functions(Node* node, absl::FunctionRef<void(Oid)> visit);

// Returns pg_proc.prosrc of a function that is compiled into the server, else an empty string.
std::string_view get_builtin_symbol(Oid function_oid);

// Returns whether `expression` reads a column of a query that encloses its own.
bool has_outer_column(Node* expression);
bool has_sublink(void* expression);
bool has_locking_clause(void* tree);
bool is_deeper_than(void* node, int level_count);

// C-style code. `index` is the number of a range table entry.
Node* make_table_reference(int index);
Node* make_attribute_var(int index, const FormData_pg_attribute& attribute);
// The row locator, which only the binder can evaluate.
Node* make_locator(int index);
// Applies the output function of the value's type.
Node* make_text_output(Node* value);
Node* make_null_test(Node* value, NullTestType kind);
// The expression of OFFSET 0.
Node* make_zero_offset();
RangeTblEntry* make_subquery_entry(Query* subquery, const char* alias);

// Returns the elements of a constant array or of a one-dimensional ARRAY constructor. C-style code.
std::optional<List*> get_array_elements(Node* array);

// Returns a SELECT of `targets`, a list of expressions, from one range table entry. `permission`
// may be null. C-style code.
Query* make_single_entry_query(RangeTblEntry* entry, RTEPermissionInfo* permission, List* targets);

}  // namespace mpp
