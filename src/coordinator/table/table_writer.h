#pragma once

// Routes batches of changes to the data nodes. All functions throw Error or HostError.

#include <memory>
#include <optional>
#include <vector>

#include "coordinator/cluster/node_client.h"
#include "coordinator/table/table_descriptor.h"

namespace mpp {

struct RowVersion {
  int64_t locator = 0;
  // kInvalidRowId if there is no such version.
  RowId origin = kInvalidRowId;
  // The new version has this one's values in all unique keys.
  bool has_same_keys = false;
  // See AcquireRowLocks::announces_update.
  bool is_update_announced = false;
};

// The transaction has locked every version that these changes remove.
struct RowChanges {
  // New rows, with the columns of the table's schema.
  Batch rows;
  // Empty, or per row the version that it replaces.
  std::vector<RowVersion> replaced_versions;
  std::vector<int64_t> deleted_locators;
  // Rows whose new version is in another partition.
  std::vector<int64_t> moved_locators;
  // If set, receives the locator of each new row by the time that finish() returns.
  std::shared_ptr<std::vector<int64_t>> new_locators;
  // Lets the nodes keep the rows in memory to build larger segments. Only for plain inserts.
  bool has_more_rows = false;
};

enum class DuplicateKeyAction {
  kReportViolation,   // As INSERT does.
  kReportIndexBuild,  // As CREATE UNIQUE INDEX does.
  kRecord,            // See get_duplicate_key().
};

// Keeps at most one request in flight per node, because a request that meets an undecided key is
// sent again and must not be overtaken. After an exception, the writer may only be destroyed, and
// its subtransaction must abort.
class TableWriter {
 public:
  // Writes in the current subtransaction.
  TableWriter(std::shared_ptr<const TableDescriptor> table, CommandId command_id,
              DuplicateKeyAction duplicate_key_action = DuplicateKeyAction::kReportViolation);

  // Returns without waiting for the reply; may report a conflict of earlier changes.
  void write(RowChanges changes);
  // Waits until the nodes have applied all changes.
  void finish();
  // Returns whether finish() has a request to send.
  [[nodiscard]] bool has_announced_more_rows() const;
  // Makes finish() also flush the rows that the command's WriteOperator has buffered on the node.
  void adopt_buffer(NodeIndex node_index) { last_writes_[node_index].has_more_rows = true; }

  [[nodiscard]] const std::optional<DuplicateKey>& get_duplicate_key() const {
    return duplicate_key_;
  }

 private:
  struct NodeWrite {
    WriteRows request;
    // Sends the rows as AppendBufferedRows.
    bool has_more_rows = false;
    // Sends FlushBufferedRows.
    bool is_flush = false;
    // The request's rows within RowChanges::rows.
    std::vector<uint32_t> row_indexes;
    std::shared_ptr<std::vector<int64_t>> new_locators;
    std::optional<PendingReply> reply;
  };

  [[nodiscard]] std::vector<NodeIndex> choose_nodes(const RowChanges& changes) const;
  [[nodiscard]] std::vector<NodeWrite> split_changes(const RowChanges& changes) const;
  void send_write(NodeIndex node_index, NodeWrite write);
  void send_request(NodeIndex node_index);
  // Returns the first row id, or nullopt if a duplicate key was recorded or nothing was in flight.
  std::optional<RowId> await_reply(NodeIndex node_index);
  void copy_to_replicas();

  std::shared_ptr<const TableDescriptor> table_;
  CommandId command_id_;
  SubTransactionId subtransaction_id_;
  DuplicateKeyAction duplicate_key_action_;
  // Indexed by node.
  std::vector<NodeWrite> last_writes_;
  std::optional<DuplicateKey> duplicate_key_;
};

// Returns the node of each row.
std::vector<NodeIndex> hash_to_nodes(std::span<const Vector> distribution_key);

// Raises the host's error for a duplicate in the index `key.key_id` of the table.
[[noreturn]] void report_duplicate_key(const TableDescriptor& table, const DuplicateKey& key,
                                       DuplicateKeyAction action);

}  // namespace mpp
