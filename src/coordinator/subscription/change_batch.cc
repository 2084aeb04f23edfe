#include "coordinator/subscription/change_batch.h"

#include <absl/cleanup/cleanup.h>

#include <map>

#include "coordinator/subscription/net_changes.h"
#include "coordinator/subscription/target_table.h"
#include "postgres/postgres_objects.h"

extern "C" {
#include "access/xact.h"
#include "catalog/pg_inherits.h"
#include "catalog/pg_subscription_rel.h"
#include "replication/worker_internal.h"
#include "utils/inval.h"
}

namespace mpp {
namespace {

// By local table. Any change of a table's definition clears it, since that may be a partition.
absl::flat_hash_map<Oid, ApplyMethod> table_methods;

ApplyMethod choose_table_method(Oid table_oid) {
  ApplyMethod method = ApplyMethod::kIndependent;
  const List* table_oids =
      call_postgres([&] { return find_all_inheritors(table_oid, AccessShareLock, nullptr); });
  foreach_oid(member_oid, table_oids) {
    const OpenRelation relation(member_oid, NoLock);
    if (has_replica_trigger(relation.get())) return ApplyMethod::kOrdered;
    if (!is_distributed_table(relation.get())) continue;
    // Its check can fail the commit, which is not repeated with fewer source transactions.
    if (describe_table(relation.get())->has_checked_index) return ApplyMethod::kOrdered;
    method = ApplyMethod::kBulk;
  }
  return method;
}

ApplyMethod get_table_method(Oid table_oid) {
  static bool has_callback = false;
  if (!std::exchange(has_callback, true))
    call_postgres(
        [] { CacheRegisterRelcacheCallback([](Datum, Oid) { table_methods.clear(); }, 0); });
  if (const auto found = table_methods.find(table_oid); found != table_methods.end())
    return found->second;
  const ApplyMethod method = choose_table_method(table_oid);
  return table_methods[table_oid] = method;
}

void describe_batch(void* finish_position) {
  const XLogRecPtr position = *static_cast<XLogRecPtr*>(finish_position);
  errcontext("processing a batch of remote data for subscription \"%s\", finished at %X/%X",
             MySubscription->name, static_cast<uint32>(position >> 32),
             static_cast<uint32>(position));
}

}  // namespace

ChangeBatch::ChangeBatch() {
  call_postgres([] {
    SetCurrentStatementStartTimestamp();
    if (IsTransactionState()) return;
    StartTransactionCommand();
    maybe_reread_subscription();
    MemoryContextSwitchTo(ApplyMessageContext);
  });
}

ApplyMethod ChangeBatch::get_method(const StreamMessage& change) {
  if (const auto found = methods_.find(change.get_relation_id()); found != methods_.end())
    return found->second;
  const LogicalRepRelMapEntry* entry = call_postgres([&] {
    LogicalRepRelMapEntry* opened = logicalrep_rel_open(change.get_relation_id(), RowExclusiveLock);
    logicalrep_rel_close(opened, NoLock);
    return opened;
  });
  const bool is_own_table = am_tablesync_worker() ? entry->localreloid == MyLogicalRepWorker->relid
                                                  : entry->state == SUBREL_STATE_READY;
  // PostgreSQL's handler ignores the changes of another worker's table. Once that worker is done,
  // it depends on the position of each source transaction whether they are ignored.
  ApplyMethod method = ApplyMethod::kIndependent;
  if (is_own_table) {
    method = get_table_method(entry->localreloid);
  } else if (!am_tablesync_worker() && entry->state == SUBREL_STATE_SYNCDONE) {
    method = ApplyMethod::kOrdered;
  }
  return methods_[change.get_relation_id()] = method;
}

void ChangeBatch::apply_table_changes(std::span<const StreamMessage* const> changes) const {
  std::vector<const StreamMessage*> remaining_changes;
  {
    XLogRecPtr position = finish_position_;
    ErrorContextCallback context{error_context_stack, describe_batch, &position};
    error_context_stack = &context;
    const absl::Cleanup pop_context = [&] { error_context_stack = context.previous; };
    call_postgres([] { PushActiveSnapshot(GetTransactionSnapshot()); });
    remaining_changes = write_net_changes(changes);
  }
  call_postgres([] {
    PopActiveSnapshot();
    CommandCounterIncrement();
  });
  for (const StreamMessage* change : remaining_changes) {
    check_for_interrupts();
    change->dispatch();
  }
}

void ChangeBatch::apply_changes(std::span<const StreamMessage* const> changes) {
  std::map<LogicalRepRelId, std::vector<const StreamMessage*>> bulk_changes;
  const auto apply_bulk_changes = [&] {
    for (const auto& [relation_id, table_changes] : std::exchange(bulk_changes, {}))
      apply_table_changes(table_changes);
  };
  for (const StreamMessage* change : changes) {
    check_for_interrupts();
    const ApplyMethod method = get_method(*change);
    if (method == ApplyMethod::kBulk) {
      bulk_changes[change->get_relation_id()].push_back(change);
      continue;
    }
    if (method == ApplyMethod::kOrdered) apply_bulk_changes();
    change->dispatch();
  }
  apply_bulk_changes();
}

}  // namespace mpp
