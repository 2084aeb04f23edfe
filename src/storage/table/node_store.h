#pragma once

#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <span>
#include <vector>

#include "storage/table/table.h"
#include "transaction/participant.h"

namespace mpp {

// All tables and undecided transactions of a data node. After the constructor it does no I/O: its
// durable changes accumulate until take_changes(). Every method except acquire_lock() requires the
// lock, which must not be held while segments are read or written.
class NodeStore {
 public:
  using Lock = std::unique_lock<std::mutex>;

  // Recovers from `store`. Reads no segment.
  NodeStore(NodeIndex node_index, uint64_t incarnation, DurableStore& store, SegmentFiles& files);

  [[nodiscard]] Lock acquire_lock() const { return Lock(mutex_); }
  std::vector<RecordChange> take_changes() { return log_.take_changes(); }

  // Returns, once, the files that no record named at the start.
  std::vector<std::string> take_orphan_file_names() {
    return std::exchange(orphan_file_names_, {});
  }

  // Checks the incarnation, and drops the writes and locks of newly aborted subtransactions.
  void observe_transaction(const TransactionContext& transaction);
  // Returns the table for a write or row lock, or throws if the transaction may not write.
  Table& open_table(const TransactionContext& transaction, StorageId storage_id);
  // Returns null if the storage has no rows on this node.
  Table* find_table(StorageId storage_id);
  // The storages are removed when the transaction is settled as committed.
  void drop_storages(const TransactionContext& transaction, std::span<const StorageId> storage_ids);

  // Votes yes or throws. The vote counts once the current changes are flushed.
  void prepare(const TransactionContext& transaction, int64_t prepared_at);
  void settle(Gxid gxid, bool is_committed);
  void set_epoch(EpochPosition epoch);
  void raise_vote_number(uint64_t min_vote_number);
  // Shrinks the coverage, aborts abandoned transactions and prepares a report of the others.
  void synchronize(const LiveSnapshots& live_snapshots);
  // Runs Table::clean_up for all tables.
  void clean_up();
  // `handler` is called under the lock when Table::note_key_searches() returns true.
  void set_key_directory_handler(
      std::function<void(StorageId, std::vector<ColumnSchema>)> handler) {
    key_directory_handler_ = std::move(handler);
  }
  void note_key_searches(StorageId storage_id, std::span<const ColumnSchema> columns,
                         UncoveredSearches searches);
  // Returns the storages that were written or committed to since the last call.
  std::vector<StorageId> take_written_storage_ids();

  // Throws unless the stamps that were read so far are valid for `snapshot`.
  void check_coverage(const DistributedSnapshot& snapshot) const;
  // Returns the prepared transactions whose outcomes a statement needs before capture_table().
  // Throws if its snapshot is not covered.
  std::set<Gxid> find_unknown_outcomes(const TransactionContext& transaction,
                                       std::span<const StorageId> storage_ids);
  // Precondition: find_unknown_outcomes() returned nothing under the same hold of the lock.
  std::shared_ptr<const TableSnapshot> capture_table(const TransactionContext& transaction,
                                                     StorageId storage_id);

  [[nodiscard]] const Participant& get_participant() const { return participant_; }
  [[nodiscard]] const NodeRecord& get_node_record() const { return node_record_; }
  std::map<StorageId, Table>& get_tables() { return tables_; }

 private:
  struct WriteSet {
    std::set<StorageId> storage_ids;
    // Each with the subtransaction that dropped it.
    std::vector<std::pair<StorageId, uint32_t>> drops;
    RecordId record_id = kInvalidRecordId;
  };

  void restore_record(RecordId record_id, Record& record, SegmentFiles& files);
  Table& get_or_create_table(StorageId storage_id);
  WriteSet& admit_write(const TransactionContext& transaction);
  void write_node_record();

  mutable std::mutex mutex_;
  RecordLog log_;
  Participant participant_;
  NodeRecord node_record_;
  LiveSnapshots coverage_;
  std::map<StorageId, Table> tables_;
  std::map<Gxid, WriteSet> write_sets_;
  std::set<StorageId> written_storage_ids_;
  std::vector<std::string> orphan_file_names_;
  std::function<void(StorageId, std::vector<ColumnSchema>)> key_directory_handler_;
};

}  // namespace mpp
