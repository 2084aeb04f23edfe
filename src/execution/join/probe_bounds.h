#pragma once

// Bounds filters: the range of a join's probe keys restricts its build side. This file finds the
// range within one process, and exchange/summary_exchange.h unites those of several.

#include <memory>
#include <optional>
#include <vector>

#include "execution/pipeline/pipeline.h"
#include "execution/scan/key_bounds.h"

namespace mpp {

// Storing and indexing a build row takes far longer than examining this many probe rows.
inline constexpr double kMaxProbeRowsPerBuildRow = 8;

// Returns the indexes of the keys for which build rows outside the probe keys' range have no
// effect.
std::vector<size_t> list_bounded_keys(const QueryContext& query, const JoinOperator& join);

// Returns the one leaf or exchange of the slice that yields all non-NULL values of `column_id`,
// with the column's id there.
std::optional<std::pair<const PlanNode*, ColumnId>> find_only_filter_target(const PlanNode& node,
                                                                            ColumnId column_id);

// A KeyBoundsFinder that includes the scan's difference, which must not be freed meanwhile.
class ProbeBoundsFinder {
 public:
  ProbeBoundsFinder(const SliceContext& slice, const PlanNode& scan_node, ColumnId column_id,
                    double max_row_count);

  // Returns kFinished once the bounds are complete, and kBlocked while it waits for the difference.
  ReadResult advance();
  [[nodiscard]] IntegerRange get_bounds() const { return bounds_.value(); }

 private:
  KeyBoundsFinder stored_finder_;
  SharedRows* const difference_;
  const size_t column_index_;
  // Set when `stored_finder_` has finished.
  std::optional<IntegerRange> bounds_;
};

// The bounds filter of a join whose keys come from two scans of its own slice.
struct LocalBoundsFilter {
  // Returns nullopt unless the build side is large and the probe side's scan has a filter.
  static std::optional<LocalBoundsFilter> create(const SliceContext& slice,
                                                 const PlanNode& join_node);

  ColumnId build_key = 0;
  std::unique_ptr<ProbeBoundsFinder> finder;
};

}  // namespace mpp
