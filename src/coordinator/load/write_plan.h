#pragma once

// Builds the part of a plan that writes rows on the data nodes. Functions throw Error or HostError.

#include <optional>
#include <span>
#include <variant>
#include <vector>

#include "coordinator/table/table_descriptor.h"
#include "execution/plan.h"

namespace mpp {

// Returns the property of the distributed table for which the host must see every new row, or null.
// The caller has to compute stored generated columns.
const char* find_write_obstacle(Relation relation);
// Returns whether the table has no property that needs the host to see every new row.
bool can_write_on_nodes(Relation relation);
// A COPY scan also evaluates the constraints of the columns' domains.
bool can_check_domains_on_nodes(Relation relation);

std::vector<NodeIndex> list_data_nodes();

// A column of the input, or a constant.
using ColumnSource = std::variant<Value, ColumnId>;

// Binds `predicate`, whose Vars are the table's columns, to `sources`. Returns nullopt if it is
// volatile or the nodes cannot evaluate it.
std::optional<Expression> bind_row_predicate(Relation relation, Node* predicate,
                                             const std::vector<ColumnSource>& sources);
bool references_columns(const Expression& expression, std::span<const ColumnId> columns);

// Returns a `constraint IS FALSE` for each enforced CHECK constraint, and for the partition bounds.
List* list_violations(Relation relation);
// Returns WriteOperator::violations.
std::vector<Expression> bind_violations(Relation relation, const TableDescriptor& table,
                                        const std::vector<ColumnSource>& sources,
                                        bool checks_domains = false);
// `columns` are those of the table's schema. The result is empty unless the table is hashed.
std::vector<ColumnId> select_distribution_key(const TableDescriptor& table,
                                              const std::vector<ColumnId>& columns);

// Sets the root of `plan` to one that sends the rows of `input`, which runs on `input_nodes`, to
// the nodes that store them. `sources` has an entry for each column of the table's schema. The root
// is a gather above the WriteOperator, whose transaction is left unset. A rewrite checks no
// constraint, since one that is NOT VALID may not hold, and evens out a round-robin table.
void set_write_root(QueryPlan& plan, PlanNode input, std::vector<NodeIndex> input_nodes,
                    Relation relation, const std::vector<ColumnSource>& sources,
                    bool is_rewrite = false);

}  // namespace mpp
