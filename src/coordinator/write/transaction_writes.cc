#include "coordinator/write/transaction_writes.h"

namespace mpp {
namespace {

std::optional<TransactionWrites> current_writes;

}  // namespace

TransactionWrites& get_transaction_writes() {
  return current_writes ? *current_writes : current_writes.emplace();
}

void prepare_for_utility_statement() {
  if (!current_writes) return;
  current_writes->pending_references.clear();
  if (!current_writes->running_modifications.empty()) current_writes->buffers.flush_all();
}

void discard_transaction_writes() { current_writes.reset(); }

void discard_subtransaction_writes(SubTransactionId subtransaction_id) {
  if (!current_writes) return;
  current_writes->buffers.discard_subtransaction(subtransaction_id);
  // The caches record locks and removals, which the rollback undoes.
  current_writes->row_caches.clear();
  current_writes->pending_references.clear();
  std::erase_if(current_writes->running_modifications,
                [&](SubTransactionId id) { return id >= subtransaction_id; });
  current_writes->speculative_conflict.reset();
  current_writes->checked_exclusion_oid = InvalidOid;
}

}  // namespace mpp
