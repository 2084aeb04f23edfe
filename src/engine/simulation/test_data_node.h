#pragma once

#include <list>

#include "engine/replication/segment_exporter.h"
#include "engine/replication/write_set_tracker.h"
#include "engine/simulation/test_network.h"
#include "engine/store/test_support.h"
#include "storage/table/compaction.h"

namespace mpp {

// What a crash of a data node destroys.
struct NodeProcess : SingleThreadedStore {
  using SingleThreadedStore::SingleThreadedStore;

  struct Commit {
    WriteSetTracker tracker;
    // Set while the vote waits for write sets.
    std::function<void(std::vector<ReplicaFailure>)> vote;
  };

  // All segments are small enough to travel in their references.
  std::shared_ptr<const StoredSegment> import_segment(const SegmentReference& reference) const {
    return builder.import_segment(reference.metadata, std::string(reference.bytes));
  }

  // Of the coordinator connection that has activated the node, or 0.
  uint32_t connection_id = 0;
  SegmentExporter exporter{{}};
  std::map<Gxid, Commit> commits;
  std::vector<Action> replies_after_flush;
  std::list<std::pair<MergePlan, std::vector<MergedSegment>>> merges;
};

// The production NodeStore of one data node, with two disks in memory.
struct SimulatedNode {
  NodeStore& get_store() const { return process->store; }

  void flush() {
    disk.apply_changes(get_store().take_changes());
    disk.flush();
    for (const Action& reply : std::exchange(process->replies_after_flush, {})) reply();
  }

  void start_merge(TableId table_id, const MergePolicy& policy) const {
    if (auto plan = plan_merge(*get_store().find_table(table_id), policy)) {
      process->merges.emplace_back(*plan, execute_merge(*plan, process->builder));
    }
  }

  // Returns false if no merge is running.
  bool install_merge() const {
    if (process->merges.empty()) return false;
    finish_merge(get_store(), process->merges.front().first, process->merges.front().second);
    process->merges.pop_front();
    return true;
  }

  LossyDurableStore disk;
  // Empty, or an earlier or later state of `disk`.
  LossyDurableStore spare_disk;
  std::unique_ptr<NodeProcess> process;
};

}  // namespace mpp
