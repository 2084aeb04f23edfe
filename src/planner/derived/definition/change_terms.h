#pragma once

// Builds unoptimized plans whose rows have the columns of a view's storage table.

#include <absl/functional/function_ref.h>

#include <map>

#include "planner/derived/definition/view_definition.h"

namespace mpp {

namespace sqlstate {
// A row with a min or max argument was deleted, so a stored extreme may be obsolete.
inline constexpr std::string_view kStoredExtremeDeleted = "54M11";
// A source that the plan assumed to be unchanged has changed.
inline constexpr std::string_view kViewSourceChanged = "54M12";
}  // namespace sqlstate

struct SignedRows {
  PlanNode node;
  std::vector<ColumnId> columns;
};

enum class SourceVersions : uint8_t {
  kBase,
  kTarget,   // The snapshot of the reader, or the next base.
  kChanges,  // From the base to the target.
};

// Returns a new scan with the source's columns, followed for kChanges by kChangeSignColumn.
using SourceScanner = absl::FunctionRef<SignedRows(const ViewSource&, SourceVersions)>;

// Returns one row for each row of the view's join in the target snapshot.
SignedRows make_target_rows(QueryPlan& plan, const ViewDefinition& view, SourceScanner scan_source);

// How one source's changes are read.
enum class ChangeHandling : uint8_t {
  kJoined,
  kNetted,   // Joined after the changes that cancel in the view's columns have been removed.
  kRefused,  // A change that does not cancel raises kViewSourceChanged.
  kOmitted,  // The caller has proved that there is no change.
};

using ChangeFilters = std::map<size_t, std::vector<Expression>>;

// Returns terms whose ungrouped rows add up to the view in the target minus the view in the base.
// `handlings` has one entry per source. The result is empty if all are kOmitted. A term can raise
// kStoredExtremeDeleted. The terms of the other sources read a kJoined one in the target.
// `change_filters` has, by source index, conditions on its columns that all its net changes meet.
std::vector<SignedRows> make_change_terms(QueryPlan& plan, const ViewDefinition& view,
                                          std::span<const ChangeHandling> handlings,
                                          SourceScanner scan_source,
                                          const ChangeFilters& change_filters = {});

// Adds up the signs of the identical rows of a kChanges scan, and drops those that cancel.
SignedRows net_changes(QueryPlan& plan, SignedRows changes);

// UNION ALL. Precondition: `terms` is not empty.
SignedRows append_signed_rows(QueryPlan& plan, std::vector<SignedRows> terms);

// Returns one row per group, unless its counts and sums are all 0 and its extremes all NULL.
SignedRows merge_signed_rows(QueryPlan& plan, const ViewDefinition& view, SignedRows rows);

}  // namespace mpp
