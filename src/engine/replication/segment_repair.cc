#include "engine/replication/segment_repair.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <numeric>

#include "common/vector_builder.h"
#include "engine/store/row_lookup.h"
#include "storage/files/row_id_file.h"

namespace mpp {
namespace {

// Returns the rows of the segment that have one of `row_ids`. Throws Error.
NumberedRows read_matching_rows(const StoredSegment& stored, const RowIdSet& row_ids) {
  const std::vector<uint32_t> positions = row_ids.find_by_row_id(stored);
  return positions.empty() ? NumberedRows() : read_stored_rows(stored, positions);
}

// Collects rows by their ids from any segments.
class RowCollector {
 public:
  RowCollector(std::span<const RowId> row_ids, const SegmentMetadata& metadata)
      : row_ids_(row_ids), row_id_set_({row_ids.begin(), row_ids.end()}), metadata_(metadata) {}

  // Returns whether a segment may have a row that is still missing.
  [[nodiscard]] bool may_need(const SegmentMetadata& candidate) const {
    return candidate.column_set_hash == metadata_.column_set_hash &&
           row_id_set_.overlaps(candidate) && std::ranges::any_of(row_ids_, [&](RowId row_id) {
             return row_id >= candidate.min_row_id && row_id <= candidate.max_row_id &&
                    !input_rows_.contains(row_id);
           });
  }

  void add_segment(const StoredSegment& stored) {
    NumberedRows rows = read_matching_rows(stored, row_id_set_);
    if (rows.batch.row_count == 0) return;
    const RowId* found_ids = rows.find_column(kRowIdColumn)->get_values<RowId>();
    for (uint32_t row = 0; row < rows.batch.row_count; ++row)
      input_rows_[found_ids[row]] = input_row_count_++;
    inputs_.push_back(std::move(rows));
  }

  [[nodiscard]] SegmentPart build_part(const SegmentBuilder& builder, StorageId storage_id) const {
    SegmentPart part;
    std::vector<uint32_t> order;
    for (uint32_t position = 0; position < row_ids_.size(); ++position) {
      const auto input_row = input_rows_.find(row_ids_[position]);
      if (input_row == input_rows_.end()) continue;
      part.positions.add(position);
      order.push_back(input_row->second);
    }
    if (order.empty()) return part;
    NumberedRows rows{.batch = {.row_count = static_cast<uint32_t>(order.size())}};
    for (const ColumnNumber column_number : inputs_.front().column_numbers) {
      VectorBuilder values(inputs_.front().find_column(column_number)->type_id);
      for (const NumberedRows& input : inputs_)
        values.append_vector(*input.find_column(column_number));
      rows.add_column(column_number, flatten_vector(select_rows(values.finish(), order)));
    }
    part.stored = builder.build_segment(storage_id, rows, metadata_.design);
    return part;
  }

