#pragma once

#include <absl/functional/function_ref.h>

#include <functional>
#include <map>
#include <memory>
#include <ranges>
#include <set>
#include <span>
#include <vector>

#include "common/allocation_failure.h"
#include "common/cluster_version.h"
#include "common/mutex.h"
#include "storage/table/table.h"
#include "transaction/participant.h"

namespace mpp {

// All replicas, tables and undecided transactions of a data node. After the constructor it does no
// I/O: its durable changes accumulate until take_changes(). Every method except acquire_lock()
// requires the lock, which must not be held while segments are read or written.
class ABSL_LOCKABLE NodeStore {
 public:
  // Its holder is in a critical section: a change of the store completes, or the engine exits
  // before another thread can read or flush a part of it.
  class ABSL_SCOPED_LOCKABLE Lock {
   public:
    explicit Lock(Mutex& mutex) MPP_ACQUIRES(mutex) : lock_(mutex) { ++critical_section_count; }
    Lock(const Lock&) = delete;
    Lock& operator=(const Lock&) = delete;
    ~Lock() ABSL_UNLOCK_FUNCTION() { critical_section_count -= lock_.owns_lock() ? 1 : 0; }

    void lock() MPP_ACQUIRES() {
      lock_.lock();
      ++critical_section_count;
    }
    void unlock() ABSL_UNLOCK_FUNCTION() {
      lock_.unlock();
      --critical_section_count;
    }

   private:
    std::unique_lock<std::mutex> lock_;
  };
  using Tables = std::map<TableId, Table>;

  // Recovers from `store`. Reads no segment.
  NodeStore(NodeIndex node_index, uint64_t incarnation, DurableStore& store, SegmentFiles& files);

  [[nodiscard]] Lock acquire_lock() const MPP_ACQUIRES(this) ABSL_NO_THREAD_SAFETY_ANALYSIS {
    return Lock(mutex_);
  }
  std::vector<RecordChange> take_changes() MPP_REQUIRES(this) { return log_.take_changes(); }

  // Returns, once, the files that no record named at the start.
  std::vector<std::string> take_orphan_file_names() MPP_REQUIRES(this) {
    return std::exchange(orphan_file_names_, {});
  }

  // Replicas. These methods are defined in node_store_replicas.cc.

  // Returns whether the node holds a complete replica with exactly this id.
  [[nodiscard]] bool has_replica(ShardReplica replica) const MPP_REQUIRES(this);
  // Throws the error of is_replica_refusal() unless has_replica().
  void check_replica(ShardReplica replica) const MPP_REQUIRES(this);
  // As check_replica(), and also throws if an earlier call for the replica had a higher epoch.
  void check_leader_epoch(ShardReplica replica, uint32_t leader_epoch) MPP_REQUIRES(this);
  [[nodiscard]] std::vector<ReplicaRecord> list_replicas() const MPP_REQUIRES(this);
  [[nodiscard]] bool may_store_origins() const MPP_REQUIRES(this) {
    return node_record_.epoch.cluster_version >= kOriginStampVersion;
  }
  [[nodiscard]] std::vector<std::shared_ptr<const StoredSegment>> list_segments(
      ShardReplica replica) MPP_REQUIRES(this);
  // Returns the prepared transactions that have written to the replica.
  [[nodiscard]] std::vector<Gxid> find_prepared_writers(ShardReplica replica) const
      MPP_REQUIRES(this);
  // Returns the changes of the transactions that this node has settled as committed.
  [[nodiscard]] ReplicaImage export_replica(ShardReplica replica) MPP_REQUIRES(this);
  // Creates the replica in place of the shard's replica with a lower id, and raises the vote
  // number. Does nothing if the node has the replica. Throws if it has one with a higher id.
  void install_replica(ShardReplica replica, ReplicaImage image) MPP_REQUIRES(this);
  // As export_replica(), but the replica may be incomplete. The id 0 stands for an absent replica,
  // whose image is empty. Throws if the node has another replica of the shard.
  [[nodiscard]] ReplicaImage export_recovery_source(ShardReplica source) MPP_REQUIRES(this);
  // Removes the shard's replica unless its id exceeds replica.replica_id.
  void drop_replica(ShardReplica replica) MPP_REQUIRES(this);
  // Makes all replicas incomplete. Their records and files remain.
  void invalidate_replicas() MPP_REQUIRES(this);

