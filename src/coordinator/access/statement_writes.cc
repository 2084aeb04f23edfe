#include "coordinator/access/statement_writes.h"

#include "coordinator/access/key_order/updated_keys.h"
#include "coordinator/write/transaction_writes.h"
#include "postgres/error_boundary.h"

extern "C" {
#include "access/xact.h"
}

namespace mpp {
namespace {

// A query that a function runs for each row of an outer INSERT leaves that statement's buffer
// alone.
void complete_statement_writes(const QueryDesc& query, bool has_all_changes) {
  if (!is_modification(query)) return;
  call_cpp([&] {
    const std::vector<SubTransactionId>& running = get_transaction_writes().running_modifications;
    const bool is_nested = !running.empty() && running.back() == GetCurrentSubTransactionId();
    get_write_buffers().complete_statement(query.estate->es_output_cid, is_nested);
    if (has_all_changes) check_updated_keys(query.estate->es_output_cid);
  });
}

}  // namespace

bool is_modification(const QueryDesc& query) {
  return query.operation != CMD_SELECT || query.plannedstmt->hasModifyingCTE;
}

// After an error, the end of the subtransaction removes the entry.
void run_as_modification(const QueryDesc& query, absl::FunctionRef<void()> run) {
  if (!is_modification(query)) return run();
  call_cpp([] {
    get_transaction_writes().running_modifications.push_back(GetCurrentSubTransactionId());
  });
  run();
  get_transaction_writes().running_modifications.pop_back();
}

void finish_statement_writes(const QueryDesc& query, absl::FunctionRef<void()> finish) {
  complete_statement_writes(query, !query.plannedstmt->hasModifyingCTE);
  run_as_modification(query, finish);
  complete_statement_writes(query, true);
}

}  // namespace mpp
