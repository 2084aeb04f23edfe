#pragma once

#include <memory>
#include <vector>

#include "execution/query_execution.h"
#include "postgres/server.h"
#include "storage/schema.h"

extern "C" {
#include "utils/rel.h"
#include "utils/snapshot.h"
}

namespace mpp {

// An optimized plan that is running on the cluster. All methods throw Error or PostgresError. The
// destructor cancels the rest of the query, and does not throw or wait.
class DistributedQuery {
 public:
  // Waits for admission and dispatches the plan. Without `has_arbitrary_rows`, each run of the plan
  // has the same rows.
  static std::unique_ptr<DistributedQuery> start(std::shared_ptr<const QueryPlan> plan,
                                                 Snapshot snapshot,
                                                 std::vector<ExternalSource> external_sources = {},
                                                 bool is_analyzed = false,
                                                 bool has_arbitrary_rows = true);
  // Reads `columns`, which may include kRowLocatorColumn, of about `sample_fraction` of the rows.
  static std::unique_ptr<DistributedQuery> start_table_scan(Relation relation, Snapshot snapshot,
                                                            std::vector<ColumnSchema> columns,
                                                            double sample_fraction = 1,
                                                            bool emits_distinct_samples = false,
                                                            VersionRange versions = {});
  virtual ~DistributedQuery() = default;

  // Returns false after the last row of a complete result.
  virtual bool fetch_batch(Batch& batch) = 0;
  // Does one step without waiting. After kFinished, the query's streams stay open.
  virtual FetchResult try_fetch_batch(Batch& batch) = 0;
  [[nodiscard]] virtual QueryId get_query_id() const = 0;
  // Stops the query and returns the statistics of the session and of all nodes.
  virtual std::vector<OperatorStatistics> collect_statistics() = 0;
};

}  // namespace mpp
