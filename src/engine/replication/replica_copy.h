#pragma once

#include "engine/replication/replication_environment.h"
#include "engine/replication/staging_area.h"

namespace mpp {

// One round of CopyReplica on the node that gets the new replica. It takes each segment from an
// earlier round, from the node's old replica of the shard, or from the source.
class CopyRound {
 public:
  CopyRound(ReplicationEnvironment& environment, StagingArea& staging, const Requester& requester,
            const CopyReplica& request);

  // Returns nullopt if the source has removed a segment of `manifest` meanwhile. Only the last
  // round's image has its segments. Throws Error.
  std::optional<ReplicaImage> import_manifest(const ReplicaManifest& manifest);
  // Returns the size of the segments that were fetched or rebuilt.
  [[nodiscard]] uint64_t get_byte_count() const { return byte_count_; }

 private:
  [[nodiscard]] std::optional<ReplicaRecord> find_old_replica() const
      MPP_REQUIRES(environment_.store);
  void erase_dropped_tables(const ReplicaManifest& manifest);
  [[nodiscard]] bool is_reusable(const StoredSegment& stored,
                                 const SegmentReference& reference) const;
  // Thread-safe.
  std::shared_ptr<const StoredSegment> obtain_segment(const SegmentReference& reference,
                                                      StorageId storage_id);
  // Stages the intact segments of `manifest` concurrently, and leaves the others to
  // stage_segment().
  void stage_intact_segments(const ReplicaManifest& manifest);
  // The first part has the rows that were found. If some were not, and the request allows it, a
  // second part has the damaged file. Returns null if the source has removed the segment.
  StagingArea::Entry obtain_or_rebuild_segment(const SegmentReference& reference,
                                               StorageId storage_id);
  // The same, but reuses the result of an earlier round.
  StagingArea::Entry stage_segment(const SegmentReference& reference, StorageId storage_id);
  std::shared_ptr<const StoredSegment> keep_damaged_file(const SegmentReference& reference,
                                                         StorageId storage_id,
                                                         const ReadSegmentBytesReply& reply);
  // Returns false if the source has removed the segment.
  bool import_segment(const SegmentReference& reference, StorageId storage_id,
                      SegmentImage& segment);

  ReplicationEnvironment& environment_;
  StagingArea& staging_;
  const Requester& requester_;
  const CopyReplica& request_;
  // The old replica's segments without known damage, by table and content key.
  std::map<std::string, std::weak_ptr<const StoredSegment>> old_segments_;
  // Its other segments.
  decltype(old_segments_) damaged_old_segments_;
  std::atomic<uint64_t> byte_count_ = 0;
};

// A round that has fetched or written more than this counts as large.
inline constexpr uint64_t kMaxUnpacedByteCount = uint64_t{4} << 20;

std::set<std::string> list_damaged_file_names(const SegmentFiles& files);

}  // namespace mpp
