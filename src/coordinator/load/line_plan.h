#pragma once

// Makes the optimized plan of a COPY TO's query emit one column: each row's line, with its newline
// and in the output's encoding. Functions throw Error or PostgresError.

#include <string>
#include <vector>

#include "coordinator/load/output_columns.h"
#include "execution/plan.h"

namespace mpp {

// Makes any optimized plan emit only `line`. Returns false, and leaves `plan` as it is, if the data
// nodes would not compute it.
bool add_row_formatting(QueryPlan& plan, Expression line);

// Returns the property of the statement for which only PostgreSQL can format its rows, or null.
const char* find_unsupported_output_property(const CopyToStateData& state);

// Preconditions of all three: the plan is that of state.query, and there is no such property.
//
// Returns false, and leaves `plan` as it is, if the data nodes would not format the rows.
bool add_line_formatting(QueryPlan& plan, const CopyToStateData& state);
// As above, but the plan emits the columns of an EncodeOperator. Also returns false if it is
// sorted.
bool add_part_encoding(QueryPlan& plan, const CopyToStateData& state,
                       const std::optional<OutputColumns>& columns, const FileEncoding& encoding);
// Assigns the plan to the leaders. Its root becomes a gather above `operation`, on all data nodes.
void add_line_export(QueryPlan& plan, const CopyToStateData& state,
                     const std::optional<OutputColumns>& columns, ExportOperator operation);

}  // namespace mpp
