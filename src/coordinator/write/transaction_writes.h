#pragma once

#include <bitset>
#include <optional>
#include <roaring/roaring64map.hh>

#include "coordinator/catalog/table_size.h"
#include "coordinator/catalog/triggers.h"
#include "coordinator/write/event_rows.h"
#include "coordinator/write/row_cache.h"
#include "coordinator/write/write_buffer.h"

namespace mpp {

// The values that the new rows of a running statement have in a foreign key.
struct PendingReferences {
  ForeignKey key;
  RowConverter converter;
  BatchBuilder values;
};

struct RowMove {
  CommandId command_id = InvalidCommandId;
  // Of the new version.
  ItemPointerData item_pointer{};
};

// All that the session keeps about rows of distributed tables during one transaction.
struct TransactionWrites {
  void discard_subtransaction(SubTransactionId subtransaction_id);

  WriteBuffers buffers;
  RowCaches row_caches{buffers};
  // By referencing table. Cleared before each utility statement, which may change the keys.
  std::map<Oid, std::vector<PendingReferences>> pending_references;
  // The subtransaction of each data-modifying statement that is running, from the outermost on.
  std::vector<SubTransactionId> running_modifications;

  // The tables and partitions to which the transaction may have written.
  std::set<Oid> written_table_oids;
  EventRows event_rows;
  // The last command that may have moved a row out of a partition, by the OID of the partition and
  // the xid of the subtransaction, which may have aborted.
  std::map<Oid, std::map<TransactionId, CommandId>> partition_moves;
  // By the storage and the locator of the old version; see moved_rows.h.
  std::map<std::pair<StorageId, int64_t>, RowMove> row_moves;
  // For each newer version that a cursor has locked, by its storage and locator: the version that
  // the cursor's snapshot sees. Cleanup retains only the latter.
  std::map<std::pair<StorageId, int64_t>, int64_t> scanned_locators;
  // The row locks that the transaction has requested. The modes are indexed by RowLockMode.
  size_t requested_lock_count = 0;
  std::bitset<4> requested_lock_modes;

  // PostgreSQL splits some operations into several callbacks of the access method. The remaining
  // fields carry a result from one callback to the next.

  // The versions that PostgreSQL has locked by a call of its own. As in a heap, their successors
  // show the lock in xmax, which clients of INSERT ... ON CONFLICT use to tell updates from
  // inserts.
  std::map<StorageId, roaring::Roaring64Map> locked_locators;
  // Those of them that it has locked FOR UPDATE, possibly in a subtransaction that has aborted.
  std::map<StorageId, roaring::Roaring64Map> exclusive_locators;
  // The origin of the row that another transaction last updated between the key lookup of an upsert
  // and its lock request.
  std::optional<int64_t> last_missed_origin;
  // The version that was deleted last, until PostgreSQL fetches it for RETURNING.
  std::optional<int64_t> last_deleted_locator;
  // What the index insertions that follow a speculative insertion must report.
  std::optional<DuplicateKey> speculative_conflict;
  // The index of the exclusion constraint that a new row has just passed. PostgreSQL searches it
  // for that row next, unless it first rejects an empty period.
  Oid checked_exclusion_oid = InvalidOid;
  // The table size that was last reported to PostgreSQL. ANALYZE requests it just before its scan.
  TableSize last_table_size;
};

// The result is valid until the transaction ends.
TransactionWrites& get_transaction_writes();
inline WriteBuffers& get_write_buffers() { return get_transaction_writes().buffers; }

// Returns whether the transaction has written, created or rewritten the table. Does not throw.
inline bool may_have_own_changes(Relation table) {
  return table->rd_createSubid != InvalidSubTransactionId ||
         table->rd_firstRelfilelocatorSubid != InvalidSubTransactionId ||
         get_transaction_writes().written_table_oids.contains(table->rd_id);
}

// Called before a statement that may change the definition of a table, or start a savepoint.
// Throws Error or PostgresError.
void prepare_for_utility_statement(const Node* statement);
// The data nodes do not distinguish a move to another partition from a move to another shard, which
// is a plain update to PostgreSQL, and do not link a moved row to its later versions. The session
// therefore notes which commands may have moved any row out of a partition. Throws PostgresError.
void note_partition_move(Oid partition_oid, CommandId command_id);
bool has_partition_move_since(Oid partition_oid, CommandId first_command_id);

// The result is valid until the next call, or until PostgreSQL's code runs. Throws Error or
// PostgresError.
inline RowCache& get_row_cache(Relation relation) {
  return get_transaction_writes().row_caches.get_cache(relation);
}

}  // namespace mpp
