#pragma once

#include <map>
#include <optional>

#include "common/mutex.h"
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

 private:
  const WriteContext& context_;
  const size_t column_index_;
  const std::unique_ptr<StreamReceiver> descriptions_;
  mutable Mutex mutex_;
  // An entry is null while it is requested.
  std::map<uint32_t, std::unique_ptr<Partition>> partitions_ ABSL_GUARDED_BY(mutex_);
  std::vector<uint32_t> queued_oids_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace mpp
