#pragma once

// Collects the rows that PostgreSQL writes one at a time. All functions throw Error or
// PostgresError.

#include <absl/functional/function_ref.h>

#include <list>
#include <map>
#include <optional>
#include <set>
#include <span>

#include "coordinator/write/row_slot.h"
#include "coordinator/write/table_writer.h"

namespace mpp {

class WriteBuffer;

// Maps the provisional locators of buffered rows to the final ones, which are known only when the
// shards' leaders have assigned the row ids.
struct ProvisionalLocators {
  // By the provisional locator of a batch's first row: the locators of all its rows.
  std::map<int64_t, std::shared_ptr<std::vector<int64_t>>> batches;
  // The keys of `batches`, by the storage of their rows.
  std::map<StorageId, std::vector<int64_t>> storage_batches;
  int64_t reserved_count = 0;
};

// The buffers of one transaction.
class WriteBuffers {
 public:
  WriteBuffers();
  ~WriteBuffers();

  // Inserts the row, or replaces a locked version with it. Gives the slot a provisional ctid.
  void buffer_row(Relation relation, CommandId command_id, TupleTableSlot* slot,
                  RowVersion replaced_version = {});
  // Makes the command write each row at once, so that its ctid is not provisional.
  void require_final_ctids(CommandId command_id);
  // Makes the provisional ctids of the command resolvable. Precondition: it has buffered no row.
  void track_rows(CommandId command_id) { tracked_commands_.insert(command_id); }
  [[nodiscard]] bool are_rows_tracked(CommandId command_id) const {
    return tracked_commands_.contains(command_id);
  }
  // The foreign keys of a partitioned table fetch each row that the command moves, even from a
  // partition that has just been detached and has no trigger. Has the same precondition.
  void expect_root_triggers(CommandId command_id) { root_trigger_commands_.insert(command_id); }
  void buffer_deletion(Relation relation, CommandId command_id, int64_t locator, bool is_moved);

  // Inserts the row at once and sets the slot's ctid, unless it returns a conflict.
  std::optional<DuplicateKey> try_insert_row(Relation relation, CommandId command_id,
                                             TupleTableSlot* slot);

  // Returns the command that removed the version, if the node may not know of that yet.
  std::optional<CommandId> find_buffered_removal(StorageId storage_id, int64_t locator) const;

  // Returns the locator of a ctid, which may be provisional.
  int64_t resolve_item_pointer(const TableDescriptor& table, const ItemPointerData& item_pointer);

  // For a provisional ctid, returns its locator and those of the rows that were sent after it in
  // the same batch. Otherwise returns nothing.
  std::span<const int64_t> list_following_locators(const TableDescriptor& table,
                                                   const ItemPointerData& item_pointer);

  // Passes the final locator of each row of the storage that has a resolvable provisional ctid.
  void visit_tracked_rows(StorageId storage_id, absl::FunctionRef<void(int64_t)> visit);
  // Returns once the nodes have all rows that a lookup by key in the table could find.
  void flush_new_keys(const TableDescriptor& table);
  // Checks the keys of the table's buffered rows, before a later change can free one of them.
  void flush_unchecked_keys(const TableDescriptor& table);
  // Returns once the nodes have applied all writes.
  void flush_all();
  // As flush_all(), but does not wait for replies that cannot require another request.
  void send_final_requests();
  // Sends the writes of this and later commands, and waits for those that may have a key conflict.
  // The others can fail only with their node, which the next flush or the commit reports.
  // Updates whose locks had an update intent are only queued, and are sent with the next request to
  // their node.
  //
  // `is_nested` means that the statement runs, for example in a trigger, within another
  // modification in the same subtransaction. Its error would abort that one too, so its plain
  // inserts stay buffered until the outer statement completes.
  void complete_statement(CommandId command_id, bool is_nested);

  // Forgets the writes of this subtransaction and its descendants. Does not throw.
  void discard_subtransaction(SubTransactionId subtransaction_id);

 private:
  WriteBuffer& get_buffer(Relation relation, CommandId command_id);
  void flush_storage(StorageId storage_id);
  void await_acknowledgements();

  // One buffer per storage keeps a table's writes in order.
  std::map<StorageId, std::unique_ptr<WriteBuffer>> buffers_;
  // Buffers of earlier commands that have no request left to send, so that later writes cannot
  // overtake them.
  std::list<std::unique_ptr<WriteBuffer>> unacknowledged_buffers_;
  ProvisionalLocators provisional_locators_;
  std::set<CommandId> commands_with_final_ctids_;
  std::set<CommandId> tracked_commands_;
  std::set<CommandId> root_trigger_commands_;
};

}  // namespace mpp
