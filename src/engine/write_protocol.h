#pragma once

// Requests that read or change rows by identity. Rows are encode_batch() bytes with the columns of
// the TableSchema. After an error the caller must roll the subtransaction back.

#include <optional>
#include <string>
#include <vector>

#include "storage/schema.h"
#include "transaction/row_lock_mode.h"
#include "transaction/snapshot.h"

namespace mpp {

// Deletes row versions, then inserts rows. A storage comes into existence with its first write.
struct WriteRows {
  TransactionContext transaction;
  TableSchema schema;
  // The transaction has locked these rows with AcquireRowLocks (on node 0, for a replicated table).
  std::vector<RowId> deleted_row_ids;
  // As deleted_row_ids, for rows whose new version is on another node or in another table.
  std::vector<RowId> moved_row_ids;
  std::string rows;
  // Empty, or per row the origin of the version that it replaces (kInvalidRowId for a new row).
  std::vector<RowId> origins;
  // Replicated tables: node 0 numbers the rows in order and checks the keys; the other nodes are
  // then sent its first_row_id, and check nothing.
  bool is_replicated = false;
  RowId first_row_id = kInvalidRowId;
  // More rows of this statement follow, so the node may buffer them to build large segments. The
  // last request to that node, which may have no rows, clears it. Key conflicts among buffered rows
  // may be reported by a later request; the rows then stay buffered.
  bool has_more_rows = false;
  // Every buffered row of this command has the unique keys of a version that the command has
  // deleted. That version blocks other transactions, so the keys need no check.
  bool are_keys_unchanged = false;
};

struct DuplicateKey {
  uint32_t key_id = 0;
  std::vector<Value> key_values;
};

struct WriteRowsReply {
  // The request's rows were not inserted, because the outcome depends on this undecided
  // transaction. Wait for it and send the request again; its deletes are idempotent.
  Gxid blocking_gxid = kInvalidGxid;
  // The request's rows were not inserted.
  std::optional<DuplicateKey> duplicate_key;
  // Unless has_more_rows is set, the request's rows are numbered in order from here.
  RowId first_row_id = kInvalidRowId;
};

// Locks each row that has no conflict, until the transaction or subtransaction ends. Never waits.
struct AcquireRowLocks {
  TransactionContext transaction;
  TableSchema schema;
  std::vector<RowId> row_ids;
  // nullopt only reads the rows.
  std::optional<RowLockMode> mode;
  // If a committed transaction updated the row, act on its newest version instead.
  bool is_newest_version_requested = false;
  // The rows after the first kBlocked one are only read, and repeat its status and gxid. Callers
  // that lock in row id order then cannot deadlock on this node.
  bool stops_at_conflict = false;
  // In place of `row_ids`: encode_batch() of one value of key `key_id`. Selects the version that
  // the transaction's snapshot sees. The reply has no result if there is none, or if only a scan
  // can tell.
  uint32_t key_id = 0;
  std::string keys;
  // The row ids come from FindKeys, so no snapshot protects them. A removed row is kDeleted.
  bool may_be_removed = false;
  // The transaction is about to update the rows that it locks. Their keys then count as undecided
  // for other transactions, so the session may hold back a write that keeps those keys.
  bool announces_update = false;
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
};

struct AcquireRowLocksReply {
  // Both have one entry per requested row, in order, whatever its status.
  std::vector<RowResult> results;
  std::string rows;
  // The snapshot sees no row with the requested key.
  bool is_key_absent = false;
};

// Finds the current holder of each key, regardless of the snapshot (for ON CONFLICT).
struct FindKeys {
  TransactionContext transaction;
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
};

struct GetStorageSizes {
  // Empty for all storages.
  std::vector<StorageId> storage_ids;
};

struct StorageSize {
  StorageId storage_id = 0;
  // Rows of committed transactions, less those that committed transactions deleted.
  uint64_t row_count = 0;
  uint64_t byte_count = 0;
  uint64_t segment_count = 0;
  // Rows that are deleted but not yet removed.
  uint64_t dead_row_count = 0;
};

struct GetStorageSizesReply {
  std::vector<StorageSize> storages;
};

// A transactional drop: the data is removed when the node learns that the transaction committed.
// The transaction must hold a table lock that excludes all readers.
struct DropStorages {
  TransactionContext transaction;
  std::vector<StorageId> storage_ids;
};

}  // namespace mpp
