#pragma once

// PostgreSQL evaluates the select list of a cursor when a row is fetched, with the settings of that
// moment, whereas the engine computes rows in advance. This rewrite makes the engine return the
// operands of the result columns that may read a setting.

#include <optional>

#include "coordinator/query/streamed_expressions.h"

namespace mpp {

struct DeferredColumns {
  // Has the columns of the original query, followed by the operands. The positions of its range
  // table entries and CTEs are unchanged.
  Query* operand_query;
  // One expression for each column of the original query. Its Vars are columns of `operand_query`.
  List* expressions;
  DeferredTargets targets;
};

// Returns nothing if no column of `query` is deferred. `source_numbers` has the node numbers of its
// PostgreSQL sources. Throws PostgresError.
std::optional<DeferredColumns> defer_stable_columns(Query* query, const List* source_numbers);

}  // namespace mpp
