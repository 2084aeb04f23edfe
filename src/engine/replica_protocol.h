#pragma once

// The coordinator's requests that create and remove a node's replicas. A replica id is built once.
// A request has no effect once the connection that carried it has ended, so only the coordinator
// that last activated the node can change its replicas.

#include <vector>

#include "common/shard_map.h"
#include "storage/schema.h"
#include "transaction/snapshot.h"

namespace mpp {

// The cluster version that has added ShardMap::fence_gxid, ReplicaStatus::prepared_gxids,
// the fields of ClusterLayout from `splits` on, the fields of SplitReplica from `is_recorded` on,
// and the fields of RecoverReplica from `is_preparation` on.
inline constexpr uint32_t kVerifiedRecoveryVersion = 7;

// A notification of the current map. The node uses it only to send the files of a load to the
// followers before the commit, so a missing or outdated map affects no result.
struct AnnounceShardMap {
  ShardMap map;
};

struct ListReplicas {
  // Every shard has all its replicas, so the node needs none of its SalvagedFiles.
  bool removes_salvaged_files = false;
};

struct ReplicaStatus {
  ShardReplica replica;
  // False after ActivateNode::is_disk_outdated. The files then only serve a later copy.
  bool is_complete = false;
  // A segment has failed its checksums since the engine started, or is one of the UnrepairedFiles.
  bool is_damaged = false;
  uint64_t byte_count = 0;
  uint32_t damaged_file_count = 0;
  // For each damaged file that is one of the UnrepairedFiles, its table.
  std::vector<StorageId> unrepaired_storage_ids;
  // The prepared transactions that have written to the replica.
  std::vector<Gxid> prepared_gxids;

  // Returns whether the replica is damaged, and a copy has already tried to repair all of that.
  [[nodiscard]] bool is_unrepairable() const {
    return damaged_file_count > 0 && damaged_file_count == unrepaired_storage_ids.size();
  }
};

struct ListReplicasReply {
  std::vector<ReplicaStatus> replicas;
  // The free space in excess of mpp.reserved_disk_space.
  uint64_t free_disk_bytes = 0;
  // The node cannot create segment files, for another reason than a lack of space.
  bool is_unwritable = false;
  bool has_salvaged_files = false;
  // A copy can reuse or remove those files.
  uint64_t salvaged_bytes = 0;
};

// A complete replica of a shard, or of one that was split into it. It may be stale.
struct RepairSource {
  NodeIndex node_index = 0;
  ShardReplica replica;
};

// To the node that gets a new replica: one round of the copy. The node fetches and verifies those
// segments of the source that neither an earlier round nor its old replica of the shard has.
struct CopyReplica {
  ShardReplica replica;
  // Any listed replica of the shard.
  ReplicaLocation source;
  // Also verifies the files of the old replica, and fetches the damaged ones again.
  bool verifies_local_files = false;
  // The last round also waits until the source has settled the shard's prepared transactions, and
  // then atomically replaces any replica with a lower id. Precondition: the shard's commits are
  // paused, and stay so until the map lists the new replica.
  bool is_last_round = false;
  // They supply the segments that are damaged on the source.
  std::vector<RepairSource> repair_sources;
  // If they lack a live row of such a segment, the new replica gets the damaged file. Otherwise the
  // copy then fails.
  bool keeps_damaged_files = false;
  // The round starts with remove_obsolete_salvaged_files().
  bool removes_obsolete_files = false;
  // The configured number of replicas of each shard.
  uint64_t copy_count = 0;
};

struct StorageDistribution {
  StorageId storage_id = 0;
  bool is_replicated = false;
  // Empty unless the table is hashed.
  std::vector<ColumnNumber> distribution_columns;