  // Statements.

  // Checks the incarnation, and drops the writes and locks of newly aborted subtransactions.
  void observe_transaction(const TransactionContext& transaction) MPP_REQUIRES(this);
  // Returns the table for a write or row lock. Throws if the transaction may not write, or if the
  // node lacks the replica.
  Table& open_table(const TransactionContext& transaction, TableId table_id) MPP_REQUIRES(this);
  // Returns null if the table has no rows, or if the node lacks the replica. A caller that takes
  // null for an empty table must call check_replica() under the same hold of the lock.
  Table* find_table(TableId table_id) MPP_REQUIRES(this);
  // The table is removed, or else retired, when the transaction is settled as committed.
  void drop_table(const TransactionContext& transaction, TableId table_id, bool is_retired = false)
      MPP_REQUIRES(this);

  // Two-phase commit.

  // Returns the replicas in which the undecided transaction has written, locked or dropped.
  [[nodiscard]] std::set<ShardReplica> list_written_replicas(Gxid gxid) const MPP_REQUIRES(this);
  // Returns the transaction's writes to the replica, for its write set. Any later write of the
  // transaction to that replica is refused, because the followers would not receive it.
  [[nodiscard]] std::vector<TableWrites> export_writes(Gxid gxid, ShardReplica replica)
      MPP_REQUIRES(this);
  // Precedes the writes of a write set. A transaction that has written the replica as its leader
  // belongs to another leader epoch, so it is aborted here if `gxid` commits. Its rows may have the
  // ids of those of `gxid`.
  void begin_write_set(Gxid gxid, ShardReplica replica) MPP_REQUIRES(this);
  // Votes yes or throws. The vote counts once the current changes are flushed.
  void prepare(const TransactionContext& transaction, int64_t prepared_at) MPP_REQUIRES(this);
  void settle(Gxid gxid, bool is_committed) MPP_REQUIRES(this);
  // Returns whether the node refuses all further writes and votes of the transaction.
  [[nodiscard]] bool has_ended(Gxid gxid) const MPP_REQUIRES(this) {
    return participant_.has_ended(gxid, coverage_.floor);
  }
  void set_epoch(EpochPosition epoch) MPP_REQUIRES(this);
  void raise_vote_number(uint64_t min_vote_number) MPP_REQUIRES(this);
  // Shrinks the coverage, aborts abandoned transactions and prepares a report of the others.
  void synchronize(const LiveSnapshots& live_snapshots) MPP_REQUIRES(this);

  // Background work.

  // Cleans up the tables of all complete replicas, and removes the expired ones. Calls
  // `allow_other_work` after each segment, which may release the lock for a while, and passes its
  // segment reads to `run_unlocked`, which may release it too. Two calls must not overlap.
  using TaskRunner = absl::FunctionRef<void(absl::FunctionRef<void()>)>;
  void clean_up(
      absl::FunctionRef<void()> allow_other_work = [] {},
      TaskRunner run_unlocked = [](absl::FunctionRef<void()> task) { task(); }) MPP_REQUIRES(this);
  // `handler` is called under the lock when Table::note_key_searches() returns true.
  void set_key_directory_handler(std::function<void(TableId, std::vector<ColumnSchema>)> handler)
      MPP_REQUIRES(this) {
    key_directory_handler_ = std::move(handler);
  }
  void note_key_searches(TableId table_id, std::span<const ColumnSchema> columns,
                         UncoveredSearches searches) MPP_REQUIRES(this);
  // Returns the tables that were written or committed to since the last call.
  std::vector<TableId> take_written_table_ids() MPP_REQUIRES(this);
  // Returns the tables of the storages in all complete replicas; all tables for no storage.
  [[nodiscard]] std::vector<TableId> list_table_ids(
      std::span<const StorageId> storage_ids = {}) const MPP_REQUIRES(this);

  // Reads.

