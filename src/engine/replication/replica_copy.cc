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

// Segments of two tables never stand for each other, even if their content keys are equal.
std::string make_segment_key(StorageId storage_id, std::string_view content_key) {
  return fmt::format("{}:{}", storage_id, content_key);
}

std::string make_segment_key(StorageId storage_id, const SegmentReference& reference) {
  return make_segment_key(storage_id, get_reference_key(reference));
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
  std::vector<std::pair<StorageId, std::shared_ptr<const StoredSegment>>> segments;
  NodeStore::Lock lock = environment_.store.acquire_lock();
  if (const auto old = find_old_replica()) {
    for (const auto& [table_id, table] : environment_.store.get_tables(old->replica)) {
      for (const auto& [segment_id, segment] : table.get_segments())
        segments.emplace_back(table_id.storage_id, segment.stored);
    }
  }
  lock.unlock();
  const std::set<std::string> damaged_names = list_damaged_file_names(environment_.files);
  for (const auto& [storage_id, stored] : segments) {
    const bool is_damaged = damaged_names.contains(stored->metadata.file_name);
    const std::string key = make_segment_key(storage_id, get_content_key(*stored));
    (is_damaged ? damaged_old_segments_ : old_segments_)[key] = stored;
  }
}

std::optional<ReplicaRecord> CopyRound::find_old_replica() const {
  for (const ReplicaRecord& record : environment_.store.list_replicas()) {
    if (record.replica.shard_id == request_.replica.shard_id) return record;
  }
  return std::nullopt;
}

// The old replica has missed DROP TABLE, so the next attempt would lack the space that it has
// freed. Precondition: `manifest` is that of a last round. An earlier one omits a table whose first
// commit the source has not settled, and the old replica may be needed for a recovery.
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
  if (!have_same_row_range(stored.metadata, reference.metadata) ||
      !may_have_equal_checksums(stored.metadata.file_name, reference.metadata.file_name))
    return false;
  return !request_.verifies_local_files || is_file_intact(environment_.files, stored);
}