  bool operator==(const StorageDistribution&) const = default;
};

struct SplitPart {
  ShardReplica replica;
  BucketRange buckets;
};

// To each node with a replica of the shard: one round of a local rewrite that keeps the row ids.
// The last round creates the parts, as in CopyReplica. The source remains until it is dropped.
struct SplitReplica {
  ShardReplica source;
  // Ascending ranges that cover the source's.
  std::vector<SplitPart> parts;
  bool is_last_round = false;
  // Their rows are divided by origin, even in the segments that name distribution columns.
  std::vector<StorageId> round_robin_storage_ids;
  // The request repeats a split that has divided no other table by origin.
  bool is_recorded = false;
  // With `is_recorded`, the columns of the hashed tables, for the segments that no longer name
  // them.
  std::vector<StorageDistribution> distributions;
};

// A listed replica of another shard that descends from the source of a recovery.
struct SiblingReplica {
  NodeIndex node_index = 0;
  ShardReplica replica;
  // False if an accepted data loss has emptied it or divided it anew, so that the source's row ids
  // may name other rows.
  bool has_same_history = false;
};

// Turns the node's own replica of a lost shard, even an incomplete one, into `replica`, after its
// prepared transactions are settled. Precondition: no transaction can commit on the shard.
struct RecoverReplica {
  ShardReplica replica;
  // The request fails unless the node's replica has this id. With 0, the node must have no replica
  // of the shard, and creates an empty one unless `splits` has a source.
  ReplicaId source_replica_id = 0;
  // Does only the slow part, while commits are not paused: reads the files, and stages the parts.
  bool is_preparation = false;
  // The preparation fails if a file is damaged, which the node then reports.
  bool verifies_files = false;
  // The coordinator has no outcome for these prepared transactions. The result lacks their changes.
  std::vector<Gxid> forgotten_gxids;
  // If the node has only a replica from before the shard was split off, that is the first source.
  // Each later source is a part of the previous split, and the shard is a part of the last.
  std::vector<SplitReplica> splits;
  // Set if one of those splits has no record: each sequence that may have made the shard. The rows
  // that `siblings` have then decide which rows of the round-robin tables belong to it.
  std::vector<std::vector<SplitReplica>> possible_splits;
  std::vector<SiblingReplica> siblings;
  // See ClusterLayout.
  std::vector<StorageId> ambiguous_storage_ids;

  [[nodiscard]] ShardReplica get_source() const {
    return splits.empty() ? ShardReplica{replica.shard_id, source_replica_id}
                          : splits.front().source;
  }
};

// How one replica has divided a table.
struct TableDivision {
  StorageId storage_id = 0;
  bool is_round_robin = false;
  // For each part, the sum of the hashes of the row ids that are not deleted.
  std::vector<uint64_t> row_digests;
  // See TableRecord::dropper_gxid.
  bool is_retired = false;

  bool operator==(const TableDivision&) const = default;
};

// Turns the tables of format version 1, which belong to no shard, into two replicas with the id
// kInitialReplicaId: of the replicated shard, and of the shard whose id is the node's index. Reads
// and writes no segment. Until then the node refuses both shards.
struct UpgradeStorages {
  // The storages of all databases. One that is not listed counts as round-robin.
  std::vector<StorageDistribution> storages;
};

// Answers the four requests above, after a flush.
struct ReplicaBuildReply {
  // The size of the segments that this round has fetched or written.
  uint64_t byte_count = 0;
  // Creating a replica raises the node's vote number. The coordinator must record this number
  // durably before the map lists the replica, so that it recognizes a disk from before the copy.
  uint64_t vote_number = 0;
  // After the last round of a split, an entry for each table that has a segment.
  std::vector<TableDivision> divisions;
  // Those of the tables that it has divided by hash. Since kVerifiedRecoveryVersion.
  std::vector<StorageDistribution> distributions;
};

// Removes the node's replica of the shard, and the files of an unfinished copy or split into it,
// unless their replica id exceeds replica.replica_id. Answered after a flush.
struct DropReplica {
  ShardReplica replica;
};

}  // namespace mpp
