#include "coordinator/derived/maintenance/view_placement.h"

#include "coordinator/catalog/table_size.h"
#include "coordinator/cluster/shared/current_shard_map.h"
#include "coordinator/derived_catalog/state_rows.h"
#include "coordinator/derived_catalog/storage_table.h"
#include "engine/change_log/log_protocol.h"
#include "postgres/postgres_objects.h"

extern "C" {
#include "utils/guc.h"
}

namespace mpp {
namespace {

// A view near the limit does not move at each advance.
constexpr int64_t kToleratedGrowthFactor = 2;

int replication_row_count = 10'000'000;

bool has_declared_distribution(Oid view_oid) {
  const char* label = find_view_label(view_oid);
  return label != nullptr && std::strstr(label, " distributed_by=") != nullptr;
}

}  // namespace

int64_t get_max_replicated_row_count() { return kToleratedGrowthFactor * replication_row_count; }

bool should_replicate_view(const DerivedTable& view, uint64_t new_row_count) {
  if (replication_row_count == 0 || get_node_count() == 1 ||
      get_cluster_version() < kChangeLogVersion || has_declared_distribution(view.object_oid))
    return false;
  const uint64_t row_count =
      new_row_count + measure_table(OpenRelation(view.storage_oid).get()).row_count;
  return std::cmp_less_equal(row_count, is_replicated_table(view.storage_oid)
                                            ? get_max_replicated_row_count()
                                            : replication_row_count);
}

void define_placement_setting() {
  DefineCustomIntVariable("mpp.view_replication_rows",
                          "Stored rows up to which an incremental view is replicated.",
                          "One data node can then answer a query from it. 0 replicates no view.",
                          &replication_row_count, replication_row_count, 0, INT_MAX, PGC_SIGHUP, 0,
                          nullptr, nullptr, nullptr);
}

}  // namespace mpp
