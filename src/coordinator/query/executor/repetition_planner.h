#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <optional>

#include "coordinator/query/executor/batch_source.h"
#include "coordinator/query/executor/initplan_parameters.h"
#include "coordinator/query/executor/scan_description.h"

namespace mpp {

// Plans the query of a scan for PostgreSQL's executor, which repeats it after an error of the
// engine that may be speculative. Methods throw Error or PostgresError.
class RepetitionPlanner {
 public:
  explicit RepetitionPlanner(ScanDescription& scan) : scan_(scan) {}

  // Precondition: the scan is no table scan.
  std::unique_ptr<BatchSource> start_repetition();
  // Returns whether the query has failed without its repetition filters, so that each rescan must
  // repeat it with them.
  [[nodiscard]] bool has_used_filters() const { return has_used_filters_; }
  // See EngineScan::save_postgres_plans().
  void save_plan();

 private:
  PlannedStmt* plan_in_postgres(const Query* query) const;
  // Plans the query with its repetition filters, for the current values of their parameters.
  PlannedStmt* plan_filtered_repetition();
  PlannedStmt* get_saved_plan();

  ScanDescription& scan_;
  InitplanParameters parameters_{scan_};
  absl::flat_hash_map<const Query*, PlannedStmt*> saved_plans_;
  // That of save_plan(). It is raised only if the plan is needed.
  std::optional<Error> planning_error_;
  bool has_used_filters_ = false;
};

}  // namespace mpp
