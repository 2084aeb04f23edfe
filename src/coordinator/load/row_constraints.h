#pragma once

// The constraints of new rows: as expressions for the data nodes, and as PostgreSQL's errors.
// Functions throw Error or PostgresError.

#include <optional>
#include <variant>
#include <vector>

#include "common/vector.h"
#include "coordinator/catalog/table_descriptor.h"
#include "execution/plan.h"

namespace mpp {

// A column of the input, or a constant.
using ColumnSource = std::variant<Value, ColumnId>;

// Returns whether the nodes can evaluate all of list_violations().
bool can_check_constraints_on_nodes(Relation relation);
// A COPY scan also evaluates the constraints of the columns' domains.
bool can_check_domains_on_nodes(Relation relation);

// Binds `predicate`, whose Vars are the table's columns, to `sources`. Returns nullopt if it is
// volatile or the nodes cannot evaluate it.
std::optional<Expression> bind_row_predicate(Relation relation, Node* predicate,
                                             const std::vector<ColumnSource>& sources);

// Returns whether an expression on a table's row reads a system column or the whole row.
bool reads_pseudocolumn(void* expression);

// Returns `constraint IS FALSE`. C-style code.
BooleanTest* make_violation(void* constraint);
// Returns a `constraint IS FALSE` for each enforced CHECK constraint, and for the partition bounds.
List* list_violations(Relation relation);

// Returns WriteOperator::violations.
std::vector<Expression> bind_violations(Relation relation, const TableDescriptor& table,
                                        const std::vector<ColumnSource>& sources,
                                        bool checks_domains = false);

// Returns whether the nodes can evaluate make_partition_route(), and binds it to `sources`.
bool can_route_on_nodes(Relation table);
Expression bind_partition_route(Relation relation, const TableDescriptor& table,
                                const std::vector<ColumnSource>& sources);

// Lets PostgreSQL raise its own error for the first row that violates a constraint, if one does.
// `rows` has the columns of the table's schema.
void check_constraints(Relation relation, const Batch& rows);

}  // namespace mpp
