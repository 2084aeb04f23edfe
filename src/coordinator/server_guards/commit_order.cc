#include "coordinator/server_guards/commit_order.h"

#include "coordinator/catalog/extension.h"
#include "coordinator/cluster/shared/standby.h"
#include "postgres/catalog_rows.h"
#include "postgres/settings.h"

extern "C" {
#include "access/xact.h"
#include "catalog/pg_am_d.h"
#include "catalog/pg_database_d.h"
#include "miscadmin.h"
#include "storage/lmgr.h"
#include "utils/guc.h"
#include "utils/pgstat_internal.h"
#include "utils/syscache.h"
}

namespace mpp {
namespace {

// PostgreSQL locks a database with the subordinate id 0.
constexpr uint16 kCommitOrderLockId = 1;

bool is_readable_on_standby(Oid table_oid) {
  HeapTuple row = table_oid < FirstNormalObjectId
                      ? nullptr
                      : SearchSysCacheCopy1(RELOID, ObjectIdGetDatum(table_oid));
  if (row == nullptr) return false;
  const auto& table = get_form<FormData_pg_class>(row);
  return table.relam == HEAP_TABLE_AM_OID && table.relkind != RELKIND_TOASTVALUE &&
         table.relpersistence == RELPERSISTENCE_PERMANENT &&
         table.relnamespace != find_extension_schema();
}

// The statistics list the tables whose rows a transaction has changed, by whichever statement or
// worker.
bool may_have_changed_heap_table() {
  if (!pgstat_track_counts) return true;
  for (const PgStat_TableXactStatus* table = pgstat_get_xact_stack_level(1)->first;
       table != nullptr; table = table->next) {
    if (is_readable_on_standby(table->parent->id)) return true;
  }
  return false;
}

// The holder may wait for a lost standby, so this wait gets the limit of other waits for the
// standby.
void acquire_commit_order_lock() {
  const int settings_level = NewGUCNestLevel();
  set_config_option("lock_timeout", psprintf("%ld", get_peer_timeout().count()), PGC_USERSET,
                    PGC_S_SESSION, GUC_ACTION_SAVE, true, 0, false);
  LockSharedObject(DatabaseRelationId, MyDatabaseId, kCommitOrderLockId, ExclusiveLock);
  AtEOXact_GUC(true, settings_level);
}

}  // namespace

void order_heap_commit() {
  if (TransactionIdIsValid(GetTopTransactionIdIfAny()) && is_standby_configured() &&
      may_have_changed_heap_table())
    acquire_commit_order_lock();
}

void order_prepared_commit(const Node* statement) {
  if (IsA(statement, TransactionStmt) &&
      reinterpret_cast<const TransactionStmt*>(statement)->kind == TRANS_STMT_COMMIT_PREPARED &&
      !IsTransactionBlock() && !RecoveryInProgress() && is_standby_configured()) {
    acquire_commit_order_lock();
  }
}

}  // namespace mpp
