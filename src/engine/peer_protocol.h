#pragma once

// Messages between data nodes, which carry write sets and copies of replicas.

#include <optional>
#include <string>
#include <vector>

#include "storage/table/records.h"

namespace mpp {

struct SegmentReference {
  SegmentMetadata metadata;
  // Empty if the receiver must fetch them with ReadSegmentBytes.
  std::string bytes;
  // Set if `bytes` is empty. It names the segment in ReadSegmentBytes; see SegmentExporter.
  std::string content_key;
};

struct InsertedSegment {
  SegmentReference segment;
  // encode_positions() of the rows of aborted subtransactions.
  std::string dead_positions;
};

// Replicas merge their small segments independently, so deleted rows are named by their row ids.
struct TableWriteSet {
  StorageId storage_id = 0;
  std::vector<InsertedSegment> inserted_segments;
  // Each is empty, or encode_set() of a Roaring64Map.
  std::string deleted_row_ids;
  std::string moved_row_ids;
  std::vector<std::pair<RowLockMode, std::string>> locks;
  bool is_dropped = false;
  // See TableWrites.
  bool is_retired = false;
  StorageId clone_source_id = 0;
};

// Leader to follower, as a notification, during phase one. It is sent at most once.
struct ShardWriteSet {
  Gxid gxid = kInvalidGxid;
  // The replica on the follower.
  ShardReplica replica;
  uint32_t leader_epoch = 0;
  // The number of deleted and moved rows in all tables.
  uint64_t deleted_row_count = 0;
  std::vector<TableWriteSet> tables;
};

// Leader to follower, as a notification: the transaction's write set will probably name this file.
struct OfferSegment {
  Gxid gxid = kInvalidGxid;
  SegmentReference segment;
};

// Follower to leader, as a notification, while a write set is late. A leader that has sent its
// write sets answers with WriteSetsSent. The answer cannot overtake them on the connection, so a
// write set that is missing when it arrives has been lost.
struct ProbeWriteSets {
  Gxid gxid = kInvalidGxid;
};

struct WriteSetsSent {
  Gxid gxid = kInvalidGxid;
};

struct ReadSegmentBytes {
  std::string content_key;
  uint64_t offset = 0;
  uint32_t byte_count = 0;
  // Set after a transfer has failed. The source sends no bytes, but verifies its file, and so
  // reports any damage to the shard controller.
  bool verifies_file = false;
};

struct ReadSegmentBytesReply {
  // nullopt if a merge, cleanup or an abort has removed the segment. Empty after a verification.
  std::optional<std::string> bytes;
  // By position. Empty unless the verified file is damaged, and its row ids are still known.
  std::vector<RowId> row_ids;
  // The file has failed that verification.
  bool is_damaged = false;
};

// Marks the errors of a transfer that its receiver has not caused.
inline constexpr std::string_view kFailedSourceHint =
    "Check the disk of the data node that sent the segment, and retry the transaction.";

// A position among the segment ids of one run of a node.
struct SegmentListCursor {
  uint64_t incarnation = 0;
  RecordId next_segment_id = 0;
};

// Follower to leader. Lists the committed segments from the cursor on that are files, or too
// large for a small merge.
struct ListLargeSegments {
  ShardReplica replica;
  SegmentListCursor cursor;
};

struct ListLargeSegmentsReply {
  std::vector<std::pair<StorageId, SegmentReference>> segments;
  SegmentListCursor cursor;
};

struct GetReplicaManifest {
  ShardReplica replica;
  // The source first settles the replica's prepared transactions, and includes the stamps.
  bool is_last_round = false;
};

struct SegmentManifest {
  SegmentReference segment;
  EncodedStamps insertions;
  EncodedStamps deletions;
  std::string moved_positions;
};

struct TableManifest {
  TableRecord record;
  std::vector<SegmentManifest> segments;
  // Only in the last round.
  std::vector<OriginStampRecord> origin_stamps;
};

// Answers GetReplicaManifest with the committed state of the replica.
struct ReplicaManifest {
  LiveSnapshots coverage;
  std::vector<TableManifest> tables;
};

}  // namespace mpp
