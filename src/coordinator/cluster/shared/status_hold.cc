// The access method of mpp.transaction_status_hold, an empty table that keeps PostgreSQL from
// truncating pg_xact while a node may still ask for an outcome. PostgreSQL keeps the status of
// every transaction from the oldest relfrozenxid on, and this table's advances only as far as all
// nodes have settled. Unlike a replication slot, it does not delay the cleanup of any other table.

#include <algorithm>

#include "coordinator/cluster/shared/retained_snapshot_list.h"
#include "coordinator/cluster/shared/shared_state.h"
#include "postgres/error_boundary.h"
#include "postgres/settings.h"

#include "postgres/server.h"

extern "C" {
#include "access/tableam.h"
#include "access/transam.h"
#include "commands/vacuum.h"
}

namespace mpp {
namespace {

TransactionId limit_frozen_xid(Relation relation, TransactionId frozen_xid) {
  if (get_node_role() != NodeRole::kCoordinator) return frozen_xid;
  // Transactions below `unsettled_gxid` are finished, so they add no stamp after this read.
  const Gxid unsettled_gxid = get_shared_state().oldest_unsettled_gxid;
  const auto unsettled_xid =
      static_cast<TransactionId>(std::min(unsettled_gxid, call_cpp(find_oldest_undecided_stamp)));
  const TransactionId current_xid = relation->rd_rel->relfrozenxid;
  if (!TransactionIdIsNormal(unsettled_xid) || TransactionIdPrecedes(unsettled_xid, current_xid)) {
    return current_xid;
  }
  return TransactionIdOlder(frozen_xid, unsettled_xid);
}

void vacuum_table(Relation relation, VacuumParams* parameters, BufferAccessStrategy /*strategy*/) {
  VacuumCutoffs cutoffs;
  vacuum_get_cutoffs(relation, parameters, &cutoffs);
  vac_update_relstats(relation, 0, 0, 0, 0, false, limit_frozen_xid(relation, cutoffs.OldestXmin),
                      cutoffs.OldestMxact, nullptr, nullptr, false);
}

void copy_table(Relation old_table, Relation, Relation, bool, TransactionId,
                TransactionId* frozen_xid, MultiXactId*, double*, double*, double*) {
  *frozen_xid = limit_frozen_xid(old_table, *frozen_xid);
}

void create_storage(Relation relation, const RelFileLocator* locator, char persistence,
                    TransactionId* frozen_xid, MultiXactId* min_multixact) {
  GetHeapamTableAmRoutine()->relation_set_new_filelocator(relation, locator, persistence,
                                                          frozen_xid, min_multixact);
  // A table that is being created has no relfrozenxid yet; one that is truncated has.
  if (TransactionIdIsNormal(relation->rd_rel->relfrozenxid)) {
    *frozen_xid = limit_frozen_xid(relation, *frozen_xid);
  }
}

}  // namespace
}  // namespace mpp

extern "C" {

PG_FUNCTION_INFO_V1(mpp_status_hold_handler);
Datum mpp_status_hold_handler(FunctionCallInfo /*fcinfo*/) {
  static TableAmRoutine routine;
  routine = *GetHeapamTableAmRoutine();
  routine.relation_vacuum = mpp::vacuum_table;
  routine.relation_copy_for_cluster = mpp::copy_table;
  routine.relation_set_new_filelocator = mpp::create_storage;
  // The table is never frozen, so it must not have rows.
  routine.tuple_insert = [](auto...) { elog(ERROR, "this access method cannot store rows"); };
  routine.multi_insert = [](auto...) { elog(ERROR, "this access method cannot store rows"); };
  PG_RETURN_POINTER(&routine);
}
}
