#include "coordinator/access/row_locking.h"

#include <algorithm>

#include "common/fault_point.h"
#include "coordinator/access/index/index_checks.h"
#include "coordinator/cluster/session/transaction.h"
#include "coordinator/write/moved_rows.h"
#include "coordinator/write/row_wait.h"
#include "coordinator/write/transaction_writes.h"
#include "postgres/subtransaction.h"

extern "C" {
#include "miscadmin.h"
}

namespace mpp {
namespace {

// Returns whether `row` answers a lock request without asking the node.
bool is_decided(const CachedRow* row, RowLockMode mode) {
  if (row == nullptr || row->result.status == RowStatus::kBlocked) return false;
  return row->result.status != RowStatus::kOk || row->held_mode >= mode;
}

TM_Result convert_status(const RowResult& row, const LockRequest& request,
                         TM_FailureData& failure) {
  failure.xmax = static_cast<TransactionId>(row.gxid);
  failure.cmax = row.status == RowStatus::kSelfModified ? row.command_id : InvalidCommandId;
  switch (row.status) {
    case RowStatus::kOk:
      return TM_Ok;
    case RowStatus::kSelfModified:
      failure.xmax = GetTopTransactionIdIfAny();
      return TM_SelfModified;
    case RowStatus::kDeleted:
      return TM_Deleted;
    default:
      if (!request.follows_updates) return TM_Updated;
      throw Error(sqlstate::kSerializationFailure,
                  "tuple to be locked was already moved to another data node or partition due to "
                  "concurrent update");
  }
}

// lock_version() stops at the first version that the transaction has changed. After another
// transaction's update, a heap continues to the last one, whose command decides whether the
// statement skips the row or fails.
TM_Result lock_last_version(Relation relation, RowCache& cache, int64_t& locator,
                            const LockRequest& request, TM_FailureData& failure) {
  const int64_t first_locator = locator;
  TM_Result result = lock_version(relation, cache, locator, request, failure);
  if (result != TM_SelfModified || !failure.traversed) return result;
  locator = first_locator;
  const RowResult last = follow_moves(cache, locator);
  result = last.status == RowStatus::kOk ? lock_version(relation, cache, locator, request, failure)
                                         : convert_status(last, request, failure);
  failure.traversed = true;
  if (last.status == RowStatus::kSelfModified &&
      has_partition_move_since(relation->rd_id, last.command_id)) {
    throw Error(
        sqlstate::kSerializationFailure,
        "tuple to be locked was already moved to another partition due to concurrent update");
  }
  return result;
}

// Only a key update conflicts with FOR KEY SHARE, so PostgreSQL neither rechecks nor fails for
// another one. The lock covers all versions of the row.
TM_Result lock_key(Relation relation, RowCache& cache, int64_t& locator, const LockRequest& request,
                   TupleTableSlot* scratch_slot, TM_FailureData& failure) {
  const int64_t first_locator = locator;
  LockRequest newest_request = request;
  newest_request.follows_updates = true;
  // A foreign key's query, which runs in that security context, needs only the key to be intact. A
  // few key updates are none to a heap, and must not fail it.
  newest_request.stops_at_key_update = !request.follows_updates && !InNoForceRLSOperation();
  const TM_Result result = lock_version(relation, cache, locator, newest_request, failure);
  // The transaction's own change of a later version conflicts with its lock no more than that
  // update.
  if ((result != TM_Ok && result != TM_SelfModified) || !failure.traversed) return result;
  bool has_conflict = request.follows_updates && cache.find_row(first_locator)->has_key_update;
  if (!has_conflict) {
    // The data nodes do not know the key updates from before kOriginStampVersion.
    cache.store_row(cache.load_row(locator), locator, scratch_slot);
    has_conflict = is_any_column_changed(cache, cache.get_table().key_columns,
                                         cache.load_row(first_locator), scratch_slot);
  }
  locator = first_locator;
  if (!has_conflict) {
    failure.traversed = false;
    return TM_Ok;
  }
  return request.follows_updates ? lock_last_version(relation, cache, locator, request, failure)
                                 : TM_Updated;
}

// Returns false if SKIP LOCKED must skip the row, and throws if NOWAIT must fail. Keeps no lock.
bool probe_row_lock(Relation relation, int64_t locator, const LockRequest& request) {
  struct ProbeResult {
    TM_Result status;
  };
  get_write_buffers().flush_all();
  try {
    run_in_subtransaction([&] {
      TM_FailureData failure;
      throw ProbeResult{lock_version(relation, get_row_cache(relation), locator, request, failure)};
    });
  } catch (const ProbeResult& result) {
    return result.status != TM_WouldBlock;
  }
  pg_unreachable();
}

}  // namespace

bool is_own_transaction(Gxid gxid) {
  return gxid != kInvalidGxid && gxid == GetTopFullTransactionIdIfAny().value;
}

bool settle_if_finished(Gxid gxid, int64_t locator) {
  return wait_for_transaction(gxid, lock_shard_leader(get_locator_shard(locator)).node_index, true);
}

bool is_any_column_changed(const RowCache& cache, std::span<const ColumnNumber> columns,
                           const CachedRow& old_row, TupleTableSlot* new_slot) {
  return !std::ranges::all_of(columns, [&](ColumnNumber column) {
    return cache.get_converter().is_column_equal(cache.get_table().get_column_index(column),
                                                 *old_row.batch, old_row.row_index, new_slot);
  });
}

TM_Result lock_version(Relation relation, RowCache& cache, int64_t& locator,
                       const LockRequest& request, TM_FailureData& failure) {
  const int64_t first_locator = locator;
  RowWaiter waiter(relation, request.mode);
  for (bool is_reply_fresh = false;; is_reply_fresh = true) {
    locator = first_locator;
    const CachedRow* row = cache.find_row(locator);
    if (row != nullptr && row->has_key_update && request.stops_at_key_update) return TM_Updated;
    if (row != nullptr && row->result.status == RowStatus::kUpdated && request.follows_updates) {
      locator = row->successor_locator;
      row = cache.find_row(locator);
      if (row != nullptr && row->result.status == RowStatus::kUpdated) row = nullptr;
    }
    failure.ctid = make_item_pointer(locator);
    failure.traversed = locator != first_locator;
    if (is_decided(row, request.mode)) return convert_status(row->result, request, failure);

    if (is_reply_fresh && row != nullptr) {
      const RowResult conflict = row->result;
      if (request.wait_policy == LockWaitBlock) {
        waiter.wait_for_holder(get_locator_shard(first_locator), conflict);
        hit_fault_point("row_lock_after_wait");
      } else if (!settle_if_finished(conflict.gxid, first_locator)) {
        if (request.wait_policy == LockWaitSkip) return TM_WouldBlock;
        throw_error("55P03", "could not obtain lock on row in relation \"{}\"",
                    RelationGetRelationName(relation));
      }
    }
    note_row_lock_request(request.mode, is_reply_fresh ? 0 : 1);
    // Otherwise PostgreSQL retries the key lookup of ON CONFLICT, or raises a serialization
    // failure.
    const bool needs_newest_version = request.follows_updates || request.expects_recheck;
    cache.request_rows({&first_locator, 1}, {.mode = request.mode,
                                             .command_id = request.command_id,
                                             .is_newest_version_requested = needs_newest_version,
                                             .may_be_removed = !needs_newest_version});
  }
}

TM_Result lock_in_mode(Relation relation, RowCache& cache, int64_t& locator,
                       const LockRequest& request, TupleTableSlot* scratch_slot,
                       TM_FailureData& failure) {
  return request.mode == RowLockMode::kKeyShare
             ? lock_key(relation, cache, locator, request, scratch_slot, failure)
             : lock_last_version(relation, cache, locator, request, failure);
}

TM_Result lock_replaced_row(Relation relation, int64_t locator, const LockRequest& request,
                            TupleTableSlot* slot, TM_FailureData& failure) {
  TransactionWrites& writes = get_transaction_writes();
  const std::shared_ptr<const TableDescriptor> table = describe_table(relation);
  const EventRow version = writes.event_rows.find_version(table->schema.storage_id, locator);
  RowCache& cache =
      writes.row_caches.get_cache(version.replaced_table ? version.replaced_table : table);
  int64_t locked_locator = version.locator;
  const TM_Result result = lock_in_mode(relation, cache, locked_locator, request, slot, failure);
  if (result != TM_Ok) return result;
  const CachedRow row = cache.load_row(locked_locator);
  if (!failure.traversed) {
    cache.store_row(row, locator, slot);
    return TM_Ok;
  }
  if (is_own_transaction(row.result.creator_gxid)) return TM_SelfModified;
  const TM_Result newest_result =
      lock_replaced_row(relation, locked_locator, request, slot, failure);
  failure.traversed = true;
  return newest_result;
}

bool lock_table_before_row(Relation relation, int64_t locator, const LockRequest& request) {
  if (request.mode == RowLockMode::kKeyShare || try_lock_checked_table(relation)) return true;
  if (request.wait_policy != LockWaitBlock && !probe_row_lock(relation, locator, request))
    return false;
  lock_checked_table(relation);
  return true;
}

}  // namespace mpp
