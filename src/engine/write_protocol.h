#pragma once

// Requests that read or change rows by identity. Rows are encode_batch() bytes with the columns of
// the TableSchema. After an error the caller must roll the subtransaction back. A request that
// names a replica goes to the leader of its shard, unless it only reads.

#include <optional>
#include <string>
#include <vector>

#include "storage/replica_refusal.h"
#include "storage/schema.h"
#include "transaction/row_lock_mode.h"
#include "transaction/snapshot.h"

namespace mpp {

// Deletes row versions, then inserts rows. A storage comes into existence with its first write.
struct WriteRows {
  TransactionContext transaction;
  ShardReplica replica;
  TableSchema schema;
  // The transaction has locked these rows.
  std::vector<RowId> deleted_row_ids;
  // As deleted_row_ids, for rows whose new version is in another shard or table.
  std::vector<RowId> moved_row_ids;
  std::string rows;
  // Empty, or per row the origin of the version that it replaces (kInvalidRowId for a new row).
  std::vector<RowId> origins;
  // The rows of this and later requests get no lower row id.
  RowId min_row_id = kInvalidRowId;
  // The members of `origins` whose updates are key updates if the transaction holds their
  // kExclusive locks; see kKeyUpdateMode. The lock alone does not tell, because the session locks
  // rows ahead.
  std::vector<RowId> key_update_origins;
};

// Adds new rows to the command's buffer for the shard, from which the node builds large segments.
// Answered by WriteRowsReply. A conflict in the reply concerns earlier rows, which stay buffered.
struct AppendBufferedRows {
  TransactionContext transaction;
  ShardReplica replica;
  TableSchema schema;
  std::string rows;
};

// Inserts the rows that the command has buffered for the storage, in all shards of the node. It
// must precede the vote. Answered by WriteRowsReply; after a conflict, some rows stay buffered.
struct FlushBufferedRows {
  TransactionContext transaction;
  StorageId storage_id = 0;
};

struct DuplicateKey {
  uint32_t key_id = 0;
  std::vector<Value> key_values;
};

struct WriteRowsReply {
  // If valid, the request's rows were not inserted, because a conflict depends on the outcome of
  // this undecided transaction. The caller waits for it and sends the request again, which is safe
  // because the deletions are idempotent.
  Gxid blocking_gxid = kInvalidGxid;
  // The request's rows were not inserted.
  std::optional<DuplicateKey> duplicate_key;
  // The rows of a WriteRows request are numbered in order from here.
  RowId first_row_id = kInvalidRowId;
};

// The fields of WriteRows that differ between shards.
struct ShardRows {
  ShardReplica replica;
  std::vector<RowId> deleted_row_ids;
  std::vector<RowId> moved_row_ids;
  std::string rows;
  std::vector<RowId> origins;
  std::vector<RowId> key_update_origins;
};

// Equals one WriteRows for each element of `shards`. A conflict affects only its own shard.
struct WriteShards {
  TransactionContext transaction;
  TableSchema schema;
  std::vector<ShardRows> shards;
};

struct WriteShardsReply {
  std::vector<WriteRowsReply> shards;
};

struct RowLockOptions {
  RowLockMode mode = RowLockMode::kExclusive;
  // If a committed transaction updated the row, act on its newest version instead.
  bool is_newest_version_requested = false;
  // The transaction is about to update the rows that it locks. Their keys then count as undecided
  // for other transactions, so the session may hold back a write that keeps those keys.
  bool has_update_intent = false;
};

// Locks each row that has no conflict, until the transaction or subtransaction ends. Never waits.
// This request and the next two are answered by RowVersionsReply.
struct AcquireRowLocks {
  TransactionContext transaction;
  ShardReplica replica;
  TableSchema schema;
  std::vector<RowId> row_ids;
  RowLockOptions options;
  // If true, the rows after the first kBlocked one are read but not locked, and their results
  // repeat its status and gxid. Callers that lock in row id order then cannot deadlock in this
  // shard.
  bool stops_at_conflict = false;
  // The row ids come from FindKeys, so no snapshot protects them. A removed row is kDeleted.
  bool may_be_removed = false;
  // See RowVersionsReply.
  uint64_t max_row_bytes = UINT64_MAX;
};

// Locks the version with the key that the transaction's snapshot sees. The reply has no result if
// there is none, or if only a scan can tell.
struct LockRowByKey {
  TransactionContext transaction;
  ShardReplica replica;
  TableSchema schema;
  uint32_t key_id = 0;
  // encode_batch() of one value of the key.
  std::string key;
  RowLockOptions options;
};

// Returns the values and the status of row versions, and takes no lock.
struct ReadRowVersions {
  TransactionContext transaction;
  ShardReplica replica;
  TableSchema schema;
  std::vector<RowId> row_ids;
  bool is_newest_version_requested = false;
  uint64_t max_row_bytes = UINT64_MAX;
  // The newest version may be the transaction's own. If the transaction has deleted it, the status
  // is kDeleted, and kSelfModified only if the row has moved.
  bool follows_own_updates = false;
};

enum class RowStatus : uint8_t {
  kOk,
  kBlocked,       // `gxid` holds a conflicting lock, or has changed the row and is undecided.
  kUpdated,       // By the committed `gxid`.
  kDeleted,       // By the committed `gxid`.
  kMoved,         // By the committed `gxid`.
  kSelfModified,  // Updated or deleted by this transaction, in `command_id`.
};

struct RowResult {
  RowStatus status = RowStatus::kOk;
  // The version that the status describes.
  RowId row_id = kInvalidRowId;
  RowId origin = kInvalidRowId;
  Gxid gxid = kInvalidGxid;
  uint32_t command_id = 0;
  // The transaction that created the version, or one with the same visibility.
  Gxid creator_gxid = kInvalidGxid;
  // Set if creator_gxid is the requesting transaction.
  uint32_t creator_command_id = 0;
  // A key update (see kKeyUpdateMode) of the requested version or of a later one has committed.
  // Only set if the request's snapshot sees the requested version.
  bool has_key_update = false;
};

struct RowVersionsReply {
  // One entry per requested row, in order, whatever its status.
  std::vector<RowResult> results;
  // The values of the first of those rows, and of further ones up to about `max_row_bytes`.
  std::string rows;
  // The snapshot sees no row with the requested key.
  bool is_key_absent = false;
};

// Finds the current holder of each key, regardless of the snapshot (for ON CONFLICT).
struct FindKeys {
  TransactionContext transaction;
  ShardReplica replica;
  TableSchema schema;
  uint32_t key_id = 0;
  // encode_batch() of the key columns.
  std::string keys;
};

struct FindKeysReply {
  // One per key: kOk with the live version, kBlocked, or kDeleted if there is none.
  std::vector<RowResult> results;
};

// Reads the rows that the transaction's snapshot sees with one value in a column. Takes no locks.
struct ReadByKey {
  TransactionContext transaction;
  ShardReplica replica;
  StorageId storage_id = 0;
  ColumnSchema key_column;
  // encode_batch() of the value.
  std::string key;
  std::vector<ColumnSchema> columns;
};

struct ReadByKeyReply {
  // encode_batch() of `columns`, for each segment that has such rows.
  std::vector<std::string> batches;
};

// Starts compaction and cleanup of the storage, and replies when nothing more can be done (VACUUM).
struct CompactStorage {
  TableSchema schema;
  // Only records the sort order, which the periodic merges then apply.
  bool is_deferred = false;
  // Only makes the node's followers adopt the merges that their leaders have finished.
  bool is_adoption = false;
};

// Adds CompactStorage::is_adoption.
inline constexpr uint32_t kAwaitedAdoptionVersion = 7;

struct GetStorageSizes {
  // Empty for all storages.
  std::vector<StorageId> storage_ids;
  // The shards whose sizes are added up. Empty for all complete replicas of the node.
  std::vector<ShardId> shard_ids;
  // Since cluster version 7.
  bool lists_max_locators = false;
};

struct StorageSize {
  StorageId storage_id = 0;
  // Rows of committed transactions, less those that committed transactions deleted.
  uint64_t row_count = 0;
  uint64_t byte_count = 0;
  uint64_t segment_count = 0;
  // Rows that are deleted but not yet removed.
  uint64_t dead_row_count = 0;
  // With `lists_max_locators`: the highest locator of each shard that has a segment.
  std::vector<int64_t> max_locators;
};

struct GetStorageSizesReply {
  std::vector<StorageSize> storages;
};

// A transactional drop: the data is removed when the node learns that the transaction committed.
// The transaction must hold a table lock that excludes all readers.
struct DropStorages {
  TransactionContext transaction;
  std::vector<ShardReplica> replicas;
  std::vector<StorageId> storage_ids;
  // Keeps the data for as long as a covered snapshot precedes the drop and sees the storage.
  bool is_retired = false;
};

// A write that fills the empty storage `target_id` with the rows of `source_id`, whose files it
// shares. The target must have the source's column numbers and placement.
struct CloneStorage {
  TransactionContext transaction;
  std::vector<ShardReplica> replicas;
  StorageId source_id = 0;
  StorageId target_id = 0;
  // See TableSchema.
  std::vector<ColumnNumber> distribution_columns;
  // Selects the rows instead of `transaction`.
  std::optional<DistributedSnapshot> past_snapshot;
};

struct CloneStorageReply {
  uint64_t row_count = 0;
};

}  // namespace mpp
