#include "engine/replication/replica_copy.h"

#include <algorithm>
#include <thread>

#include "engine/replication/replica_manifest.h"
#include "engine/replication/segment_repair.h"

namespace mpp {
namespace {

// At full speed, a copy takes the processor or the link of its source from the queries. A move
// therefore pauses after each segment, for this multiple of its transfer time. A repair does not.
constexpr int kMovePauseFactor = 6;
constexpr auto kMaxMovePause = std::chrono::seconds(3);

// Returns whether no other shard has more replicas.
bool has_all_replicas(const ShardMap& map, ShardId shard_id) {
  const Shard* shard = map.find_shard(shard_id);
  return shard != nullptr && std::ranges::none_of(map.shards, [&](const Shard& other) {
           return other.replicas.size() > shard->replicas.size();
         });
}

}  // namespace

std::set<std::string> list_damaged_file_names(const SegmentFiles& files) {
  std::set<std::string> file_names;
  for (const auto& damaged : files.list_damaged_files()) file_names.insert(damaged.file_name);
  return file_names;
}

CopyRound::CopyRound(ReplicationEnvironment& environment, StagingArea& staging,
                     const Requester& requester, const CopyReplica& request)
    : environment_(environment), staging_(staging), requester_(requester), request_(request) {
  std::vector<std::shared_ptr<const StoredSegment>> segments;
  NodeStore::Lock lock = environment_.store.acquire_lock();
  if (const auto old = find_old_replica())
    segments = environment_.store.list_segments(old->replica);
  lock.unlock();
  const std::set<std::string> damaged_names = list_damaged_file_names(environment_.files);
  for (const auto& stored : segments) {
    if (!damaged_names.contains(stored->metadata.file_name))
      old_segments_[get_content_key(*stored)] = stored;
  }
}

std::optional<ReplicaRecord> CopyRound::find_old_replica() const {
  for (const ReplicaRecord& record : environment_.store.list_replicas()) {
    if (record.replica.shard_id == request_.replica.shard_id) return record;
  }
  return std::nullopt;
}

// The old replica has missed DROP TABLE, so the next attempt would lack the space that it has
// freed.
void CopyRound::erase_dropped_tables(const ReplicaManifest& manifest) {
  std::set<StorageId> storage_ids;
  for (const TableManifest& table : manifest.tables)
    storage_ids.insert(table.record.table_id.storage_id);
  const NodeStore::Lock lock = environment_.store.acquire_lock();
  environment_.replies.check_is_current(requester_);
  const std::optional<ReplicaRecord> old = find_old_replica();
  if (!old || old->replica >= request_.replica) return;
  for (auto& [table_id, table] : environment_.store.get_tables(old->replica)) {
    if (!storage_ids.contains(table_id.storage_id)) table.remove_committed_segments();
  }
}

bool CopyRound::is_reusable(const StoredSegment& stored, const SegmentReference& reference) const {
  if (!have_same_row_range(stored.metadata, reference.metadata)) return false;
  return !request_.verifies_local_files || is_file_intact(environment_.files, stored);
}

std::shared_ptr<const StoredSegment> CopyRound::obtain_segment(const SegmentReference& reference) {
  environment_.replies.check_is_current(requester_);
  if (auto old = old_segments_[reference.content_key].lock(); old && is_reusable(*old, reference))
    return old;
  if (reference.bytes.empty() && !reference.metadata.file_name.empty()) {
    if (auto salvaged = environment_.builder.try_import_salvaged_file(reference.metadata))
      return salvaged;
  }
  const auto start_time = std::chrono::steady_clock::now();
  auto stored = environment_.fetch_segment(request_.source.node_index, reference);
  if (stored) byte_count_ += stored->metadata.byte_count;
  if (!request_.is_last_round && byte_count_ > kMaxUnpacedByteCount &&
      has_all_replicas(*environment_.announced_map.load(), request_.replica.shard_id)) {
    std::this_thread::sleep_for(std::min<std::chrono::steady_clock::duration>(
        kMovePauseFactor * (std::chrono::steady_clock::now() - start_time), kMaxMovePause));
  }
  return stored;
}

SegmentPart CopyRound::obtain_or_rebuild_segment(const SegmentReference& reference,
                                                 StorageId storage_id) {
  try {
    return {obtain_segment(reference), make_position_range(reference.metadata.row_count)};
  } catch (const DamagedSourceError& error) {
    SegmentPart part =
        repair_segment(environment_, request_.repair_sources, storage_id, reference, error.row_ids);
    if (!part.stored) {
      ErrorInfo info = error.get_info();
      info.message +=
          fmt::format("; no replica has its rows, which belong to the table with the storage id {}",
                      storage_id);
      throw Error(std::move(info));
    }
    byte_count_ += part.stored->metadata.byte_count;
    return part;
  }
}

bool CopyRound::import_segment(const SegmentReference& reference, StorageId storage_id,
                               SegmentImage& segment) {
  if (!reference.bytes.empty()) {
    segment.stored = obtain_segment(reference);
    return true;
  }
  const auto entry = staging_.get_or_make_entry(request_.replica, reference.content_key, [&] {
    const SegmentPart part = obtain_or_rebuild_segment(reference, storage_id);
    return part.stored ? std::make_shared<const SegmentParts>(1, part) : nullptr;
  });
  if (!entry) return false;
  // Equal bytes in two tables may come with different designs.
  const SegmentPart& part = entry->front();
  auto stored = std::make_shared<StoredSegment>(part.stored->metadata, part.stored->segment,
                                                part.stored->record_bytes);
  stored->metadata.design = reference.metadata.design;
  segment.stored = std::move(stored);
  // Only the last round's manifest tells which rows are dead.
  const uint32_t row_count = reference.metadata.row_count;
  if (!request_.is_last_round || segment.stored->metadata.row_count == row_count) return true;
  if ((part.positions | segment.versions.get_dead_positions()).cardinality() < row_count) {
    throw_error(sqlstate::kDataCorrupted,
                "segment file \"{}\" of the source is damaged, and no other replica has all its "
                "rows, which belong to the table with the storage id {}",
                reference.metadata.file_name, storage_id);
  }
  segment.versions = select_versions(segment.versions, row_count, part.positions);
  return true;
}

std::optional<ReplicaImage> CopyRound::import_manifest(const ReplicaManifest& manifest) {
  try {
    return decode_manifest(manifest, std::bind_front(&CopyRound::import_segment, this));
  } catch (const Error& error) {
    if (error.get_info().sqlstate == sqlstate::kDiskFull) erase_dropped_tables(manifest);
    throw;
  }
}

}  // namespace mpp