 private:
  const std::span<const RowId> row_ids_;
  const RowIdSet row_id_set_;
  const SegmentMetadata& metadata_;
  std::vector<NumberedRows> inputs_;
  // By row id, the index among the rows of all inputs.
  absl::flat_hash_map<RowId, uint32_t> input_rows_;
  uint32_t input_row_count_ = 0;
};

struct RemoteSegment {
  NodeIndex node_index;
  SegmentReference reference;
};

std::vector<SegmentImage> list_local_segments(NodeStore& store, TableId table_id) {
  const NodeStore::Lock lock = store.acquire_lock();
  const Table* table = store.has_replica(table_id.replica) ? store.find_table(table_id) : nullptr;
  std::optional<TableImage> image = table != nullptr ? table->export_image() : std::nullopt;
  return image ? std::move(image->segments) : std::vector<SegmentImage>();
}

// A source that fails is skipped, here and in the next function. See RepairResult::source_error.
std::vector<RemoteSegment> list_remote_segments(PeerClient& peers, RepairSource source,
                                                StorageId storage_id,
                                                std::optional<ErrorInfo>& source_error) {
  try {
    auto manifest = peers.await_reply<ReplicaManifest>(
        peers.send_request(source.node_index, GetReplicaManifest{source.replica}));
    std::vector<RemoteSegment> segments;
    for (TableManifest& table : manifest.tables) {
      if (table.record.table_id.storage_id != storage_id) continue;
      for (SegmentManifest& segment : table.segments)
        segments.push_back({source.node_index, std::move(segment.segment)});
    }
    return segments;
  } catch (const Error& error) {
    source_error = error.get_info();
    return {};
  }
}

std::shared_ptr<const StoredSegment> try_fetch_segment(const ReplicationEnvironment& environment,
                                                       const RemoteSegment& segment,
                                                       std::optional<ErrorInfo>& source_error) {
  try {
    return environment.fetch_segment(segment.node_index, segment.reference);
  } catch (const DamagedSourceError& error) {
    if (!error.reply.is_damaged) source_error = error.get_info();
    return nullptr;
  } catch (const Error& error) {
    source_error = error.get_info();
    return nullptr;
  }
}

}  // namespace

bool is_file_intact(const SegmentFiles& files, const StoredSegment& stored) {
  try {
    const std::string& file_name = stored.metadata.file_name;
    return !file_name.empty() && !files.read_verified_file(file_name).empty();
  } catch (const Error&) {
    return false;
  }
}

std::vector<RowId> salvage_row_ids(const SegmentFiles& files, const StoredSegment& stored) {
  if (stored.metadata.has_consecutive_row_ids) {
    std::vector<RowId> row_ids(stored.metadata.row_count);
    std::iota(row_ids.begin(), row_ids.end(), stored.metadata.min_row_id);
    return row_ids;
  }
  try {
    return files.load_row_ids(stored.metadata.file_name);
  } catch (const Error&) {
    // A segment file of an earlier release or of a backup has no row id file.
    try {
      return read_row_ids(*stored.segment);
    } catch (const Error&) {
      return {};
    }
  }
}

bool have_same_row_range(const SegmentMetadata& first, const SegmentMetadata& second) {
  return first.row_count == second.row_count && first.min_row_id == second.min_row_id &&
         first.max_row_id == second.max_row_id;
}

RepairResult repair_segment(const ReplicationEnvironment& environment,
                            std::span<const RepairSource> sources, StorageId storage_id,
                            const SegmentReference& damaged, std::span<const RowId> row_ids) {
  std::optional<ErrorInfo> source_error;
  std::vector<SegmentImage> local_segments;
  std::vector<RemoteSegment> remote_segments;
  for (const RepairSource& source : sources) {
    if (source.node_index == environment.node_index) {
      std::ranges::move(list_local_segments(environment.store, {source.replica, storage_id}),
                        std::back_inserter(local_segments));
    } else {
      std::ranges::move(list_remote_segments(environment.peers, source, storage_id, source_error),
                        std::back_inserter(remote_segments));
    }
  }
  for (const RemoteSegment& remote : remote_segments) {
    if (get_reference_key(remote.reference) != get_reference_key(damaged) ||
        !have_same_row_range(remote.reference.metadata, damaged.metadata)) {
      continue;
    }
    if (auto stored = try_fetch_segment(environment, remote, source_error))
      return {{std::move(stored), make_position_range(damaged.metadata.row_count)}};
  }
  RowCollector collector(row_ids, damaged.metadata);
  const auto collect_rows = [&](const StoredSegment& stored) {
    try {
      collector.add_segment(stored);
    } catch (const Error& error) {
      if (std::ranges::count(environment.files.list_damaged_files(), stored.metadata.file_name,
                             &DamagedFile::file_name) == 0)
        source_error = error.get_info();
    }
  };
  for (const SegmentImage& local : local_segments) {
    if (collector.may_need(local.stored->metadata)) collect_rows(*local.stored);
  }
  for (const RemoteSegment& remote : remote_segments) {
    if (!collector.may_need(remote.reference.metadata)) continue;
    if (const auto stored = try_fetch_segment(environment, remote, source_error))
      collect_rows(*stored);
  }
  return {collector.build_part(environment.builder, storage_id), source_error};
}

void salvage_overlapping_segments(const ReplicationEnvironment& environment, TableId table_id,
                                  const SegmentMetadata& damaged) {
  std::vector<std::shared_ptr<const StoredSegment>> segments;
  NodeStore::Lock lock = environment.store.acquire_lock();
  if (const Table* table = environment.store.find_table(table_id)) {
    for (const auto& [segment_id, segment] : table->get_segments()) {
      const SegmentMetadata& metadata = segment.stored->metadata;
      if (metadata.min_row_id <= damaged.max_row_id && damaged.min_row_id <= metadata.max_row_id &&
          metadata.file_name != damaged.file_name)
        segments.push_back(segment.stored);
    }
  }
  lock.unlock();
  SalvagedFiles& salvaged_files = environment.files.get_salvaged_files();
  for (const auto& stored : segments) {
    if (stored->metadata.file_name.empty()) {
      environment.files.check_free_space(stored->record_bytes.size());
      salvaged_files.write_file(
          fmt::format("{}{}", get_content_key(*stored), kSegmentFileExtension),
          stored->record_bytes);
    } else {
      salvaged_files.link_file(stored->metadata.file_name);
    }
  }
}

}  // namespace mpp
