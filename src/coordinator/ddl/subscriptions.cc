#include "coordinator/ddl/subscriptions.h"

#include <string_view>

#include "coordinator/catalog/storage_file.h"
#include "coordinator/catalog/table_descriptor.h"
#include "postgres/error_boundary.h"

extern "C" {
#include "access/genam.h"
#include "access/htup_details.h"
#include "access/table.h"
#include "access/xact.h"
#include "catalog/pg_inherits.h"
#include "catalog/pg_subscription.h"
#include "catalog/pg_subscription_rel.h"
#include "commands/defrem.h"
#include "utils/guc.h"
#include "utils/lsyscache.h"
}

namespace mpp {
namespace {

List* list_two_phase_subscriptions() {
  List* subscription_oids = NIL;
  Relation catalog = table_open(SubscriptionRelationId, AccessShareLock);
  SysScanDesc scan = systable_beginscan(catalog, InvalidOid, false, nullptr, 0, nullptr);
  while (HeapTuple tuple = systable_getnext(scan)) {
    const auto* row = reinterpret_cast<Form_pg_subscription>(GETSTRUCT(tuple));
    if (row->subdbid == MyDatabaseId && row->subtwophasestate != LOGICALREP_TWOPHASE_STATE_DISABLED)
      subscription_oids = lappend_oid(subscription_oids, row->oid);
  }
  systable_endscan(scan);
  table_close(catalog, AccessShareLock);
  return subscription_oids;
}

// Only a partitioned table passes the subscribed rows on to its children.
int count_distributed_leaves(Oid table_oid) {
  if (get_rel_relkind(table_oid) != RELKIND_PARTITIONED_TABLE)
    return call_cpp([&] { return may_be_distributed(table_oid, false); }) ? 1 : 0;
  int count = 0;
  foreach_oid(child_oid, find_inheritance_children(table_oid, NoLock)) {
    count += count_distributed_leaves(child_oid);
  }
  return count;
}

}  // namespace

void check_subscription_options(Node* statement) {
  List* options = NIL;
  if (IsA(statement, CreateSubscriptionStmt)) {
    options = castNode(CreateSubscriptionStmt, statement)->options;
  } else if (IsA(statement, AlterSubscriptionStmt)) {
    options = castNode(AlterSubscriptionStmt, statement)->options;
  }
  foreach_node(DefElem, option, options) {
    if (std::string_view(option->defname) != "two_phase" || !defGetBoolean(option) ||
        call_cpp([] { return list_database_storages(MyDatabaseId).empty(); })) {
      continue;
    }
    ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
            errmsg("a subscription in a database with distributed tables cannot have two_phase"),
            errdetail("A transaction that writes a distributed table cannot be prepared."),
            errhint("With two_phase = false, a prepared transaction is applied when it commits."));
  }
}

int count_two_phase_tables(Node* statement) {
  if (!IsA(statement, AlterSubscriptionStmt) && !IsA(statement, AlterTableStmt) &&
      !IsA(statement, CreateStmt))
    return 0;
  int count = 0;
  foreach_oid(subscription_oid, list_two_phase_subscriptions()) {
    CommandCounterIncrement();
    foreach_ptr(SubscriptionRelState, table, GetSubscriptionRelations(subscription_oid, false)) {
      count += count_distributed_leaves(table->relid);
    }
  }
  return count;
}

void refuse_new_two_phase_tables(Node* statement, int previous_count) {
  if (count_two_phase_tables(statement) <= previous_count) return;
  ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
          errmsg("a subscription with two_phase cannot write a distributed table"),
          errdetail("A transaction that writes a distributed table cannot be prepared."),
          errhint("Set two_phase = false for the subscription, or create the table USING heap."));
}

void disable_parallel_apply() {
  SetConfigOption("max_parallel_apply_workers_per_subscription", "0", PGC_POSTMASTER,
                  PGC_S_OVERRIDE);
}

}  // namespace mpp
