#pragma once

// What the transaction has learned about row versions from the nodes, so that PostgreSQL's
// row-at-a-time calls need no round trip. Any entry may be missing. All functions throw Error or
// PostgresError.

#include <absl/container/flat_hash_map.h>

#include <map>
#include <memory>
#include <optional>
#include <span>

#include "common/shard_map.h"
#include "coordinator/catalog/table_descriptor.h"
#include "coordinator/write/row_slot.h"
#include "engine/write_protocol.h"

namespace mpp {

struct CachedRow {
  // The node's latest answer. It can be outdated only if it is kBlocked, or kOk without a lock.
  RowResult result;
  std::optional<RowLockMode> held_mode;
  bool has_update_intent = false;
  // See RowResult::has_key_update. It describes this version, also if `result` does not.
  bool has_key_update = false;
  // With kUpdated: the newest version when it was requested, or 0.
  int64_t successor_locator = 0;
  // Null if only a successor was read, or the reply had no room for the values.
  std::shared_ptr<const Batch> batch;
  uint32_t row_index = 0;
};

struct RowRequest {
  // nullopt only reads.
  std::optional<RowLockMode> mode;
  CommandId command_id = InvalidCommandId;
  bool is_newest_version_requested = false;
  bool stops_at_conflict = true;
  // The rows were found by key, so cleanup may remove them during a wait.
  bool may_be_removed = false;
  // See RowLockOptions.
  bool has_update_intent = false;
};

struct KeyLookup {
  std::optional<int64_t> locator;
  // Meaningful without a locator. If true, the snapshot sees no row with the key. If false, the
  // node could not decide, and the caller must scan.
  bool is_absent = false;
};

// Returns whether `snapshot` sees the creation of the version.
bool is_creation_visible(const RowResult& row, Snapshot snapshot);

class PendingReply;
class RowCaches;
class WriteBuffers;

// The cached rows of one storage.
class RowCache {
 public:
  RowCache(RowCaches& owner, std::shared_ptr<const TableDescriptor> table);

  void clear();
  // Called when the transaction deletes a row or changes its key. An entry may name an older
  // version of that row, whose status does not change.
  void forget_key_holders() { key_holders_.clear(); }

  [[nodiscard]] const TableDescriptor& get_table() const { return *table_; }
  [[nodiscard]] const RowConverter& get_converter() const { return converter_; }

  // The result is valid until the next request.
  CachedRow* find_row(int64_t locator);
  // Reads or locks the rows in one round trip, and caches the results. Returns the index of the
  // first blocked row, or else the row count. The shards are asked in parallel, so
  // `stops_at_conflict` applies within each of them.
  size_t request_rows(std::span<const int64_t> locators, const RowRequest& request);
  // Finds and locks, in one round trip, the row with the key that the active snapshot sees. With
  // `may_be_stale`, a row that is already locked needs no round trip, but may have been updated
  // since.
  KeyLookup request_key(const UniqueKey& unique_key, const Batch& values, const RowRequest& request,
                        bool may_be_stale);
  // Locks the rows with these keys in kKeyShare mode, as the check of a foreign key does, in two
  // round trips and without waiting. Returns the indexes of the keys that it could not lock for any
  // reason.
  std::vector<uint32_t> lock_referenced_keys(const UniqueKey& unique_key, const Batch& keys);
  // Returns whether request_key() would need no round trip to lock the row in kKeyShare mode.
  [[nodiscard]] bool has_locked_key(const UniqueKey& unique_key, const Batch& keys,
                                    uint32_t row) const;
  // Returns the version with its content, reading it if necessary.
  CachedRow load_row(int64_t locator);
  // Returns the status of the row's last version, which may be the transaction's own; see
  // ReadRowVersions::follows_own_updates. Does not cache it.
  [[nodiscard]] RowResult read_last_version(int64_t locator) const;
  // The slot owns the datums afterwards.
  void store_row(const CachedRow& row, int64_t locator, TupleTableSlot* slot) const;

 private:
  // Returns the shard's leader, and the context of a request to it.
  std::pair<ShardRoute, TransactionContext> prepare_request(ShardId shard_id,
                                                            const RowRequest& request);
  // Precondition: the rows are in one shard.
  PendingReply send_row_request(std::span<const int64_t> locators, const RowRequest& request,
                                uint64_t max_row_bytes);
  size_t store_reply(const RowVersionsReply& reply, std::span<const int64_t> locators,
                     const RowRequest& request);

  RowCaches* owner_;
  std::shared_ptr<const TableDescriptor> table_;
  RowConverter converter_;
  absl::flat_hash_map<int64_t, CachedRow> rows_;
  // By key id and serialized values.
  absl::flat_hash_map<std::pair<uint32_t, std::string>, int64_t> key_holders_;
};

// The caches of one transaction, which share a memory limit.
class RowCaches {
 public:
  explicit RowCaches(const WriteBuffers& buffers) : buffers_(buffers) {}

  RowCache& get_cache(Relation relation);
  RowCache& get_cache(std::shared_ptr<const TableDescriptor> table);
  // Does not throw.
  void clear();

 private:
  friend class RowCache;

  const WriteBuffers& buffers_;
  std::map<StorageId, RowCache> caches_;
  size_t byte_count_ = 0;
};

}  // namespace mpp
