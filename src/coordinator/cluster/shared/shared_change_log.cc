#include "coordinator/cluster/shared/shared_change_log.h"

#include <new>

#include "coordinator/cluster/shared/current_shard_map.h"
#include "coordinator/cluster/shared/shared_state.h"
#include "postgres/server.h"

extern "C" {
#include "utils/guc.h"
}

namespace mpp {
namespace {

constexpr int kMinLogSizeKilobytes = 64;

int log_size_kilobytes = 32 << 10;
bool enable_change_log = true;
int view_grouping_node_count = 16;
ChangeLog* change_log;

size_t get_ring_bytes() {
  return size_t{1024} * std::max(log_size_kilobytes, kMinLogSizeKilobytes);
}

}  // namespace

ChangeLog* find_change_log() {
  return get_cluster_version() >= kChangeLogVersion ? change_log : nullptr;
}

bool is_change_log_enabled() { return enable_change_log; }

uint32_t get_view_grouping_node_count() { return view_grouping_node_count; }

void initialize_change_log() {
  DefineCustomIntVariable("mpp.change_log_size",
                          "Shared memory for the recently changed rows of the tables that have "
                          "copies or incremental views.",
                          "0 disables the change log.", &log_size_kilobytes, log_size_kilobytes, 0,
                          MAX_KILOBYTES, PGC_POSTMASTER, GUC_UNIT_KB, nullptr, nullptr, nullptr);
  DefineCustomBoolVariable(
      "mpp.enable_change_log", "Lets queries read pending rows from the change log.",
      "When off, each data node scans its shards for them.", &enable_change_log, enable_change_log,
      PGC_USERSET, GUC_EXPLAIN, nullptr, nullptr, nullptr);
  DefineCustomIntVariable("mpp.view_grouping_node_count",
                          "Minimum number of data nodes for queries to share the join of a "
                          "replicated view's pending rows with a distributed table.",
                          "On fewer nodes, a further plan costs more than each query's own join.",
                          &view_grouping_node_count, view_grouping_node_count, 1, INT_MAX,
                          PGC_USERSET, GUC_EXPLAIN, nullptr, nullptr, nullptr);
  if (log_size_kilobytes == 0) return;
  add_shared_memory(
      "mpp change log", [] { return sizeof(ChangeLog) + get_ring_bytes(); },
      [](void* memory) {
        const std::span ring(static_cast<char*>(memory) + sizeof(ChangeLog), get_ring_bytes());
        change_log = new (memory) ChangeLog(ring, generate_random_id());
      });
}

}  // namespace mpp
