#pragma once

#include <map>
#include <optional>

#include "common/mutex.h"
#include "execution/containers/batch_buffer.h"
#include "execution/load/table_sink.h"
#include "execution/load/write_report.h"

namespace mpp {

// The partitions for which a WriteOperator has had rows on this node. The plan describes none of
// them, so that the session locks only those that are written. Thread-safe.
class PartitionDirectory {
 public:
  struct Partition {
    WriteOperator write;
    RowCounters row_counts;
  };

  PartitionDirectory(const WriteContext& context, const PlanNode& node);

  // Returns one task's sink, which passes each row to a sink for its partition.
  std::unique_ptr<PipelineWriter> create_sink();
  // Precondition: all sinks have finished.
  [[nodiscard]] std::vector<RelationRowCounts> list_row_counts() const;

  // Returns null, and queues a request to the session, until the session has described the
  // partition.
  Partition* find_partition(uint32_t relation_oid);
  // Sends the queued requests, and receives the descriptions that have arrived.
  void exchange_messages();

  // A split sends a request for each partition and shard. With many partitions, the tasks
  // therefore collect their rows together, and only a few splits are in progress at a time.
  [[nodiscard]] bool has_many_partitions() const;
  // Adds `rows` to those that the tasks have collected. Returns them all if they are due for a
  // split, for which the caller must call end_split(). Otherwise returns none.
  BatchBuffer share_rows(BatchBuffer rows, bool is_last);
  void end_split();
  // Returns whether the tasks must wait for the end of a split.
  [[nodiscard]] bool is_full() const;

 private:
  const WriteContext& context_;
  const size_t column_index_;
  const std::unique_ptr<StreamReceiver> descriptions_;
  mutable Mutex mutex_;
  // An entry is null while it is requested.
  std::map<uint32_t, std::unique_ptr<Partition>> partitions_ ABSL_GUARDED_BY(mutex_);
  std::vector<uint32_t> queued_oids_ ABSL_GUARDED_BY(mutex_);
  BatchBuffer shared_rows_ ABSL_GUARDED_BY(mutex_);
  size_t split_count_ ABSL_GUARDED_BY(mutex_) = 0;
};

}  // namespace mpp