  // Throws unless the coverage includes `snapshot`. Cleanup merges and freezes stamps, so they give
  // the right visibility only for a covered snapshot. Call it after reading the stamps.
  void check_coverage(const DistributedSnapshot& snapshot) const MPP_REQUIRES(this);
  // Returns the prepared transactions whose outcomes a statement needs before capture_table().
  // Throws if a snapshot is not covered, or if the node lacks one of the replicas.
  std::set<Gxid> find_unknown_outcomes(const TransactionContext& transaction,
                                       std::span<const TableRead> reads) MPP_REQUIRES(this);
  // Precondition: find_unknown_outcomes() returned nothing under the same hold of the lock.
  std::shared_ptr<const TableSnapshot> capture_table(const TransactionContext& transaction,
                                                     const TableRead& read) MPP_REQUIRES(this);

  [[nodiscard]] const Participant& get_participant() const MPP_REQUIRES(this) {
    return participant_;
  }
  [[nodiscard]] const NodeRecord& get_node_record() const MPP_REQUIRES(this) {
    return node_record_;
  }
  // Also for an incomplete replica.
  std::ranges::subrange<Tables::iterator> get_tables(ShardReplica replica) MPP_REQUIRES(this) {
    return {tables_.lower_bound({replica, 0}), tables_.upper_bound({replica, UINT64_MAX})};
  }

 private:
  struct Replica {
    ReplicaRecord record;
    RecordId record_id = kInvalidRecordId;
    uint32_t max_leader_epoch = 0;
  };

  // What an undecided transaction has changed on this node.
  struct Writer {
    // Includes the dropped tables.
    std::set<TableId> table_ids;
    // Each with the subtransaction that dropped it.
    std::multimap<TableId, uint32_t> drops;
    // Has an effect only for the tables in `drops`.
    std::set<TableId> retired_table_ids;
    std::set<ShardReplica> exported_replicas;
    // See begin_write_set().
    std::set<ShardReplica> followed_replicas;
    std::set<Gxid> superseded_gxids;
    // Keeps the exported segments available to the followers, even if a merge replaces them.
    std::vector<std::shared_ptr<const StoredSegment>> exported_segments;
    RecordId record_id = kInvalidRecordId;
  };

  // The content id of the latest capture of several shards of a storage.
  struct CombinedContent {
    std::vector<uint64_t> part_content_ids;
    uint64_t content_id = 0;
  };

  void restore_record(RecordId record_id, Record& record, SegmentFiles& files) MPP_REQUIRES(this);
  [[nodiscard]] ReplicaImage export_tables(ShardReplica replica) MPP_REQUIRES(this);
  void add_replica(ShardReplica replica) MPP_REQUIRES(this);
  void shrink_coverage(const LiveSnapshots& live_snapshots) MPP_REQUIRES(this);
  Table& get_or_create_table(TableId table_id) MPP_REQUIRES(this);
  void erase_table(TableId table_id) MPP_REQUIRES(this);
  void write_node_record() MPP_REQUIRES(this);

  mutable Mutex mutex_;
  RecordLog log_ ABSL_GUARDED_BY(this);
  Participant participant_ ABSL_GUARDED_BY(this);
  NodeRecord node_record_ ABSL_GUARDED_BY(this);
  LiveSnapshots coverage_ ABSL_GUARDED_BY(this);
  // The lowest result of find_first_reclassified_gxid() since the last cleanup.
  Gxid first_reclassified_gxid_ ABSL_GUARDED_BY(this) = UINT64_MAX;
  std::map<ShardId, Replica> replicas_ ABSL_GUARDED_BY(this);
  Tables tables_ ABSL_GUARDED_BY(this);
  std::map<Gxid, Writer> writers_ ABSL_GUARDED_BY(this);
  std::set<TableId> written_table_ids_ ABSL_GUARDED_BY(this);
  std::map<StorageId, CombinedContent> combined_contents_ ABSL_GUARDED_BY(this);
  std::vector<std::string> orphan_file_names_ ABSL_GUARDED_BY(this);
  std::function<void(TableId, std::vector<ColumnSchema>)> key_directory_handler_
      ABSL_GUARDED_BY(this);
};

}  // namespace mpp
