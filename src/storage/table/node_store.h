#pragma once

#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <ranges>
#include <set>
#include <span>
#include <vector>

#include "storage/table/table.h"
#include "transaction/participant.h"

namespace mpp {

// All replicas, tables and undecided transactions of a data node. After the constructor it does no
// I/O: its durable changes accumulate until take_changes(). Every method except acquire_lock()
// requires the lock, which must not be held while segments are read or written.
class NodeStore {
 public:
  using Lock = std::unique_lock<std::mutex>;
  using Tables = std::map<TableId, Table>;

  // Recovers from `store`. Reads no segment.
  NodeStore(NodeIndex node_index, uint64_t incarnation, DurableStore& store, SegmentFiles& files);

  [[nodiscard]] Lock acquire_lock() const { return Lock(mutex_); }
  std::vector<RecordChange> take_changes() { return log_.take_changes(); }

  // Returns, once, the files that no record named at the start.
  std::vector<std::string> take_orphan_file_names() {
    return std::exchange(orphan_file_names_, {});
  }

  // Replicas. These methods are defined in node_store_replicas.cc.

  // Returns whether the node holds a complete replica with exactly this id.
  [[nodiscard]] bool has_replica(ShardReplica replica) const;
  // Throws the error of is_replica_refusal() unless has_replica().
  void check_replica(ShardReplica replica) const;
  // As check_replica(), and also throws if an earlier call for the replica had a higher epoch.
  void check_leader_epoch(ShardReplica replica, uint32_t leader_epoch);
  [[nodiscard]] std::vector<ReplicaRecord> list_replicas() const;
  [[nodiscard]] std::vector<std::shared_ptr<const StoredSegment>> list_segments(
      ShardReplica replica);
  // Returns the prepared transactions that have written to the replica.
  [[nodiscard]] std::vector<Gxid> find_prepared_writers(ShardReplica replica) const;
  // Returns the changes of the transactions that this node has settled as committed.
  [[nodiscard]] ReplicaImage export_replica(ShardReplica replica);
  // Creates the replica in place of the shard's replica with a lower id, and raises the vote
  // number. Does nothing if the node has the replica. Throws if it has one with a higher id.
  void install_replica(ShardReplica replica, ReplicaImage image);
  // Removes the shard's replica unless its id exceeds replica.replica_id.
  void drop_replica(ShardReplica replica);
  // Makes all replicas incomplete. Their records and files remain.
  void invalidate_replicas();

  // Statements.

  // Checks the incarnation, and drops the writes and locks of newly aborted subtransactions.
  void observe_transaction(const TransactionContext& transaction);
  // Returns the table for a write or row lock. Throws if the transaction may not write, or if the
  // node lacks the replica.
  Table& open_table(const TransactionContext& transaction, TableId table_id);
  // Returns null if the table has no rows, or if the node lacks the replica. A caller that takes
  // null for an empty table must call check_replica() under the same hold of the lock.
  Table* find_table(TableId table_id);
  // The table is removed when the transaction is settled as committed.
  void drop_table(const TransactionContext& transaction, TableId table_id);

  // Two-phase commit.

  // Returns the replicas in which the undecided transaction has written, locked or dropped.
  [[nodiscard]] std::set<ShardReplica> list_written_replicas(Gxid gxid) const;
  // The transaction can then no longer write to the replica, since the followers would miss that.
  [[nodiscard]] std::vector<TableWrites> export_writes(Gxid gxid, ShardReplica replica);
  // Votes yes or throws. The vote counts once the current changes are flushed.
  void prepare(const TransactionContext& transaction, int64_t prepared_at);
  void settle(Gxid gxid, bool is_committed);
  // Returns whether the node refuses all further writes and votes of the transaction.
  [[nodiscard]] bool has_ended(Gxid gxid) const {
    return participant_.has_ended(gxid, coverage_.floor);
  }
  void set_epoch(EpochPosition epoch);
  void raise_vote_number(uint64_t min_vote_number);
  // Shrinks the coverage, aborts abandoned transactions and prepares a report of the others.
  void synchronize(const LiveSnapshots& live_snapshots);

  // Background work.

  // Runs Table::clean_up for the tables of all complete replicas.
  void clean_up();
  // `handler` is called under the lock when Table::note_key_searches() returns true.
  void set_key_directory_handler(std::function<void(TableId, std::vector<ColumnSchema>)> handler) {
    key_directory_handler_ = std::move(handler);
  }
  void note_key_searches(TableId table_id, std::span<const ColumnSchema> columns,
                         UncoveredSearches searches);
  // Returns the tables that were written or committed to since the last call.
  std::vector<TableId> take_written_table_ids();
  // Returns the tables of the storages in all complete replicas; all tables for no storage.
  [[nodiscard]] std::vector<TableId> list_table_ids(
      std::span<const StorageId> storage_ids = {}) const;

  // Reads.

  // Throws unless the stamps that were read so far are valid for `snapshot`.
  void check_coverage(const DistributedSnapshot& snapshot) const;
  // Returns the prepared transactions whose outcomes a statement needs before capture_table().
  // Throws if its snapshot is not covered, or if the node lacks one of the replicas.
  std::set<Gxid> find_unknown_outcomes(const TransactionContext& transaction,
                                       std::span<const TableRead> reads);
  // Precondition: find_unknown_outcomes() returned nothing under the same hold of the lock.
  std::shared_ptr<const TableSnapshot> capture_table(const TransactionContext& transaction,
                                                     const TableRead& read);

  [[nodiscard]] const Participant& get_participant() const { return participant_; }
  [[nodiscard]] const NodeRecord& get_node_record() const { return node_record_; }
  // Also for an incomplete replica.
  std::ranges::subrange<Tables::iterator> get_tables(ShardReplica replica) {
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
    std::set<ShardReplica> exported_replicas;
    // Keeps the exported segments available to the followers, even if a merge replaces them.
    std::vector<std::shared_ptr<const StoredSegment>> exported_segments;
    RecordId record_id = kInvalidRecordId;
  };

  // The content id of the latest capture of several shards of a storage.
  struct CombinedContent {
    std::vector<uint64_t> part_content_ids;
    uint64_t content_id = 0;
  };

  void restore_record(RecordId record_id, Record& record, SegmentFiles& files);
  void add_replica(ShardReplica replica);
  void shrink_coverage(const LiveSnapshots& live_snapshots);
  Table& get_or_create_table(TableId table_id);
  void erase_table(TableId table_id);
  void write_node_record();

  mutable std::mutex mutex_;
  RecordLog log_;
  Participant participant_;
  NodeRecord node_record_;
  LiveSnapshots coverage_;
  std::map<ShardId, Replica> replicas_;
  Tables tables_;
  std::map<Gxid, Writer> writers_;
  std::set<TableId> written_table_ids_;
  std::map<StorageId, CombinedContent> combined_contents_;
  std::vector<std::string> orphan_file_names_;
  std::function<void(TableId, std::vector<ColumnSchema>)> key_directory_handler_;
};

}  // namespace mpp
