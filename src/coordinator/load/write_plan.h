#pragma once

// Builds the part of a plan that writes rows on the data nodes. Functions throw Error or HostError.

#include <optional>
#include <span>
#include <variant>
#include <vector>

#include "coordinator/table/table_descriptor.h"
#include "execution/plan.h"

namespace mpp {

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

// Sets the root of `plan` to one that sends the rows of `input`, which runs on `input_nodes`, to
// the nodes that store them. `sources` has an entry for each column of the table's schema. The root
// is a gather above the WriteOperator, whose transaction is left unset.
void set_write_root(QueryPlan& plan, PlanNode input, std::vector<NodeIndex> input_nodes,
                    Relation relation, const std::vector<ColumnSource>& sources);

}  // namespace mpp
