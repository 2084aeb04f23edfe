#include "coordinator/access/row_access.h"

#include <absl/cleanup/cleanup.h>

#include <ranges>

#include "coordinator/access/index/index_checks.h"
#include "coordinator/access/index/index_interception.h"
#include "coordinator/access/key_order/updated_keys.h"
#include "coordinator/access/open_readers.h"
#include "coordinator/access/prefetch/upsert_prefetch.h"
#include "coordinator/access/row_locking.h"
#include "coordinator/catalog/uncommitted_rewrites.h"
#include "coordinator/cluster/session/transaction.h"
#include "coordinator/write/foreign_key_checks.h"
#include "coordinator/write/moved_rows.h"
#include "coordinator/write/row_wait.h"
#include "coordinator/write/transaction_writes.h"
#include "postgres/error_boundary.h"

extern "C" {
#include "pgstat.h"
#include "tcop/pquery.h"
}

namespace mpp {
namespace {

// Returns whether no other transaction can have changed the row's status since it was cached.
bool has_current_status(const CachedRow* row) {
  return row != nullptr && row->result.status != RowStatus::kBlocked &&
         (row->held_mode > RowLockMode::kKeyShare || is_own_transaction(row->result.creator_gxid));
}

// Reads the version's current status. `snapshot` is an MVCC snapshot or SnapshotSelf.
bool is_row_visible(RowCache& cache, int64_t locator, Snapshot snapshot) {
  const bool is_mvcc = IsMVCCSnapshot(snapshot);
  for (;;) {
    if (!has_current_status(cache.find_row(locator))) cache.request_rows({&locator, 1}, {});
    const RowResult row = cache.find_row(locator)->result;
    if (is_mvcc && !is_creation_visible(row, snapshot)) return false;
    if (row.status == RowStatus::kOk) return true;
    if (row.status == RowStatus::kSelfModified)
      return is_mvcc && row.command_id >= snapshot->curcid;
    if (is_mvcc && !is_finished_in_snapshot(row.gxid, snapshot)) return true;
    if (row.status != RowStatus::kBlocked) return false;
    if (!settle_if_finished(row.gxid, locator)) return true;
  }
}

// A trigger event has a final ctid for an old version, and for the new row of an upsert.
void note_event_version(Relation relation, int64_t locator) {
  if (relation->trigdesc == nullptr) return;
  get_transaction_writes().event_rows.add_version(describe_table(relation)->schema.storage_id,
                                                  locator);
}

// Locks the version for an UPDATE or DELETE. On success the caller must buffer its removal.
TM_Result claim_version(Relation relation, RowCache& cache, int64_t locator, RowLockMode mode,
                        CommandId command_id, Snapshot crosscheck, TM_FailureData& failure) {
  if (crosscheck != InvalidSnapshot) check_storage_is_visible(relation, crosscheck);
  const TM_Result result = lock_version(
      relation, cache, locator,
      {.mode = mode, .command_id = command_id, .expects_recheck = !IsolationUsesXactSnapshot()},
      failure);
  if (result != TM_Ok) return result;
  RowResult& row = cache.find_row(locator)->result;
  if (crosscheck != InvalidSnapshot && !is_finished_in_snapshot(row.creator_gxid, crosscheck)) {
    return TM_Updated;
  }
  row.status = RowStatus::kSelfModified;
  row.command_id = command_id;
  if (mode == RowLockMode::kExclusive) cache.forget_key_holders();
  note_event_version(relation, locator);
  return TM_Ok;
}

// An upsert looks its key up again after a concurrent update, and the next transaction in the row's
// queue would overtake it every time. After the second time, it queues for the newest version.
void queue_for_missed_row(Relation relation, int64_t locator, const LockRequest& request) {
  const int64_t origin = make_row_locator(get_locator_shard(locator),
                                          get_row_cache(relation).find_row(locator)->result.origin);
  if (std::exchange(get_transaction_writes().last_missed_origin, origin) != origin) return;
  lock_rows_in_order({relation,
                      {.mode = request.mode,
                       .command_id = request.command_id,
                       .is_newest_version_requested = true,
                       .may_be_removed = true}},
                     {&locator, 1});
}

roaring::Roaring64Map& get_locked_locators(const RowCache& cache) {
  return get_transaction_writes().locked_locators[cache.get_table().schema.storage_id];
}

roaring::Roaring64Map& get_exclusive_locators(const RowCache& cache) {
  return get_transaction_writes().exclusive_locators[cache.get_table().schema.storage_id];
}

void describe_new_row(Relation relation, TupleTableSlot* slot, TransactionId xmax) {
  slot->tts_tableOid = RelationGetRelid(relation);
  set_slot_transactions(slot, GetTopTransactionId(), xmax);
}

// AFTER triggers fetch a statement's new rows in the order in which they were written.
void read_new_rows_ahead(RowCache& cache, const ItemPointerData& item_pointer) {
  constexpr size_t kRowCount = 1024;
  const TableDescriptor& table = cache.get_table();
  std::vector<int64_t> locators;
  for (const int64_t locator : get_write_buffers().list_following_locators(table, item_pointer) |
                                   std::views::take(kRowCount)) {
    const EventRow row =
        get_transaction_writes().event_rows.find_version(table.schema.storage_id, locator);
    if (!row.replaced_table) locators.push_back(row.locator);
  }
  if (!locators.empty()) cache.request_rows(locators, {});
}

// The active snapshot matters only to a caller that passes an MVCC snapshot. That of ALTER TABLE is
// older than its own rewrite, whose rows it validates.
RowCache& get_fetch_cache(Relation relation, Snapshot snapshot) {
  return IsMVCCSnapshot(snapshot)
             ? get_row_cache(relation)
             : get_transaction_writes().row_caches.get_cache(describe_table(relation));
}

// Returns the cache and the locator of a version. The ctid of a queued trigger event may be from
// before a rewrite.
std::pair<RowCache&, int64_t> locate_version(Relation relation, const ItemPointerData& item_pointer,
                                             Snapshot snapshot) {
  TransactionWrites& writes = get_transaction_writes();
  RowCache& cache = get_fetch_cache(relation, snapshot);
  const TableDescriptor& table = cache.get_table();
  const EventRow row = writes.event_rows.find_version(
      table.schema.storage_id, writes.buffers.resolve_item_pointer(table, item_pointer));
  return {row.replaced_table ? writes.row_caches.get_cache(row.replaced_table) : cache,
          row.locator};
}

bool fetch_row_version(Relation relation, ItemPointer item_pointer, Snapshot snapshot,
                       TupleTableSlot* slot) {
  return call_cpp([&] {
    const auto [cache, locator] = locate_version(relation, *item_pointer, snapshot);
    if (cache.find_row(locator) == nullptr &&
        cache.get_table().schema.storage_id == describe_table(relation)->schema.storage_id)
      read_new_rows_ahead(cache, *item_pointer);
    if (snapshot->snapshot_type != SNAPSHOT_ANY && !is_row_visible(cache, locator, snapshot)) {
      return false;
    }
    cache.store_row(cache.load_row(locator), locator, slot);
    if (std::exchange(get_transaction_writes().last_deleted_locator, std::nullopt) == locator) {
      set_slot_deleter(slot, GetTopTransactionIdIfAny());
    }
    return true;
  });
}

bool satisfies_snapshot(Relation relation, TupleTableSlot* slot, Snapshot snapshot) {
  // See run_foreign_key_trigger().
  if (!ItemPointerIsValid(&slot->tts_tid)) return true;
  return call_cpp([&] {
    const auto [cache, locator] = locate_version(relation, slot->tts_tid, snapshot);
    // Only ON CONFLICT passes an MVCC snapshot, and it is the transaction's. The row was cached
    // after that was taken, so it does not see a later deletion.
    const CachedRow* row = cache.find_row(locator);
    if (IsMVCCSnapshot(snapshot) && IsolationUsesXactSnapshot() && row != nullptr &&
        row->result.status == RowStatus::kOk) {
      return is_creation_visible(row->result, snapshot);
    }
    return is_row_visible(cache, locator, snapshot);
  });
}

// Only WHERE CURRENT OF and currtid2() fetch by ctid.
bool is_item_pointer_valid(TableScanDesc /*scan*/, ItemPointer item_pointer) {
  return ItemPointerIsValid(item_pointer);
}

// Returns the newest version of the row, or `locator` if the row is deleted.
int64_t find_newest_version(RowCache& cache, int64_t locator) {
  get_write_buffers().flush_all();
  const ShardId shard_id = get_locator_shard(locator);
  RowResult last = cache.read_last_version(locator);
  while (last.status == RowStatus::kBlocked && settle_if_finished(last.gxid, locator))
    last = cache.read_last_version(locator);
  if (last.status == RowStatus::kOk || last.status == RowStatus::kBlocked)
    return make_row_locator(shard_id, last.row_id);
  // A version that cleanup has removed has no origin, and nothing leads to its successor.
  if (last.status == RowStatus::kDeleted && last.origin != kInvalidRowId) return locator;
  throw Error(sqlstate::kFeatureNotSupported,
              "cannot find the newest version of this row of a distributed table",
              "The row has moved to another shard, or cleanup has removed the version.",
              "Identify the row by its key.");
}

[[noreturn]] void throw_concurrent_update() {
  throw Error(sqlstate::kSerializationFailure,
              "could not serialize access due to concurrent update");
}

[[noreturn]] void throw_repeated_change() {
  throw Error(sqlstate::kFeatureNotSupported,
              "WHERE CURRENT OF cannot change the same row of a distributed table twice", "",
              "Identify the row by its key.");
}

// WHERE CURRENT OF can refer only to a named portal.
void note_cursor_version(const RowCache& cache, int64_t scanned_locator, int64_t locked_locator) {
  if (ActivePortal == nullptr || ActivePortal->strategy != PORTAL_ONE_SELECT ||
      *ActivePortal->name == '\0') {
    return;
  }
  get_transaction_writes().scanned_locators[{cache.get_table().schema.storage_id, locked_locator}] =
      scanned_locator;
}

// Returns `locator`, or an earlier version of the cursor's row if cleanup has removed that one.
int64_t find_retained_version(RowCache& cache, int64_t locator) {
  const auto is_retained = [&](int64_t version) {
    const RowResult& row = cache.load_row(version).result;
    return row.status != RowStatus::kDeleted || row.origin != kInvalidRowId;
  };
  if (is_retained(locator)) return locator;
  const auto& scanned_locators = get_transaction_writes().scanned_locators;
  const auto scanned = scanned_locators.find({cache.get_table().schema.storage_id, locator});
  if (scanned == scanned_locators.end() || !is_retained(scanned->second)) throw_concurrent_update();
  return scanned->second;
}

// Returns the version of a cursor's row that `snapshot` sees, or `locator` if the row is deleted.
// Other transactions can update the row unless the cursor's lock is at least FOR SHARE.
int64_t find_current_version(RowCache& cache, int64_t locator, Snapshot snapshot) {
  const bool is_visible = is_row_visible(cache, locator, snapshot);
  if (!is_visible) locator = find_retained_version(cache, locator);
  const RowStatus status = cache.load_row(locator).result.status;
  if (status == RowStatus::kSelfModified) throw_repeated_change();
  if (is_visible || (status != RowStatus::kUpdated && status != RowStatus::kMoved)) return locator;

  RowResult last = cache.read_last_version(locator);
  while (last.status == RowStatus::kBlocked && settle_if_finished(last.gxid, locator))
    last = cache.read_last_version(locator);
  if (last.status == RowStatus::kSelfModified || is_own_transaction(last.creator_gxid))
    throw_repeated_change();
  if (last.status == RowStatus::kDeleted && last.origin != kInvalidRowId) return locator;
  if (last.status == RowStatus::kOk || last.status == RowStatus::kBlocked) {
    const int64_t last_locator = make_row_locator(get_locator_shard(locator), last.row_id);
    if (is_row_visible(cache, last_locator, snapshot)) return last_locator;
  }
  // The row has left its shard, or `snapshot` sees a version between the first and the last.
  throw_concurrent_update();
}

void get_latest_item_pointer(TableScanDesc scan, ItemPointer item_pointer) {
  call_cpp([&] {
    RowCache& cache = get_row_cache(scan->rs_rd);
    // WHERE CURRENT OF has its statement's snapshot, whereas currtid2() takes a new one.
    if (scan->rs_snapshot->active_count == 0) {
      *item_pointer = make_item_pointer(find_newest_version(
          cache, get_write_buffers().resolve_item_pointer(cache.get_table(), *item_pointer)));
      return;
    }
    // The ctid may be that of a cursor which reads a replaced storage.
    const StorageId storage_id = cache.get_table().schema.storage_id;
    for (const auto& [snapshot, has_row_marks] : list_reader_references(scan->rs_rd)) {
      if (!has_row_marks && find_replaced_storage(storage_id, snapshot))
        throw_outdated_snapshot(scan->rs_rd);
    }
    const int64_t cursor_locator =
        get_write_buffers().resolve_item_pointer(cache.get_table(), *item_pointer);
    const auto [locator, replaced_table] =
        get_transaction_writes().event_rows.find_version(storage_id, cursor_locator);
    if (replaced_table) throw_outdated_snapshot(scan->rs_rd);
    const int64_t current_locator = find_current_version(cache, locator, scan->rs_snapshot);
    if (current_locator != cursor_locator) *item_pointer = make_item_pointer(current_locator);
  });
}

void insert_row(Relation relation, TupleTableSlot* slot, CommandId command_id, int /*options*/,
                BulkInsertStateData* /*state*/) {
  intercept_indexes(relation);
  describe_new_row(relation, slot, InvalidTransactionId);
  call_cpp([&] {
    get_write_buffers().buffer_row(relation, command_id, slot);
    note_pending_references(relation, slot);
    note_new_keys(relation, command_id, slot);
  });
  pgstat_count_heap_insert(relation, 1);
}

void insert_rows(Relation relation, TupleTableSlot** slots, int slot_count, CommandId command_id,
                 int /*options*/, BulkInsertStateData* /*state*/) {
  intercept_indexes(relation);
  call_cpp([&] {
    lock_checked_table(relation);
    // COPY's error context names the current line, but a conflict belongs to an earlier one.
    ErrorContextCallback* copy_context = error_context_stack;
    if (copy_context != nullptr) error_context_stack = copy_context->previous;
    const absl::Cleanup restore_context = [&] { error_context_stack = copy_context; };
    for (TupleTableSlot* slot : std::span(slots, slot_count)) {
      slot->tts_tableOid = RelationGetRelid(relation);
      get_write_buffers().buffer_row(relation, command_id, slot);
      note_pending_references(relation, slot);
    }
  });
  pgstat_count_heap_insert(relation, slot_count);
}

void insert_speculatively(Relation relation, TupleTableSlot* slot, CommandId command_id,
                          int /*options*/, BulkInsertStateData* /*state*/, uint32 /*token*/) {
  intercept_indexes(relation);
  describe_new_row(relation, slot, InvalidTransactionId);
  if (const auto prepared = take_prepared_upsert(relation, true)) {
    slot->tts_tid = call_cpp([&] { return make_item_pointer(prepared->locator); });
    return;
  }
  call_cpp([&] {
    std::optional<DuplicateKey>& conflict = get_transaction_writes().speculative_conflict;
    conflict = get_write_buffers().try_insert_row(relation, command_id, slot);
  });
}

// A speculative insertion with a conflict was never stored, so there is nothing to undo.
void complete_speculation(Relation relation, TupleTableSlot* slot, uint32 /*token*/,
                          bool has_succeeded) {
  get_transaction_writes().speculative_conflict.reset();
  if (!has_succeeded) return;
  call_cpp([&] { note_event_version(relation, get_row_locator(slot->tts_tid)); });
  pgstat_count_heap_insert(relation, 1);
}

TM_Result delete_row(Relation relation, ItemPointer item_pointer, CommandId command_id,
                     Snapshot /*snapshot*/, Snapshot crosscheck, bool /*wait*/,
                     TM_FailureData* failure, bool is_changing_partition) {
  const TM_Result outcome = call_cpp([&] {
    RowCache& cache = get_row_cache(relation);
    const int64_t locator =
        get_write_buffers().resolve_item_pointer(cache.get_table(), *item_pointer);
    const TM_Result result = claim_version(relation, cache, locator, RowLockMode::kExclusive,
                                           command_id, crosscheck, *failure);
    if (result != TM_Ok) return result;
    if (is_changing_partition) {
      note_partition_move(relation->rd_id, command_id);
      note_old_keys(relation, command_id, cache.load_row(locator));
    } else {
      note_deleted_keys(relation, command_id, locator);
    }
    note_removed_version(relation, command_id, locator);
    get_write_buffers().buffer_deletion(relation, command_id, locator, is_changing_partition);
    get_transaction_writes().last_deleted_locator = locator;
    return result;
  });
  if (outcome == TM_Ok) pgstat_count_heap_delete(relation);
  return outcome;
}

TM_Result update_row(Relation relation, ItemPointer item_pointer, TupleTableSlot* slot,
                     CommandId command_id, Snapshot /*snapshot*/, Snapshot crosscheck,
                     bool /*wait*/, TM_FailureData* failure, LockTupleMode* lock_mode,
                     TU_UpdateIndexes* updated_indexes) {
  *updated_indexes = TU_None;
  const ItemPointerData old_version = *item_pointer;
  bool was_locked = false;
  const TM_Result outcome = call_cpp([&] {
    RowCache& cache = get_row_cache(relation);
    const int64_t locator =
        get_write_buffers().resolve_item_pointer(cache.get_table(), old_version);
    const CachedRow old_row = cache.load_row(locator);
    const TableDescriptor& table = cache.get_table();
    const bool is_key_changed = is_any_column_changed(cache, table.key_columns, old_row, slot);
    // The locks of a row do not follow it to another shard.
    *lock_mode =
        is_key_changed || is_any_column_changed(cache, table.distribution_columns, old_row, slot)
            ? LockTupleExclusive
            : LockTupleNoKeyExclusive;
    const TM_Result result =
        claim_version(relation, cache, locator, static_cast<RowLockMode>(*lock_mode), command_id,
                      crosscheck, *failure);
    if (result != TM_Ok) return result;
    was_locked = get_locked_locators(cache).removeChecked(static_cast<uint64_t>(locator));
    const bool is_key_update =
        is_key_changed || get_exclusive_locators(cache).contains(static_cast<uint64_t>(locator));
    if (*lock_mode == LockTupleExclusive) {
      note_old_keys(relation, command_id, old_row);
      note_new_keys(relation, command_id, slot);
    }
    if (note_removed_version(relation, command_id, locator)) *updated_indexes = TU_All;
    get_write_buffers().buffer_row(
        relation, command_id, slot,
        {locator, old_row.result.origin, *lock_mode == LockTupleNoKeyExclusive,
         old_row.has_update_intent, is_key_update});
    if (*lock_mode == LockTupleExclusive)
      record_move(cache.get_table(), command_id, locator, slot->tts_tid);
    return result;
  });
  if (outcome != TM_Ok) return outcome;
  if (*updated_indexes == TU_All) intercept_indexes(relation);
  describe_new_row(relation, slot, was_locked ? GetTopTransactionId() : InvalidTransactionId);
  pgstat_count_heap_update(relation, false, false);
  return outcome;
}

TM_Result lock_row(Relation relation, ItemPointer item_pointer, Snapshot /*snapshot*/,
                   TupleTableSlot* slot, CommandId command_id, LockTupleMode mode,
                   LockWaitPolicy wait_policy, uint8 flags, TM_FailureData* failure) {
  return call_cpp([&] {
    int64_t locator =
        get_write_buffers().resolve_item_pointer(*describe_table(relation), *item_pointer);
    const LockRequest request{.mode = static_cast<RowLockMode>(mode),
                              .command_id = command_id,
                              .wait_policy = wait_policy,
                              .follows_updates = (flags & TUPLE_LOCK_FLAG_FIND_LAST_VERSION) != 0};
    if (get_transaction_writes().event_rows.is_replaced(describe_table(relation)->schema.storage_id,
                                                        locator)) {
      const TM_Result result = lock_replaced_row(relation, locator, request, slot, *failure);
      if (result == TM_Ok) *item_pointer = slot->tts_tid;
      return result;
    }
    if (!lock_table_before_row(relation, locator, request)) return TM_WouldBlock;
    RowCache& cache = get_row_cache(relation);
    const int64_t scanned_locator = locator;
    const TM_Result result = lock_in_mode(relation, cache, locator, request, slot, *failure);
    if (result == TM_Updated && mode != LockTupleKeyShare && !IsolationUsesXactSnapshot())
      queue_for_missed_row(relation, locator, request);
    if (result != TM_Ok) return result;
    if (locator != scanned_locator) note_cursor_version(cache, scanned_locator, locator);
    const CachedRow row = cache.load_row(locator);
    cache.store_row(row, locator, slot);
    get_locked_locators(cache).add(static_cast<uint64_t>(locator));
    if (mode == LockTupleExclusive)
      get_exclusive_locators(cache).add(static_cast<uint64_t>(locator));
    *item_pointer = slot->tts_tid;
    if (!is_own_transaction(row.result.creator_gxid) ||
        row.result.creator_command_id < command_id) {
      return TM_Ok;
    }
    // The version was written by this command, or by one that it triggered.
    failure->cmax = row.result.creator_command_id;
    failure->xmax = GetTopTransactionIdIfAny();
    return failure->traversed ? TM_SelfModified : TM_Invisible;
  });
}

void finish_bulk_insert(Relation /*relation*/, int /*options*/) {
  call_cpp([] { get_write_buffers().flush_all(); });
}

}  // namespace

void set_row_access_callbacks(TableAmRoutine& routine) {
  routine.tuple_fetch_row_version = fetch_row_version;
  routine.tuple_tid_valid = is_item_pointer_valid;
  routine.tuple_get_latest_tid = get_latest_item_pointer;
  routine.tuple_satisfies_snapshot = satisfies_snapshot;
  routine.tuple_insert = insert_row;
  routine.tuple_insert_speculative = insert_speculatively;
  routine.tuple_complete_speculative = complete_speculation;
  routine.multi_insert = insert_rows;
  routine.tuple_delete = delete_row;
  routine.tuple_update = update_row;
  routine.tuple_lock = lock_row;
  routine.finish_bulk_insert = finish_bulk_insert;
}

}  // namespace mpp
