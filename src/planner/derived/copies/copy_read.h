#pragma once

#include "planner/derived/copy_candidate.h"
#include "planner/optimizer_input.h"
#include "planner/plan_cost.h"

namespace mpp {

// A way to answer a scan with a copy.
struct CopyRead {
  const CopyCandidate* copy = nullptr;
  // The copy only finds the identities of the rows, which are then read from the source.
  bool is_lookup = false;
};

// Returns the index of `column` among the columns of `copy`. `scan` reads its source.
std::optional<size_t> find_copy_column(const CopyCandidate& copy, const ScanOperator& scan,
                                       const ScanColumn& column);

// Returns the part of `scan` that a lookup evaluates on the copy: the filters on the copy's columns
// that can run on any row, and their columns.
ScanOperator make_lookup_scan(const CopyCandidate& copy, const ScanOperator& scan);

// Returns the key of `copy` as columns of the table of `scan`.
std::vector<ColumnNumber> list_key_columns(const CopyCandidate& copy, const ScanOperator& scan);

// These return nanoseconds of all nodes together. The first is the fixed cost of a difference.
double estimate_difference_cost(const OptimizerInput& input);
double estimate_copy_read_cost(const CopyRead& read, const ScanOperator& scan,
                               std::span<const JoinFilterEstimate> join_filters,
                               const QueryPlan& plan, const OptimizerInput& input);

}  // namespace mpp
