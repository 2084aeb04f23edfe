#include "coordinator/cluster/shared/query_costs.h"

#include <new>

#include "coordinator/cluster/shared/shared_state.h"
#include "planner/cost_history.h"
#include "postgres/server.h"

extern "C" {
#include "utils/guc.h"
}

namespace mpp {
namespace {

struct Measurement {
  uint64_t sequence = 0;
  uint64_t shape = 0;
  // Of the nodes and of the CostMeasurement.
  size_t pending_report_count = 0;
  std::chrono::nanoseconds time{};
  bool is_complete = false;
};

CostHistory* cost_history;
bool enable_measured_costs = true;
// The session's latest queries, indexed by their sequence modulo the size.
std::array<Measurement, 256> measurements;

void add_report(uint64_t sequence, std::chrono::nanoseconds time, bool is_complete) {
  Measurement& measurement = measurements[sequence % measurements.size()];
  if (measurement.sequence != sequence) return;
  measurement.time += time;
  measurement.is_complete |= is_complete;
  if (--measurement.pending_report_count == 0)
    cost_history->record_time(measurement.shape, measurement.time, !measurement.is_complete);
}

}  // namespace

std::optional<std::chrono::nanoseconds> find_measured_time(uint64_t shape) {
  return enable_measured_costs ? cost_history->find_time(shape) : std::nullopt;
}

CostMeasurement::CostMeasurement(QueryId query_id, uint64_t shape, size_t node_count)
    : sequence_(query_id.sequence) {
  measurements[sequence_ % measurements.size()] = {sequence_, shape, node_count + 1};
}

CostMeasurement::~CostMeasurement() { add_report(sequence_, {}, is_complete_); }

void add_measured_usage(QueryId query_id, const QueryUsage& usage) {
  add_report(query_id.sequence, std::chrono::nanoseconds(usage.cpu_nanoseconds), false);
}

void initialize_query_costs() {
  DefineCustomBoolVariable(
      "mpp.enable_measured_costs", "Schedules a query by the measured cost of similar ones.",
      "When off, admission and the data nodes use only the optimizer's estimates.",
      &enable_measured_costs, true, PGC_SUSET, 0, nullptr, nullptr, nullptr);
  add_shared_memory(
      "mpp query costs", [] { return sizeof(CostHistory); },
      [](void* memory) { cost_history = new (memory) CostHistory; });
}

}  // namespace mpp
