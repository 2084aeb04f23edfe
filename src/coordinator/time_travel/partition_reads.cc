#include "coordinator/time_travel/partition_reads.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "coordinator/cluster/session/locator_stability.h"
#include "coordinator/cluster/session/snapshot_catalog.h"
#include "coordinator/cluster/shared/gxid.h"
#include "coordinator/session_state/transaction_local.h"
#include "postgres/error_boundary.h"

extern "C" {
#include "access/parallel.h"
#include "access/xlog.h"
#include "nodes/parsenodes.h"
#include "utils/snapmgr.h"
}

namespace mpp {
namespace {

// The tables that the transaction's snapshot has read. Their locks do not show that, since a
// rollback to a savepoint releases them.
TransactionLocal<absl::flat_hash_set<Oid>> read_table_oids;
TransactionLocal<bool> has_imported_snapshot;
TransactionLocal<bool> has_created_snapshot;

bool is_snapshot_shared() { return *has_imported_snapshot || XactHasExportedSnapshots(); }

bool is_named_snapshot(Snapshot snapshot) {
  const DistributedSnapshot ids = widen_snapshot_ids(list_snapshot_ids(snapshot));
  return std::ranges::any_of(*read_retained_snapshots(), [&](const SnapshotEntry& entry) {
    return entry.key.database_oid == MyDatabaseId && entry.key.kind == SnapshotKind::kNamed &&
           entry.snapshot == ids;
  });
}

}  // namespace

void note_partition_reads(const QueryDesc& query) {
  if (!IsolationUsesXactSnapshot() || query.snapshot == InvalidSnapshot || IsParallelWorker() ||
      RecoveryInProgress())
    return;
  call_cpp([&] {
    absl::flat_hash_set<Oid> table_oids;
    foreach_oid(oid, query.plannedstmt->relationOids) table_oids.insert(oid);
    read_table_oids->insert(table_oids.begin(), table_oids.end());
    if (!table_oids.empty() && (*has_created_snapshot || is_snapshot_shared()) &&
        is_named_snapshot(query.snapshot)) {
      check_children_are_unchanged(query.snapshot,
                                   [&](Oid oid) { return table_oids.contains(oid); });
    }
  });
}

void note_snapshot_import(Node* statement) {
  if (!IsA(statement, VariableSetStmt)) return;
  const VariableSetStmt& setting = *castNode(VariableSetStmt, statement);
  if (setting.kind != VAR_SET_MULTI || std::string_view(setting.name) != "TRANSACTION SNAPSHOT")
    return;
  *has_imported_snapshot = true;
  adopt_exporter_shards(strVal(&linitial_node(A_Const, setting.args)->val));
}

void check_partition_reads(Snapshot snapshot) {
  *has_created_snapshot = true;
  if (!is_snapshot_shared() && read_table_oids->empty()) return;
  check_children_are_unchanged(
      snapshot, [](Oid oid) { return is_snapshot_shared() || read_table_oids->contains(oid); });
}

}  // namespace mpp
