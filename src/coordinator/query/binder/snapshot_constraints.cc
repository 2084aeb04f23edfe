#include "coordinator/query/binder/snapshot_constraints.h"

extern "C" {
#include "access/genam.h"
#include "access/htup_details.h"
#include "access/relscan.h"
#include "access/table.h"
#include "access/tableam.h"
#include "access/xact.h"
#include "catalog/pg_constraint.h"
#include "utils/fmgroids.h"
}

namespace mpp {

// A constraint is validated with the latest snapshot. A transaction with an older one sees its own
// constraint nevertheless. So does maintenance, whose base lacks the transaction's changes.
bool do_constraints_hold(Oid relation_oid, const VersionRange& versions, Snapshot snapshot) {
  if (snapshot == InvalidSnapshot) return true;
  const bool sees_validated_rows = !IsolationUsesXactSnapshot() && versions.is_current();
  return call_postgres([&] {
    Relation catalog = table_open(ConstraintRelationId, AccessShareLock);
    ScanKeyData key;
    ScanKeyInit(&key, Anum_pg_constraint_conrelid, BTEqualStrategyNumber, F_OIDEQ,
                ObjectIdGetDatum(relation_oid));
    SysScanDesc scan =
        systable_beginscan(catalog, ConstraintRelidTypidNameIndexId, true, nullptr, 1, &key);
    bool do_all_hold = true;
    for (HeapTuple row = nullptr; do_all_hold && (row = systable_getnext(scan)) != nullptr;) {
      const bool is_own = TransactionIdIsCurrentTransactionId(HeapTupleHeaderGetXmin(row->t_data));
      do_all_hold = (!is_own || sees_validated_rows) &&
                    table_tuple_satisfies_snapshot(catalog, scan->slot, snapshot);
    }
    systable_endscan(scan);
    table_close(catalog, AccessShareLock);
    return do_all_hold;
  });
}

// A partition that was attached after the snapshot may have violated the named table's constraints.
bool do_reference_constraints_hold(const BoundTable& table, Snapshot snapshot) {
  const auto holds = [&](Oid oid) { return do_constraints_hold(oid, table.versions, snapshot); };
  if (!holds(table.named_oid)) return false;
  // describe_new_tables() has reduced table.partition_oids to a sample.
  if (table.partition_choice && !table.partition_oids.empty())
    return std::ranges::all_of(table.partition_choice->scanned_oids, holds);
  return table.relation_oid == table.named_oid || holds(table.relation_oid);
}

}  // namespace mpp
