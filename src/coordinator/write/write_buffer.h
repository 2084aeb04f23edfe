#pragma once

// Collects the rows that the host writes one at a time. All functions throw Error or HostError.

#include <optional>
#include <span>

#include "coordinator/write/row_slot.h"
#include "coordinator/write/table_writer.h"

namespace mpp {

// Inserts the row, or replaces a locked version with it. Gives the slot a provisional ctid.
void buffer_row(Relation relation, CommandId command_id, TupleTableSlot* slot,
                RowVersion replaced_version = {});
// Makes the command write each row at once, so that its ctid is not provisional.
void require_final_ctids(CommandId command_id);
void buffer_deletion(Relation relation, CommandId command_id, int64_t locator, bool is_moved);

// Inserts the row at once and sets the slot's ctid, unless it returns a conflict.
std::optional<DuplicateKey> try_insert_row(Relation relation, CommandId command_id,
                                           TupleTableSlot* slot);

// Returns the command that removed the version, if the node may not know of that yet.
std::optional<CommandId> find_buffered_removal(StorageId storage_id, int64_t locator);

// Returns the locator of a ctid, which may be provisional.
int64_t resolve_item_pointer(const TableDescriptor& table, const ItemPointerData& item_pointer);

// For a provisional ctid, returns its locator and those of the rows that were sent after it in the
// same batch. Otherwise returns nothing.
std::span<const int64_t> list_following_locators(const TableDescriptor& table,
                                                 const ItemPointerData& item_pointer);

// Returns once the nodes have applied all writes.
void flush_writes();
// As flush_writes(), but does not wait for replies that cannot require another request.
void send_final_writes();
// Sends the writes of this and later commands, and waits for those that may have a key conflict.
// The others can fail only with their node, which the next flush or the commit reports.
// Announced updates are only queued, and leave with the next request to their node.
void complete_statement_writes(CommandId command_id);

// Forgets the writes of this subtransaction and its descendants. Does not throw.
void discard_writes(SubTransactionId subtransaction_id);

}  // namespace mpp
