#include "coordinator/catalog/heap_conversions.h"

#include <map>

#include "coordinator/catalog/placement_labels.h"
#include "coordinator/catalog/table_descriptor.h"
#include "coordinator/catalog/uncommitted_rewrites.h"

extern "C" {
#include "access/genam.h"
#include "access/htup_details.h"
#include "access/xact.h"
#include "catalog/pg_seclabel.h"
#include "commands/defrem.h"
#include "executor/executor.h"
#include "utils/builtins.h"
#include "utils/fmgroids.h"
#include "utils/syscache.h"
}

namespace mpp {
namespace {

struct OwnConversion {
  // That of the subtransaction.
  TransactionId xid;
  // Its arrays are not valid.
  SnapshotData outdated_snapshot;
};

// May also have entries of transactions that have ended.
std::map<Oid, OwnConversion> own_conversions;

// C-style code, as are the functions below. Returns null if `snapshot` sees no such row.
HeapTuple copy_catalog_row(Oid catalog_oid, Oid index_oid, Snapshot snapshot, int key_count,
                           ScanKeyData* keys) {
  Relation catalog = table_open(catalog_oid, AccessShareLock);
  SysScanDesc scan = systable_beginscan(catalog, index_oid, true, snapshot, key_count, keys);
  HeapTuple tuple = heap_copytuple(systable_getnext(scan));
  systable_endscan(scan);
  table_close(catalog, AccessShareLock);
  return tuple;
}

// Returns the transaction that wrote the table's label, or InvalidTransactionId. A null `snapshot`
// stands for the current catalog.
TransactionId find_label_writer(Oid table_oid, Snapshot snapshot) {
  ScanKeyData keys[4];
  ScanKeyInit(&keys[0], Anum_pg_seclabel_objoid, BTEqualStrategyNumber, F_OIDEQ, table_oid);
  ScanKeyInit(&keys[1], Anum_pg_seclabel_classoid, BTEqualStrategyNumber, F_OIDEQ,
              RelationRelationId);
  ScanKeyInit(&keys[2], Anum_pg_seclabel_objsubid, BTEqualStrategyNumber, F_INT4EQ, 0);
  ScanKeyInit(&keys[3], Anum_pg_seclabel_provider, BTEqualStrategyNumber, F_TEXTEQ,
              CStringGetTextDatum(kLabelProvider));
  HeapTuple label =
      copy_catalog_row(SecLabelRelationId, SecLabelObjectIndexId, snapshot, std::size(keys), keys);
  return label != nullptr ? HeapTupleHeaderGetRawXmin(label->t_data) : InvalidTransactionId;
}

// A conversion updates the table's row in pg_class, so this spares most statements a catalog scan.
bool may_have_changed_after(Oid table_oid, Snapshot snapshot) {
  HeapTuple tuple = SearchSysCache1(RELOID, ObjectIdGetDatum(table_oid));
  if (tuple == nullptr) return false;
  const TransactionId xid = HeapTupleHeaderGetXmin(tuple->t_data);
  ReleaseSysCache(tuple);
  return TransactionIdIsCurrentTransactionId(xid) || XidInMVCCSnapshot(xid, snapshot);
}

bool is_older_than_conversion(Relation table, Snapshot snapshot) {
  if (!may_have_changed_after(table->rd_id, snapshot)) return false;
  const auto own = own_conversions.find(table->rd_id);
  if (own != own_conversions.end() && TransactionIdIsCurrentTransactionId(own->second.xid) &&
      have_same_commits(*snapshot, own->second.outdated_snapshot)) {
    return true;
  }
  ScanKeyData key;
  ScanKeyInit(&key, Anum_pg_class_oid, BTEqualStrategyNumber, F_OIDEQ, table->rd_id);
  HeapTuple tuple = copy_catalog_row(RelationRelationId, ClassOidIndexId, snapshot, 1, &key);
  if (tuple == nullptr) return false;
  const auto* old_entry = reinterpret_cast<Form_pg_class>(GETSTRUCT(tuple));
  if (old_entry->relfilenode == table->rd_rel->relfilenode) return false;
  // A heap table that was distributed in between has got the label `local` anew.
  return old_entry->relam == get_table_am_oid(kAccessMethodName, true) ||
         find_label_writer(table->rd_id, snapshot) != find_label_writer(table->rd_id, nullptr);
}

}  // namespace

void note_outdated_conversion(Oid table_oid, const SnapshotData& outdated_snapshot) {
  std::erase_if(own_conversions, [](const auto& entry) {
    return !TransactionIdIsCurrentTransactionId(entry.second.xid);
  });
  own_conversions.try_emplace(table_oid, call_postgres(GetCurrentTransactionId), outdated_snapshot);
}

bool is_converted_after(Relation relation, Snapshot snapshot) {
  if (relation->rd_id < FirstNormalObjectId || relation->rd_tableam == nullptr ||
      is_distributed_table(relation) || snapshot == nullptr ||
      snapshot->snapshot_type != SNAPSHOT_MVCC) {
    return false;
  }
  return call_postgres([&] { return is_older_than_conversion(relation, snapshot); });
}

void check_conversion_is_visible(Relation relation, Snapshot snapshot) {
  if (is_converted_after(relation, snapshot)) throw_outdated_snapshot(relation);
}

void check_conversions_are_visible(const EState& executor) {
  if ((executor.es_top_eflags & EXEC_FLAG_EXPLAIN_ONLY) != 0) return;
  const PlannedStmt& plan = *executor.es_plannedstmt;
  // An INSERT does not scan its target.
  const int target_index = plan.commandType == CMD_INSERT && IsA(plan.planTree, ModifyTable)
                               ? linitial_int(castNode(ModifyTable, plan.planTree)->resultRelations)
                               : 0;
  for (int index = 1; index <= static_cast<int>(executor.es_range_table_size); ++index) {
    Relation relation = executor.es_relations[index - 1];
    if (relation != nullptr && index != target_index)
      check_conversion_is_visible(relation, executor.es_snapshot);
  }
}

}  // namespace mpp
