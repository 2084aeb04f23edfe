#include "coordinator/write/transaction_writes.h"

#include <algorithm>

#include "coordinator/session_state/transaction_local.h"
#include "postgres/error_boundary.h"

extern "C" {
#include "access/xact.h"
#include "nodes/parsenodes.h"
}

namespace mpp {
namespace {

TransactionLocal<TransactionWrites> current_writes;

}  // namespace

TransactionWrites& get_transaction_writes() { return *current_writes; }

void prepare_for_utility_statement(const Node* statement) {
  if (current_writes.find_value() == nullptr) return;
  current_writes->pending_references.clear();
  const bool starts_savepoint =
      IsA(statement, TransactionStmt) &&
      reinterpret_cast<const TransactionStmt*>(statement)->kind == TRANS_STMT_SAVEPOINT;
  // A cancel within the savepoint must not interrupt an earlier write, which would then fail the
  // whole transaction.
  if (starts_savepoint || !current_writes->running_modifications.empty())
    current_writes->buffers.flush_all();
}

void TransactionWrites::discard_subtransaction(SubTransactionId subtransaction_id) {
  buffers.discard_subtransaction(subtransaction_id);
  // The caches record locks and removals, which the rollback undoes.
  row_caches.clear();
  pending_references.clear();
  std::erase_if(running_modifications,
                [&](SubTransactionId id) { return id >= subtransaction_id; });
  speculative_conflict.reset();
  checked_exclusion_oid = InvalidOid;
}

void note_partition_move(Oid partition_oid, CommandId command_id) {
  const TransactionId xid = call_postgres(GetCurrentTransactionId);
  CommandId& last_command_id = get_transaction_writes().partition_moves[partition_oid][xid];
  last_command_id = std::max(last_command_id, command_id);
}

bool has_partition_move_since(Oid partition_oid, CommandId first_command_id) {
  return std::ranges::any_of(
      get_transaction_writes().partition_moves[partition_oid], [&](const auto& move) {
        const auto [xid, command_id] = move;
        return command_id >= first_command_id && TransactionIdIsCurrentTransactionId(xid);
      });
}

}  // namespace mpp
