#include "coordinator/table/index_interception.h"

#include <algorithm>

#include "coordinator/table/key_lookup.h"
#include "coordinator/table/table_writer.h"
#include "coordinator/table/upsert_prefetch.h"
#include "host/datum_conversion.h"
#include "host/error_boundary.h"

extern "C" {
#include "access/amapi.h"
#include "access/genam.h"
}

namespace mpp {
namespace {

struct ConflictCheck {
  IndexFetchTableData base;
  bool is_finished;
};

std::optional<DuplicateKey> speculative_conflict;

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
  if (!speculative_conflict || speculative_conflict->key_id != RelationGetRelid(index)) return true;
  // The index is an arbiter, so the host looks the key up again.
  if (check == UNIQUE_CHECK_PARTIAL) return false;
  call_cpp([&] {
    report_duplicate_key(*describe_table(table), *std::exchange(speculative_conflict, {}),
                         DuplicateKeyAction::kReportViolation);
  });
  return false;
}

// Returns the locator of the live row with the scan's key, after waiting for undecided writers.
std::optional<int64_t> find_key_holder(IndexScanDesc scan) {
  if (const auto prepared = take_prepared_upsert(scan->heapRelation, false)) {
    return prepared->is_inserted ? std::nullopt : std::optional(prepared->locator);
  }
  const std::shared_ptr<const TableDescriptor> table = describe_table(scan->heapRelation);
  const auto key = std::ranges::find(table->schema.unique_keys,
                                     RelationGetRelid(scan->indexRelation), &UniqueKey::key_id);
  if (scan->xs_snapshot->snapshot_type != SNAPSHOT_DIRTY ||
      key == table->schema.unique_keys.end()) {
    throw_error(sqlstate::kFeatureNotSupported,
                "index \"{}\" of a distributed table cannot be read",
                RelationGetRelationName(scan->indexRelation));
  }
  Batch keys{.row_count = 1};
  for (const ScanKeyData& scan_key : std::span(scan->keyData, scan->numberOfKeys)) {
    const ColumnNumber column = key->columns.at(scan_key.sk_attno - 1);
    const Type type = table->schema.columns[table->get_column_index(column)].type;
    VectorBuilder builder(type.id);
    DatumConverter(type).append_datum(builder, scan_key.sk_argument,
                                      (scan_key.sk_flags & SK_ISNULL) != 0);
    keys.columns.push_back(builder.finish());
  }
  return find_key_holders(*table, *key, locate_keys(*table, *key, keys).front(), keys).front();
}

// Only the conflict check of INSERT ... ON CONFLICT scans an index.
bool get_next_index_entry(IndexScanDesc scan, ScanDirection direction) {
  if (scan->heapRelation == nullptr || !is_distributed_table(scan->heapRelation)) {
    return restore_index(scan->indexRelation)->amgettuple(scan, direction);
  }
  if (std::exchange(reinterpret_cast<ConflictCheck*>(scan->xs_heapfetch)->is_finished, true)) {
    return false;
  }
  const std::optional<int64_t> locator = call_cpp([&] { return find_key_holder(scan); });
  if (locator) scan->xs_heaptid = make_item_pointer(*locator);
  scan->xs_recheck = false;
  return locator.has_value();
}

IndexFetchTableData* begin_key_lookup(Relation table) {
  intercept_indexes(table);
  ConflictCheck* lookup = palloc0_object(ConflictCheck);
  lookup->base.rel = table;
  return &lookup->base;
}

// The conflict check needs only the ctid, so the row is not read.
bool fetch_key_holder(IndexFetchTableData* lookup, ItemPointer item_pointer, Snapshot snapshot,
                      TupleTableSlot* slot, bool* has_more_versions, bool* is_dead) {
  *has_more_versions = false;
  if (is_dead != nullptr) *is_dead = false;
  snapshot->xmin = snapshot->xmax = InvalidTransactionId;
  snapshot->speculativeToken = 0;
  ExecStoreAllNullTuple(slot);
  slot->tts_tableOid = RelationGetRelid(lookup->rel);
  slot->tts_tid = *item_pointer;
  return true;
}

// Returns the known row count, which the host stores as the table's statistic.
double build_empty_index(Relation table, Relation /*index*/, IndexInfo* /*index_info*/,
                         bool /*allow_sync*/, bool /*any_visible*/, bool /*progress*/,
                         BlockNumber /*first_block*/, BlockNumber /*block_count*/,
                         IndexBuildCallback /*callback*/, void* /*callback_state*/,
                         TableScanDesc /*scan*/) {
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
    if (index->rd_index->indisunique) index->rd_indam->amgettuple = get_next_index_entry;
    RelationClose(index);
  }
  list_free(index_oids);
}

void set_speculative_conflict(std::optional<DuplicateKey> conflict) {
  speculative_conflict = std::move(conflict);
}

void set_index_callbacks(TableAmRoutine& routine) {
  routine.index_fetch_begin = begin_key_lookup;
  routine.index_fetch_reset = [](IndexFetchTableData* lookup) {
    reinterpret_cast<ConflictCheck*>(lookup)->is_finished = false;
  };
  routine.index_fetch_end = [](IndexFetchTableData* lookup) { pfree(lookup); };
  routine.index_fetch_tuple = fetch_key_holder;
  routine.index_delete_tuples = [](Relation, TM_IndexDeleteOp* deletion) {
    deletion->ndeltids = 0;
    return InvalidTransactionId;
  };
  routine.index_build_range_scan = build_empty_index;
  routine.index_validate_scan = [](Relation, Relation, IndexInfo*, Snapshot, ValidateIndexState*) {
  };
}

}  // namespace mpp
