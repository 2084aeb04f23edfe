#pragma once

// The CostHistory of all sessions, and the measurements that a session adds to it. A shape is the
// result of hash_plan_shape().

#include <chrono>
#include <optional>

#include "engine/query_protocol.h"

namespace mpp {

// Returns the processor time that a query is expected to use on all data nodes together, unless its
// shape is unknown or mpp.enable_measured_costs is off.
std::optional<std::chrono::nanoseconds> find_measured_time(uint64_t shape);

// Records a query's time once this object is destroyed and all nodes have reported their usage,
// which may be during a later statement.
class CostMeasurement {
 public:
  // Precondition: `node_count` is positive.
  CostMeasurement(QueryId query_id, uint64_t shape, size_t node_count);
  CostMeasurement(const CostMeasurement&) = delete;
  CostMeasurement& operator=(const CostMeasurement&) = delete;
  ~CostMeasurement();

  // Notes that the query has returned all its rows. Otherwise its time is only a lower bound.
  void mark_complete() { is_complete_ = true; }

 private:
  const uint64_t sequence_;
  bool is_complete_ = false;
};

void add_measured_usage(QueryId query_id, const QueryUsage& usage);

// Called from _PG_init.
void initialize_query_costs();

}  // namespace mpp
