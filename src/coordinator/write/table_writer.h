#pragma once

// Sends batches of changes to the leaders of their shards. All functions throw Error or
// PostgresError.

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <variant>
#include <vector>

#include "coordinator/catalog/table_descriptor.h"
#include "coordinator/cluster/session/node_client.h"

namespace mpp {

struct RowVersion {
  int64_t locator = 0;
  // kInvalidRowId if there is no such version.
  RowId origin = kInvalidRowId;
  // The new version has this one's values in all unique keys.
  bool has_same_keys = false;
  // See RowLockOptions::has_update_intent.
  bool has_update_intent = false;
  // See WriteRows::key_update_origins.
  bool is_key_update = false;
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

// Keeps at most one request in flight per shard, because a request that meets an undecided key is
// sent again and must not be overtaken. After an exception, the writer may only be destroyed, and
// its subtransaction must abort, unless can_resume().
class TableWriter {
 public:
  // Writes in the current subtransaction.
  TableWriter(std::shared_ptr<const TableDescriptor> table, CommandId command_id,
              DuplicateKeyAction duplicate_key_action = DuplicateKeyAction::kReportViolation);

  // Precondition: all earlier changes are finished.
  void set_command_id(CommandId command_id) { command_id_ = command_id; }
  // Returns without waiting for the reply; may report a conflict of earlier changes.
  void write(RowChanges changes);
  // Makes all shards number the table's later rows from at least `min_row_id`.
  void skip_row_ids(RowId min_row_id);
  // Waits until the nodes have applied all changes.
  void finish();
  // Starts to insert the rows that this writer, and the command's WriteOperator on `node_indexes`,
  // have buffered on the nodes. finish() must be called next.
  void start_flush(std::span<const NodeIndex> node_indexes);
  // Returns whether the current role is the one for which conflicts are reported.
  [[nodiscard]] bool has_current_role() const { return role_oid_ == GetUserId(); }
  // Returns whether the last call ended in a wait for a reply. If a cancel has interrupted that
  // wait within finish(), and there were no node buffers, finish() may be called again.
  [[nodiscard]] bool can_resume() const { return is_awaiting_reply_; }
  // Returns whether finish() has a request to send.
  [[nodiscard]] bool has_node_buffers() const { return !buffering_nodes_.empty(); }

  [[nodiscard]] const std::optional<DuplicateKey>& get_duplicate_key() const {
    return duplicate_key_;
  }

 private:
  struct ShardChanges {
    WriteRows request;
    // The shard's rows within RowChanges::rows.
    std::vector<uint32_t> row_indexes;
  };

  // The reply to a WriteShards request.
  struct SharedReply {
    PendingReply pending;
    // Empty until the reply has been awaited.
    std::vector<WriteRowsReply> shards;
  };

  struct PendingWrite {
    NodeIndex node_index = 0;
    // Kept in case it must be sent again.
    std::variant<WriteRows, AppendBufferedRows, FlushBufferedRows> request;
    std::vector<uint32_t> row_indexes;
    std::shared_ptr<std::vector<int64_t>> new_locators;
    std::optional<PendingReply> reply;
    // Replaces `reply` if the request was sent as the element `shared_index` of a WriteShards.
    std::shared_ptr<SharedReply> shared_reply;
    size_t shared_index = 0;
  };

  [[nodiscard]] std::map<ShardId, ShardChanges> split_changes(const RowChanges& changes) const;
  void send_request(PendingWrite& write) const;
  // Precondition: `writes` are WriteRows requests to one node.
  void send_shared_request(std::span<PendingWrite* const> writes) const;
  static WriteRowsReply take_reply(PendingWrite& write);
  void await_reply(PendingWrite& write);

  std::shared_ptr<const TableDescriptor> table_;
  CommandId command_id_;
  SubTransactionId subtransaction_id_;
  DuplicateKeyAction duplicate_key_action_;
  // Its privileges decide whether an error shows the key, also if a SECURITY DEFINER function
  // causes the flush.
  Oid role_oid_ = GetUserId();
  std::map<ShardId, PendingWrite> last_writes_;
  // The nodes that hold rows of the command in their buffers.
  std::set<NodeIndex> buffering_nodes_;
  std::vector<PendingWrite> flushes_;
  std::optional<DuplicateKey> duplicate_key_;
  bool is_awaiting_reply_ = false;
};

// Raises PostgreSQL's error for a duplicate in the index `key.key_id` of the table.
[[noreturn]] void report_duplicate_key(const TableDescriptor& table, const DuplicateKey& key,
                                       DuplicateKeyAction action);
[[noreturn]] void report_unique_violation(Relation table, Relation index, const Datum* values,
                                          const bool* nulls, DuplicateKeyAction action);

}  // namespace mpp
