#include "coordinator/access/index/index_interception.h"

#include <algorithm>

#include "coordinator/access/index/index_checks.h"
#include "coordinator/access/index/index_search.h"
#include "coordinator/access/prefetch/upsert_prefetch.h"
#include "coordinator/write/table_writer.h"
#include "coordinator/write/transaction_writes.h"
#include "postgres/error_boundary.h"

extern "C" {
#include "access/amapi.h"
#include "access/genam.h"
#include "replication/logicalworker.h"
#include "utils/lsyscache.h"
#include "utils/memutils.h"
}

namespace mpp {
namespace {

struct IndexFetch {
  IndexFetchTableData base;
  // Null until the scan has searched the data nodes.
  ItemPointerData* matches;
  size_t remaining_count;
  // The caller evaluates the index's expressions on a match.
  bool needs_columns;
};

IndexFetch& as_index_fetch(IndexFetchTableData* base) {
  return *reinterpret_cast<IndexFetch*>(base);
}

// A relcache entry outlives ALTER TABLE ... SET ACCESS METHOD, so the replacements can be called
// for a local table.
const IndexAmRoutine* restore_index(Relation index) {
  const IndexAmRoutine* original = GetIndexAmRoutineByAmId(index->rd_rel->relam, false);
  index->rd_indam->aminsert = original->aminsert;
  index->rd_indam->amgettuple = original->amgettuple;
  return original;
}

bool insert_index_entry(Relation index, Datum* values, bool* nulls, ItemPointer item_pointer,
                        Relation table, IndexUniqueCheck check, bool is_unchanged,
                        IndexInfo* index_info) {
  if (!is_distributed_table(table)) {
    return restore_index(index)->aminsert(index, values, nulls, item_pointer, table, check,
                                          is_unchanged, index_info);
  }
  std::optional<DuplicateKey>& speculative_conflict = get_transaction_writes().speculative_conflict;
  if (is_checked_index(index->rd_indextuple)) {
    // A row with a speculative conflict was not stored.
    if (!speculative_conflict) {
      call_cpp(
          [&] { check_new_row(table, index, {get_row_locator(*item_pointer), values, nulls}); });
    }
    const bool has_null = std::count(nulls, nulls + index->rd_index->indnkeyatts, true) > 0;
    get_transaction_writes().checked_exclusion_oid =
        index->rd_index->indisexclusion && !has_null ? RelationGetRelid(index) : InvalidOid;
    return true;
  }
  if (!speculative_conflict || speculative_conflict->key_id != RelationGetRelid(index)) return true;
  // The index is an arbiter, so PostgreSQL looks the key up again.
  if (check == UNIQUE_CHECK_PARTIAL) return false;
  call_cpp([&] {
    report_duplicate_key(*describe_table(table), *std::exchange(speculative_conflict, {}),
                         DuplicateKeyAction::kReportViolation);
  });
  return false;
}

std::vector<ItemPointerData> search_checked_index(IndexScanDesc scan) {
  Relation index = scan->indexRelation;
  TransactionWrites& writes = get_transaction_writes();
  if (std::exchange(writes.checked_exclusion_oid, InvalidOid) == RelationGetRelid(index)) return {};
  // Only an upsert needs an answer: validate_checked_index() has checked the rows of a new index.
  if (writes.running_modifications.empty())
    return IsLogicalWorker() ? search_index(scan) : std::vector<ItemPointerData>();
  Datum values[INDEX_MAX_KEYS];
  bool nulls[INDEX_MAX_KEYS];
  for (const ScanKeyData& key : std::span(scan->keyData, scan->numberOfKeys)) {
    values[key.sk_attno - 1] = key.sk_argument;
    nulls[key.sk_attno - 1] = (key.sk_flags & SK_ISNULL) != 0;
  }
  const std::optional<int64_t> locator =
      find_conflicting_row(scan->heapRelation, index, {0, values, nulls});
  if (!locator) return {};
  as_index_fetch(scan->xs_heapfetch).needs_columns = true;
  return {make_item_pointer(*locator)};
}

std::vector<ItemPointerData> find_matches(IndexScanDesc scan) {
  if (is_checked_index(scan->indexRelation->rd_indextuple) &&
      scan->xs_snapshot->snapshot_type == SNAPSHOT_DIRTY &&
      scan->numberOfKeys == scan->indexRelation->rd_index->indnkeyatts) {
    return search_checked_index(scan);
  }
  const std::optional<PreparedUpsert> prepared = take_prepared_upsert(scan->heapRelation, false);
  if (!prepared) return search_index(scan);
  if (prepared->is_inserted) return {};
  return {make_item_pointer(prepared->locator)};
}

bool get_next_index_entry(IndexScanDesc scan, ScanDirection direction) {
  if (scan->heapRelation == nullptr || !is_distributed_table(scan->heapRelation)) {
    return restore_index(scan->indexRelation)->amgettuple(scan, direction);
  }
  IndexFetch& fetch = as_index_fetch(scan->xs_heapfetch);
  if (fetch.matches == nullptr) {
    call_cpp([&] {
      const std::vector<ItemPointerData> matches = find_matches(scan);
      fetch.matches = static_cast<ItemPointerData*>(call_postgres([&] {
        return MemoryContextAlloc(GetMemoryChunkContext(&fetch), std::span(matches).size_bytes());
      }));
      std::ranges::copy(matches, fetch.matches);
      fetch.remaining_count = matches.size();
    });
  }
  if (fetch.remaining_count == 0) return false;
  scan->xs_heaptid = fetch.matches[--fetch.remaining_count];
  scan->xs_recheck = false;
  return true;
}

IndexFetchTableData* begin_index_fetch(Relation table) {
  intercept_indexes(table);
  IndexFetch* fetch = palloc0_object(IndexFetch);
  fetch->base.rel = table;
  return &fetch->base;
}

void reset_index_fetch(IndexFetchTableData* base) {
  if (ItemPointerData* matches = std::exchange(as_index_fetch(base).matches, nullptr))
    pfree(matches);
}

bool fetch_matching_row(IndexFetchTableData* fetch, ItemPointer item_pointer, Snapshot snapshot,
                        TupleTableSlot* slot, bool* has_more_versions, bool* is_dead) {
  *has_more_versions = false;
  if (is_dead != nullptr) *is_dead = false;
  snapshot->xmin = snapshot->xmax = InvalidTransactionId;
  snapshot->speculativeToken = 0;
  // A replication worker compares the row with the publisher's. In a client's session only the
  // conflict check of an upsert gets here, and for a unique key it needs nothing but the ctid.
  if (!AmRegularBackendProcess() || as_index_fetch(fetch).needs_columns) {
    return table_tuple_fetch_row_version(fetch->rel, item_pointer, SnapshotAny, slot);
  }
  ExecStoreAllNullTuple(slot);
  slot->tts_tableOid = RelationGetRelid(fetch->rel);
  slot->tts_tid = *item_pointer;
  return true;
}

// REINDEX marks an invalid index as valid, whose key the nodes may not have enforced. Throws Error
// or PostgresError.
void validate_rebuilt_key(Relation table, Relation index, bool is_concurrent) {
  const std::vector<ColumnNumber> columns(
      index->rd_index->indkey.values,
      index->rd_index->indkey.values + index->rd_index->indnkeyatts);
  const std::shared_ptr<const TableDescriptor> descriptor = describe_table(table);
  bool is_enforced = false;
  for (const UniqueKey& key : descriptor->schema.unique_keys) {
    if (key.columns != columns || key.are_nulls_distinct == index->rd_index->indnullsnotdistinct)
      continue;
    if (call_postgres([&] { return get_index_isvalid(key.key_id); })) return;
    is_enforced = true;
  }
  if (!descriptor->can_route_key(columns) || (is_concurrent && !is_enforced)) {
    throw Error(sqlstate::kFeatureNotSupported,
                fmt::format("invalid unique index \"{}\" of a distributed table cannot be rebuilt",
                            RelationGetRelationName(index)),
                "", "Drop the index and create it again.");
  }
  validate_checked_index(table, index);
}

// Returns the known row count, which PostgreSQL stores as the table's statistic.
double build_empty_index(Relation table, Relation index, IndexInfo* index_info, bool /*allow_sync*/,
                         bool /*any_visible*/, bool /*progress*/, BlockNumber /*first_block*/,
                         BlockNumber /*block_count*/, IndexBuildCallback /*callback*/,
                         void* /*callback_state*/, TableScanDesc scan) {
  // A caller with its own scan, such as amcheck, compares the index with the table's rows.
  if (scan != nullptr) {
    ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
            errmsg("index \"%s\" of a distributed table has no entries to compare with its rows",
                   RelationGetRelationName(index)));
  }
  // A concurrent build can only be a REINDEX, while the old index enforces the constraint.
  if (is_checked_index(index->rd_indextuple) && !index_info->ii_Concurrent &&
      (index_info->ii_Unique || index_info->ii_ExclusionOps != nullptr)) {
    call_cpp([&] { validate_checked_index(table, index); });
  }
  if (index_info->ii_Unique && !index->rd_index->indisvalid &&
      !is_checked_index(index->rd_indextuple))
    call_cpp([&] { validate_rebuilt_key(table, index, index_info->ii_Concurrent); });
  return table->rd_rel->reltuples;
}

}  // namespace

