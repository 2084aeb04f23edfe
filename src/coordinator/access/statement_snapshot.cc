#include "coordinator/access/statement_snapshot.h"

#include "coordinator/analysis/postgres_tree.h"
#include "coordinator/catalog/heap_conversions.h"
#include "coordinator/catalog/table_descriptor.h"
#include "coordinator/cluster/session/transaction.h"
#include "postgres/postgres_objects.h"
#include "storage/storage_id.h"

extern "C" {
#include "access/xact.h"
#include "utils/snapmgr.h"
}

namespace mpp {
namespace {

// The locks of an attempt stay, so only a new partition can make another attempt necessary.
constexpr int kMaxRenewalCount = 10;

struct RenewableSnapshot {
  Snapshot snapshot = nullptr;
  int transaction_level = 0;
};

// Empty while the planner runs, so that a nested call does not renew it behind the outer one.
RenewableSnapshot renewable;

bool plans_query(Node* statement) {
  switch (nodeTag(statement)) {
    case T_CopyStmt:
      return !as<CopyStmt>(statement)->is_from;
    case T_CreateTableAsStmt:
    case T_DeclareCursorStmt:
    case T_ExecuteStmt:
    case T_ExplainStmt:
    case T_RefreshMatViewStmt:
      return true;
    default:
      return false;
  }
}

// An executor or a portal would have registered the snapshot, or pushed it again.
bool can_renew_active_snapshot() {
  return renewable.snapshot != nullptr && ActiveSnapshotSet() &&
         GetActiveSnapshot() == renewable.snapshot && renewable.snapshot->active_count == 1 &&
         renewable.snapshot->regd_count == 0 &&
         renewable.transaction_level == GetCurrentTransactionNestLevel();
}

bool has_newer_storage(Oid table_oid, Snapshot snapshot) {
  const OpenRelation table(table_oid);
  if (!is_distributed_table(table.get())) return is_converted_after(table.get(), snapshot);
  const StorageId storage_id = describe_table(table.get())->schema.storage_id;
  return !is_finished_in_snapshot(get_creator_gxid(storage_id), snapshot);
}

bool reads_newer_storage(const PlannedStmt& plan, Snapshot snapshot) {
  foreach_node(RangeTblEntry, entry, plan.rtable) {
    if (entry->rtekind == RTE_RELATION && RELKIND_HAS_STORAGE(entry->relkind) &&
        has_newer_storage(entry->relid, snapshot)) {
      return true;
    }
  }
  return false;
}

void push_renewable_snapshot(Snapshot source) {
  PushCopiedSnapshot(source);
  renewable = {GetActiveSnapshot(), GetCurrentTransactionNestLevel()};
}

}  // namespace

void run_with_renewable_snapshot(UtilityCall call, UtilityStage next_stage) {
  if (!plans_query(call.plan->utilityStmt) || IsolationUsesXactSnapshot() || !ActiveSnapshotSet())
    return next_stage(call);
  const RenewableSnapshot outer = renewable;
  push_renewable_snapshot(GetActiveSnapshot());
  PG_TRY();
  {
    next_stage(call);
  }
  PG_FINALLY();
  {
    renewable = outer;
  }
  PG_END_TRY();
  PopActiveSnapshot();
}

PlannedStmt* plan_with_current_storages(Query* query,
                                        absl::FunctionRef<PlannedStmt*(Query*)> plan) {
  for (int count = 0; count < kMaxRenewalCount && can_renew_active_snapshot(); ++count) {
    const RenewableSnapshot current = std::exchange(renewable, {});
    // The planner changes its input.
    PlannedStmt* statement = plan(std::exchange(query, copy_node(query)));
    renewable = current;
    if (is_reading_past() || !can_renew_active_snapshot() ||
        !call_cpp([&] { return reads_newer_storage(*statement, current.snapshot); })) {
      return statement;
    }
    PopActiveSnapshot();
    push_renewable_snapshot(GetTransactionSnapshot());
  }
  return plan(query);
}

void note_snapshot_use() { renewable = {}; }

}  // namespace mpp
