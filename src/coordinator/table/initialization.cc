#include "coordinator/access/index_interception.h"
#include "coordinator/access/path_restriction.h"
#include "coordinator/access/row_prefetch.h"
#include "coordinator/access/size_functions.h"
#include "coordinator/catalog/logical_decoding.h"
#include "coordinator/cluster/transaction.h"
#include "coordinator/coordinator.h"
#include "coordinator/ddl/utility_statement.h"
#include "coordinator/write/row_cache.h"
#include "coordinator/write/row_wait.h"
#include "coordinator/write/write_buffer.h"
#include "host/error_boundary.h"

extern "C" {
#include "access/xact.h"
#include "executor/executor.h"
}

namespace mpp {
namespace {

ExecutorRun_hook_type next_run_hook;
ExecutorFinish_hook_type next_finish_hook;

// A query that a function runs for each row of an outer INSERT leaves that statement's buffer
// alone.
void flush_statement_writes(const QueryDesc* query) {
  if (query->operation == CMD_SELECT && !query->plannedstmt->hasModifyingCTE) return;
  call_cpp([&] { complete_statement_writes(query->estate->es_output_cid); });
}

void run_executor(QueryDesc* query, ScanDirection direction, uint64 row_limit) {
  install_row_prefetch(query, row_limit == 0);
  (next_run_hook != nullptr ? next_run_hook : standard_ExecutorRun)(query, direction, row_limit);
}

// Conflicts are reported before AFTER triggers run, and again after the host has completed the
// statement's WITH queries.
void finish_executor(QueryDesc* query) {
  flush_statement_writes(query);
  (next_finish_hook != nullptr ? next_finish_hook : standard_ExecutorFinish)(query);
  flush_statement_writes(query);
}

// The cache records locks and removals, which a rollback undoes.
void forget_writes(SubTransactionId subtransaction_id) {
  discard_writes(subtransaction_id);
  RowCache::clear_all();
  set_speculative_conflict(std::nullopt);
}

void handle_transaction_event(XactEvent event, void* /*argument*/) {
  if (event == XACT_EVENT_PRE_COMMIT) call_cpp(log_undecodable_changes);
  if (event != XACT_EVENT_COMMIT && event != XACT_EVENT_ABORT && event != XACT_EVENT_PREPARE)
    return;
  forget_writes(TopSubTransactionId);
  reset_row_lock_requests();
}

void handle_subtransaction_event(SubXactEvent event, SubTransactionId subtransaction_id,
                                 SubTransactionId /*parent_id*/, void* /*argument*/) {
  if (event == SUBXACT_EVENT_ABORT_SUB) forget_writes(subtransaction_id);
}

}  // namespace

void initialize_tables() {
  install_utility_hooks();
  install_planner_hooks();
  install_size_function_hook();
  next_run_hook = std::exchange(ExecutorRun_hook, run_executor);
  next_finish_hook = std::exchange(ExecutorFinish_hook, finish_executor);
  RegisterXactCallback(handle_transaction_event, nullptr);
  RegisterSubXactCallback(handle_subtransaction_event, nullptr);
  register_decoding_resource_manager();
  set_write_callbacks(flush_writes, send_final_writes);
}

}  // namespace mpp