void intercept_indexes(Relation table) {
  if (!table->rd_rel->relhasindex) return;

  List* index_oids = RelationGetIndexList(table);
  for (int position = 0; position < list_length(index_oids); ++position) {
    Relation index = RelationIdGetRelation(list_nth_oid(index_oids, position));
    if (index == nullptr) continue;
    index->rd_indam->aminsert = insert_index_entry;
    if (index->rd_indam->amgettuple != nullptr) index->rd_indam->amgettuple = get_next_index_entry;
    RelationClose(index);
  }
  list_free(index_oids);
}

void set_index_callbacks(TableAmRoutine& routine) {
  routine.index_fetch_begin = begin_index_fetch;
  routine.index_fetch_reset = reset_index_fetch;
  routine.index_fetch_end = [](IndexFetchTableData* fetch) {
    reset_index_fetch(fetch);
    pfree(fetch);
  };
  routine.index_fetch_tuple = fetch_matching_row;
  routine.index_delete_tuples = [](Relation, TM_IndexDeleteOp* deletion) {
    deletion->ndeltids = 0;
    return InvalidTransactionId;
  };
  routine.index_build_range_scan = build_empty_index;
  routine.index_validate_scan = [](Relation, Relation, IndexInfo*, Snapshot, ValidateIndexState*) {
  };
}

}  // namespace mpp
