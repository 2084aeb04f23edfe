#include "engine/replication/unrecorded_split.h"

#include <algorithm>

#include "common/serialization.h"
#include "engine/replication/row_attribution.h"
#include "engine/replication/segment_repair.h"

namespace mpp {
namespace {

struct SiblingSegment {
  SegmentReference reference;
  // Set if the sibling is on this node.
  std::shared_ptr<const StoredSegment> stored;
};
using SiblingTables = std::map<StorageId, std::vector<SiblingSegment>>;

SiblingTables list_sibling_tables(const ReplicationEnvironment& environment,
                                  const SiblingReplica& sibling) {
  SiblingTables tables;
  if (sibling.node_index == environment.node_index) {
    NodeStore::Lock lock = environment.store.acquire_lock();
    const ReplicaImage image = environment.store.export_replica(sibling.replica);
    lock.unlock();
    for (const TableImage& table : image.tables) {
      for (const SegmentImage& segment : table.segments) {
        tables[table.record.table_id.storage_id].push_back(
            {{segment.stored->metadata}, segment.stored});
      }
    }
    return tables;
  }
  auto manifest = environment.peers.await_reply<ReplicaManifest>(
      environment.peers.send_request(sibling.node_index, GetReplicaManifest{sibling.replica}));
  for (TableManifest& table : manifest.tables) {
    for (SegmentManifest& segment : table.segments)
      tables[table.record.table_id.storage_id].push_back({std::move(segment.segment)});
  }
  return tables;
}

// Returns false if the sibling has removed the segment since it was listed. A damaged file
// contributes only its row ids, so that it does not prevent the recovery.
bool try_add_segment(const ReplicationEnvironment& environment, const SiblingReplica& sibling,
                     const SiblingSegment& segment, RowAttribution& attribution) {
  std::shared_ptr<const StoredSegment> stored = segment.stored;
  std::vector<RowId> damaged_row_ids;
  if (!stored) {
    try {
      stored = environment.fetch_segment(sibling.node_index, segment.reference);
      if (!stored) return false;
    } catch (const DamagedSourceError& error) {
      if (!error.reply.is_damaged) throw;
      damaged_row_ids = error.reply.row_ids;
    }
  } else if (!stored->metadata.file_name.empty() && !is_file_intact(environment.files, *stored)) {
    damaged_row_ids = salvage_row_ids(environment.files, *std::exchange(stored, nullptr));
  }
  if (stored) {
    attribution.add_sibling_rows(*stored, sibling.has_same_history);
  } else if (sibling.has_same_history) {
    attribution.add_sibling_row_ids(std::move(damaged_row_ids));
  }
  return true;
}

// The rows of a segment that a merge has removed are in the segments of the next list.
void add_sibling_table(const ReplicationEnvironment& environment, const SiblingReplica& sibling,
                       StorageId storage_id, std::vector<SiblingSegment> segments,
                       RowAttribution& attribution, absl::FunctionRef<void()> before_read) {
  std::set<std::string> added_keys;
  for (;;) {
    bool is_complete = true;
    for (const SiblingSegment& segment : segments) {
      const std::string& key = segment.reference.content_key;
      if (!key.empty() && added_keys.contains(key)) continue;
      before_read();
      if (try_add_segment(environment, sibling, segment, attribution)) {
        added_keys.insert(key);
      } else {
        is_complete = false;
      }
    }
    if (is_complete) return;
    segments = std::move(list_sibling_tables(environment, sibling)[storage_id]);
  }
}

SegmentPart build_part(const SegmentBuilder& builder, StorageId storage_id,
                       const StoredSegment& source, const PositionSet& positions) {
  if (positions.isEmpty()) return {};
  const std::vector<uint32_t> position_list(positions.begin(), positions.end());
  SegmentDesign design = source.metadata.design;
  design.distribution_columns.clear();
  return {builder.build_segment(storage_id, read_stored_rows(source, position_list), design),
          positions};
}

}  // namespace

std::vector<TableImage> extract_attributed_tables(const ReplicationEnvironment& environment,
                                                  const RecoverReplica& request,
                                                  ReplicaImage& source, SegmentPartCache cache,
                                                  absl::FunctionRef<void()> before_read) {
  if (request.possible_splits.empty()) return {};
  std::vector<SiblingTables> sibling_tables;
  sibling_tables.reserve(request.siblings.size());
  for (const SiblingReplica& sibling : request.siblings)
    sibling_tables.push_back(list_sibling_tables(environment, sibling));
  // The cache outlives an abandoned attempt, after which a sibling may have been recovered.
  const std::string key_prefix =
      hash_to_content_key(serialize(request.siblings) + serialize(request.ambiguous_storage_ids));

  std::vector<TableImage> results;
  std::erase_if(source.tables, [&](const TableImage& table) {
    const StorageId storage_id = table.record.table_id.storage_id;
    RowAttribution attribution(table, request);
    for (SiblingTables& tables : sibling_tables) {
      for (const SiblingSegment& segment : tables[storage_id])
        attribution.add_sibling_design(segment.reference.metadata.design);
    }
    if (!attribution.is_round_robin()) return false;
    std::vector<PositionSet> selected_rows;
    const auto select_rows = [&](size_t segment_index) -> const PositionSet& {
      if (selected_rows.empty()) {
        for (size_t index = 0; index < sibling_tables.size(); ++index) {
          add_sibling_table(environment, request.siblings[index], storage_id,
                            sibling_tables[index][storage_id], attribution, before_read);
        }
        selected_rows = attribution.select_rows();
      }
      return selected_rows[segment_index];
    };
    TableImage& result = results.emplace_back(table.record);
    for (size_t index = 0; index < table.segments.size(); ++index) {
      const auto& [stored, versions] = table.segments[index];
      const SharedSegmentParts parts =
          cache(fmt::format("{}:{}:{}", key_prefix, storage_id, get_content_key(*stored)), [&] {
            return std::make_shared<const SegmentParts>(
                1, build_part(environment.builder, storage_id, *stored, select_rows(index)));
          });
      if (const SegmentPart& part = parts->front(); part.stored) {
        result.segments.push_back(
            {part.stored, select_versions(mark_deletions_as_moves(versions),
                                          stored->metadata.row_count, part.positions)});
      }
    }
    return true;
  });
  return results;
}

}  // namespace mpp