std::shared_ptr<const StoredSegment> CopyRound::obtain_segment(const SegmentReference& reference,
                                                               StorageId storage_id) {
  environment_.replies.check_is_current(requester_);
  if (const auto entry = old_segments_.find(make_segment_key(storage_id, reference));
      entry != old_segments_.end()) {
    if (auto old = entry->second.lock(); old && is_reusable(*old, reference)) return old;
  }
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

void CopyRound::stage_intact_segments(const ReplicaManifest& manifest) {
  std::vector<std::pair<StorageId, const SegmentReference*>> references;
  for (const TableManifest& table : manifest.tables) {
    for (const SegmentManifest& each : table.segments) {
      if (each.segment.bytes.empty())
        references.emplace_back(table.record.table_id.storage_id, &each.segment);
    }
  }
  environment_.transfer_runner.run_loop(references.size(), [&](size_t index) {
    const StorageId storage_id = references[index].first;
    const SegmentReference& reference = *references[index].second;
    staging_.get_or_make_entry(
        request_.replica, make_segment_key(storage_id, reference), [&]() -> StagingArea::Entry {
          try {
            const SegmentPart part{obtain_segment(reference, storage_id),
                                   make_position_range(reference.metadata.row_count)};
            return part.stored ? std::make_shared<SegmentParts>(1, part) : nullptr;
          } catch (const DamagedSourceError&) {
            return nullptr;
          }
        });
  });
}

// The node's own file is preferred, because it may only be unreadable for a while.
std::shared_ptr<const StoredSegment> CopyRound::keep_damaged_file(
    const SegmentReference& reference, StorageId storage_id, const ReadSegmentBytesReply& reply) {
  const std::string key = make_segment_key(storage_id, reference);
  auto stored = damaged_old_segments_[key].lock();
  if (!stored) stored = old_segments_[key].lock();
  if (!stored || !have_same_row_range(stored->metadata, reference.metadata))
    stored = environment_.builder.import_damaged_file(reference.metadata, reply.bytes.value_or(""),
                                                      reply.row_ids);
  environment_.files.mark_unrepaired(stored->metadata.file_name);
  NodeStore::Lock lock = environment_.store.acquire_lock();
  const std::optional<ReplicaRecord> old = find_old_replica();
  lock.unlock();
  if (old) salvage_overlapping_segments(environment_, {old->replica, storage_id}, stored->metadata);
  return stored;
}

StagingArea::Entry CopyRound::obtain_or_rebuild_segment(const SegmentReference& reference,
                                                        StorageId storage_id) {
  const PositionSet all_positions = make_position_range(reference.metadata.row_count);
  auto parts = std::make_shared<SegmentParts>();
  try {
    parts->push_back({obtain_segment(reference, storage_id), all_positions});
    return parts->front().stored ? parts : nullptr;
  } catch (const DamagedSourceError& error) {
    const auto [part, source_error] = repair_segment(environment_, request_.repair_sources,
                                                     storage_id, reference, error.reply.row_ids);
    parts->push_back(part);
    if (part.stored) byte_count_ += part.stored->metadata.byte_count;
    if (part.positions.cardinality() == reference.metadata.row_count) return parts;
    if (request_.keeps_damaged_files && error.reply.is_damaged && !source_error) {
      parts->push_back({keep_damaged_file(reference, storage_id, error.reply), all_positions});
    } else if (!part.stored) {
      ErrorInfo info = error.get_info();
      info.message +=
          fmt::format("; no replica has its rows, which belong to the table with the storage id {}",
                      storage_id);
      if (source_error) info.message += "; one could not be read: " + source_error->message;
      throw Error(std::move(info));
    }
    return parts;
  }
}

StagingArea::Entry CopyRound::stage_segment(const SegmentReference& reference,
                                            StorageId storage_id) {
  const std::string key = make_segment_key(storage_id, reference);
  // A later copy takes over the staged segments, but may have more sources for an incomplete one.
  const std::string incomplete_key = fmt::format("{}/{}", key, request_.replica.replica_id);
  StagingArea::Entry complete;
  const auto incomplete = staging_.get_or_make_entry(request_.replica, incomplete_key, [&] {
    StagingArea::Entry entry;
    complete = staging_.get_or_make_entry(request_.replica, key, [&] {
      entry = obtain_or_rebuild_segment(reference, storage_id);
      return entry && entry->front().positions.cardinality() == reference.metadata.row_count
                 ? entry
                 : nullptr;
    });
    return complete ? nullptr : entry;
  });
  return complete ? complete : incomplete;
}

bool CopyRound::import_segment(const SegmentReference& reference, StorageId storage_id,
                               SegmentImage& segment) {
  if (!reference.bytes.empty()) {
    segment.stored = obtain_segment(reference, storage_id);
    return true;
  }
  const StagingArea::Entry entry = stage_segment(reference, storage_id);
  if (!entry) return false;
  // Only the last round's manifest tells which rows are dead.
  if (!request_.is_last_round) return true;
  const uint32_t row_count = reference.metadata.row_count;
  const auto part = std::ranges::find_if(*entry, [&](const SegmentPart& candidate) {
    return candidate.stored &&
           (candidate.positions | segment.versions.get_dead_positions()).cardinality() == row_count;
  });
  if (part == entry->end()) {
    throw_error(sqlstate::kDataCorrupted,
                "segment file \"{}\" of the source is damaged, and no other replica has all its "
                "rows, which belong to the table with the storage id {}",
                reference.metadata.file_name, storage_id);
  }
  // The design is not part of the bytes, and may differ in the old replica.
  auto stored = std::make_shared<StoredSegment>(part->stored->metadata, part->stored->segment,
                                                part->stored->record_bytes);
  stored->metadata.design = reference.metadata.design;
  if (stored->metadata.row_count != row_count)
    segment.versions = select_versions(segment.versions, row_count, part->positions);
  segment.stored = std::move(stored);
  return true;
}

std::optional<ReplicaImage> CopyRound::import_manifest(const ReplicaManifest& manifest) {
  try {
    if (!request_.is_last_round) stage_intact_segments(manifest);
    return decode_manifest(manifest, std::bind_front(&CopyRound::import_segment, this));
  } catch (const Error& error) {
    if (error.get_info().sqlstate != sqlstate::kDiskFull) throw;
    // The staged files would keep the disk full for the writes and for the copies that fit.
    staging_.discard_build(request_.replica);
    PeerClient& peers = environment_.peers;
    const GetReplicaManifest settled_request{
        {request_.replica.shard_id, request_.source.replica_id}, /*is_last_round=*/true};
    try {
      erase_dropped_tables(peers.await_reply<ReplicaManifest>(
          peers.send_request(request_.source.node_index, settled_request)));
    } catch (const Error&) {
      // The operator needs the first error, and the next attempt repeats this request.
    }
    throw;
  }
}

}  // namespace mpp
