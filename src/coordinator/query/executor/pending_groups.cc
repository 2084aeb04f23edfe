#include "coordinator/query/executor/pending_groups.h"

#include "common/fault_point.h"
#include "coordinator/cluster/session/transaction.h"
#include "coordinator/cluster/shared/shared_change_log.h"
#include "coordinator/derived_catalog/derived_activity.h"
#include "coordinator/query/distributed_query.h"
#include "coordinator/query/evaluation_error.h"
#include "coordinator/query/executor/speculative_run.h"
#include "coordinator/query/node_assignment.h"
#include "coordinator/query/optimization/query_optimization.h"
#include "coordinator/query/view_definition/view_binding.h"
#include "engine/change_log/changed_rows.h"
#include "planner/plan_tree.h"

extern "C" {
#include "catalog/pg_class_d.h"
#include "storage/latch.h"
#include "storage/lmgr.h"
#include "utils/wait_event.h"
}

namespace mpp {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::chrono::milliseconds kPollInterval{5};
// A session that is stalled while it aggregates delays the others only this long.
constexpr std::chrono::seconds kWaitTimeout{3};

// Returns null if no source has changed.
std::shared_ptr<const QueryPlan> plan_groups(const DerivedTable& view, Snapshot snapshot,
                                             const TransactionContext& reader,
                                             const LoggedViewChanges& changes) {
  BoundQuery query;
  ViewBinder binder(query.plan, query.tables, view, reader.snapshot);
  binder.use_logged_changes({changes.sources});
  std::vector<SignedRows> terms = binder.bind_pending_terms();
  if (terms.empty()) return nullptr;
  SignedRows groups = merge_signed_rows(query.plan, *get_view_definition(view.object_oid),
                                        append_signed_rows(query.plan, std::move(terms)));
  query.plan.root =
      make_node(LimitOperator{ChangeLog::kMaxSelectedRowCount + 1}, std::move(groups.node));
  query.plan.root.output_columns = std::move(groups.columns);
  // As in an advance, a changed dimension may be joined with a copy.
  query.copied_versions.to_snapshot = reader.snapshot;
  optimize_bound_query(query, snapshot, {.may_read_derived_tables = true});
  avoid_cut_links(query.plan);
  return std::make_shared<const QueryPlan>(std::move(query.plan));
}

CapturedChanges compute_groups(const DerivedTable& view, Snapshot snapshot,
                               const TransactionContext& reader, const LoggedViewChanges& changes) {
  const std::shared_ptr<const QueryPlan> plan = plan_groups(view, snapshot, reader, changes);
  if (plan == nullptr) return {.is_complete = true};
  RowLayout layout = {{kRowIdColumn, TypeId::kInt64}};
  for (const ColumnId column_id : plan->root.output_columns)
    layout.emplace_back(layout.size(), plan->column_types[column_id].id);
  const std::unique_ptr<DistributedQuery> query = DistributedQuery::start(plan, snapshot);
  ChangedRows rows;
  size_t byte_count = 0;
  for (Batch batch; query->fetch_batch(batch);) {
    byte_count += batch.get_byte_count();
    if (rows.get_row_count() + batch.row_count > ChangeLog::kMaxSelectedRowCount ||
        byte_count > 2 * ChangeLog::kMaxSelectedBytes)
      return {};
    if (batch.row_count == 0) continue;
    // No group is deleted, so it needs neither a distinct row id nor a shard.
    const Vector zeros = make_constant_vector(TypeId::kInt64, int64_t{0}, batch.row_count);
    batch.columns.insert(batch.columns.begin(), zeros);
    batch.columns.push_back(zeros);
    rows.append_rows(layout, batch);
  }
  return {true, rows.get_row_count(), rows.encode()};
}

// The query itself may need neither the rows that fail, nor an extreme, a copy or the memory.
bool is_avoidable_error(const Error& error) {
  const std::string& code = error.get_info().sqlstate;
  return is_evaluation_error(error) || code.starts_with("53") || code.starts_with("54M") ||
         code == sqlstate::kSnapshotTooOld;
}

// Returns nullopt if the log has no groups yet that decide the result of aggregate_pending_rows().
std::optional<bool> check_existing_groups(const DerivedTable& view,
                                          const TransactionContext& reader) {
  const std::optional<PendingGroups> groups = find_pending_groups(view);
  if (!groups) return std::nullopt;
  // Groups for an older snapshot would replace those that newer queries use.
  if (!groups->selection || !reader.snapshot.is_at_or_after(groups->target)) return false;
  const std::optional<LoggedViewChanges> changes = select_grouped_changes(view, groups, reader);
  if (changes && !should_extend_groups(view, *changes)) return true;
  return std::nullopt;
}

// An abort releases the lock too.
bool try_lock_groups(const DerivedTable& view) {
  return call_postgres([&] {
    return ConditionalLockDatabaseObject(RelationRelationId, view.storage_oid, 0, ExclusiveLock);
  });
}

void unlock_groups(const DerivedTable& view) {
  call_postgres(
      [&] { UnlockDatabaseObject(RelationRelationId, view.storage_oid, 0, ExclusiveLock); });
}

void append_groups(ChangeLog& log, const DerivedTable& view, Snapshot snapshot,
                   const TransactionContext& reader) {
  hit_fault_point("view_before_aggregation");
  std::optional<PendingGroups> groups = find_pending_groups(view);
  std::optional<LoggedViewChanges> changes = select_grouped_changes(view, groups, reader);
  if (!changes) {
    groups = {hash_view_base(view)};
    changes = select_view_changes(view, reader);
  }
  // Other groups only spare a join of few rows.
  if (changes->sources.size() < view.sources.size()) request_advance(view.object_oid);
  CapturedChanges rows;
  run_speculatively([&] { rows = compute_groups(view, snapshot, reader, *changes); },
                    is_avoidable_error);
  groups.value().target = reader.snapshot;
  log.append_groups(get_view_storage_id(view), std::move(groups.value()), rows, Clock::now());
}

}  // namespace

bool aggregate_pending_rows(const DerivedTable& view, Snapshot snapshot) {
  const TransactionContext reader = make_read_context(snapshot);
  // This fails, for example, if the transaction has written a source.
  if (!select_changes_after_groups(view, reader.snapshot, reader)) return false;
  for (const Clock::time_point deadline = Clock::now() + kWaitTimeout; Clock::now() < deadline;) {
    const bool is_locked = try_lock_groups(view);
    std::optional<bool> has_groups = check_existing_groups(view, reader);
    if (is_locked && !has_groups) {
      append_groups(*find_change_log(), view, snapshot, reader);
      has_groups = check_existing_groups(view, reader).value_or(false);
    }
    if (is_locked) unlock_groups(view);
    if (has_groups) return *has_groups;
    call_postgres([] {
      WaitLatch(MyLatch, WL_LATCH_SET | WL_TIMEOUT | WL_EXIT_ON_PM_DEATH, kPollInterval.count(),
                PG_WAIT_EXTENSION);
      ResetLatch(MyLatch);
      CHECK_FOR_INTERRUPTS();
    });
  }
  return false;
}

}  // namespace mpp
