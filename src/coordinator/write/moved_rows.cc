#include "coordinator/write/moved_rows.h"

#include "coordinator/write/transaction_writes.h"
#include "postgres/error_boundary.h"

extern "C" {
#include "access/xact.h"
#include "parser/parsetree.h"
}

namespace mpp {
namespace {

struct RunningStatement {
  const PlannedStmt* plan = nullptr;
  const RunningStatement* enclosing_statement = nullptr;
  bool records_moves = false;
};

const RunningStatement* running_statement = nullptr;

bool may_recheck_table(const PlannedStmt& plan, Oid table_oid) {
  const auto is_table = [&](int index) { return rt_fetch(index, plan.rtable)->relid == table_oid; };
  foreach_node(PlanRowMark, mark, plan.rowMarks) {
    if (RowMarkRequiresRowShareLock(mark->markType) && is_table(static_cast<int>(mark->rti)))
      return true;
  }
  if (plan.commandType == CMD_INSERT && !plan.hasModifyingCTE) return false;
  foreach_int(index, plan.resultRelations) {
    if (is_table(index)) return true;
  }
  return false;
}

// The root of an upsert may also be an MppModify.
bool may_update_rows(const PlannedStmt& plan) {
  const auto* root = reinterpret_cast<const ModifyTable*>(plan.planTree);
  return plan.hasModifyingCTE || plan.commandType == CMD_UPDATE || plan.commandType == CMD_MERGE ||
         (plan.commandType == CMD_INSERT &&
          (!IsA(root, ModifyTable) || root->onConflictAction == ONCONFLICT_UPDATE));
}

bool may_move_rechecked_rows(const PlannedStmt& plan) {
  if (!may_update_rows(plan) || IsolationUsesXactSnapshot()) return false;
  for (const RunningStatement* statement = running_statement; statement != nullptr;
       statement = statement->enclosing_statement) {
    foreach_int(index, plan.resultRelations) {
      if (may_recheck_table(*statement->plan, rt_fetch(index, plan.rtable)->relid)) return true;
    }
  }
  return false;
}

}  // namespace

void track_rechecks(const QueryDesc& query, absl::FunctionRef<void()> run) {
  const RunningStatement statement{query.plannedstmt, running_statement,
                                   may_move_rechecked_rows(*query.plannedstmt)};
  if (statement.records_moves)
    call_cpp([&] { get_write_buffers().track_rows(query.estate->es_output_cid); });
  running_statement = &statement;
  PG_TRY();
  {
    run();
  }
  PG_FINALLY();
  {
    running_statement = statement.enclosing_statement;
  }
  PG_END_TRY();
}

bool are_moves_recorded() {
  return running_statement != nullptr && running_statement->records_moves;
}

void record_move(const TableDescriptor& table, CommandId command_id, int64_t old_locator,
                 const ItemPointerData& new_item_pointer) {
  if (!get_write_buffers().are_rows_tracked(command_id)) return;
  get_transaction_writes().row_moves[{table.schema.storage_id, old_locator}] = {command_id,
                                                                                new_item_pointer};
}

RowResult follow_moves(const RowCache& cache, int64_t& locator) {
  const auto& moves = get_transaction_writes().row_moves;
  while (true) {
    const RowResult last = cache.read_last_version(locator);
    locator = make_row_locator(get_locator_shard(locator), last.row_id);
    const auto move = moves.find({cache.get_table().schema.storage_id, locator});
    // The move of another command was rolled back.
    if (last.status != RowStatus::kSelfModified || move == moves.end() ||
        move->second.command_id != last.command_id) {
      return last;
    }
    locator =
        get_write_buffers().resolve_item_pointer(cache.get_table(), move->second.item_pointer);
  }
}

}  // namespace mpp
