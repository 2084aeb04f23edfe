#pragma once

#include "coordinator/analysis/postgres_tree.h"

extern "C" {
#include "nodes/pathnodes.h"
}

namespace mpp {

// PostgreSQL's planner omits a partition once DETACH PARTITION CONCURRENTLY has started. When it
// plans a running subplan again, it must keep those that the subplan has. C-style code.
class DetachingPartitions {
 public:
  // `query_fields` has the subplan's QueryScanFields.
  explicit DetachingPartitions(const List* query_fields) : query_fields_(query_fields) {}

  // Called when the planner has described the partitioned table `table_oid` in `relation`. Raises
  // 40001 if the plan cannot get the subplan's partitions.
  void visit_table(PlannerInfo* root, Oid table_oid, RelOptInfo* relation);
  // Returns whether the finished plan omits a partition of the subplan. The next one then has it.
  bool prepare_replanning();

 private:
  const List* query_fields_;
  bool is_partition_omitted_ = false;
  bool includes_detaching_partitions_ = false;
  // Replaces the planner's own directory.
  PartitionDirectory directory_ = nullptr;
};

}  // namespace mpp
